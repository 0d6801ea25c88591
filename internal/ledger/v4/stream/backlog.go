package stream

import "github.com/corvane-pay/cairn/internal/protocol"

// GetBacklog is Update.GetBacklog for the committed state.
func (s *Set) GetBacklog(destination protocol.PartitionID) (messageCount, byteCount uint64) {
	state := &s.States()[destination]
	return state.Sent.Length - state.Acked.Length, state.Sent.Bytes - state.Acked.Bytes
}

// CountUnfinished returns the number of messages that AppendUnfinished would append.
// It takes a few hundred steps at most for each stream, and one more for every 65,536 messages.
func (s *Set) CountUnfinished(sender protocol.ChainID) (count uint64) {
	var memory [8]list
	for _, found := range s.unacked.appendLists(memory[:0], sender, hashSender(sender)) {
		ackedLength := s.States()[found.destination].Acked.Length
		for sequence := found.sequence; sequence > ackedLength; {
			current := found.source.entries.At(sequence - 1)
			if target := sequence - uint64(current.skipDistance); target < sequence && target > ackedLength {
				sequence, count = target, count+current.countSkipped()
			} else {
				sequence, count = current.previous, count+1
			}
		}
	}
	return count
}
