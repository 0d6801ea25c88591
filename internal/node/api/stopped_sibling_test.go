package api

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// recordRefuser counts the calls of GetRecord, and fails them with reason.
type recordRefuser struct {
	stubNode
	reason    cairnv1.ErrorReason
	callCount atomic.Int64
}

func (n *recordRefuser) GetRecord(context.Context, *cairnv1.GetRecordRequest) (*cairnv1.GetRecordResponse, error) {
	n.callCount.Add(1)
	return nil, cairnv1.NewError(n.reason, "scripted").BuildStatus()
}

// This test is expected to fail: it passes while the bug shows. See journal/bug-sibling-forwards-for-a-stopped-chain.md.
func TestKnownBugNodeForwardsAReadOfAChainThatItsValidatorsHostHasStopped(t *testing.T) {
	f := newForwardingFixture(4)
	host := &recordRefuser{stubNode: stubNode{fixture: f}, reason: cairnv1.ErrorReason_ERROR_REASON_STOPPED}
	others := &recordRefuser{stubNode: stubNode{fixture: f}, reason: cairnv1.ErrorReason_ERROR_REASON_OVERLOADED}
	f.addNode(t, nodepool.Node{Key: f.committee.Members[0].PublicKey()}, host)
	for _, member := range f.committee.Members[1:] {
		f.addNode(t, nodepool.Node{Key: member.PublicKey()}, others)
	}
	_, service := f.startForwarder(t, f.committee.Members[0])

	_, err := service.GetRecord(t.Context(), &cairnv1.GetRecordRequest{Chain: uint64(payerID), Key: []byte("key")})

	require.Error(t, err)
	require.Positive(t, host.callCount.Load())
	require.Positive(t, others.callCount.Load(), "the bug is fixed: require the host's refusal instead")
}
