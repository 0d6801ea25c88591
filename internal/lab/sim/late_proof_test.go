package sim

import (
	"errors"
	"io"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// runLateProof stalls partition 1 while it receives the messages of partition 0, which then returns to images from before them.
// The cut is consistent, so the network must resume unattended, and partition 1 must not consume what it has received.
// With isLocked it has locked a batch. Partition 0 must wait for that, and then for governance if it has any of those messages.
func runLateProof(seed uint64, isLocked bool, trace io.Writer) (needsGovernance bool, _ error) {
	const source, destination protocol.PartitionID = 0, 1
	drawn := drawScenario(seed, protocol.Version4)
	drawn.partitionCount, drawn.hasArchive, drawn.splitsValidators = 2, false, true
	s := newSimulation(seed, drawn, trace)
	if err := s.createNetwork(); err != nil {
		return false, err
	}
	s.waitUntil("launch", s.areNodesReady)
	s.repeatUntilHealed(maxOperationGap, s.submitRandomOperation)
	s.runFor(2 * time.Second)

	isStalled := [2]bool{true, true}
	s.interceptSend = func(message envelope) bool {
		return isStalled[message.partition] && message.getConsensusKind() == wireProposal
	}
	s.runFor(time.Second)
	keptAnswerCount, lost := len(s.checker.answers), &protocol.ResumeStatement{}
	for _, partition := range []protocol.PartitionID{source, destination} {
		header := &s.checker.proposals[s.checker.certified[batchKey{partition, s.checker.tips[partition]}]].header
		lost.Batches = append(lost.Batches, protocol.NewKnownBatch(header))
	}
	images := map[*node]machineImage{}
	for _, n := range s.listNodes(func(n *node) bool { return n.hostsPartition(source) }) {
		images[n] = machineImage{n.disk.cloneAfterCrash(s.random), maps.Clone(n.progress)}
	}
	isStalled[source] = false
	s.runFor(4 * time.Second)
	if isLocked {
		s.interceptSend = func(message envelope) bool {
			if !isStalled[message.partition] || message.getConsensusKind() != wireVote {
				return false
			}
			cast, err := codec.Decode[vote](message.payload[wireHeaderBytes:])
			return err == nil && cast.phase == protocol.PhaseCommit
		}
		s.waitUntil("lock", func() bool { return s.countLocks(batchKey{destination, lost.Batches[destination].Height + 1}) > 0 })
		s.runFor(time.Second)
	}

	for _, n := range s.nodes {
		if image, isRolledBack := images[n]; isRolledBack {
			s.crashNode(n)
			n.disk, n.progress = image.disk, image.progress
		}
	}
	// Only the checker has this statement. It makes the audit forget the lost batches.
	lost.NotBefore = protocol.NewTimestamp(s.scheduler.Now())
	s.checker.discardBatches(lost, keptAnswerCount)
	s.hasLostBatches = true
	s.runFor(2 * s.network.MaxClockSkew)
	s.healNetwork()
	hasContinued := func() bool { return s.checker.tips[source] > lost.Batches[source].Height }
	if isLocked {
		s.runFor(10 * time.Second)
		if hasContinued() {
			return false, errors.New("partition 0 has not waited for the locked batch")
		}
		isStalled[destination] = false
	}
	s.waitUntil("batch or suspension", func() bool { return hasContinued() || isLocked && s.needsGovernance() })
	if !hasContinued() {
		return true, s.checker.violation
	}
	isStalled[destination] = false
	s.requireRecovery()
	return false, s.checker.violation
}

// countLocks returns the number of nodes that have voted to commit a batch at key.
func (s *simulation) countLocks(key batchKey) (count int) {
	for _, n := range s.nodes {
		if n.hostsPartition(key.partition) && n.process.getReplica(key.partition).Status().Consensus.LockedHeight == key.height {
			count++
		}
	}
	return count
}

func TestProofOfALostBatchIsNotUsedAfterTheCutCheck(t *testing.T) {
	t.Parallel()
	var trace io.Writer
	if *shouldTrace {
		trace = os.Stdout
	}
	hasLockedLostMessage := false
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/3, 1); seed++ {
		for _, isLocked := range []bool{false, true} {
			needsGovernance, err := runLateProof(seed, isLocked, trace)
			require.NoError(t, err, "seed %d with isLocked=%t", seed, isLocked)
			hasLockedLostMessage = hasLockedLostMessage || needsGovernance
		}
	}
	require.True(t, hasLockedLostMessage, "no seed has locked a lost message")
}
