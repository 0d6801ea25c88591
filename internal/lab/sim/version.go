package sim

import "github.com/corvane-pay/cairn/internal/protocol"

// exerciseVersions proposes the protocol version of the scenario after a third of the load, and submits
// an operation of version 2, which nodes must refuse in version 1.
func (s *simulation) exerciseVersions() {
	if record := *s.getLatestEpoch(); !record.HasVersion(s.scenario.protocolVersion) && s.proposedEpoch == nil && s.getElapsed() > s.scenario.loadDuration/3 {
		record.Epoch++
		s.proposeEpoch(record)
	}
	operation := drawElement(s.random,
		protocol.Operation{Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{RecordBytes: 400, PlaceholdersPerHour: 1}, Chain: s.drawChain()},
		protocol.Operation{Kind: protocol.OperationApproveSubscriber, Target: s.drawChain()},
		protocol.Operation{Kind: protocol.OperationRemoveSubscriber, Target: s.drawChain()},
		protocol.Operation{Kind: protocol.OperationSetSubscriptionPolicy, Policy: drawElement(s.random, protocol.SubscriptionsOpen, protocol.SubscriptionsApproved)},
	)
	s.submitOperation(s.signOperation(operation), func() {})
}

// proposeEpoch starts a committee change to record, at the protocol version of the scenario or above.
func (s *simulation) proposeEpoch(record protocol.EpochRecord) {
	record.ProtocolVersion, record.LeaderTerm = max(record.ProtocolVersion, s.scenario.protocolVersion), s.scenario.leaderTerm
	s.proposedEpoch = &record
}
