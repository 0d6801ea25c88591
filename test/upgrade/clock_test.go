package upgrade

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/fault"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestRestartsOnTheEarlierReleaseAfterAClockStepHaltNoPayments(t *testing.T) {
	n := launchReleasedNetwork(t, harness.Version2Commit)
	for index := range 2 {
		n.applyAction(n.Kill, n.ListValidatorNodes(index))
		n.requireStartFromOwnData(n.Network.Network, n.ListValidatorNodes(index))
	}
	n.startLoad(n.executable)()
	step := fault.Settings{WallClockOffset: 15 * time.Second}
	require.NoError(t, n.UpdateFaults(n.NewContext(), n.ListNodes(), func(settings *fault.Settings) { *settings = step }))

	for index := 2; index < 4; index++ {
		nodes := n.ListValidatorNodes(index)
		n.applyAction(n.Kill, nodes)
		n.applyAction(n.released.Start, nodes)
	}

	n.startLoad(n.executable)()
}
