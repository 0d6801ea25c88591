package partition

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// errMissedBlock is the cause for a chain that was repaired between the execution of a batch and its commit.
var errMissedBlock = errors.New("it was unavailable when its latest block was executed")

// Saver receives from each commit what the next savepoint must store.
type Saver interface {
	// SaveChain receives a chain's new checkpoint, which it must not retain, its manifest leaf, and its records, which are immutable.
	SaveChain(snapshot *v4.Snapshot, leaf v4.Hash, records merkle.Map)
	// OmitChain reports a new checkpoint of a chain whose state or record this node lacks. replayFrom
	// is the batch of the first block after the chain's previous checkpoint.
	OmitChain(leaf manifest.Leaf, replayFrom protocol.BatchHeight)
	// SaveSegment receives the next segment of the outcome log, which is immutable, with its index since genesis.
	SaveSegment(index uint64, segment []byte)
}

// Commit applies e, whose header has been certified. It fails without a change unless e is a complete
// execution of that header on the current state. Afterwards, only the exported fields of e are valid.
func (p *Partition) Commit(e *Execution, header *protocol.Header, saver Saver) error {
	if e.partition != p || !e.isComplete || header.Height != p.header.Height+1 || e.findDifference(header) != "" {
		return fmt.Errorf("commit batch %d of partition %d: the execution is of another batch or incomplete", header.Height, p.config.Partition)
	}
	e.isComplete = false
	for _, failure := range e.Failures {
		p.chains.disableChain(failure.Chain, failure.Err)
	}
	e.prefetchCommit()
	leaves := e.leaves
	for index := range e.changes {
		e.commitBlock(index)
		if e.Batch.Blocks[index].IsCheckpoint() {
			e.saveCheckpoint(&e.changes[index], leaves[0], saver)
			p.schedule.recordCheckpoint(leaves[0].Chain, getPosition(header), e.changes[index].unfinished.Count)
			leaves = leaves[1:]
		}
	}
	p.schedule.recordCoverage(getPosition(header), &e.Batch.Body)
	p.manifest.Commit(&e.manifest)
	p.streams.Commit(&e.streams) // It invalidates e.records.
	p.inbox.Commit(&e.inbox)
	p.keys.Commit(&e.keys)
	if segment := p.outcomes.Commit(&e.outcomes); segment != nil {
		saver.SaveSegment(e.state.Outcomes.Segments.Length-1, segment)
	}
	p.header = *header
	p.state, p.congestion = e.state, e.congestion
	return nil
}

// prefetchCommit starts to load what Commit reads at random addresses. A commit seldom runs on the core of its execution.
func (e *Execution) prefetchCommit() {
	chains := &e.partition.chains
	e.partition.schedule.prefetchChains(e.scratch.chains)
	for _, leaf := range e.leaves {
		chains.details.Prefetch(leaf.Chain)
		if !chains.roots.isEmpty() {
			chains.table.PrefetchChain(leaf.Chain)
		}
	}
	for index := range e.changes {
		if slot := e.changes[index].slot; slot != rows.NoSlot {
			chains.table.PrefetchRow(slot)
			if e.Batch.Blocks[index].IsCheckpoint() {
				chains.roots.prefetchRoot(slot)
			}
		}
	}
	for _, leaf := range e.leaves {
		if details := chains.GetDetails(leaf.Chain); details != nil {
			cpucache.PrefetchValue(details)
		}
	}
}

func (e *Execution) commitBlock(index int) {
	chains := &e.partition.chains
	switch block, c := &e.Batch.Blocks[index], &e.changes[index]; {
	case block.IsUnopened():
	case !c.isExecuted || chains.checkAvailable(block.Chain) != nil:
		chains.missBlock(block.Chain, e.Batch.BlockHashes[index], errMissedBlock)
	default:
		advanceRow(&c.draft.Row, block, e.Batch.BlockHashes[index], e.header.Height)
		chains.storeDraft(&c.draft, c.slot)
	}
}

func (e *Execution) saveCheckpoint(c *change, leaf manifest.Leaf, saver Saver) {
	p := e.partition
	if c.isRecordTrusted || p.chains.checkAvailable(leaf.Chain) != nil {
		first, _ := p.schedule.uncovered.findChain(leaf.Chain)
		saver.OmitChain(leaf, cmp.Or(first.height, e.header.Height))
		return
	}
	snapshot, details := &e.scratch.snapshot, c.draft.LoadDetails(&p.chains, &e.scratch.details)
	*snapshot = newSnapshot(&c.draft.Row, details, e.records[c.recordStart:c.recordEnd])
	saver.SaveChain(snapshot, leaf.Hash, details.RecordMap)
}
