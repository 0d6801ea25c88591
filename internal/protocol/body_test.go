package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

// newPaymentBody returns a body of partition 0 with all that paymentCount
// payments add: for each a sending block, a receiving block and two acks.
func newPaymentBody(parameters *protocol.Parameters, paymentCount int) *protocol.Body {
	body := &protocol.Body{}
	for id := protocol.ChainID(100_000); len(body.Blocks) < 2*paymentCount; id++ {
		if parameters.PartitionOf(id) != 0 {
			continue
		}
		block, peer := protocol.Block{Chain: id, Height: 1000, PreviousBatch: 100_000}, id+50_000
		message := protocol.Message{Sender: id, Recipient: peer, Payer: id, Sequence: 9, Kind: protocol.MessageCredit, Amount: 1250}
		if len(body.Blocks)%2 == 0 {
			legs := []protocol.Leg{{Recipient: peer, Amount: 1250}}
			transfer := protocol.Operation{Chain: id, ID: sampleID, Kind: protocol.OperationTransfer, Legs: legs}
			block.Operations = []protocol.ExecutedOperation{{Operation: transfer, Result: protocol.ResultApplied}}
			block.Outgoing = []protocol.Message{message}
			body.IncomingAcks = append(body.IncomingAcks, protocol.Ack{Sender: id, Recipient: peer, Sequence: 8})
		} else {
			message.Sender, message.Recipient = peer, id
			block.Consumed = []protocol.Message{message}
			body.EmittedAcks = append(body.EmittedAcks, protocol.Ack{Sender: peer, Recipient: id, Sequence: 9})
		}
		body.Blocks = append(body.Blocks, block)
	}
	return body
}

func TestBundlesHoldEachMessageAndAckOnceInBodyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		network := &protocol.Network{Parameters: protocol.Parameters{PartitionCount: rapid.IntRange(1, 5).Draw(t, "partitionCount")}}
		body := newPaymentBody(&network.Parameters, rapid.IntRange(0, 2*protocol.MaxBundleItems).Draw(t, "paymentCount"))
		expected, actual := make([]protocol.Bundle, network.PartitionCount), make([]protocol.Bundle, network.PartitionCount)
		for _, block := range body.Blocks {
			for _, message := range block.Outgoing {
				group := &expected[network.PartitionOf(message.Recipient)]
				group.Messages = append(group.Messages, message)
			}
		}
		for _, ack := range body.EmittedAcks {
			group := &expected[network.PartitionOf(ack.Sender)]
			group.Acks = append(group.Acks, ack)
		}
		summary := body.Summarize(network)
		require.True(t, slices.IsSortedFunc(summary.Bundles, func(a, b protocol.Bundle) int { return int(a.Destination) - int(b.Destination) }))
		for _, bundle := range summary.Bundles {
			require.LessOrEqual(t, len(bundle.Messages)+len(bundle.Acks), protocol.MaxBundleItems)
			group := &actual[bundle.Destination]
			group.Messages, group.Acks = append(group.Messages, bundle.Messages...), append(group.Acks, bundle.Acks...)
		}
		require.Equal(t, expected, actual)

		decoded, decodedSummary, err := protocol.DecodeBody(network, 0, summary.Encoded)
		require.NoError(t, err)
		require.Equal(t, body, decoded)
		require.Equal(t, summary, decodedSummary)
	})
}

func TestDecodeBodyRejectsInvalidStructure(t *testing.T) {
	network := &protocol.Network{Parameters: protocol.Parameters{PartitionCount: 2}}
	foreign := protocol.ChainID(1 << 20)
	for network.PartitionOf(foreign) == 0 {
		foreign++
	}
	for name, alter := range map[string]func(*protocol.Body){
		"unordered blocks":     func(b *protocol.Body) { slices.Reverse(b.Blocks) },
		"repeated chain":       func(b *protocol.Body) { b.Blocks[1] = b.Blocks[0] },
		"foreign block":        func(b *protocol.Body) { b.Blocks[3].Chain = foreign },
		"checkpoint as block":  func(b *protocol.Body) { b.Blocks[0].Checkpoint = &protocol.Checkpoint{} },
		"block as checkpoint":  func(b *protocol.Body) { b.Checkpoints = b.Blocks },
		"foreign incoming ack": func(b *protocol.Body) { b.IncomingAcks[1].Sender = foreign },
		"foreign emitted ack":  func(b *protocol.Body) { b.EmittedAcks[1].Recipient = foreign },
		"repeated emitted ack": func(b *protocol.Body) { b.EmittedAcks[1] = b.EmittedAcks[0] },
	} {
		body := newPaymentBody(&network.Parameters, 2)
		alter(body)
		_, _, err := protocol.DecodeBody(network, 0, body.Summarize(network).Encoded)
		require.ErrorIs(t, err, protocol.ErrInvalidBody, name)
	}
}

func TestHeaderCommitsToBodyAndEveryBlock(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 2)
	body := newPaymentBody(&committee.Network.Parameters, 9)
	body.Checkpoints = []protocol.Block{{Chain: body.Blocks[0].Chain, Checkpoint: &protocol.Checkpoint{}}}
	batch, verifier := committee.CertifyBatch(protocol.Header{Height: 1}, body), committee.NewVerifier(t)
	require.NoError(t, batch.Summary.Check(&batch.Certificate.Header))
	for field, alter := range map[string]func(*protocol.Header){
		"body hash":     func(h *protocol.Header) { h.BodyHash[0]++ },
		"blocks root":   func(h *protocol.Header) { h.BlocksRoot[0]++ },
		"messages root": func(h *protocol.Header) { h.MessagesRoot[0]++ },
		"epoch switch":  func(h *protocol.Header) { h.SwitchesEpoch = true },
	} {
		header := batch.Certificate.Header
		alter(&header)
		require.ErrorContains(t, batch.Summary.Check(&header), field)
	}
	for index := range body.BlockCount() {
		proof := batch.ProveBlock(index)
		require.NoError(t, verifier.VerifyBlockProof(proof))
		proof.Block = body.GetBlock((index + 1) % body.BlockCount())
		require.Error(t, verifier.VerifyBlockProof(proof))
	}
}

func FuzzDecodeBody(f *testing.F) {
	committee := protocoltest.NewCommittee(1, 2)
	body := newPaymentBody(&committee.Network.Parameters, 2)
	f.Add(body.Summarize(committee.Network).Encoded)
	_, change := committee.ProposeSuccessor()
	body.EpochChange = committee.CertifyChange(change, protocol.ResultApplied)
	f.Add(body.Summarize(committee.Network).Encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, summary, err := protocol.DecodeBody(committee.Network, 0, data); err == nil {
			require.Equal(t, summary, decoded.Summarize(committee.Network))
			_, err := protocol.ScanEffects(&protocol.Header{BodyHash: summary.BodyHash}, data, func(protocol.Effect) {})
			require.NoError(t, err)
		}
	})
}
