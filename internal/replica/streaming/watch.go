package streaming

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const (
	// An input is overdue after overdueIntervals, and a voter suspects the leader after suspicionIntervals.
	// Both are in units of Config.RetryInterval.
	overdueIntervals, suspicionIntervals = 2, 5
	// minServedItems is the number of messages and acks that a correct leader's batches have between those two times.
	minServedItems = 128
	// minBatchLimit is what a correct leader's limit is at least in round 0, unless the configuration has a lower one.
	minBatchLimit = 1024
)

// watch finds a leader that leaves a range, an ack or a parked message waiting although its batches have room.
// It knows what a leader could have from the deliveries of the validator's own providers.
type watch struct {
	*node
	canProviderDeliver func(source protocol.PartitionID) bool
	clock              batchClock
	// sources is indexed by partition.
	sources []sourceWatch
	parked  *inboxWatch
	// termStart is the time on clock at which the leader has changed.
	termStart      time.Duration
	isSuspecting   bool
	suspicionCount uint64
}

type sourceWatch struct {
	// The values of messages are sent lengths, and those of acks are heights.
	messages, acks offerHistory
	consumedLength uint64
	// servedTime is when batches last completed the source's quota, of which they have had arrivalCount and itemCount since.
	servedTime              time.Duration
	arrivalCount, itemCount int
}

// offerHistory holds, in ascending order, when a provider first offered each value that no batch has reached.
type offerHistory []timedOffer

type timedOffer struct {
	value uint64
	time  time.Duration
}

// recordOffer takes the value that is available now, which is 0 if the provider has none.
func (h *offerHistory) recordOffer(current, available uint64, now time.Duration) {
	if last := len(*h) - 1; last >= 0 && available < (*h)[last].value {
		*h = nil
	}
	if last := len(*h) - 1; available > current && (last < 0 || available > (*h)[last].value) {
		*h = append(*h, timedOffer{available, now})
	}
}

func (h *offerHistory) dropUpTo(current uint64) {
	for len(*h) > 0 && (*h)[0].value <= current {
		*h = (*h)[1:]
	}
}

func newWatch(shared *node, canProviderDeliver func(protocol.PartitionID) bool) *watch {
	w := &watch{node: shared, canProviderDeliver: canProviderDeliver, clock: batchClock{node: shared}, parked: newInboxWatch(shared)}
	for _, state := range shared.Streams.States() {
		w.sources = append(w.sources, sourceWatch{consumedLength: state.Consumed.Length})
	}
	return w
}

// startTerm keeps the offers, so a new leader gets only the time from overdue to suspected for those that have waited.
func (w *watch) startTerm() {
	w.termStart, w.isSuspecting = w.clock.estimateNow(), false
	for index := range w.sources {
		w.sources[index].restartQuota(w.termStart)
	}
	w.parked.forgetRecipients()
}

func (s *sourceWatch) restartQuota(now time.Duration) {
	s.servedTime, s.arrivalCount, s.itemCount = now, 0, 0
}

func (w *watch) takeSuspicion() bool {
	isSuspecting := w.isSuspecting
	w.isSuspecting = false
	return isSuspecting
}

func (n *node) getOverdueWait() time.Duration { return overdueIntervals * n.RetryInterval }

// getMinBatchLimit returns what the limit of a correct leader's batches is at least.
func (n *node) getMinBatchLimit() int { return min(minBatchLimit, n.GetBatchLimit()) }

// measureWait returns how long the oldest of offers has waited. It counts as only just overdue at excusedTime.
func (w *watch) measureWait(offers offerHistory, excusedTime time.Duration) time.Duration {
	if len(offers) == 0 {
		return 0
	}
	return w.clock.batchTime - max(offers[0].time, excusedTime-w.getOverdueWait())
}

// checkBatch follows the commit of body.
func (w *watch) checkBatch(body *v4.Body) {
	elapsed := w.clock.recordBatch()
	longestWait := w.parked.checkBatch(body, elapsed, func(source protocol.PartitionID) uint64 { return w.sources[source].consumedLength })
	itemCount := len(body.Acks) + len(body.Parked)
	for index := range body.Blocks {
		itemCount += len(body.Blocks[index].Consumed)
	}
	for source, state := range w.Streams.States() {
		watched := &w.sources[source]
		if state.Consumed.Length > watched.consumedLength {
			w.checkArrivals(watched, state.Consumed.Length, len(body.Parked) > 0)
		}
		w.countItems(watched, itemCount)
		watched.acks.dropUpTo(uint64(w.GetPeers()[source].Height))
		longestWait = max(longestWait, w.measureWait(watched.messages, watched.servedTime), w.measureWait(watched.acks, w.termStart))
	}
	if longestWait >= suspicionIntervals*w.RetryInterval && !w.isSuspecting && !w.isLeader() {
		w.isSuspecting = true
		w.suspicionCount++
	}
}

// checkArrivals lets a message that the batch has parked keep the time for which it has waited in its stream.
func (w *watch) checkArrivals(watched *sourceWatch, consumedLength uint64, hasParked bool) {
	if hasParked {
		w.parked.recordStreamWait(w.measureWait(watched.messages, watched.servedTime))
	}
	watched.arrivalCount += int(consumedLength - watched.consumedLength)
	watched.consumedLength = consumedLength
	watched.messages.dropUpTo(consumedLength)
}

// countItems excuses an overdue backlog whenever batches have taken from it half of what one batch of a correct leader would,
// and have had minServedItems in all.
func (w *watch) countItems(watched *sourceWatch, itemCount int) {
	if w.measureWait(watched.messages, watched.servedTime) < w.getOverdueWait() {
		watched.arrivalCount, watched.itemCount = 0, 0
		return
	}
	watched.itemCount += itemCount
	if limit := w.getMinBatchLimit(); watched.arrivalCount >= max(limit/2/len(w.sources), 1) && watched.itemCount >= min(limit, minServedItems) {
		watched.restartQuota(w.clock.batchTime)
	}
}

func (w *watch) runTick() {
	if w.isLeader() {
		return
	}
	position, now := w.getPosition(), w.clock.estimateNow()
	for source := range w.countPartitions() {
		watched, offer := &w.sources[source], w.receiver.GetOffer(source, position)
		if !w.canProviderDeliver(source) {
			offer.SentLength, offer.AckHeight = 0, 0
		}
		watched.messages.recordOffer(watched.consumedLength, offer.SentLength, now)
		watched.acks.recordOffer(uint64(position.Peers[source].Height), uint64(offer.AckHeight), now)
		if w.tickCount%complaintTicks == 0 && (w.isNeglected(watched.messages, watched.servedTime) || w.isNeglected(watched.acks, w.termStart)) {
			w.sendMessage(w.leader, w.Partition, kindComplaint, &complaint{source})
		}
	}
	if w.tickCount%complaintTicks == 0 {
		w.parked.updateRecipients()
	}
}

// isNeglected reports an overdue offer for which the leader has had no excuse during the last interval.
func (w *watch) isNeglected(offers offerHistory, excusedTime time.Duration) bool {
	return w.measureWait(offers, excusedTime) >= w.getOverdueWait() && w.clock.batchTime-excusedTime >= w.RetryInterval
}

// batchClock advances only with batches, so that a pause of the partition or a lag of this node blames nobody.
type batchClock struct {
	*node
	batchTime time.Duration
	// applyTime is the local time of the tip, and voteTime that of the latest old batch whose certificate has this node's vote.
	applyTime, voteTime time.Time
}

// estimateNow returns what batchTime would be after a batch at this instant.
func (c *batchClock) estimateNow() time.Duration {
	return c.batchTime + min(max(c.Loop.Now().Sub(c.applyTime), 0), c.getMaxBatchAge())
}

// recordBatch returns the time that the tip adds. An old timestamp means that this node lags,
// unless a certificate has lately had its vote: then the leader has backdated the batch.
func (c *batchClock) recordBatch() time.Duration {
	now, elapsed := c.Loop.Now(), c.estimateNow()-c.batchTime
	c.applyTime = now
	if !c.isRecent(&c.tip.Header) {
		if c.hasOwnVote() {
			c.voteTime = now
		}
		if now.Sub(c.voteTime) >= (suspicionIntervals-overdueIntervals)*c.RetryInterval {
			return 0
		}
	}
	c.batchTime += elapsed
	return elapsed
}

func (c *batchClock) hasOwnVote() bool {
	record, isKnown := c.Verifier.FindEpoch(c.tip.Header.Epoch)
	if !isKnown {
		return false
	}
	member, isMember := record.FindMember(c.Self)
	return isMember && slices.ContainsFunc(c.tip.Votes, func(vote protocol.Vote) bool { return vote.Member == member })
}
