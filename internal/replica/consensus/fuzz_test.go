package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// addMessageSeeds adds the first few messages of each kind from a random schedule.
func addMessageSeeds(f *testing.F) {
	f.Helper()
	const seedsPerKind = 8
	s, seen, counts := newSchedule(1, 4, profileMassWipe), map[string]bool{}, map[messageKind]int{}
	s.filter = func(_, _ *node, sent message) bool {
		if payload := encodeMessage(sent); !seen[string(payload)] && counts[sent.getKind()] < seedsPerKind {
			seen[string(payload)] = true
			counts[sent.getKind()]++
			f.Add(payload)
		}
		return true
	}
	require.NoError(f, s.runSchedule())
	f.Add(encodeMessage(&reportMessage{suspects: true}))
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	n, payload := c.nodes[0], encodeMessage(&fenceQuery{})
	payload[0]++
	require.ErrorIs(t, n.machine.HandleMessage(c.now, c.nodes[1].signer.PublicKey(), payload), codec.ErrMalformed)
	n.disk.votingState[0]++
	_, err := New(n.machine.config, Recovered{Tip: n.machine.tip.Certificate, VotingState: n.disk.votingState}, c.now)
	require.ErrorIs(t, err, codec.ErrMalformed)
}

func FuzzDecodeMessage(f *testing.F) {
	addMessageSeeds(f)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := decodeMessage(payload); err == nil {
			require.Equal(t, payload, encodeMessage(decoded))
		}
	})
}

// FuzzHandleMessage has one member repeat a payload to the others throughout a
// launch, which must remain safe and live.
func FuzzHandleMessage(f *testing.F) {
	addMessageSeeds(f)
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := newCluster(1, 4, 0)
		c.startStoppedNodes()
		for range 30 {
			for _, n := range c.nodes[1:] {
				c.transmitPayload(c.nodes[0], n, payload)
			}
			c.runFor(10 * time.Millisecond)
		}
		// A quorum that signed a batch that no node has is outside the fault model, but must cause no panic.
		if !hasValidCertificate(c.newVerifier(nil, 0), payload) {
			require.NoError(t, c.runUntilVoting(time.Minute))
		}
	})
}

func hasValidCertificate(verifier *protocol.Verifier, payload []byte) bool {
	decoded, _ := decodeMessage(payload)
	switch received := decoded.(type) {
	case *commitMessage:
		return received.Header.Height > 0 && verifier.VerifyCertificate(&received.Certificate) == nil
	case *fenceAnswer:
		return hasValidCertificate(verifier, encodeMessage(&commitMessage{received.certificate}))
	}
	return false
}

func FuzzDecodeVotingState(f *testing.F) {
	c := newCluster(1, 4, 0)
	c.startStoppedNodes()
	for range 30 {
		c.runFor(10 * time.Millisecond)
		f.Add(c.nodes[0].disk.votingState)
	}
	for _, optionalFields := range [][]byte{{0}, {0, 0}, {5, 0}, {5}, {0, 1}} {
		f.Add(append(codec.Encode(&votingState{}), optionalFields...))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if state, err := codec.Decode[votingState](encoded); err == nil {
			require.Equal(t, encoded, codec.Encode(state))
		}
	})
}
