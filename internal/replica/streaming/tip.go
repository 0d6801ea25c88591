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

// SetHeaderFilter implements engine.TipProvider.
func (s *Service) SetHeaderFilter(source protocol.PartitionID, filter recovery.HeaderFilter) {
	s.node.receiver.SetHeaderFilter(source, filter)
}

// StartRetentionNotices implements engine.TipProvider.
func (s *Service) StartRetentionNotices(coldStart protocol.Timestamp) { s.coldStart = coldStart }

func (s *Service) sendRetentionNotice(header *protocol.Header) {
	if s.coldStart != 0 && header.Timestamp < recovery.ComputeDoubtEnd(s.node.Verifier.Network(), s.coldStart) {
		s.AnnounceHash(recovery.ComputeRetentionNotice(header.ComputeHash(), s.coldStart))
	}
}

// MayExceedTip implements engine.TipProvider.
func (s *Service) MayExceedTip(encodedBody []byte, source protocol.PartitionID, tip *recovery.Tip) bool {
	var batch v4.Batch
	if batch.Decode(&s.node.Verifier.Network().Parameters, s.node.Partition, encodedBody) != nil || int(s.node.Partition) >= len(tip.Outgoing) {
		return true
	}
	isBeyondTip := func(cited protocol.Certificate) bool {
		return cited.Header.Partition == source && cited.Header.Height > tip.Height
	}
	for index := range batch.Blocks {
		if slices.ContainsFunc(batch.Blocks[index].Operations, func(executed v4.Executed) bool {
			return executed.Operation.Change != nil && slices.ContainsFunc(executed.Operation.Change.Readiness, isBeyondTip)
		}) {
			return true
		}
	}
	sentLength := tip.Outgoing[s.node.Partition].Sent.Length
	return batch.EpochChange != nil && isBeyondTip(*batch.EpochChange.Certificate) ||
		slices.ContainsFunc(batch.Acks, func(ack v4.Ack) bool { return ack.Partition == source && ack.Height > tip.Height }) ||
		slices.ContainsFunc(batch.Incoming, func(incoming v4.Range) bool { return incoming.Partition == source && incoming.End() > sentLength })
}
