package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestVoterSignsOnlyTheGenerationOfAnAcceptedStatement(t *testing.T) {
	verifier := protocoltest.NewCommittee(4, 1).NewVerifier(t)
	verifier.AcceptResumeStatement(&protocol.ResumeStatement{NotBefore: 100, NotAfter: 200})
	verifier.AcceptResumeStatement(&protocol.ResumeStatement{NotBefore: 1000, NotAfter: 2000, Previous: 500})
	for name, test := range map[string]struct {
		parent    protocol.Header
		timestamp protocol.Timestamp
		expected  protocol.Generation
	}{
		"before the statement":         {protocol.Header{Timestamp: 50}, 99, 0},
		"first batch":                  {protocol.Header{Timestamp: 50}, 100, 100},
		"after a leader without it":    {protocol.Header{Timestamp: 150}, 200, 100},
		"first batch after the expiry": {protocol.Header{Timestamp: 50}, 300, 100},
		"later batch after the expiry": {protocol.Header{Timestamp: 150}, 300, 0},
		"later generation":             {protocol.Header{Timestamp: 150, Generation: 120}, 160, 120},
		"unknown previous statement":   {protocol.Header{Timestamp: 900, Generation: 100}, 1500, 100},
		"previous one of an old epoch": {protocol.Header{Timestamp: 900, Generation: 500, EpochStart: 501}, 1500, 1000},
	} {
		require.Equal(t, test.expected, verifier.SelectGeneration(&test.parent, test.timestamp), name)
		for _, generation := range []protocol.Generation{0, 100, 101, 120, 500, 1000} {
			err := verifier.CheckGeneration(&test.parent, &protocol.Header{Timestamp: test.timestamp, Generation: generation})
			require.Equal(t, generation == test.expected || generation == test.parent.Generation, err == nil, "%s, generation %d", name, generation)
		}
	}
}

func TestStatementSignsAndEncodesItsPreviousGeneration(t *testing.T) {
	statement := &protocol.ResumeStatement{Batches: []protocol.KnownBatch{{Partition: 1, Height: 2, Timestamp: 3}}, NotBefore: 100, NotAfter: 200}
	firstDigest := statement.ComputeDigest(protocol.Hash{})
	statement.Previous = 50
	require.NotEqual(t, firstDigest, statement.ComputeDigest(protocol.Hash{}))
	decoded, err := codec.Decode[protocol.ResumeStatement](codec.Encode(statement))
	require.NoError(t, err)
	require.True(t, statement.HasEqualContent(decoded))
	decoded.Previous++
	require.False(t, statement.HasEqualContent(decoded))
}
