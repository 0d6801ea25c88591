// Package proposer decides when a partition's leader proposes, how much, and whether a leader
// is too slow. Every node feeds it every batch, so a new leader starts with current estimates.
// Its decisions affect only liveness.
//
// It does no I/O and reads no clock, and may import only protocol.
package proposer

import (
	"cmp"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// DeferrableWorkDelay is how long acks and due checkpoints wait for a batch that has other work.
	DeferrableWorkDelay = 100 * time.Millisecond
	// NominalInterval replaces a measured interval where a batch's duration is judged,
	// so that an idle node does not find every batch slow.
	NominalInterval = 40 * time.Millisecond
	// expectedRoundTrips covers a batch's votes, and one step of a congestion window's growth.
	expectedRoundTrips = 3
	// handoverDivisor gives the part of a batch interval for which a new leader waits
	// for the deliveries of its validator's other partitions.
	handoverDivisor = 4
	// handoverBatches of a term carry the work of the leader change, so their duration is no reason for another.
	handoverBatches = 2
)

// Config holds the intervals of replica.Options, and describes the node.
type Config struct {
	BatchInterval, IdleInterval     time.Duration
	RoundTimeout, CensorshipTimeout time.Duration
	// MeasureInterval applies if BatchInterval is 0. It may be nil.
	MeasureInterval func() time.Duration
}

func (c *Config) getNominalInterval() time.Duration { return cmp.Or(c.BatchInterval, NominalInterval) }

func (c *Config) chooseInterval() time.Duration {
	if c.BatchInterval > 0 || c.MeasureInterval == nil {
		return c.getNominalInterval()
	}
	return c.MeasureInterval()
}

// Policy is the timing of one partition, as one node has observed it.
type Policy struct {
	config Config
	pacer  batchPacer
	sizer  batchSizer
	speed  leaderSpeed
	terms  termHistory

	proposalTime, applyTime, progressTime time.Time
	// handoverEnd is the earliest time of the leader's first proposal in round 0.
	handoverEnd time.Time
	// lastDuration is the total duration of the latest batch.
	lastDuration time.Duration
	// wasFull reports that the latest batch was near the cost limit.
	wasFull bool
}

// NewPolicy returns a Policy with a full token bucket and the smallest cost limit.
func NewPolicy(config Config) *Policy { return &Policy{config: config} }

// RecordProposal notes that the node builds or receives a proposal now.
func (p *Policy) RecordProposal(now time.Time) {
	p.proposalTime = now
	p.pacer.recordProposal(now, p.config.chooseInterval())
}

// RecordLeaderChange notes that another member leads from now.
func (p *Policy) RecordLeaderChange(now time.Time) {
	p.progressTime, p.handoverEnd = now, now.Add(p.config.chooseInterval()/handoverDivisor)
	p.speed.startTerm()
	p.terms.startTerm()
}

// RecordFailover notes a batch of a round above 0. The payments that the round change has delayed then wait for no token.
func (p *Policy) RecordFailover() { p.pacer.fillBucket() }

// RecordProgress notes that a batch has served the oldest waiting work.
func (p *Policy) RecordProgress(now time.Time) { p.progressTime = now }

// ProposalTime returns the time of the latest RecordProposal.
func (p *Policy) ProposalTime() time.Time { return p.proposalTime }

// ProgressTime returns when the leader last changed, or certified a full batch or the oldest
// waiting work, or when this node last lagged. A wait counts as censorship only from then.
func (p *Policy) ProgressTime() time.Time { return p.progressTime }

// LastDuration returns the total duration of the latest RecordBatch.
func (p *Policy) LastDuration() time.Duration { return p.lastDuration }

// GetTypicalBatch returns the standard that this partition sets for the node's others.
func (p *Policy) GetTypicalBatch() TypicalBatch {
	return TypicalBatch{Duration: p.speed.typicalDuration, Cost: p.speed.typicalCost}
}

// GetCostLimit returns the largest cost of a proposal in round.
func (p *Policy) GetCostLimit(round protocol.Round) int { return p.sizer.getLimit(round) }

// GetTargetDuration returns how long a batch at the cost limit should typically take.
func (p *Policy) GetTargetDuration() time.Duration {
	return p.sizer.computeTargetDuration(p.sizer.typicalFixedDuration, &p.config)
}

// GetUnloadedTargetDuration is GetTargetDuration without the growth that slow members cause.
func (p *Policy) GetUnloadedTargetDuration() time.Duration {
	return p.sizer.computeTargetDuration(min(p.sizer.typicalFixedDuration, expectedRoundTrips*p.sizer.roundTrip), &p.config)
}

// FindProposalTime returns when the proposal of round 0 is due, or a time after now at which to ask again.
// Somebody waits for urgent work, and nobody for deferrable work.
func (p *Policy) FindProposalTime(now time.Time, hasUrgentWork, hasDeferrableWork func() bool) time.Time {
	earliest := selectLatest(p.pacer.getNextTokenTime(), p.handoverEnd)
	if now.Before(earliest) || hasUrgentWork() {
		return earliest
	}
	deferredTime := p.proposalTime.Add(min(DeferrableWorkDelay, p.config.IdleInterval))
	if p.wasFull {
		deferredTime = now
	}
	if now.Before(deferredTime) || hasDeferrableWork() {
		return deferredTime
	}
	return p.proposalTime.Add(p.config.IdleInterval)
}

// AppliedBatch describes the batch of the latest RecordProposal, or one that the node has only followed.
type AppliedBatch struct {
	Certificate   *protocol.Certificate
	Counts        engine.BodyCounts
	IsOwnProposal bool
	// HasSpareVoters reports that the active members reach the durability margin.
	HasSpareVoters bool
	// CommitDuration is the time from the batch's lock to its certificate, or 0 if the node has seen no lock.
	CommitDuration time.Duration
	// Lag is the certified time from the batch to the highest known certificate.
	Lag time.Duration
	// RoundTrip is the round trip time to the committee.
	RoundTrip time.Duration
	// MarginOverrun is an exceptional wait for late voters, which says nothing about the leader's speed.
	MarginOverrun time.Duration
	// OtherPartitions holds the TypicalBatch of the node's other partitions. Only an own proposal needs it.
	OtherPartitions []TypicalBatch
}

// RecordBatch adapts the cost limit, and returns the time from the batch's timestamp to now. isSlowLeader
// reports that own batches have taken much longer than those of others, as on a machine that is short of CPU time.
func (p *Policy) RecordBatch(now time.Time, batch AppliedBatch) (totalDuration time.Duration, isSlowLeader bool) {
	cost, timeout := computeBatchCost(batch.Counts), p.config.CensorshipTimeout
	duration := min(now.Sub(p.proposalTime), timeout)
	// The header's timestamp adds the time to build and send the proposal. Local times bound its skew.
	totalDuration = min(max(duration, now.Sub(batch.Certificate.Header.Timestamp.Time())), now.Sub(p.applyTime), timeout)
	p.applyTime, p.sizer.roundTrip = now, batch.RoundTrip
	p.lastDuration = totalDuration
	p.sizer.isBareQuorum = !batch.HasSpareVoters
	p.wasFull = p.sizer.recordBatch(cost, totalDuration, batch.CommitDuration, &p.config)
	if p.wasFull || batch.Lag > timeout/2 {
		p.progressTime = now
	}
	p.terms.recordBatch(cost, totalDuration)
	if !batch.IsOwnProposal {
		p.speed.recordOtherBatch(cost, totalDuration, p.GetTargetDuration())
		return totalDuration, false
	}
	minDuration := max(NominalInterval, p.config.BatchInterval, expectedRoundTrips*batch.RoundTrip)
	expectedDuration := p.speed.estimateDuration(cost, minDuration, p.GetTargetDuration())
	duration -= batch.MarginOverrun
	// In a bare quorum the slowest member sets the duration, under any leader.
	isBehindBestTerm := batch.HasSpareVoters && p.terms.judgeOwnBatch(duration, minDuration, batch.OtherPartitions)
	return totalDuration, p.speed.recordOwnBatch(duration, expectedDuration) || isBehindBestTerm
}

// IsLeaderCensoring reports whether batches have omitted work for the censorship timeout
// since waitStart. Time in which the node was cut off or lagging is no evidence of that.
func (p *Policy) IsLeaderCensoring(waitStart time.Time) bool {
	return p.applyTime.Sub(selectLatest(waitStart, p.progressTime)) >= p.config.CensorshipTimeout
}

func selectLatest(first, second time.Time) time.Time {
	if first.Before(second) {
		return second
	}
	return first
}
