package sim

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

func (s *simulation) getLatestEpoch() *protocol.EpochRecord { return s.epochs[len(s.epochs)-1] }

// findEpoch returns the record of epoch, or the latest one if there is none.
func (s *simulation) findEpoch(epoch protocol.Epoch) *protocol.EpochRecord {
	if epoch < protocol.Epoch(len(s.epochs)) {
		return s.epochs[epoch]
	}
	return cmp.Or(s.proposedEpoch, s.getLatestEpoch())
}

// startCommitteeChange proposes to replace or remove n, or to add a member. The
// committee never shrinks below its genesis size, which sets the fault limit.
func (s *simulation) startCommitteeChange(n *node) bool {
	record := *s.getLatestEpoch()
	index, isMember := record.FindMember(n.Key)
	if s.proposedEpoch != nil || !isMember {
		return false
	}
	record.Epoch, record.Members = record.Epoch+1, slices.Clone(record.Members)
	if s.drawBool(0.8) {
		record.Members = slices.Delete(record.Members, int(index), int(index)+1)
	}
	if len(record.Members) < s.scenario.validatorCount || s.drawBool(0.5) {
		member := s.addValidator()
		record.Members = slices.Insert(record.Members, s.random.IntN(len(record.Members)+1), member)
		s.startNode(s.nodesByKey[member.Key])
	}
	s.proposeEpoch(record)
	return true
}

// advanceCommitteeChange follows the operator's procedure: it submits the change
// once the new members have bootstrapped, and stops a removed member once the
// others have switched. It waits for no retired or Byzantine node.
func (s *simulation) advanceCommitteeChange() {
	proposed := s.proposedEpoch
	if proposed == nil {
		return
	}
	isMember := func(n *node) bool {
		_, found := proposed.FindMember(n.Key)
		return found
	}
	if s.getLatestEpoch() != proposed {
		n, newest := s.drawNode((*node).isHonestAndRunning), s.nodes[len(s.nodes)-1]
		switch {
		case n == nil:
		case n.process.verifier.LatestEpoch().Epoch >= proposed.Epoch:
			s.recordEvent("epoch", "epoch", proposed.Epoch)
			s.epochs = append(s.epochs, proposed)
		case (newest.isRetired || !newest.isHonest() || !newest.isRecovering) && s.drawBool(3*retryProbability):
			s.submitCommitteeChange(n.process)
		}
		return
	}
	if proposed.IsDraining() {
		s.followDrain()
		return
	}
	hasSwitched := func(status *replica.Status) bool {
		return isReady(status) && status.Applied.Header.Epoch == proposed.Epoch
	}
	if len(s.listNodes(func(n *node) bool { return isMember(n) && n.isHonest() && !n.process.satisfies(hasSwitched) })) > 0 {
		return
	}
	for _, n := range s.listNodes(func(n *node) bool { return !isMember(n) && !n.Archive && n.isHonest() }) {
		s.recordEvent("retirement", "node", n.Name)
		s.crashNode(n)
		n.isRetired = true
	}
	s.proposedEpoch = nil
}

func (s *simulation) submitCommitteeChange(source *process) {
	change := &protocol.CommitteeChange{Record: *s.proposedEpoch, GovernanceSignatures: []protocol.GovernanceSignature{
		{Key: governanceSigner.PublicKey(), Signature: governanceSigner.Sign(s.proposedEpoch.ComputeDigest(s.network.ID))},
	}}
	for partition := range protocol.PartitionID(s.network.PartitionCount) {
		if n := s.findNode(source.node.Key, partition); n.isRunning() {
			if applied := n.process.getReplica(partition).Status().Applied; applied != nil {
				change.Readiness = append(change.Readiness, *applied)
			}
		}
	}
	operation := protocol.Operation{Chain: protocol.AdminChain, Kind: protocol.OperationChangeCommittee, Change: change}
	s.submitOperation(s.signOperation(operation), func() {})
}
