package statesync

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// ReplaceChain stores the verified snapshot that entry names, and then calls done. The head of stored, which may
// be nil, and the chain's other pages become garbage. It takes no lease, so it fails if peers have
// already dropped that checkpoint. If a restore chooses a pivot meanwhile, it ends without calling done.
func (s *Service) ReplaceChain(id protocol.ChainID, entry protocol.ManifestEntry, stored *protocol.ManifestEntry, done func(error)) {
	var sources []protocol.PublicKey
	for _, info := range s.config.Sender.ListPeers() {
		sources = append(sources, info.Key)
	}
	if len(sources) == 0 {
		s.config.Loop.Post(func() { done(ErrNoSource) })
		return
	}
	d, store := s.newDownload(nil, sources), s.config.Store
	s.repairs = append(s.repairs, d)
	finishRepair := func(err error) {
		s.repairs = slices.DeleteFunc(s.repairs, func(other *download) bool { return other == d })
		if !s.closed {
			done(err)
		}
	}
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

// stopRepairs keeps a repair from marking the pages of a later pivot as garbage.
func (s *Service) stopRepairs() {
	for _, d := range s.repairs {
		d.isStopped = true
	}
	s.repairs = nil
}
