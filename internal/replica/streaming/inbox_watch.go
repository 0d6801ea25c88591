package streaming

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// These are fractions of what a correct leader does, because it may know of other recipients than this node.
const (
	// A batch that takes minTakenMessages from the inbox is full.
	minTakenMessages = inbox.BatchMessages / 4
	// Up to maxWaitingPublishers chains that wait for room leave a batch enough to be full.
	maxWaitingPublishers = inbox.BatchMessages / inbox.MinShare / 2
	// maxOldestRecipients is the number of recipients, by age, that must each get their oldest message.
	maxOldestRecipients = inbox.PriorityRecipients / 2
)

// inboxWatch expects two things for each running chain with parked messages. A batch gives it its share of them, unless that
// batch is full or lacks room in a stream. And whatever the batches hold, they take its oldest message.
type inboxWatch struct {
	*node
	recipients map[protocol.ChainID]*recipientWatch
	// publisherCount is the number of recipients with subscribers, and fullStreams the partition's, at the latest updateRecipients.
	publisherCount int
	fullStreams    []protocol.PartitionID
	// streamWait is the longest that a message which was parked since then may have waited in its stream.
	streamWait time.Duration
	// parkedChainCount is Inbox.CountRecipients before the next batch.
	parkedChainCount int
	isReading        bool
}

type recipientWatch struct {
	hasSubscribers bool
	// shareWait sums the batches that have not given the chain its share, and takenCount is what the current one has.
	shareWait  time.Duration
	takenCount int
	// oldest is nil until it is read. It is the oldest message that no full stream holds back.
	oldest     *inbox.Entry
	oldestWait time.Duration
	// oldestBound is no later than the ParkTime of any of its messages.
	oldestBound protocol.Timestamp
}

func newInboxWatch(shared *node) *inboxWatch {
	return &inboxWatch{node: shared, recipients: map[protocol.ChainID]*recipientWatch{}}
}

func (w *inboxWatch) forgetRecipients() {
	clear(w.recipients)
	w.streamWait = 0
}

func (w *inboxWatch) recordStreamWait(wait time.Duration) { w.streamWait = max(w.streamWait, wait) }

// checkBatch returns the longest wait that has no excuse. getConsumedLength describes the streams before body.
func (w *inboxWatch) checkBatch(body *v4.Body, elapsed time.Duration, getConsumedLength func(protocol.PartitionID) uint64) (longestWait time.Duration) {
	share := max(minTakenMessages/max(w.parkedChainCount, 1), inbox.MinShare)
	w.parkedChainCount = w.Inbox.CountRecipients()
	if len(w.recipients) == 0 {
		return 0
	}
	if !slices.Equal(w.fullStreams, w.GetCongestion().FullStreams) {
		w.forgetRecipients() // Other messages may be the oldest that can be consumed.
		return 0
	}
	lacksRoom := slices.ContainsFunc(w.backlogs, func(b backlog) bool { return b.countMessages() >= backlogBatches*w.getMinBatchLimit() })
	isExcused := w.countTaken(body, getConsumedLength) >= minTakenMessages || len(w.fullStreams) > 0 || lacksRoom && w.publisherCount > maxWaitingPublishers
	for chain, watched := range w.recipients {
		if w.Inbox.CountMessages(chain) == 0 {
			delete(w.recipients, chain)
			continue
		}
		if !isExcused && watched.takenCount < share && (!lacksRoom || !watched.hasSubscribers) {
			watched.shareWait += elapsed
		}
		watched.takenCount = 0
		longestWait = max(longestWait, watched.shareWait, w.checkOldest(watched, elapsed))
	}
	return longestWait
}

// countTaken returns the number of messages that body takes from the inbox, and sets each takenCount.
func (w *inboxWatch) countTaken(body *v4.Body, getConsumedLength func(protocol.PartitionID) uint64) (totalCount int) {
	network := w.Verifier.Network()
	for index := range body.Blocks {
		block, count := &body.Blocks[index], 0
		for count < len(block.Consumed) && uint64(block.Consumed[count].Sequence) <= getConsumedLength(network.PartitionOf(block.Consumed[count].Sender)) {
			count++
		}
		if totalCount += count; count > 0 && w.recipients[block.Chain] != nil {
			w.recipients[block.Chain].takenCount = count
		}
	}
	return totalCount
}

// checkOldest returns how long the oldest message of a recipient has waited, if it is known. Its successor counts as just overdue.
func (w *inboxWatch) checkOldest(watched *recipientWatch, elapsed time.Duration) time.Duration {
	watched.oldestWait += elapsed
	if watched.oldest == nil {
		return 0
	}
	if w.Inbox.HasParked(w.Verifier.Network().PartitionOf(watched.oldest.Sender), watched.oldest.Sequence, 1) {
		return watched.oldestWait
	}
	watched.oldest, watched.oldestWait = nil, min(watched.oldestWait, w.getOverdueWait())
	return 0
}

// updateRecipients watches the chains with parked messages that every correct leader would let consume.
func (w *inboxWatch) updateRecipients() {
	if fullStreams := w.GetCongestion().FullStreams; !slices.Equal(w.fullStreams, fullStreams) {
		w.forgetRecipients()
		w.fullStreams = fullStreams
	}
	chains := slices.DeleteFunc(w.Inbox.ListWaitingSince(math.MaxInt64), func(chain protocol.ChainID) bool { return !w.MustConsume(chain) })
	maps.DeleteFunc(w.recipients, func(chain protocol.ChainID, _ *recipientWatch) bool {
		_, isListed := slices.BinarySearch(chains, chain)
		return !isListed
	})
	w.publisherCount = 0
	for _, chain := range chains {
		watched := w.recipients[chain]
		if watched == nil {
			watched = &recipientWatch{shareWait: w.streamWait, oldestWait: w.streamWait}
			w.recipients[chain] = watched
		}
		if watched.hasSubscribers = w.HasSubscribers(chain); watched.hasSubscribers {
			w.publisherCount++
		}
		watched.oldestBound = max(watched.oldestBound, w.Inbox.GetOldestBound(chain))
	}
	slices.SortStableFunc(chains, func(a, b protocol.ChainID) int {
		return cmp.Compare(w.recipients[a].oldestBound, w.recipients[b].oldestBound)
	})
	var reads []oldestRead
	// With a full stream, no read corrects a bound, so a rank can be too low.
	areRanksUnknown := len(w.fullStreams) > 0 && len(chains) > maxOldestRecipients
	for rank, chain := range chains {
		if watched := w.recipients[chain]; rank >= maxOldestRecipients || areRanksUnknown {
			watched.oldest, watched.oldestWait = nil, min(watched.oldestWait, w.getOverdueWait())
		} else if watched.oldest == nil && watched.oldestWait >= w.RetryInterval && !w.isReading {
			reads = append(reads, oldestRead{chain: chain, watched: watched, isHeld: w.NewHoldFilter(chain)})
		}
	}
	w.streamWait = 0
	if len(reads) > 0 {
		w.readOldest(reads)
	}
}

type oldestRead struct {
	chain   protocol.ChainID
	watched *recipientWatch
	isHeld  func(*v4.Message) bool
	// result is nil if there is no such message, or if a later save has deleted a page. An execution reports a damaged one.
	result *inbox.Entry
}

func (w *inboxWatch) readOldest(reads []oldestRead) {
	messages := w.Inbox.Map()
	w.isReading = true
	w.Loop.Offload(func() {
		for index := range reads {
			if entry, found, _ := inbox.ReadOldest(messages, reads[index].chain, reads[index].isHeld); found {
				reads[index].result = &entry
			}
		}
	}, func() {
		w.isReading = false
		for _, read := range reads {
			if read.watched.oldest = read.result; read.result == nil {
				read.watched.oldestWait = 0
			} else if read.isHeld == nil {
				read.watched.oldestBound = read.result.ParkTime // The next update ranks it by that, before its wait can end.
			}
		}
	})
}
