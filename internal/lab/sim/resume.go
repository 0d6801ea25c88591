package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
	"github.com/corvane-pay/cairn/internal/replica"
)

// statementValidity exceeds livenessTimeout.
const statementValidity = time.Hour

// listReplicas returns the running replicas of partition.
func (s *simulation) listReplicas(partition protocol.PartitionID) (replicas []*replica.Replica) {
	for _, n := range s.listNodes(func(n *node) bool { return n.isRunning() && n.hostsPartition(partition) }) {
		replicas = append(replicas, n.process.getReplica(partition))
	}
	return replicas
}

// needsGovernance reports whether the recovery rule leaves no partition a quorum without a resume statement.
func (s *simulation) needsGovernance() bool {
	for partition := range protocol.PartitionID(s.network.PartitionCount) {
		refusalCount := 0
		for _, hosted := range s.listReplicas(partition) {
			if status := hosted.Status(); status.Consensus.Member && status.RecoveryCause.GetAction() == recovery.NeedsGovernance {
				refusalCount++
			}
		}
		if refusalCount <= s.getLatestEpoch().FaultLimit() {
			return false
		}
	}
	return true
}

// proposeResume returns a signed statement that names the latest consistent cut of the running nodes' logs.
func (s *simulation) proposeResume() (*protocol.ResumeStatement, error) {
	sources := make([]protocol.CutSource, s.network.PartitionCount)
	isInconsistent := slices.ContainsFunc(s.listNodes((*node).isRunning), func(n *node) bool {
		return !n.process.satisfies(func(status *replica.Status) bool { return !status.RecoveryCause.IsInconsistency() })
	})
	for partition := range sources {
		sources[partition].MayHaveContinued = isInconsistent
		replicas := s.listReplicas(protocol.PartitionID(partition))
		for _, hosted := range replicas {
			sources[partition].LastHeight = max(sources[partition].LastHeight, hosted.Status().LastLogHeight)
		}
		sources[partition].ReadBatch = func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
			for _, hosted := range replicas {
				if batch, err := hosted.ReadBatch(height); err == nil {
					return engine.UnwrapBatch(batch)
				}
			}
			return nil, protocol.ErrBatchPruned
		}
	}
	cut, err := protocol.FindCut(s.network, sources)
	if err != nil {
		return nil, err
	}
	now := protocol.NewTimestamp(s.scheduler.Now())
	statement := &protocol.ResumeStatement{NotBefore: now, NotAfter: now.Add(statementValidity), Previous: cut.FindGeneration()}
	for partition := range cut.Headers {
		statement.Batches = append(statement.Batches, protocol.NewKnownBatch(&cut.Headers[partition]))
		s.counters["batch beyond the cut"] += int(sources[partition].LastHeight - cut.Headers[partition].Height)
	}
	signature := governanceSigner.Sign(statement.ComputeDigest(s.network.ID))
	statement.Signatures = []protocol.GovernanceSignature{{Key: governanceSigner.PublicKey(), Signature: signature}}
	return statement, nil
}

// resumeNetwork gives statement to the nodes of one member, and waits until every node has continued after it.
func (s *simulation) resumeNetwork(statement *protocol.ResumeStatement) {
	member := drawElement(s.random, s.getLatestEpoch().Members...)
	s.recordEvent("resume", "node", member.Name, "batches", statement.Batches)
	for _, n := range s.listNodes(func(n *node) bool { return n.Key == member.Key }) {
		n.submittedStatement = statement
		n.process.submitStatement()
	}
	hasResumed := func(status *replica.Status) bool {
		if !isReady(status) {
			return false
		}
		header := &status.Applied.Header
		return header.Timestamp >= statement.NotBefore && (header.Generation == statement.Generation() || !header.HasVersion(protocol.Version4))
	}
	upgradeTime := s.scenario.upgradeTime
	s.scenario.upgradeTime, s.proposedEpoch = 0, nil // The statement can undo epochs.
	defer s.restartUpgrade(upgradeTime)
	s.waitUntil("resume", func() bool {
		for _, n := range s.listNodes((*node).isRunning) {
			n.process.applyStatements()
		}
		return len(s.listNodes(func(n *node) bool { return !n.process.satisfies(hasResumed) || n.process.savedStatementCount == 0 })) == 0
	})
}

func (p *process) submitStatement() {
	if statement := p.node.submittedStatement; statement != nil {
		p.verifier.AcceptResumeStatement(statement)
		for _, hosted := range p.replicas {
			hosted.AddResumeStatement(statement, func(error) {}) // A refusal shows as a partition that does not resume.
		}
	}
}

// applyStatements does what a node does periodically: it saves the accepted statements, and restarts if they discard its state.
func (p *process) applyStatements() {
	s, n := p.simulation, p.node
	if p.hasDiscardedState {
		s.recordEvent("restart after a resume", "node", n.Name)
		s.crashNode(n)
		if s.startNode(n); n.isRunning() {
			n.process.submitStatement()
		}
		return
	}
	for _, statement := range p.verifier.ListResumeStatements()[p.savedStatementCount:] {
		err := errors.Join(p.directory.SaveResumeStatement(statement), p.directory.Store.DeleteDiscardedEpochChanges(p.verifier))
		if err != nil {
			s.checker.reportViolation("%s cannot save a resume statement: %w", n.Name, err)
		}
		p.savedStatementCount++
	}
	for _, hosted := range p.replicas {
		hosted.ReportDiscardedState(p.savedStatementCount, func() { p.hasDiscardedState = true })
	}
}
