package delivery

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// minBackdating is how far a timestamp may precede the application of its parent and still count as the time of its proposal.
const minBackdating = 500 * time.Millisecond

// watchClock gives the watches the time of the latest batch. That is its timestamp, unless the leader has backdated it.
// A node that lags sees old timestamps too, but its votes are in no certificate.
type watchClock struct {
	// The leader chose the batch's content between proposalTime and batchTime.
	proposalTime, batchTime protocol.Timestamp
	// applyTime is the local time of the latest batch, and voteTime precedes this node's latest vote in a backdated one.
	applyTime, voteTime protocol.Timestamp
}

func (s *Service) advanceWatchClock() {
	clock, timestamp, now := &s.watchClock, s.tip.Header.Timestamp, protocol.NewTimestamp(s.config.Loop.Now())
	parentTime := clock.applyTime
	clock.proposalTime, clock.batchTime, clock.applyTime = timestamp, timestamp, now
	if parentTime.Sub(timestamp) <= minBackdating {
		return
	}
	if s.hasOwnVote(s.tip) {
		clock.voteTime = parentTime
	}
	if now.Sub(clock.voteTime) < suspicionIntervals*s.config.Options.RetryInterval {
		clock.proposalTime, clock.batchTime = parentTime, now
	}
}

func (s *Service) hasOwnVote(certificate *protocol.Certificate) bool {
	record, known := s.config.Verifier.FindEpoch(certificate.Header.Epoch)
	if !known {
		return false
	}
	member, isMember := record.FindMember(s.config.Self)
	return isMember && slices.ContainsFunc(certificate.Votes, func(vote protocol.Vote) bool { return vote.Member == member })
}

// isWatchClockRecent is hasRecentBatch for the watches.
func (s *Service) isWatchClockRecent() bool { return s.isRecent(s.watchClock.batchTime) }

// getWatchStart returns the startTime of a new expectation. It is 0 after an old batch, whose successor alone would exceed the wait.
func (s *Service) getWatchStart() protocol.Timestamp {
	if !s.isWatchClockRecent() {
		return 0
	}
	return s.watchClock.batchTime
}
