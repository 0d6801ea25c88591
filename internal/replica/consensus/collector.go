package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// collector gathers the signatures for one certificate. They arrive over
// authenticated connections and are verified only when there are enough, as one
// signature batch.
type collector struct {
	// votes is in order of arrival. The first verifiedCount are verified.
	votes         []protocol.Vote
	verifiedCount int
	// senders includes members whose signature was invalid, so that each member
	// can cause at most one failed verification.
	senders    protocol.MemberSet
	quorumTime time.Time
	complete   bool
}

func (c *collector) addVote(vote protocol.Vote) {
	if !c.senders.Contains(vote.Member) {
		c.senders.Add(vote.Member)
		c.votes = append(c.votes, vote)
	}
}

// finishCollection returns the votes of a certificate, once, when c has verified
// votes that satisfy areEnough. With withMargin it first waits, for a bounded time,
// for the durability margin. Otherwise it returns nil.
func (m *Machine) finishCollection(
	c *collector, withMargin bool, areEnough func([]protocol.Vote) bool, computeDigest func(*protocol.Vote) protocol.Hash,
) []protocol.Vote {
	record := m.committee.record
	for !c.complete && len(c.votes) >= record.Quorum() {
		if c.quorumTime.IsZero() {
			c.quorumTime = m.now
		}
		if !areEnough(c.votes) {
			break
		}
		marginMissed := withMargin && len(c.votes) < record.Margin()
		marginDeadline := c.quorumTime.Add(m.timer.getMarginWait())
		if marginMissed && m.isMarginExpected() && !m.isDue(marginDeadline) {
			break
		}
		if c.verifyVotes(m.config.Verifier.Scheme(), m.committee.keys, computeDigest) {
			if marginMissed {
				m.counters.MarginMisses++
			}
			c.complete = true
			return selectVotes(c.votes, record.Quorum(), areEnough)
		}
	}
	return nil
}

// verifyVotes removes the votes with invalid signatures and reports whether there
// were none.
func (c *collector) verifyVotes(
	scheme protocol.Scheme, keys []protocol.PublicKey, computeDigest func(*protocol.Vote) protocol.Hash,
) bool {
	unverified := c.votes[c.verifiedCount:]
	checks := make([]protocol.SignatureCheck, len(unverified))
	for index := range unverified {
		vote := &unverified[index]
		checks[index] = protocol.SignatureCheck{Key: keys[vote.Member], Digest: computeDigest(vote), Signature: vote.Signature}
	}
	allValid, valid := true, []bool(nil)
	if len(checks) > 0 {
		allValid, valid = scheme.VerifyBatch(checks)
	}
	c.votes = c.votes[:c.verifiedCount]
	for index, vote := range unverified {
		if allValid || valid[index] {
			c.votes = append(c.votes, vote)
		}
	}
	c.verifiedCount = len(c.votes)
	return allValid
}

// selectVotes returns a small subset of votes that satisfies areEnough, sorted by
// member. The margin's extra votes matter only until the certificate is released;
// in the certificate they would cost every verifier time.
func selectVotes(votes []protocol.Vote, quorum int, areEnough func([]protocol.Vote) bool) []protocol.Vote {
	selected := slices.Clone(votes)
	slices.SortStableFunc(selected, func(a, b protocol.Vote) int { return len(a.Excluded) - len(b.Excluded) })
	count := quorum
	for !areEnough(selected[:count]) {
		count++
	}
	selected = selected[:count]
	slices.SortFunc(selected, func(a, b protocol.Vote) int { return int(a.Member) - int(b.Member) })
	return selected
}
