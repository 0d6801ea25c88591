package client

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// confirmingNode reports a credit without a proof, and expiries until remainingExpiries is used up.
type confirmingNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	isIndirect        bool
	remainingExpiries atomic.Int64
}

func (n *confirmingNode) ListEpochChanges(context.Context, *cairnv1.ListEpochChangesRequest) (*cairnv1.ListEpochChangesResponse, error) {
	return &cairnv1.ListEpochChangesResponse{}, nil
}

func (n *confirmingNode) Submit(context.Context, *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	credits := []*cairnv1.CreditResult{{Status: cairnv1.Status_STATUS_CREDITED, Indirect: n.isIndirect}}
	return &cairnv1.SubmitResponse{Results: []*cairnv1.SubmitResult{{Status: cairnv1.Status_STATUS_CREDITED, Credits: credits}}}, nil
}

func (n *confirmingNode) GetPayment(context.Context, *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	reason := cairnv1.ErrorReason_ERROR_REASON_EXPIRED
	if n.remainingExpiries.Add(-1) < 0 {
		reason = cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND
	}
	return nil, cairnv1.NewError(reason, "scripted").BuildStatus()
}

// newConfirmingClient reaches node as two of four members, which is f+1.
func newConfirmingClient(t *testing.T, node cairnv1.CairnServiceHandler) *Client {
	t.Helper()
	config := newScriptedConfig(t, node)
	config.TrustNodes = false
	config.Genesis.Committee.Members = append(config.Genesis.Committee.Members, protocol.Member{Name: "unreachable", Key: protocoltest.DeriveKey(4)})
	return newTestClient(t, config)
}

func TestIndirectCreditIsNoConfirmation(t *testing.T) {
	for _, isIndirect := range []bool{false, true} {
		s := &submission{client: newConfirmingClient(t, &confirmingNode{isIndirect: isIndirect}), operation: newTestTransfer()}
		s.ctx, s.answer = t.Context(), answerSent(1)
		_, err := s.confirmAnswer(false)
		require.Equal(t, isIndirect, err != nil, "error: %v", err)
	}
}

func TestAddressesConfirmAnAnswerOnceForEachMember(t *testing.T) {
	scripted := newScriptedConfig(t, &confirmingNode{})
	addScriptedMember(t, &scripted, &confirmingNode{})
	first := scripted.Nodes[1].Address
	for second, isConfirmed := range map[string]bool{scripted.Nodes[2].Address: true, strings.Replace(first, "127.0.0.1", "localhost", 1): false} {
		c := newTestClient(t, Config{Genesis: scripted.Genesis, Addresses: []string{first, second}, DisableDiscovery: true})
		s := &submission{client: c, operation: newTestTransfer()}
		s.ctx, s.answer = t.Context(), answerSent(1)
		_, err := s.confirmAnswer(false)
		require.Equal(t, isConfirmed, err == nil, "address %s, error: %v", second, err)
	}
}

// forwardingNode does not host the partition, so it refuses a confirmation, which permits no forwarding.
type forwardingNode struct{ confirmingNode }

func (*forwardingNode) Submit(context.Context, *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	return &cairnv1.SubmitResponse{Results: []*cairnv1.SubmitResult{{Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED, "scripted")}}}, nil
}

func TestAddressThatCanNeverConfirmIsNoReasonToRetry(t *testing.T) {
	for name, node := range map[string]cairnv1.CairnServiceHandler{"another partition": &forwardingNode{}, "no member": &confirmingNode{}} {
		scripted := newScriptedConfig(t, node)
		if name == "no member" {
			scripted.Genesis.Committee.Members[1].Key = protocoltest.DeriveKey(4)
		}
		c := newTestClient(t, Config{Genesis: scripted.Genesis, Addresses: []string{scripted.Nodes[1].Address}, DisableDiscovery: true})
		s := &submission{client: c, operation: newTestTransfer()}
		s.ctx, s.answer = t.Context(), answerSent(1)
		_, err := s.confirmAnswer(false)
		require.ErrorIs(t, err, errNoAgreement, name)
	}
}

func TestLookupReportsAnExpiryOnlyFromEnoughNodes(t *testing.T) {
	for expiryCount, expected := range map[int64]error{1: ErrNotFound, 2: ErrExpired} {
		node := &confirmingNode{}
		node.remainingExpiries.Store(expiryCount)
		_, err := newConfirmingClient(t, node).GetPayment(t.Context(), 1, NewOperationID())
		require.ErrorIs(t, err, expected)
	}
}

// slowHistoryNode records whether more than maxLookedUpResults lookups were ever in progress.
type slowHistoryNode struct {
	scriptedNode
	activeCount      atomic.Int64
	hasExceededLimit atomic.Bool
}

func (n *slowHistoryNode) GetPayment(context.Context, *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	defer n.activeCount.Add(-1)
	if n.activeCount.Add(1) > maxLookedUpResults {
		n.hasExceededLimit.Store(true)
	}
	time.Sleep(50 * time.Millisecond)
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED, "scripted").BuildStatus()
}

func TestLookupsForABacklogOfResultsAreLimited(t *testing.T) {
	node := &slowHistoryNode{scriptedNode: scriptedNode{answer: answerWithError(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN)}}
	config := newScriptedConfig(t, node)
	config.Nodes = config.Nodes[2:] // A hedged lookup would count twice.
	c, failures := newTestClient(t, config), make(chan error, 8*maxLookedUpResults)
	for range cap(failures) {
		c.SubmitAsync(t.Context(), newTestTransfer(), SubmitOptions{}, func(_ Result, err error) { failures <- err })
	}
	for range cap(failures) {
		require.ErrorIs(t, <-failures, ErrOutcomeUnknown)
	}
	require.False(t, node.hasExceededLimit.Load())
}

// pruningNode has pruned every block. It reports each operation as sent on a stream, and its true outcome when asked again.
type pruningNode struct {
	scriptedNode
	proofCount, confirmationCount atomic.Int64
}

func newPrunedError() error {
	failure := cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED, "scripted")
	failure.FirstAvailableBatchHeight = 2
	return failure.BuildStatus()
}

func (n *pruningNode) ListEpochChanges(context.Context, *cairnv1.ListEpochChangesRequest) (*cairnv1.ListEpochChangesResponse, error) {
	return &cairnv1.ListEpochChangesResponse{}, nil
}

func (n *pruningNode) GetBlock(context.Context, *cairnv1.GetBlockRequest) (*cairnv1.GetBlockResponse, error) {
	n.proofCount.Add(1)
	return nil, newPrunedError()
}

func (n *pruningNode) GetPayment(context.Context, *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	n.lookupCount.Add(1)
	return nil, newPrunedError()
}

// Submit uses each operation's amount as its block height.
func (n *pruningNode) Submit(_ context.Context, request *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	n.confirmationCount.Add(1)
	response := &cairnv1.SubmitResponse{}
	for _, repeated := range request.Submissions {
		operation, err := codec.Decode[Operation](repeated.EncodedOperation)
		if err != nil {
			return nil, err
		}
		result := answerSent(1)
		result.BlockHeight = uint64(operation.Legs[0].Amount)
		response.Results = append(response.Results, result)
	}
	return response, nil
}

func TestPrunedBacklogIsConfirmedWithFewCalls(t *testing.T) {
	const resultCount = 1000
	node := &pruningNode{scriptedNode: scriptedNode{answer: answerSent}}
	c := newConfirmingClient(t, node)
	for sender, seen := ChainID(3), map[PartitionID]bool{}; len(seen) < len(c.pipelines); sender++ {
		seen[c.network.PartitionOf(sender)] = true
		_, err := c.Submit(t.Context(), NewTransfer(sender, Leg{Recipient: 2, Amount: 1}), SubmitOptions{})
		require.NoError(t, err)
	}

	var pending sync.WaitGroup
	pending.Add(resultCount)
	results := make([]Result, resultCount)
	for index := range results {
		c.SubmitAsync(t.Context(), NewTransfer(ChainID(index+3), Leg{Recipient: 2, Amount: Amount(index + 1)}), SubmitOptions{}, func(result Result, _ error) {
			results[index] = result
			pending.Done()
		})
	}
	pending.Wait()
	for index, result := range results {
		require.Equal(t, StatusSent, result.Status)
		require.EqualValues(t, index+1, result.BlockHeight, "the confirmed answer must replace the first one")
	}
	require.Less(t, node.proofCount.Load(), int64(resultCount/4))
	require.Less(t, node.lookupCount.Load(), int64(resultCount/4))
	require.Less(t, node.confirmationCount.Load(), int64(resultCount/4))
}

// disagreeingNode gives the first submission of each call another block height.
type disagreeingNode struct {
	pruningNode
	answerCount atomic.Uint64
}

func (n *disagreeingNode) Submit(ctx context.Context, request *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	response, err := n.pruningNode.Submit(ctx, request)
	if err == nil {
		response.Results[0].BlockHeight = n.answerCount.Add(1)
	}
	return response, err
}

func TestEachSubmissionOfAGroupNeedsItsOwnAgreement(t *testing.T) {
	repeated := &cairnv1.Submission{EncodedOperation: codec.Encode(newTestTransfer())}
	disputed := &confirmation{submission: repeated, counts: map[nodepool.ResultSummary]int{}}
	agreed := &confirmation{submission: repeated, counts: map[nodepool.ResultSummary]int{}}
	require.Error(t, newConfirmingClient(t, &disagreeingNode{}).confirmSubmissions(t.Context(), 0, disputed, agreed))
	require.Nil(t, disputed.answer)
	require.NotNil(t, agreed.answer)
}

// expiringNode reports each operation as expired, after it has refused refusalCount confirmations as a stale node does.
type expiringNode struct {
	pruningNode
	refusalCount int64
}

func (n *expiringNode) Submit(_ context.Context, request *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	reason := cairnv1.ErrorReason_ERROR_REASON_EXPIRED
	if n.confirmationCount.Add(1) <= n.refusalCount {
		reason = cairnv1.ErrorReason_ERROR_REASON_NOT_READY
	}
	return &cairnv1.SubmitResponse{Results: slices.Repeat([]*cairnv1.SubmitResult{answerWithError(reason)(1)}, len(request.Submissions))}, nil
}

func TestExpiredBacklogIsConfirmedWithFewCalls(t *testing.T) {
	const resultCount = 1000
	node := &expiringNode{refusalCount: 4}
	node.answer = answerWithError(cairnv1.ErrorReason_ERROR_REASON_EXPIRED)
	c, statuses := newConfirmingClient(t, node), make(chan Status, resultCount)
	for range resultCount {
		c.SubmitAsync(t.Context(), newTestTransfer(), SubmitOptions{}, func(result Result, _ error) { statuses <- result.Status })
	}
	for range resultCount {
		require.Equal(t, StatusExpired, <-statuses)
	}
	require.Zero(t, node.lookupCount.Load())
	require.Less(t, node.confirmationCount.Load(), int64(resultCount/4))
}

// falselyExpiringNode reports each operation as expired on its stream. Its
// confirmations report them as sent, and one that waits for a credit never ends.
type falselyExpiringNode struct{ pruningNode }

func (n *falselyExpiringNode) Submit(ctx context.Context, request *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	if slices.ContainsFunc(request.Submissions, func(each *cairnv1.Submission) bool { return each.Wait == cairnv1.Wait_WAIT_CREDITED }) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.pruningNode.Submit(ctx, request)
}

func TestFalseExpiryDoesNotMakeAnOperationWaitForTheCreditOfAnother(t *testing.T) {
	node := &falselyExpiringNode{}
	node.answer = answerWithError(cairnv1.ErrorReason_ERROR_REASON_EXPIRED)
	c := newConfirmingClient(t, node)
	ctx, cancel := context.WithTimeout(t.Context(), resultTimeout)
	defer cancel()
	c.SubmitAsync(ctx, newTestTransfer(), SubmitOptions{Wait: WaitCredited}, func(Result, error) {})

	result, err := c.Submit(ctx, newTestTransfer(), SubmitOptions{Wait: WaitSent})

	require.NoError(t, ctx.Err())
	require.Equal(t, StatusSent, result.Status, "error: %v", err)
}
