package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestStoredChangesBeforeTheTrustRootAreServed(t *testing.T) {
	f := newForwardingFixture(4)
	successor, change := f.committee.ProposeSuccessor()
	proof := f.committee.CertifyChange(change, protocol.ResultApplied)
	f.trustRoot = &successor.Record
	server, service := f.startForwarder(t, forwarderSigner)

	_, err := service.ListEpochChanges(t.Context(), &cairnv1.ListEpochChangesRequest{})
	require.ErrorContains(t, err, "lacks the committee change that ends epoch 0")

	server.config.Verifier.RetainEarlierChanges([]*protocol.EpochChange{proof})
	response, err := service.ListEpochChanges(t.Context(), &cairnv1.ListEpochChangesRequest{})
	require.NoError(t, err)
	require.Len(t, response.Changes, 1)
	require.Equal(t, codec.Encode(proof), response.Changes[0].Proof)
	earlier, err := server.loadEarlierVerifier()
	require.NoError(t, err)
	require.NoError(t, earlier.VerifyBlockProof(proof))
}

func TestEpochChangesComeWithTheResumeStatements(t *testing.T) {
	server, service := newForwardingFixture(4).startForwarder(t, forwarderSigner)
	statement := &protocol.ResumeStatement{NotBefore: 1, NotAfter: 2}
	server.config.Verifier.AcceptResumeStatement(statement)
	response, err := service.ListEpochChanges(t.Context(), &cairnv1.ListEpochChangesRequest{})
	require.NoError(t, err)
	require.Equal(t, [][]byte{codec.Encode(statement)}, response.ResumeStatements)
}
