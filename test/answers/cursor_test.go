package answers

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"connectrpc.com/connect"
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

func TestNodeRefusesResumeTokenOfAnotherHistory(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, func(spec *testnet.Spec) { spec.Partitions, spec.NodesPerValidator = 2, 2 })
	n.requireStatus(client.StatusCredited, n.signTransfer(1, 2, 1))
	n.WaitUntilDrained(n.ListNodes())
	// One of a validator's two nodes forwards each stream.
	for _, node := range n.ListNodes()[:2] {
		service := n.connectNode(node)
		for _, resume := range []func(token string) (string, error){
			func(token string) (string, error) {
				return readLastToken(service.WatchChain(n.ctx, &cairnv1.WatchChainRequest{Chain: 2, ResumeToken: token}))
			},
			func(token string) (string, error) {
				return readLastToken(service.StreamBatches(n.ctx, &cairnv1.StreamBatchesRequest{ResumeToken: token, LastBatchHeight: uint64(1 + min(len(token), 1))}))
			},
		} {
			token, err := resume("")
			require.NoError(t, err)
			parts := strings.Split(token, ".")
			require.Len(t, parts, 4)
			releasedToken := strings.Join(parts[:3], ".")
			for _, valid := range []string{token, releasedToken} {
				_, err = resume(valid)
				require.NoError(t, err)
			}
			_, err = resume(releasedToken + ".0123456789abcdef")
			require.ErrorIs(t, cairnv1.ConvertError(err), client.ErrInvalidRequest)
			require.ErrorContains(t, err, "discarded")
		}
	}
}

func readLastToken[T any](stream *connect.ServerStreamForClient[T], err error) (token string, _ error) {
	if err != nil {
		return "", err
	}
	for stream.Receive() {
		token = any(stream.Msg()).(interface{ GetResumeToken() string }).GetResumeToken()
	}
	return token, errors.Join(stream.Err(), stream.Close())
}
