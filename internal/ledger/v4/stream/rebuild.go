package stream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ErrInvalidSnapshot reports frontiers that are malformed or differ from their header.
var ErrInvalidSnapshot = errors.New("invalid stream snapshot")

// MaxSnapshotBytes bounds the result of AppendSnapshot.
const MaxSnapshotBytes = protocol.MaxPartitions * 3 * (2*binary.MaxVarintLen64 + accumulator.MaxPeaks*merkle.HashSize)

// AppendSnapshot appends all that a savepoint holds about s beside the pages of Refunds: for each partition, the
// frontier and then the size of Sent, Acked and Consumed.
func (s *Set) AppendSnapshot(buffer []byte) []byte {
	for index := range s.peers {
		source, state := &s.peers[index], &s.states[index]
		sent := source.sent.GetFrontier(state.Sent.Length)
		buffer = codec.AppendUvarint(sent.AppendTo(buffer), state.Sent.Bytes)
		buffer = codec.AppendUvarint(source.acked.AppendTo(buffer), state.Acked.Bytes)
		buffer = codec.AppendUvarint(source.consumed.AppendTo(buffer), state.Consumed.Bytes)
	}
	return buffer
}

// DecodeSnapshot checks a result of AppendSnapshot against header, and returns the states that it
// certifies, with the frontier of each one's Sent. The error wraps ErrInvalidSnapshot.
func DecodeSnapshot(
	parameters *protocol.Parameters, header *protocol.Header, snapshot []byte,
) (states []v4.StreamState, sentFrontiers []accumulator.Frontier, _ error) {
	set := NewSet(parameters, header.Partition)
	if err := set.decodeSnapshot(header, snapshot); err != nil {
		return nil, nil, err
	}
	for index, state := range set.states {
		sentFrontiers = append(sentFrontiers, set.peers[index].sent.GetFrontier(state.Sent.Length))
	}
	return set.states, sentFrontiers, nil
}

func (s *Set) decodeSnapshot(header *protocol.Header, snapshot []byte) error {
	reader := codec.NewReader(snapshot)
	for index := range s.peers {
		var sent accumulator.Frontier
		s.states[index].Sent = readPrefix(reader, &sent)
		s.states[index].Acked = readPrefix(reader, &s.peers[index].acked)
		s.states[index].Consumed = readPrefix(reader, &s.peers[index].consumed)
		s.peers[index].sent.Reset(&sent)
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
	}
	if v4.ComputeStreamsRoot(s.states) != header.MessagesRoot {
		return fmt.Errorf("%w: it differs from header %d of partition %d", ErrInvalidSnapshot, header.Height, header.Partition)
	}
	return nil
}

func readPrefix(reader *codec.Reader, frontier *accumulator.Frontier) v4.Prefix {
	frontier.Decode(reader)
	prefix := v4.Prefix{Length: frontier.Length(), Bytes: reader.ReadUvarint(), Root: frontier.ComputeRoot()}
	// The encoding of an empty Prefix omits Bytes, so the header would not cover it.
	if prefix.Length == 0 && prefix.Bytes != 0 {
		reader.Failf("empty prefix has %d bytes", prefix.Bytes)
	}
	return prefix
}

// Rebuilder restores the unacknowledged messages of a savepoint, which stores no stream.
type Rebuilder struct{ set *Set }

// NewRebuilder starts the rebuild at the certified header, from the result of AppendSnapshot and from the map with
// the root v4.PartitionState.Refunds, which it reads entirely. The error wraps ErrInvalidSnapshot or is that of a page.
func NewRebuilder(
	parameters *protocol.Parameters, header *protocol.Header, snapshot []byte, refunds merkle.Ref, pages merkle.PageSource,
) (*Rebuilder, error) {
	set := NewSet(parameters, header.Partition)
	if err := set.decodeSnapshot(header, snapshot); err != nil {
		return nil, err
	}
	for index, state := range set.states {
		set.unacked.queues[index].reset(state.Sent.Length)
		if state.Acked.Length < state.Sent.Length {
			set.peers[index].gap = newGap(state.Acked.Length, state.Sent.Length)
		}
	}
	var err error
	if set.refunds, err = merkle.LoadMap(RefundLayout, refunds, pages); err != nil {
		return nil, fmt.Errorf("load the refunds of partition %d: %w", header.Partition, err)
	}
	err = set.refunds.Iterate(nil, func(key, content []byte) bool {
		var refund v4.Message
		decodeMessage(&refund, binary.BigEndian.Uint64(key[2:]), content)
		set.addToGap(&refund)
		return true
	})
	return &Rebuilder{set}, err
}

// NeedsAny reports whether one of the outgoing ranges has a message that is not acknowledged.
func (r *Rebuilder) NeedsAny(outgoing []v4.Range) bool {
	return slices.ContainsFunc(outgoing, func(sent v4.Range) bool { return sent.End() > r.set.states[sent.Partition].Acked.Length })
}

// AddMessages copies messages of unfinished records or of the log tail, in any order. It
// ignores duplicates, and messages outside the unacknowledged part of their streams.
func (r *Rebuilder) AddMessages(messages []v4.Message) {
	for index := range messages {
		r.set.addToGap(&messages[index])
	}
}

// Finish checks each stream against its certified accumulator, and returns the Set. That can execute
// and vote even if messages are missing or wrong, which Set.ListGaps reports. r is unusable afterwards.
func (r *Rebuilder) Finish() *Set {
	set := r.set
	set.RestoreMessages(nil)
	r.set = nil
	return set
}
