package catchup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestRetiredCommitteeCannotAuthenticateBatchOfLaterEpoch(t *testing.T) {
	retired := protocoltest.NewCommittee(4, 1)
	current, change := retired.ProposeSuccessor()
	config := &Config{Verifier: retired.NewVerifier(t)}
	require.NoError(t, config.Verifier.AddEpochChange(retired.CertifyChange(change, protocol.ResultApplied)))

	parent := current.CertifyBatch(protocol.Header{Height: 10, ReplayFrom: 1}, &protocol.Body{})
	verifyWithChild := func(signers *protocoltest.Committee) error {
		child := signers.CertifyBatch(protocol.Header{Height: 11, ReplayFrom: 1, Parent: parent.Certificate.Header.ComputeHash()}, &protocol.Body{})
		_, err := config.VerifyResponse(&Response{From: 10, Batches: []Batch{
			{codec.Encode(parent.Certificate), parent.Summary.Encoded}, {codec.Encode(child.Certificate), child.Summary.Encoded},
		}}, HeaderChain{}, nil)
		return err
	}
	require.NoError(t, verifyWithChild(current))
	require.ErrorIs(t, verifyWithChild(retired), protocol.ErrInvalidCertificate)
}

func TestEveryFetchedBatchOutsideTheTailNeedsItsOwnVotes(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	config := &Config{Verifier: committee.NewVerifier(t)}
	var pivot *protocol.Header
	verifyAltered := func(alteredHeight protocol.BatchHeight, alter func(*protocol.Certificate)) error {
		response, header := &Response{From: 10}, protocol.Header{Height: 10, ReplayFrom: 1}
		for ; header.Height <= 13; header.Height++ {
			if header.Height == 12 {
				header.Timestamp = header.Timestamp.Add(committee.Network.SavepointInterval)
			}
			batch := committee.CertifyBatch(header, &protocol.Body{})
			if header.Height == alteredHeight {
				alter(batch.Certificate)
			}
			header.Parent = batch.Certificate.Header.ComputeHash()
			response.Batches = append(response.Batches, Batch{codec.Encode(batch.Certificate), batch.Summary.Encoded})
		}
		_, err := config.VerifyResponse(response, HeaderChain{}, pivot)
		return err
	}
	removeVotes := func(certificate *protocol.Certificate) { certificate.Votes = nil }
	forgeVote := func(certificate *protocol.Certificate) {
		certificate.Votes[1].Signature = certificate.Votes[0].Signature
	}
	for _, config.Archive = range []bool{true, false} {
		require.NoError(t, verifyAltered(0, nil))
		for height := protocol.BatchHeight(10); height <= 13; height++ {
			require.ErrorIs(t, verifyAltered(height, removeVotes), protocol.ErrInvalidCertificate, height)
			require.ErrorIs(t, verifyAltered(height, forgeVote), protocol.ErrInvalidCertificate, height)
		}
	}

	pivot = &protocol.Header{Height: 12}
	require.NoError(t, verifyAltered(11, forgeVote), "the caller verifies the votes of the tail")
	require.ErrorIs(t, verifyAltered(12, forgeVote), protocol.ErrInvalidCertificate)
	pivot.Height = 20
	require.ErrorIs(t, verifyAltered(13, forgeVote), protocol.ErrInvalidCertificate, "the last batch authenticates the others")
	pivot.Epoch = 1
	require.ErrorIs(t, verifyAltered(11, forgeVote), protocol.ErrInvalidCertificate)
}
