package answers

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/lab/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// fetchAdminDocument returns the HTTP status of path on the admin listener, and its body if that is a JSON object.
func (n *testNetwork) fetchAdminDocument(node localnet.Node, path string) (statusCode int, document map[string]any) {
	request, err := http.NewRequestWithContext(n.ctx, http.MethodGet, "http://"+node.Addresses.Admin+path, nil)
	require.NoError(n.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(n.t, err)
	defer func() { _ = response.Body.Close() }()
	_ = json.NewDecoder(response.Body).Decode(&document)
	return response.StatusCode, document
}

func (n *testNetwork) waitUntilUnready(node localnet.Node) {
	n.t.Helper()
	n.waitUntil(func() bool {
		statusCode, _ := n.fetchAdminDocument(node, "/readyz")
		return statusCode == http.StatusServiceUnavailable
	})
}

func TestStaleNodeForwardsOrRefusesEveryMethod(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*testNetwork, []localnet.Node) error{
		"cut off": func(n *testNetwork, nodes []localnet.Node) error { return n.Isolate(n.ctx, nodes) },
		"hung disk": func(n *testNetwork, nodes []localnet.Node) error {
			n.t.Cleanup(func() { require.NoError(n.t, n.Kill(context.WithoutCancel(n.ctx), nodes)) })
			return n.UpdateFaults(n.ctx, nodes, func(settings *fault.Settings) { settings.FileSystem.Latency = time.Hour })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, nil)
			node := n.ListNodes()[0]
			require.NoError(t, injectFault(n, n.ListNodes()[:1]))

			// These calls start while the node still counts as current.
			service, waitErrors := n.connectNode(node), make(chan error, 4)
			go func() { waitErrors <- n.submitOperation(node, n.signTransfer(5, 6, 1), routingLocal).Error }()
			go func() {
				waitErrors <- drainStream(service.WatchChain(n.ctx, &cairnv1.WatchChainRequest{Chain: 7, Follow: true, Routing: routingLocal}))
			}()
			go func() {
				waitErrors <- drainStream(service.StreamBatches(n.ctx, &cairnv1.StreamBatchesRequest{Follow: true, Routing: routingLocal}))
			}()
			s := n.createSubject()
			waitErrors <- waitForCredit(n.ctx, service, apiconv.BuildCreditQuery(s.transfer, 0, s.transferResult.BatchHeight), routingLocal)
			for range cap(waitErrors) {
				require.ErrorIs(t, cairnv1.ConvertError(<-waitErrors), client.ErrNotReady)
			}

			n.waitUntilUnready(node)
			stale, failure := n.readChain(node, subjectChain, &cairnv1.ReadOptions{AllowStale: true, Routing: routingLocal})
			require.Nil(t, failure)
			require.True(t, stale.Position.Stale)
			require.Positive(t, stale.Position.AgeMs)
			require.EqualValues(t, initialBalance, stale.Chain.Balance)

			n.requireEveryMethodRefused(node, s, client.ErrNotReady)
			current, failure := n.readChain(node, subjectChain, nil)
			require.Nil(t, failure)
			require.EqualValues(t, initialBalance+5, current.Chain.Balance)
			_, failure = n.readChain(node, subjectChain, &cairnv1.ReadOptions{AllowStale: true, Routing: routingLocal})
			require.ErrorIs(t, failure, client.ErrNotReady, "allow_stale must not go below a forwarded answer")
		})
	}
}

func TestPendingSubmissionIsForwardedWhenTheNodeBecomesStale(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nil)
	require.NoError(t, n.Isolate(n.ctx, n.ListNodes()[:1]))
	result := n.submitOperation(n.ListNodes()[0], n.signTransfer(8, 9, 1), routingAny)
	require.Equal(t, cairnv1.Status_STATUS_SENT, result.Status, "error: %v", result.Error)
	result = n.submitOperation(n.ListNodes()[0], n.signTransfer(8, 9, 2*initialBalance), routingAny)
	require.Equal(t, cairnv1.Status_STATUS_DECLINED, result.Status, "error: %v", result.Error)
}

func TestCommandAndWebPageShowStaleStateOnlyOnRequest(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nil)
	node := n.ListNodes()[0]
	require.NoError(t, n.Kill(n.ctx, n.ListNodes()[1:]))
	n.waitUntilUnready(node)

	_, stderr, exitCode := n.runCommand("chain show 2")
	require.Equal(t, 1, exitCode)
	require.Contains(t, stderr, "--allow-stale")
	stdout, stderr, exitCode := n.runCommand("chain show 2 --allow-stale --json")
	require.Zero(t, exitCode, stderr)
	var report map[string]any
	require.NoError(t, json.Unmarshal([]byte(stdout), &report))

	statusCode, _ := n.fetchAdminDocument(node, "/data/chains/2")
	require.NotEqual(t, http.StatusOK, statusCode)
	_, page := n.fetchAdminDocument(node, "/data/chains/2?allow_stale")
	for _, document := range []map[string]any{report, page} {
		require.Equal(t, true, document["stale"])
		require.Greater(t, document["age_ms"], 1000.0)
	}

	require.NoError(t, n.Start(n.ctx, n.ListNodes()[1:]))
	n.WaitUntilReady(n.ListNodes())
	_, stderr, exitCode = n.runCommand("chain show 2 --validator 0")
	require.Zero(t, exitCode, stderr)
}

func TestForwardedReadIsNotBelowAnEarlierAnswer(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nil)
	node := n.ListNodes()[0]
	n.refuseSubjectChain()
	n.isolateForwardingTarget(node, subjectChain)
	result := n.requireStatus(client.StatusCredited, n.signTransfer(5, 6, 1))
	local, failure := n.readChain(node, 5, &cairnv1.ReadOptions{MinBatchHeight: uint64(result.BatchHeight)})
	require.Nil(t, failure)

	forwarded, failure := n.readChain(node, subjectChain, nil)
	require.Nil(t, failure)
	require.GreaterOrEqual(t, forwarded.Position.BatchHeight, local.Position.BatchHeight)
}

func TestForwardedReadIsNotBelowAnAnswerOfTheValidatorsOtherNode(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, func(spec *testnet.Spec) { spec.NodesPerValidator, spec.Partitions = 2, 2 })
	entry, host := n.ListValidatorNodes(0)[0], n.ListValidatorNodes(0)[1]
	var hosted []client.ChainID
	for id := client.ChainID(1); len(hosted) < 2; id++ {
		if n.client.Network().PartitionOf(id) == host.Partitions[0] {
			hosted = append(hosted, id)
		}
	}
	n.stopChain(host, hosted[0])
	n.isolateForwardingTarget(entry, hosted[0])
	acknowledged := n.submitOperation(host, n.SignAsOwner(client.NewSetRecord(hosted[1], []byte("key"), nil)), routingLocal)
	require.Nil(t, acknowledged.Error)

	forwarded, failure := n.readChain(entry, hosted[0], nil)
	require.Nil(t, failure)
	require.GreaterOrEqual(t, forwarded.Position.BatchHeight, acknowledged.BatchHeight)
}

// isolateForwardingTarget cuts off the validator to which node forwards the reads of chain id.
func (n *testNetwork) isolateForwardingTarget(node localnet.Node, id client.ChainID) {
	response, failure := n.readChain(node, id, nil)
	require.Nil(n.t, failure)
	others := slices.DeleteFunc(n.ListNodes(), func(other localnet.Node) bool { return other.Name != response.Position.Validator })
	require.NoError(n.t, n.Isolate(n.ctx, others))
}

func TestNodeWithASlowClockAcceptsPayments(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nil)
	slow := n.ListNodes()[:1]
	require.NoError(t, n.UpdateFaults(n.ctx, slow, func(settings *fault.Settings) { settings.WallClockOffset = -45 * time.Second }))
	require.NoError(t, n.Kill(n.ctx, slow))
	require.NoError(t, n.Start(n.ctx, slow))
	var result *cairnv1.SubmitResult
	n.waitUntil(func() bool {
		result = n.submitOperation(slow[0], n.signTransfer(1, 2, 1), routingLocal)
		return !result.Error.GetRetryable()
	})
	require.Equal(t, cairnv1.Status_STATUS_SENT, result.Status, "error: %v", result.Error)
}
