package v3

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestBodyDescribesItsBlocks(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	newOperation := func(id protocol.ChainID, result protocol.Result) protocol.ExecutedOperation {
		return protocol.ExecutedOperation{Operation: protocol.Operation{Chain: id, Kind: protocol.OperationPublish}, Result: result}
	}
	credit := protocol.Message{Kind: protocol.MessageCredit, Recipient: 2, Payer: 9, Leg: 3, OperationID: protocol.OperationID{7}, HasFinalRecipient: true}
	refund := credit
	refund.Kind = protocol.MessageRefund
	certified := committee.CertifyBatch(protocol.Header{Height: 1}, &protocol.Body{
		IncomingAcks: make([]protocol.Ack, 4),
		Blocks: []protocol.Block{
			{Chain: 1, Operations: []protocol.ExecutedOperation{newOperation(1, protocol.ResultApplied), newOperation(1, protocol.ResultQuotaExceeded)}},
			{
				Chain: 2, Height: 5, Operations: []protocol.ExecutedOperation{newOperation(2, protocol.ResultApplied)},
				Consumed: []protocol.Message{credit}, Outgoing: []protocol.Message{refund},
			},
		},
		Checkpoints: []protocol.Block{{Chain: 1, Checkpoint: &protocol.Checkpoint{}}},
	})

	batch, err := DecodeBatch(committee.Network, 0, certified.Certificate, certified.Summary.Encoded)

	require.NoError(t, err)
	require.Equal(t, certified.Summary.Encoded, batch.Body.Encoded())
	require.Equal(t, engine.BodyCounts{Blocks: 2, Checkpoints: 1, Operations: 3, Messages: 1, Acks: 4}, batch.Body.CountItems())
	var operations, chains []any
	for operation, result := range batch.Body.IterateOperations {
		operations = append(operations, int(operation.Chain), result)
	}
	require.Equal(t, []any{1, protocol.ResultApplied, 1, protocol.ResultQuotaExceeded, 2, protocol.ResultApplied}, operations)
	for id, isCheckpoint := range batch.Body.IterateChains {
		chains = append(chains, int(id), isCheckpoint)
	}
	require.Equal(t, []any{1, false, 2, false, 1, true}, chains)
	require.Equal(t, []engine.ConsumedMessage{{Message: &credit, Chain: 2, BlockHeight: 5, IsRefunded: true}}, slices.Collect(batch.Body.IterateConsumed))
	require.Nil(t, batch.Body.ProveCommitteeChange(batch.Certificate))
}

func TestBodyProvesTheCommitteeChangeThatItApplies(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	_, change := committee.ProposeSuccessor()
	expected := committee.CertifyChange(change, protocol.ResultApplied)
	batch := WrapBatch(committee.CertifyBatch(expected.Certificate.Header, &protocol.Body{Blocks: []protocol.Block{*expected.Block}}))

	require.NoError(t, committee.NewVerifier(t).AddEpochChange(batch.Body.ProveCommitteeChange(batch.Certificate)))
}

// laterBody is the body of another implementation.
type laterBody struct{ engine.Body }

// A faulty leader chooses the version in its header, and with it the type of the body.
func TestExecutorRefusesALaterVersion(t *testing.T) {
	var executor Executor
	header := &protocol.Header{ProtocolVersion: protocol.Version3 + 1}

	_, err := executor.Execute(header, laterBody{})
	require.ErrorIs(t, err, engine.ErrInvalidBatch)
	_, err = executor.ExecuteCertified(header, laterBody{})
	require.ErrorIs(t, err, engine.ErrInvalidBatch)
	_, _, err = executor.ExecuteProposal(header, laterBody{}, nil)
	require.ErrorIs(t, err, engine.ErrInvalidBatch)
	_, err = executor.Build(engine.BuildInput{Epoch: &protocol.EpochRecord{ProtocolVersion: header.ProtocolVersion}}, header)
	require.ErrorContains(t, err, "has protocol version 4")
	_, err = engine.UnwrapBatch(&engine.Batch{Certificate: &protocol.Certificate{Header: *header}, Body: laterBody{}})
	require.ErrorIs(t, err, protocol.ErrInvalidBody)
}
