package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

// healNetwork ends every fault except Byzantine behavior.
func (s *simulation) healNetwork() {
	s.recordEvent("heal")
	s.isHealed, s.conditions = true, networkConditions{}
	clear(s.cutLinks)
	for _, n := range s.nodes {
		if n.isHonest() {
			n.faults.Set(fault.Settings{})
		}
		n.resourceShortage = nil
		n.setClockSkew(0)
		if n.isRunning() {
			n.process.loop.Resume()
		}
		s.startNode(n)
	}
}

// restartStoppedNodes does what an operator does after a failed write. No other
// node is restarted, since that could hide a stall.
func (s *simulation) restartStoppedNodes() {
	for _, n := range s.listNodes((*node).isRunning) {
		if !n.process.satisfies(hasNoStoppedChain) {
			s.crashNode(n)
			s.startNode(n)
		}
	}
}

func hasNoStoppedChain(status *replica.Status) bool {
	isStopped := func(chain engine.UnavailableChain) bool { return chain.State == engine.StateStopped }
	return status.Phase != replica.PhaseStopped && !slices.ContainsFunc(status.UnavailableChains, isStopped)
}

// requireRecovery requires that every honest node becomes ready, that every chain
// can pay, and that every outbox drains. It then audits the history.
func (s *simulation) requireRecovery() {
	s.waitUntil("recovery", func() bool {
		s.restartStoppedNodes()
		s.readRandomChain()
		return s.areNodesReady() && s.proposedEpoch == nil && !s.isUpgradePending()
	})
	s.waitForEmptyOutboxes() // New payments could hide a delivery that has stalled.
	s.requirePayments()
	// Until every operation has expired, one can still execute and send a payment.
	expiry := protocol.NewTimestamp(s.scheduler.Now().Add(s.network.OperationTTL))
	isPastExpiry := func(status *replica.Status) bool {
		return status.Applied != nil && status.Applied.Header.Timestamp > expiry
	}
	s.waitUntil("batch after the last expiry", func() bool {
		return len(s.listNodes(func(n *node) bool { return n.process.satisfies(isPastExpiry) })) > 0
	})
	final := s.waitForEmptyOutboxes()
	if s.checker.violation == nil {
		s.checker.auditHistory(final)
	}
	for _, n := range s.listNodes((*node).isRunning) {
		s.collectCounters(n.process)
	}
}

func (s *simulation) waitForEmptyOutboxes() (final *finalState) {
	s.waitUntil("agreement on empty outboxes", func() bool {
		s.restartStoppedNodes()
		if final.isSettled() {
			return true
		}
		final = s.readFinalState()
		return false
	})
	return final
}

// mustRecover exempts an archive whose next batch was lost with wiped disks.
func (s *simulation) mustRecover(n *node) bool {
	if !n.Archive || s.counters["wipe"]+s.counters["mass wipe"]+s.counters["rollback"]+s.counters["retirement"] == 0 {
		return n.isHonest()
	}
	return n.process.satisfies(func(archived *replica.Status) bool {
		next, isNeeded := archived.LastLogHeight+1, false
		for _, source := range s.listNodes((*node).isHonestAndRunning) {
			if !source.hostsPartition(archived.Partition) {
				continue
			}
			status := source.process.getReplica(archived.Partition).Status()
			if status.FirstLogHeight <= next && next <= status.LastLogHeight {
				return true
			}
			isNeeded = isNeeded || next <= status.LastLogHeight
		}
		return !isNeeded
	})
}

func (s *simulation) areNodesReady() bool {
	return !slices.ContainsFunc(s.listNodes(s.mustRecover), func(n *node) bool { return !n.process.satisfies(isReady) })
}

func (s *simulation) collectCounters(p *process) {
	for _, r := range p.replicas {
		status := r.Status()
		s.counters["round change"] += int(status.Consensus.Counters.RoundChanges)
		s.counters["lock adoption"] += int(status.Consensus.Counters.LockAdoptions)
		s.counters["locked batch proposed again"] += int(status.Consensus.Counters.Reproposals)
		s.counters["proposal with split checks"] += int(status.Consensus.Counters.SplitProposals)
		s.counters["proposal through the tree"] += int(status.Consensus.Counters.TreeProposals)
		s.counters["fallback from the tree"] += int(status.Consensus.Counters.TreeFallbacks)
		s.counters["rebuilt proposal"] += int(status.Consensus.Counters.RebuiltProposals)
		s.counters["failed rebuild"] += int(status.Consensus.Counters.FailedRebuilds)
		s.counters["fetch of source certificates"] += int(status.Delivery.CertificateFetches)
		s.counters["delivery retry with a batch proof"] += int(status.Delivery.BatchRetries)
		s.counters["delivery retry with a checkpoint proof"] += int(status.Delivery.CheckpointRetries)
		s.counters["substitute provider"] += int(status.Delivery.Substitutions)
		s.counters["suspicion of withholding"] += int(status.Delivery.Suspicions)
		s.counters["rebuilt outbox message"] += int(status.Ledger.RebuiltOutboxMessages)
		if status.Restore.UsedLatePivot {
			s.counters["late pivot"]++
		}
		s.counters["invalid snapshot source"] += len(status.Restore.InvalidItems)
		s.counters["reported equivocation"] += int(status.Equivocations)
	}
}

func (s *simulation) describeNodes() string {
	var text strings.Builder
	for _, n := range s.listNodes((*node).isRunning) {
		for _, r := range n.process.replicas {
			status := r.Status()
			voting := &status.Consensus
			fmt.Fprintf(&text, "\n  %s/%d honest=%t %s applied=%d log=%d-%d certified=%d epoch=%d position=%v fence=%s%v intact=%t",
				n.Name, status.Partition, n.isHonest(), status.Phase, status.AppliedHeight, status.FirstLogHeight, status.LastLogHeight,
				voting.CertifiedHeight, voting.Epoch, voting.Position, voting.Fence, voting.FencePosition, voting.Intact)
			fmt.Fprintf(&text, " waiting=%d timeout=%q outbox=%d unavailable=%v error=%v",
				len(voting.WaitingFor), voting.TimeoutReason, status.Ledger.OutboxMessages, status.UnavailableChains, status.Err)
		}
	}
	return text.String()
}
