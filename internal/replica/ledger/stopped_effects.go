package ledger

import "github.com/corvane-pay/cairn/internal/protocol"

// maxStoppedEffectRanges bounds stoppedEffects.heights. Beyond it, the last range grows.
const maxStoppedEffectRanges = 1 << 14

// stoppedEffects records the batches that change a stopped chain, so that the log need not keep the others for its repair.
type stoppedEffects struct {
	// heights is complete for each chain of trackedAfter above that height. It is shared by all stopped chains.
	heights      protocol.BatchRanges
	trackedAfter map[protocol.ChainID]protocol.BatchHeight
}

// addHeight needs a height that is at least that of every earlier call.
func (e *stoppedEffects) addHeight(height protocol.BatchHeight) {
	if count := len(e.heights); count > 0 && (e.heights[count-1].Last+1 >= height || count == maxStoppedEffectRanges) {
		e.heights[count-1].Last = height
	} else {
		e.heights = append(e.heights, protocol.BatchRange{First: height, Last: height})
	}
}

// ListUnneededBatches returns the batches that a restart does not need: those below
// RetentionFloor, and those above it that are kept only for stopped chains which they do not change.
func (l *Ledger) ListUnneededBatches() protocol.BatchRanges {
	durable, effects := l.saver.durable, &l.states.stoppedEffects
	last := max(durable.Certificate.Header.ReplayFrom, 1) - 1
	var needed []protocol.BatchRange
	for _, unsaved := range durable.Unsaved {
		if unsaved.ReplayFrom == 0 || l.config.MayDropLog != nil && l.config.MayDropLog(unsaved.Chain) {
			continue
		}
		end := last
		// The replay below the pivot does not record effects.
		if slot := l.states.unsaved[unsaved.Chain]; slot != nil && slot.state == StateStopped && !l.IsReplaying() {
			end = effects.startTracking(unsaved.Chain, l.committed.height)
		}
		needed = append(needed, protocol.NewBatchRanges(unsaved.ReplayFrom, end)...)
	}
	changes := effects.heights.Subtract(protocol.NewBatchRanges(1, max(l.RetentionFloor(), 1)-1))
	return protocol.NewBatchRanges(1, last).Subtract(protocol.MergeBatchRanges(needed...)).Subtract(changes)
}

// ListSkippableBatches returns the batches that need no refill if the log has released them. A repair skips
// those, so a chain needs them only once it is refused. Unlike ListUnneededBatches, the result survives a restart.
func (l *Ledger) ListSkippableBatches() protocol.BatchRanges {
	durable := l.saver.durable
	floor := durable.Certificate.Header.ReplayFrom
	for _, unsaved := range durable.Unsaved {
		slot := l.states.unsaved[unsaved.Chain]
		if unsaved.ReplayFrom > 0 && slot != nil && slot.state == StateRefused && (l.config.MayDropLog == nil || !l.config.MayDropLog(unsaved.Chain)) {
			floor = min(floor, unsaved.ReplayFrom)
		}
	}
	return protocol.NewBatchRanges(1, max(floor, 1)-1)
}

// startTracking returns the height that was current at the first call for id, which is stopped.
func (e *stoppedEffects) startTracking(id protocol.ChainID, height protocol.BatchHeight) protocol.BatchHeight {
	if e.trackedAfter == nil {
		e.trackedAfter = map[protocol.ChainID]protocol.BatchHeight{}
	}
	if _, isTracked := e.trackedAfter[id]; !isTracked {
		e.trackedAfter[id] = height
	}
	return e.trackedAfter[id]
}
