package replica

import (
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// drainMonitor ends a draining epoch without an operator. Each replica sends its latest certificate to its sibling
// of the admin chain's partition. As a leader, that one proposes the upgrade or the cancellation that they allow.
// See docs/internals/upgrade.md.
type drainMonitor struct {
	config *Config
	// notices holds the latest one from each partition, and is nil before the first.
	notices []drainNotice
	// savedSince holds the value of each member's latest savedNotice, and announcedSince that of this node's.
	savedSince     map[protocol.PublicKey]protocol.Timestamp
	announcedSince protocol.Timestamp
	// dueTime is since when findEnd has had a result at each maintenance, or zero.
	dueTime time.Time
}

// savedNotice tells the members of a partition that its sender has saved every chain of the drained interval that starts at drainedSince.
type savedNotice struct{ drainedSince protocol.Timestamp }

func (n *savedNotice) AppendTo(buffer []byte) []byte {
	return codec.AppendInt64(buffer, n.drainedSince)
}

func (n *savedNotice) Decode(reader *codec.Reader) {
	n.drainedSince = protocol.Timestamp(reader.ReadInt64())
}

// drainNotice has a replica's latest certificate.
type drainNotice struct {
	certificate protocol.Certificate
	// canConvert reports f+1 savedNotices for its drained interval. With fewer, a stopped chain could halt the conversion until a restart.
	canConvert bool
}

func (n *drainNotice) AppendTo(buffer []byte) []byte {
	return codec.AppendBool(n.certificate.AppendTo(buffer), n.canConvert)
}

func (n *drainNotice) Decode(reader *codec.Reader) {
	n.certificate.Decode(reader)
	n.canConvert = reader.ReadBool()
}

// findDrainingEpoch returns the record of the epoch that follows applied, or nil unless it is draining.
func (m *drainMonitor) findDrainingEpoch(applied *protocol.Header) *protocol.EpochRecord {
	if epoch, isKnown := m.config.Verifier.FindEpoch(applied.NextEpoch()); isKnown && epoch.IsDraining() {
		return epoch
	}
	return nil
}

// announceCertificate follows each batch.
func (m *drainMonitor) announceCertificate(applied *protocol.Certificate, hasSavedEveryChain func() bool) {
	config, epoch, drainedSince := m.config, m.findDrainingEpoch(&applied.Header), applied.Header.DrainedSince
	if config.Archive || epoch == nil {
		return
	}
	isSavedNoticeDue := drainedSince != 0 && drainedSince != m.announcedSince && hasSavedEveryChain()
	savedCount := 0
	for _, member := range epoch.Members {
		if isSavedNoticeDue {
			m.announcedSince = drainedSince
			config.Sender.Send(member.Key, config.Partition, peer.LaneReplica, encodeMessage(kindSavedNotice, &savedNotice{drainedSince}))
		}
		if drainedSince != 0 && m.savedSince[member.Key] == drainedSince {
			savedCount++
		}
	}
	admin, notice := config.Verifier.Network().PartitionOf(protocol.AdminChain), &drainNotice{*applied, savedCount > epoch.FaultLimit()}
	config.Sender.Send(config.Signer.PublicKey(), admin, peer.LaneReplica, encodeMessage(kindDrainNotice, notice))
}

// repeatAnnouncements runs at each maintenance, because a notice can be lost.
func (m *drainMonitor) repeatAnnouncements(applied *protocol.Certificate, hasSavedEveryChain func() bool) {
	m.announcedSince = 0
	m.announceCertificate(applied, hasSavedEveryChain)
}

func (m *drainMonitor) handleSavedNotice(from protocol.PublicKey, notice *savedNotice) {
	if _, isMember := m.config.Verifier.LatestEpoch().FindMember(from); !isMember {
		return
	}
	if m.savedSince == nil {
		m.savedSince = map[protocol.PublicKey]protocol.Timestamp{}
	}
	m.savedSince[from] = notice.drainedSince
}

func (m *drainMonitor) handleNotice(from protocol.PublicKey, notice *drainNotice) {
	partition, partitionCount := notice.certificate.Header.Partition, m.config.Verifier.Network().PartitionCount
	if from != m.config.Signer.PublicKey() || int(partition) >= partitionCount {
		return
	}
	if m.notices == nil {
		m.notices = make([]drainNotice, partitionCount)
	}
	m.notices[partition] = *notice
}

// findEnd returns the change that the batch after applied should have, or nil.
func (m *drainMonitor) findEnd(applied *protocol.Header) *protocol.CommitteeChange {
	epoch, verifier := m.findDrainingEpoch(applied), m.config.Verifier
	if epoch == nil || m.notices == nil || verifier.FindEpochChange(epoch.Epoch) != nil {
		return nil
	}
	readiness, canConvert := make([]protocol.Certificate, len(m.notices)), true
	for index, notice := range m.notices {
		if header := &notice.certificate.Header; header.Epoch != epoch.Epoch || verifier.CheckBatchRetained(header) != nil {
			return nil
		}
		readiness[index], canConvert = notice.certificate, canConvert && notice.canConvert
	}
	return epoch.EndDrain(&verifier.Network().Parameters, readiness, canConvert)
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
