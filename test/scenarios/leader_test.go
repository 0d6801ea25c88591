package scenarios

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
)

func TestNodesOnOneMachineDoNotKeepLeadingTogether(t *testing.T) {
	spec := newSpec()
	spec.NodesPerValidator, spec.LeaderTerm = 2, time.Hour
	s := startScenario(t, spec)
	listNodes := func(partition client.PartitionID) []localnet.Node {
		return slices.DeleteFunc(s.ListValidatorNodes(), func(node localnet.Node) bool { return !slices.Contains(node.Partitions, partition) })
	}
	getLeader := func(t require.TestingT, partition client.PartitionID) string {
		leader := s.getStatus(t, listNodes(partition)[0]).Partitions[0].GetConsensus().GetLeader()
		require.NotEmpty(t, leader)
		return leader
	}

	// Failovers move the lower partition around the committee, and so to the validator that leads the higher one.
	for range spec.Validators - 1 {
		var previous string
		s.waitUntil("partition 0 has a leader", func(c *assert.CollectT) { previous = getLeader(c, 0) })
		s.restartNodes(slices.DeleteFunc(listNodes(0), func(node localnet.Node) bool { return node.Key.String() != previous }))
		s.WaitUntilReady(s.ListValidatorNodes())

		s.waitUntil("different validators lead the partitions", func(c *assert.CollectT) {
			require.NotEqual(c, getLeader(c, 0), getLeader(c, 1))
		})
	}
	s.finishWithAudit()
}
