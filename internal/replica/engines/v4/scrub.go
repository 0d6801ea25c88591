package v4

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

// typicalEntryBytes estimates the stored size of a chain, for the pace of a scrub.
const typicalEntryBytes = 200

// scrubber verifies the store outside the loop, and posts the repairs. Memory still has what most damage concerns.
type scrubber struct {
	state       *chainState
	saver       *saver
	waitForRead func(byteCount int) error
	// waitErr ends the scrub.
	waitErr error
}

// ScrubChains implements engine.Saver. It takes the latest savepoint for each piece, so that it keeps no old files.
// It returns the damage that it cannot repair.
func (x *Executor) ScrubChains(waitForRead func(byteCount int) error) error {
	if x.store.IsConversionPending() {
		return nil
	}
	s := &scrubber{state: x.chainState, saver: x.saver, waitForRead: waitForRead}
	for first, isDone := protocol.ChainID(0), false; !isDone; {
		err := s.useLatest(func(lease *savepoint.Lease) error {
			index, _ := lease.Outline.FindPiece(first)
			isDone = index >= len(lease.Outline.Pieces)-1
			if index == len(lease.Outline.Pieces) {
				return nil
			}
			first = lease.Outline.Pieces[index].Chains.Last + 1
			return s.scrubPiece(lease, index)
		})
		if err != nil {
			return err
		}
	}
	return errors.Join(s.useLatest(s.scrubSegments), s.useLatest(s.scrubPartitionMaps))
}

func (s *scrubber) useLatest(use func(*savepoint.Lease) error) error {
	store := s.state.store
	var lease *savepoint.Lease
	if savepoints := store.Pages.ListSavepoints(); len(savepoints) > 0 {
		lease = store.AcquireLease(&savepoints[len(savepoints)-1].Certificate.Header)
	}
	if lease == nil {
		return fmt.Errorf("scrub partition %d: its latest savepoint is %w", s.state.config.Partition, storage.ErrNotFound)
	}
	defer lease.Release()
	err := use(lease)
	return cmp.Or(err, s.waitErr)
}

func (s *scrubber) postRepair(repair func()) {
	s.state.config.Loop.Post(func() {
		if s.state.isActive() {
			repair()
			s.saver.handleOmissions()
		}
	})
}

func (s *scrubber) scrubPiece(lease *savepoint.Lease, index int) error {
	chains := lease.Outline.Pieces[index].Chains
	damaged, err := lease.ScrubPiece(index)
	switch {
	case errors.Is(err, storage.ErrCorrupt):
		s.postRepair(func() { s.saveAgain(slices.Collect(s.state.partition.Manifest().IterateRange(chains)), err) })
	case err != nil:
		return err
	case len(damaged) > 0:
		s.postRepair(func() { s.saveAgain(damaged, storage.ErrCorrupt) })
	}
	if err := s.waitForRead(int(lease.Outline.Pieces[index].Root.Count) * typicalEntryBytes); err != nil {
		return err
	}
	return s.scrubRecords(chains)
}

// saveAgain lists as unsaved each of leaves that is still a running chain's latest checkpoint, which starts its repair.
func (s *scrubber) saveAgain(leaves []manifest.Leaf, cause error) {
	s.state.config.Logger.Warn("saving damaged chains again", "chains", len(leaves), "error", cause)
	for _, leaf := range leaves {
		if hash, _ := s.state.partition.Manifest().Get(leaf.Chain); hash == leaf.Hash && s.state.IsRunning(leaf.Chain) {
			s.saver.OmitChain(leaf, 0)
		}
	}
}

// scrubRecords refuses each running chain in chains that lacks a page of its stored records.
func (s *scrubber) scrubRecords(chains manifest.Range) error {
	state := s.state
	state.mutex.RLock()
	leaves := slices.Collect(state.partition.Manifest().IterateRange(chains))
	state.mutex.RUnlock()
	for _, leaf := range leaves {
		id := leaf.Chain
		state.mutex.RLock()
		root, height := s.saver.stored.getRoot(durable.RecordsOf(id)), state.certificate.Header.Height
		if len(s.saver.queue) > 0 {
			height = s.saver.queue[0].description.Height - 1
		}
		state.mutex.RUnlock()
		if root.IsZero() {
			continue
		}
		cause := s.scrubMap(height, durable.RecordsOf(id), root)
		if err := cmp.Or(s.waitErr, state.store.Pages.Err()); err != nil {
			return err
		}
		if storage.IsTransient(cause) {
			return cause
		}
		if cause != nil {
			s.postRepair(func() { state.refuseChain(id, cause) })
		}
	}
	return nil
}

// scrubMap verifies the version of a map that was the stored one at height. It ignores the pages that were collected since.
func (s *scrubber) scrubMap(height protocol.BatchHeight, id durable.MapID, root merkle.Ref) error {
	err := verifyMap(id, root, pacedPages{s, s.state.store.OpenPages(id)})
	if errors.Is(err, storage.ErrNotFound) && s.state.store.Pages.HasCollectedAbove(height) {
		return nil
	}
	return err
}

type pacedPages struct {
	scrubber *scrubber
	pages    merkle.PageSource
}

func (p pacedPages) ReadPage(ref merkle.Ref) ([]byte, error) {
	data, err := p.pages.ReadPage(ref)
	p.scrubber.waitErr = p.scrubber.waitForRead(min(len(data), storage.ScrubReadBytes))
	return data, cmp.Or(p.scrubber.waitErr, err)
}

func decodePartitionState(lease *savepoint.Lease) (state v4.PartitionState) {
	state.Decode(codec.NewReader(lease.Record))
	return state
}

// scrubSegments compares the stored outcome log with the one in memory, from which it saves a damaged segment again.
func (s *scrubber) scrubSegments(lease *savepoint.Lease) error {
	state, end := s.state, decodePartitionState(lease).Outcomes.Segments.Length
	for index := lease.FirstSegment; index < end; {
		segments, err := lease.ReadSegments(index, end)
		if errors.Is(err, storage.ErrCorrupt) || errors.Is(err, storage.ErrNotFound) {
			segments = [][]byte{nil}
		} else if err != nil {
			return err
		}
		for _, stored := range segments {
			state.mutex.RLock()
			expected := state.partition.Outcomes().GetSegment(index)
			state.mutex.RUnlock()
			if damagedIndex := index; expected != nil && !bytes.Equal(stored, expected) {
				state.config.Logger.Warn("saving a damaged segment of the outcome log again", "segment", index)
				s.postRepair(func() { s.saver.SaveSegment(damagedIndex, expected) })
			}
			if err := s.waitForRead(len(stored)); err != nil {
				return err
			}
			index++
		}
	}
	return nil
}

// scrubPartitionMaps writes the refunds and the idempotency keys again from memory. Memory lacks the stored pages of the inbox,
// so those come from peers, and the pass fails until a later one finds them intact.
func (s *scrubber) scrubPartitionMaps(lease *savepoint.Lease) (inboxErr error) {
	for _, root := range durable.ListPartitionMaps(new(decodePartitionState(lease))) {
		switch err := s.scrubMap(lease.Height, root.ID, root.Ref); {
		case err == nil || s.waitErr != nil:
		case root.ID == durable.Inbox:
			inboxErr = fmt.Errorf("partition %d fetches damaged pages of its inbox from its peers: %w", s.state.config.Partition, err)
			s.postRepair(s.fetchInbox)
		default:
			s.state.config.Logger.Warn("saving a damaged map again", "map", root.ID.String(), "error", err)
			s.postRepair(func() { s.saver.current.damagedMaps = append(s.saver.current.damagedMaps, root.ID) })
		}
	}
	return inboxErr
}

func (s *scrubber) fetchInbox() {
	root := durable.MapRoot{ID: durable.Inbox, Ref: s.saver.stored.getRoot(durable.Inbox)}
	s.state.engine.FetchPartitionMap(root, func(err error) {
		if err != nil {
			s.state.config.Logger.Warn("cannot fetch the damaged pages of the inbox", "error", err)
		}
	})
}
