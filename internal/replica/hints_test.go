package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// hintCounter counts the checks by the number of their hints, and requires each hint to be right.
type hintCounter struct {
	protocol.Scheme
	t      *testing.T
	counts [3]int
}

func (c *hintCounter) VerifyBatch(checks []protocol.SignatureCheck) (bool, []bool) {
	for _, check := range checks {
		commitmentHint, keyHint := check.Signature.ComputeCommitmentHint(), check.Key.ComputeHint()
		require.True(c.t, slices.Equal(slices.Concat(commitmentHint[:], keyHint[:])[:len(check.Hints)], check.Hints))
		c.counts[len(check.Hints)/protocol.HintBytes]++
	}
	return c.Scheme.VerifyBatch(checks)
}

func TestVersion4VoterGetsHintsForEveryVoteAndOwnerSignature(t *testing.T) {
	counters := map[protocol.PublicKey]*hintCounter{}
	c := launchCommittee(t, 7, func(config *Config) {
		config.Options.Proposals.DraftMinItems, config.Options.Proposals.ListMaxDurationPerOperation = 1, time.Minute
		counter := &hintCounter{Scheme: protocol.Ed25519, t: t}
		counters[config.Signer.PublicKey()] = counter
		var err error
		config.Verifier, err = protocol.NewVerifier(config.Genesis, counter, nil)
		require.NoError(t, err)
	}, withLeaderTerm(time.Hour))
	c.RunFor(3 * time.Second)
	leader, entryNode := c.findLeaderAndVoter()
	voter := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n != leader && n != entryNode })]
	counts := &counters[voter.self].counts
	clear(counts[:])

	payContinuously(entryNode, voter, 5)

	require.Zero(t, counts[0])
	require.Positive(t, counts[1])
	require.Positive(t, counts[2])
}
