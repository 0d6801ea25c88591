package stream

import "github.com/corvane-pay/cairn/internal/protocol"

// GetBacklog is Update.GetBacklog for the committed state.
func (s *Set) GetBacklog(destination protocol.PartitionID) (messageCount, byteCount uint64) {
	state := &s.States()[destination]
	return state.Sent.Length - state.Acked.Length, state.Sent.Bytes - state.Acked.Bytes
}

// CountUnfinished returns the number of messages that AppendUnfinished would append, or maxCount if that is less.
// It takes time in proportion to its result.
func (s *Set) CountUnfinished(sender protocol.ChainID, maxCount uint64) (count uint64) {
	var memory [8]list
	for _, found := range s.unacked.appendLists(memory[:0], sender, hashSender(sender)) {
		ackedLength := s.States()[found.destination].Acked.Length
		for sequence := found.sequence; sequence > ackedLength && count < maxCount; count++ {
			sequence = found.source.entries.At(sequence - 1).previous
		}
	}
	return count
}
