package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// newNetworkWithTail returns a network whose savepoint lacks a payment from chain 0 to chain 1.
func newNetworkWithTail(t *testing.T) *testNetwork {
	n := newTestNetwork(t, 2, DefaultOptions())
	n.submitPayment(0, 1)
	n.certifyBatches(3)
	return n
}

func TestReplayRestoresTheCheckpointSchedule(t *testing.T) {
	for _, cacheBytes := range []int{0, 1 << 30} {
		n := newNetworkWithTail(t)
		n.subject.options.CacheBytes = cacheBytes
		n.subject.reopenLedger(1)
		require.True(t, n.subject.IsReplaying())
		_, err := n.subject.Execute(&n.batches[0].Certificate.Header, n.batches[0].Body, n.batches[0].Summary)
		require.ErrorContains(t, err, "has not replayed")
		require.NoError(t, n.subject.replayToPivot())
		require.Equal(t, []protocol.ChainID{0, 1}, n.subject.ListUncovered())
		require.Equal(t, n.reference.Status().OldestUncovered, n.subject.Status().OldestUncovered)
		require.NoError(t, n.compareNodes(2*initialBalance))
	}
}

func TestReplayRebuildsOutboxesFromUnfinishedAndLaterMessages(t *testing.T) {
	n := newTestNetwork(t, 4, DefaultOptions())
	n.submitPayment(0, 1)
	n.submitPayment(0, 2)
	n.next.Checkpoints = []protocol.ChainID{0}
	n.certifyBatch(n.reference, 0, 0)
	n.next.Messages = n.next.Messages[:1]
	n.submitPayment(0, 1)
	n.submitPayment(0, 3)
	n.certifyBatch(n.reference, 0, 0)
	n.next.Messages = n.next.Messages[:1]
	n.certifyBatch(n.reference, 0, 0)
	n.certifyBatch(n.reference, 5*time.Second, 0)
	n.subject.loop.runUntilIdle()

	n.subject.reopenLedger(1)
	require.NoError(t, n.subject.replayToPivot())
	require.Equal(t, n.reference.NextHeight(), n.subject.NextHeight())
	sender, err := n.subject.ReadChain(0)
	require.NoError(t, err)
	var recipients []protocol.ChainID
	require.NoError(t, sender.IterateOutbox(0, 0, func(entry *protocol.OutboxEntry) bool {
		recipients = append(recipients, entry.Message.Recipient)
		return true
	}))
	require.Equal(t, []protocol.ChainID{2, 3}, recipients)
}

func TestAlteredTailIsRejected(t *testing.T) {
	for name, alterBodies := range map[string]func(payment, credit, ack *protocol.Body){
		"state hash":    func(_, credit, _ *protocol.Body) { credit.Blocks[0].StateHash[0]++ },
		"replay height": func(payment, _, ack *protocol.Body) { payment.Blocks, ack.IncomingAcks = nil, nil },
	} {
		n := newNetworkWithTail(t)
		alterBodies(n.batches[0].Body, n.batches[1].Body, n.batches[2].Body)
		for _, batch := range n.batches {
			batch.Summary = batch.Body.Summarize(n.verifier.Network())
			batch.Certificate.Header.BodyHash = batch.Summary.BodyHash
		}
		n.subject.reopenLedger(1)
		require.ErrorIs(t, n.subject.replayToPivot(), ErrInvalidBatch, name)
		require.True(t, n.subject.IsReplaying(), name)
	}
}

func TestReplayRefusesOnlyTheChainWithACorruptHead(t *testing.T) {
	n := newNetworkWithTail(t)
	n.subject.corruptKey(n.subject.store.LocateHead(1, 0))
	n.subject.reopenLedger(1)
	require.NoError(t, n.subject.replayToPivot())
	require.True(t, n.subject.IsRunning(0))
	_, err := n.subject.ReadChain(1)
	require.ErrorIs(t, err, ErrChainRefused)
	n.subject.loop.runUntilIdle()
	require.NoError(t, n.compareNodes(2*initialBalance))
}

func TestChainThatStopsDuringReplayGetsNoVersion(t *testing.T) {
	n := newNetworkWithTail(t)
	n.subject.reopenLedger(1)
	n.subject.loop.Post(func() {
		n.subject.states.disableChain(n.subject.cache.registerSlot(n.subject.cache.findSlot(1)), StateStopped, errWriteFailed)
	})
	require.NoError(t, n.subject.replayToPivot())
	require.True(t, n.subject.cache.slots.findSlot(1).current.IsZero())
	require.Equal(t, []protocol.ChainID{0, 1}, n.subject.ListUncovered())
}

func TestReadDuringReplayEvictsNoReplayedChain(t *testing.T) {
	n := newTestNetwork(t, 4, DefaultOptions())
	n.submitPayment(0, 1)
	n.certifyBatches(3)
	n.subject.options.CacheBytes = 0
	n.subject.reopenLedger(1)
	readChain := func(id protocol.ChainID) {
		_, err := n.subject.ReadChain(id)
		require.NoError(t, err)
	}
	readChain(0)
	n.subject.loop.Post(func() { readChain(2); readChain(3) })
	require.NoError(t, n.subject.replayToPivot())
	expected, _ := n.reference.PeekChain(0)
	actual, _ := n.subject.PeekChain(0)
	require.Equal(t, expected.Checkpoint, actual.Checkpoint)
}
