package consensus

import (
	"math/bits"
	"time"
)

// minReportedMarginMisses is the number of a collector's last eight certificates that
// must lack the durability margin before it tells the committee.
const minReportedMarginMisses = 3

// marginRecoveryCertificates is the number of consecutive certificates with the margin that end the report.
const marginRecoveryCertificates = 2

// marginHistory records which of the commit certificates that this node collected lack
// the durability margin. A certificate is trimmed to a quorum, so only its collector knows.
type marginHistory struct {
	// misses has a bit for each certificate, the latest being the lowest.
	misses uint8
	// expiry is when the history stops describing the present.
	expiry time.Time
}

func (h *marginHistory) recordCertificate(hasMargin bool, now time.Time, lifetime time.Duration) {
	if !now.Before(h.expiry) && hasMargin {
		h.misses = 0 // Those of an earlier term.
	}
	h.misses <<= 1
	h.expiry = now.Add(lifetime)
	if !hasMargin {
		h.misses |= 1
	}
}

func (h *marginHistory) isMarginMissed(now time.Time) bool {
	hasRecovered := bits.TrailingZeros8(h.misses) >= marginRecoveryCertificates
	return bits.OnesCount8(h.misses) >= minReportedMarginMisses && !hasRecovered && now.Before(h.expiry)
}
