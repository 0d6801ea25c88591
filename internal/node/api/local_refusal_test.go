package api

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	requireOtherNodes(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, submitRetry(cairnv1.Routing_ROUTING_UNSPECIFIED).Error)
	t.Run("explicit routing", func(t *testing.T) {
		require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, submitRetry(cairnv1.Routing_ROUTING_LOCAL).Error.GetReason())
	})
	t.Run("no member has applied the certified batch", func(t *testing.T) {
		f.height.Store(uint64(lagging.partition.replica.Status().AppliedHeight))
		requireOtherNodes(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, submitRetry(cairnv1.Routing_ROUTING_UNSPECIFIED).Error)
	})
}
