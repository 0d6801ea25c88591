package streaming

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/recovery"
)

var _ engine.TipProvider = (*Service)(nil)

// DescribeTip implements engine.TipProvider.
func (s *Service) DescribeTip(consumedLengths []uint64) *recovery.Tip {
	header, streams := &s.node.tip.Header, s.node.Streams
	tip := &recovery.Tip{
		Height: header.Height, Timestamp: header.Timestamp, HeaderHash: header.ComputeHash(),
		Committee: recovery.Committee{Epoch: header.NextEpoch()},
	}
	if record, isKnown := s.node.Verifier.FindEpoch(header.NextEpoch()); isKnown {
		tip.Committee.Hash = record.ComputeFingerprint()
	}
	for index, state := range streams.States() {
		destination, length := protocol.PartitionID(index), consumedLengths[index]
		outgoing := recovery.Outgoing{Acknowledged: convertPrefix(state.Acked), Sent: convertPrefix(state.Sent)}
		outgoing.AckHeight = s.node.GetPeers()[index].Height
		if root, found := streams.FindSentRoot(destination, length); found {
			outgoing.Proven = []recovery.Prefix{{Length: length, Accumulator: root}}
		} else {
			outgoing.HasGap = length > state.Acked.Length && length < state.Sent.Length
		}
		tip.Outgoing = append(tip.Outgoing, outgoing)
		tip.Consumed = append(tip.Consumed, convertPrefix(state.Consumed))
	}
	return tip
}

func convertPrefix(prefix v4.Prefix) recovery.Prefix {
	return recovery.Prefix{Length: prefix.Length, Accumulator: prefix.Root}
}

// RejectOldHeaders implements engine.TipProvider.
func (s *Service) RejectOldHeaders(source protocol.PartitionID, before protocol.Timestamp, tipHash protocol.Hash) {
	s.node.receiver.RejectOldHeaders(source, before, tipHash)
}

// MayExceedTip implements engine.TipProvider.
func (s *Service) MayExceedTip(body engine.Body, source protocol.PartitionID, tip *recovery.Tip) bool {
	wrapped, isVersion4 := body.(version4Body)
	if !isVersion4 || int(s.node.Partition) >= len(tip.Outgoing) || body.FindEpochChange() != nil {
		return true
	}
	for operation := range body.IterateOperations {
		if operation.Change != nil {
			return true
		}
	}
	batch, sentLength := wrapped.UnwrapVersion4(), tip.Outgoing[s.node.Partition].Sent.Length
	return slices.ContainsFunc(batch.Acks, func(ack v4.Ack) bool { return ack.Partition == source && ack.Height > tip.Height }) ||
		slices.ContainsFunc(batch.Incoming, func(incoming v4.Range) bool { return incoming.Partition == source && incoming.End() > sentLength })
}
