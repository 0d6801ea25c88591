package replica

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// sheddingSuspension follows a batch whose lock was late, and may have needed this node's vote.
	sheddingSuspension = time.Second
	// A node whose checks end after the lock repeats them in probeBatches of every probePeriodBatches, until one ends before it.
	probeBatches, probePeriodBatches = 8, 32
)

// checkShedder spares a busy host the owner signatures of batches that get their locks without it: while it leads another partition, or its
// prepare votes are too late. A lock makes the check unnecessary, and the node never votes without one of the two. See journal/shedding-checks.md.
type checkShedder struct {
	config *Config
	// lateLockTime is when a deferred check last had to start.
	lateLockTime time.Time
	// promptHeight is that of the latest batch that the node has proposed, or has validated before its lock.
	promptHeight protocol.BatchHeight
}

// shouldShed reports whether to defer the checks of the batch that follows parent.
func (s *checkShedder) shouldShed(parent *protocol.Header) bool {
	config := s.config
	if config.GetSpareCores == nil || config.ListHostedTips == nil || config.GetSpareCores() >= config.Options.ShedBelowSpareCores ||
		config.Loop.Now().Sub(s.lateLockTime).Abs() < sheddingSuspension {
		return false
	}
	epoch := config.Verifier.LatestEpoch()
	self, isMember := epoch.FindMember(config.Signer.PublicKey())
	tips := config.ListHostedTips()
	// The members that lead none of the machine's partitions must reach the durability margin, which leaves a lock some slack.
	if !isMember || parent.Epoch != epoch.Epoch || parent.Leadership.Active.Count()-max(config.HostedPartitionCount, len(tips)) < epoch.Margin() {
		return false
	}
	isLate := parent.Height > s.promptHeight && (parent.Height-s.promptHeight)%probePeriodBatches >= probeBatches
	return isLate || slices.ContainsFunc(tips, func(tip *protocol.Header) bool {
		return tip.Partition != config.Partition && tip.NextEpoch() == epoch.Epoch && tip.Leadership.Leader == self
	})
}

// scheduleCheck calls start on the loop unless a lock or a certificate cancels job first. A lock usually takes under half of parentDuration.
func (s *checkShedder) scheduleCheck(job *signatureJob, parentDuration time.Duration, start func(*signatureJob)) {
	s.config.Loop.Schedule(min(parentDuration, s.config.Options.Consensus.MarginWait), func() {
		if !job.isCanceled.Load() {
			s.lateLockTime = s.config.Loop.Now()
			start(job)
		}
	})
}
