package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// A replica's siblings are its validator's replicas of the other partitions. If one of those partitions has lost batches,
// this one may have used them. So a member suspends its votes on its siblings' reports, and a partition certifies nothing
// while more than f members do. See docs/internals/history.md#recoveries.

// ErrPartitionSuspended reports that a member casts no votes because of the state of another partition.
var ErrPartitionSuspended = errors.New("voting is suspended until another partition can resume")

// siblingReport is the state of a replica, as far as a recovery concerns its siblings.
type siblingReport struct {
	partition    protocol.PartitionID
	continuation consensus.Continuation
	// statements holds the accepted resume statements. areStatementsApplied reports that
	// they are durable, and that the replica knows nothing that they discard.
	statements           []protocol.ResumeStatement
	areStatementsApplied bool
	expectsReply         bool
	// unhostedRecord, which may be nil, is the sending node's record of the recipient's partition.
	unhostedRecord *consensus.ProgressRecord
	hasPassedFence bool
}

func (m *siblingReport) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendUvarint(codec.AppendUvarint(buffer, m.partition), m.continuation), m.statements)
	buffer = codec.AppendOptional(codec.AppendBool(codec.AppendBool(buffer, m.areStatementsApplied), m.expectsReply), m.unhostedRecord)
	return codec.AppendBool(buffer, m.hasPassedFence)
}

func (m *siblingReport) Decode(reader *codec.Reader) {
	m.partition = codec.ReadUnsigned[protocol.PartitionID](reader)
	m.continuation = codec.ReadUnsigned[consensus.Continuation](reader)
	m.statements = codec.ReadList[protocol.ResumeStatement](reader, protocol.MaxListItems)
	m.areStatementsApplied, m.expectsReply = reader.ReadBool(), reader.ReadBool()
	m.unhostedRecord = codec.ReadOptional[consensus.ProgressRecord](reader)
	m.hasPassedFence = reader.ReadBool()
}

func (m *siblingReport) hasAppliedStatement(statement *protocol.ResumeStatement) bool {
	return m.areStatementsApplied && slices.ContainsFunc(m.statements, func(listed protocol.ResumeStatement) bool { return listed.HasEqualContent(statement) })
}

type receivedSiblingReport struct {
	siblingReport
	receiveTime time.Time
}

type siblingState struct {
	// reports holds the latest report of each partition, or the zero value.
	reports []receivedSiblingReport
	// evidence has one element for each partition.
	evidence  []runningEvidence
	startTime time.Time
	// sentContinuation is that of the latest report to all siblings.
	sentContinuation consensus.Continuation
	// savedStatementCount is the number of the verifier's resume statements that are durable.
	savedStatementCount int
	// firstServedHeader is the tip at which the replica began to receive messages, or nil.
	// initialStatementCount is the number of resume statements that the verifier had then.
	firstServedHeader     *protocol.Header
	initialStatementCount int
}

func (r *Replica) sendSiblingReport(partition protocol.PartitionID, expectsReply bool) {
	report := &siblingReport{partition: r.config.Partition, continuation: r.machine.GetContinuation(), expectsReply: expectsReply}
	report.hasPassedFence = r.machine.Fence() == consensus.FencePassed
	for _, statement := range r.config.Verifier.ListResumeStatements() {
		report.statements = append(report.statements, *statement)
	}
	report.areStatementsApplied = r.siblings.savedStatementCount == len(report.statements) && !r.hasDiscardedState()
	if record, isKept := r.config.UnhostedRecords[partition]; isKept {
		report.unhostedRecord = &record
	}
	r.config.Sender.Send(r.self, partition, peer.LaneReplica, encodeMessage(kindSiblingReport, report))
}

func (r *Replica) broadcastSiblingReport(expectsReply bool) {
	r.siblings.sentContinuation = r.machine.GetContinuation()
	for partition := range protocol.PartitionID(r.network.PartitionCount) {
		if partition != r.config.Partition && !r.config.Archive {
			r.sendSiblingReport(partition, expectsReply)
		}
	}
}

// pollSiblings runs once per maintenance interval. A replica that votes sends nothing.
func (r *Replica) pollSiblings() {
	err := r.checkSiblings()
	if errors.Is(err, ErrPartitionSuspended) {
		r.machine.PublishRecordedCertificate(r.config.Loop.Now())
	}
	if err != nil || r.machine.Fence() == consensus.FenceQuerying {
		r.broadcastSiblingReport(true)
	}
}

// updateSiblings runs after every task, so that a restart of all partitions does not wait for pollSiblings.
func (r *Replica) updateSiblings() {
	if r.siblings.firstServedHeader == nil && r.isParticipating() {
		r.siblings.firstServedHeader, r.siblings.initialStatementCount = &r.follower.applied.Header, len(r.config.Verifier.ListResumeStatements())
	}
	if r.machine.GetContinuation() != r.siblings.sentContinuation {
		r.broadcastSiblingReport(r.machine.Fence() != consensus.FencePassed)
	}
}

func (r *Replica) handleSiblingReport(from protocol.PublicKey, report *siblingReport) {
	if from != r.self || int(report.partition) >= r.network.PartitionCount || report.partition == r.config.Partition {
		return
	}
	verifier, now := r.config.Verifier, r.config.Loop.Now()
	areStatementsKnown := true // An unknown one may have discarded the sibling's record.
	for index := range report.statements {
		statement := &report.statements[index]
		if verifier.HasResumeStatement(statement) {
			continue
		}
		if verifier.VerifyPastResumeStatement(statement) != nil {
			// The node may not know the epoch of its signers yet. It must not continue without the statement.
			report.continuation, areStatementsKnown = consensus.ContinuationUnknown, false
			continue
		}
		verifier.AcceptResumeStatement(statement)
		r.machine.Tick(now)
	}
	if record := report.unhostedRecord; record != nil && record.Timestamp > r.recordCheck.record.Timestamp {
		r.startRecordCheck(*record)
		r.machine.AdoptProgressRecord(now, *record)
	} else if record != nil && areStatementsKnown {
		r.addOlderRecordCheck(*record, false)
	}
	if record := report.unhostedRecord; record != nil && areStatementsKnown {
		r.continueUncheckedRecords(*record, false)
	}
	isFirstReport := r.siblings.reports[report.partition].receiveTime.IsZero()
	r.siblings.reports[report.partition] = receivedSiblingReport{*report, now}
	if isFirstReport && r.hasSiblingNodes() {
		r.machine.Tick(now)
	}
	if report.expectsReply {
		r.sendSiblingReport(report.partition, false)
	}
}

func (r *Replica) hasSiblingNodes() bool {
	return !r.config.Archive && r.config.HostedPartitionCount < r.network.PartitionCount
}

// findAwaitedSibling returns a partition whose node has not reported yet whether it keeps a progress record of this one.
func (r *Replica) findAwaitedSibling() (partition int, isAwaited bool) {
	if !r.hasSiblingNodes() || r.config.Loop.Now().Sub(r.siblings.startTime) >= r.options.Consensus.LongFenceGrace {
		return 0, false
	}
	// The nodes of an unlisted validator neither know nor announce an address, so no report can arrive.
	if r.config.IsKeyUnlisted != nil && r.config.IsKeyUnlisted() {
		return 0, false
	}
	for partition := range r.siblings.reports {
		if partition != int(r.config.Partition) && r.siblings.reports[partition].receiveTime.IsZero() {
			return partition, true
		}
	}
	return 0, false
}

// checkSiblings returns why the replica must neither propose nor vote, or nil.
func (r *Replica) checkSiblings() error {
	highest := &r.machine.HighestCertificate().Header
	if r.config.Archive || highest.Height == 0 {
		return nil
	}
	now, grace := r.config.Loop.Now(), r.options.Consensus.LongFenceGrace
	var err error
	for partition := range r.siblings.reports {
		report := &r.siblings.reports[partition]
		switch {
		case partition == int(r.config.Partition):
		case report.continuation == consensus.ContinuationRefused && now.Sub(report.receiveTime) < grace:
			return fmt.Errorf(`partition %d: %w: partition %d may have lost batches that this one has used: `+
				`bring back a disk with them, or give them up with "cairn resume"`, r.config.Partition, ErrPartitionSuspended, partition)
		case err != nil || report.continuation == consensus.ContinuationAllowed:
		case r.isSiblingInDoubt(partition) && !r.hasRunningMembers(partition):
			err = fmt.Errorf("this validator's node of partition %d has no intact log, and cannot tell yet whether that partition has lost batches", partition)
		case !r.machine.IsPartitionRunning() && now.Sub(r.siblings.startTime) < grace:
			err = fmt.Errorf("every member has restarted, and this validator's node of partition %d cannot tell yet whether that has lost batches", partition)
		}
	}
	if err != nil {
		return err
	}
	return r.checkStatementsApplied(highest)
}

// checkStatementsApplied keeps the replica from continuing after a recovery that a sibling could still undo.
// So the first batch after a statement proves that a quorum has applied it in every partition that it names.
func (r *Replica) checkStatementsApplied(highest *protocol.Header) error {
	if r.hasDiscardedState() {
		return errors.New("the node must first remove what a recovery has discarded")
	}
	for _, statement := range r.config.Verifier.ListResumeStatements() {
		for index := 0; index < len(statement.Batches) && highest.Timestamp < statement.NotBefore; index++ {
			partition := statement.Batches[index].Partition
			if partition != r.config.Partition && int(partition) < len(r.siblings.reports) && !r.siblings.reports[partition].hasAppliedStatement(statement) {
				return fmt.Errorf("this validator's node of partition %d has not applied the resume statement", partition)
			}
		}
	}
	return nil
}

// hasDiscardedState reports whether a resume statement discards a batch or a committee change that
// the replica knows, or may discard the batch of a message that it has received from another partition.
func (r *Replica) hasDiscardedState() bool {
	verifier, siblings := r.config.Verifier, &r.siblings
	statements := verifier.ListResumeStatements()
	if len(statements) == 0 {
		return false
	}
	if first := siblings.firstServedHeader; first != nil && slices.ContainsFunc(statements[siblings.initialStatementCount:],
		func(statement *protocol.ResumeStatement) bool { return first.Timestamp < statement.NotBefore }) {
		return true
	}
	known := []*protocol.Certificate{r.machine.HighestCertificate(), r.follower.machineTip, r.log.Tip(), r.startup.pivot}
	for _, change := range verifier.ListEpochChanges(max(verifier.LatestEpoch().Epoch, 1) - 1) {
		known = append(known, change.Certificate)
	}
	return slices.ContainsFunc(known, func(certificate *protocol.Certificate) bool {
		return certificate != nil && verifier.CheckBatchRetained(&certificate.Header) != nil
	})
}

// ReportDiscardedState calls report, on the replica's loop, if hasDiscardedState. Only RemoveDiscardedBatches, a new Verifier
// and a new Replica end that. It also works after a failure. The verifier's first savedCount resume statements must be durable.
func (r *Replica) ReportDiscardedState(savedCount int, report func()) {
	r.config.Loop.Post(func() {
		r.siblings.savedStatementCount = savedCount
		if r.hasDiscardedState() {
			report()
		}
	})
}

// describeSuspension adds the result of checkSiblings to the status of a member that could otherwise vote.
func (r *Replica) describeSuspension(status *Status) {
	if !status.Consensus.Member || status.Consensus.Fence == consensus.FenceQuerying || status.Err != nil {
		return
	}
	switch err := r.checkSiblings(); {
	case err == nil:
		return
	case errors.Is(err, ErrPartitionSuspended):
		status.Err = err
	case len(status.Consensus.WaitingFor) == 0:
		status.Consensus.WaitingFor, status.Consensus.WaitCause = []protocol.PublicKey{r.self}, err.Error()
	}
	status.Consensus.Voting = false
	if status.Phase == PhaseReady {
		status.Phase = PhaseFenced
	}
}
