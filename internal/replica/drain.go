package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// drainMonitor ends a draining epoch without an operator. Each replica sends its latest certificate to its sibling
// of the admin chain's partition. As a leader, that one proposes the upgrade or the cancellation that they allow.
// See docs/internals/upgrade.md.
type drainMonitor struct {
	config *Config
	// readiness holds the latest certificate from each partition, and is nil before the first.
	readiness []protocol.Certificate
	// dueTime is since when findEnd has had a result at each maintenance, or zero.
	dueTime time.Time
}

// findDrainingEpoch returns the record of the epoch that follows applied, or nil unless it is draining.
func (m *drainMonitor) findDrainingEpoch(applied *protocol.Header) *protocol.EpochRecord {
	if epoch, isKnown := m.config.Verifier.FindEpoch(applied.NextEpoch()); isKnown && epoch.IsDraining() {
		return epoch
	}
	return nil
}

// announceCertificate follows each batch. It also runs at each maintenance, because a notice can be lost.
func (m *drainMonitor) announceCertificate(applied *protocol.Certificate) {
	if config := m.config; !config.Archive && m.findDrainingEpoch(&applied.Header) != nil {
		admin := config.Verifier.Network().PartitionOf(protocol.AdminChain)
		config.Sender.Send(config.Signer.PublicKey(), admin, peer.LaneReplica, encodeMessage(kindDrainNotice, applied))
	}
}

func (m *drainMonitor) handleNotice(from protocol.PublicKey, certificate *protocol.Certificate) {
	partitionCount := m.config.Verifier.Network().PartitionCount
	if from != m.config.Signer.PublicKey() || int(certificate.Header.Partition) >= partitionCount {
		return
	}
	if m.readiness == nil {
		m.readiness = make([]protocol.Certificate, partitionCount)
	}
	m.readiness[certificate.Header.Partition] = *certificate
}

// findEnd returns the change that the batch after applied should have, or nil.
func (m *drainMonitor) findEnd(applied *protocol.Header) *protocol.CommitteeChange {
	epoch, verifier := m.findDrainingEpoch(applied), m.config.Verifier
	if epoch == nil || m.readiness == nil || verifier.FindEpochChange(epoch.Epoch) != nil {
		return nil
	}
	for index := range m.readiness {
		if header := &m.readiness[index].Header; header.Epoch != epoch.Epoch || verifier.CheckBatchRetained(header) != nil {
			return nil
		}
	}
	return epoch.EndDrain(&verifier.Network().Parameters, append([]protocol.Certificate(nil), m.readiness...))
}

// appendEnd adds the result of findEnd to input. It bypasses the mempool, which the waiting payments may have filled.
func (m *drainMonitor) appendEnd(input *engine.BuildInput, applied *protocol.Header) {
	change := m.findEnd(applied)
	if change == nil {
		return
	}
	operation := &protocol.Operation{
		Chain: protocol.AdminChain, ID: protocol.ComposeOperationID(input.Timestamp, [16]byte{}),
		Kind: protocol.OperationChangeCommittee, Change: change,
	}
	digest := operation.ComputeDigest(m.config.Verifier.Network().ID)
	input.Operations = append(input.Operations, engine.Request{Operation: operation, Digest: digest})
}

// findDueTime runs at each maintenance. It returns since when the leader could have ended the drain, if it can.
func (m *drainMonitor) findDueTime(applied *protocol.Header) (dueTime time.Time, isDue bool) {
	if m.findEnd(applied) == nil {
		m.dueTime = time.Time{}
	} else if m.dueTime.IsZero() {
		m.dueTime = m.config.Loop.Now()
	}
	return m.dueTime, !m.dueTime.IsZero()
}

// weighCheckpoints counts the checkpoints of a draining batch as messages. They are its work, and without them the cost limit
// would fall to its minimum while payments wait for many small batches.
func (m *drainMonitor) weighCheckpoints(header *protocol.Header, counts engine.BodyCounts) engine.BodyCounts {
	if m.findDrainingEpoch(header) != nil {
		counts.Messages += checkpointShareDivisor * counts.Checkpoints
	}
	return counts
}
