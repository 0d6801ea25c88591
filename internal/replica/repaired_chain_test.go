package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
	"github.com/corvane-pay/cairn/internal/storage"
)

// The leader and one follower accept any signature, and another is paused. So the vote of the repaired node decides.
func TestChainThatIsRepairedBeforeTheVoteNeedsValidSignatures(t *testing.T) {
	t.Parallel()
	skipUnlessVersion(t, protocol.Version3) // See TestVersion4ExecutesAChainThatIsRepairedBeforeTheVote.
	for name, isForged := range map[string]bool{"valid": false, "forged": true} {
		t.Run(name, func(t *testing.T) {
			const payer protocol.ChainID = 1
			c := launchCluster(t, func(config *Config) { config.Options.Consensus.RoundTimeout = 10 * time.Second }, withLeaderTerm(time.Hour))
			c.RunFor(5 * time.Second)
			leader, voter := c.findLeaderAndVoter()
			others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return n == leader || n == voter })
			sender := &snapshotFilter{voter, true}
			c.configure = func(config *Config) { config.Sender, config.Options.Consensus.RoundTimeout = sender, 10*time.Second }
			voter.restartProcess()
			c.waitUntilReady()

			entry, _, err := voter.getLedger().FindManifestEntry(payer)
			require.NoError(t, err)
			store := voter.config.Store
			require.NoError(t, store.Import([]storage.Item{{Key: store.LocateHead(payer, entry.BatchHeight), Data: []byte("damaged")}}))
			require.NoError(t, voter.ScrubChains(func(int) error { return nil }))
			c.waitUntil("refused chain", func() bool { return !voter.ledger.IsRunning(payer) })

			// A sibling's report suspends the votes, but not the validation.
			siblings := &voter.recovery.siblings
			siblings.reports = append(siblings.reports, receivedSiblingReport{siblingReport{state: recovery.StateRefused}, c.Now()})
			voter.recovery.tips.siblings = append(voter.recovery.tips.siblings, siblingTip{})
			voter.recovery.updateDecision()
			transfer := c.newTransfer(payer, 2, 0)
			if isForged {
				transfer.Signature[0]++
			}
			var results map[int]Result
			for _, n := range []*testNode{others[0], leader} {
				n.config.AdmitsForgeries = func() bool { return true }
				results = n.startOperations(transfer)
			}
			others[1].loop.Pause()
			c.waitUntil("validated proposal that excludes the chain", func() bool {
				hash, isPending := voter.machine.FindPendingVote()
				return isPending && slices.Contains(voter.ledger.ListExcluded(voter.candidates.byHash[hash].execution, func([]engine.Request) bool { return false }), payer)
			})
			height := voter.ledger.NextHeight()
			sender.isDropping = false
			c.waitUntil("repaired chain", func() bool { return voter.ledger.IsRunning(payer) })
			require.Zero(t, voter.machine.Status().Position.Round)
			siblings.reports = siblings.reports[:1]
			voter.recovery.updateDecision()

			c.RunFor(time.Second)
			if isForged {
				require.Equal(t, height, leader.ledger.NextHeight(), "a forged payment was certified")
			} else {
				require.Len(t, results, 1)
				require.NoError(t, results[0].Err)
			}
		})
	}
}
