package delivery

import (
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// probeLimiter keeps the cost of retries independent of the backlog while a
// destination is down. A recipient that sends no acks gets one short probe per
// retry interval, whatever the number of its senders, and a partition that sends
// none gets about maxPartitionProbes. The ack of a probe lifts the limit.
type probeLimiter struct {
	current, previous probeWindow
}

// probeWindow records one retry interval.
type probeWindow struct {
	end time.Time
	// recipients holds each recipient with an old backlog, and whether it sent an ack.
	recipients map[protocol.ChainID]recipientState
	partitions [protocol.MaxPartitions]partitionState
}

type recipientState struct{ isVisited, hasAcknowledged bool }

type partitionState struct {
	recipientCount, probeCount int32
	hasAcknowledged            bool
}

func (l *probeLimiter) advanceWindow(now time.Time, interval time.Duration) {
	if !now.Before(l.current.end) {
		l.previous, l.current = l.current, probeWindow{end: now.Add(interval), recipients: map[protocol.ChainID]recipientState{}}
	}
}

func (l *probeLimiter) recordAck(recipient protocol.ChainID, partition protocol.PartitionID) {
	l.current.partitions[partition].hasAcknowledged = true
	if state := l.current.recipients[recipient]; state.isVisited || l.previous.recipients[recipient].isVisited {
		state.hasAcknowledged = true
		l.current.recipients[recipient] = state
	}
}

// reserveEntries returns how many entries of one channel to recipient to retry now.
func (l *probeLimiter) reserveEntries(recipient protocol.ChainID, partition protocol.PartitionID, random *rand.Rand) int {
	state := l.current.recipients[recipient]
	l.current.recipients[recipient] = recipientState{isVisited: true, hasAcknowledged: state.hasAcknowledged}
	switch {
	case state.hasAcknowledged || l.previous.recipients[recipient].hasAcknowledged:
		return maxScannedChainEntries
	case state.isVisited:
		return 0
	}
	current, previous := &l.current.partitions[partition], l.previous.partitions[partition]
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
