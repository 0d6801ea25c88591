package formats_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const firstSequence = 71

func newCredit(recipient protocol.ChainID, sequence protocol.Sequence) v4.Message {
	return v4.Message{BlockHeight: 1, Message: protocol.Message{
		Kind: protocol.MessageCredit, Sender: 9, Payer: 9, Recipient: recipient, Sequence: sequence, Amount: 5,
		OperationID: protocol.NewOperationID(time.UnixMilli(1)),
	}}
}

// certifyBatch returns a batch with a checkpoint that pays two legs, a forward with an event, a refund of the partition and an admin block.
func certifyBatch(committee *protocoltest.Committee) (*v4.Batch, *protocol.Certificate) {
	transfer := protocol.Operation{
		Chain: 1, ID: protocol.NewOperationID(time.UnixMilli(2)), Kind: protocol.OperationTransfer,
		Legs: []protocol.Leg{{Recipient: 2, Amount: 1}, {Recipient: 4, Amount: 2, HasVia: true, Via: 1}},
	}
	relayed := newCredit(3, 1)
	relayed.HasFinalRecipient, relayed.FinalRecipient = true, 2
	batch := &v4.Batch{Body: v4.Body{
		Blocks: []v4.Block{
			{Chain: 1, Height: 4, Operations: []v4.Executed{{Operation: transfer, Result: protocol.ResultApplied}}, Checkpoint: v4.CheckpointFlag},
			{Chain: 3, Height: 2, Consumed: []v4.Consumed{{Message: relayed, Action: v4.ActionForward, Subscribers: []protocol.ChainID{6}}}},
			{Chain: 8, Consumed: []v4.Consumed{{Message: newCredit(8, 2), Action: v4.ActionRefund}}},
			{Chain: protocol.AdminChain, Height: 1, Checkpoint: v4.CheckpointFlag},
		},
		Outgoing: []v4.Range{{Start: firstSequence - 1, Count: 5}},
	}}
	batch.Encode(nil)
	var payments protocol.PaymentList
	batch.ListPayments(&payments, protocol.Salt{})
	return batch, committee.CertifyHeader(protocol.Header{
		Network: committee.Network.ID, Height: 7, ProtocolVersion: protocol.Version4,
		BodyHash: batch.BodyHash, BlocksRoot: batch.BlocksRoot, PaymentsRoot: payments.ComputeRoot(),
	}, protocol.PhaseCommit)
}

func requireInBatch(t *testing.T, proof *protocol.BlockProof) {
	require.NoError(t, proof.Path.Verify(proof.Certificate.Header.BlocksRoot, []protocol.Hash{proof.Block.ComputeHash()}))
}

func TestBatchIndexAndProofShowTheSameBlocksOfVersion4(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	original, certificate := certifyBatch(committee)
	batch, err := formats.DecodeBatch(committee.Network, 0, certificate, original.Encoded)
	require.NoError(t, err)
	require.Equal(t, certificate.Header.PaymentsRoot, batch.Body.ComputePaymentsRoot(protocol.Salt{}))
	require.EqualValues(t, 2, batch.Body.Blocks[0].Checkpoint.Unfinished.Count)
	index, err := formats.NewBlockIndex(committee.Network, certificate, original.Encoded)
	require.NoError(t, err)
	require.Equal(t, []protocol.ChainID{1, 3, 8, protocol.AdminChain}, slices.Collect(index.IterateChains))
	require.Empty(t, index.ProveChainBlocks(2))

	var recipients []protocol.ChainID
	for id := range index.IterateChains {
		proofs := index.ProveChainBlocks(id)
		require.Equal(t, batch.ProveChainBlocks(id), proofs)
		requireInBatch(t, proofs[0])
		link, found := index.FindLink(id)
		require.True(t, found)
		require.Equal(t, proofs[0].Block.PreviousBatch, link.PreviousBatch)
		require.Equal(t, proofs[0].Block.Previous[:8], link.Previous[:8])
		decoded, err := formats.DecodeBlockProof(codec.Encode(proofs[0]))
		require.NoError(t, err)
		requireInBatch(t, decoded)
		for position := range proofs[0].Block.Outgoing {
			message := &proofs[0].Block.Outgoing[position]
			require.EqualValues(t, firstSequence+len(recipients), message.Sequence)
			recipients = append(recipients, message.Recipient)
			message.Sequence = 0
		}
		require.Equal(t, proofs[0].Block, decoded.Block)
	}
	require.Equal(t, []protocol.ChainID{2, 4, 2, 6, 9}, recipients)
}

func TestAlteredProofOfVersion4IsRefused(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	original, certificate := certifyBatch(committee)
	index, err := formats.NewBlockIndex(committee.Network, certificate, original.Encoded)
	require.NoError(t, err)
	for id := range index.IterateChains {
		proof := index.ProveChainBlocks(id)[0]
		encoded, start := codec.Encode(proof), len(codec.Encode(certificate))
		for offset := range encoded {
			_, err := formats.DecodeBlockProof(encoded[:offset])
			require.Error(t, err, "chain %d, %d bytes", id, offset)
		}
		for offset := start; offset < start+len(codec.Encode(proof.Block)); offset++ {
			altered := slices.Clone(encoded)
			altered[offset] ^= 1
			if decoded, err := formats.DecodeBlockProof(altered); err == nil {
				require.NotEqual(t, proof.Block.ComputeHash(), decoded.Block.ComputeHash(), "chain %d, offset %d", id, offset)
			}
		}
	}
	certificate.Header.BodyHash[0]++
	_, err = formats.DecodeBatch(committee.Network, 0, certificate, original.Encoded)
	require.ErrorIs(t, err, protocol.ErrInvalidBody)
}

func TestBlockThatWouldExpandBeyondABatchIsRefused(t *testing.T) {
	_, certificate := certifyBatch(protocoltest.NewCommittee(4, 1))
	forward := v4.Consumed{Message: newCredit(3, 1), Action: v4.ActionForward}
	forward.HasFinalRecipient = true
	for id := range protocol.ChainID(protocol.MaxSubscribers) {
		forward.Subscribers = append(forward.Subscribers, id)
	}
	block := &v4.Block{Chain: 3, Height: 1, Consumed: slices.Repeat([]v4.Consumed{forward}, v4.MaxBatchMessages/protocol.MaxSubscribers)}
	_, err := formats.DecodeBlockProof(codec.Encode(&protocol.BlockProof{Certificate: certificate, Block: &protocol.Block{Original: block}}))
	require.ErrorContains(t, err, "expected at most 262144")
}
