package stream

import (
	"fmt"
	"math/bits"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/ring"
)

// retainedQueueBytes is the capacity up to which a queue keeps its memory when it empties. A node has several for each pair of partitions.
const retainedQueueBytes = 64 << 10

// leafTag precedes a message's content in the preimage of its leaf.
var leafTag = new(v4.Message).AppendLeafPreimage(nil)[:v4.LeafTagBytes]

// queue holds consecutive messages of one stream in the form of v4.Message.AppendContent, without pointers.
// The index of a message is its sequence minus 1. A message that is missing after a rebuild has no content.
type queue struct {
	entries ring.Buffer[entry]
	// data holds the contents from the offset dataOffset on. The first message starts at startOffset.
	data                    []byte
	dataOffset, startOffset uint64
}

type entry struct {
	endOffset uint64
	// sender is the chain whose unfinished record lists the message, if isInRecord.
	sender     protocol.ChainID
	isInRecord bool
	// ordinal numbers the entries of a sender's list, modulo 2^16. skipDistance is the difference from this entry's sequence to that of
	// the one countSkipped entries before it, or 0 if that was dropped. As in a Fenwick tree, a list is then counted in few steps.
	ordinal      uint16
	skipDistance uint32
	// previous is the sequence of the sender's previous message in this stream. It may be 0 or acknowledged.
	previous uint64
}

// countSkipped returns the lowest set bit of the ordinal, from 1 to 2^16.
func (e *entry) countSkipped() uint64 { return 1 << bits.TrailingZeros16(e.ordinal) }

// linkSkip sets the ordinal and the skip of added, the next entry of q. It takes one step on average.
func (q *queue) linkSkip(added *entry) {
	added.ordinal, added.skipDistance = 1, 0
	if added.previous <= q.start() {
		return
	}
	added.ordinal = q.entries.At(added.previous-1).ordinal + 1
	target := added.previous
	for count := uint64(1); count < added.countSkipped(); {
		passed := q.entries.At(target - 1)
		if target -= uint64(passed.skipDistance); passed.skipDistance == 0 || target <= q.start() {
			return
		}
		count += passed.countSkipped()
	}
	added.skipDistance = uint32(q.end() + 1 - target)
}

func (q *queue) start() uint64 { return q.entries.Start() }

func (q *queue) end() uint64 { return q.entries.End() }

// reset removes all messages, and makes start the index of the next one.
func (q *queue) reset(start uint64) {
	if cap(q.data) > retainedQueueBytes && len(q.data) < cap(q.data)/8 {
		q.data = nil
	}
	q.entries.Reset(start)
	q.data = q.data[:0]
	q.dataOffset, q.startOffset = 0, 0
}

// getOffset returns the offset of the message at index, which may be the end.
func (q *queue) getOffset(index uint64) uint64 {
	if index == q.start() {
		return q.startOffset
	}
	return q.entries.At(index - 1).endOffset
}

// getContents returns the messages from the index start up to end. They are valid until the next dropBefore or reset.
func (q *queue) getContents(start, end uint64) []byte {
	endIndex := q.getOffset(end) - q.dataOffset
	return q.data[q.getOffset(start)-q.dataOffset : endIndex : endIndex]
}

// findEnd returns the greatest index up to maxEnd whose messages from start on have at most maxBytes.
func (q *queue) findEnd(start, maxEnd, maxBytes uint64) uint64 {
	end, maxOffset := start, q.getOffset(start)+maxBytes
	for end < maxEnd && q.entries.At(end).endOffset <= maxOffset {
		end++
	}
	return end
}

// addEntry ends the message whose content the caller has appended to q.data.
func (q *queue) addEntry(added entry) {
	added.endOffset = q.dataOffset + uint64(len(q.data))
	q.entries.Append(added)
}

func (q *queue) appendContent(content []byte, added entry) {
	q.data = append(q.data, content...)
	q.addEntry(added)
}

// dropBefore removes the messages below the index start, which must not exceed the end.
func (q *queue) dropBefore(start uint64) {
	q.startOffset = q.getOffset(start)
	q.entries.DropBefore(start)
	droppedBytes := int(q.startOffset - q.dataOffset)
	if droppedBytes <= len(q.data)/2 {
		return
	}
	kept := q.data[droppedBytes:]
	if cap(q.data) > retainedQueueBytes && len(kept) < cap(q.data)/8 {
		q.data = nil
	}
	q.data, q.dataOffset = append(q.data[:0], kept...), q.startOffset
}

// computeLeaves appends the leaves of the messages from the index start up to end.
func (q *queue) computeLeaves(leaves []v4.Hash, start, end uint64) []v4.Hash {
	hashes := multihash.NewQueue(leaves)
	for index := start; index < end; index++ {
		queueLeaf(&hashes, q.getContents(index, index+1))
	}
	return hashes.Finish()
}

func queueLeaf(hashes *multihash.Queue[v4.Hash], content []byte) {
	hashes.AddMessage(append(append(hashes.StartMessage(), leafTag...), content...))
}

// decodeMessage decodes the first of contents, which were encoded or checked by this package, and returns the rest.
func decodeMessage(message *v4.Message, sequence uint64, contents []byte) []byte {
	reader := codec.NewReader(contents)
	message.Sequence = protocol.Sequence(sequence)
	message.DecodeContent(reader)
	if err := reader.Err(); err != nil {
		panic(fmt.Sprintf("stream: stored message %d: %v", sequence, err))
	}
	return contents[reader.Offset():]
}

func newEntry(message *v4.Message) entry {
	return entry{sender: message.Sender, isInRecord: message.BlockHeight != 0}
}
