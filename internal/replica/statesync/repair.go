package statesync

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// ReplaceChain stores the verified snapshot that entry names, and then calls done. The head of stored, which may
// be nil, and the chain's other pages become garbage. It reuses valid local pages, including those
// of a failed call. It fails if peers have already dropped that checkpoint. If a restore chooses a pivot meanwhile, it ends without calling done.
func (s *Service) ReplaceChain(id protocol.ChainID, entry protocol.ManifestEntry, stored *protocol.ManifestEntry, done func(error)) {
	d, finishRepair := s.startRepair(done)
	if d == nil {
		return
	}
	store := s.config.Store
	var replacedHead []storage.Key
	if stored != nil && stored.BatchHeight < entry.BatchHeight {
		replacedHead = append(replacedHead, store.LocateHead(id, stored.BatchHeight))
	}
	listHead := func() ([]item, error) {
		return []item{{kind: itemHead, chain: id, entry: &entry}}, d.planner.loadChainKeys(id)
	}
	d.fetchItems(listHead, func(err error) {
		if err != nil {
			finishRepair(err)
			return
		}
		s.config.Loop.Offload(func() {
			err = store.MarkObsolete(entry.BatchHeight, append(d.planner.listUnreferenced(), replacedHead...))
		}, func() {
			if d.isActive() {
				finishRepair(err)
			}
		})
	})
}

// RepairManifest fetches the manifest of the latest savepoint again, while the ledger runs. It retries
// until that succeeds, or a restore, which verifies every page, has started.
func (s *Service) RepairManifest() {
	savepoints := s.config.Store.ListSavepoints()
	if s.isRepairingManifest || s.closed || s.restore != nil && !s.IsSearching() || len(savepoints) == 0 ||
		s.hasOtherFormat(&savepoints[len(savepoints)-1].Certificate.Header) {
		return
	}
	s.isRepairingManifest = true
	d, finishRepair := s.startRepair(func(err error) {
		if err == nil {
			s.isRepairingManifest = false
			s.config.Logger.Info("repaired the manifest")
			return
		}
		s.config.Logger.Warn("cannot repair the manifest; retrying", "error", err)
		s.config.Loop.Schedule(manifestRetryInterval, func() {
			s.isRepairingManifest = false
			s.RepairManifest()
		})
	})
	if root := savepoints[len(savepoints)-1].Certificate.Header.ManifestRoot; d != nil {
		d.fetchItems(func() ([]item, error) { return []item{{kind: itemManifestPage, ref: root}}, nil }, finishRepair)
	}
}

// startRepair returns a download from every peer, and the function that ends it and calls done. Without peers it returns nil, and posts done.
func (s *Service) startRepair(done func(error)) (d *download, finishRepair func(error)) {
	var sources []protocol.PublicKey
	for _, info := range s.config.Sender.ListPeers() {
		sources = append(sources, info.Key)
	}
	if len(sources) == 0 {
		s.config.Loop.Post(func() { done(ErrNoSource) })
		return nil, nil
	}
	d = s.newDownload(nil, sources)
	// A lease on an earlier savepoint also keeps every checkpoint that was in use since.
	if savepoints := s.config.Store.ListSavepoints(); len(savepoints) > 0 {
		d.repairLease = newLeaseRequest(&savepoints[len(savepoints)-1].Certificate.Header)
	}
	s.repairs = append(s.repairs, d)
	s.scheduleLeaseRenewal()
	return d, func(err error) {
		s.repairs = slices.DeleteFunc(s.repairs, func(other *download) bool { return other == d })
		if !s.closed {
			done(err)
		}
	}
}

// stopRepairs keeps a repair from marking the pages of a later pivot as garbage.
func (s *Service) stopRepairs() {
	for _, d := range s.repairs {
		d.isStopped = true
	}
	s.repairs, s.isRepairingManifest = nil, false
}

// getLease returns the lease that the requests of d renew. A peer keeps one for each node, so all repairs share that of the oldest.
func (d *download) getLease() leaseRequest {
	if d.pivot == nil && len(d.service.repairs) > 0 {
		return d.service.repairs[0].repairLease
	}
	return newLeaseRequest(d.pivot)
}

// scheduleLeaseRenewal keeps the lease of the repairs at every peer, also while they verify local pages and request nothing.
func (s *Service) scheduleLeaseRenewal() {
	if s.isRenewalScheduled {
		return
	}
	s.isRenewalScheduled = true
	s.config.Loop.Schedule(s.config.Options.GetRenewalInterval(), func() {
		s.isRenewalScheduled = false
		if len(s.repairs) > 0 && !s.closed {
			request := s.repairs[0].getLease()
			s.broadcastPayload(request.AppendTo([]byte{kindOfferRequest}))
			s.scheduleLeaseRenewal()
		}
	})
}
