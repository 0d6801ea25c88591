package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestParentHashesAuthenticateOnlyTheAncestorsOfTheAnchor(t *testing.T) {
	retired := protocoltest.NewCommittee(4, 1)
	current, _ := retired.ProposeSuccessor()
	verifier, err := protocol.NewVerifier(retired.Genesis, retired.NewVerifier(t).Scheme(), &current.Record)
	require.NoError(t, err)
	certifyBatch := func(parent protocol.Hash) (*protocol.Header, []Batch) {
		batch := retired.CertifyBatch(protocol.Header{Height: 10, ReplayFrom: 1, Parent: parent}, &protocol.Body{})
		return &batch.Certificate.Header, []Batch{{codec.Encode(batch.Certificate), batch.Summary.Encoded}}
	}
	header, authentic := certifyBatch(protocol.Hash{1})
	forgedHeader, forged := certifyBatch(protocol.Hash{2})
	anchor := current.CertifyBatch(protocol.Header{Height: 11, ReplayFrom: 1, Parent: header.ComputeHash()}, &protocol.Body{}).Certificate
	fetcher := NewAncestryFetcher(&Config{Verifier: verifier})
	verifyBatches := func(batches []Batch) error {
		_, err := fetcher.config.VerifyResponse(&Response{From: 10, Batches: batches}, fetcher.HeaderChain, nil)
		return err
	}
	fetcher.SetAnchor(&anchor.Header)
	require.ErrorIs(t, verifyBatches(authentic), ErrBeforeTrustRoot)

	fetcher.HandleResponse(protocol.PublicKey{1}, 11, []Batch{forged[0], {Certificate: codec.Encode(anchor)}}, time.Time{})

	require.False(t, fetcher.HasHeight(9))
	require.False(t, fetcher.ContainsHeader(forgedHeader))
	require.ErrorIs(t, verifyBatches(forged), protocol.ErrInvalidCertificate)
	require.NoError(t, verifyBatches(authentic))
}
