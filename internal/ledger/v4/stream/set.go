package stream

import (
	"encoding/binary"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/recovery"
)

// RefundLayout is the layout of v4.PartitionState.Refunds. A key is the destination partition in 2 big-endian
// bytes and the sequence in 8, and a value is the result of v4.Message.AppendContent.
var RefundLayout = merkle.Layout{KeySize: refundKeyBytes, PageBytes: 4096}

const refundKeyBytes = 2 + 8

func encodeRefundKey(destination protocol.PartitionID, sequence uint64) (key [refundKeyBytes]byte) {
	binary.BigEndian.PutUint16(key[:], uint16(destination))
	binary.BigEndian.PutUint64(key[2:], sequence)
	return key
}

// Set is one partition's streams after a certified batch. A method panics for a partition that the network lacks.
type Set struct {
	parameters *protocol.Parameters
	partition  protocol.PartitionID
	// states and peers are indexed by partition.
	states []v4.StreamState
	peers  []peer
	// leaves caches v4.ComputeStreamLeaves, or is nil.
	leaves []v4.Hash
	// unacked holds the messages from Acked to Sent.
	unacked outbox
	// refunds is entirely in memory, as its messages are.
	refunds merkle.Map
	// commitCount identifies the version on which an Update is based.
	commitCount uint64
}

// peer holds the frontiers of one v4.StreamState.
type peer struct {
	acked, consumed accumulator.Frontier
	// sent has the window from Acked to Sent. If gap is not nil, the window starts at the end of that.
	sent accumulator.Tree
	gap  *gap
	// filter is not certified.
	filter recovery.HeaderFilter
}

// NewSet returns the empty streams of partition at genesis. It retains parameters.
func NewSet(parameters *protocol.Parameters, partition protocol.PartitionID) *Set {
	return &Set{
		parameters: parameters, partition: partition,
		states:  make([]v4.StreamState, parameters.PartitionCount),
		peers:   make([]peer, parameters.PartitionCount),
		unacked: newOutbox(parameters.PartitionCount),
		refunds: merkle.OpenMap(RefundLayout, merkle.Ref{}, nil),
	}
}

// States returns the state of each partition. It is valid until the next Commit, and must not be modified.
func (s *Set) States() []v4.StreamState { return s.states }

// FindSentRoot returns the root of the first length messages to destination. found is false outside the unacknowledged
// part of the stream, and below the end of a gap.
func (s *Set) FindSentRoot(destination protocol.PartitionID, length uint64) (root v4.Hash, found bool) {
	tree := &s.peers[destination].sent
	if !tree.Contains(length) {
		return root, false
	}
	frontier := tree.GetFrontier(length)
	return frontier.ComputeRoot(), true
}

// Refunds returns the map whose root is v4.PartitionState.Refunds, for a save.
func (s *Set) Refunds() merkle.Map { return s.refunds }

// GetMessage returns an unacknowledged message, whose Data is valid until the next Commit. found is false
// for any other sequence, and for a message that is missing after a rebuild.
func (s *Set) GetMessage(destination protocol.PartitionID, sequence protocol.Sequence) (message v4.Message, found bool) {
	source, index := &s.unacked.queues[destination], uint64(sequence)-1
	if index < source.start() || index >= source.end() || len(source.getContents(index, index+1)) == 0 {
		return message, false
	}
	decodeMessage(&message, index+1, source.getContents(index, index+1))
	return message, true
}

// AppendUnfinished is Update.AppendUnfinished for the committed state.
func (s *Set) AppendUnfinished(buffer []v4.Message, sender protocol.ChainID) []v4.Message {
	return appendUnfinished(buffer, sender, s.states, &s.unacked)
}

// Commit applies a finished update of the current version of s. Afterwards, every Update of s needs a Reset.
func (s *Set) Commit(update *Update) {
	if update.set != s || !update.isFinished {
		panic("stream: Commit needs a finished update of this set")
	}
	update.checkCurrent()
	for index := range s.peers {
		partition, target, change := protocol.PartitionID(index), &s.peers[index], &update.changes[index]
		if change.hasRange {
			target.consumed = change.consumed
		}
		if change.hasAck {
			s.commitAck(partition, &change.acked)
		}
		if update.states[index].Sent.Length > s.states[index].Sent.Length {
			target.sent.AppendTree(&change.sent)
			s.unacked.appendQueue(partition, &update.added.queues[index])
		}
	}
	copy(s.states, update.states)
	s.unacked.shrinkSlots()
	s.refunds, s.leaves = update.refunds, nil
	s.commitCount++
}

func (s *Set) commitAck(destination protocol.PartitionID, acked *accumulator.Frontier) {
	target := &s.peers[destination]
	target.acked = *acked
	target.sent.DropBefore(acked.Length())
	s.unacked.queues[destination].dropBefore(acked.Length())
	if target.gap != nil {
		target.gap.dropBefore(acked.Length())
		s.shortenGap(destination, acked)
	}
}

// mustUpdate returns the result of an update of the refunds, which reads no page and so cannot fail.
func mustUpdate(refunds merkle.Map, err error) merkle.Map {
	if err != nil {
		panic(fmt.Sprintf("stream: update refunds: %v", err))
	}
	return refunds
}
