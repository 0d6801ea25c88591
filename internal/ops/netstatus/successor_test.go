package netstatus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const joinerIndex = 4

// newReplacementSurvey returns four members and a ready joiner, and the committee in which it replaces node-3.
func newReplacementSurvey() (*Survey, *protocol.EpochRecord) {
	survey := newHealthySurvey(5)
	survey.MaxClockSkew = 5 * time.Second
	members := survey.Committee.Members
	survey.Committee.Members, getPartition(survey, joinerIndex).Consensus.Voting = members[:joinerIndex], false
	return survey, &protocol.EpochRecord{Epoch: 1, Members: slices.Concat(members[:3], members[joinerIndex:])}
}

func addGrant(survey *Survey, nodeIndex int) {
	for _, report := range survey.Nodes {
		report.Status.Reservations = append(report.Status.Reservations, &cairnv1.Reservation{
			Id: "id", Key: survey.Nodes[nodeIndex].Node.Key.String(), State: cairnv1.ReservationState_RESERVATION_STATE_GRANTED, RemainingMs: 1000,
		})
	}
}

func TestSuccessorNeedsAQuorumOfVotersForEveryChain(t *testing.T) {
	for name, test := range map[string]struct {
		alter    func(*Survey)
		expected string
	}{
		"healthy":                 {func(*Survey) {}, ""},
		"one member is down":      {func(s *Survey) { s.Nodes[0].Status = nil }, ""},
		"removed one is reserved": {func(s *Survey) { addGrant(s, 3); s.Nodes[0].Status = nil }, ""},
		"reserved joiner":         {func(s *Survey) { addGrant(s, joinerIndex) }, "node-4 is reserved"},
		"reserved member":         {func(s *Survey) { addGrant(s, 1); s.Nodes[0].Status = nil }, "no quorum"},
		"joiner's stopped chain":  {func(s *Survey) { stopChain(s, joinerIndex, 5) }, "is not ready"},
		"member's stopped chain":  {func(s *Survey) { stopChain(s, 1, 5); s.Nodes[0].Status = nil }, "no quorum"},
		"silent member":           {func(s *Survey) { getPartition(s, 1).Consensus.InactiveMs = 5000; s.Nodes[0].Status = nil }, "no quorum"},
		"joiner's slow clock":     {func(s *Survey) { s.Nodes[joinerIndex].Status.TimeMs -= 20_000 }, "clock of new member"},
		"joiner's slow clock in an idle partition": {func(s *Survey) {
			s.Nodes[joinerIndex].Status.TimeMs -= 5500
			getPartition(s, joinerIndex).BatchTimestampMs -= 900
		}, "clock of new member"},
		"joiner's slow clock beside a correct system clock": {func(s *Survey) {
			s.Nodes[joinerIndex].Status.WarningsByKind = map[string]string{health.WarningCertifiedTime: "20s ahead"}
		}, "clock of new member"},
		"joiner's tolerated clock": {func(s *Survey) { s.Nodes[joinerIndex].Status.TimeMs -= 4500 }, ""},
		"certified time is ahead of every clock": {func(s *Survey) {
			for _, report := range s.Nodes {
				report.Status.TimeMs -= 20_000
				report.Status.WarningsByKind = map[string]string{health.WarningCertifiedTime: "20s ahead"}
			}
		}, ""},
		"one node listed twice": {func(s *Survey) {
			s.PartitionCount, s.Nodes = 2, append(s.Nodes, s.Nodes[joinerIndex])
			for _, report := range s.Nodes[:joinerIndex] {
				report.Status.Partitions = append(report.Status.Partitions, &cairnv1.PartitionStatus{
					Partition: 1, Ready: true, BatchTimestampMs: testTimeMs, Consensus: &cairnv1.ConsensusStatus{Voting: true, Intact: true},
				})
			}
		}, "is not ready"},
	} {
		survey, next := newReplacementSurvey()
		test.alter(survey)
		if err := survey.CheckSuccessor(next); test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
}

func TestSuccessorNeedsAQuorumThatKnowsItsProtocolVersion(t *testing.T) {
	survey := newHealthySurvey(4)
	next := &protocol.EpochRecord{Epoch: 1, Members: survey.Committee.Members, ProtocolVersion: protocol.Version3}
	for _, report := range survey.Nodes {
		report.Status.MaxProtocolVersion = protocol.Version3
	}
	require.NoError(t, survey.CheckSuccessor(next))
	next.ProtocolVersion = protocol.Version4
	for index := range next.Quorum() {
		require.ErrorContains(t, survey.CheckSuccessor(next), "without protocol version 4: "+survey.Nodes[index].Node.Name)
		survey.Nodes[index].Status.MaxProtocolVersion = protocol.Version4
	}
	require.NoError(t, survey.CheckSuccessor(next))
}
