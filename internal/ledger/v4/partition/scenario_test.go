package partition_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const relay protocol.ChainID = 1

func withholdMessages(_ protocol.PartitionID, input *partition.Input) { input.Arrivals = nil }

func skipChain(skipped protocol.ChainID) func(protocol.PartitionID, *partition.Input) {
	return func(_ protocol.PartitionID, input *partition.Input) {
		input.Skip = func(chain protocol.ChainID) bool { return chain == skipped }
	}
}

// newLegs returns legCount legs of amount 1, to recipientCount chains from first on.
func newLegs(legCount int, first protocol.ChainID, recipientCount int) (legs []protocol.Leg) {
	for index := range legCount {
		legs = append(legs, protocol.Leg{Recipient: first + protocol.ChainID(index%recipientCount), Amount: 1})
	}
	return legs
}

func routeThroughRelay(legs ...protocol.Leg) []protocol.Leg {
	for index := range legs {
		legs[index].HasVia, legs[index].Via = true, relay
	}
	return legs
}

func (n *testNetwork) subscribeToRelay(subscribers ...protocol.ChainID) {
	for _, subscriber := range subscribers {
		n.submitOperation(protocol.Operation{Chain: relay, Kind: protocol.OperationApproveSubscriber, Target: subscriber})
		n.submitOperation(protocol.Operation{Chain: subscriber, Kind: protocol.OperationSubscribe, Target: relay})
	}
	n.settlePayments()
}

func (n *testNetwork) getBalance(chain protocol.ChainID) protocol.Amount {
	return n.model.chains[chain].balance
}

func (n *testNetwork) getOperationStatus(operation *protocol.Operation) partition.OperationStatus {
	status, _, err := n.getReplica(0, operation.Chain).FindOperation(operation.Chain, operation.ID)
	require.NoError(n.t, err)
	return status
}

// findFirstCredit returns the first credit of an executed transfer, from its outcome, and the time at which it was sent.
func (n *testNetwork) findFirstCredit(transfer *protocol.Operation) (*protocol.Message, protocol.Timestamp) {
	status, record, err := n.getReplica(0, transfer.Chain).FindOperation(transfer.Chain, transfer.ID)
	require.NoError(n.t, err)
	require.Equal(n.t, partition.OperationExecuted, status)
	return &protocol.Message{
		Kind: protocol.MessageCredit, Sender: record.Chain, Payer: record.Payer, OperationID: record.ID,
		Recipient: record.Targets[0].Recipient, Sequence: record.Targets[0].First,
		HasFinalRecipient: transfer.Legs[0].HasVia, FinalRecipient: transfer.Legs[0].Recipient,
	}, record.Batch.Timestamp
}

// deliveryStatus is what the API's trace of a credit concludes from an engine.MessageState.
type deliveryStatus string

const (
	deliveryInStream  deliveryStatus = "in stream"
	deliveryParked    deliveryStatus = "parked"
	deliveryConsumed  deliveryStatus = "consumed"
	deliveryForwarded deliveryStatus = "forwarded"
	deliveryRefunded  deliveryStatus = "refunded"
	deliveryUnknown   deliveryStatus = "unknown"
)

func (n *testNetwork) readMessageState(query engine.MessageQuery) engine.MessageState {
	load, err := n.getReplica(0, query.Chain).ReadMessageState(query)
	require.NoError(n.t, err)
	state, err := load()
	require.NoError(n.t, err)
	return state
}

// requireDelivery returns the state of the recipient of credit, which a batch at sendTime has sent.
func (n *testNetwork) requireDelivery(expected deliveryStatus, credit *protocol.Message, sendTime protocol.Timestamp) engine.MessageState {
	query := engine.MessageQuery{Chain: credit.Recipient, Sender: &credit.Sender, Leg: new(credit.GetLegID()), CountsParked: true}
	if credit.HasFinalRecipient {
		query.Recipient = &credit.FinalRecipient
	}
	state, status := n.readMessageState(query), deliveryConsumed
	switch {
	case state.Received < credit.Sequence && state.ParkedFromSender > 0:
		status = deliveryParked
	case state.Received < credit.Sequence:
		status = deliveryInStream
	case state.IsRefunded:
		status = deliveryRefunded
	case state.SendTime != 0:
		status = deliveryForwarded
	case state.UnknownUntil >= sendTime:
		status = deliveryUnknown
	}
	require.Equal(n.t, expected, status)
	return state
}

// checkpointUndeliveredPayments leaves 4,000 payments of a merchant only in its unfinished record, and in no log tail.
func checkpointUndeliveredPayments(t *testing.T) (n *testNetwork, merchant protocol.ChainID) {
	n, merchant = newTestNetwork(t, networkOptions{partitionCount: 3, nodeCount: 2, chainCount: 1000}), 5
	for range 40 {
		n.submitTransfer(merchant, newLegs(100, 100+protocol.ChainID(n.idCount%9*100), 100)...)
		n.runRound(withholdMessages)
	}
	n.now = n.now.Add(n.network.CheckpointInterval)
	n.runRound(withholdMessages)
	source := n.getReplica(0, merchant)
	require.Len(t, source.store.readSnapshot(t, merchant).Unfinished, 4000)
	require.Equal(t, source.Header().Height+1, source.Header().ReplayFrom)
	return n, merchant
}

func TestRestoredNodesDeliverThePaymentsOfAnUnfinishedRecord(t *testing.T) {
	n, merchant := checkpointUndeliveredPayments(t)
	for node := range n.nodes {
		for id, r := range n.nodes[node] {
			n.nodes[node][id] = n.copyReplica(r, restoreOptions{})
		}
	}
	n.settlePayments()
	require.EqualValues(t, initialBalance-4000, n.getBalance(merchant))

	n.now = n.now.Add(n.network.CheckpointInterval)
	n.runRound(nil)
	require.Empty(t, n.getReplica(0, merchant).store.readSnapshot(t, merchant).Unfinished, "a large record is checkpointed again")
}

func TestDroppedMessageIsReportedAndStillArrives(t *testing.T) {
	n, merchant := checkpointUndeliveredPayments(t)
	var dropped v4.Message
	faulty := n.copyReplica(n.getReplica(0, merchant), restoreOptions{alterSnapshot: func(snapshot *v4.Snapshot) {
		if snapshot.Chain == merchant {
			dropped = snapshot.Unfinished[1234]
			snapshot.Unfinished = slices.Delete(snapshot.Unfinished, 1234, 1235)
		}
	}})
	n.nodes[1][faulty.config.Partition] = faulty
	gaps := faulty.Streams().ListGaps()
	require.Len(t, gaps, 1)
	require.Equal(t, v4.Range{Partition: n.network.PartitionOf(dropped.Recipient), Start: uint64(dropped.Sequence) - 1, Count: 1}, gaps[0].Range)

	// The node cannot confirm the merchant's next record, so its vote excludes that chain and it saves no wrong one.
	input := &partition.Input{Epoch: n.epoch, Checkpoints: []protocol.ChainID{merchant}}
	certified := n.buildBatch(n.getReplica(0, merchant), input)
	require.NoError(t, faulty.Execute(&faulty.execution, certified.decodeProposal(t, n, &faulty.batch)))
	require.Equal(t, []protocol.ChainID{merchant}, faulty.execution.ListExcluded())
	n.certifyBatch(faulty.config.Partition, 0, input)
	require.True(t, faulty.store.omitted[merchant])

	n.settlePayments()
	require.False(t, faulty.Streams().HasGap())
}

func TestChainThatDisagreesWithTheTailIsRefusedAlone(t *testing.T) {
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 2, chainCount: 4})
	for range 2 { // The first block of a quiet chain is a checkpoint, and the second is in the tail.
		n.submitTransfer(2, newLegs(1, 3, 1)...)
		n.settlePayments()
	}
	restored := n.copyReplica(n.nodes[0][0], restoreOptions{alterSnapshot: func(snapshot *v4.Snapshot) {
		if snapshot.Chain == 2 {
			snapshot.Balance++
		}
	}})
	n.nodes[1][0] = restored
	require.Equal(t, []protocol.ChainID{2}, restored.ListUnavailable())

	stale := partition.NewRepair(restored.config, restored.store.readSnapshot(t, 2))
	require.Error(t, restored.FinishRepair(stale), "the repair lacks the tail")
	n.repairChain(restored, 2)
	require.Empty(t, restored.ListUnavailable())
	n.settlePayments()
}

func TestStoppedChainAnswersNothingAndIsExcluded(t *testing.T) {
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 2, chainCount: 5, relayCount: 1})
	n.subscribeToRelay(4, 5)
	stopped := n.nodes[1][0]
	own := n.submitTransfer(relay, newLegs(1, 3, 1)...)
	relayed := n.submitTransfer(2, routeThroughRelay(newLegs(1, 3, 1)...)...)
	n.runRound(nil)
	stopped.DisableChain(relay, errInjected)

	certified := n.buildBatch(n.nodes[0][0], n.newInput(0, 0))
	require.NoError(t, stopped.Execute(&stopped.execution, certified.decodeProposal(t, n, &stopped.batch)))
	require.Equal(t, []protocol.ChainID{relay}, stopped.execution.ListExcluded())
	stopped.DisableChain(3, errInjected)
	require.Equal(t, []protocol.ChainID{relay, 3}, stopped.execution.ListExcluded(), "a chain can stop after its execution")

	n.settlePayments() // The node derives the relay's events, and so every header, without the relay.
	_, _, err := stopped.ReadChain(relay)
	require.ErrorIs(t, err, errInjected)
	_, _, err = stopped.FindOperation(relay, own.ID)
	require.ErrorIs(t, err, partition.ErrChainUnavailable)
	credit, _ := n.findFirstCredit(relayed)
	_, err = stopped.ReadMessageState(engine.MessageQuery{Chain: relay, Sender: &credit.Sender, Leg: new(credit.GetLegID())})
	require.ErrorIs(t, err, partition.ErrChainUnavailable)
	_, err = stopped.ReadMessageState(engine.MessageQuery{Chain: relay})
	require.ErrorIs(t, err, partition.ErrChainUnavailable)
	_, err = stopped.ListOutbox(relay, 0, 0, 1)
	require.ErrorIs(t, err, partition.ErrChainUnavailable)
}

func TestOutboxPagesListEachMessageOnceInOrder(t *testing.T) {
	n, merchant := checkpointUndeliveredPayments(t)
	source := n.getReplica(0, merchant)
	var expected, listed []protocol.Message
	for _, message := range source.Streams().AppendUnfinished(nil, merchant) {
		expected = append(expected, message.Message)
	}
	slices.SortStableFunc(expected, func(a, b protocol.Message) int { return cmp.Compare(a.Recipient, b.Recipient) })
	for last := (protocol.Message{}); ; last = listed[len(listed)-1] {
		page, err := source.ListOutbox(merchant, last.Recipient, last.Sequence+1, 333)
		require.NoError(t, err)
		if len(page) == 0 {
			break
		}
		for _, entry := range page {
			require.NotZero(t, entry.Timestamp)
			listed = append(listed, entry.Message)
		}
	}
	require.Len(t, listed, 4000)
	require.Equal(t, expected, listed)
}

func TestUnreadableRecordPageStopsOnlyItsChain(t *testing.T) {
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 2, chainCount: 3})
	setRecord := protocol.Operation{Chain: 2, Kind: protocol.OperationSetRecord, Key: []byte("key")}
	n.submitOperation(setRecord)
	n.settlePayments()
	damaged := n.copyReplica(n.nodes[0][0], restoreOptions{})
	n.nodes[1][0], damaged.store.isBroken = damaged, true

	n.submitOperation(setRecord)
	n.submitTransfer(1, newLegs(1, 3, 1)...)
	n.buildBatch(damaged, n.newInput(0, 0))
	require.Len(t, damaged.execution.Batch.Blocks, 1)
	require.Len(t, damaged.execution.Failures, 1)
	n.settlePayments()
	require.Equal(t, []protocol.ChainID{2}, damaged.ListUnavailable())
}

func TestTailReplaysAMessageThatWasParkedBeforeIt(t *testing.T) {
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 2, chainCount: 3})
	transfer := n.submitTransfer(2, newLegs(1, 3, 1)...)
	n.runRound(nil)
	credit, sendTime := n.findFirstCredit(transfer)
	n.requireDelivery(deliveryInStream, credit, sendTime)
	n.runRound(skipChain(3))
	n.runRound(skipChain(3))
	n.requireDelivery(deliveryParked, credit, sendTime)

	n.certifyBatch(0, 0, &partition.Input{Epoch: n.epoch, Skip: func(protocol.ChainID) bool { return true }})
	n.submitTransfer(3, newLegs(1, 1, 1)...)
	input := n.newInput(0, 0)
	input.Limits.InboxMessages = -1 // Chain 3 gets its checkpoint before the message.
	n.certifyBatch(0, 0, input)
	n.runRound(nil)
	n.requireDelivery(deliveryConsumed, credit, sendTime)
	require.Equal(t, n.nodes[0][0].Header().Height, n.nodes[0][0].Header().ReplayFrom)
	n.nodes[1][0] = n.copyReplica(n.nodes[0][0], restoreOptions{})
	require.Empty(t, n.nodes[1][0].ListUnavailable())
	n.settlePayments()
}

func TestOperationNeverExecutesTwiceWithAShortRetention(t *testing.T) {
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 1, chainCount: 3, retention: 90 * time.Second})
	transfer := n.submitOperation(protocol.Operation{
		Chain: 2, ID: n.newID(n.now.Add(55 * time.Second)), Kind: protocol.OperationTransfer, Legs: newLegs(1, 3, 1),
	})
	lost := &protocol.Operation{Chain: 2, ID: n.newID(n.now)}
	for range 30 {
		n.submitOperation(*transfer)
		n.runRound(nil)
		require.Contains(t, []partition.OperationStatus{partition.OperationExecuted, partition.OperationUnknown}, n.getOperationStatus(transfer))
		if elapsed := n.now.Sub(lost.ID.Timestamp()); elapsed < n.network.OperationTTL {
			require.Equal(t, partition.OperationPending, n.getOperationStatus(lost))
		}
		n.now = n.now.Add(5 * time.Second)
	}
	require.EqualValues(t, initialBalance+1, n.getBalance(3))
	require.Equal(t, partition.OperationUnknown, n.getOperationStatus(transfer))
	require.Equal(t, partition.OperationUnknown, n.getOperationStatus(lost), "an ID below the highest may have lost its outcome")
	require.Equal(t, partition.OperationExpired, n.getOperationStatus(&protocol.Operation{Chain: 3, ID: lost.ID}))
}

func TestPartitionRefundsAnUnopenedChainWithoutARow(t *testing.T) {
	const unopened = 500
	n := newTestNetwork(t, networkOptions{partitionCount: 2, nodeCount: 1, chainCount: 3})
	transfer := n.submitTransfer(2, newLegs(50, unopened, 50)...)
	n.runRound(withholdMessages)
	credit, sendTime := n.findFirstCredit(transfer)
	n.runRound(func(id protocol.PartitionID, input *partition.Input) {
		if id == n.network.PartitionOf(2) {
			input.Arrivals[1-id] = nil
		}
	})
	rowCount := uint64(0)
	for id, r := range n.nodes[0] {
		require.NotZero(t, r.State().Refunds.Count)
		require.Equal(t, r.Header().Height+1, r.Header().ReplayFrom, "only the partition's own record has the refunds")
		n.nodes[0][id] = n.copyReplica(r, restoreOptions{})
		rowCount += r.Header().ManifestRoot.Count
	}
	n.settlePayments()
	require.EqualValues(t, initialBalance, n.getBalance(2))
	require.EqualValues(t, 3, rowCount)
	_, _, err := n.getReplica(0, unopened).ReadChain(unopened)
	require.ErrorIs(t, err, partition.ErrUnknownChain)

	n.requireDelivery(deliveryRefunded, credit, sendTime)
	n.now = n.now.Add(2 * n.network.OutcomeRetention)
	n.runRound(nil)
	n.requireDelivery(deliveryUnknown, credit, sendTime) // An expired refund must not read as a credit.
}

func TestOutcomesTraceARelayedPaymentWithinOnePartition(t *testing.T) {
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 1, chainCount: 3, relayCount: 1})
	for recipient, expected := range map[protocol.ChainID]deliveryStatus{
		3: deliveryConsumed, relay: deliveryConsumed, 500: deliveryRefunded,
	} {
		transfer := n.submitTransfer(2, routeThroughRelay(newLegs(1, recipient, 1)...)...)
		n.settlePayments()
		credit, sendTime := n.findFirstCredit(transfer)
		hop := n.requireDelivery(deliveryForwarded, credit, sendTime)
		require.Equal(t, credit.Sequence+1, hop.CreditSequence, "the forward is the next message of the only stream")
		var forward v4.Outcome
		key := v4.OutcomeKey{Kind: v4.OutcomeForwarded, Payer: transfer.Chain, ID: transfer.ID}
		_, found := n.getReplica(0, relay).Outcomes().FindOutcome(key, &forward)
		require.True(t, found)
		require.Equal(t, []v4.Target{{Recipient: recipient, First: hop.CreditSequence, Count: 1}}, forward.Targets)
		credit.Sender, credit.Recipient, credit.Sequence, credit.HasFinalRecipient = relay, recipient, hop.CreditSequence, false
		n.requireDelivery(expected, credit, hop.SendTime)
	}
}

func TestParkedLegDoesNotHideTheOtherLegsOfItsPayroll(t *testing.T) {
	const payer, stopped, running = 1, 2, 3
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 1, chainCount: 3})
	transfer := n.submitTransfer(payer, newLegs(4, stopped, 2)...)
	for range 3 {
		n.runRound(skipChain(stopped))
	}
	credit, sendTime := n.findFirstCredit(transfer)
	origin := n.readMessageState(engine.MessageQuery{Chain: payer, Recipient: &credit.Recipient, Leg: new(credit.GetLegID())})
	require.Equal(t, credit.Sequence+3, origin.CreditSequence, "the bound is the last leg in the stream")
	require.Equal(t, sendTime, origin.SendTime)

	credit.Sequence = origin.CreditSequence
	n.requireDelivery(deliveryParked, credit, sendTime)
	credit.Recipient, credit.Leg = running, 1
	n.requireDelivery(deliveryConsumed, credit, sendTime)
}

func TestRelaysOwnPaymentIsNotOvertaken(t *testing.T) {
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 1, chainCount: 2, relayCount: 1})
	first := n.submitTransfer(relay, routeThroughRelay(newLegs(1, 2, 1)...)...)
	second := n.submitTransfer(relay, newLegs(1, 2, 1)...)
	n.runRound(nil)
	consumed := n.certifyBatch(0, 0, n.newInput(0, 0)).Blocks[0].Consumed
	require.Len(t, consumed, 2)
	require.Equal(t, []protocol.OperationID{first.ID, second.ID}, []protocol.OperationID{consumed[0].OperationID, consumed[1].OperationID})
}

func TestStoppedSubscriberBoundsItsInboxAndBlocksOnlyItsRelay(t *testing.T) {
	t.Parallel()
	const subscriber, payer, bystander, legsPerRound = 2, 3, 4, 2000
	n := newTestNetwork(t, networkOptions{partitionCount: 3, nodeCount: 1, chainCount: 20, relayCount: 1})
	n.subscribeToRelay(subscriber)
	var latest *protocol.Operation
	for range 20 {
		latest = n.submitTransfer(payer, routeThroughRelay(newLegs(legsPerRound, 10, 10)...)...)
		direct := n.submitTransfer(bystander, protocol.Leg{Recipient: relay, Amount: 1})
		n.runRound(skipChain(subscriber))
		require.Equal(t, partition.OperationExecuted, n.getOperationStatus(direct))
	}
	require.Less(t, n.getReplica(0, subscriber).Inbox().Count(), uint64(v4.CongestionThreshold+5*legsPerRound))
	require.Equal(t, []protocol.ChainID{subscriber}, n.getReplica(0, subscriber).Congestion().Recipients)
	require.Equal(t, []protocol.ChainID{relay}, n.getReplica(0, relay).Congestion().Publishers)

	refused := []*protocol.Operation{
		latest, n.submitTransfer(bystander, protocol.Leg{Recipient: subscriber, Amount: 1}),
		n.submitOperation(protocol.Operation{Chain: relay, Kind: protocol.OperationPublish}),
	}
	for id, r := range n.nodes[0] {
		n.nodes[0][id] = n.copyReplica(r, restoreOptions{})
	}
	n.runRound(skipChain(subscriber))
	for _, operation := range refused {
		require.Equal(t, partition.OperationPending, n.getOperationStatus(operation))
	}

	n.submitOperation(protocol.Operation{Chain: relay, Kind: protocol.OperationRemoveSubscriber, Target: subscriber})
	for range 5 {
		n.runRound(skipChain(subscriber))
	}
	require.Equal(t, partition.OperationExecuted, n.getOperationStatus(latest), "the relay works again without the subscriber")
	n.settlePayments()
}

func TestPayrollThroughARelayDoesNotDelayItsOtherPayers(t *testing.T) {
	const employer, payer, merchant, maxBacklog = 2, 3, 4, 1024
	n := newTestNetwork(t, networkOptions{partitionCount: 2, nodeCount: 1, chainCount: 200, relayCount: 1})
	var subscribers []protocol.ChainID
	for subscriber := range protocol.ChainID(protocol.MaxSubscribers) {
		subscribers = append(subscribers, 10+subscriber)
	}
	n.subscribeToRelay(subscribers...)
	limitBacklog := func(id protocol.PartitionID, input *partition.Input) {
		for destination, state := range n.nodes[0][id].Streams().States() {
			backlog := state.Sent.Length - n.nodes[0][destination].Streams().States()[id].Consumed.Length
			require.LessOrEqual(t, backlog, uint64(maxBacklog+protocol.MaxLegs))
			input.StreamRoom = append(input.StreamRoom, maxBacklog-int(backlog))
		}
	}
	n.submitTransfer(employer, routeThroughRelay(newLegs(protocol.MaxLegs, 100, 100)...)...)
	for paidCount := range protocol.Amount(5) {
		n.submitTransfer(payer, routeThroughRelay(protocol.Leg{Recipient: merchant, Amount: 1})...)
		for range 4 {
			n.runRound(limitBacklog)
		}
		require.Equal(t, initialBalance+paidCount+1, n.getBalance(merchant))
	}
	require.Greater(t, n.getReplica(0, relay).Inbox().Count(), uint64(protocol.MaxLegs/2), "most of the payroll still waits")
}

func TestSavedStateDoesNotGrowWithHistory(t *testing.T) {
	t.Parallel()
	const chainCount = 100
	n := newTestNetwork(t, networkOptions{partitionCount: 2, nodeCount: 1, chainCount: chainCount})
	payNewPairs := func(firstDistance, endDistance protocol.ChainID) (savedBytes int) {
		for distance := firstDistance; distance < endDistance; distance++ {
			for payer := range protocol.ChainID(chainCount) {
				n.submitTransfer(1+payer, protocol.Leg{Recipient: 1 + (payer+distance)%chainCount, Amount: 1})
			}
			n.settlePayments()
		}
		n.now = n.now.Add(2 * n.network.OutcomeRetention)
		n.runRound(nil)
		for _, r := range n.nodes[0] {
			require.Equal(t, r.State().Outcomes.Segments.Length, r.State().Outcomes.ExpiredCount)
			savedBytes += len(r.AppendSavepointRecord(nil))
			for _, snapshot := range r.store.snapshots {
				savedBytes += len(snapshot)
			}
		}
		return savedBytes
	}
	early := payNewPairs(1, 10)
	require.Less(t, payNewPairs(10, chainCount), early*11/10)
}

func TestCommitteeChangeHasTheProofOfTheEarlierVersions(t *testing.T) {
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 2, chainCount: 1})
	committee := protocoltest.NewCommittee(4, 1)
	_, change := committee.ProposeSuccessor()
	for range 2 {
		n.submitOperation(protocol.Operation{Chain: protocol.AdminChain, Kind: protocol.OperationChangeCommittee, Change: change})
	}
	batch := n.certifyBatch(0, 0, n.newInput(0, 0))
	require.Equal(t, protocol.ResultEpochMismatch, batch.Blocks[0].Operations[1].Result)

	header := n.logs[0][1].header
	header.Network = committee.Genesis.Network().ID
	proof := batch.ProveCommitteeChange(committee.CertifyHeader(header, protocol.PhaseCommit))
	require.NoError(t, committee.NewVerifier(t).VerifyBlockProof(proof))
	require.Equal(t, change.Record, proof.Block.FindCommitteeChange().Record)
}
