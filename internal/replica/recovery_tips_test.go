package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/recovery"
)

// The cut check compares no committees unless a tip has a Change.
func TestVersion4TipOfTheAdminPartitionHasTheLatestCommitteeChange(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	buildTip := func() *recovery.Tip {
		tips := n.recovery.tips
		tips.siblings = make([]siblingTip, 2) // A sole partition builds no tip.
		return tips.buildOwnTip()
	}
	first := recovery.Committee{Hash: n.config.Verifier.LatestEpoch().ComputeFingerprint()}
	require.Equal(t, &recovery.CommitteeChange{Next: first}, buildTip().Change)

	n.startNextEpoch()

	tip := buildTip()
	second := recovery.Committee{Epoch: 1, Hash: n.config.Verifier.LatestEpoch().ComputeFingerprint()}
	require.Equal(t, second, tip.Committee)
	require.Equal(t, first, tip.Change.Previous)
	require.Equal(t, second, tip.Change.Next)
	require.Len(t, tip.Change.ReadinessHeights, 1)
}
