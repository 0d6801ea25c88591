package mempool

import (
	"slices"
	"sort"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// SetProposer names the member that receives the verified operations. It forwards
// all of them except proposed, which the current proposal has already.
func (p *Pool) SetProposer(proposer protocol.PublicKey, proposed []engine.Request) {
	p.proposer = proposer
	if proposer != p.config.Self {
		p.DropVouched()
	}
	if len(p.verified) == 0 {
		return
	}
	isProposed := make(map[protocol.Hash]bool, len(proposed))
	for index := range proposed {
		isProposed[proposed[index].Digest] = true
	}
	p.forwardEntries(slices.DeleteFunc(slices.Clone(p.listVerified()), func(waiting *entry) bool { return isProposed[waiting.Digest] }), proposer)
}

func (p *Pool) forwardEntries(entries []*entry, to protocol.PublicKey) {
	if len(entries) == 0 || to == p.config.Self || to.IsZero() {
		return
	}
	requests := make([]engine.Request, 0, len(entries))
	for _, forwarded := range entries {
		if !forwarded.isVouched {
			requests = append(requests, forwarded.Request)
		}
	}
	p.config.Forward(to, requests)
}

// Sweep ends the waiting operations that are decided, and forwards at most maxCount lost ones again.
// progressTime is when the leader last changed or showed progress.
//
// If the leader has left an operation out for censorshipTimeout, Sweep sends it to every member, so that all of them
// see the same wait and replace the leader. It then returns the start of that wait, and otherwise the zero time.
func (p *Pool) Sweep(maxCount int, progressTime time.Time, censorshipTimeout time.Duration) (waitStart time.Time) {
	now := p.config.Now()
	var overdue []*entry
	p.blockedCount = 0
	order, isDraining := relayOrder{ledger: p.ledger}, p.isDraining()
	for _, waiting := range p.listVerified() {
		// A drain holds many operations, and reading all their chains would delay its batches.
		isHeld := isDraining && waiting.Operation.Chain != protocol.AdminChain && !p.isExpired(waiting.Operation)
		switch isOverdue := now.Sub(waiting.checkTime) >= p.config.SweepInterval; {
		case isOverdue && !isHeld && p.finishIfDecided(waiting):
		case p.config.IsChainBlocked(waiting.Operation.Chain):
			p.blockedCount++
			if isOverdue && !p.config.IsChainConfirmedBlocked(waiting.Operation.Chain) {
				overdue = append(overdue, waiting)
			}
		case isDraining && waiting.Operation.Chain != protocol.AdminChain,
			(isOverdue || waiting.isExcess) && p.isBackpressured(waiting.Operation):
			// The leader leaves it out until the drain ends or the backlog shrinks. A later sweep then forwards it as lost.
			p.blockedCount++
			waiting.backpressureTime = now
		case order.mustWait(waiting):
			// The leader defers it, which is no censorship. Only a leader that has it ends that wait.
			p.blockedCount++
			waiting.backpressureTime = now
			if isOverdue {
				overdue = append(overdue, waiting)
			}
		case isOverdue:
			overdue = append(overdue, waiting)
		}
	}
	lostCount := min(len(overdue), maxCount)
	if now.Sub(progressTime) < p.config.SweepInterval {
		// A busy leader takes operations in order, so it lacks only those that it has passed over or dropped.
		passedCount := sort.Search(lostCount, func(index int) bool { return !overdue[index].checkTime.Before(p.servedTime) })
		for lostCount > passedCount && overdue[lostCount-1].backpressureTime.IsZero() {
			lostCount--
		}
	}
	p.forwardEntries(overdue[:lostCount], p.proposer)
	overdue = slices.DeleteFunc(overdue, func(waiting *entry) bool { return now.Sub(waiting.backpressureTime) < censorshipTimeout })
	if len(overdue) == 0 || now.Sub(overdue[0].checkTime) < censorshipTimeout || now.Sub(progressTime) < censorshipTimeout {
		return time.Time{}
	}
	for _, member := range p.config.Verifier.LatestEpoch().Members {
		p.forwardEntries(overdue[:min(len(overdue), maxCensoredOperations)], member.Key)
	}
	return overdue[0].checkTime
}
