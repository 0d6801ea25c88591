package delivery_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeliveryAfterAGapWaitsForTheMissingOne(t *testing.T) {
	c := newClusterWithDistinctLeaders(t)
	payers, recipient := c.source.addChains(1), c.destination.addChains(1)[0]
	c.destination.isIsolated, c.destination.payloads = true, nil
	c.certifyPayments(1, payers, recipient)
	c.RunFor(withoutRetry)
	c.destination.isIsolated = false
	c.certifyPayments(1, payers, recipient)
	c.RunFor(2 * batchInterval)
	require.Zero(t, c.destination.countCredits())
	c.receivePayload(c.keys[1], c.keys[1], c.destination.id, c.destination.listDeliveries()[0])
	c.requireDelivered(2, withoutRetry)
}
