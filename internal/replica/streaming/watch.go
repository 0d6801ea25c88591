package streaming

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const (
	// A voter complains about an input that batches have left out for complaintIntervals, and
	// suspects the leader after suspicionIntervals. Both are in units of Config.RetryInterval.
	complaintIntervals, suspicionIntervals = 2, 5
	// minServedMessages is what a batch of a correct leader takes from all backlogs together, whatever its size limit.
	minServedMessages = 128
	// A batch that consumes fullBatchMessages messages may have no room for parked ones, whatever this node's own limit.
	fullBatchMessages = 1024
)

// watch finds a leader that leaves a range, an ack or a running chain's oldest parked message waiting although its
// batches have room. It knows what a leader could have from the deliveries of the validator's own providers. Only
// the time of batches counts, so that a pause of the partition or a lag of this node blames nobody.
type watch struct {
	*node
	isProviderCurrent func(source protocol.PartitionID) bool
	// sources is indexed by partition.
	sources []sourceWatch
	// parked is nil unless a parked message is watched.
	parked          *parkedWatch
	isReadingParked bool
	batchTime       time.Time
	isSuspecting    bool
	suspicionCount  uint64
}

type sourceWatch struct {
	consumedLength uint64
	// The target of messages is a consumed length, and that of ack is the height of an ack.
	messages, ack expectation
}

// expectation is a wait for a growing value to reach target. The zero expectation waits for nothing.
type expectation struct {
	target uint64
	waited time.Duration
}

// advance follows a batch, after which the value is current and could be available. It starts a new wait once the old one is over.
func (e *expectation) advance(current, available uint64, isExcused bool, elapsed time.Duration) {
	if current < e.target && current < available && !isExcused {
		e.waited += elapsed
	} else {
		*e = expectation{target: available}
	}
}

type parkedWatch struct {
	inbox.Entry
	// turnCount is the number of other messages that the rotation may give the recipient first.
	turnCount int
	waited    time.Duration
}

func newWatch(shared *node, isProviderCurrent func(protocol.PartitionID) bool) *watch {
	return &watch{node: shared, isProviderCurrent: isProviderCurrent, sources: make([]sourceWatch, shared.countPartitions())}
}

func (w *watch) startTerm() {
	clear(w.sources)
	w.parked, w.isSuspecting = nil, false
}

func (w *watch) takeSuspicion() bool {
	isSuspecting := w.isSuspecting
	w.isSuspecting = false
	return isSuspecting
}

func (w *watch) checkBatch(body engine.Body) {
	elapsed := w.measureBatch()
	if w.isLeader() {
		return
	}
	position, batchLimit := w.getPosition(), w.GetBatchLimit()
	minShare := uint64(max(w.getMinBatchLimit()/len(w.sources), 1))
	longestWait := w.checkParked(body, batchLimit, elapsed)
	for source := range w.countPartitions() {
		watched, offer := &w.sources[source], w.receiver.GetOffer(source, position)
		consumedLength, isUnknown := w.Streams.States()[source].Consumed.Length, !w.isProviderCurrent(source)
		watched.messages.advance(consumedLength, offer.SentLength, isUnknown || consumedLength-watched.consumedLength >= minShare, elapsed)
		watched.ack.advance(uint64(position.Peers[source].Height), uint64(offer.AckHeight), isUnknown, elapsed)
		watched.consumedLength = consumedLength
		longestWait = max(longestWait, watched.messages.waited, watched.ack.waited)
	}
	if longestWait >= suspicionIntervals*w.RetryInterval && !w.isSuspecting {
		w.isSuspecting = true
		w.suspicionCount++
	}
}

// getMinBatchLimit returns what the limit of a correct leader's batches is at least.
func (w *watch) getMinBatchLimit() int { return min(minServedMessages, w.GetBatchLimit()/2) }

// mustConsume reports whether every correct leader would let recipient consume its parked messages.
func (w *watch) mustConsume(recipient protocol.ChainID) bool {
	return w.canConsume(recipient, w.getMinBatchLimit())
}

// measureBatch returns the local time that the tip accounts for. An old timestamp means that this node lags,
// unless the certificate has its vote: then the leader has backdated the batch.
func (w *watch) measureBatch() time.Duration {
	now := w.Loop.Now()
	elapsed := min(max(now.Sub(w.batchTime), 0), w.RetryInterval)
	w.batchTime = now
	if w.isRecent(&w.tip.Header) || w.hasOwnVote() {
		return elapsed
	}
	return 0
}

func (w *watch) hasOwnVote() bool {
	record, isKnown := w.Verifier.FindEpoch(w.tip.Header.Epoch)
	if !isKnown {
		return false
	}
	member, isMember := record.FindMember(w.Self)
	return isMember && slices.ContainsFunc(w.tip.Votes, func(vote protocol.Vote) bool { return vote.Member == member })
}

// checkParked returns how long batches with room have left the watched parked message waiting.
func (w *watch) checkParked(body engine.Body, batchLimit int, elapsed time.Duration) time.Duration {
	watched := w.parked
	if watched == nil {
		return 0
	}
	if !w.Inbox.HasParked(w.Verifier.Network().PartitionOf(watched.Sender), watched.Sequence, 1) || !w.mustConsume(watched.Recipient) {
		w.parked = nil
		return 0
	}
	previousTurnCount, consumedCount := watched.turnCount, 0
	for consumed := range body.IterateConsumed {
		consumedCount++
		if consumed.Recipient == watched.Recipient {
			watched.turnCount--
		}
	}
	isRotating := watched.turnCount < previousTurnCount && watched.turnCount >= 0
	if hasRoom := consumedCount < min(batchLimit/2, fullBatchMessages); hasRoom && !isRotating {
		watched.waited += elapsed
	}
	return watched.waited
}

func (w *watch) runTick() {
	if w.isLeader() || w.tickCount%complaintTicks != 0 {
		return
	}
	for source := range w.countPartitions() {
		if watched := &w.sources[source]; max(watched.messages.waited, watched.ack.waited) >= complaintIntervals*w.RetryInterval {
			w.sendMessage(w.leader, w.Partition, kindComplaint, &complaint{source})
		}
	}
	if w.parked == nil && !w.isReadingParked {
		w.chooseParked()
	}
}

// chooseParked starts to watch the oldest message of a random chain that has waited for an interval.
func (w *watch) chooseParked() {
	recipients := w.Inbox.ListWaitingSince(w.tip.Header.Timestamp.Add(-w.RetryInterval))
	if !w.isRecent(&w.tip.Header) {
		// The leader may hold the timestamps back.
		recipients = w.Inbox.ListWaitingSince(w.tip.Header.Timestamp)
	}
	recipients = slices.DeleteFunc(recipients, func(recipient protocol.ChainID) bool { return !w.mustConsume(recipient) })
	if len(recipients) == 0 {
		return
	}
	recipient, messages := recipients[w.Rand.IntN(len(recipients))], w.Inbox.Map()
	chosen := &parkedWatch{turnCount: int(w.Inbox.CountMessages(recipient)) + v4.CongestionThreshold}
	var found bool
	w.isReadingParked = true
	// A later save may have deleted a page. The next tick then tries again, and an execution reports a damaged one.
	w.Loop.Offload(func() { chosen.Entry, found, _ = inbox.ReadOldest(messages, recipient) }, func() {
		w.isReadingParked = false
		if found {
			w.parked = chosen
		}
	})
}
