package consensus

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// activity tracks which members are voting, as this node sees it. It affects only liveness.
type activity struct {
	*view
	// members is indexed by member index.
	members []memberActivity
	// timedOut holds the members that have sent a timeout at the current height.
	timedOut protocol.MemberSet
	// silenceDeadline is when every running member should have sent a timeout for
	// the height's first round change. It is zero in round 0.
	silenceDeadline time.Time
	// inactiveSince is when the first of the latest headers that do not record this member's votes was applied, or zero.
	inactiveSince time.Time
}

type memberActivity struct {
	lastVoteHeight   protocol.BatchHeight
	lastVoteTime     time.Time
	unreachableUntil time.Time
	// unreachableHeight is the highest height that was open when the member was last marked unreachable.
	unreachableHeight protocol.BatchHeight
	// activeSince is when the member last resumed voting, or was last marked unreachable.
	activeSince time.Time
	// isAbsent ends the member's activity window early, until it votes or times out, or a header lists it as active.
	isAbsent bool
	// omittingLeaders holds the leaders of the headers that have omitted the member since one listed it as active.
	omittingLeaders protocol.MemberSet
}

func (a *activity) startEpoch() { a.members = make([]memberActivity, len(a.committee.keys)) }

func (a *activity) startHeight() { a.timedOut, a.silenceDeadline = protocol.MemberSet{}, time.Time{} }

// recordRoundChange starts the wait for silent members, once per height.
func (a *activity) recordRoundChange(roundTimeout time.Duration) {
	if a.silenceDeadline.IsZero() {
		a.silenceDeadline = a.now.Add(roundTimeout / silentMemberDivisor)
	}
}

// recordMissingVotes follows a margin wait for commit votes that has expired. Members without a vote
// at the last activityHeights+1 heights would otherwise delay every batch of their activity window.
func (a *activity) recordMissingVotes() {
	for member := range a.members {
		state := &a.members[member]
		state.isAbsent = state.isAbsent || state.lastVoteHeight+activityHeights < a.position.Height
	}
}

// recordMissingTimeouts follows a margin wait for timeouts that has expired, which replaces the wait for silent members.
func (a *activity) recordMissingTimeouts() {
	a.silenceDeadline = a.now
	for member := range protocol.MemberIndex(len(a.members)) {
		a.members[member].isAbsent = a.isSilent(member)
	}
}

// isSilent reports whether member has sent neither a vote nor a timeout at the current height.
func (a *activity) isSilent(member protocol.MemberIndex) bool {
	return !a.timedOut.Contains(member) && a.members[member].lastVoteHeight < a.position.Height
}

// recordTimeout notes a timeout of member at the current height.
func (a *activity) recordTimeout(member protocol.MemberIndex) {
	a.timedOut.Add(member)
	a.members[member].isAbsent = false
}

// markUnreachable also records a gap in the member's voting, which can be shorter than its activity window.
func (a *activity) markUnreachable(member protocol.MemberIndex) {
	state := &a.members[member]
	state.unreachableUntil, state.unreachableHeight = a.now.Add(a.config.Timing.ActivityWindow), a.getKnownPosition().Height
	state.activeSince = a.now
}

// recordSigners follows each new tip. Only leaders receive votes, so the other members learn from the certificates that
// an unreachable member has returned. It may have voted up to one height above unreachableHeight before it failed.
func (a *activity) recordSigners() {
	if a.tip.Header.Epoch != a.committee.epoch {
		return
	}
	for _, vote := range a.tip.Votes {
		if int(vote.Member) < len(a.members) && a.tip.Header.Height > a.members[vote.Member].unreachableHeight+1 {
			a.markReachable(vote.Member)
		}
	}
}

func (a *activity) markReachable(member protocol.MemberIndex) {
	a.members[member].unreachableUntil = time.Time{}
}

func (a *activity) isUnreachable(member protocol.MemberIndex) bool {
	return a.now.Before(a.members[member].unreachableUntil)
}

func (a *activity) recordActivity(member protocol.MemberIndex, height protocol.BatchHeight) {
	state := &a.members[member]
	if !a.hasVotedRecently(member) {
		state.activeSince = a.now
	}
	state.lastVoteHeight = max(state.lastVoteHeight, height)
	state.lastVoteTime = a.now
	state.isAbsent = false
}

// inheritActivity copies the view of the tip's proposer, since only a leader
// receives votes.
func (a *activity) inheritActivity() {
	header := &a.tip.Header
	for member := range protocol.MemberIndex(len(a.committee.keys)) {
		if isActive(header, member) {
			a.recordActivity(member, header.Height)
		}
	}
}

// recordOmissions follows each new tip.
func (a *activity) recordOmissions() {
	header := &a.tip.Header
	for member := range protocol.MemberIndex(len(a.members)) {
		if state := &a.members[member]; isActive(header, member) {
			state.omittingLeaders = protocol.MemberSet{}
		} else {
			state.omittingLeaders.Add(header.Leadership.Leader)
		}
	}
}

// mayBeVoting is isVoting, but trusts another leader's omission of a former voter only once f+1 leaders agree.
func (a *activity) mayBeVoting(member protocol.MemberIndex) bool {
	state := &a.members[member]
	isUnconfirmed := !state.lastVoteTime.IsZero() && state.omittingLeaders.Count() <= a.committee.record.FaultLimit()
	return a.isVoting(member) || isUnconfirmed && !a.isLeader() && !a.isUnreachable(member)
}

// recordOwnActivity follows each new tip. isVoting is Status.Voting.
func (a *activity) recordOwnActivity(isVoting bool) {
	if !isVoting || isActive(&a.tip.Header, a.committee.self) {
		a.inactiveSince = time.Time{}
	} else if a.inactiveSince.IsZero() {
		a.inactiveSince = a.now
	}
}

// measureOwnInactivity is positive if the tip does not record this member as voting.
func (a *activity) measureOwnInactivity() time.Duration {
	switch {
	case isActive(&a.tip.Header, a.committee.self):
		return 0
	case a.inactiveSince.IsZero():
		return time.Millisecond
	}
	return max(a.now.Sub(a.inactiveSince), time.Millisecond)
}

// isActive reports whether header records member, of its next epoch, as voting.
func isActive(header *protocol.Header, member protocol.MemberIndex) bool {
	return header.Height == 0 || header.Leadership.Active.Contains(member)
}

// isVoting reports whether member can be expected to vote on the next batch.
func (a *activity) isVoting(member protocol.MemberIndex) bool {
	hasMissedRoundChange := a.position.Round > 0 && !a.now.Before(a.silenceDeadline) && a.isSilent(member)
	return a.hasVotedRecently(member) && !a.members[member].isAbsent && !hasMissedRoundChange && !a.isUnreachable(member)
}

func (a *activity) hasVotedRecently(member protocol.MemberIndex) bool {
	state := &a.members[member]
	return state.lastVoteHeight+activityHeights >= a.position.Height || a.now.Sub(state.lastVoteTime) < a.config.Timing.ActivityWindow
}

// hasBeenVoting reports whether member has been voting without a gap for windowCount times Timing.ActivityWindow.
func (a *activity) hasBeenVoting(member protocol.MemberIndex, windowCount int) bool {
	return a.isVoting(member) && a.now.Sub(a.members[member].activeSince) >= time.Duration(windowCount)*a.config.Timing.ActivityWindow
}

// isMarginExpected reports whether enough members are voting to wait for the
// durability margin.
func (a *activity) isMarginExpected() bool {
	return a.countMembers(a.isVoting) >= a.committee.record.Margin()
}

// isOwnVoteExpected reports whether a leader may wait for this node's vote: for split
// checks, or because the members that have been voting for longer miss the margin.
func (a *activity) isOwnVoteExpected() bool {
	isEstablished := func(member protocol.MemberIndex) bool { return a.hasBeenVoting(member, expectedVoterWindows) }
	return a.committee.isMember && a.isVoting(a.committee.self) &&
		(isEstablished(a.committee.self) || a.countMembers(isEstablished) < a.committee.record.Margin())
}

// listActive returns the members of next that this node sees voting, or all of
// them if it sees less than a quorum.
func (a *activity) listActive(next *protocol.EpochRecord) protocol.MemberSet {
	var active, all protocol.MemberSet
	for index, member := range next.Members {
		all.Add(protocol.MemberIndex(index))
		current, ok := a.committee.record.FindMember(member.Key)
		if ok && (member.Key == a.key || a.isVoting(current)) {
			active.Add(protocol.MemberIndex(index))
		}
	}
	if active.Count() < next.Quorum() {
		return all
	}
	return active
}
