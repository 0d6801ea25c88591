package sim

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// damage is what happens to the members' nodes of one partition.
type damage int

const (
	stayUp damage = iota
	losePower
	// loseOneMachine is losePower, after which one node never returns.
	loseOneMachine
	// wipeMostMembers leaves the members that are outside a quorum, and one more.
	wipeMostMembers
	wipeEveryMember
	// rollBackData keeps the progress records, and rollBackMachines does not.
	rollBackData
	rollBackMachines
)

type disaster struct {
	// damages has one element for each partition. Validators of one node are tested if the two are equal.
	damages [2]damage
	// archiveLags stops the archive in each partition for which it is set: at the backups with rollBackMachines, and later otherwise.
	archiveLags     [2]bool
	needsGovernance bool
}

var disasters = map[string]disaster{
	"power loss":                           {damages: [2]damage{losePower, losePower}, archiveLags: [2]bool{true, false}},
	"power loss with dead machines":        {damages: [2]damage{loseOneMachine, loseOneMachine}},
	"mass wipe":                            {damages: [2]damage{wipeMostMembers, wipeMostMembers}},
	"mass wipe of one partition":           {damages: [2]damage{wipeMostMembers, stayUp}},
	"rollback beside a current archive":    {damages: [2]damage{rollBackData, rollBackData}},
	"rollback and a mass wipe":             {damages: [2]damage{rollBackData, wipeMostMembers}},
	"rollback beside a lagging archive":    {[2]damage{rollBackData, rollBackData}, [2]bool{true, false}, true},
	"loss of every disk":                   {[2]damage{wipeEveryMember, wipeEveryMember}, [2]bool{true, false}, true},
	"loss of one partition":                {[2]damage{wipeEveryMember, stayUp}, [2]bool{true, false}, true},
	"images beside a current archive":      {[2]damage{rollBackMachines, rollBackMachines}, [2]bool{}, true},
	"images that only one partition shows": {[2]damage{rollBackMachines, rollBackMachines}, [2]bool{true, false}, true},
	"images beside a rollback":             {[2]damage{rollBackMachines, rollBackData}, [2]bool{true, true}, true},
}

// silentDisasters leave no trace of the lost batches in their own partition. Only the streams of protocol version 4 show them.
var silentDisasters = map[string]disaster{
	"images beside a running partition": {[2]damage{rollBackMachines, stayUp}, [2]bool{true, false}, true},
	"images beside a power loss":        {[2]damage{losePower, rollBackMachines}, [2]bool{false, true}, true},
	"images beside a dead machine":      {[2]damage{rollBackMachines, loseOneMachine}, [2]bool{true, false}, true},
	"images beside a mass wipe":         {[2]damage{wipeMostMembers, rollBackMachines}, [2]bool{false, true}, true},
}

type machineImage struct {
	disk     *disk
	progress map[protocol.PartitionID]consensus.ProgressRecord
}

// isArchiveCurrent reports whether the archive has logged every certified or recorded batch of the partitions in which it does not lag.
func (s *simulation) isArchiveCurrent(lags [2]bool) bool {
	for _, hosted := range s.nodesByKey[s.archives[0]].process.replicas {
		status := hosted.Status()
		height := s.checker.tips[status.Partition]
		for _, n := range s.nodes {
			height = max(height, n.progress[status.Partition].Height)
		}
		if !lags[status.Partition] && status.LastLogHeight < height {
			return false
		}
	}
	return true
}

// damageNodes stops the affected nodes at one instant. Those of each partition start again after a delay, which can exceed every grace period.
func (s *simulation) damageNodes(chosen disaster, images map[*node]machineImage) {
	committee, grace := s.getLatestEpoch(), s.scenario.options.Consensus.LongFenceGrace
	for partition, kind := range chosen.damages {
		if kind == stayUp || partition > 0 && !s.scenario.splitsValidators {
			continue
		}
		delay := drawElement(s.random, 0, grace, 4*grace)
		for rank, index := range s.random.Perm(len(committee.Members)) {
			n := s.findNode(committee.Members[index].Key, protocol.PartitionID(partition))
			if kind == wipeMostMembers && rank >= committee.Quorum()-1 && s.drawBool(0.5) {
				continue
			}
			s.crashNode(n)
			switch {
			case kind == loseOneMachine:
				n.isRetired = rank == 0
			case kind == wipeEveryMember || kind == wipeMostMembers && rank < committee.Quorum()-1:
				n.disk = newDisk(n.faults)
				s.counters["wipe"]++
			case kind == rollBackData:
				n.disk = images[n].disk
			case kind == rollBackMachines:
				n.disk, n.progress = images[n].disk, images[n].progress
			}
			if kind >= wipeMostMembers {
				s.checker.forgetLocks(n)
			}
			s.scheduler.Schedule(delay+s.drawDuration(grace/2), func() { s.startNode(n) })
		}
	}
	if chosen.needsGovernance {
		clear(s.checker.readHeights)
		s.hasLostBatches = true
	}
}

func runDisaster(seed uint64, drawn scenario, chosen disaster, splitsValidators bool, trace io.Writer) (*simulation, error) {
	drawn.partitionCount, drawn.hasArchive, drawn.splitsValidators = len(chosen.damages), true, splitsValidators
	s := newSimulation(seed, drawn, trace)
	if err := s.createNetwork(); err != nil {
		return s, err
	}
	s.waitUntil("launch", s.areNodesReady)
	s.repeatUntilHealed(maxOperationGap, s.submitRandomOperation)
	s.repeatUntilHealed(maxReadGap, s.readRandomChain)
	s.runFor(time.Second)
	keptAnswerCount := len(s.checker.answers)
	s.runFor(2 * time.Second)

	s.injectDisaster(chosen)
	s.waitForRestarts()
	if chosen.needsGovernance {
		s.waitUntil("demand for a resume statement", s.needsGovernance)
		if err := s.resumeAtLatestCut(keptAnswerCount); err != nil {
			return s, err
		}
	}
	s.requireRecovery()
	return s, s.checker.violation
}

// injectDisaster takes images, lets the network continue, and damages it.
func (s *simulation) injectDisaster(chosen disaster) {
	var isArchiveCut [2]bool
	s.interceptSend = func(message envelope) bool { return message.to.Archive && isArchiveCut[message.partition] }
	for partition, kind := range chosen.damages {
		isArchiveCut[partition] = chosen.archiveLags[partition] && kind == rollBackMachines
	}
	s.runFor(500 * time.Millisecond)
	images := map[*node]machineImage{}
	for _, n := range s.nodes {
		images[n] = machineImage{n.disk.cloneAfterCrash(s.random), maps.Clone(n.progress)}
	}
	s.runFor(time.Second + s.drawDuration(time.Second))
	isArchiveCut = chosen.archiveLags
	s.runFor(2*time.Second + s.drawDuration(time.Second))
	if slices.Contains(chosen.damages[:], rollBackData) && !s.scheduler.RunUntil(livenessTimeout, func() bool { return s.isArchiveCurrent(isArchiveCut) }) {
		s.checker.reportViolation("the archive is never current")
	}
	s.damageNodes(chosen, images)
	s.scheduler.Schedule(s.scenario.maxNetworkDelay, func() { isArchiveCut = [2]bool{} })
}

// waitForRestarts returns after the longest delay of damageNodes.
func (s *simulation) waitForRestarts() {
	s.runFor(6 * s.scenario.options.Consensus.LongFenceGrace)
	s.healNetwork()
}

func (s *simulation) resumeAtLatestCut(keptAnswerCount int) error {
	// A cut leaves no log intact, so a dead member would need a lost-disk statement, which is not simulated.
	for _, n := range s.nodes {
		n.isRetired = false
		s.startNode(n)
	}
	s.runFor(2 * time.Second)
	statement, err := s.proposeResume()
	if err == nil {
		s.checker.discardBatches(statement, keptAnswerCount)
		s.resumeNetwork(statement)
	}
	return err
}

func TestDisastersConserveTheSupplyAndNeedGovernanceOnlyAfterALoss(t *testing.T) {
	runDisasters(t, disasters, getVersion())
}

func TestSilentUnevenRollbacksCannotChangeTheSupplyOfVersion4(t *testing.T) {
	runDisasters(t, silentDisasters, protocol.Version4)
}

func runDisasters(t *testing.T, disasters map[string]disaster, protocolVersion uint32) {
	runDrawnDisasters(t, disasters, func(seed uint64) scenario { return drawScenario(seed, protocolVersion) })
}

func runDrawnDisasters(t *testing.T, disasters map[string]disaster, draw func(seed uint64) scenario) {
	t.Parallel()
	for name, chosen := range disasters {
		for _, nodeCount := range []int{1, 2} {
			if nodeCount == 1 && chosen.damages[0] != chosen.damages[1] {
				continue
			}
			t.Run(fmt.Sprintf("%s/%d nodes per validator", name, nodeCount), func(t *testing.T) {
				t.Parallel()
				for seed := *firstSeed; seed < *firstSeed+max(*seedCount/12, 1); seed++ {
					if _, err := runDisaster(seed, draw(seed), chosen, nodeCount > 1, getTrace()); err != nil {
						t.Errorf("seed %d: %v", seed, err)
					}
				}
			})
		}
	}
}

func TestValidatorsOfSeveralNodesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
		drawn := drawScenario(seed, getVersion())
		drawn.partitionCount, drawn.splitsValidators, drawn.byzantineCount = 2+int(seed%2), true, 0
		drawn.faults = slices.DeleteFunc(drawn.faults, func(kind faultKind) bool { return kind.name == "committee change" })
		_, err := newSimulation(seed, drawn, nil).runScenario()
		require.NoError(t, err, "seed %d", seed)
	}
}

// A faulty member claims to be a witness of whatever it has fetched, so each partition is settled at the archive's end.
func TestFaultyWitnessOfAnArchivesUnevenEndsCannotChangeTheSupplyOfVersion4(t *testing.T) {
	t.Parallel()
	for seed, runCount := *firstSeed, uint64(0); runCount < max(*seedCount/6, 1); seed++ {
		drawn := drawScenario(seed, protocol.Version4)
		drawn.partitionCount, drawn.hasArchive, drawn.splitsValidators = 2, true, seed%2 == 0
		s := newSimulation(seed, drawn, getTrace())
		require.NoError(t, s.createNetwork())
		s.waitUntil("launch", s.areNodesReady)
		s.repeatUntilHealed(maxOperationGap, s.submitRandomOperation)
		s.runFor(time.Second)
		keptAnswerCount := len(s.checker.answers)
		s.runFor(2 * time.Second)
		s.injectDisaster(disaster{[2]damage{rollBackMachines, rollBackMachines}, [2]bool{true, false}, true})
		if status := s.nodesByKey[s.archives[0]].process.getReplica(1).Status(); status.LastLogHeight < s.checker.tips[1] {
			continue // The partition would halt at a certificate without its batch.
		}
		runCount++
		interceptSend, witness := s.interceptSend, s.getLatestEpoch().Members[0].Key
		s.interceptSend = func(message envelope) bool {
			return interceptSend(message) || message.from.Key == witness && s.claimWitness(message)
		}

		s.waitForRestarts()

		s.waitUntil("inconsistent cut", func() bool {
			return slices.ContainsFunc(s.listReplicas(1), func(r *replica.Replica) bool { return r.Status().RecoveryCause.IsInconsistency() })
		})
		s.waitUntil("demand for a resume statement", s.needsGovernance)
		s.interceptSend = nil
		require.NoError(t, s.resumeAtLatestCut(keptAnswerCount), "seed %d", seed)
		s.requireRecovery()
		require.NoError(t, s.checker.violation, "seed %d", seed)
	}
}

// claimWitness reports whether it has replaced message, which is a fence answer that repeats its certificate, by one that does not.
func (s *simulation) claimWitness(message envelope) bool {
	if message.getConsensusKind() != wireFenceAnswer {
		return false
	}
	const flagCount = 3
	reader := codec.NewReader(message.payload[wireHeaderBytes+len(consensus.Nonce{})+flagCount:])
	reader.ReadUvarint() // latest epoch
	var certificate protocol.Certificate
	certificate.Decode(reader)
	encoded := codec.Encode(&certificate)
	if reader.Remaining() < len(encoded) || !bytes.HasSuffix(message.payload, encoded) {
		return false
	}
	message.payload = message.payload[:len(message.payload)-len(encoded)]
	s.transmitMessage(message)
	return true
}
