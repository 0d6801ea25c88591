package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/peer"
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
