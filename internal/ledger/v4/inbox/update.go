package inbox

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ErrNotHead reports a message that is not the next one of its queue, which makes a batch invalid.
// Any other error of an Update is that of a page, and says nothing about the batch.
var ErrNotHead = errors.New("message is not the head of its inbox queue")

// retainedItems is the number of changes up to which an Update keeps its memory.
const retainedItems = 1 << 12

// Update is what one execution changes in an Inbox. The zero Update needs a Reset. One that takes and parks
// nothing neither allocates nor hashes. Takes and queries do not see the messages that the same update parks.
type Update struct {
	inbox       *Inbox
	commitCount uint64
	isFinished  bool
	timestamp   protocol.Timestamp
	// messages is the committed map, with the pages that u has read, until Finish applies edits.
	messages      merkle.Map
	edits         merkle.Batch
	taken, parked []item
	// lastTaken has the latest sequence that was taken from a queue, and countChanges the change of a recipient's count.
	lastTaken    map[queueID]protocol.Sequence
	countChanges map[protocol.ChainID]int64
	congested    []protocol.ChainID
	value        []byte
}

// Reset makes u an empty update of the current version of inbox, for a batch with timestamp.
func (u *Update) Reset(inbox *Inbox, timestamp protocol.Timestamp) {
	if u.lastTaken == nil || len(u.taken)+len(u.parked) > retainedItems {
		*u = Update{lastTaken: map[queueID]protocol.Sequence{}, countChanges: map[protocol.ChainID]int64{}}
	}
	u.inbox, u.commitCount = inbox, inbox.commitCount
	u.isFinished, u.timestamp = false, timestamp
	u.messages, u.congested = inbox.messages, inbox.congested
	u.taken, u.parked = u.taken[:0], u.parked[:0]
	u.edits.Reset()
	clear(u.lastTaken)
	clear(u.countChanges)
}

func (u *Update) checkCurrent() {
	if u.commitCount != u.inbox.commitCount {
		panic("inbox: the update is based on an earlier version of its inbox")
	}
}

func (u *Update) checkWritable() {
	if u.checkCurrent(); u.isFinished {
		panic("inbox: the update is finished")
	}
}

// findHead returns the next entry of queue after the takes so far. Its Sequence is 0 if there is none.
func (u *Update) findHead(queue queueID) (head Entry, err error) {
	if u.inbox.CountMessages(queue.recipient) == 0 {
		return head, nil
	}
	first, last := queue.encodeKey(u.lastTaken[queue]+1), queue.encodeKey(math.MaxUint64)
	// The update will probably need the same pages again.
	if _, _, err = u.messages.GetAndRetain(first[:]); err == nil {
		err = u.messages.IterateRange(first[:], last[:], func(key, value []byte) bool {
			head = decodeEntry(decodeItem(key, value).sequence, value)
			return false
		})
	}
	if err != nil {
		return head, fmt.Errorf("read the inbox of chain %d: %w", queue.recipient, err)
	}
	return head, nil
}

// IsQueueEmpty reports whether no message from sender to recipient is left after the takes so far.
func (u *Update) IsQueueEmpty(recipient, sender protocol.ChainID) (bool, error) {
	u.checkWritable()
	if u.inbox.CountMessages(recipient) == 0 {
		return true, nil
	}
	head, err := u.findHead(queueID{recipient, sender})
	return err == nil && head.Sequence == 0, err
}

// Take removes message, which must equal the head of its queue. After an error, u is unchanged.
func (u *Update) Take(message *v4.Message) error {
	u.checkWritable()
	queue := queueID{message.Recipient, message.Sender}
	head, err := u.findHead(queue)
	if err != nil {
		return err
	}
	if head.Sequence == 0 || !head.Equal(message) {
		return fmt.Errorf("%w: message %d from chain %d to chain %d; the head has sequence %d, where 0 means none",
			ErrNotHead, message.Sequence, message.Sender, message.Recipient, head.Sequence)
	}
	key := queue.encodeKey(message.Sequence)
	u.edits.Delete(key[:])
	u.taken = append(u.taken, item{queue, message.Sequence, head.ParkTime})
	u.lastTaken[queue] = message.Sequence
	u.countChanges[message.Recipient]--
	return nil
}

// Park adds a copy of message, which must be in a range that this batch consumes, and be parked only once.
func (u *Update) Park(message *v4.Message) {
	u.checkWritable()
	queue := queueID{message.Recipient, message.Sender}
	key := queue.encodeKey(message.Sequence)
	u.value = message.AppendContent(codec.AppendInt64(u.value[:0], u.timestamp))
	u.edits.Set(key[:], u.value)
	u.parked = append(u.parked, item{queue, message.Sequence, u.timestamp})
	u.countChanges[message.Recipient]++
}

// Finish ends the changes. It returns v4.PartitionState.Inbox, and v4.Congestion.Recipients, which stays
// valid and must not be modified. After an error, u needs a Reset.
func (u *Update) Finish() (root merkle.Ref, congested []protocol.ChainID, err error) {
	u.checkWritable()
	if u.edits.Len() > 0 {
		if u.messages, err = u.messages.Apply(&u.edits); err != nil {
			u.commitCount-- // The edits are lost, so nothing may use u.
			return root, nil, fmt.Errorf("update inbox: %w", err)
		}
		u.updateCongested()
	}
	u.isFinished = true
	return u.messages.Root(), limitCongested(u.congested), nil
}

func (u *Update) updateCongested() {
	isCongested := func(recipient protocol.ChainID) bool {
		return int64(u.inbox.CountMessages(recipient))+u.countChanges[recipient] >= v4.CongestionThreshold
	}
	var changed []protocol.ChainID
	for recipient := range u.countChanges {
		if wasCongested := u.inbox.CountMessages(recipient) >= v4.CongestionThreshold; isCongested(recipient) != wasCongested {
			changed = append(changed, recipient)
		}
	}
	if len(changed) > 0 {
		u.congested = slices.DeleteFunc(append(changed, u.congested...), func(id protocol.ChainID) bool { return !isCongested(id) })
		slices.Sort(u.congested)
	}
}
