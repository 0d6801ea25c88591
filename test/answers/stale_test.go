package answers

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/fault"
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

func TestStaleNodeProvesOrRefusesEveryMethod(t *testing.T) {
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
			current, err := n.connectThrough(node).GetChain(n.ctx, subjectChain, client.ReadOptions{})
			require.NoError(t, err)
			require.EqualValues(t, initialBalance+5, current.Chain.Balance)
			_, failure = n.readChain(node, subjectChain, &cairnv1.ReadOptions{AllowStale: true, Routing: routingLocal})
			require.ErrorIs(t, failure, client.ErrNotReady, "allow_stale must not go below a block that the node has passed on")
		})
	}
}

func TestPendingSubmissionNamesOtherNodesWhenTheNodeBecomesStale(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nil)
	node := n.ListNodes()[0]
	connection := n.connectThrough(node)
	require.NoError(t, n.Isolate(n.ctx, n.ListNodes()[:1]))
	submit := func(transfer *client.Operation) *cairnv1.SubmitResult {
		failure := n.submitOperation(node, transfer, routingAny).Error
		require.Equal(t, client.EffectUnknown, failure.GetEffect())
		return n.submitOperation(n.RequireOtherNodes(node, failure)[0], transfer, routingAny)
	}
	result := submit(n.signTransfer(8, 9, 1))
	require.Equal(t, cairnv1.Status_STATUS_SENT, result.Status, "error: %v", result.Error)
	result = submit(n.signTransfer(8, 9, 2*initialBalance))
	require.Equal(t, cairnv1.Status_STATUS_DECLINED, result.Status, "error: %v", result.Error)

	credited, err := connection.Submit(n.ctx, n.signTransfer(8, 9, 1), client.SubmitOptions{Wait: client.WaitCredited})
	require.NoError(t, err)
	require.Equal(t, client.StatusCredited, credited.Status)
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

// The host is cut off before the write, and is not stale yet when the reads start.
func TestReadIsNotBelowABlockThatAnotherNodeOfTheValidatorHasPassedOn(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, func(spec *testnet.Spec) { spec.NodesPerValidator, spec.Partitions = 2, 2 })
	entry, host := n.ListValidatorNodes(0)[0], n.ListValidatorNodes(0)[1]
	id := n.findHostedChains(host, 1)[0]
	require.NoError(t, n.Isolate(n.ctx, []localnet.Node{host}))
	written := n.requireStatus(client.StatusSent, n.SignAsOwner(client.NewSetRecord(id, []byte("key"), nil)))
	_, err := n.connectNode(entry).GetBlock(n.ctx, &cairnv1.GetBlockRequest{
		Chain: uint64(id), Height: uint64(written.BlockHeight), BatchHeight: uint64(written.BatchHeight),
	})
	require.NoError(t, err)
	for _, node := range []localnet.Node{entry, host} {
		_, failure := n.readChain(node, id, &cairnv1.ReadOptions{AllowStale: true})
		require.ErrorIs(t, failure, client.ErrNotReady)
		n.RequireOtherNodes(node, failure)
	}

	// A restart loses the floor. The host must then answer nothing below it.
	require.NoError(t, n.Kill(n.ctx, []localnet.Node{host}))
	require.NoError(t, n.Start(n.ctx, []localnet.Node{host}))
	var response *cairnv1.GetChainResponse
	// The node that is still cut off gets time to load its disk.
	for healTime := time.Now().Add(2 * time.Second); response == nil; {
		require.NoError(t, n.ctx.Err())
		if !healTime.IsZero() && time.Now().After(healTime) {
			require.NoError(t, n.UpdateFaults(n.ctx, n.ListNodes(), func(settings *fault.Settings) { *settings = fault.Settings{} }))
			healTime = time.Time{}
		}
		response, _ = n.readChain(host, id, &cairnv1.ReadOptions{AllowStale: true})
	}
	require.GreaterOrEqual(t, response.Position.BatchHeight, uint64(written.BatchHeight))
}

func TestNodeRefusesAChainThatItsValidatorsHostHasStopped(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, func(spec *testnet.Spec) { spec.NodesPerValidator, spec.Partitions = 2, 2 })
	entry, host := n.ListValidatorNodes(0)[0], n.ListValidatorNodes(0)[1]
	hosted := n.findHostedChains(host, 2)
	n.stopChain(host, hosted[0])
	acknowledged := n.submitOperation(host, n.SignAsOwner(client.NewSetRecord(hosted[1], []byte("key"), nil)), routingLocal)
	require.Nil(t, acknowledged.Error)

	_, failure := n.readChain(entry, hosted[0], nil)
	require.ErrorIs(t, failure, client.ErrStopped)
	_, failure = n.readChain(n.RequireOtherNodes(entry, failure)[0], hosted[0], nil)
	require.Nil(t, failure)
	running, failure := n.readChain(entry, hosted[1], nil)
	require.Nil(t, failure)
	require.Equal(t, host.Name, running.Position.Validator)
	require.GreaterOrEqual(t, running.Position.BatchHeight, acknowledged.BatchHeight)
}

func (n *testNetwork) findHostedChains(host localnet.Node, count int) (hosted []client.ChainID) {
	for id := client.ChainID(1); len(hosted) < count; id++ {
		if n.client.Network().PartitionOf(id) == host.Partitions[0] {
			hosted = append(hosted, id)
		}
	}
	return hosted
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
