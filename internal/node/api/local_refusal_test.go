package api

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestLaggingNodeDoesNotRefuseAnExecutedTransfer(t *testing.T) {
	lagging, f := newReadFixture(t), newForwardingFixture(4)
	lagging.runLoopInline()
	f.committee = lagging.committee
	f.addMembers(t, &submitStub{stubNode: stubNode{fixture: f}, answers: []submitAnswer{sentAnswer}})
	server, _ := f.startForwarder(t, forwarderSigner)
	server.partitions[0] = lagging.partition
	submitRetry := func(routing cairnv1.Routing) *cairnv1.SubmitResult {
		response, err := server.Submit(t.Context(), &cairnv1.SubmitRequest{
			Submissions: []*cairnv1.Submission{{EncodedOperation: codec.Encode(newTransfer(lagging.scheduler.Now(), 5000))}}, Routing: routing,
		})
		require.NoError(t, err)
		return response.Results[0]
	}
	require.Equal(t, cairnv1.Status_STATUS_SENT, submitRetry(cairnv1.Routing_ROUTING_UNSPECIFIED).Status)
	t.Run("explicit routing", func(t *testing.T) {
		require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, submitRetry(cairnv1.Routing_ROUTING_LOCAL).Error.GetReason())
	})
	t.Run("no member has applied the certified batch", func(t *testing.T) {
		f.height.Store(uint64(lagging.partition.replica.Status().AppliedHeight))
		require.Equal(t, cairnv1.Status_STATUS_SENT, submitRetry(cairnv1.Routing_ROUTING_UNSPECIFIED).Status)
	})
}

// laggingHost refuses every operation until a read has made it wait for the fixture's height.
type laggingHost struct {
	stubNode
	isDisconnected bool
	isCurrent      atomic.Bool
}

func (n *laggingHost) GetChannels(ctx context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	if request.Options.GetMinBatchHeight() >= n.fixture.height.Load() {
		if n.isDisconnected {
			return nil, newStatus(cairnv1.ErrorReason_ERROR_REASON_NOT_READY)
		}
		n.isCurrent.Store(true)
	}
	return n.stubNode.GetChannels(ctx, request)
}

func (n *laggingHost) Submit(context.Context, *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	answer := newRefusal(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT)
	if n.isCurrent.Load() {
		answer = sentAnswer
	}
	return &cairnv1.SubmitResponse{Results: []*cairnv1.SubmitResult{answer.result}}, nil
}

func TestForwarderRechecksTheRefusalOfItsOwnHost(t *testing.T) {
	for name, isDisconnected := range map[string]bool{"the host catches up": false, "the host is disconnected": true} {
		t.Run(name, func(t *testing.T) {
			f := newForwardingFixture(4)
			host := &laggingHost{stubNode: stubNode{fixture: f}, isDisconnected: isDisconnected}
			f.addMembers(t, &submitStub{stubNode: host.stubNode, answers: []submitAnswer{sentAnswer}})
			f.addNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, host)
			_, service := f.startForwarder(t, forwarderSigner)
			result := submitTransfer(t, service)
			require.Equal(t, cairnv1.Status_STATUS_SENT, result.Status, "%v", result)
		})
	}
}

// creditStub reports every operation as sent, and answers every credit query with result.
type creditStub struct {
	*submitStub
	result *cairnv1.CreditResult
}

func (n creditStub) WaitCredits(context.Context, *cairnv1.WaitCreditsRequest) (*cairnv1.WaitCreditsResponse, error) {
	return &cairnv1.WaitCreditsResponse{Results: []*cairnv1.CreditResult{n.result}}, nil
}

func TestWaitForCreditsStaysWithinTheValidatorOnRequest(t *testing.T) {
	for name, own := range map[string]*cairnv1.CreditResult{
		"the validator's node fails":        {Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "restoring")},
		"the validator's node asks another": {Status: cairnv1.Status_STATUS_CREDITED, Indirect: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForwardingFixture(4)
			sender := &submitStub{stubNode: stubNode{fixture: f}, answers: []submitAnswer{sentAnswer}}
			f.addMembers(t, creditStub{sender, &cairnv1.CreditResult{Status: cairnv1.Status_STATUS_CREDITED}})
			f.addNode(t, nodepool.Node{Key: forwarderSigner.PublicKey()}, creditStub{sender, own})
			_, service := f.startForwarder(t, forwarderSigner)
			response, err := service.Submit(t.Context(), &cairnv1.SubmitRequest{
				Submissions: []*cairnv1.Submission{{EncodedOperation: codec.Encode(newTransfer(time.Now(), 1)), Wait: cairnv1.Wait_WAIT_CREDITED}},
				Routing:     cairnv1.Routing_ROUTING_VALIDATOR,
			})
			require.NoError(t, err)
			require.Equal(t, cairnv1.Status_STATUS_SENT, response.Results[0].Status)
			require.True(t, response.Results[0].Error.GetRetryable())
		})
	}
}
