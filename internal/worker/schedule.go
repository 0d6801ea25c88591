package worker

import (
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// targetAgeShare is the share of the checkpoint interval at which changes are
// checkpointed under a steady load.
const targetAgeShare = 0.9

// selectCheckpoints returns, sorted, the chains to checkpoint at timestamp: those
// that are due, oldest first, and then the requested ones.
//
// A change may be checkpointed after half the interval and must be after the
// whole. In between, the rate is the queue length over the target age, so a burst
// of changes does not return as a burst of checkpoints one interval later.
func (l *Ledger) selectCheckpoints(timestamp protocol.Timestamp, requested []protocol.ChainID, skip func(protocol.ChainID) bool) []protocol.ChainID {
	interval, limit := l.config.Network.CheckpointInterval, min(l.config.MaxBatchCheckpoints, maxCheckpoints)
	quota := math.Ceil(float64(l.uncovered.Len()) * timestamp.Sub(l.timestamp).Seconds() / (targetAgeShare * interval.Seconds()))
	isEligible := func(id protocol.ChainID) bool { return l.IsRunning(id) && (skip == nil || !skip(id)) }
	var selected []protocol.ChainID
	for w := range l.iterateUncovered {
		age := timestamp.Sub(w.uncoveredAt)
		if len(selected) == limit || age < interval/2 || age < interval && float64(len(selected)) >= quota {
			break
		}
		if isEligible(w.id) {
			selected = append(selected, w.id)
		}
	}
	for _, id := range requested {
		if len(selected) == limit {
			break
		}
		if isEligible(id) {
			selected = append(selected, id)
		}
	}
	slices.Sort(selected)
	return slices.Compact(selected)
}

// HasDueCheckpoints reports whether a batch built at timestamp would have a checkpoint.
func (l *Ledger) HasDueCheckpoints(timestamp protocol.Timestamp, skip func(protocol.ChainID) bool) bool {
	return len(l.selectCheckpoints(timestamp, nil, skip)) > 0
}

// FindOldestUncovered returns the timestamp of the oldest change that no
// checkpoint covers, among the chains that skip, which may be nil, does not report.
func (l *Ledger) FindOldestUncovered(skip func(protocol.ChainID) bool) (timestamp protocol.Timestamp, found bool) {
	for w := range l.iterateUncovered {
		if skip == nil || !skip(w.id) {
			return w.uncoveredAt, true
		}
	}
	return 0, false
}

// ListUncovered returns the chains with changes that no checkpoint covers, oldest first.
func (l *Ledger) ListUncovered() []protocol.ChainID {
	ids := make([]protocol.ChainID, 0, l.uncovered.Len())
	for w := range l.iterateUncovered {
		ids = append(ids, w.id)
	}
	return ids
}
