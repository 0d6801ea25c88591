package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/recovery"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// siblingReport is the state of a replica, as far as a recovery concerns its siblings: its validator's replicas of the other partitions.
type siblingReport struct {
	partition protocol.PartitionID
	state     recovery.State
	// statements holds the accepted resume statements. areStatementsApplied reports that
	// they are durable, and that the replica knows nothing that they discard.
	statements           []protocol.ResumeStatement
	areStatementsApplied bool
	expectsReply         bool
	// unhostedRecord, which may be nil, is the sending node's record of the recipient's partition.
	unhostedRecord *consensus.ProgressRecord
	// tip is nil before protocol version 4, so nodes of peer.WireVersion3 never receive one.
	tip *recovery.Tip
	// confirmedHash is zero, or that of the recipient's final tip. The sender has then rejected
	// the other headers of that partition, and tip shows every use that it has made of them.
	confirmedHash protocol.Hash
	// coldStart accompanies tip, and is the sender's recovery.HeaderFilter.ColdStart.
	coldStart protocol.Timestamp
}

// AppendTo encodes recovery.StatePassed as recovery.StateSettled and a final flag.
func (m *siblingReport) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, m.partition), min(m.state, recovery.StateSettled))
	buffer = codec.AppendBool(codec.AppendBool(codec.AppendList(buffer, m.statements), m.areStatementsApplied), m.expectsReply)
	buffer = codec.AppendBool(codec.AppendOptional(buffer, m.unhostedRecord), m.state == recovery.StatePassed)
	if m.tip != nil {
		buffer = codec.AppendInt64(append(m.tip.AppendTo(buffer), m.confirmedHash[:]...), m.coldStart)
	}
	return buffer
}

func (m *siblingReport) Decode(reader *codec.Reader) {
	m.partition = codec.ReadUnsigned[protocol.PartitionID](reader)
	m.state = codec.ReadUnsigned[recovery.State](reader)
	m.statements = codec.ReadList[protocol.ResumeStatement](reader, protocol.MaxListItems)
	m.areStatementsApplied, m.expectsReply = reader.ReadBool(), reader.ReadBool()
	m.unhostedRecord = codec.ReadOptional[consensus.ProgressRecord](reader)
	if reader.ReadBool() {
		m.state = recovery.StatePassed
	}
	if reader.Remaining() > 0 {
		m.tip = &recovery.Tip{}
		m.tip.Decode(reader)
		reader.ReadFixed(m.confirmedHash[:])
		m.coldStart = protocol.Timestamp(reader.ReadInt64())
	}
}

func (m *siblingReport) hasAppliedStatement(statement *protocol.ResumeStatement) bool {
	return m.areStatementsApplied && slices.ContainsFunc(m.statements, func(listed protocol.ResumeStatement) bool {
		return listed.HasEqualContent(statement)
	})
}

type receivedSiblingReport struct {
	siblingReport
	receiveTime time.Time
}

// siblingSet exchanges reports with a replica's siblings.
type siblingSet struct {
	config     *Config
	machine    *consensus.Machine
	statements *statementState
	tips       *tipExchange
	// reports holds the latest report of each partition, or the zero value.
	reports   []receivedSiblingReport
	startTime time.Time
	// hasMismatch reports an engine.StreamMismatch, which must suspend every partition.
	hasMismatch bool
}

func (s *siblingSet) getOwnState() recovery.State {
	if s.hasMismatch {
		return recovery.StateRefused
	}
	return s.machine.GetRecoveryState()
}

func (s *siblingSet) sendReport(partition protocol.PartitionID, expectsReply bool) {
	config := s.config
	report := &siblingReport{partition: config.Partition, state: s.getOwnState(), expectsReply: expectsReply}
	for _, statement := range config.Verifier.ListResumeStatements() {
		report.statements = append(report.statements, *statement)
	}
	report.areStatementsApplied = s.statements.savedCount == len(report.statements) && !s.statements.hasDiscardedState()
	s.tips.addTip(report, partition)
	if record, isKept := config.UnhostedRecords[partition]; isKept {
		report.unhostedRecord = &record
	}
	config.Sender.Send(config.Signer.PublicKey(), partition, peer.LaneReplica, encodeMessage(kindSiblingReport, report))
}

func (s *siblingSet) broadcastReport(expectsReply bool) {
	for partition := range protocol.PartitionID(len(s.reports)) {
		if partition != s.config.Partition && !s.config.Archive {
			s.sendReport(partition, expectsReply)
		}
	}
}

// acceptStatements reports whether the node has verified every statement of report. It may not know the epoch of the signers yet.
func (s *siblingSet) acceptStatements(report *siblingReport) (areAccepted bool) {
	verifier, areAccepted := s.config.Verifier, true
	for index := range report.statements {
		switch statement := &report.statements[index]; {
		case verifier.HasResumeStatement(statement):
		case verifier.VerifyPastResumeStatement(statement) != nil:
			areAccepted = false
		default:
			verifier.AcceptResumeStatement(statement)
			s.machine.Tick(s.config.Loop.Now())
		}
	}
	return areAccepted
}

func (s *siblingSet) storeReport(report *siblingReport) {
	stored, now := &s.reports[report.partition], s.config.Loop.Now()
	isFirstReport := stored.receiveTime.IsZero()
	s.tips.storeTip(report)
	report.state = stored.state.ApplyReport(report.state)
	*stored = receivedSiblingReport{*report, now}
	if isFirstReport && s.hasOtherNodes() {
		s.machine.Tick(now) // The fence may wait for findAwaitedNode.
	}
	if report.expectsReply {
		s.sendReport(report.partition, false)
	}
}

func (s *siblingSet) hasOtherNodes() bool {
	return !s.config.Archive && s.config.HostedPartitionCount < len(s.reports)
}

// findAwaitedNode returns a partition whose node has not reported yet whether it keeps a progress record of this one.
// Such a node is one more absent source of this partition's evidence, so it gets the same grace period as an absent member.
func (s *siblingSet) findAwaitedNode() (partition int, isAwaited bool) {
	config := s.config
	if !s.hasOtherNodes() || config.Loop.Now().Sub(s.startTime) >= config.Options.Consensus.LongFenceGrace {
		return 0, false
	}
	// The nodes of an unlisted validator neither know nor announce an address, so no report can arrive.
	if config.IsKeyUnlisted != nil && config.IsKeyUnlisted() {
		return 0, false
	}
	for partition := range s.reports {
		if partition != int(config.Partition) && s.reports[partition].receiveTime.IsZero() {
			return partition, true
		}
	}
	return 0, false
}

// checkStatementsApplied keeps the replica from continuing after a recovery that a sibling could still undo.
// So the first batch after a statement proves that a quorum has applied it in every partition that it names.
func (s *siblingSet) checkStatementsApplied() error {
	highest := &s.machine.HighestCertificate().Header
	for _, statement := range s.config.Verifier.ListResumeStatements() {
		for index := 0; index < len(statement.Batches) && highest.Timestamp < statement.NotBefore; index++ {
			partition := statement.Batches[index].Partition
			if partition != s.config.Partition && int(partition) < len(s.reports) && !s.reports[partition].hasAppliedStatement(statement) {
				return fmt.Errorf("this validator's node of partition %d has not applied the resume statement", partition)
			}
		}
	}
	return nil
}

func (r *Replica) handleSiblingReport(from protocol.PublicKey, report *siblingReport) {
	if from != r.self || int(report.partition) >= r.network.PartitionCount || report.partition == r.config.Partition {
		return
	}
	// An unknown statement may have discarded the sibling's record. The node must not continue without it.
	areStatementsKnown := r.recovery.siblings.acceptStatements(report)
	if !areStatementsKnown && !report.state.IsUnsettled() {
		report.state, report.tip = recovery.StateUnknown, nil
	}
	if record := report.unhostedRecord; record != nil && record.Timestamp > r.recordCheck.record.Timestamp {
		r.startRecordCheck(*record)
		r.machine.AdoptProgressRecord(r.config.Loop.Now(), *record)
	} else if record != nil && areStatementsKnown {
		r.addOlderRecordCheck(*record, false)
	}
	if record := report.unhostedRecord; record != nil && areStatementsKnown {
		r.continueUncheckedRecords(*record, false)
	}
	r.recovery.siblings.storeReport(report)
	r.recovery.updateDecision()
}
