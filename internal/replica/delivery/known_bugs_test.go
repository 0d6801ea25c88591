package delivery_test

// The tests of this file are expected to fail: each passes while its bug shows, and names its journal entry.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// See journal/bugs/new-trust-root-delays-delivery.md.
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
