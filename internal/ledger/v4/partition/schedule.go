package partition

import (
	"iter"
	"time"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// maxIdleRecordMessages is the largest unfinished record that a chain keeps without another checkpoint.
const maxIdleRecordMessages = 16

// batchPosition is the height and the timestamp of a batch.
type batchPosition struct {
	height protocol.BatchHeight
	time   protocol.Timestamp
}

func getPosition(header *protocol.Header) batchPosition {
	return batchPosition{header.Height, header.Timestamp}
}

// CheckpointPosition locates a chain's checkpoint. It is zero for one of genesis.
type CheckpointPosition struct {
	Height      protocol.BlockHeight
	BatchHeight protocol.BatchHeight
}

// queuePosition is the batch in which a chain has entered a queue and, for an uncovered chain, its checkpoint before that.
type queuePosition struct {
	batchPosition
	checkpoint CheckpointPosition
}

// checkpointSchedule knows which chains need a checkpoint. It follows from the bodies alone.
// Only Header.ReplayFrom is a rule. When a leader checkpoints is its own choice.
type checkpointSchedule struct {
	interval time.Duration
	// uncovered holds each chain that has a block after its latest checkpoint, with the batch of the first.
	uncovered chainQueue
	// oversized holds each chain whose latest checkpoint has a large record, with that batch.
	oversized chainQueue
	// older is between one and two intervals old, and newer is the batch that will replace it.
	older, newer batchPosition
}

// prefetchChains starts to load what recordCoverage and prefersCheckpoint read for chains.
func (s *checkpointSchedule) prefetchChains(chains []protocol.ChainID) {
	for _, chain := range chains {
		s.uncovered.indexes.Prefetch(chain)
	}
}

// prefetchPositions follows prefetchChains, and starts to load the positions that prefersCheckpoint reads.
func (s *checkpointSchedule) prefetchPositions(chains []protocol.ChainID) {
	for _, chain := range chains {
		if index, found := s.uncovered.indexes.Get(chain); found {
			cpucache.PrefetchValue(&s.uncovered.nodes[index])
		}
	}
}

// recordCoverage applies a certified batch, except for the records of its checkpoints.
func (s *checkpointSchedule) recordCoverage(position batchPosition, body *v4.Body) {
	for index := range body.Blocks {
		switch block := &body.Blocks[index]; {
		case block.IsCheckpoint():
			s.uncovered.removeChain(block.Chain)
		case !block.IsUnopened():
			s.uncovered.addChain(block.Chain, queuePosition{position, CheckpointPosition{block.Height - 1, block.PreviousBatch}})
		}
	}
	if position.time >= s.newer.time.Add(s.interval) {
		s.older, s.newer = s.newer, position
	}
}

// recordCheckpoint notes the size of the record of a chain's latest checkpoint.
func (s *checkpointSchedule) recordCheckpoint(chain protocol.ChainID, position batchPosition, recordCount uint64) {
	s.oversized.removeChain(chain)
	if recordCount > maxIdleRecordMessages {
		s.oversized.addChain(chain, queuePosition{batchPosition: position})
	}
}

// computeReplayFrom returns Header.ReplayFrom for the batch at height, which s has not recorded.
func (s *checkpointSchedule) computeReplayFrom(height protocol.BatchHeight, body *v4.Body) protocol.BatchHeight {
	for chain, position := range s.uncovered.iterateChains() {
		if index, found := body.FindBlock(chain); !found || !body.Blocks[index].IsCheckpoint() {
			return position.height
		}
	}
	for index := range body.Blocks {
		if block := &body.Blocks[index]; !block.IsCheckpoint() && !block.IsUnopened() {
			return height
		}
	}
	return height + 1
}

// iterateDue yields the chains that need a checkpoint at time now even without an input, the most urgent first.
func (s *checkpointSchedule) iterateDue(now protocol.Timestamp) iter.Seq[protocol.ChainID] {
	return func(yield func(protocol.ChainID) bool) {
		for _, queue := range [...]*chainQueue{&s.uncovered, &s.oversized} {
			for chain, position := range queue.iterateChains() {
				if position.time.Add(s.interval) > now {
					break
				}
				if !yield(chain) {
					return
				}
			}
		}
	}
}

// prefersCheckpoint reports whether the block that follows row at time now should be a checkpoint. That
// costs a flag, and saves a whole block if the chain is soon due, or is too quiet to get another input by then.
func (s *checkpointSchedule) prefersCheckpoint(row *v4.Row, now protocol.Timestamp, plan *CheckpointPlan) bool {
	if position, found := s.uncovered.findChain(row.Chain); found {
		return position.time.Add(s.interval*2/3) <= now
	}
	return row.BatchHeight <= plan.QuietHeight
}

// chainQueue is a FIFO queue of distinct chains, with removal in constant time. The zero chainQueue is empty.
type chainQueue struct {
	indexes cpucache.Map[protocol.ChainID, uint32]
	// nodes is a circular list, in which nodes[0] precedes the first chain. The unused nodes are linked from free.
	nodes []queueNode
	free  uint32
}

type queueNode struct {
	chain          protocol.ChainID
	position       queuePosition
	previous, next uint32
}

func (q *chainQueue) findChain(chain protocol.ChainID) (queuePosition, bool) {
	if index, found := q.indexes.Get(chain); found {
		return q.nodes[index].position, true
	}
	return queuePosition{}, false
}

// addChain appends chain, unless q has it.
func (q *chainQueue) addChain(chain protocol.ChainID, position queuePosition) {
	if _, found := q.indexes.Get(chain); found {
		return
	}
	if q.nodes == nil {
		q.nodes = make([]queueNode, 1)
	}
	index := q.free
	if index == 0 {
		index = uint32(len(q.nodes))
		q.nodes = append(q.nodes, queueNode{})
	}
	last := q.nodes[0].previous
	q.free = q.nodes[index].next
	q.nodes[index] = queueNode{chain: chain, position: position, previous: last}
	q.nodes[last].next, q.nodes[0].previous = index, index
	q.indexes.Set(chain, index)
}

func (q *chainQueue) removeChain(chain protocol.ChainID) {
	index, found := q.indexes.Get(chain)
	if !found {
		return
	}
	q.indexes.Delete(chain)
	node := &q.nodes[index]
	q.nodes[node.previous].next, q.nodes[node.next].previous = node.next, node.previous
	node.next, q.free = q.free, index
}

func (q *chainQueue) iterateChains() iter.Seq2[protocol.ChainID, queuePosition] {
	return func(yield func(protocol.ChainID, queuePosition) bool) {
		if q.indexes.Len() == 0 {
			return
		}
		for index := q.nodes[0].next; index != 0; index = q.nodes[index].next {
			if !yield(q.nodes[index].chain, q.nodes[index].position) {
				return
			}
		}
	}
}
