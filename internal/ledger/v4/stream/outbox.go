package stream

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// An outbox's hash table has at least minSlotCount slots, and shrinks when it is shrinkFactor times too large.
const minSlotCount, shrinkFactor = 1 << 10, 16

// senderSeed keeps chosen chain IDs from colliding. No result depends on it.
var senderSeed = maphash.MakeSeed()

// outbox holds messages to every partition, and finds those of one sender in time that is proportional to
// their number. A sender's messages in one stream are a linked list, from the latest. An ack only drops a
// prefix of a queue: that ends each list that leads there, and the next rehash removes its slot.
type outbox struct {
	// queues is indexed by destination partition.
	queues []queue
	// slots is a hash table with linear probing. Only the sender is hashed, so that one probe sequence has all its lists.
	slots         []slot
	usedSlotCount int
	liveSlots     []slot
}

// slot starts the list of one sender in one stream. Its sequence is 0 if it is free.
type slot struct {
	sender      protocol.ChainID
	sequence    uint64
	destination protocol.PartitionID
}

func newOutbox(partitionCount int) outbox {
	return outbox{queues: make([]queue, partitionCount), slots: make([]slot, minSlotCount)}
}

func hashSender(sender protocol.ChainID) uint64 { return maphash.Comparable(senderSeed, sender) }

// findSlot returns the slot of a list, or the free slot that it would get.
func (o *outbox) findSlot(sender protocol.ChainID, destination protocol.PartitionID) *slot {
	for index := hashSender(sender); ; index++ {
		candidate := &o.slots[index&uint64(len(o.slots)-1)]
		if candidate.sequence == 0 || candidate.sender == sender && candidate.destination == destination {
			return candidate
		}
	}
}

// linkEntry makes added, which is to be the next message to destination, the start of its sender's list.
func (o *outbox) linkEntry(destination protocol.PartitionID, added entry) entry {
	if !added.isInRecord {
		return added
	}
	if 2*o.usedSlotCount >= len(o.slots) {
		o.rehash(func(*slot) bool { return true })
	}
	found := o.findSlot(added.sender, destination)
	if found.sequence == 0 {
		o.usedSlotCount++
	}
	added.previous = found.sequence
	o.queues[destination].linkSkip(&added)
	*found = slot{added.sender, o.queues[destination].end() + 1, destination}
	return added
}

func (o *outbox) appendMessage(destination protocol.PartitionID, message *v4.Message) {
	linked, target := o.linkEntry(destination, newEntry(message)), &o.queues[destination]
	target.data = message.AppendContent(target.data)
	target.addEntry(linked)
}

// appendQueue appends the messages of source from the end of the queue to destination on.
func (o *outbox) appendQueue(destination protocol.PartitionID, source *queue) {
	target := &o.queues[destination]
	for index := target.end(); index < source.end(); index++ {
		cpucache.PrefetchValue(&o.slots[hashSender(source.entries.At(index).sender)&uint64(len(o.slots)-1)])
	}
	for index := target.end(); index < source.end(); index++ {
		target.appendContent(source.getContents(index, index+1), o.linkEntry(destination, *source.entries.At(index)))
	}
}

// rehash keeps the lists that have a message and pass shouldKeep, in a table that is at most a quarter full.
func (o *outbox) rehash(shouldKeep func(*slot) bool) {
	live := o.liveSlots[:0]
	for index := range o.slots {
		if used := &o.slots[index]; used.sequence > o.queues[used.destination].start() && shouldKeep(used) {
			live = append(live, *used)
		}
	}
	o.clearSlots(len(live))
	for _, kept := range live {
		*o.findSlot(kept.sender, kept.destination) = kept
	}
	o.usedSlotCount, o.liveSlots = len(live), live
	if cap(live) > len(o.slots) {
		o.liveSlots = nil
	}
}

// shrinkSlots replaces the table of a backlog that has ended, whose slots would otherwise miss the CPU cache.
func (o *outbox) shrinkSlots() {
	var messageCount uint64
	for index := range o.queues {
		messageCount += o.queues[index].end() - o.queues[index].start()
	}
	if countSlots(int(messageCount)) < len(o.slots)/shrinkFactor {
		o.rehash(func(*slot) bool { return true })
	}
}

func countSlots(listCount int) int { return max(4<<bits.Len(uint(listCount)), minSlotCount) }

// clearSlots removes all lists, and makes room for twice expectedCount.
func (o *outbox) clearSlots(expectedCount int) {
	slotCount := countSlots(expectedCount)
	if slotCount > len(o.slots) || slotCount < len(o.slots)/shrinkFactor {
		o.slots = make([]slot, slotCount)
	} else {
		clear(o.slots)
	}
	o.usedSlotCount = 0
}

// list is the start of a sender's messages in one queue.
type list struct {
	source      *queue
	sequence    uint64
	destination protocol.PartitionID
}

// appendLists appends the lists of sender that have a message. senderHash is its hashSender.
func (o *outbox) appendLists(lists []list, sender protocol.ChainID, senderHash uint64) []list {
	for index := senderHash; ; index++ {
		candidate := &o.slots[index&uint64(len(o.slots)-1)]
		if candidate.sequence == 0 {
			return lists
		}
		if candidate.sender != sender {
			continue
		}
		if source := &o.queues[candidate.destination]; candidate.sequence > source.start() {
			lists = append(lists, list{source, candidate.sequence, candidate.destination})
		}
	}
}

// appendMessages appends, in ascending order, the messages of l whose sequences exceed ackedLength.
func (l *list) appendMessages(buffer []v4.Message, ackedLength uint64) []v4.Message {
	first := len(buffer)
	for sequence := l.sequence; sequence > ackedLength; sequence = l.source.entries.At(sequence - 1).previous {
		buffer = append(buffer, v4.Message{})
		decodeMessage(&buffer[len(buffer)-1], sequence, l.source.getContents(sequence-1, sequence))
	}
	slices.Reverse(buffer[first:])
	return buffer
}
