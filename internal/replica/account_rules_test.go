package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
)

func (c *testCluster) newKeyedTransfer() *protocol.Operation {
	transfer := *c.newTransfer(1, 2, 0)
	transfer.Idempotency = &protocol.Idempotency{Key: []byte("order-1"), Lifetime: time.Hour}
	return c.signOperation(transfer)
}

func TestIdempotencyKeyIsRefusedBeforeVersion4(t *testing.T) {
	skipUnlessVersion(t, protocol.Version3)
	c := launchCluster(t, nil)
	err := c.nodes[0].submitOperation(c.newKeyedTransfer()).Err
	require.ErrorIs(t, err, ErrInvalidOperation)
	require.ErrorContains(t, err, "an idempotency key needs protocol version 4")
}

func TestVersion4ReturnsTheFirstPaymentToARepeatForACongestedRecipient(t *testing.T) {
	c := launchCluster(t, nil, withLargeBalances)
	n, first := c.nodes[0], c.newKeyedTransfer()
	c.stopChain(2, c.nodes...)
	c.RunFor(3 * time.Second)
	require.NoError(t, n.submitOperation(first).Err)
	require.NoError(t, n.submitOperation(c.newPayroll(0, slices.Repeat([]protocol.ChainID{2}, v4.CongestionThreshold))).Err)
	c.waitUntil("parked messages", func() bool { return n.ledger.Status().OutboxMessages == 0 })
	require.ErrorIs(t, n.submitOperation(c.newTransfer(1, 2, 0)).Err, engine.ErrBackpressure)

	forged := c.newKeyedTransfer()
	forged.Signature[0]++
	require.ErrorIs(t, n.submitOperation(forged).Err, engine.ErrBackpressure, "only the owner may learn that the key is in use")

	expiring := *c.newKeyedTransfer()
	expiring.Idempotency, expiring.Legs[0].Recipient = &protocol.Idempotency{Key: []byte("order-2"), Lifetime: time.Millisecond}, 3
	require.NoError(t, n.submitOperation(c.signOperation(expiring)).Err)
	reused := *c.newKeyedTransfer()
	reused.Idempotency = expiring.Idempotency
	require.ErrorIs(t, n.submitOperation(c.signOperation(reused)).Err, engine.ErrBackpressure, "the key is free in the next batch")

	repeat := n.submitOperation(c.newKeyedTransfer())
	require.NoError(t, repeat.Err)
	require.Equal(t, protocol.ResultRepeated, repeat.Outcome.Result)
	require.Equal(t, first.ID, repeat.Outcome.FirstID)
}

func TestVersion4CallsAHoldEndedOnlyOnceItCannotBeCreated(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	newHold := func() *protocol.Operation {
		hold := *c.newTransfer(1, 2, 0)
		hold.Kind, hold.Owner = protocol.OperationCreateHold, ownerSigner.PublicKey()
		hold.Hold = &protocol.HoldTerms{Deadline: hold.ID.Timestamp().Add(time.Hour)}
		return c.signOperation(hold)
	}
	newVoid := func(hold *protocol.Operation) *protocol.Operation {
		return c.signOperation(protocol.Operation{Chain: 1, ID: newHold().ID, Kind: protocol.OperationVoidHold, Hold: &protocol.HoldTerms{ID: hold.ID}})
	}
	hold, unsubmitted := newHold(), newHold()
	void := newVoid(hold)
	require.ErrorIs(t, n.submitOperation(void).Err, engine.ErrUnknownHold)
	require.NoError(t, n.submitOperation(hold).Err)
	require.NoError(t, n.submitOperation(void).Err)
	require.True(t, n.submitOperation(void).Repeated)
	require.ErrorIs(t, n.submitOperation(newVoid(hold)).Err, engine.ErrHoldNotOpen)

	require.ErrorIs(t, n.submitOperation(newVoid(unsubmitted)).Err, engine.ErrUnknownHold)
	c.RunFor(c.committee.Network.OperationTTL + 5*time.Second)
	require.ErrorIs(t, n.submitOperation(newVoid(unsubmitted)).Err, engine.ErrHoldNotOpen)
}

func TestVersion4ScrubSavesDamagedIdempotencyKeysFromMemory(t *testing.T) {
	c := launchCluster(t, nil)
	n, first := c.nodes[0], c.newKeyedTransfer()
	require.NoError(t, n.submitOperation(first).Err)
	c.waitUntilSaved()
	n.damagePartitionMaps()

	require.NoError(t, n.ScrubChains(func(int) error { return nil }))

	require.NoError(t, n.submitOperation(c.newTransfer(1, 2, 0)).Err)
	c.waitUntilSaved()
	n.restartWithoutSnapshots()
	c.waitUntilReady()
	require.Equal(t, first.ID, n.submitOperation(c.newKeyedTransfer()).Outcome.FirstID)
}

// damagePartitionMaps overwrites every stored page of a network whose chains have no records.
func (n *testNode) damagePartitionMaps() {
	keys, err := n.config.Store.ListKeys()
	require.NoError(n.cluster.t, err)
	require.NotEmpty(n.cluster.t, keys)
	for _, key := range keys {
		require.NoError(n.cluster.t, n.config.Store.Import([]storage.Item{{Key: key, Data: []byte("damaged")}}))
	}
}
