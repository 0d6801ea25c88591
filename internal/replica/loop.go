package replica

import "time"

// A replica's state has two parts. The voting state is the consensus machine, the log's
// write queue and Replica.requests. Everything else belongs to the gate, which is Config.Loop
// for all other code.
//
// A batch executes outside the loop with the gate closed. The execution may then use the
// gate's state, and the loop runs only voting tasks: consensus messages, the machine's
// timers and completed log writes. With the gate open, a task may use both parts.
// See docs/internals/architecture.md#concurrency.

// wakeTimer is the one timer for all deadlines of a replica.
type wakeTimer struct {
	// deadline is zero unless cancel belongs to a pending timer.
	deadline time.Time
	cancel   func()
}

func (r *Replica) postTask(task func()) { r.gate.Post(func() { r.runTask(task) }) }

func (r *Replica) offloadTask(work, done func()) {
	r.gate.Offload(work, func() { r.runTask(done) })
}

func (r *Replica) offloadVotingTask(work, done func()) {
	r.gate.Loop.Offload(work, func() { r.runVotingTask(done) })
}

// runTask is how every task of the gate enters the replica. It runs task unless the
// partition has stopped, and then does all the work that has become possible.
func (r *Replica) runTask(task func()) {
	if err := r.findVotingFailure(); err != nil {
		r.stopPartition(err)
	}
	if r.failure != nil {
		return
	}
	task()
	if r.failure == nil {
		r.continueRecordCheck()
	}
	for hasProgress := true; hasProgress && r.failure == nil; {
		r.recovery.followMachine()
		r.castVote()
		r.processOutput()
		hasProgress = r.processRequest()
	}
	if r.failure == nil {
		r.followLeader()
		if r.isParticipating() {
			r.vouchers.updateTrust(r.machine.CanRiskRound(), &r.follower.applied.Header)
		}
		r.proposeIfDue()
		r.draftSender.sendAhead()
		r.verifyAdmitted()
		if r.config.SetUrgent != nil {
			r.config.SetUrgent(r.leader.current == r.self || !r.isParticipating())
		}
		r.continueStartup()
		r.reportFence()
		if r.isParticipating() {
			r.recovery.statements.recordServedHeader(&r.follower.applied.Header)
		}
		r.fetchMissingBatches()
		r.updateProposalPause()
		r.log.Flush()
		r.scheduleWake(r.proposal.deadline, r.fetcher.Deadline())
	}
	r.publishLedger()
}

// runVotingTask is runTask for a task that uses only the voting state, and so need not wait for an execution.
func (r *Replica) runVotingTask(task func()) {
	switch {
	case !r.gate.IsClosed():
		r.gate.RunTask(func() { r.runTask(task) })
	case r.failure == nil && r.findVotingFailure() == nil:
		task()
		r.processOutput()
		r.scheduleWake()
		r.publishLedger()
	}
}

// runExecution is Gate.RunExclusive for work that executes a batch. prepare runs only with an open ledger.
func (r *Replica) runExecution(prepare func() (work, done func())) {
	ledger := r.ledger
	r.gate.RunExclusive(func() (func(), func()) {
		if ledger == nil || r.ledger != ledger {
			return nil, nil
		}
		work, done := prepare()
		return work, func() {
			reports := r.ledgerReports
			r.ledgerReports = nil
			for _, report := range reports {
				report()
			}
			r.runTask(done)
		}
	})
}

// ExecutionTime returns the total time for which batches have executed outside the loop.
func (r *Replica) ExecutionTime() time.Duration { return r.gate.ClosedTime() }

// handleLedgerReport runs report, a callback of the ledger, on the loop and before any vote for
// the execution that causes it (P3).
func (r *Replica) handleLedgerReport(report func()) {
	if r.gate.IsClosed() {
		r.ledgerReports = append(r.ledgerReports, report)
		return
	}
	report()
}

// scheduleWake arranges a task at the earliest of the machine's deadline and
// the others that are not zero, unless one comes sooner.
func (r *Replica) scheduleWake(others ...time.Time) {
	deadline := r.machine.NextDeadline()
	for _, other := range others {
		if !other.IsZero() && other.Before(deadline) {
			deadline = other
		}
	}
	if !r.wake.deadline.IsZero() {
		if !deadline.Before(r.wake.deadline) {
			return
		}
		r.wake.cancel()
	}
	loop := r.gate.Loop
	r.wake = wakeTimer{deadline, loop.Schedule(deadline.Sub(loop.Now()), func() {
		r.wake = wakeTimer{}
		r.runVotingTask(func() { r.machine.Tick(loop.Now()) })
	})}
}
