package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// collector gathers the signatures for one certificate. They arrive over
// authenticated connections and are verified in groups.
type collector struct {
	// votes is in order of arrival. The first verifiedCount are verified.
	votes         []protocol.Vote
	verifiedCount int
	// hints is indexed by member, and has the hint for the commitment of each verified vote.
	hints [][protocol.HintBytes]byte
	// senders includes members whose signature was invalid, so that each member
	// can cause at most one failed verification.
	senders protocol.MemberSet
	// bundled holds the members whose vote a forwarder has passed on, and may have forged.
	bundled    protocol.MemberSet
	quorumTime time.Time
	complete   bool
	// hasMarginWaitExpired reports that the certificate waited for the durability margin, and lacks it.
	hasMarginWaitExpired bool
	// isMarginLate reports that the margin was missing after one margin wait, even if it has arrived since.
	isMarginLate bool
	// lossReportTime is when this certificate made the node report the loss of the margin, or zero.
	lossReportTime time.Time
}

// addVote adds a vote that its member has sent. It replaces a bundled one that is not verified yet.
func (c *collector) addVote(vote protocol.Vote) {
	if c.senders.Contains(vote.Member) {
		return
	}
	c.senders.Add(vote.Member)
	switch index := c.findVote(vote.Member); {
	case index < 0:
		c.votes = append(c.votes, vote)
	case index >= c.verifiedCount:
		c.votes[index] = vote
	}
}

func (c *collector) addBundledVote(vote protocol.Vote) {
	if !c.senders.Contains(vote.Member) && !c.bundled.Contains(vote.Member) {
		c.bundled.Add(vote.Member)
		c.votes = append(c.votes, vote)
	}
}

// findVote returns the index in votes of the vote of member, or -1.
func (c *collector) findVote(member protocol.MemberIndex) int {
	return slices.IndexFunc(c.votes, func(vote protocol.Vote) bool { return vote.Member == member })
}

// verifyVotes removes the votes with invalid signatures and reports whether there
// were none.
func (c *collector) verifyVotes(
	scheme protocol.Scheme, keys []protocol.PublicKey, computeDigest func(*protocol.Vote) protocol.Hash,
) bool {
	unverified := c.votes[c.verifiedCount:]
	checks := make([]protocol.SignatureCheck, len(unverified))
	if c.hints == nil {
		c.hints = make([][protocol.HintBytes]byte, len(keys))
	}
	for index := range unverified {
		vote := &unverified[index]
		hint := &c.hints[vote.Member]
		*hint = vote.Signature.ComputeCommitmentHint()
		checks[index] = protocol.SignatureCheck{Key: keys[vote.Member], Digest: computeDigest(vote), Signature: vote.Signature, Hints: hint[:]}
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

// listHints returns Certificate.VoteHints for votes, which are verified.
func (c *collector) listHints(votes []protocol.Vote) []byte {
	hints := make([]byte, 0, protocol.HintBytes*len(votes))
	for _, vote := range votes {
		hints = append(hints, c.hints[vote.Member][:]...)
	}
	return hints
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
	// The votes of the faster half may exceed what it needs.
	for index := count - 2; index >= 0 && len(selected) > quorum; index-- {
		if others := slices.Concat(selected[:index], selected[index+1:]); areEnough(others) {
			selected = others
		}
	}
	slices.SortFunc(selected, func(a, b protocol.Vote) int { return int(a.Member) - int(b.Member) })
	return selected
}
