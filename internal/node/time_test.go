package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestForwardClockStepNeedsMoreThanRestartedMembers(t *testing.T) {
	committee := &protocoltest.NewCommittee(6, 1).Record
	createOffsets := func(memberCount int, incarnation uint64, offset time.Duration) map[peer.Process]time.Duration {
		offsets := map[peer.Process]time.Duration{}
		for _, member := range committee.Members[1 : 1+memberCount] {
			offsets[peer.Process{Key: member.Key, Incarnation: incarnation}] = offset
		}
		return offsets
	}
	for name, test := range map[string]struct {
		initialOffset, step time.Duration
		confirmingCount     int
		incarnation         uint64
		isConfirmed         bool
	}{
		"f+1 restarted members":                    {0, time.Hour, 2, 2, false},
		"one restarted member less than a quorum":  {0, time.Hour, 4, 2, false},
		"a restarted quorum":                       {0, time.Hour, 5, 2, true},
		"a resumed machine and f+1 running others": {0, time.Hour, 2, 1, true},
		"a resumed machine and f running others":   {0, time.Hour, 1, 1, false},
		"the correction of a wrong start":          {time.Hour, time.Hour, 2, 2, true},
		"a backward step":                          {0, -time.Hour, 2, 2, true},
	} {
		witnesses := clockWitnesses{}
		witnesses.addAgreeing(createOffsets(5, 1, test.initialOffset), 5*time.Second)
		offsets := createOffsets(test.confirmingCount, test.incarnation, test.step)
		require.Equal(t, test.isConfirmed, witnesses.isStepConfirmed(committee, offsets, test.step), name)
	}
}

func TestFaultyMembersCannotChooseTheClockOfAStartingNode(t *testing.T) {
	committee := &protocoltest.NewCommittee(4, 1).Record
	for name, test := range map[string]struct {
		offsets      []time.Duration
		expectedLead time.Duration
	}{
		"f members behind":          {[]time.Duration{-time.Hour, 0, 0}, 0},
		"f+1 within the skew bound": {[]time.Duration{-time.Second, -time.Second, 0}, 0},
		"one member exaggerates":    {[]time.Duration{-time.Hour, -time.Minute, -time.Minute}, time.Minute},
		"one member understates":    {[]time.Duration{-6 * time.Second, -time.Minute, -time.Minute}, time.Minute},
	} {
		offsets := map[peer.Process]time.Duration{}
		for index, offset := range test.offsets {
			for incarnation := range uint64(2) {
				offsets[peer.Process{Key: committee.Members[1+index].Key, Incarnation: incarnation}] = offset
			}
		}
		require.Equal(t, test.expectedLead, findLeadOverMembers(committee, offsets, 5*time.Second), name)
	}
}
