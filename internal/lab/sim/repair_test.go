package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Failed saves stop chains early in the load. The restart comes only with the healing,
// so each repair passes many checkpoints, and saves end between its steps.
func TestChainStoppedAcrossManyCheckpointsIsRepairedFromTheLocalLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		chosen := drawScenario(seed, getVersion())
		chosen.validatorCount, chosen.partitionCount, chosen.byzantineCount = 4, 1, 0
		chosen.faults, chosen.maxFaultGap = []faultKind{{"chain write fault", (*simulation).injectChainWriteFault}}, time.Second
		chosen.options.Ledger.RepairStepBatches = 8

		report, err := newSimulation(seed, chosen, nil).runScenario()

		require.NoError(t, err, "seed %d", seed)
		require.Positive(t, report.Counters["chain restoring"], "seed %d", seed)
		require.Zero(t, report.Counters["chain refused"], "seed %d", seed)
	}
}

// The unsaved record has the older of two messages. The ack of the newer one precedes the batches that a repair replays,
// so no node can derive that record, and no peer has it.
func TestRepairedChainRunsAlthoughNoNodeHasItsRecord(t *testing.T) {
	t.Parallel()
	requireRepairWithoutRecord(t, false)
}

// An archive has no vote, but the leader must follow its request for a checkpoint.
func TestArchiveSavesARepairedChainWithoutItsRecord(t *testing.T) {
	t.Parallel()
	requireRepairWithoutRecord(t, true)
}

// requireRepairWithoutRecord fails the save on the archive alone if isOnArchive is set, and otherwise on every validator.
func requireRepairWithoutRecord(t *testing.T, isOnArchive bool) {
	const payer = 1
	s := launchVersion4(t, *firstSeed, func(chosen *scenario) { chosen.hasArchive = isOnArchive })
	faultyNodes := s.listNodes(func(n *node) bool { return n.Archive == isOnArchive })
	require.NotEmpty(t, faultyNodes)
	partition, remoteRecipient, localRecipient := s.network.PartitionOf(payer), s.findRemoteRecipient(payer), protocol.ChainID(payer+1)
	for s.network.PartitionOf(localRecipient) != partition {
		localRecipient++
	}
	s.interceptSend = func(message envelope) bool {
		return message.lane == peer.LaneDelivery && message.partition != partition
	}
	submitPayment := func(recipient protocol.ChainID) {
		legs := []protocol.Leg{{Recipient: recipient, Amount: 1}}
		s.submitOperation(s.signOperation(protocol.Operation{Chain: payer, Kind: protocol.OperationTransfer, Legs: legs}), func() {})
		s.runFor(3 * s.network.CheckpointInterval)
	}
	submitPayment(remoteRecipient)
	submitPayment(localRecipient)
	for _, n := range faultyNodes {
		n.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(protocol.ChainID(payer))}})
	}
	submitPayment(localRecipient)
	countUnsaved := func() (count int) {
		for _, n := range faultyNodes {
			savepoints := n.process.listSavepoints(partition)
			count += len(savepoints[len(savepoints)-1].Unsaved)
		}
		return count
	}
	require.Equal(t, len(faultyNodes), countUnsaved())

	for _, n := range faultyNodes {
		n.faults.Set(fault.Settings{})
		s.crashNode(n)
		s.startNode(n)
	}

	s.waitUntil("saved chain", func() bool { return countUnsaved() == 0 })
	s.interceptSend = nil
	s.healNetwork()
	s.requireRecovery()
	require.NoError(t, s.checker.violation)
}
