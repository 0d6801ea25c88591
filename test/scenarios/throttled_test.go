package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestClientLeavesValidatorsThatAreShortOfMemory(t *testing.T) {
	network := harness.Launch(t, harness.DefaultSpec())
	throttled := network.ListValidatorNodes(0, 1, 2)
	for _, node := range throttled {
		path := node.GetPath(testnet.ConfigFile)
		configuration, err := config.LoadNode(path)
		require.NoError(t, err)
		configuration.Testing.InternalOptions.Set("runtime.max_live_heap_bytes", "1")
		require.NoError(t, configuration.Save(path))
	}
	require.NoError(t, network.Kill(network.NewContext(), throttled))
	require.NoError(t, network.Start(network.NewContext(), throttled))
	network.WaitUntilReady(throttled)

	for sender := range client.ChainID(3) {
		payment := network.SignAsOwner(client.NewTransfer(20+sender, client.Leg{Recipient: 30, Amount: 1}))
		result, err := network.NewClient().Submit(network.NewContext(), payment, client.SubmitOptions{})
		require.NoError(t, err)
		require.Equal(t, client.StatusSent, result.Status)
	}
}
