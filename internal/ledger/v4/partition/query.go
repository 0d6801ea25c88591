package partition

import (
	"iter"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// This file describes the chains and their checkpoints to the node that runs a Partition.

// CheckAvailable returns nil, or an error that wraps ErrChainUnavailable.
func (p *Partition) CheckAvailable(chain protocol.ChainID) error {
	return p.chains.checkAvailable(chain)
}

// CountUnavailable returns the length of ListUnavailable.
func (p *Partition) CountUnavailable() int { return len(p.chains.unavailable) }

// CountChains returns the number of rows.
func (p *Partition) CountChains() int { return p.chains.table.Len() }

// IterateChains yields, in ascending order, the chains from first on that have a row. It must not overlap any other call.
func (p *Partition) IterateChains(first protocol.ChainID) iter.Seq[protocol.ChainID] {
	return func(yield func(protocol.ChainID) bool) {
		for slot := range p.chains.table.IterateFrom(first) {
			if !yield(p.chains.table.GetRow(slot).Chain) {
				return
			}
		}
	}
}

// UncoveredChain is a chain with a block after its latest checkpoint.
type UncoveredChain struct {
	Chain protocol.ChainID
	// BatchHeight and Timestamp are those of the batch with the first such block.
	BatchHeight protocol.BatchHeight
	Timestamp   protocol.Timestamp
	// Checkpoint is meaningful only if the manifest has the chain.
	Checkpoint CheckpointPosition
}

func newUncoveredChain(chain protocol.ChainID, position queuePosition) UncoveredChain {
	return UncoveredChain{chain, position.height, position.time, position.checkpoint}
}

// FindUncovered reports whether chain is uncovered. A Saver may call it, and then sees the state before the commit.
func (p *Partition) FindUncovered(chain protocol.ChainID) (UncoveredChain, bool) {
	position, found := p.schedule.uncovered.findChain(chain)
	return newUncoveredChain(chain, position), found
}

// CountUncovered returns the number of uncovered chains.
func (p *Partition) CountUncovered() int { return p.schedule.uncovered.indexes.Len() }

// IterateUncovered yields the uncovered chains, oldest first.
func (p *Partition) IterateUncovered(yield func(UncoveredChain) bool) {
	for chain, position := range p.schedule.uncovered.iterateChains() {
		if !yield(newUncoveredChain(chain, position)) {
			return
		}
	}
}

// HasDueCheckpoints reports whether a batch that is built at timestamp, with skip as Input.Skip, needs no input to have a checkpoint.
func (p *Partition) HasDueCheckpoints(timestamp protocol.Timestamp, skip func(protocol.ChainID) bool) bool {
	if !p.canConfirmRecords() {
		return false
	}
	for chain := range p.schedule.iterateDue(timestamp) {
		if p.chains.checkAvailable(chain) == nil && (skip == nil || !skip(chain)) {
			return true
		}
	}
	return false
}

// SaveCurrent passes the current version of an available chain to saver, if that is the checkpoint in the manifest and no
// message of its record has had an ack since. It reports whether it has.
func (p *Partition) SaveCurrent(chain protocol.ChainID, saver Saver) bool {
	row, details, err := p.ReadChain(chain)
	if err != nil {
		return false
	}
	snapshot := newSnapshot(&row, details, p.streams.AppendUnfinished(nil, chain))
	leaf, _ := p.manifest.Get(chain)
	if new(snapshot.ComputeCheckpoint()).ComputeLeaf() != leaf {
		return false
	}
	saver.SaveChain(&snapshot, leaf, details.RecordMap)
	return true
}

func newSnapshot(row *v4.Row, details *account.Details, unfinished []v4.Message) v4.Snapshot {
	snapshot := v4.Snapshot{Row: *row, Unfinished: unfinished}
	if !row.ExtensionHash.IsZero() {
		snapshot.Extension = &details.Extension
	}
	return snapshot
}

// TakeBatch returns the result of Build in memory that e does not reuse. It still shares the legs, the
// data of messages and the acks with the Input.
func (e *Execution) TakeBatch() *v4.Batch {
	taken := new(e.builder.batch)
	taken.Outgoing = slices.Clone(taken.Outgoing)
	e.Batch, e.builder.batch = taken, v4.Batch{}
	e.builder.blocks.consumed, e.builder.blocks.executed = nil, nil
	return taken
}
