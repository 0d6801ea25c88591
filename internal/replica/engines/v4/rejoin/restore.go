package rejoin

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

// A pivot is abandoned if more than maxRefusedChains, and most of its chains, are refused.
const maxRefusedChains = 64

// restore is one attempt to download one pivot. It implements statesync.Transfer and job.
//
// It first fetches the header and the maps that belong to no chain, which durable.NewLoader reads, and then all the rest.
type restore struct {
	service  *Service
	attempt  *statesync.Attempt
	download *download
	// refused has the chains of which no source serves an item.
	refused map[protocol.ChainID]bool
	// isWorking is set while a step of runStep uses the fields below.
	isWorking bool

	// The first step sets these. local is the node's latest savepoint, or nil.
	pages       *pageFetcher
	local       *savepoint.Lease
	localHeader *protocol.Header

	// mutex guards the fields below against the requests of other joiners. The loop never takes it.
	mutex  sync.Mutex
	files  *savepoint.Restore
	header *savepointHeader
	loader *durable.Loader
	// segments has the verified outcome segments, by index.
	segments map[uint64][]byte
}

func (s *Service) startRestore(attempt *statesync.Attempt) statesync.Transfer {
	s.stopDownloads() // A repair could list a page of the pivot as garbage.
	r := &restore{service: s, attempt: attempt, refused: map[protocol.ChainID]bool{}, segments: map[uint64][]byte{}}
	d := s.newDownload(r, attempt.Pivot.Header.Height, attempt.Sources)
	d.rank, d.refusal, d.progress = attempt.Rank, attempt.Refusal, attempt.Progress
	d.isOfPivot = true
	d.progress.TotalBytes, d.progress.DoneBytes, d.progress.ReusedBytes = 0, 0, 0
	r.download = d
	s.restore, s.state = r, nil
	d.swarm = &swarm{download: d, pivot: r.getPivot().ComputeHash(), faultLimit: s.getFaultLimit(), servers: map[unitID][]*source{}}
	d.swarm.announceUnits(s.config.Loop.Now())
	s.config.Loop.Post(func() {
		if d.isRunning {
			attempt.Announce(func() { r.runStep(r.prepareStore, d.addUnits) })
		}
	})
	return r
}

// runStep runs work, during which the download has no unit, outside the loop, and passes its units to onSuccess.
func (r *restore) runStep(work func() outcome, onSuccess func([]*unit)) {
	if !r.download.isRunning {
		return
	}
	r.isWorking = true
	var result outcome
	r.service.config.Loop.Offload(func() { result = work() }, func() {
		r.isWorking = false
		switch {
		case !r.download.isRunning:
			r.Stop()
		case result.err != nil:
			r.download.fail(result.err)
		default:
			r.download.recordProgress(&result)
			onSuccess(result.units)
		}
	})
}

func (r *restore) prepareStore() outcome {
	store := r.service.config.Store
	keys, err := store.Pages.ListKeys()
	if err == nil {
		err = store.Rows.Prune(0) // It deletes the files of earlier attempts.
	}
	if err != nil {
		return outcome{err: err}
	}
	r.pages = newPageFetcher(&r.service.config, keys)
	if savepoints := store.Pages.ListSavepoints(); len(savepoints) > 0 {
		r.localHeader = &savepoints[len(savepoints)-1].Certificate.Header
		r.local = store.AcquireLease(r.localHeader)
	}
	files := store.Rows.StartRestore()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.files = files
	return outcome{units: []*unit{newUnit(item{kind: itemHeader, estimatedBytes: headerBytes})}}
}

func (r *restore) finishUnits(err error) {
	switch {
	case err != nil:
		r.Stop()
		r.attempt.Finish(err)
	case r.loader == nil:
		r.runStep(r.startLoader, func(units []*unit) {
			if !r.header.state.Keys.IsZero() {
				r.service.config.Loop.Offload(r.loader.LoadKeys, func() {})
			}
			r.download.addUnits(units)
		})
	case len(r.refused) > max(maxRefusedChains, int(r.getPivot().ManifestRoot.Count/2)):
		r.Abandon(fmt.Errorf("%w of %d chains", statesync.ErrNoSource, len(r.refused)))
	default:
		var state *durable.State
		r.runStep(func() (result outcome) {
			state, result.err = r.commitPivot()
			return result
		}, func([]*unit) {
			r.Stop()
			r.service.state = state
			r.attempt.Progress.DoneBytes = r.attempt.Progress.TotalBytes
			r.attempt.Finish(nil)
		})
	}
}

func (r *restore) abandonItems(items []item) ([]*unit, error) {
	if items[0].kind == itemPiece {
		leaves := items[0]
		leaves.kind = itemLeaves
		return []*unit{newUnit(leaves)}, nil
	}
	for index := range items {
		chain, hasChain := items[index].findChain()
		if !hasChain || !r.attempt.Refusal.AllowsRefusal(len(r.ListSources())) {
			return nil, errors.New(items[index].String())
		}
		r.refused[chain] = true
	}
	return nil, nil
}

// commitPivot makes the pivot the store's only savepoint.
func (r *restore) commitPivot() (*durable.State, error) {
	state, err := r.loader.Finish(slices.Collect(maps.Keys(r.refused)))
	if err != nil {
		return nil, err
	}
	for _, leaf := range state.Missing {
		unsaved, stored := r.findLocalCopy(leaf)
		r.files.OmitChain(unsaved, stored)
		r.pages.keepMap(durable.RecordsOf(leaf.Chain))
		state.Unsaved = append(state.Unsaved, unsaved)
	}
	if r.local != nil {
		r.local.Release()
	}
	pivot := r.getPivot()
	description := savepoint.Description{
		Height: pivot.Height, ManifestRoot: pivot.ManifestRoot, OutlineProof: r.header.outline.Proof,
		Record: r.header.record, FirstSegment: r.header.state.Outcomes.ExpiredCount,
	}
	return state, r.service.config.Store.CommitRestore(r.files, r.attempt.Pivot, description, r.pages.listUnreferenced())
}

// findLocalCopy returns how the node's earlier savepoint recovers a chain that no peer serves. It may be the last copy.
func (r *restore) findLocalCopy(leaf manifest.Leaf) (savepoint.Unsaved, *v4.Snapshot) {
	unsaved := savepoint.Unsaved{Leaf: leaf}
	if r.local == nil {
		return unsaved, nil
	}
	stored, err := r.local.ReadStoredSnapshot(leaf.Chain)
	if earlier, isUnsaved := r.local.FindUnsaved(leaf.Chain); isUnsaved {
		unsaved.ReplayFrom = earlier.ReplayFrom // Even without a stored snapshot, the log may have all of its blocks.
	} else if err == nil || errors.Is(err, storage.ErrNotFound) {
		unsaved.ReplayFrom = r.localHeader.ReplayFrom
	}
	return unsaved, stored
}

// Stop implements statesync.Transfer. It can be repeated.
func (r *restore) Stop() {
	r.download.stop()
	if r.service.restore == r {
		r.service.restore = nil
	}
	if r.isWorking || r.pages == nil {
		return // A running step calls Stop again.
	}
	r.service.config.Loop.Offload(func() {
		r.files.Abort()
		if r.local != nil {
			r.local.Release()
		}
	}, func() {})
}

func (r *restore) getPivot() *protocol.Header { return &r.attempt.Pivot.Header }

// ListSources implements statesync.Transfer.
func (r *restore) ListSources() (keys []protocol.PublicKey) {
	for _, holder := range r.download.sources.listHolders() {
		keys = append(keys, holder.key)
	}
	return keys
}

// AddSource implements statesync.Transfer.
func (r *restore) AddSource(key protocol.PublicKey) {
	r.download.sources.addSource(key).hasPivot = true
	r.download.requestUnits()
}

// IsAwaitingPeers implements statesync.Transfer.
func (r *restore) IsAwaitingPeers() bool {
	return r.download.isRunning && r.download.unfinishedCount > 0
}

// Abandon implements statesync.Transfer.
func (r *restore) Abandon(err error) { r.download.fail(err) }
