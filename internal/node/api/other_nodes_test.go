package api

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func getError[T any](_ T, err error) error { return err }

// listCallsWithoutProofs returns a call of each method whose whole answer no proof covers.
func listCallsWithoutProofs(t *testing.T, service cairnv1.CairnServiceClient) map[string]func() error {
	ctx, options := t.Context(), &cairnv1.ReadOptions{IncludeProof: true}
	return map[string]func() error{
		"Submit": func() error { return submitTransfer(t, service).Error },
		"WaitCredits": func() error {
			query := apiconv.BuildCreditQuery(newTransfer(time.Now(), 1), 0, 0)
			response, err := service.WaitCredits(ctx, &cairnv1.WaitCreditsRequest{Queries: []*cairnv1.CreditQuery{query}})
			if err != nil {
				return err
			}
			return response.Results[0].Error
		},
		"GetPosition": func() error { return getError(service.GetPosition(ctx, &cairnv1.GetPositionRequest{Options: options})) },
		"GetChain":    func() error { return getError(service.GetChain(ctx, &cairnv1.GetChainRequest{Options: options})) },
		"GetChains":   func() error { return getError(service.GetChains(ctx, &cairnv1.GetChainsRequest{Chains: []uint64{1}})) },
		"ListChains":  func() error { return getError(service.ListChains(ctx, &cairnv1.ListChainsRequest{})) },
		"GetRecord":   func() error { return getError(service.GetRecord(ctx, &cairnv1.GetRecordRequest{})) },
		"ListRecords": func() error { return getError(service.ListRecords(ctx, &cairnv1.ListRecordsRequest{})) },
		"ListOutbox":  func() error { return getError(service.ListOutbox(ctx, &cairnv1.ListOutboxRequest{})) },
		"GetChannels": func() error {
			return getError(service.GetChannels(ctx, &cairnv1.GetChannelsRequest{Queries: []*cairnv1.ChannelQuery{{}}}))
		},
		"StreamBatches without an end": func() error { return receiveAll(service.StreamBatches(ctx, &cairnv1.StreamBatchesRequest{})) },
		"WatchChain":                   func() error { return receiveAll(service.WatchChain(ctx, &cairnv1.WatchChainRequest{})) },
		"StreamStatement":              func() error { return receiveAll(service.StreamStatement(ctx, &cairnv1.StreamStatementRequest{})) },
		"CheckpointChain":              func() error { return getError(service.CheckpointChain(ctx, &cairnv1.CheckpointChainRequest{})) },
		"CheckpointPartition": func() error {
			return getError(service.CheckpointPartition(ctx, &cairnv1.CheckpointPartitionRequest{}))
		},
	}
}

// addCountingNodes adds every member and an archive, and returns the number of calls that they receive.
func (f *forwardingFixture) addCountingNodes(t *testing.T) *atomic.Int64 {
	var callCount atomic.Int64
	countCall := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { callCount.Add(1) })
	for _, member := range f.committee.Members {
		f.addHTTPNode(t, nodepool.Node{Key: member.PublicKey()}, countCall)
	}
	f.addHTTPNode(t, nodepool.Node{Key: protocoltest.DeriveKey(1), Archive: true}, countCall)
	return &callCount
}

// No other node is asked, so none can choose a position, a timestamp, a proof, a backlog, a block or a row of an answer.
func TestHostNamesOtherNodesForAnAnswerWithoutAProof(t *testing.T) {
	f := newForwardingFixture(4)
	callCount := f.addCountingNodes(t)
	_, service := f.startRestoringHost(t)
	for name, callMethod := range listCallsWithoutProofs(t, service) {
		t.Run(name, func(t *testing.T) { requireOtherNodes(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, callMethod()) })
	}
	require.Zero(t, callCount.Load())

	options := &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_VALIDATOR}
	_, err := service.GetChain(t.Context(), &cairnv1.GetChainRequest{Options: options})
	require.Empty(t, cairnv1.ConvertError(err).OtherNodes)
}

func TestNodeAsksOnlyItsValidatorsHost(t *testing.T) {
	const stopped, unavailable = cairnv1.ErrorReason_ERROR_REASON_STOPPED, cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE
	for name, test := range map[string]struct {
		host     http.HandlerFunc
		expected cairnv1.ErrorReason
	}{
		"the host has stopped the chain": {func(writer http.ResponseWriter, request *http.Request) {
			_ = connect.NewErrorWriter().Write(writer, request, newStatus(stopped))
		}, stopped},
		"the host is down":   {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, unavailable},
		"the host is paused": {func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }, unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newForwardingFixture(4)
			callCount := f.addCountingNodes(t)
			f.addHTTPNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, test.host)
			_, service := f.startForwarder(t, forwarderSigner)
			calls := listCallsWithoutProofs(t, service)
			// A proof from another validator would show a height that the host may not have reached (P5).
			calls["GetBlock"] = func() error { return getError(service.GetBlock(t.Context(), &cairnv1.GetBlockRequest{BatchHeight: 1})) }
			calls["GetPayment"] = func() error {
				request := &cairnv1.GetPaymentRequest{Sender: new(uint64(payerID)), Id: newTransfer(time.Now(), 1).ID.String()}
				return getError(service.GetPayment(t.Context(), request))
			}
			failures := make(chan error, len(calls))
			for _, callMethod := range calls {
				go func() { failures <- callMethod() }()
			}
			for range calls {
				requireOtherNodes(t, test.expected, <-failures)
			}
			require.Zero(t, callCount.Load())
		})
	}
}

func TestNodesThatListEachOtherAsTheHostForwardOnce(t *testing.T) {
	f := newForwardingFixture(4)
	callCount := f.addCountingNodes(t)
	f.addHTTPNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { callCount.Add(1) }))
	second, _ := f.startForwarder(t, forwarderSigner)
	f.nodes = []nodepool.Node{second.config.Self}
	_, service := f.startForwarder(t, forwarderSigner)
	_, err := service.GetBlock(t.Context(), &cairnv1.GetBlockRequest{BatchHeight: 1})
	requireOtherNodes(t, cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED, err)
	require.Zero(t, callCount.Load())
}

// statementStub fails every statement with err or, if that is nil, sends its period and a row.
type statementStub struct {
	stubNode
	err error
}

func (n statementStub) StreamStatement(_ context.Context, _ *cairnv1.StreamStatementRequest, stream *connect.ServerStream[cairnv1.StreamStatementResponse]) error {
	if n.err != nil {
		return n.err
	}
	return stream.Send(&cairnv1.StreamStatementResponse{Period: &cairnv1.StatementPeriod{}, Rows: []*cairnv1.StatementRow{{}}})
}

func TestPrunedStreamFailsFinallyOnlyIfNoNodeMayHaveItsHistory(t *testing.T) {
	const pruned, unavailable = cairnv1.ErrorReason_ERROR_REASON_PRUNED, cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE
	for name, test := range map[string]struct {
		archiveErr error
		expected   cairnv1.ErrorReason
	}{
		"the archive has it":       {nil, cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED},
		"the archive refuses it":   {newStatus(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST), cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED},
		"the archive is down":      {newStatus(unavailable), unavailable},
		"the archive is restoring": {newStatus(cairnv1.ErrorReason_ERROR_REASON_NOT_READY), unavailable},
		"the archive lacks it too": {newStatus(pruned), pruned},
	} {
		t.Run(name, func(t *testing.T) {
			f, archiveKey := newForwardingFixture(4), protocoltest.DeriveKey(1)
			f.addMembers(t, statementStub{err: newStatus(pruned)})
			f.addNode(t, nodepool.Node{Key: archiveKey, Archive: true}, statementStub{err: test.archiveErr})
			server, _ := f.startRestoringHost(t)
			buildProbe := func() *cairnv1.StreamStatementRequest { return &cairnv1.StreamStatementRequest{} }
			err := server.routeRequest(destination{}, route{
				serve: func(*partition) error { return cairnv1.NewError(pruned, "pruned") },
				askOthers: probeHistory(t.Context(), buildProbe, cairnv1.CairnServiceClient.StreamStatement,
					func(response *cairnv1.StreamStatementResponse) bool { return response.Period != nil }),
			})
			if test.expected == pruned {
				requireReason(t, pruned, err)
				require.Empty(t, cairnv1.ConvertError(err).OtherNodes)
				return
			}
			requireOtherNodes(t, test.expected, err)
			require.Equal(t, archiveKey.String(), cairnv1.ConvertError(err).OtherNodes[0].Key)
		})
	}
}
