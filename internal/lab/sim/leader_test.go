package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderOfTwoPartitionsHandsOverOneOnceAnotherMemberCanLead(t *testing.T) {
	t.Parallel()
	s := launchFixedScenario(t, 1, func(chosen *scenario) { chosen.leaderTerm = time.Hour })
	leader := s.findLeader(0)
	setOthersReady := func(isReady bool) {
		for _, n := range s.listNodes(func(n *node) bool { return n != leader }) {
			for _, hosted := range n.process.replicas {
				hosted.SetReadyToLead(isReady)
			}
		}
		s.runFor(10 * time.Second)
	}
	listLeaders := func() (names []string) {
		for _, hosted := range leader.process.replicas {
			names = append(names, s.nodesByKey[hosted.Status().Consensus.Leader].Name)
		}
		return names
	}
	setOthersReady(false)
	require.Equal(t, []string{leader.Name, leader.Name}, listLeaders())

	setOthersReady(true)

	separated := listLeaders()
	require.Equal(t, leader.Name, separated[0])
	require.NotEqual(t, leader.Name, separated[1])
	for range 10 {
		s.runFor(time.Second)
		require.Equal(t, separated, listLeaders())
	}
	require.NoError(t, s.checker.violation)
}
