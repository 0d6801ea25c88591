package inbox

import (
	"fmt"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// What a correct leader offers to a batch. Voters rely on these.
const (
	// BatchMessages is the number of parked messages.
	BatchMessages = 2048
	// MinShare is the least that a recipient gets of them in its turn.
	MinShare = 16
	// PriorityRecipients is the number of recipients whose oldest messages come first in a batch that serves those.
	PriorityRecipients = BatchMessages / 4
)

// seekThreshold is the number of one queue's messages after which a seek to the next queue is cheaper than iteration.
const seekThreshold = 32

// Recipient describes a chain that has parked messages.
type Recipient struct {
	Chain protocol.ChainID
	Count uint64
	// OldestTime is the ParkTime of its oldest message.
	OldestTime protocol.Timestamp
}

// ListRecipients returns the chains that have parked messages, by OldestTime and then ID. It leaves out those
// that skip reports, which may be nil. It reads pages only for a chain whose oldest message was taken since the last query.
func (i *Inbox) ListRecipients(skip func(protocol.ChainID) bool) ([]Recipient, error) {
	var listed []Recipient
	for chain, stored := range i.recipients {
		listed = append(listed, Recipient{chain, stored.count, stored.oldest.parkTime})
	}
	compare := func(a, b Recipient) int {
		return compareAge(&item{queueID: queueID{recipient: a.Chain}, parkTime: a.OldestTime},
			&item{queueID: queueID{recipient: b.Chain}, parkTime: b.OldestTime})
	}
	// The first sort makes the order of the calls and reads deterministic. The second is fast unless many times have changed.
	slices.SortFunc(listed, compare)
	if skip != nil {
		listed = slices.DeleteFunc(listed, func(recipient Recipient) bool { return skip(recipient.Chain) })
	}
	for index := range listed {
		oldest, err := i.findOldest(listed[index].Chain)
		if err != nil {
			return nil, err
		}
		listed[index].OldestTime = oldest.parkTime
	}
	slices.SortFunc(listed, compare)
	return listed, nil
}

// HasRecipient reports whether a chain that has a parked message passes accept. It reads no page.
func (i *Inbox) HasRecipient(accept func(protocol.ChainID) bool) bool {
	for chain := range i.recipients {
		if accept(chain) {
			return true
		}
	}
	return false
}

// ListWaitingSince returns, in order, the chains that have a message with a ParkTime up to latest. It reads
// no page, so it may also return a chain that has had such a message, and whose queues have not been empty since.
func (i *Inbox) ListWaitingSince(latest protocol.Timestamp) (chains []protocol.ChainID) {
	for chain, stored := range i.recipients {
		if stored.oldest.parkTime <= latest {
			chains = append(chains, chain)
		}
	}
	slices.Sort(chains)
	return chains
}

// GetOldestBound returns a time that is no later than the ParkTime of any message of recipient. It reads no page.
func (i *Inbox) GetOldestBound(recipient protocol.ChainID) protocol.Timestamp {
	return i.recipients[recipient].oldest.parkTime
}

// FindOldest returns the oldest message of recipient, and among equally old ones that of the lowest sender.
// It omits each queue whose head isHeld reports, which may be nil.
func (i *Inbox) FindOldest(recipient protocol.ChainID, isHeld func(*v4.Message) bool) (entry Entry, found bool, err error) {
	if isHeld != nil {
		return ReadOldest(i.messages, recipient, isHeld)
	}
	if i.CountMessages(recipient) == 0 {
		return entry, false, nil
	}
	oldest, err := i.findOldest(recipient)
	if err != nil {
		return entry, false, err
	}
	return readOldest(i.messages, recipient, oldest.sender, oldest.sender, nil)
}

// ReadOldest is Inbox.FindOldest for a result of Inbox.Map, which any goroutine may read.
func ReadOldest(messages merkle.Map, recipient protocol.ChainID, isHeld func(*v4.Message) bool) (entry Entry, found bool, err error) {
	return readOldest(messages, recipient, 0, math.MaxUint64, isHeld)
}

func readOldest(
	messages merkle.Map, recipient, firstSender, lastSender protocol.ChainID, isHeld func(*v4.Message) bool,
) (entry Entry, found bool, err error) {
	err = iterateHeads(messages, recipient, firstSender, lastSender, func(head item, value []byte) bool {
		if !found || head.parkTime < entry.ParkTime {
			if older := decodeEntry(head.sequence, value); isHeld == nil || !isHeld(&older.Message) {
				entry, found = older, true
			}
		}
		return true
	})
	return entry, found && err == nil, err
}

// findOldest needs a recipient with a message. It caches its result.
func (i *Inbox) findOldest(recipient protocol.ChainID) (item, error) {
	stored := i.recipients[recipient]
	if stored.oldest.sequence == 0 {
		entry, _, err := ReadOldest(i.messages, recipient, nil)
		if err != nil {
			return item{}, err
		}
		stored.oldest = item{queueID{recipient, entry.Sender}, entry.Sequence, entry.ParkTime}
		i.recipients[recipient] = stored
	}
	return stored.oldest, nil
}

// iterateHeads calls visit, until it returns false, for the head of each queue of recipient from firstSender to lastSender.
func iterateHeads(messages merkle.Map, recipient, firstSender, lastSender protocol.ChainID, visit func(head item, value []byte) bool) error {
	last := queueID{recipient, lastSender}.encodeKey(math.MaxUint64)
	for needsSeek := true; needsSeek; {
		first := queueID{recipient, firstSender}.encodeKey(0)
		needsSeek = false
		var sender protocol.ChainID
		messageCount := 0
		err := messages.IterateRange(first[:], last[:], func(key, value []byte) bool {
			current := decodeItem(key, value)
			if messageCount == 0 || current.sender != sender {
				sender, messageCount = current.sender, 1
				return visit(current, value)
			}
			if messageCount++; messageCount < seekThreshold {
				return true
			}
			needsSeek, firstSender = sender < lastSender, sender+1
			return false
		})
		if err != nil {
			return fmt.Errorf("read the inbox of chain %d: %w", recipient, err)
		}
	}
	return nil
}

// cursor is a position in one queue.
type cursor struct {
	queueID
	// unread holds the messages up to lastSequence that are read and not returned yet.
	unread       []v4.Message
	lastSequence protocol.Sequence
}

// AppendNext appends up to maxCount messages of recipient in rotation over its senders: the head of each queue,
// then the second message of each, and so on. The rotation starts after the sender of the latest committed take.
// Update.Take accepts any prefix of the result, and the result without any sender's last messages. Their Data stays valid.
func (i *Inbox) AppendNext(buffer []v4.Message, recipient protocol.ChainID, maxCount int) ([]v4.Message, error) {
	stored := i.recipients[recipient]
	maxCount = int(min(uint64(max(maxCount, 0)), stored.count))
	if maxCount == 0 {
		return buffer, nil
	}
	end := len(buffer) + maxCount
	var cursors []cursor
	addHead := func(head item, value []byte) bool {
		buffer = append(buffer, decodeEntry(head.sequence, value).Message)
		cursors = append(cursors, cursor{queueID: head.queueID, lastSequence: head.sequence})
		return len(buffer) < end
	}
	err := iterateHeads(i.messages, recipient, stored.nextSender, math.MaxUint64, addHead)
	if err == nil && stored.nextSender > 0 && len(buffer) < end {
		err = iterateHeads(i.messages, recipient, 0, stored.nextSender-1, addHead)
	}
	for err == nil && len(buffer) < end && len(cursors) > 0 {
		share, remaining := (end-len(buffer))/len(cursors)+1, cursors[:0]
		for index := 0; index < len(cursors) && len(buffer) < end && err == nil; index++ {
			current := cursors[index]
			if len(current.unread) == 0 {
				err = i.readAhead(&current, share)
			}
			if len(current.unread) > 0 {
				buffer = append(buffer, current.unread[0])
				current.unread = current.unread[1:]
				remaining = append(remaining, current)
			}
		}
		cursors = remaining
	}
	if err != nil {
		return buffer[:end-maxCount], err
	}
	return buffer, nil
}

func (i *Inbox) readAhead(target *cursor, maxCount int) error {
	first, last := target.encodeKey(target.lastSequence+1), target.encodeKey(math.MaxUint64)
	err := i.messages.IterateRange(first[:], last[:], func(key, value []byte) bool {
		target.lastSequence = decodeItem(key, value).sequence
		target.unread = append(target.unread, decodeEntry(target.lastSequence, value).Message)
		return len(target.unread) < maxCount
	})
	if err != nil {
		return fmt.Errorf("read the inbox of chain %d: %w", target.recipient, err)
	}
	return nil
}
