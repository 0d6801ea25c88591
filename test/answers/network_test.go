package answers

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

const (
	initialBalance = 1000
	routingAny     = cairnv1.Routing_ROUTING_UNSPECIFIED
	routingLocal   = cairnv1.Routing_ROUTING_LOCAL
)

func TestMain(m *testing.M) { harness.Main(m) }

// testNetwork is four validators with one node and one partition each, unless the test changes that.
type testNetwork struct {
	*harness.Network
	t      *testing.T
	ctx    context.Context
	client *client.Client
}

func startNetwork(t *testing.T, adjust func(*testnet.Spec)) *testNetwork {
	t.Helper()
	spec := harness.DefaultSpec()
	spec.Validators, spec.NodesPerValidator, spec.Partitions, spec.Archives = 4, 1, 1, 0
	spec.Chains, spec.InitialBalance = 20, initialBalance
	if adjust != nil {
		adjust(&spec)
	}
	launched := harness.Launch(t, spec)
	return &testNetwork{Network: launched, t: t, ctx: launched.NewContext(), client: launched.NewClient()}
}

func (n *testNetwork) waitUntil(condition func() bool) {
	n.t.Helper()
	require.Eventually(n.t, condition, harness.Timeout/2, 50*time.Millisecond)
}

func (n *testNetwork) connectNode(node localnet.Node) cairnv1.CairnServiceClient {
	return n.client.ConnectNode(client.Node{Address: node.Addresses.API})
}

// connectThrough returns a client whose configuration lists only node.
func (n *testNetwork) connectThrough(node localnet.Node) *client.Client {
	connection, err := client.New(n.ctx, client.Config{Genesis: n.Directory.Genesis, Nodes: []client.Node{netclient.ConvertNode(node.BuildEntry())}})
	require.NoError(n.t, err)
	n.t.Cleanup(connection.Close)
	return connection
}

func (n *testNetwork) runCommand(line string) (stdout, stderr string, exitCode int) {
	return harness.RunCommand(n.ctx, append(strings.Fields(line), "--network", n.Path)...)
}

func (n *testNetwork) signTransfer(payer, recipient client.ChainID, amount client.Amount) *client.Operation {
	return n.SignAsOwner(client.NewTransfer(payer, client.Leg{Recipient: recipient, Amount: amount}))
}

func (n *testNetwork) requireStatus(expected client.Status, operation *client.Operation) client.Result {
	n.t.Helper()
	result, err := n.client.Submit(n.ctx, operation, client.SubmitOptions{Wait: client.WaitCredited})
	require.NoError(n.t, err)
	require.Equal(n.t, expected, result.Status)
	return result
}

func (n *testNetwork) readChain(node localnet.Node, id client.ChainID, options *cairnv1.ReadOptions) (*cairnv1.GetChainResponse, *cairnv1.Error) {
	response, err := n.connectNode(node).GetChain(n.ctx, &cairnv1.GetChainRequest{Chain: uint64(id), Options: options})
	return response, cairnv1.ConvertError(err)
}

// submitOperation returns a failed call as a result with its error.
func (n *testNetwork) submitOperation(node localnet.Node, operation *client.Operation, routing cairnv1.Routing) *cairnv1.SubmitResult {
	request := &cairnv1.SubmitRequest{Routing: routing, Submissions: []*cairnv1.Submission{{EncodedOperation: codec.Encode(operation)}}}
	response, err := n.connectNode(node).Submit(n.ctx, request)
	if err != nil {
		return &cairnv1.SubmitResult{Error: cairnv1.ConvertError(err)}
	}
	return response.Results[0]
}

// stopChain makes a save of chain id fail on node.
func (n *testNetwork) stopChain(node localnet.Node, id client.ChainID) {
	n.t.Helper()
	require.NoError(n.t, n.UpdateFaults(n.ctx, []localnet.Node{node}, func(settings *fault.Settings) {
		settings.FailWrites = fault.Rule{Probability: 1, Chain: &id}
	}))
	n.requireStatus(client.StatusSent, n.SignAsOwner(client.NewSetRecord(id, []byte("saved"), nil)))
	n.waitForRefusal(node, id, client.ErrStopped)
}

func (n *testNetwork) waitForRefusal(node localnet.Node, id client.ChainID, expected error) {
	n.t.Helper()
	n.waitUntil(func() bool {
		_, failure := n.readChain(node, id, &cairnv1.ReadOptions{Routing: routingLocal})
		return failure.Is(expected)
	})
}

// replaceAPI kills node and serves service at its API address.
func (n *testNetwork) replaceAPI(node localnet.Node, service cairnv1.CairnServiceHandler) {
	n.t.Helper()
	require.NoError(n.t, n.Kill(n.ctx, []localnet.Node{node}))
	listener, err := net.Listen("tcp", node.Addresses.API)
	require.NoError(n.t, err)
	_, handler := cairnv1.NewCairnServiceHandler(service)
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols), ReadHeaderTimeout: harness.Timeout}
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(listener) }()
	n.t.Cleanup(func() { _ = server.Close() })
}
