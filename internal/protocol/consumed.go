package protocol

// IterateConsumed yields each message that b consumes, and whether it is a credit that b refunds.
func (b *Block) IterateConsumed(yield func(message *Message, isRefunded bool) bool) {
	// Refunds are emitted in the order in which their credits are consumed.
	outgoing := b.Outgoing
	for index := range b.Consumed {
		message, isRefunded := &b.Consumed[index], false
		if message.Kind == MessageCredit {
			for len(outgoing) > 0 && outgoing[0].Kind != MessageRefund {
				outgoing = outgoing[1:]
			}
			isRefunded = len(outgoing) > 0 && outgoing[0].GetLegID() == message.GetLegID()
		}
		if isRefunded {
			outgoing = outgoing[1:]
		}
		if !yield(message, isRefunded) {
			return
		}
	}
}
