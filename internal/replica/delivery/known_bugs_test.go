package delivery_test

// The tests of this file are expected to fail: each passes while its bug shows, and names its journal entry.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// See journal/bug-new-trust-root-delays-delivery.md.
func TestKnownBugNewTrustRootDelaysPaymentsOfThePreviousEpoch(t *testing.T) {
	for name, hasNewRoot := range map[string]bool{"new trust root": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.destination.isIsolated = true
			c.submitPayment()
			c.RunFor(time.Second)
			next, change := c.committee.ProposeSuccessor()
			proof := c.committee.CertifyChange(change, protocol.ResultApplied)
			require.NoError(t, c.verifier.AddEpochChange(proof))
			c.source.certifyBatch(proof)
			c.destination.certifyBatch(proof)
			c.committee = next
			for index, member := range next.Record.Members {
				c.keys[index] = member.Key
			}
			c.source.certifyBatch(nil)
			c.destination.certifyBatch(nil)
			if hasNewRoot {
				var err error
				c.verifier, err = protocol.NewVerifier(next.Genesis, c.verifier.Scheme(), &next.Record)
				require.NoError(t, err)
			}
			c.source.restartServices()
			c.destination.restartServices()

			c.destination.isIsolated = false
			c.RunFor(withRetries)

			require.Equal(t, hasNewRoot, c.destination.countCredits() == 0, "the bug is fixed: require the credit before the sender's checkpoint")
			c.source.isCheckpointDue = true
			c.requireDelivered(1, withRetries)
		})
	}
}

// Transfers that were admitted together wait in the mempool, and each executes when the relay's
// ack has emptied its payer's outbox. See journal/bug-placeholder-quota-bypassed-through-relay.md.
func TestKnownBugTransfersAdmittedTogetherPassARelaysPlaceholderLimit(t *testing.T) {
	const transferCount = 3
	c := newClusterWithDistinctLeaders(t)
	payer, relay := c.source.addChains(1)[0], c.destination.addChains(1)[0]
	c.destination.recordCheckpoint(chain.NewGenesis(chain.Account{ID: relay, Owner: protocol.PublicKey{1}, Kind: protocol.ChainRelay}, merkle.Ref{}, nil))
	for range transferCount {
		c.source.submitRelayedTransfer(payer, relay, 0, protocol.MaxLegs)
		legs := c.source.requests[payer][0].Operation.Legs
		for index := 0; index < len(legs); {
			if c.source.lastChain++; c.committee.Network.PartitionOf(c.source.lastChain) == c.source.id {
				// No refund arrives from a stopped chain, as from a partition without a quorum.
				legs[index].Recipient, c.source.stoppedChains[c.source.lastChain] = c.source.lastChain, true
				index++
			}
		}
		c.RunFor(batchInterval)
		c.RunUntil(withRetries, func() bool { return c.source.chains[payer].OutboxCount() == 0 })
	}

	require.EqualValues(t, transferCount*protocol.MaxLegs, c.destination.chains[relay].OutboxCount(),
		"the bug is fixed: require that one payer has at most about MaxLegs credits in flight to unopened chains")
}
