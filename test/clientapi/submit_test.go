package clientapi

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestOutcomesAndRetries(t *testing.T) {
	n := startNetwork(t, nil)
	transfers := map[*client.Operation]client.Status{
		client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 5}, client.Leg{Recipient: 2, Amount: 6, HasVia: true, Via: relayChain}): client.StatusCredited,
		client.NewTransfer(4, client.Leg{Recipient: 2, Amount: initialBalance + 1}):                                                    client.StatusDeclined,
		client.NewTransfer(5, client.Leg{Recipient: unopenedChain, Amount: 1, HasVia: true, Via: relayChain}):                          client.StatusRefunded,
		client.NewTransfer(6, client.Leg{Recipient: 2, Amount: 1, HasVia: true, Via: 7}):                                               client.StatusRefunded,
	}
	for transfer, expected := range transfers {
		first := n.requireStatus(expected, transfer)
		retry := n.requireStatus(expected, transfer)
		require.Equal(t, first.BlockHeight, retry.BlockHeight)
	}
	require.Equal(t, initialBalance+11, n.getBalance(2))

	first := client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1})
	n.requireStatus(client.StatusSent, first)
	conflicting, expired := client.NewTransfer(1, client.Leg{Recipient: unopenedChain, Amount: 2}), client.NewTransfer(1, first.Legs...)
	conflicting.ID, expired.ID = first.ID, protocol.NewOperationID(time.Now().Add(-time.Hour))
	for expected, operation := range map[error]*client.Operation{
		client.ErrConflict:         n.signOperation(conflicting),
		client.ErrExpired:          n.signOperation(expired),
		client.ErrUnknownRecipient: n.signOperation(client.NewTransfer(1, conflicting.Legs...)),
		client.ErrInvalidSignature: client.NewTransfer(1, first.Legs...),
		client.ErrUnknownChain:     client.NewTransfer(unopenedChain, first.Legs...),
		client.ErrInvalidRequest:   client.NewTransfer(1),
	} {
		_, err := n.client.Submit(n.ctx, operation, client.SubmitOptions{})
		require.ErrorIs(t, err, expected)
	}
}

func TestAnyNodeRoutesAnyRequest(t *testing.T) {
	n := startNetwork(t, func(spec *testnet.Spec) { spec.Archives = 1 })
	entry, sibling := n.ListValidatorNodes(0)[0], n.ListValidatorNodes(0)[1]
	local, remote := n.findChain(entry.Partitions[0]), n.findChain(sibling.Partitions[0])
	readRemoteChain := func(routing cairnv1.Routing) (string, *cairnv1.Error) {
		response, err := n.connectNode(entry).GetChain(n.ctx, &cairnv1.GetChainRequest{Chain: uint64(remote), Options: &cairnv1.ReadOptions{Routing: routing}})
		return response.GetPosition().GetValidator(), cairnv1.ConvertError(err)
	}
	validator, failure := readRemoteChain(cairnv1.Routing_ROUTING_VALIDATOR)
	require.Equal(t, entry.Name, validator, "read error: %v", failure)
	_, failure = readRemoteChain(cairnv1.Routing_ROUTING_LOCAL)
	require.ErrorIs(t, failure, client.ErrNotHosted)

	n.stopNodes(sibling)
	_, failure = readRemoteChain(cairnv1.Routing_ROUTING_VALIDATOR)
	require.ErrorIs(t, failure, client.ErrUnavailable)
	_, failure = readRemoteChain(cairnv1.Routing_ROUTING_UNSPECIFIED)
	_, err := n.connectNode(harness.RequireOtherNodes(t, n.Network, entry, failure)[0]).GetChain(n.ctx, &cairnv1.GetChainRequest{Chain: uint64(remote)})
	require.NoError(t, err)

	submit := func(member localnet.Node, transfer *client.Operation) *cairnv1.SubmitResult {
		submission := &cairnv1.Submission{EncodedOperation: codec.Encode(transfer), Wait: cairnv1.Wait_WAIT_CREDITED}
		response, err := n.connectNode(member).Submit(n.ctx, &cairnv1.SubmitRequest{Submissions: []*cairnv1.Submission{submission}, IncludeProofs: true})
		require.NoError(t, err)
		return response.Results[0]
	}
	for _, member := range append(n.ListArchiveNodes(), entry) {
		for sender, recipient := range map[client.ChainID]client.ChainID{local: remote, remote: local} {
			transfer := n.signOperation(client.NewTransfer(sender, client.Leg{Recipient: recipient, Amount: 1}))
			others := harness.RequireOtherNodes(t, n.Network, member, submit(member, transfer).Error)
			// An archive does not know that the first validator has lost a node.
			result := submit(slices.DeleteFunc(others, func(other localnet.Node) bool { return other.Key == entry.Key })[0], transfer)
			require.Equal(t, cairnv1.Status_STATUS_CREDITED, result.Status, result.Error)
			require.NotEmpty(t, result.Proof)
		}
	}
}

func TestCreditQueryNamesOtherNodesIfItDependsOnAnotherValidator(t *testing.T) {
	n := startNetwork(t, nil)
	entry, sibling := n.ListValidatorNodes(0)[0], n.ListValidatorNodes(0)[1]
	local, remote := n.findChain(entry.Partitions[0]), n.findChain(sibling.Partitions[0])
	// An account refunds a payment via itself, which the recipient's node learns only by tracing the route.
	request, statuses := &cairnv1.WaitCreditsRequest{}, []cairnv1.Status{cairnv1.Status_STATUS_CREDITED, cairnv1.Status_STATUS_REFUNDED}
	for index, leg := range []client.Leg{{Recipient: remote, Amount: 1}, {Recipient: local, Amount: 1, HasVia: true, Via: remote}} {
		expected := []client.Status{client.StatusCredited, client.StatusRefunded}[index]
		// Each has its own payer, because a trace cannot tell a credit from a refund in the same channel.
		transfer := client.NewTransfer(client.ChainID(chainCount-1-len(request.Queries)), leg)
		request.Queries = append(request.Queries, apiconv.BuildCreditQuery(transfer, 0, n.requireStatus(expected, transfer).BatchHeight))
	}
	waitForCredits := func(node localnet.Node) []*cairnv1.CreditResult {
		response, err := n.connectNode(node).WaitCredits(n.ctx, request)
		require.NoError(t, err)
		return response.Results
	}
	for index, result := range waitForCredits(entry) {
		require.Equal(t, statuses[index], result.Status, "%v", result)
	}
	n.stopNodes(sibling)
	for index, result := range waitForCredits(entry) {
		require.Equal(t, cairnv1.Status_STATUS_UNSPECIFIED, result.Status)
		require.Equal(t, statuses[index], waitForCredits(harness.RequireOtherNodes(t, n.Network, entry, result.Error)[0])[index].Status)
	}
}

func TestStoppedChainIsServedByOtherValidators(t *testing.T) {
	n := startNetwork(t, nil)
	faulty := n.ListValidatorNodes(0)[0]
	stopped := n.findChain(faulty.Partitions[0])
	n.setFaults(n.ListValidatorNodes(0), fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: &stopped}})
	_, err := n.client.CheckpointChain(n.ctx, stopped)
	require.NoError(t, err)
	n.waitUntil(func() bool {
		_, err := n.client.GetChain(n.ctx, stopped, client.ReadOptions{Validator: &faulty.Key})
		return errors.Is(err, client.ErrStopped)
	})
	// The client opens its streams to the faulty node, because the others are paused, and must then leave it.
	others := []localnet.Node{n.ListValidatorNodes(1)[0], n.ListValidatorNodes(2)[0]}
	addresses := []string{faulty.Addresses.API, others[0].Addresses.API, others[1].Addresses.API}
	n.client = n.connect(client.Config{Genesis: n.directory.Genesis, Addresses: addresses, DisableDiscovery: true})
	require.NoError(t, n.Pause(n.ctx, others))
	require.NoError(t, n.client.OpenStreams(n.ctx))
	require.NoError(t, n.Resume(n.ctx, others))
	n.requireStatus(client.StatusCredited, client.NewTransfer(stopped, client.Leg{Recipient: 1, Amount: 7}))
	require.Equal(t, initialBalance-7, n.getBalance(stopped))
}

func TestJSONAndPlainGRPC(t *testing.T) {
	n := startNetwork(t, func(spec *testnet.Spec) { spec.NodesPerValidator = 1 })
	address := n.ListNodes()[0].Addresses.API
	transfer := apiconv.DescribeOperation(n.signOperation(client.NewTransfer(1, client.Leg{Recipient: 2, Amount: initialBalance})))
	for _, call := range []struct {
		method, body   string
		expectedStatus int
		expectedText   string
	}{
		{"Submit", `{"submissions": [{"wait": "WAIT_CREDITED", "operation": ` + protojson.Format(transfer) + `}]}`, http.StatusOK, "STATUS_CREDITED"},
		{"Submit", `{"submissions": [{}]}`, http.StatusOK, "ERROR_EFFECT_NOT_APPLIED"},
		{"Submit", `{"submissions": [{}` + strings.Repeat(",{}", 10_000) + `]}`, http.StatusBadRequest, "limit of 10000"},
		{"Submit", strings.Repeat(" ", 16<<20+1), http.StatusTooManyRequests, "larger than"},
		{"WaitCredits", `{"queries": [{"payer": 1, "recipient": 2}]}`, http.StatusOK, "expected 16"},
		{"GetChain", `{"chain": 1}`, http.StatusOK, `"balance":\s*"0"`},
		{"GetChain", `{"chain": 1, "minHieght": 2}`, http.StatusBadRequest, "minHieght"},
		{"GetChain", `{"chain": 1, "minHeight": 99, "options": {"routing": "ROUTING_LOCAL"}}`, http.StatusServiceUnavailable, "minimum height 99"},
		{"GetChain", `{"chain": 999}`, http.StatusNotFound, "cairn.v1.Error"},
		{"ListChains", `{"partition": 65536}`, http.StatusBadRequest, "does not exist"},
		{"GetPayment", `{"sender": 1, "id": "7"}`, http.StatusBadRequest, "UUIDv7"},
		{"FindBlock", `{"chain": 1}`, http.StatusBadRequest, "operation_id"},
	} {
		request, err := http.NewRequestWithContext(n.ctx, http.MethodPost, "http://"+address+"/cairn.v1.CairnService/"+call.method, strings.NewReader(call.body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Regexp(t, call.expectedText, string(body))
		require.Equal(t, call.expectedStatus, response.StatusCode, string(body))
	}

	connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	var chains cairnv1.ListChainsResponse
	require.NoError(t, connection.Invoke(n.ctx, cairnv1.CairnServiceListChainsProcedure, &cairnv1.ListChainsRequest{Limit: 1}, &chains))
	require.Len(t, chains.Chains, 1)
	require.Greater(t, chains.GetNextChain(), chains.Chains[0].Id)
	reflection, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(n.ctx)
	require.NoError(t, err)
	require.NoError(t, reflection.Send(&grpc_reflection_v1.ServerReflectionRequest{MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_ListServices{}}))
	services, err := reflection.Recv()
	require.NoError(t, err)
	require.Equal(t, cairnv1.CairnServiceName, services.GetListServicesResponse().Service[0].Name)
}
