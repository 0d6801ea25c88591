package streaming

import (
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
