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

// MustSkipChain reports whether a leader must leave chain out of a fresh batch. Above
// round 0 that includes every chain that would cost the batch a member's vote.
func (m *Machine) MustSkipChain(chain protocol.ChainID) bool {
	if m.position.Round == 0 || !m.reports.anyUnavailable {
		return m.IsChainBlocked(chain)
	}
	for index := range m.reports.members {
		if _, isReported := slices.BinarySearch(m.reports.members[index].report.unavailable, chain); isReported {
			return true
		}
	}
	return false
}

// ListSkippedChains returns, in ascending order, the chains for which MustSkipChain is true.
func (m *Machine) ListSkippedChains() []protocol.ChainID {
	if !m.reports.anyUnavailable {
		return nil
	}
	var reported []protocol.ChainID
	for index := range m.reports.members {
		reported = append(reported, m.reports.members[index].report.unavailable...)
	}
	slices.Sort(reported)
	return slices.DeleteFunc(slices.Compact(reported), func(chain protocol.ChainID) bool { return !m.MustSkipChain(chain) })
}

// IsChainBlocked reports whether too few voting members run chain for a quorum,
// so that a leader must leave it out of its batches.
func (m *Machine) IsChainBlocked(chain protocol.ChainID) bool { return m.reports.isChainBlocked(chain) }

func (r *reportSet) isChainBlocked(chain protocol.ChainID) bool {
	if !r.anyUnavailable {
		return false
	}
	runningCount, reported := 0, false
	for member := range protocol.MemberIndex(len(r.committee.keys)) {
		_, unavailable := slices.BinarySearch(r.members[member].report.unavailable, chain)
		if unavailable {
			reported = true
		} else if r.activity.isVoting(member) {
			runningCount++
		}
	}
	return reported && runningCount < r.committee.record.Quorum()
}

// IsChainRunningOnQuorum reports whether a quorum of voting members have current reports that show chain
// running. It is stronger than the negation of IsChainBlocked, which assumes that a silent member runs it.
func (m *Machine) IsChainRunningOnQuorum(chain protocol.ChainID) bool {
	runningCount := m.countMembers(func(member protocol.MemberIndex) bool {
		return m.activity.isVoting(member) && m.reports.members[member].showsChainRunning(chain)
	})
	return runningCount > 0 && runningCount >= m.committee.record.Quorum()
}

// showsChainRunning is false for a missing or expired report, and beyond the end of a list that may be truncated.
func (s *memberReport) showsChainRunning(chain protocol.ChainID) bool {
	index, isListed := slices.BinarySearch(s.report.unavailable, chain)
	return !s.reportTime.IsZero() && !isListed && index < protocol.MaxExcludedChains
}
