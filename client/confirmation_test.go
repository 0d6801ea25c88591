package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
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
func newConfirmingClient(t *testing.T, node *confirmingNode) *Client {
	t.Helper()
	config := newScriptedConfig(t, node)
	config.TrustNodes = false
	config.Genesis.Committee.Members = append(config.Genesis.Committee.Members, protocol.Member{Name: "unreachable", Key: PublicKey{4}})
	return newTestClient(t, config)
}

func TestIndirectCreditIsNoConfirmation(t *testing.T) {
	for _, isIndirect := range []bool{false, true} {
		s := &submission{client: newConfirmingClient(t, &confirmingNode{isIndirect: isIndirect}), operation: newTestTransfer()}
		_, err := s.collectConfirmations(t.Context(), true)
		require.Equal(t, isIndirect, err != nil, "error: %v", err)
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
