package consensus

import (
	"math/bits"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// minReportedMarginMisses is the number of margin waits that must expire, for one certificate or for different ones
// among a collector's last eight, before the collector tells the committee that the durability margin is lost.
const minReportedMarginMisses = 3

// marginRecoveryCertificates is the number of consecutive certificates with the margin that end the report.
const marginRecoveryCertificates = 2

// marginHistory records which of the commit certificates that this node collected lacked
// the durability margin after one margin wait. A certificate is trimmed to a quorum, so only its collector knows.
type marginHistory struct {
	// misses has a bit for each certificate, the latest being the lowest.
	misses uint8
	// isLost reports that a certificate may have been released without the margin since the last recovery.
	isLost bool
	// expiry is when the history stops describing the present.
	expiry time.Time
}

func (h *marginHistory) recordCertificate(hasMargin bool, now time.Time, lifetime time.Duration) {
	if !now.Before(h.expiry) && hasMargin {
		*h = marginHistory{} // That of an earlier term.
	}
	h.misses <<= 1
	h.expiry = now.Add(lifetime)
	if !hasMargin {
		h.misses |= 1
	}
	h.isLost = h.isLost && !h.hasRecovered()
}

func (h *marginHistory) hasRecovered() bool {
	return bits.TrailingZeros8(h.misses) >= marginRecoveryCertificates
}

func (h *marginHistory) isMarginMissed(now time.Time) bool {
	return (h.isLost || bits.OnesCount8(h.misses) >= minReportedMarginMisses && !h.hasRecovered()) && now.Before(h.expiry)
}

// IsMarginMissed returns Status().MarginMissed without allocating.
func (m *Machine) IsMarginMissed() bool { return m.reports.isMarginLossReported() }

// GetMarginOverrun returns how long this node, beyond one margin wait, has held its latest commit
// certificate for late voters. It returns 0 unless that certificate is at height.
func (m *Machine) GetMarginOverrun(height protocol.BatchHeight) time.Duration {
	if height != m.votes.overrunHeight {
		return 0
	}
	return m.votes.marginOverrun
}

func (r *reportSet) isMarginLossReported() bool {
	activeCount := r.countMembers(func(member protocol.MemberIndex) bool { return isActive(&r.tip.Header, member) })
	return activeCount < r.committee.record.Margin() ||
		slices.ContainsFunc(r.members, func(member memberReport) bool { return member.report.marginMissed })
}

// reportMarginLoss sends the node's report to every peer at once, unless it already has the loss of the margin.
func (r *reportSet) reportMarginLoss() {
	r.margin.isLost, r.margin.expiry = true, r.now.Add(r.getReportLifetime())
	if !r.own.marginMissed || !r.members[r.committee.self].report.marginMissed {
		r.own.marginMissed = true
		r.handleReport(r.key, &r.own)
		r.broadcastImmediately(&r.own)
	}
}

// awaitMarginReport reports whether a commit certificate, which lacks the margin although enough members
// are voting, must wait because the loss of the margin is not known yet. It reports that loss when it is due.
// These waits do not grow with the round timeout, so that a late voter cannot use each to raise the other.
func (t *voteTally) awaitMarginReport() bool {
	c, marginWait := &t.commits, t.timer.timing.MarginWait
	if c.lossReportTime.IsZero() {
		if t.reports.isMarginLossReported() {
			return false
		}
		if !t.isDue(c.quorumTime.Add(minReportedMarginMisses*marginWait + t.timer.marginDistance)) {
			return true
		}
		c.lossReportTime = t.now
		t.reports.reportMarginLoss()
	}
	return !t.isDue(c.lossReportTime.Add(marginWait))
}
