package cli

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// ListOutbox answers like the most outdated stale node that may. Batch 3 sends a payment.
func (n *laggingNode) ListOutbox(_ context.Context, request *cairnv1.ListOutboxRequest) (*cairnv1.ListOutboxResponse, error) {
	response := &cairnv1.ListOutboxResponse{Position: &cairnv1.Position{BatchHeight: max(1, request.Options.GetMinBatchHeight()), Stale: true}}
	if response.Position.BatchHeight >= 3 {
		response.Entries = []*cairnv1.OutboxEntry{{Message: &cairnv1.Message{Recipient: 2, Sequence: 1}}}
	}
	return response, nil
}

func TestDeliveryIsExplainedFromTheLatestStaleOutbox(t *testing.T) {
	node := &laggingNode{}
	node.height.Store(3)
	network := connectToLaggingNode(t, node)
	survey := netstatus.NewSurvey(network.Client)
	survey.Nodes = []netstatus.NodeReport{{Status: &cairnv1.NodeStatus{Partitions: []*cairnv1.PartitionStatus{{BatchHeight: 3}}}}}
	report, err := survey.ExplainDelivery(t.Context(), network.Client, 1)
	require.NoError(t, err)
	require.Equal(t, 1, report.Messages)
}
