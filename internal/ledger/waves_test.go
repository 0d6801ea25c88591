package ledger

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const waveChainCount = 4

func newWaveNetwork(t *testing.T) *testNetwork {
	t.Helper()
	options := DefaultOptions()
	options.CreditsInBatch = true
	return newTestNetwork(t, waveChainCount, options)
}

func (n *testNetwork) requireSettled() {
	n.certifyBatches(3)
	require.Empty(n.t, n.reference.ListSenders())
	require.NoError(n.t, n.compareNodes(waveChainCount*initialBalance))
}

func TestPaymentsAreRelayedCreditedAndAcknowledgedInOneBatch(t *testing.T) {
	n := newWaveNetwork(t)
	n.submitPayment(3, 0)
	n.submitPayment(3, 0)
	n.submitOperation(protocol.Operation{Chain: 2, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Amount: 5, HasVia: true, Via: 1}}})
	n.next.Checkpoints = []protocol.ChainID{1, 3}
	n.certifyBatch(n.subject, 0, 0)

	require.Len(t, n.batches[0].Summary.LocalMessages, 4)
	require.Empty(t, n.batches[0].Summary.Bundles)
	require.Empty(t, n.reference.ListSenders())
	recipient, err := n.reference.ReadChain(0)
	require.NoError(t, err)
	require.EqualValues(t, initialBalance+7, recipient.State().Balance)
	require.NoError(t, n.compareNodes(waveChainCount*initialBalance))
}

func TestMessageBehindAnUndeliveredOneStaysInTheOutbox(t *testing.T) {
	n := newWaveNetwork(t)
	n.submitPayment(3, 0)
	n.certifyBatch(n.reference, 0, 0)
	n.next.Messages, n.next.Checkpoints = nil, []protocol.ChainID{3}
	n.submitPayment(3, 0)
	n.submitPayment(3, 1)
	n.certifyBatch(n.subject, 0, 0)

	require.Len(t, n.batches[1].Summary.LocalMessages, 1)
	require.EqualValues(t, 2, n.batches[1].Body.Checkpoints[0].Checkpoint.Unfinished.Count)
	n.requireSettled()
}

func TestLocalAckCoversADeliveredMessageOfItsChannel(t *testing.T) {
	n := newWaveNetwork(t)
	n.submitPayment(3, 0)
	n.certifyBatch(n.reference, 0, 0)
	n.submitPayment(3, 0)
	n.certifyBatch(n.subject, 0, 0)

	require.Equal(t, []protocol.Ack{{Sender: 3, Sequence: 2}}, n.batches[1].Body.IncomingAcks)
	require.Empty(t, n.subject.ListSenders())
	require.NoError(t, n.compareNodes(waveChainCount*initialBalance))
}

func TestChainsThatPayEachOtherUseTheirOutboxes(t *testing.T) {
	n := newWaveNetwork(t)
	n.submitPayment(0, 1)
	n.submitPayment(1, 0)
	n.certifyBatch(n.subject, 0, 0)
	require.Empty(t, n.batches[0].Summary.LocalMessages)
	n.requireSettled()
}

func TestMessageToAStoppedRecipientStaysInTheOutbox(t *testing.T) {
	n := newWaveNetwork(t)
	n.subject.states.disableChain(n.subject.cache.registerSlot(n.subject.cache.findSlot(0)), StateStopped, errors.New("the disk is full"))
	n.submitPayment(3, 0)
	n.certifyBatch(n.subject, 0, 0)
	require.Equal(t, []protocol.ChainID{3}, n.subject.ListSenders())
	n.subject.restartNode(1)
	n.requireSettled()
}
