package answers

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestCursorAboveTheNetworksHeightIsRefused(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nil)
	for _, target := range []string{"2", "--partition 0"} {
		_, stderr, exitCode := n.runCommand("chain watch --cursor 100000 --timeout 30s " + target)
		require.Equal(t, 1, exitCode)
		require.Contains(t, stderr, "another network")
	}
}

func TestResumeTokenIsBoundToItsNetworkAndChain(t *testing.T) {
	t.Parallel()
	earlier := startNetwork(t, nil)
	earlier.requireStatus(client.StatusCredited, earlier.signTransfer(1, 2, 1))
	earlier.WaitUntilDrained(earlier.ListNodes())
	stdout, stderr, exitCode := earlier.runCommand("chain watch 2 --cursor 0 --follow=false --json")
	require.Zero(t, exitCode, stderr)
	var update struct {
		ResumeToken string `json:"resume_token"`
	}
	require.NoError(t, json.NewDecoder(strings.NewReader(stdout)).Decode(&update))
	require.NotEmpty(t, update.ResumeToken)

	earlier.requireStatus(client.StatusCredited, earlier.signTransfer(1, 2, 77))
	earlier.WaitUntilDrained(earlier.ListNodes())
	stdout, stderr, _ = earlier.runCommand("chain watch 2 --follow=false --cursor " + update.ResumeToken)
	require.Contains(t, stdout, "amount=77", stderr)
	require.NotContains(t, stdout, "amount=1 ")
	_, stderr, _ = earlier.runCommand("chain watch 3 --follow=false --cursor " + update.ResumeToken)
	require.Contains(t, stderr, "is for chain-2")

	later := startNetwork(t, func(spec *testnet.Spec) { spec.Validators = 1 })
	_, stderr, exitCode = later.runCommand("chain watch 2 --cursor " + update.ResumeToken)
	require.Equal(t, 1, exitCode)
	require.Contains(t, stderr, "is from network")
	err := drainStream(later.connectNode(later.ListNodes()[0]).WatchChain(later.ctx, &cairnv1.WatchChainRequest{Chain: 2, ResumeToken: update.ResumeToken}))
	require.ErrorIs(t, cairnv1.ConvertError(err), client.ErrInvalidRequest)
}
