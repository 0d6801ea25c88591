package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// laggingRelayNode is at batch 5, and applies batch 6, in which the relay forwards the leg, only if a read requires it.
type laggingRelayNode struct {
	scriptedNode
	relay     ChainID
	partition PartitionID
}

func (*laggingRelayNode) GetPosition(_ context.Context, request *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	return &cairnv1.GetPositionResponse{Position: &cairnv1.Position{BatchHeight: max(5, request.Options.MinBatchHeight)}}, nil
}

func (n *laggingRelayNode) GetPayment(_ context.Context, request *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	status := cairnv1.Status_STATUS_SENT
	if request.MinBatchHeights[n.partition] >= 6 {
		status = cairnv1.Status_STATUS_CREDITED
	}
	leg := &cairnv1.PaymentLeg{Recipient: 2, Via: new(uint64(n.relay)), Status: status}
	return &cairnv1.GetPaymentResponse{Payment: &cairnv1.Payment{Sender: 1, Status: status, Legs: []*cairnv1.PaymentLeg{leg}}}, nil
}

func TestReadsIncludeTheRelayOfACreditedPayment(t *testing.T) {
	node := &laggingRelayNode{scriptedNode: scriptedNode{answer: answerSent, creditStatus: cairnv1.Status_STATUS_CREDITED}, relay: 3}
	config := newScriptedConfig(t, node)
	addScriptedMember(t, &config, node)
	network := config.Genesis.Network()
	for network.PartitionOf(node.relay) == network.PartitionOf(1) || network.PartitionOf(node.relay) == network.PartitionOf(2) {
		node.relay++
	}
	node.partition = network.PartitionOf(node.relay)
	transfer := NewTransfer(1, Leg{Recipient: 2, Amount: 1, HasVia: true, Via: node.relay})
	payer, reader := newTestClient(t, config), newTestClient(t, config)
	for _, c := range []*Client{payer, reader} {
		result, err := c.Submit(t.Context(), transfer, SubmitOptions{Wait: WaitCredited})
		require.NoError(t, err)
		require.Equal(t, StatusCredited, result.Status)
	}
	found, err := payer.GetPayment(t.Context(), 1, transfer.ID)
	require.NoError(t, err)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, found.Payment.Status)
	height, err := reader.GetBatchHeight(t.Context(), node.partition, ReadOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 6, height)
}

// unreadyNode is drained or, with isStale, stale. So it answers only with allow_stale.
type unreadyNode struct {
	scriptedNode
	isStale bool
}

func (n *unreadyNode) GetPosition(_ context.Context, request *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	if !request.Options.AllowStale {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "scripted").BuildStatus()
	}
	return &cairnv1.GetPositionResponse{Position: &cairnv1.Position{BatchHeight: 7, Stale: n.isStale}}, nil
}

func TestSurveyCountsADrainedMemberButNoStaleOne(t *testing.T) {
	for _, isStale := range []bool{false, true} {
		config := newScriptedConfig(t, &laggingRelayNode{})
		addScriptedMember(t, &config, &unreadyNode{isStale: isStale})
		config.DisableDiscovery = false
		height, err := newTestClient(t, config).runSurvey(t.Context(), 0)
		if isStale {
			require.ErrorContains(t, err, "2 members reported their height")
		} else {
			require.NoError(t, err)
			require.EqualValues(t, 8, height)
		}
	}
}

func TestSurveyCountsNoUnattestedHeight(t *testing.T) {
	for _, version := range []uint32{protocol.Version2, protocol.Version3} {
		for _, isImpostor := range []bool{false, true} {
			node := &certifiedNode{}
			config := newScriptedConfig(t, node)
			addScriptedMember(t, &config, node)
			config.TrustNodes, config.DisableDiscovery = false, false
			config.Genesis.Committee.ProtocolVersion = version
			if isImpostor {
				config.Nodes[1].Key, config.Nodes[2].Key = config.Nodes[2].Key, config.Nodes[1].Key
			}
			node.certifyBatches(config.Genesis, protocol.NewTimestamp(time.Now()))
			_, err := newTestClient(t, config).runSurvey(t.Context(), config.Genesis.Network().PartitionOf(1))
			require.Equal(t, isImpostor, err != nil, "version %d: %v", version, err)
		}
	}
}
