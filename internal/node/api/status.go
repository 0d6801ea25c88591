package api

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetStatus implements cairnv1.CairnServiceHandler.
func (s *Server) GetStatus(_ context.Context, request *cairnv1.GetStatusRequest) (*cairnv1.GetStatusResponse, error) {
	response := &cairnv1.GetStatusResponse{}
	if request.TimingSinceUs != nil { // First, because the caller compares its clock with that of the records.
		response.Timing = s.config.ListTimingRecords(time.UnixMicro(*request.TimingSinceUs))
	}
	response.Status = s.GetNodeStatus()
	return response, nil
}

// GetNodeStatus returns the node's state without waiting for any replica's loop.
func (s *Server) GetNodeStatus() *cairnv1.NodeStatus {
	now := time.Now()
	status := &cairnv1.NodeStatus{
		Node: apiconv.DescribeNode(s.config.Self), NetworkId: s.network.ID.String(), Version: s.config.Version,
		TimeMs: now.UnixMilli(), StartTimeMs: s.startedAt.UnixMilli(), Ready: len(s.partitions) > 0,
		MaxProtocolVersion: protocol.Version,
	}
	for _, id := range slices.Sorted(maps.Keys(s.partitions)) {
		described := describeReplica(s.partitions[id].replica.Status(), now)
		recent := s.partitions[id].replica.Timing().GetRecent()
		described.LogWriteUs, described.ComputationUs = recent.LogWrite.Microseconds(), recent.Computation.Microseconds()
		if record, isKnown := s.config.Verifier.FindEpoch(protocol.Epoch(described.Consensus.GetEpoch())); isKnown {
			described.CommitteeFingerprint = record.ComputeFingerprint().String()
		}
		if readable := s.partitions[id].replica.ListReadableRanges(); len(readable) > 0 {
			described.Log.FirstBatchHeight = min(described.Log.FirstBatchHeight, uint64(readable[0].First)) // The history store extends the log.
		}
		status.Partitions, status.Ready = append(status.Partitions, described), status.Ready && described.Ready
	}
	s.config.DescribeHost(status)
	return status
}

func describeReplica(status *replica.Status, now time.Time) *cairnv1.PartitionStatus {
	described := &cairnv1.PartitionStatus{
		Partition: uint32(status.Partition), Phase: string(status.Phase), Ready: status.Phase == replica.PhaseReady && status.Err == nil,
		BatchHeight: uint64(status.AppliedHeight), PendingOperations: uint64(status.PendingOperations),
		Log: &cairnv1.LogStatus{
			FirstBatchHeight: uint64(status.FirstLogHeight), LastBatchHeight: uint64(status.LastLogHeight), ArchivedBatchHeight: uint64(status.ArchivedHeight),
			IntactRanges: apiconv.DescribeBatchRanges(status.IntactRanges), MissingRanges: apiconv.DescribeBatchRanges(status.MissingRanges),
			StoredBatchHeight: (*uint64)(status.StoredHeight), ConfirmedRanges: apiconv.DescribeBatchRanges(status.ConfirmedRanges),
			ArchiveCount: uint32(status.ArchiveCount),
		},
		Consensus: describeConsensus(&status.Consensus, status.Equivocations),
		Ledger:    describeLedger(status, now),
		Restore:   describeRestore(&status.Restore, now),
		Traffic: &cairnv1.TrafficStatus{
			Credits: status.Traffic.Credits, LatencyBoundsMs: replica.LatencyBoundsMs[:], LatencyCounts: status.Traffic.LatencyCounts[:],
		},
	}
	if status.Applied != nil {
		described.BatchTimestampMs, described.ReplayFrom = int64(status.Applied.Header.Timestamp), uint64(status.Applied.Header.ReplayFrom)
	}
	described.RecoveryCause = string(status.RecoveryCause)
	if status.Err != nil {
		described.Failure = status.Err.Error()
	}
	if !described.Ready {
		described.Reasons = []string{explainPhase(status)}
	}
	return described
}

func explainPhase(status *replica.Status) string {
	switch voting := &status.Consensus; {
	case status.Err != nil:
		return fmt.Sprintf("%s: %v", status.Phase, status.Err)
	case status.Phase == replica.PhaseStale:
		return fmt.Sprintf("%s: %v", status.Phase, status.Staleness)
	case status.Phase == replica.PhaseRestoring:
		return "restoring snapshots"
	case status.Phase == replica.PhaseReplaying:
		return fmt.Sprintf("replaying batch %d of %d", status.AppliedHeight, voting.CertifiedHeight)
	case voting.Fence == consensus.FenceQuerying:
		return fmt.Sprintf("querying the signing fence: %d peers have not answered: %s", len(voting.WaitingFor), voting.WaitCause)
	case status.Suspension != nil:
		return status.Suspension.Error()
	case status.Phase == replica.PhaseFenced:
		return fmt.Sprintf("waiting to pass the signing fence at batch %d", voting.FencePosition.Height)
	default:
		return string(status.Phase)
	}
}

func describeConsensus(status *consensus.Status, equivocations uint64) *cairnv1.ConsensusStatus {
	return &cairnv1.ConsensusStatus{
		Epoch: uint64(status.Epoch), Round: uint32(status.Position.Round), CertifiedHeight: uint64(status.CertifiedHeight),
		Leader: status.Leader.String(), Member: status.Member, Voting: status.Voting, Intact: status.Intact,
		Fence: string(status.Fence), FenceHeight: uint64(status.FencePosition.Height), WaitingFor: apiconv.FormatKeys(status.WaitingFor),
		ActiveMembers: uint32(len(status.ActiveMembers)), MarginMissed: status.MarginMissed, Equivocations: equivocations,
		HasWithdrawn: status.HasWithdrawn, InactiveMs: status.Inactivity.Milliseconds(),
	}
}

func describeLedger(status *replica.Status, now time.Time) *cairnv1.LedgerStatus {
	measureAgeMs := func(timestamp protocol.Timestamp) int64 {
		if timestamp == 0 {
			return 0
		}
		return max(0, now.UnixMilli()-int64(timestamp))
	}
	ledger := &status.Ledger
	described := &cairnv1.LedgerStatus{
		ChainCount: ledger.ChainCount, OutboxMessages: ledger.OutboxMessages, RebuiltOutboxMessages: ledger.RebuiltOutboxMessages,
		OldestUndeliveredMs: measureAgeMs(status.Delivery.OldestUndelivered), OldestUncoveredMs: measureAgeMs(ledger.OldestUncovered),
		UnavailableChainCount: uint64(len(status.UnavailableChains)), SavepointBatchHeight: uint64(ledger.SavepointHeight),
		OldestSender:      uint64(status.Delivery.OldestSender),
		StreamGapMessages: status.Delivery.GapMessages, FirstStreamGap: status.Delivery.FirstGap,
		ParkedMessages: status.Inbox.ParkedMessages,
	}
	for _, parked := range status.Inbox.Overdue {
		described.OverdueInboxes = append(described.OverdueInboxes, &cairnv1.ParkedChain{
			Chain: uint64(parked.Chain), Messages: parked.MessageCount,
			OldestMs: measureAgeMs(parked.OldestTime), OldestSender: uint64(parked.OldestSender),
		})
	}
	for _, unavailable := range status.UnavailableChains[:min(len(status.UnavailableChains), maxReportedChains)] {
		described.UnavailableChains = append(described.UnavailableChains,
			&cairnv1.UnavailableChain{Chain: uint64(unavailable.Chain), State: unavailable.State.String(), Cause: fmt.Sprint(unavailable.Cause)})
	}
	return described
}

func describeRestore(progress *engine.RestoreProgress, now time.Time) *cairnv1.RestoreStatus {
	if progress.StartTime.IsZero() {
		return nil
	}
	described := &cairnv1.RestoreStatus{
		Active: progress.Active, PivotBatchHeight: uint64(progress.PivotHeight), StartTimeMs: progress.StartTime.UnixMilli(),
		TotalBytes: progress.TotalBytes, DoneBytes: progress.TotalBytes, DownloadedBytes: progress.DownloadedBytes,
		SourceCount: uint32(progress.SourceCount), InvalidItems: map[string]uint64{},
	}
	if progress.Active {
		described.DoneBytes = min(progress.TotalBytes, progress.DoneBytes)
	}
	if fetchedBytes := progress.DoneBytes - progress.ReusedBytes; fetchedBytes > 0 {
		remainingFraction := float64(described.TotalBytes-described.DoneBytes) / float64(fetchedBytes)
		described.EtaMs = int64(remainingFraction * float64(now.Sub(progress.StartTime).Milliseconds()))
	}
	for key, count := range progress.InvalidItems {
		described.InvalidItems[key.String()] = count
	}
	return described
}
