package partition_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// listAccounts returns the first count open accounts of partition id.
func (n *testNetwork) listAccounts(id protocol.PartitionID, count int) (chains []protocol.ChainID) {
	for chain := relay + 1; len(chains) < count; chain++ {
		if n.network.PartitionOf(chain) == id {
			chains = append(chains, chain)
		}
	}
	return chains
}

// runWithout certifies batchCount batches in each partition but halted.
func (n *testNetwork) runWithout(halted protocol.PartitionID, batchCount int) {
	for range batchCount {
		n.now += 50
		for id := range protocol.PartitionID(len(n.logs)) {
			if id != halted {
				n.certifyBatch(id, 0, n.newInput(id, 0))
			}
		}
	}
}

// fillStream sends events from the relay's partition to halted, until that stream is full.
func (n *testNetwork) fillStream(halted protocol.PartitionID) {
	own := n.network.PartitionOf(relay)
	publisher := n.listAccounts(own, 1)[0]
	for _, subscriber := range n.listAccounts(halted, protocol.MaxSubscribers) {
		n.submitOperation(protocol.Operation{Chain: subscriber, Kind: protocol.OperationSubscribe, Target: publisher})
	}
	n.settlePayments()
	for state := &n.nodes[0][own].Streams().States()[halted]; state.Sent.Bytes-state.Acked.Bytes < v4.MaxStreamBytes; {
		for range 200 {
			n.submitOperation(protocol.Operation{Chain: publisher, Kind: protocol.OperationPublish, Value: make([]byte, protocol.MaxEventBytes)})
		}
		input := &partition.Input{Epoch: n.epoch, Operations: n.pending[own]}
		require.NotEmpty(n.t, n.certifyBatch(own, 0, input).Outgoing)
		n.now = n.now.Add(time.Hour) // The quota of unpaid bytes is hourly.
	}
	n.pending[own] = nil
}

func TestHaltedPartitionNeitherGrowsAFullStreamNorStopsARelay(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{partitionCount: 3, nodeCount: 1, chainCount: 400, relayCount: 1})
	own := n.network.PartitionOf(relay)
	halted, remote := (own+1)%3, (own+2)%3
	payers, haltedRecipient := n.listAccounts(remote, 3), n.listAccounts(halted, 1)[0]
	n.fillStream(halted)
	sent := n.nodes[0][own].Streams().States()[halted].Sent

	toHalted := routeThroughRelay(protocol.Leg{Recipient: haltedRecipient, Amount: 1})
	local := n.submitTransfer(n.listAccounts(own, 1)[0], toHalted...)
	n.submitTransfer(payers[0], toHalted...)
	n.certifyBatch(remote, 0, &partition.Input{Epoch: n.epoch, Operations: n.pending[remote]}) // It has no ack that lists the full stream.
	n.runWithout(halted, 2)
	oldest, found, err := n.nodes[0][own].Inbox().FindOldest(relay, nil)
	require.NoError(t, err)
	require.True(t, found)
	isHeld := n.nodes[0][own].NewHoldFilter(relay)
	require.True(t, isHeld(&oldest.Message))
	oldest.FinalRecipient = payers[2]
	require.False(t, isHeld(&oldest.Message))
	informed := n.submitTransfer(payers[0], toHalted...)
	n.submitTransfer(payers[1], routeThroughRelay(protocol.Leg{Recipient: payers[2], Amount: 1})...)
	n.runWithout(halted, 4)

	require.Equal(t, sent, n.nodes[0][own].Streams().States()[halted].Sent, "a forward grows the full stream")
	require.EqualValues(t, initialBalance+1, n.getBalance(payers[2]), "the waiting forward blocks another payer")
	require.Equal(t, partition.OperationPending, n.getOperationStatus(local), "the payer's partition knows that the stream is full")
	require.Equal(t, partition.OperationPending, n.getOperationStatus(informed), "another partition fills the inbox of the relay")
	require.Equal(t, []protocol.PartitionID{halted}, n.copyReplica(n.nodes[0][own], restoreOptions{}).Congestion().FullStreams)
	n.settlePayments()
	require.EqualValues(t, initialBalance+3, n.getBalance(haltedRecipient))
}

func TestInputThatWaitsForRoomDelaysOnlyItsSender(t *testing.T) {
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 1, chainCount: 6, relayCount: 1})
	n.subscribeToRelay(2)
	n.submitTransfer(3, append(routeThroughRelay(newLegs(1, 6, 1)...), protocol.Leg{Recipient: relay, Amount: 10})...)
	n.submitTransfer(4, protocol.Leg{Recipient: relay, Amount: 100})
	n.runRound(nil)
	for range 2 { // The messages first arrive, and then come from the inbox.
		n.runRound(func(_ protocol.PartitionID, input *partition.Input) { input.StreamRoom = []int{0} })
		require.EqualValues(t, initialBalance+100, n.getBalance(relay))
	}
	n.settlePayments()
}

func TestOldestParkedMessageAndTheNextOfTheRotationNeedNoRoom(t *testing.T) {
	const oldestPayer = 5
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 2, chainCount: 6, relayCount: 1})
	n.subscribeToRelay(6)
	withoutRoom := func(_ protocol.PartitionID, input *partition.Input) { input.StreamRoom = []int{0} }
	for _, payer := range []protocol.ChainID{oldestPayer, 2, 3, 4} {
		n.submitTransfer(payer, routeThroughRelay(newLegs(3, 6, 1)...)...)
		n.runRound(func(_ protocol.PartitionID, input *partition.Input) {
			input.Skip = func(chain protocol.ChainID) bool { return chain == relay }
		})
	}
	n.runRound(withoutRoom)
	for _, expected := range [][]protocol.ChainID{{oldestPayer, 2}, {oldestPayer, 3}, {oldestPayer, 4}} {
		input := n.newInput(0, 0)
		input.StreamRoom, input.ServesOldest = []int{0}, true
		var senders []protocol.ChainID
		for _, consumed := range getBlock(&n.certifyBatch(0, 0, input).Body, relay).Consumed {
			senders = append(senders, consumed.Sender)
		}
		require.Equal(t, expected, senders)
	}
	n.settlePayments()
}

func TestPayrollsThatWaitForRoomDisplaceNoPayment(t *testing.T) {
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 1, chainCount: 4})
	n.submitTransfer(1, newLegs(1000, 4, 1)...)
	payment := n.submitTransfer(2, newLegs(1, 3, 1)...)
	n.runRound(func(_ protocol.PartitionID, input *partition.Input) {
		input.StreamRoom, input.Limits.Bytes = []int{0}, 4096
	})
	require.Equal(t, partition.OperationExecuted, n.getOperationStatus(payment))
}

// Every joiner runs the same code, so a bug in the rebuild gives a quorum the same gap. A refused chain does not show whose messages that lacks.
func TestRecordThatLacksAMessageIsNeitherProposedNorSigned(t *testing.T) {
	for name, hasRefusedChain := range map[string]bool{"alone": false, "beside a refused chain": true} {
		t.Run(name, func(t *testing.T) {
			n, merchant := checkpointUndeliveredPayments(t)
			options := restoreOptions{alterSnapshot: func(snapshot *v4.Snapshot) {
				if snapshot.Chain == merchant {
					snapshot.Unfinished = slices.Delete(snapshot.Unfinished, 1234, 1235)
				}
			}}
			if hasRefusedChain {
				options.refused = []protocol.ChainID{n.findOtherAccount(merchant)}
			}
			joiner := n.copyReplica(n.getReplica(0, merchant), options)
			n.now = n.now.Add(n.network.CheckpointInterval)
			payment := n.submitTransfer(merchant, newLegs(1, 100, 1)...)
			proposed := n.buildBatch(joiner, &partition.Input{Epoch: n.epoch, Operations: n.pending[joiner.config.Partition]})
			complete := n.getReplica(0, merchant)
			require.NoError(t, complete.Execute(&complete.execution, proposed.decodeProposal(t, n, &complete.batch)))
			require.Equal(t, payment.ID, getBlock(&complete.batch.Body, merchant).Operations[0].Operation.ID)

			// A faulty leader states the record that the joiner has.
			getBlock(&complete.batch.Body, merchant).Checkpoint = v4.CheckpointFlag
			excluded, err := joiner.ListExcludedOfDerivedBatch(&proposed.header, n.epoch, &complete.batch.Body)
			require.NoError(t, err)
			require.Equal(t, []protocol.ChainID{merchant}, excluded)
		})
	}
}

// findOtherAccount returns another account of the partition of chain.
func (n *testNetwork) findOtherAccount(chain protocol.ChainID) protocol.ChainID {
	return slices.DeleteFunc(n.listAccounts(n.network.PartitionOf(chain), 2), func(other protocol.ChainID) bool { return other == chain })[0]
}

func TestRefusedChainDelaysTheCheckpointsOfOthersOnlyUntilItsMessagesAreFetched(t *testing.T) {
	n, merchant := checkpointUndeliveredPayments(t)
	id, other := n.network.PartitionOf(merchant), n.findOtherAccount(merchant)
	complete := n.nodes[0][id]
	joiner := n.copyReplica(complete, restoreOptions{refused: []protocol.ChainID{merchant}})
	n.nodes[1][id] = joiner
	input := &partition.Input{Epoch: n.epoch, Checkpoints: []protocol.ChainID{other}}
	require.Empty(t, n.certifyBatch(id, 1, input).Blocks)

	for destination := range protocol.PartitionID(n.network.PartitionCount) {
		for request, found := joiner.Streams().BuildRepairRequest(destination); found; request, found = joiner.Streams().BuildRepairRequest(destination) {
			hasProgressed, err := joiner.Streams().ApplyRepair(complete.Streams().BuildRepair(&request))
			require.NoError(t, err)
			require.True(t, hasProgressed)
		}
	}
	require.Error(t, joiner.CheckAvailable(merchant))
	require.True(t, getBlock(&n.certifyBatch(id, 1, input).Body, other).IsCheckpoint())
	require.Empty(t, joiner.execution.ListExcluded())
}
