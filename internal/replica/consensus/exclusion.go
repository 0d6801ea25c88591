package consensus

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// From protocol version 2, only a lock of round 0 needs a quorum for each chain. In a later
// round, a member that excludes a chain prepares only a batch that already has a lock. The
// first lock of every batch therefore shows that a quorum executed each of its chains, and a
// chain that stops afterwards cannot keep the batch from being certified.

// mayVoteWithExclusions reports whether a vote for headerHash may exclude chains.
func (m *Machine) mayVoteWithExclusions(headerHash protocol.Hash) bool {
	return !m.committee.record.HasVersion(protocol.Version2) || m.position.Round == 0 || m.IsPrepared(headerHash)
}

// NewSkipFilter returns a function that reports whether a leader must leave a chain out of a fresh batch. Above round 0
// that includes every chain that would cost the batch a member's vote. It reads a snapshot, and any goroutine may call it.
func (m *Machine) NewSkipFilter() func(protocol.ChainID) bool {
	type reporter struct {
		memberReport
		isVoting bool
	}
	var reporters []reporter
	for member := range protocol.MemberIndex(len(m.reports.members)) {
		if state := &m.reports.members[member]; m.reports.anyUnavailable && len(state.report.unavailable) > 0 {
			reporters = append(reporters, reporter{*state, m.activity.isVoting(member)})
		}
	}
	if len(reporters) == 0 {
		return func(protocol.ChainID) bool { return false }
	}
	spareCount, isFirstRound := m.countMembers(m.activity.isVoting)-m.committee.record.Quorum(), m.position.Round == 0
	return func(chain protocol.ChainID) bool {
		isReported, lostCount := false, 0
		for index := range reporters {
			if next := &reporters[index]; next.listsChain(chain) {
				isReported = true
				if next.isVoting {
					lostCount++
				}
			}
		}
		return isReported && (!isFirstRound || lostCount > spareCount)
	}
}

func (s *memberReport) listsChain(chain protocol.ChainID) bool {
	index, isListed := slices.BinarySearch(s.report.unavailable, chain)
	if index == protocol.MaxExcludedChains {
		_, isListed = slices.BinarySearch(s.overflow, chain)
	}
	return isListed
}

// IsChainBlocked reports whether too few voting members run chain for a quorum,
// so that a leader must leave it out of its batches.
func (m *Machine) IsChainBlocked(chain protocol.ChainID) bool {
	return m.reports.isChainBlocked(chain, m.activity.isVoting)
}

// IsChainConfirmedBlocked is IsChainBlocked without trust in the active set of faulty leaders. Only such a chain excuses a leader's delay.
func (m *Machine) IsChainConfirmedBlocked(chain protocol.ChainID) bool {
	return m.reports.isChainBlocked(chain, m.activity.mayBeVoting)
}

func (r *reportSet) isChainBlocked(chain protocol.ChainID, isVoting func(protocol.MemberIndex) bool) bool {
	if !r.anyUnavailable {
		return false
	}
	runningCount, reported := 0, false
	for member := range protocol.MemberIndex(len(r.committee.keys)) {
		if r.members[member].listsChain(chain) {
			reported = true
		} else if isVoting(member) {
			runningCount++
		}
	}
	return reported && runningCount < r.committee.record.Quorum()
}

// IsChainRunningOnQuorum reports whether a quorum of voting members have current reports that show chain
// running. It is stronger than the negation of IsChainBlocked, which assumes that a silent member runs it.
func (m *Machine) IsChainRunningOnQuorum(chain protocol.ChainID) bool {
	runningCount := m.countRunningMembers(chain)
	return runningCount > 0 && runningCount >= m.committee.record.Quorum()
}

// IsChainRunningOnCorrectMember is IsChainRunningOnQuorum for f+1 members.
func (m *Machine) IsChainRunningOnCorrectMember(chain protocol.ChainID) bool {
	runningCount := m.countRunningMembers(chain)
	return runningCount > 0 && runningCount > m.committee.record.FaultLimit()
}

func (m *Machine) countRunningMembers(chain protocol.ChainID) int {
	return m.countMembers(func(member protocol.MemberIndex) bool {
		return m.activity.isVoting(member) && m.reports.members[member].showsChainRunning(chain)
	})
}

// showsChainRunning is false for a missing or expired report, and beyond the end of a list that may be truncated.
func (s *memberReport) showsChainRunning(chain protocol.ChainID) bool {
	index, isListed := slices.BinarySearch(s.report.unavailable, chain)
	return !s.reportTime.IsZero() && !isListed && index < protocol.MaxExcludedChains
}
