package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestScanVisitsEachIncomingAckAndBlockInOrder(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	body := newPaymentBody(&committee.Network.Parameters, 2)
	body.Checkpoints = []protocol.Block{{Chain: body.Blocks[0].Chain, Checkpoint: &protocol.Checkpoint{}}}
	for _, operation := range newSampleOperations() {
		body.Blocks[0].Operations = append(body.Blocks[0].Operations, protocol.ExecutedOperation{Operation: *operation, Result: protocol.ResultApplied})
	}
	type item struct {
		chain   protocol.ChainID
		isAck   bool
		encoded []byte
	}
	var expected, visited []item
	for _, ack := range body.IncomingAcks {
		expected = append(expected, item{ack.Sender, true, codec.Encode(&ack)})
	}
	for index := range body.BlockCount() {
		expected = append(expected, item{body.GetBlock(index).Chain, false, codec.Encode(body.GetBlock(index))})
	}
	summary := body.Summarize(committee.Network)
	concernsCommittee, err := protocol.ScanEffects(&protocol.Header{BodyHash: summary.BodyHash}, summary.Encoded, func(effect protocol.Effect) {
		visited = append(visited, item{effect.Chain, effect.IsAck, summary.Encoded[effect.Start:effect.End]})
	})
	require.NoError(t, err)
	require.False(t, concernsCommittee)
	require.Equal(t, expected, visited)

	_, err = protocol.ScanEffects(&protocol.Header{}, summary.Encoded, func(protocol.Effect) {})
	require.ErrorIs(t, err, protocol.ErrInvalidBody)
	truncated := summary.Encoded[:len(summary.Encoded)/2]
	_, err = protocol.ScanEffects(&protocol.Header{BodyHash: protocol.ComputeBodyHash(truncated)}, truncated, func(protocol.Effect) {})
	require.ErrorIs(t, err, protocol.ErrInvalidBody)
}

func TestScanReportsBodiesThatConcernTheCommittee(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	_, change := committee.ProposeSuccessor()
	for _, body := range []protocol.Body{
		{Blocks: []protocol.Block{{Chain: protocol.AdminChain}}},
		{EpochChange: committee.CertifyChange(change, protocol.ResultApplied)},
	} {
		summary := body.Summarize(committee.Network)
		concernsCommittee, err := protocol.ScanEffects(&protocol.Header{BodyHash: summary.BodyHash}, summary.Encoded, func(protocol.Effect) {})
		require.NoError(t, err)
		require.True(t, concernsCommittee)
	}
}
