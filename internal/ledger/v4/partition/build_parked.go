package partition

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// addParked shares the limit equally among the recipients, those with the oldest messages first.
func (b *builder) addParked() error {
	b.parked, b.priorityCount = b.parked[:0], 0
	queues := b.execution.partition.inbox
	if queues.Count() == 0 || b.limits.InboxMessages < 0 {
		return nil
	}
	recipients, err := queues.ListRecipients(b.isSkipped)
	for index := 0; err == nil && b.input.ServesOldest && index < min(len(recipients), inbox.PriorityRecipients); index++ {
		err = b.appendPriorityMessages(recipients[index].Chain)
	}
	priority := b.parked
	for index := 0; err == nil && index < len(recipients) && len(b.parked) < b.limits.InboxMessages; index++ {
		share, start := max((b.limits.InboxMessages-len(b.parked))/(len(recipients)-index), inbox.MinShare), len(b.parked)
		b.parked, err = queues.AppendNext(b.parked, recipients[index].Chain, share)
		for ; len(priority) > 0 && priority[0].Recipient == recipients[index].Chain; priority = priority[1:] {
			b.removeParked(start, &priority[0])
		}
	}
	budget := byteBudget{limit: b.limits.Bytes}
	if excess := slices.IndexFunc(b.parked, func(m v4.Message) bool { return !budget.admitItem(m.EncodedSize()) }); excess >= 0 {
		b.parked, b.priorityCount = b.parked[:excess], min(b.priorityCount, excess)
	}
	for index := range b.parked {
		b.addMessage(candidateParked, &b.parked[index])
	}
	return err
}

// appendPriorityMessages appends the oldest message of recipient that no full stream holds back. The next one of the rotation
// follows, because the rotation continues after the last message that is taken.
func (b *builder) appendPriorityMessages(recipient protocol.ChainID) error {
	p := b.execution.partition
	oldest, found, err := p.inbox.FindOldest(recipient, p.NewHoldFilter(recipient))
	if !found {
		return err
	}
	start := len(b.parked) + 1
	b.parked, err = p.inbox.AppendNext(append(b.parked, oldest.Message), recipient, 1)
	b.removeParked(start, &oldest.Message)
	b.priorityCount = len(b.parked)
	return err
}

// removeParked removes any copy of message from b.parked[start:].
func (b *builder) removeParked(start int, message *v4.Message) {
	rest := slices.DeleteFunc(b.parked[start:], func(other v4.Message) bool {
		return other.Sequence == message.Sequence && other.Sender == message.Sender
	})
	b.parked = b.parked[:start+len(rest)]
}
