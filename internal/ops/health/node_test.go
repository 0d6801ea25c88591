package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestPublicReasonsOmitWarningsAndFurtherChains(t *testing.T) {
	partition := &cairnv1.PartitionStatus{Ready: true}
	status := &cairnv1.NodeStatus{
		WarningsByKind: map[string]string{"credentials_file": "line 3", WarningOutdatedPeers: "version mix"}, Partitions: []*cairnv1.PartitionStatus{partition},
	}
	listReasons := func() []string {
		var problems Problems
		problems.AddNode("", status, nil)
		return problems.ListReasons()
	}
	require.Empty(t, listReasons())

	partition.Ledger = &cairnv1.LedgerStatus{UnavailableChains: []*cairnv1.UnavailableChain{
		{Chain: 1, State: "stopped", Cause: "EIO"}, {Chain: 2, State: "stopped", Cause: "EIO"},
	}}
	require.Equal(t, []string{"outdated_peers: version mix", "partition 0: chain 1 is stopped: EIO"}, listReasons())
}

func TestStreamGapIsAProblem(t *testing.T) {
	var problems Problems
	ledger := &cairnv1.LedgerStatus{StreamGapMessages: 3, FirstStreamGap: "messages 7 to 9 are missing"}
	problems.AddNode("", &cairnv1.NodeStatus{Partitions: []*cairnv1.PartitionStatus{{Ready: true, Ledger: ledger}}}, nil)
	require.Len(t, problems, 1)
	require.Equal(t, []string{"partition 0: the node must still fetch 3 unacknowledged messages: messages 7 to 9 are missing"}, problems[0].Causes)
}

func TestRestoreHasNoEstimateAtItsStartOrDuringAStall(t *testing.T) {
	for name, test := range map[string]struct {
		elapsedMs, stalledMs int64
		doneBytes            uint64
		expectedEtaMs        int64
	}{
		"start":      {1000, 0, 1, 0},
		"half done":  {1000, 0, 500, 1000},
		"after 3 s":  {3000, 0, 250, 9000},
		"it stalled": {20_000, 10_000, 250, 0},
	} {
		var progress RestoreProgress
		progress.AddNode(&cairnv1.NodeStatus{TimeMs: test.elapsedMs, Partitions: []*cairnv1.PartitionStatus{{
			StalledMs: test.stalledMs, Restore: &cairnv1.RestoreStatus{TotalBytes: 1000, DoneBytes: test.doneBytes, DownloadedBytes: test.doneBytes},
		}}})
		require.Equal(t, test.expectedEtaMs, progress.EtaMs, name)
	}
}

func TestStoppedChainCauseNamesBothEndsOfTheLogRetention(t *testing.T) {
	var problems Problems
	problems.AddNode("", &cairnv1.NodeStatus{Partitions: []*cairnv1.PartitionStatus{{
		Ready: true, Log: &cairnv1.LogStatus{FirstBatchHeight: 5, LastBatchHeight: 9},
		Ledger: &cairnv1.LedgerStatus{UnavailableChains: []*cairnv1.UnavailableChain{{Chain: 1, State: "stopped", Cause: "EIO"}}},
	}}}, nil)
	require.Contains(t, problems[0].Causes,
		"partition 0: the log holds batches 5 to 9, and keeps those that change a stopped chain until the node restarts or, unless it prunes without an archive, a quorum has run that chain for 2 minutes")
}

func TestMemberWhoseVotesAreNotRecordedIsNotReady(t *testing.T) {
	for inactiveMs, expected := range map[int64]bool{0: true, 10_000: true, 12_000: false} {
		var problems Problems
		problems.AddNode("", &cairnv1.NodeStatus{Partitions: []*cairnv1.PartitionStatus{{Ready: true, Consensus: &cairnv1.ConsensusStatus{InactiveMs: inactiveMs}}}}, nil)
		require.Equal(t, expected, problems.IsReady(), inactiveMs)
	}
}

func TestNodeDoesNotReportAMissingAnswerFromItself(t *testing.T) {
	partition := &cairnv1.PartitionStatus{Reasons: []string{"another node has not reported"}, Consensus: &cairnv1.ConsensusStatus{WaitingFor: []string{"own"}}}
	status := &cairnv1.NodeStatus{Node: &cairnv1.Node{Key: "own"}}
	require.Equal(t, partition.Reasons[0], describeJoin(status, partition, func(key string) string { return key }))
}

func TestNodeThatHasFallenBehindNamesItsResource(t *testing.T) {
	for expected, status := range map[string]*cairnv1.NodeStatus{
		"CPU: the node uses 0.1 of 4 cores": {Cpu: &cairnv1.CpuStatus{Cores: 4, ProcessCores: 0.1, BusyShare: 1}},
		"quota throttles it":                {Cpu: &cairnv1.CpuStatus{Cores: 0.5, ProcessCores: 0.5, BusyShare: 0.1, ThrottledCores: 1}},
		"disk: a log write takes 80ms":      {Cpu: &cairnv1.CpuStatus{Cores: 4}},
	} {
		status.Partitions = []*cairnv1.PartitionStatus{{Phase: "replaying", LaggingMs: 6000, LogWriteUs: 80_000}}
		var problems Problems
		problems.AddNode("", status, nil)
		require.Equal(t, NodeBehind, problems[0].Kind)
		require.Contains(t, problems[0].Causes[0], expected)
	}
}
