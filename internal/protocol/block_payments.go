package protocol

// FindFirstPaid returns the index in b.Outgoing of the first credit of the block's
// own operations. Those follow every message that was forwarded or refunded.
func (b *Block) FindFirstPaid() int {
	legCount, first := 0, len(b.Outgoing)
	for index := range b.Operations {
		legCount += b.Operations[index].CountSentLegs()
	}
	for legCount > 0 && first > 0 {
		if first--; b.Outgoing[first].Kind == MessageCredit {
			legCount--
		}
	}
	return first
}

// CountSentLegs returns the number of credits that the operation has added to its block.
func (e *ExecutedOperation) CountSentLegs() int {
	if e.Result != ResultApplied {
		return 0
	}
	return len(e.GetLegs())
}
