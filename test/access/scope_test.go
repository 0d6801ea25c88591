package access

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/maintenance"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	anyScope     = "submit read:1 read:2 read-all operate"
	chainReaders = "read:1 read-all"
)

// expectedPermissions has a request about chain 1 for each method, and the scopes that may send it.
var expectedPermissions = map[protoreflect.Name]struct{ request, scopes string }{
	"Submit":              {`{}`, "submit"},
	"WaitCredits":         {`{}`, "submit"},
	"SubmitStream":        {`{"monitoredPartition": 0}`, "submit"},
	"GetBalances":         {`{"chains": [1]}`, chainReaders},
	"GetChain":            {`{"chain": 1}`, chainReaders},
	"GetChains":           {`{"chains": [1]}`, chainReaders},
	"ListChains":          {`{}`, "read-all"},
	"ListQueue":           {`{}`, "read-all"},
	"GetRecord":           {`{"chain": 1}`, chainReaders},
	"ListRecords":         {`{"chain": 1}`, chainReaders},
	"ListOutbox":          {`{"chain": 1}`, chainReaders},
	"GetChannels":         {`{"queries": [{"chain": 1, "sender": 2}]}`, chainReaders},
	"GetBlock":            {`{"chain": 1}`, chainReaders},
	"StreamBatches":       {`{}`, "read-all"},
	"WatchChain":          {`{"chain": 1}`, chainReaders},
	"WatchChains":         {`{"partition": 0, "cursors": [{"chain": 1}]}`, chainReaders},
	"GetPayment":          {`{"sender": 1}`, chainReaders},
	"FindBlock":           {`{"chain": 1, "sender": 2, "sequence": 1}`, chainReaders},
	"StreamStatement":     {`{"chain": 1}`, chainReaders},
	"CheckpointChain":     {`{"chain": 1}`, "operate"},
	"CheckpointPartition": {`{}`, "operate"},
	"GetPosition":         {`{}`, anyScope},
	"GetNetwork":          {`{}`, anyScope},
	"ListEpochChanges":    {`{}`, anyScope},
	"StoreReservations":   {`{}`, "operate"},
	"GetRecoveryLog":      {`{}`, "read-all"},
	"GetStatus":           {`{}`, "read-all operate"},
}

// callMethod sends one message to any method of the first node, and returns the code of the first answer.
func (n *testNetwork) callMethod(httpClient *http.Client, method protoreflect.MethodDescriptor, body, token string) connect.Code {
	request := dynamicpb.NewMessage(method.Input())
	require.NoError(n.t, protojson.Unmarshal([]byte(body), request))
	url := fmt.Sprintf("%s/%s/%s", n.directory.Nodes[0].APIAddress, cairnv1.CairnServiceName, method.Name())
	stream := connect.NewClient[dynamicpb.Message, emptypb.Empty](httpClient, url, connect.WithGRPC()).CallBidiStream(n.ctx)
	stream.RequestHeader().Set("Authorization", "Bearer "+token)
	_ = stream.Send(request) // Receive reports the cause.
	require.NoError(n.t, stream.CloseRequest())
	defer func() { _ = stream.CloseResponse() }()
	_, err := stream.Receive()
	return connect.CodeOf(err)
}

func TestEveryMethodRequiresItsPermission(t *testing.T) {
	n := startExposedNetwork(t, useOneValidator)
	httpClient := n.newHTTPClient(n.requireCommand("credential certificate validator-0"))
	tokens := map[string]string{}
	for index, scope := range strings.Fields(anyScope) {
		tokens[scope] = n.issueToken(fmt.Sprint("client-", index), scope)
	}
	methods := cairnv1.File_cairn_v1_service_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		method := methods.Get(index)
		expected, isListed := expectedPermissions[method.Name()]
		require.True(t, isListed, "add %s to expectedPermissions", method.Name())
		for _, token := range []string{"", "cairn_UNKNOWN"} {
			require.Equal(t, connect.CodeUnauthenticated, n.callMethod(httpClient, method, expected.request, token), method.Name())
		}
		for scope, token := range tokens {
			code := n.callMethod(httpClient, method, expected.request, token)
			require.NotEqual(t, connect.CodeUnauthenticated, code)
			require.Equal(t, slices.Contains(strings.Fields(expected.scopes), scope), code != connect.CodePermissionDenied, "%s with %s: %v", method.Name(), scope, code)
		}
	}
	require.Equal(t, connect.CodePermissionDenied, n.callMethod(httpClient, methods.ByName("GetChains"), `{"chains": [1, 2]}`, tokens["read:1"]))

	code, _ := n.fetchPage(http.DefaultClient, http.MethodPost, "http://"+n.ListNodes()[0].Addresses.API+"/cairn.v1.CairnService/GetNetwork", tokens["read-all"])
	require.Equal(t, http.StatusBadRequest, code, "a request without TLS")
}

func TestScopeHoldsThroughProofsAndForwarding(t *testing.T) {
	n := startExposedNetwork(t, func(options *localnet.Options) { options.Spec.Validators, options.Spec.NodesPerValidator = 1, 2 })
	scopedToken, fullToken := n.issueToken("shop", "submit,read:1,read:5"), n.issueToken("auditor", "submit,read-all")
	// Each chain is hosted by one of the two nodes, so the other one forwards.
	for index := range n.directory.Nodes {
		for token, isFull := range map[string]bool{scopedToken: false, fullToken: true} {
			service := n.connectNode(index, token)
			transfer := n.signOperation(client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1}))
			submitted, err := service.Submit(n.ctx, &cairnv1.SubmitRequest{
				Submissions: []*cairnv1.Submission{{EncodedOperation: codec.Encode(transfer), Wait: cairnv1.Wait_WAIT_CREDITED}}, IncludeProofs: true,
			})
			require.NoError(t, err)
			result := submitted.Results[0]
			require.Equal(t, cairnv1.Status_STATUS_CREDITED, result.Status)
			require.NotEmpty(t, result.Proof)
			require.Equal(t, isFull && result.Credits[0].BlockHeight > 0, len(result.Credits[0].Proof) > 0, "the recipient's block")

			_, err = service.GetPayment(n.ctx, &cairnv1.GetPaymentRequest{Sender: new(uint64(1)), Id: transfer.ID.String()})
			require.NoError(t, err)
			_, err = service.GetPayment(n.ctx, &cairnv1.GetPaymentRequest{Sender: new(uint64(1)), Id: transfer.ID.String(), IncludeReceipt: true, DiscloseBlocks: true})
			requireAllowedIf(t, isFull, err)
			_, err = service.GetChain(n.ctx, &cairnv1.GetChainRequest{Chain: 2})
			requireAllowedIf(t, isFull, err)

			// The latest block of chain 5 is its genesis checkpoint, which only the manifest proves.
			options := &cairnv1.ReadOptions{IncludeProof: true}
			one, err := service.GetChain(n.ctx, &cairnv1.GetChainRequest{Chain: 5, Options: options})
			require.NoError(t, err)
			require.Equal(t, isFull, len(one.Proof.ManifestProof) > 0)
			partition := uint32(n.directory.Genesis.Network().PartitionOf(5))
			several, err := service.GetChains(n.ctx, &cairnv1.GetChainsRequest{Partition: partition, Chains: []uint64{5}, Options: options})
			require.NoError(t, err)
			require.Equal(t, isFull, len(several.Chains[0].Proof.ManifestProof) > 0)
		}
	}
}

func requireAllowedIf(t *testing.T, isAllowed bool, err error) {
	t.Helper()
	if isAllowed {
		require.NoError(t, err)
	} else {
		require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err), err)
	}
}

func TestVerifyingClientWorksWithinItsScope(t *testing.T) {
	n := startExposedNetwork(t, nil)
	gateway, merchant := n.newClient(n.issueToken("gateway", "submit")), n.newClient(n.issueToken("merchant", "read:5"))
	read, err := merchant.GetChain(n.ctx, 5, client.ReadOptions{})
	require.NoError(t, err)
	n.requirePayment(gateway, 1, 5)
	credited, err := merchant.GetChain(n.ctx, 5, client.ReadOptions{MinHeight: client.BlockHeight(read.Chain.Height + 1)})
	require.NoError(t, err)
	require.Equal(t, read.Chain.Balance+1, credited.Chain.Balance)

	_, err = gateway.GetChain(n.ctx, 1, client.ReadOptions{})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	_, err = n.sendPayment(merchant, 5, 1)
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	_, err = n.sendPayment(n.newClient(""), 5, 1)
	require.ErrorIs(t, err, client.ErrUnauthenticated)
	require.NoError(t, n.ctx.Err(), "a refused client waited for its deadline")
}

func TestMaintenanceNeedsThePermissionOperate(t *testing.T) {
	n := startExposedNetwork(t, nil)
	newOperator := func(name, scope string) *maintenance.Operator {
		return maintenance.NewOperator(n.newClient(n.issueToken(name, scope)), func(string) {})
	}
	_, err := newOperator("auditor", "read-all").Begin(n.ctx, "validator-1", time.Minute, time.Minute)
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	require.NotErrorAs(t, err, new(*maintenance.UnsafeError))

	operator := newOperator("cron", "operate")
	_, err = operator.Begin(n.ctx, "validator-1", time.Minute, time.Minute)
	require.NoError(t, err)
	result, err := operator.End(n.ctx, "validator-1", true)
	require.NoError(t, err)
	require.Equal(t, maintenance.ReleasedReservation, result)
}

func TestValidatorCannotReserveAnOutageWithAReceivedToken(t *testing.T) {
	n := startExposedNetwork(t, nil)
	token := n.issueToken("cron", "operate")
	faulty, victim := netclient.ConvertNode(n.directory.Nodes[0]), netclient.ConvertNode(n.directory.Nodes[len(n.directory.Nodes)-1])
	buildRequest := func(id string) *cairnv1.StoreReservationsRequest {
		return &cairnv1.StoreReservationsRequest{Reservations: []*cairnv1.Reservation{
			{Id: id, Key: victim.Key.String(), State: cairnv1.ReservationState_RESERVATION_STATE_REQUESTED, RemainingMs: 1000},
		}}
	}
	headers := make(chan http.Header, 1)
	recorder := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { headers <- request.Header }))
	recorder.Config.Protocols = new(http.Protocols)
	recorder.Config.Protocols.SetUnencryptedHTTP2(true)
	recorder.Start()
	defer recorder.Close()
	// repeatCall lets the operator send request "first" to a node that claims claimedKey, which sends its headers to victim with request id.
	repeatCall := func(claimedKey client.PublicKey, id string) *cairnv1.Error {
		_, _ = n.newClient(token).ConnectNode(client.Node{Key: claimedKey, Address: recorder.URL}).StoreReservations(n.ctx, buildRequest("first"))
		received := <-headers
		ctx, info := connect.NewClientContext(n.ctx)
		info.RequestHeader().Set(apitls.SignatureHeader, received.Get(apitls.SignatureHeader))
		_, err := n.newClient(strings.TrimPrefix(received.Get("Authorization"), "Bearer ")).ConnectNode(victim).StoreReservations(ctx, buildRequest(id))
		return cairnv1.ConvertError(err)
	}
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, repeatCall(faulty.Key, "first").GetReason())
	require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, repeatCall(victim.Key, "second").GetReason())
	require.Nil(t, repeatCall(victim.Key, "first"), "the operator has signed this request for this node")
}
