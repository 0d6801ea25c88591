package consensus

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// voteTally collects the votes and timeouts of the current round.
type voteTally struct {
	*view
	timer    *roundTimer
	activity *activity
	reports  *reportSet

	prepares, commits, timeouts collector
	// marginOverrun is how long the commit certificate at overrunHeight has waited beyond one margin wait.
	marginOverrun time.Duration
	overrunHeight protocol.BatchHeight
	// latest is indexed by member index. It reveals double votes, and holds those that precede their proposal.
	latest []latestVotes
}

type latestVotes struct{ prepare, commit *voteMessage }

func (t *voteTally) startEpoch() { t.latest = make([]latestVotes, len(t.committee.keys)) }

func (t *voteTally) startRound() {
	t.prepares = collector{}
	t.commits = collector{}
	t.timeouts = collector{}
}

// countVote adds message, which may be nil, to its collector if it is the vote of
// member for the round's proposal.
func (t *voteTally) countVote(member protocol.MemberIndex, message *voteMessage) {
	switch {
	case message == nil || message.vote.Member != member:
	case message.position != t.position || message.headerHash != t.proposalHash || message.headerHash == protocol.Hash{}:
	default:
		t.getCollector(message.phase).addVote(message.vote)
	}
}

func (t *voteTally) getCollector(phase protocol.Phase) *collector {
	if phase == protocol.PhaseCommit {
		return &t.commits
	}
	return &t.prepares
}

// listMissingVoters returns the other members that have sent no vote of phase, and for which no forwarder has sent a valid one.
func (t *voteTally) listMissingVoters(phase protocol.Phase) (missing []protocol.PublicKey) {
	c := t.getCollector(phase)
	if c.bundled.Count() > 0 {
		c.verifyVotes(t.config.Verifier.Scheme(), t.committee.keys, func(vote *protocol.Vote) protocol.Hash {
			return t.computeVoteDigest(phase, t.proposalHash, vote.Excluded)
		})
	}
	for index, key := range t.committee.keys {
		member := protocol.MemberIndex(index)
		if key != t.key && !c.senders.Contains(member) && c.findVote(member) < 0 {
			missing = append(missing, key)
		}
	}
	return missing
}

// countEarlyVotes counts the votes that arrived before the round's proposal.
func (t *voteTally) countEarlyVotes() {
	for member := range protocol.MemberIndex(len(t.committee.keys)) {
		t.countVote(member, t.latest[member].prepare)
		t.countVote(member, t.latest[member].commit)
	}
}

func (t *voteTally) countTimeout(member protocol.MemberIndex, message *timeoutMessage) {
	if message.position == t.position {
		t.timeouts.addVote(protocol.Vote{Member: member, Signature: message.signature})
	}
}

func (t *voteTally) detectDoubleVote(member protocol.MemberIndex, message *voteMessage) {
	last := &t.latest[member].prepare
	if message.phase == protocol.PhaseCommit {
		last = &t.latest[member].commit
	}
	previous := *last
	*last = message
	if previous == nil || previous.position != message.position {
		return
	}
	if previous.headerHash != message.headerHash || !slices.Equal(previous.vote.Excluded, message.vote.Excluded) {
		t.output.Conflicts = append(t.output.Conflicts, Conflict{
			Member: t.committee.keys[member], Position: message.position, Kind: "vote",
			First: previous.headerHash, Second: message.headerHash,
		})
	}
}

func (t *voteTally) buildCertificate(votes *collector, phase protocol.Phase, proposal *candidate) *hashedCertificate {
	newCertificate := func(votes []protocol.Vote) protocol.Certificate {
		return protocol.Certificate{Header: *proposal.header, Round: t.position.Round, Phase: phase, Votes: votes}
	}
	areEnough := func(votes []protocol.Vote) bool { return new(newCertificate(votes)).HasEnoughVotes(t.committee.record) }
	computeDigest := func(vote *protocol.Vote) protocol.Hash {
		return t.computeVoteDigest(phase, proposal.hash, vote.Excluded)
	}
	selected := t.finishCollection(votes, phase == protocol.PhaseCommit, areEnough, computeDigest)
	if selected == nil {
		if !votes.complete && len(votes.votes)-votes.verifiedCount >= earlyVoteGroupSize {
			votes.verifyVotes(t.config.Verifier.Scheme(), t.committee.keys, computeDigest)
		}
		return nil
	}
	certificate := newCertificate(selected)
	if certificate.Header.HasVersion(protocol.Version4) {
		certificate.VoteHints = votes.listHints(selected)
	}
	return &hashedCertificate{Certificate: &certificate, hash: proposal.hash}
}

// finishCollection returns the votes of a certificate, once, when c has verified
// votes that satisfy areEnough. With withMargin it first waits, for a bounded time,
// for the durability margin. Otherwise it returns nil. A report of the margin's loss precedes each commit certificate that lacks it.
func (t *voteTally) finishCollection(
	c *collector, withMargin bool, areEnough func([]protocol.Vote) bool, computeDigest func(*protocol.Vote) protocol.Hash,
) []protocol.Vote {
	record := t.committee.record
	for !c.complete && len(c.votes) >= record.Quorum() {
		if c.quorumTime.IsZero() {
			c.quorumTime = t.now
		}
		if !areEnough(c.votes) {
			break
		}
		marginMissed := withMargin && len(c.votes) < record.Margin()
		marginWait := t.timer.getMarginWait()
		awaitsMargin := marginMissed && marginWait > 0 && t.activity.isMarginExpected()
		isCommit := c == &t.commits
		awaitsReport := awaitsMargin && isCommit && t.awaitMarginReport()
		if awaitsMargin && !t.isDue(c.quorumTime.Add(marginWait)) {
			break
		}
		c.isMarginLate = c.isMarginLate || marginMissed
		if awaitsReport {
			break
		}
		if c.verifyVotes(t.config.Verifier.Scheme(), t.committee.keys, computeDigest) {
			if marginMissed {
				t.counters.MarginMisses++
			}
			if marginMissed && isCommit {
				t.reports.reportMarginLoss()
			}
			if c.isMarginLate && isCommit {
				t.overrunHeight, t.marginOverrun = t.position.Height, max(t.now.Sub(c.quorumTime)-marginWait, 0)
			}
			c.complete = true
			c.hasMarginWaitExpired = awaitsMargin
			return selectVotes(c.votes, record.Quorum(), areEnough)
		}
	}
	return nil
}

func (v *view) computeVoteDigest(phase protocol.Phase, headerHash protocol.Hash, excluded []protocol.ChainID) protocol.Hash {
	return protocol.ComputeVoteDigest(v.network.ID, v.committee.epoch, v.config.Partition,
		v.position.Height, v.position.Round, phase, headerHash, excluded)
}
