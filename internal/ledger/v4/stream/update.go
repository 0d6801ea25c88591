package stream

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ErrInvalidInput reports an ack or a range that does not fit the certified prefixes. The Update is unchanged.
var ErrInvalidInput = errors.New("invalid stream input")

// Update is what one execution changes in a Set. The zero Update needs a Reset, and a reused one does not
// allocate. Its states and errors depend only on the certified prefixes, so they are the same on a node with a gap.
type Update struct {
	set         *Set
	commitCount uint64
	isFinished  bool
	// states has the new lengths and sizes at once, and the roots of Sent after Finish.
	states  []v4.StreamState
	changes []change
	// added holds the messages beyond the committed Sent.
	added       outbox
	refunds     merkle.Map
	refundEdits merkle.Batch
	leaves      []v4.Hash
}

// change is the part of an Update that concerns one peer partition.
type change struct {
	// acked, ackHeight and congestionHash are valid if hasAck, and consumed if hasRange.
	hasAck, hasRange bool
	ackHeight        protocol.BatchHeight
	congestionHash   v4.Hash
	acked, consumed  accumulator.Frontier
	// sent has the window from the committed Sent to the new one, once an update that sends a message is finished.
	sent accumulator.Tree
}

// Reset makes u an empty update of the current version of set.
func (u *Update) Reset(set *Set) {
	if len(u.changes) != len(set.peers) {
		u.changes, u.added = make([]change, len(set.peers)), newOutbox(len(set.peers))
	}
	u.set, u.commitCount = set, set.commitCount
	u.isFinished = false
	u.states = append(u.states[:0], set.states...)
	for index := range u.changes {
		u.changes[index].hasAck, u.changes[index].hasRange = false, false
		u.added.queues[index].reset(set.states[index].Sent.Length)
	}
	if u.added.usedSlotCount > 0 {
		u.added.clearSlots(u.added.usedSlotCount)
	}
	u.refunds = set.refunds
	u.refundEdits.Reset()
}

func (u *Update) checkCurrent() {
	if u.commitCount != u.set.commitCount {
		panic("stream: the update is based on an earlier version of its set")
	}
}

func (u *Update) checkWritable() {
	if u.checkCurrent(); u.isFinished {
		panic("stream: the update is finished")
	}
}

// ApplyAck advances the acknowledged prefix of the stream to ack.Partition, at most once per update. It checks
// only that ack lies between the committed Acked and Sent. VerifyEvidence checks the rest, except that ack.Height
// exceeds that of the previous ack. The error wraps ErrInvalidInput.
func (u *Update) ApplyAck(ack *v4.Ack) error {
	u.checkWritable()
	if int(ack.Partition) >= len(u.changes) || u.changes[ack.Partition].hasAck {
		return fmt.Errorf("%w: ack of partition %d, which is unknown or already has one", ErrInvalidInput, ack.Partition)
	}
	committed, target := &u.set.states[ack.Partition], &u.changes[ack.Partition]
	target.acked = u.set.peers[ack.Partition].acked
	if err := target.acked.Advance(ack.Length, ack.Peaks); err != nil {
		return fmt.Errorf("%w: ack of partition %d: %w", ErrInvalidInput, ack.Partition, err)
	}
	acked := v4.Prefix{Length: ack.Length, Bytes: ack.Bytes, Root: target.acked.ComputeRoot()}
	if !canPrecede(&committed.Acked, &acked) || !canPrecede(&acked, &committed.Sent) {
		return fmt.Errorf("%w: partition %d acknowledges %s, expected a prefix from %s to %s", ErrInvalidInput,
			ack.Partition, formatPrefix(&acked), formatPrefix(&committed.Acked), formatPrefix(&committed.Sent))
	}
	target.hasAck = true
	target.ackHeight, target.congestionHash = ack.Height, ack.Congestion.ComputeHash()
	u.states[ack.Partition].Acked = acked
	if u.refunds.Count() > 0 {
		first, last := encodeRefundKey(ack.Partition, 0), encodeRefundKey(ack.Partition, ack.Length)
		u.refunds = mustUpdate(u.refunds.DeleteRange(first[:], last[:]))
	}
	return nil
}

// canPrecede reports whether a stream with the prefix later can have the prefix earlier, as far as those two show.
func canPrecede(earlier, later *v4.Prefix) bool {
	return *earlier == *later || earlier.Length < later.Length && earlier.Bytes < later.Bytes
}

func formatPrefix(prefix *v4.Prefix) string {
	return fmt.Sprintf("%d messages (%d bytes, root %.12s)", prefix.Length, prefix.Bytes, prefix.Root)
}

// ConsumeRange extends the consumed prefix of the stream from source. The messages must be the next ones, in
// order, and from that partition to this one. VerifyEvidence checks that they were sent. The error wraps ErrInvalidInput.
func (u *Update) ConsumeRange(source protocol.PartitionID, messages []*v4.Message) error {
	u.checkWritable()
	if int(source) >= len(u.changes) {
		return fmt.Errorf("%w: range of the unknown partition %d", ErrInvalidInput, source)
	}
	if len(messages) == 0 {
		return nil
	}
	consumed, parameters := u.states[source].Consumed, u.set.parameters
	hashes := multihash.NewQueue(u.leaves[:0])
	for _, message := range messages {
		consumed.Length++
		if message == nil || uint64(message.Sequence) != consumed.Length ||
			parameters.PartitionOf(message.Sender) != source || parameters.PartitionOf(message.Recipient) != u.set.partition {
			return fmt.Errorf("%w: range lacks message %d from partition %d", ErrInvalidInput, consumed.Length, source)
		}
		preimage := message.AppendLeafPreimage(hashes.StartMessage())
		consumed.Bytes += uint64(len(preimage) - v4.LeafTagBytes)
		hashes.AddMessage(preimage)
	}
	u.leaves = hashes.Finish()
	target := &u.changes[source]
	if !target.hasRange {
		target.hasRange, target.consumed = true, u.set.peers[source].consumed
	}
	target.consumed.AppendLeaves(u.leaves)
	consumed.Root = target.consumed.ComputeRoot()
	u.states[source].Consumed = consumed
	return nil
}

// AppendMessage sets message.Sequence, and appends a copy to the stream to the partition of its recipient,
// which it returns. The message must be one that v4.Message.Decode accepts.
func (u *Update) AppendMessage(message *v4.Message) protocol.PartitionID {
	u.checkWritable()
	destination := u.set.parameters.PartitionOf(message.Recipient)
	sent, target := &u.states[destination].Sent, &u.added.queues[destination]
	startOffset := len(target.data)
	u.added.appendMessage(destination, message)
	content := target.data[startOffset:]
	sent.Length++
	sent.Bytes += uint64(len(content))
	message.Sequence = protocol.Sequence(sent.Length)
	if message.BlockHeight == 0 {
		key := encodeRefundKey(destination, sent.Length)
		u.refundEdits.Set(key[:], content)
	}
	return destination
}

// GetSentLength returns the length of the stream to destination, with the messages appended so far.
func (u *Update) GetSentLength(destination protocol.PartitionID) uint64 {
	return u.states[destination].Sent.Length
}

// GetBacklog returns the number and the size of the unacknowledged messages to destination, after the changes so far.
func (u *Update) GetBacklog(destination protocol.PartitionID) (messageCount, byteCount uint64) {
	state := &u.states[destination]
	return state.Sent.Length - state.Acked.Length, state.Sent.Bytes - state.Acked.Bytes
}

// AppendUnfinished appends the unfinished record of sender after the changes so far: its unacknowledged messages, by
// destination partition and then sequence. Their Data is valid until the next Commit or Reset. While Set.HasGap,
// the record of a chain whose messages the rebuild did not get right is wrong.
func (u *Update) AppendUnfinished(buffer []v4.Message, sender protocol.ChainID) []v4.Message {
	u.checkCurrent()
	return appendUnfinished(buffer, sender, u.states, &u.set.unacked, &u.added)
}

// appendUnfinished needs outboxes in the order of their sequences.
func appendUnfinished(buffer []v4.Message, sender protocol.ChainID, states []v4.StreamState, outboxes ...*outbox) []v4.Message {
	var memory [8]list
	lists, senderHash := memory[:0], hashSender(sender)
	for _, source := range outboxes {
		lists = source.appendLists(lists, sender, senderHash)
	}
	if len(lists) > 1 {
		slices.SortFunc(lists, func(a, b list) int {
			return cmp.Or(cmp.Compare(a.destination, b.destination), cmp.Compare(a.sequence, b.sequence))
		})
	}
	for index := range lists {
		buffer = lists[index].appendMessages(buffer, states[lists[index].destination].Acked.Length)
	}
	return buffer
}

// AppendOutgoing appends the ranges that u has sent, as in v4.Body.Outgoing.
func (u *Update) AppendOutgoing(ranges []v4.Range) []v4.Range {
	for index := range u.added.queues {
		if added := &u.added.queues[index]; added.end() > added.start() {
			ranges = append(ranges, v4.Range{Start: added.start(), Count: added.end() - added.start(), Partition: protocol.PartitionID(index)})
		}
	}
	return ranges
}

// Finish ends the changes. It returns the argument of v4.ComputeStreamsRoot, which is valid until
// the next Reset and must not be modified, and v4.PartitionState.Refunds.
func (u *Update) Finish() (states []v4.StreamState, refunds merkle.Ref) {
	u.checkWritable()
	for index := range u.changes {
		added, tree := &u.added.queues[index], &u.changes[index].sent
		if added.end() == added.start() {
			continue
		}
		frontier := u.set.peers[index].sent.GetFrontier(added.start())
		tree.Reset(&frontier)
		u.leaves = added.computeLeaves(u.leaves[:0], added.start(), added.end())
		tree.AppendLeaves(u.leaves)
		frontier = tree.GetFrontier(added.end())
		u.states[index].Sent.Root = frontier.ComputeRoot()
	}
	if u.refundEdits.Len() > 0 {
		u.refunds = mustUpdate(u.refunds.Apply(&u.refundEdits))
	}
	u.isFinished = true
	return u.states, u.refunds.Root()
}
