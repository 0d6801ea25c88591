package netstatus

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/health"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func stopNode(survey *Survey, index int) {
	survey.Nodes[index].Status, survey.Nodes[index].Err = nil, errors.New("connection refused")
}

// reserveOutage makes the nodes at holderIndexes report a granted outage of the node at subjectIndex.
func reserveOutage(survey *Survey, subjectIndex int, holderIndexes ...int) {
	for _, index := range holderIndexes {
		status := survey.Nodes[index].Status
		status.Reservations = append(status.Reservations, &cairnv1.Reservation{
			Id: "id", Key: survey.Nodes[subjectIndex].Node.Key.String(), State: cairnv1.ReservationState_RESERVATION_STATE_GRANTED, RemainingMs: 60_000,
		})
	}
}

func TestSlowMemberIsNamedWithItsResource(t *testing.T) {
	survey := newHealthySurvey(7)
	for index := range 5 { // The other two have no measurements.
		status := getPartition(survey, index)
		status.LogWriteUs, status.ComputationUs = 1000, 20_000
	}
	getPartition(survey, 0).LogWriteUs, getPartition(survey, 0).ComputationUs = 12_000, 60_000
	require.Empty(t, survey.ListProblems())

	getPartition(survey, 1).LogWriteUs = 30_000
	getPartition(survey, 2).ComputationUs = 90_000
	survey.Nodes[2].Status.Cpu = &cairnv1.CpuStatus{Cores: 4, ProcessCores: 1.5, BusyShare: 0.99, StolenShare: 0.5}
	problems := survey.ListProblems()
	require.Len(t, problems, 2)
	require.Equal(t, []string{survey.Nodes[1].Node.Name, survey.Nodes[2].Node.Name}, []string{problems[0].Subject, problems[1].Subject})
	require.Equal(t, []string{"disk: in partition 0, a log write takes 30.0 ms, and 1.0 ms on the median member"}, problems[0].Causes)
	require.Equal(t, []string{"CPU: in partition 0, a batch takes 90.0 ms, and 20.0 ms on the median member; " +
		"the node uses 1.5 of 4 cores, and its CPUs are 99% busy, with 50% lost to other guests"}, problems[1].Causes)
}

func TestSettlementIsSlowOnlyIfMostMembersSeeIt(t *testing.T) {
	survey := newHealthySurvey(7)
	for index := range 4 {
		require.Empty(t, survey.ListProblems())
		getPartition(survey, index).Traffic = &cairnv1.TrafficStatus{LateShare: 0.02}
	}
	require.Equal(t, health.SettlementSlow, survey.ListProblems()[0].Kind)
}

func TestListProblems(t *testing.T) {
	const archiveIndex = 7
	setLedger := func(ledger *cairnv1.LedgerStatus) func(*Survey) {
		return func(s *Survey) { getPartition(s, archiveIndex).Ledger = ledger }
	}
	for name, test := range map[string]struct {
		change   func(*Survey)
		expected []health.Kind
	}{
		"healthy":             {func(*Survey) {}, nil},
		"one is down":         {func(s *Survey) { stopNode(s, 0) }, []health.Kind{health.NodeDown}},
		"reserved and down":   {func(s *Survey) { stopNode(s, 0); reserveOutage(s, 0, 1, 2, 3, 4, 5) }, []health.Kind{health.PlannedOutage}},
		"two are down":        {func(s *Survey) { stopNode(s, 0); stopNode(s, 1) }, []health.Kind{health.NodeDown, health.NodeDown, health.MarginLost}},
		"the archive is down": {func(s *Survey) { stopNode(s, archiveIndex) }, []health.Kind{health.NodeDown, health.ArchiveLag}},
		"the archive has halted": {
			func(s *Survey) {
				getPartition(s, archiveIndex).Ready, getPartition(s, archiveIndex).Failure = false, "halted"
			},
			[]health.Kind{health.PartitionStopped, health.ArchiveLag},
		},
		"every batch is old": {func(s *Survey) {
			for _, report := range s.Nodes {
				report.Status.TimeMs *= 2
			}
		}, []health.Kind{health.PartitionStalled}},
		"a message is in transit": {setLedger(&cairnv1.LedgerStatus{OldestUndeliveredMs: 4000}), nil},
		"a message is overdue":    {setLedger(&cairnv1.LedgerStatus{OldestUndeliveredMs: 5000}), []health.Kind{health.DeliveryStalled}},
		"a checkpoint is overdue": {setLedger(&cairnv1.LedgerStatus{OldestUncoveredMs: 121_000}), []health.Kind{health.CheckpointsOverdue}},
		"checkpoints are rare": {func(s *Survey) {
			s.CheckpointInterval = time.Hour
			setLedger(&cairnv1.LedgerStatus{OldestUncoveredMs: 121_000})(s)
		}, nil},
		"the latest replica has stopped the sender": {func(s *Survey) {
			for index := range archiveIndex {
				getPartition(s, index).Ledger = &cairnv1.LedgerStatus{OldestUndeliveredMs: 5000}
			}
			getPartition(s, archiveIndex).Ledger = &cairnv1.LedgerStatus{UnavailableChainCount: 1, UnavailableChains: []*cairnv1.UnavailableChain{{State: "stopped"}}}
		}, []health.Kind{health.DeliveryStalled, health.ChainsStopped}},
		"a chain has no quorum": {func(s *Survey) {
			for index := range 3 {
				getPartition(s, index).Ledger = &cairnv1.LedgerStatus{UnavailableChainCount: 1, UnavailableChains: []*cairnv1.UnavailableChain{{State: "refused"}}}
			}
		}, []health.Kind{health.DeliveryStalled, health.ChainsRefused, health.ChainsRefused, health.ChainsRefused}},
		"a restore advances": {func(s *Survey) { getPartition(s, 0).Ready = false }, []health.Kind{health.Joining}},
		"a restore is cut off": {
			func(s *Survey) { getPartition(s, 0).Ready, getPartition(s, 0).StalledMs = false, 10_000 }, []health.Kind{health.JoinStalled},
		},
	} {
		t.Run(name, func(t *testing.T) {
			survey := newHealthySurvey(archiveIndex)
			test.change(survey)
			var actual []health.Kind
			for _, problem := range survey.ListProblems() {
				actual = append(actual, problem.Kind)
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestOnlyTwiceTheFaultLimitPlusOneMembersRefuteAReservation(t *testing.T) {
	survey := newHealthySurvey(7)
	reserveOutage(survey, 0, 1, 2, 7)
	require.Empty(t, survey.ListReservations(), "five members lack it, and an archive does not count")

	stopNode(survey, 6)
	require.Len(t, survey.ListReservations(), 1, "the member without a status may hold it")
}

func TestWipeIsJudgedTogetherWithReservedOutages(t *testing.T) {
	survey := newHealthySurvey(7)
	reserveOutage(survey, 0, 0, 1, 2, 3, 4)
	require.True(t, survey.AssessWipeDuring(survey.ListReservations(), survey.Nodes[0].Node.Key).Safe)
	require.Contains(t, survey.AssessWipeDuring(survey.ListReservations(), survey.Nodes[1].Node.Key).Reasons, "node-0 is reserved for another 1m0s")
}

func TestCertifiedTimeThatIsAheadOfMoreThanFMembersFailsTheCheck(t *testing.T) {
	survey := newHealthySurvey(7)
	for index := range survey.Committee.FaultLimit() + 1 {
		require.NoError(t, CheckSettlement(survey.ListProblems()))
		survey.Nodes[index].Status.WarningsByKind = map[string]string{health.WarningCertifiedTime: "1h0m0s ahead"}
	}
	problems := survey.ListProblems()
	require.ErrorContains(t, CheckSettlement(problems), "1h0m0s ahead")
	require.Equal(t, health.SeverityCritical, problems[0].Severity)
}
