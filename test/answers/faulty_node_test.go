package answers

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// replayingNode answers every GetChain request with one earlier response.
type replayingNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	response *cairnv1.GetChainResponse
	isAsked  atomic.Bool
}

func (r *replayingNode) GetChain(context.Context, *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	r.isAsked.Store(true)
	return r.response, nil
}

func TestOneNodeCannotPresentAnOlderProvenBalance(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nil)
	faulty := n.ListNodes()[3]
	older, failure := n.readChain(faulty, 2, &cairnv1.ReadOptions{IncludeProof: true})
	require.Nil(t, failure)
	n.requireStatus(client.StatusCredited, n.signTransfer(1, 2, 5))
	n.WaitUntilDrained(n.ListNodes())
	replaying := &replayingNode{response: older}
	n.replaceAPI(faulty, replaying)
	for !replaying.isAsked.Load() { // Each new client has seen no height, and ranks the nodes at random.
		response, err := n.NewClient().GetChain(n.ctx, 2, client.ReadOptions{})
		require.NoError(t, err)
		require.EqualValues(t, initialBalance+5, response.Chain.Balance)
	}
}

// refusingNode answers Submit with an error whose effect is "not applied".
type refusingNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	callCount atomic.Int64
}

func (r *refusingNode) Submit(context.Context, *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	r.callCount.Add(1)
	failure := cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_SIGNATURE, "scripted")
	return &cairnv1.SubmitResponse{Results: []*cairnv1.SubmitResult{{Error: failure}}}, nil
}

// Its "not applied" would be false if a validator had received the operation.
func TestArchiveSendsNoOperationToAValidator(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, func(spec *testnet.Spec) { spec.Archives = 1 })
	validator, archive := &refusingNode{}, n.ListArchiveNodes()[0]
	for _, node := range n.ListValidatorNodes() {
		n.replaceAPI(node, validator)
	}
	failure := n.submitOperation(archive, n.signTransfer(1, 2, 1), routingAny).Error
	require.ErrorIs(t, failure, client.ErrNotHosted)
	require.Equal(t, client.EffectNotApplied, failure.Effect)
	n.RequireOtherNodes(archive, failure)
	require.Zero(t, validator.callCount.Load())
}
