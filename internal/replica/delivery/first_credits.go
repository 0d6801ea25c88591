package delivery

import "github.com/corvane-pay/cairn/internal/protocol"

// firstCreditIndex holds the forwarded credits without an ack that are the first message of their channel.
// Each may create a placeholder, for which its payer is charged only when the refund arrives.
type firstCreditIndex struct {
	// payers is indexed by the channel from the relay to the final recipient.
	payers map[channelID]protocol.ChainID
	// counts is indexed by the channel from the payer to the relay.
	counts map[channelID]*firstCreditCount
}

type firstCreditCount struct {
	total       int
	byPartition map[protocol.PartitionID]int
}

func (i *firstCreditIndex) addMessage(message *protocol.Message, destination protocol.PartitionID) {
	if message.Sequence != 1 || message.Kind != protocol.MessageCredit || message.Payer == message.Sender {
		return
	}
	if i.payers == nil {
		i.payers, i.counts = map[channelID]protocol.ChainID{}, map[channelID]*firstCreditCount{}
	}
	incoming := channelID{message.Payer, message.Sender}
	count := i.counts[incoming]
	if count == nil {
		count = &firstCreditCount{byPartition: map[protocol.PartitionID]int{}}
		i.counts[incoming] = count
	}
	i.payers[channelID{message.Sender, message.Recipient}] = message.Payer
	count.total++
	count.byPartition[destination]++
}

func (i *firstCreditIndex) removeMessage(identity protocol.Ack, destination protocol.PartitionID) {
	if identity.Sequence != 1 {
		return
	}
	outgoing := channelID{identity.Sender, identity.Recipient}
	payer, isIndexed := i.payers[outgoing]
	if !isIndexed {
		return
	}
	delete(i.payers, outgoing)
	incoming := channelID{payer, identity.Sender}
	count := i.counts[incoming]
	count.total--
	count.byPartition[destination]--
	if count.total == 0 {
		delete(i.counts, incoming)
	}
}

// getCount returns the count for incoming, a channel from a payer to a relay.
func (i *firstCreditIndex) getCount(incoming channelID) firstCreditCount {
	if count := i.counts[incoming]; count != nil {
		return *count
	}
	return firstCreditCount{}
}
