package catchup

import (
	"testing"
	"time"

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

	unsigned := current.CertifyBatch(protocol.Header{Height: 10, ReplayFrom: 1}, &protocol.Body{})
	unsigned.Certificate.Votes = nil
	verifyWithChild := func(signers *protocoltest.Committee) error {
		child := signers.CertifyBatch(protocol.Header{Height: 11, ReplayFrom: 1, Parent: unsigned.Certificate.Header.ComputeHash()}, &protocol.Body{})
		_, err := config.VerifyResponse(&Response{From: 10, Batches: []Batch{
			{codec.Encode(unsigned.Certificate), unsigned.Summary.Encoded}, {codec.Encode(child.Certificate), child.Summary.Encoded},
		}}, nil, HeaderChain{})
		return err
	}
	require.NoError(t, verifyWithChild(current))
	require.ErrorIs(t, verifyWithChild(retired), protocol.ErrInvalidCertificate)
}

func TestFetchedSavepointNeedsItsOwnVotes(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	config := &Config{Verifier: committee.NewVerifier(t)}
	verifyWithoutVotes := func(age time.Duration) error {
		tip := &protocol.Certificate{}
		header := protocol.Header{Height: 10, ReplayFrom: 1, Timestamp: tip.Header.Timestamp.Add(age)}
		unsigned := committee.CertifyBatch(header, &protocol.Body{})
		unsigned.Certificate.Votes, header.Height, header.Parent = nil, 11, unsigned.Certificate.Header.ComputeHash()
		child := committee.CertifyBatch(header, &protocol.Body{})
		_, err := config.VerifyResponse(&Response{From: 10, Batches: []Batch{
			{codec.Encode(unsigned.Certificate), unsigned.Summary.Encoded}, {codec.Encode(child.Certificate), child.Summary.Encoded},
		}}, tip, HeaderChain{})
		return err
	}
	require.NoError(t, verifyWithoutVotes(time.Millisecond))
	require.ErrorIs(t, verifyWithoutVotes(committee.Network.SavepointInterval), protocol.ErrInvalidCertificate)
}
