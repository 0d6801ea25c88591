package rejoin

import (
	"errors"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// FetchedChain is the result of FetchChain.
type FetchedChain struct {
	Snapshot *v4.Snapshot
	// SurplusPages has the chain's stored pages that Snapshot does not refer to. A restart may need them until a savepoint has the chain.
	SurplusPages []storage.Key
}

// repair fetches one checkpoint and its records, or one map of the partition, while the partition runs. It implements job.
type repair struct {
	download  *download
	done      func(*FetchedChain, error)
	assembler *pieces.Assembler
	pages     *pageFetcher
	// snapshot is set once its units have finished. hasPlannedRecords is set after that.
	snapshot          *v4.Snapshot
	hasPlannedRecords bool
}

// FetchChain fetches the checkpoint with a certified leaf, stores the pages of its records, and calls done on the loop.
// It reuses valid local pages. It fails with
// statesync.ErrNoSource unless a peer has the checkpoint in the node's latest savepoint, or in one of its own latest.
// If a restore chooses a pivot meanwhile, it ends without calling done.
func (s *Service) FetchChain(leaf manifest.Leaf, done func(*FetchedChain, error)) {
	r := &repair{done: done}
	r.assembler = pieces.NewAssembler(r.keepSnapshot)
	r.assembler.ExpectChain(leaf)
	s.startRepair(r, func() ([]*unit, error) {
		keys, err := s.listMapKeys(leaf.Chain, durable.RecordsOf(leaf.Chain))
		// With its pending deletion canceled, any page can be reused.
		for index := 0; index < len(keys) && err == nil; index++ {
			err = s.config.Store.Pages.RevivePage(keys[index])
		}
		r.pages = newPageFetcher(&s.config, keys)
		return planMissingChains([]pieces.MissingChain{{Leaf: leaf}}, 1), err
	})
}

// FetchPartitionMap replaces the damaged and missing pages of root, a map of the latest savepoint that belongs to no chain. It ends like FetchChain.
func (s *Service) FetchPartitionMap(root durable.MapRoot, done func(error)) {
	r := &repair{done: func(_ *FetchedChain, err error) { done(err) }, hasPlannedRecords: true}
	s.startRepair(r, func() ([]*unit, error) {
		keys, err := s.listMapKeys(protocol.AdminChain, root.ID)
		r.pages = newPageFetcher(&s.config, keys)
		return r.pages.planUnits([]durable.MapRoot{root}, true), err
	})
}

// startRepair runs prepare outside the loop, and fetches its units.
func (s *Service) startRepair(r *repair, prepare func() ([]*unit, error)) {
	config := &s.config
	var sources []protocol.PublicKey
	if config.Sender != nil && s.restore == nil {
		for _, info := range config.Sender.ListPeers() {
			sources = append(sources, info.Key)
		}
	}
	savepoints := config.Store.Pages.ListSavepoints()
	if len(sources) == 0 || len(savepoints) == 0 {
		config.Loop.Post(func() {
			if !s.isClosed {
				r.done(nil, statesync.ErrNoSource)
			}
		})
		return
	}
	// A lease on an earlier savepoint also keeps the later ones. A peer holds one for each node, so repairs share the oldest.
	height := savepoints[len(savepoints)-1].Height()
	if len(s.downloads) > 0 {
		height = s.downloads[0].height
	}
	r.download = s.newDownload(r, height, sources)
	// Repairs come last, because a restore keeps a whole partition from voting.
	r.download.rank, r.download.progress = math.MaxInt, s.pivots.GetProgress()
	s.scheduleLeaseRenewal()
	var units []*unit
	var err error
	config.Loop.Offload(func() { units, err = prepare() }, func() {
		if err != nil {
			r.download.fail(err)
		}
		r.download.addUnits(units)
	})
}

// listMapKeys returns the keys of the stored pages of the map id, which is stored under chain.
func (s *Service) listMapKeys(chain protocol.ChainID, id durable.MapID) ([]storage.Key, error) {
	keys, err := s.config.Store.Pages.ListChainPages(chain)
	first := s.config.Store.LocatePage(id, merkle.Ref{})
	return slices.DeleteFunc(keys, func(key storage.Key) bool { return !key.HasSameMap(first) }), err
}

// scheduleLeaseRenewal keeps the lease of the repairs at every peer, also while they verify local pages and request nothing.
func (s *Service) scheduleLeaseRenewal() {
	if s.isRenewalScheduled {
		return
	}
	s.isRenewalScheduled = true
	s.config.Loop.Schedule(s.config.Options.GetRenewalInterval(), func() {
		s.isRenewalScheduled = false
		if len(s.downloads) > 0 && s.restore == nil {
			s.pivots.RequestLeases(&protocol.Header{Height: s.downloads[0].height})
			s.scheduleLeaseRenewal()
		}
	})
}

func (r *repair) keepSnapshot(snapshot *v4.Snapshot) {
	r.snapshot = &v4.Snapshot{Row: snapshot.Row, Extension: snapshot.Extension, Unfinished: slices.Clone(snapshot.Unfinished)}
	for index := range r.snapshot.Unfinished {
		r.snapshot.Unfinished[index].Data = slices.Clone(r.snapshot.Unfinished[index].Data)
	}
}

func (r *repair) storeAnswers(items []item, answers [][]byte, _ int) (result outcome) {
	if items[0].isMapItem() {
		result = r.pages.storeAnswers(items, answers)
	} else {
		result = storeChainAnswers(r.assembler, nil, items, answers, r.pages.unitBytes)
	}
	result.doneBytes = 0 // The progress describes the latest restore.
	return result
}

func (r *repair) loadLocalItems(items []item) outcome {
	result := r.pages.loadLocalItems(items)
	result.doneBytes = 0
	return result
}

func (r *repair) abandonItems(items []item) ([]*unit, error) {
	return nil, errors.New(items[0].String())
}

func (r *repair) finishUnits(err error) {
	d := r.download
	if err != nil {
		r.done(nil, err)
		return
	}
	if !r.hasPlannedRecords && r.snapshot.Extension != nil {
		r.hasPlannedRecords = true
		d.addUnits(r.pages.planUnits([]durable.MapRoot{{ID: durable.RecordsOf(r.snapshot.Chain), Ref: r.snapshot.Extension.Records}}, true))
		return
	}
	d.stop()
	r.done(&FetchedChain{r.snapshot, r.pages.listUnreferenced()}, nil)
}
