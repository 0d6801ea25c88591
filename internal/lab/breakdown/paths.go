package breakdown

import (
	"github.com/corvane-pay/cairn/internal/replica/timing"
)

// The steps whose shortest durations make up the limit.
const (
	stepLockTransfer   = "lock transfer"
	stepCommitWrite    = "commit vote write"
	stepCommitTransfer = "commit vote transfer"
	stepMargin         = "durability margin"
)

// path divides the time of one batch or payment into consecutive steps. All paths of a kind have the same steps.
type path struct {
	start, end int64
	steps      []pathStep
	// operationCount is 0 for a payment.
	operationCount uint32
}

type pathStep struct {
	name string
	// member is "" if the step waits for no member in particular.
	member string
	micros int64
}

func newPath(start int64) *path { return &path{start: start, end: start} }

// addStep extends the path to end. The step is empty if end is earlier, or 0, so that the steps always add up to the total.
func (p *path) addStep(name, member string, end int64) {
	end = max(end, p.end)
	p.steps = append(p.steps, pathStep{name, member, end - p.end})
	p.end = end
}

// tracePath follows a batch from the application of its parent, through the voters whose votes came last, to its own
// application on the leader. It returns nil if a record is missing.
func (b *batch) tracePath() *path {
	leader := b.leader
	if leader == nil || leader.parentAppliedAt == 0 {
		return nil
	}
	preparer, committer := b.findVoter(leader.lastPrepareVoter), b.findVoter(leader.lastCommitVoter)
	if preparer == nil || committer == nil {
		return nil
	}
	p, name := newPath(leader.parentAppliedAt), leader.node.name
	p.operationCount = leader.operationCount
	var roundStart int64
	if leader.round > 0 {
		roundStart = leader.getStartTime()
	}
	p.addStep("failed rounds", "", roundStart)
	p.addStep("batch interval", name, leader.getStartTime())
	p.addStep("build", name, leader.times[timing.Proposed])
	// The leader's own events bound those of a voter, whose clock is only estimated.
	addVoterStep := func(step string, voter *memberRecord, kind, bound timing.Kind) {
		p.addStep(step, voter.node.name, min(voter.times[kind], leader.times[bound]))
	}
	addVoterStep("proposal transfer", preparer, timing.ProposalReceived, timing.Locked)
	addVoterStep("voter's queue", preparer, timing.ExecutionStarted, timing.Locked)
	addVoterStep("execution", preparer, timing.Executed, timing.Locked)
	addVoterStep("owner signatures", preparer, timing.Validated, timing.Locked)
	addVoterStep("prepare vote write", preparer, timing.PrepareSent, timing.Locked)
	p.addStep("prepare vote transfer", preparer.node.name, leader.times[timing.Locked])
	addVoterStep(stepLockTransfer, committer, timing.CommitSigned, timing.Certified)
	addVoterStep(stepCommitWrite, committer, timing.CommitSent, timing.Certified)
	p.addStep(stepCommitTransfer, committer.node.name, leader.times[timing.CommitQuorumReached])
	p.addStep(stepMargin, committer.node.name, leader.times[timing.Certified])
	p.addStep("certificate write", name, leader.times[timing.Logged])
	p.addStep("apply", name, leader.times[timing.Applied])
	return p
}

// findAwaitedMember returns the member for which a batch has waited longest after its start, or "".
func (p *path) findAwaitedMember() string {
	waits := memberWaits{}
	for _, step := range p.steps[2:] {
		waits[step.member] += step.micros
	}
	return waits.findLongest()
}

// tracePayment follows a payment through its two batches. It returns nil if the leader of one has not reported it.
// awaitedMembers has the result of findAwaitedMember for each batch.
func (r *Recording) tracePayment(paid *payment, awaitedMembers map[batchID]string) *path {
	debit, credit := r.findLeader(paid.debit), r.findLeader(paid.credit)
	if debit == nil || credit == nil {
		return nil
	}
	p := newPath(paid.scheduledAt)
	addStep := func(name, member string, end int64) { p.addStep(name, member, min(end, paid.completedAt)) }
	addStep("load generator", "", paid.submittedAt)
	nextStart, awaited := r.findNextStart(paid.debit, p.end, awaitedMembers)
	addStep("wait for a batch", awaited, nextStart)
	addStep("admission and forwarding", paid.entryMember, debit.getStartTime())
	addStep("debit batch", awaitedMembers[paid.debit], debit.times[timing.Certified])
	nextStart, awaited = r.findNextStart(paid.credit, p.end, awaitedMembers)
	addStep("wait for a second batch", awaited, nextStart)
	addStep("delivery and relay", credit.node.name, credit.getStartTime())
	addStep("credit batch", awaitedMembers[paid.credit], credit.times[timing.Certified])
	addStep("late debit result", paid.entryMember, paid.sentAt)
	addStep("credit result", "", paid.completedAt)
	return p
}

// findNextStart returns the start of the first batch up to last that began after readyAt, and the member
// for which its parent waited. Any later batch up to last is one that the payment has missed.
func (r *Recording) findNextStart(last batchID, readyAt int64, awaitedMembers map[batchID]string) (start int64, awaited string) {
	for id := last; ; id.height-- {
		leader := r.findLeader(id)
		if leader == nil || id != last && leader.getStartTime() <= readyAt {
			return start, awaitedMembers[id]
		}
		start = leader.getStartTime()
	}
}
