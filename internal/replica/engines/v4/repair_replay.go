package v4

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/storage"
)

// maxStepBatches bounds the batches that one offloaded step reads.
const maxStepBatches = 256

// attempt is one replay of one chain. An offloaded step owns it.
type attempt struct {
	chain protocol.ChainID
	// The replay starts from fetched, or else from the chain's last snapshot in the savepoint at stored.
	fetched *v4.Snapshot
	stored  *protocol.Header
	// repair is nil before the first step. baseRecords is the root of the records from which it has started.
	repair      *partition.Repair
	baseRecords merkle.Ref
	nextHeight  protocol.BatchHeight
	err         error
	// readErr is that of the stored snapshot, or of the first batch that was skipped. It matters only if the replay fails.
	readErr error
}

func getRecordsRoot(snapshot *v4.Snapshot) merkle.Ref {
	if snapshot.Extension == nil {
		return merkle.Ref{}
	}
	return snapshot.Extension.Records
}

// replayStep advances attempts toward tipHeight. It uses only the immutable fields of state.
type replayStep struct {
	state     *chainState
	attempts  []*attempt
	tipHeight protocol.BatchHeight
}

// replayLog blocks.
func (s *replayStep) replayLog() {
	first := s.tipHeight + 1
	for _, each := range s.attempts {
		if each.repair == nil {
			each.err = s.loadBase(each)
		}
		if each.err == nil {
			first = min(first, each.nextHeight)
		}
	}
	for height := first; height <= min(s.tipHeight, first+maxStepBatches-1); height++ {
		s.replayBatch(height, func() (*engine.Batch, error) { return s.state.config.ReadBatch(height) })
	}
}

// loadBase verifies the pages of a stored snapshot. Only the end of the replay shows that the snapshot itself is certified.
func (s *replayStep) loadBase(a *attempt) (err error) {
	base, store := a.fetched, s.state.store
	if base == nil {
		base, err = store.ReadStoredSnapshot(a.stored, a.chain)
		if errors.Is(err, storage.ErrCorrupt) {
			a.readErr = err // A restore stores only the leaf of a chain that no savepoint has had, and the log may have all of its blocks.
		}
		if a.readErr != nil || errors.Is(err, storage.ErrNotFound) {
			base, err = &v4.Snapshot{Row: v4.Row{Chain: a.chain}}, nil
		}
		if err == nil {
			err = verifyMap(durable.RecordsOf(a.chain), getRecordsRoot(base), store.OpenRecordPages(a.chain))
		}
		if err != nil {
			return err
		}
	}
	a.repair, a.baseRecords = partition.NewRepair(s.state.engine.getPartitionConfig(), base), getRecordsRoot(base)
	a.nextHeight = max(a.nextHeight, base.BatchHeight+1)
	return nil
}

// verifyMap reads every page of the map with root.
func verifyMap(id durable.MapID, root merkle.Ref, pages merkle.PageSource) error {
	return merkle.OpenMap(id.Layout(), root, pages).Iterate(nil, func(_, _ []byte) bool { return true })
}

// replayBatch advances the attempts that are at height. It skips an unreadable batch, because the log releases those that have
// no block of a stopped chain, and a restore leaves a gap. If the chain did have a block there, the attempt fails later.
func (s *replayStep) replayBatch(height protocol.BatchHeight, readBatch func() (*engine.Batch, error)) {
	var proposal partition.Proposal
	var readErr error
	for _, each := range s.attempts {
		if each.err != nil || each.nextHeight != height {
			continue
		}
		if proposal.Batch == nil && readErr == nil {
			proposal, readErr = readProposal(height, readBatch)
		}
		each.nextHeight++
		if readErr != nil {
			each.readErr = cmp.Or(each.readErr, readErr)
		} else {
			each.err = each.repair.ReplayBatch(proposal)
		}
	}
}

func readProposal(height protocol.BatchHeight, readBatch func() (*engine.Batch, error)) (partition.Proposal, error) {
	batch, err := readBatch()
	if err != nil {
		return partition.Proposal{}, fmt.Errorf("read batch %d: %w", height, err)
	}
	decoded, err := unwrapBody(&batch.Certificate.Header, batch.Body)
	return newReplayProposal(&batch.Certificate.Header, decoded), err
}
