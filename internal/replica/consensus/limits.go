package consensus

import "time"

// formatVersion starts every wire message and every voting state.
const formatVersion = 1

const (
	// smallMessageBytes is an encoding buffer size that fits a vote.
	smallMessageBytes = 128
	// maxDeferredHeights bounds how far above the highest certificate a buffered
	// message may be. One message per peer, kind and height is buffered.
	maxDeferredHeights = 2
	// maxRetainedBytes, divided among the partitions, bounds a buffered message or an unannounced
	// forwarded copy from a peer that does not lead. No share is below minRetainedBytes.
	maxRetainedBytes = 12 << 20
	minRetainedBytes = 256 << 10
	// activityHeights is the number of heights for which a member counts as
	// voting after its last vote, if they last longer than Timing.ActivityWindow.
	activityHeights = 2
	// splitBackoffWindows is the time after a round change, in Timing.ActivityWindow,
	// for which a leader does not split signature checks. A member counts towards
	// a split once it has been voting for as long.
	splitBackoffWindows = 3
	// expectedVoterWindows is the time, in Timing.ActivityWindow, after which a member that keeps
	// voting must vote promptly. It is below splitBackoffWindows, after which split checks rely on it.
	expectedVoterWindows = 2
	// idleForwardingDelay is the time for which a forwarder on an idle host holds a proposal. It grows
	// in inverse proportion to the hosts' idle time, up to a load of maxForwarderLoadPercent.
	idleForwardingDelay     = 3 * time.Millisecond
	maxForwarderLoadPercent = 85
	// forwarderWaitBytes is the proposal size that adds one ProposalOptions.ForwarderWait to a leaf's wait.
	forwarderWaitBytes = 256 << 10
	// A leaf also waits waitToCopyDelayRatio times the typical delay of a copy. Each copy changes that delay by one part in copyDelayStepDivisor.
	waitToCopyDelayRatio, copyDelayStepDivisor = 2, 8
	// forwarderWaitRoundTrips is the number of round trips to its forwarder that a leaf adds
	// to its wait. A connection needs them to enlarge its congestion window.
	forwarderWaitRoundTrips = 2
	// forwarderRoundTripDivisor bounds a leader's round trip time to its forwarders, as a part of ProposalOptions.ForwarderWait.
	forwarderRoundTripDivisor = 2
	// bundleWaitDivisor bounds the time for which a forwarder holds a vote, as a part of ProposalOptions.ForwarderWait.
	bundleWaitDivisor = 3
	// membersPerLateVoter is the size of a branch whose first bundle leaves without one vote. The durability margin can spare almost a quarter.
	membersPerLateVoter = 5
	// membersPerLeaderChoice is the number of members that give a proposer of protocol version 1 one more choice of the next leader.
	membersPerLeaderChoice = 10
	// missWeight is the weight of the latest certificate in a member's miss rate.
	missWeight = 1.0 / 32
	// ownMissWeight replaces it where only a leader can tell, which has one term to learn from.
	ownMissWeight = 1.0 / 8
	// slowMissRate is well above the mean, which is a third. Members below it are equally
	// good leaders, so the fastest one does not lead every partition.
	slowMissRate = 0.5
	// minMembersToSkipSlow keeps a small committee, in which some member is always last, from using fewer hosts.
	minMembersToSkipSlow = 10
	// busyLoadExcess is the number of percentage points above the median at which a member's host counts as busy.
	busyLoadExcess = 25
	// slowLoadExcess is the same for a slow host, which needs more of its CPU time for the work that all members do.
	slowLoadExcess = 8
	// minComparedLoad is the median load from which the least loaded member leads. Below it every host has cores to spare.
	minComparedLoad = 30
	maxLoadPercent  = 100
	// earlyVoteGroupSize votes are verified together while their collector waits for more, so that few remain when the last arrives.
	earlyVoteGroupSize = 8
	// unsplitBatchCount is the number of batches that a leader certifies before it splits signature
	// checks. Byzantine members can fail a split batch, and so end the term.
	unsplitBatchCount = 3
	// reportLifetimeIntervals is the lifetime of a report, in Timing.ReportInterval.
	reportLifetimeIntervals = 3
)

// Ratios between the round timeout and the intervals derived from it.
const (
	// timeoutToStepRatio sets the timeout from the slowest observed protocol step.
	timeoutToStepRatio = 3
	// maxGrowthPerLeader bounds the factor by which the rounds of one leader raise the timeout.
	maxGrowthPerLeader = 3
	// decayPeriodTimeouts is the period, in timeouts, at which the timeout halves.
	// The period is at most maxDecayPeriod.
	decayPeriodTimeouts = 4
	// minDecayBatches is the number of batches whose steps alone can set the timeout.
	minDecayBatches = 8
	// retransmitToStepRatio sets the retransmit interval from the slowest step of a batch, averaged over typicalStepBatches.
	retransmitToStepRatio = 2
	typicalStepBatches    = 8
	// retransmitGrowthDivisor makes the retransmit interval grow more slowly than
	// the timeout, so that a longer round also allows more attempts.
	retransmitGrowthDivisor = 16
	// silentMemberDivisor bounds the wait, once per height, for the members that
	// took no part in its round changes. It makes that wait as long as the default Timing.MarginWait.
	silentMemberDivisor = 6
	// lockedBodyWaitDivisor bounds a leader's wait for the body of a higher lock.
	lockedBodyWaitDivisor = 2
	// maxMarginDistanceDivisor bounds what distant members, or ones that only seem so, add to the margin wait.
	maxMarginDistanceDivisor = 4
	// splitWaitDivisor bounds a leader's wait for the votes of one half once it has a quorum.
	splitWaitDivisor = 2
	// slowSplitDivisor gives the part of the round timeout from which that wait costs more than split checks save.
	slowSplitDivisor = 10
	// roundPacingDivisor gives the minimum duration of a round per round number,
	// so that rounds that fail at once do not become a busy loop.
	roundPacingDivisor = 100
)
