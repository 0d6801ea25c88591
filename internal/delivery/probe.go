package delivery

import (
	"maps"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// probeLimiter keeps the cost of retries independent of the backlog while a
// destination is down. A recipient that sends no acks gets one short probe per
// retry interval, whatever the number of its senders, and a partition that sends
// none gets about maxPartitionProbes. The ack of a probe lifts the limit.
type probeLimiter struct {
	// window counts retry intervals, from 1.
	window    int
	windowEnd time.Time
	// recipients holds the recipients that recently had an old backlog.
	recipients map[protocol.ChainID]recipientState
	// current and previous describe each partition in the latest two windows.
	current, previous [protocol.MaxPartitions]partitionState
}

// recipientState holds the windows of a recipient's latest visit, of the last
// visit in an earlier window, and of its latest ack. 0 means never.
type recipientState struct{ visitWindow, previousVisitWindow, ackWindow int }

type partitionState struct {
	recipientCount, probeCount int32
	hasAcknowledged            bool
}

func (l *probeLimiter) advanceWindow(now time.Time, interval time.Duration) {
	if now.Before(l.windowEnd) {
		return
	}
	l.window, l.windowEnd, l.previous = l.window+1, now.Add(interval), l.current
	clear(l.current[:])
	maps.DeleteFunc(l.recipients, func(_ protocol.ChainID, state recipientState) bool {
		return l.window-state.visitWindow > recipientRetentionWindows
	})
}

func (l *probeLimiter) recordAck(recipient protocol.ChainID, partition protocol.PartitionID) {
	l.current[partition].hasAcknowledged = true
	if state, known := l.recipients[recipient]; known {
		state.ackWindow = l.window
		l.recipients[recipient] = state
	}
}

// reserveEntries returns how many entries of one channel to recipient to retry now.
func (l *probeLimiter) reserveEntries(recipient protocol.ChainID, partition protocol.PartitionID, random *rand.Rand) int {
	state := l.recipients[recipient]
	isFirstVisit := state.visitWindow < l.window
	if isFirstVisit {
		state.visitWindow, state.previousVisitWindow = l.window, state.visitWindow
		l.recipients[recipient] = state
	}
	switch {
	case state.ackWindow >= max(state.previousVisitWindow, 1):
		return maxScannedChainEntries
	case !isFirstVisit:
		return 0
	}
	current, previous := &l.current[partition], l.previous[partition]
	current.recipientCount++
	if !current.hasAcknowledged && !previous.hasAcknowledged {
		// Sampling keeps recipients that are down from taking every probe in each interval.
		isSampled := random.Int32N(max(previous.recipientCount, 1)) < maxPartitionProbes
		if !isSampled || current.probeCount == 2*maxPartitionProbes {
			return 0
		}
		current.probeCount++
	}
	return maxProbeEntries
}
