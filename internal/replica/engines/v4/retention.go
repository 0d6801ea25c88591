package v4

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// maxStoppedEffectRanges bounds stoppedEffects.heights. Beyond it, the last range grows.
const maxStoppedEffectRanges = 1 << 14

// stoppedEffects records the batches with a block of a stopped chain, so that the log need not keep the others for its repair.
type stoppedEffects struct {
	// heights is shared by the chains of trackedAfter, and complete for each above its height there.
	heights      protocol.BatchRanges
	trackedAfter map[protocol.ChainID]protocol.BatchHeight
}

// startTracking returns the height that was current at the first call for id.
func (e *stoppedEffects) startTracking(id protocol.ChainID, height protocol.BatchHeight) protocol.BatchHeight {
	if e.trackedAfter == nil {
		e.trackedAfter = map[protocol.ChainID]protocol.BatchHeight{}
	}
	if _, isTracked := e.trackedAfter[id]; !isTracked {
		e.trackedAfter[id] = height
	}
	return e.trackedAfter[id]
}

func (e *stoppedEffects) recordBatch(state *chainState, batch *v4.Batch) {
	if !e.hasTrackedBlock(batch) {
		return
	}
	height, count := state.certificate.Header.Height, len(e.heights)
	if count > 0 && (e.heights[count-1].Last+1 == height || count == maxStoppedEffectRanges) {
		e.heights[count-1].Last = height
	} else {
		e.heights = append(e.heights, protocol.BatchRange{First: height, Last: height})
	}
}

func (e *stoppedEffects) hasTrackedBlock(batch *v4.Batch) bool {
	for index := 0; len(e.trackedAfter) > 0 && index < len(batch.Blocks); index++ {
		if _, isTracked := e.trackedAfter[batch.Blocks[index].Chain]; isTracked {
			return true
		}
	}
	return false
}

// iterateReplayed yields the unsaved chains of the durable savepoint that a restart must rebuild from this node's log.
func (s *saver) iterateReplayed(yield func(engine.UnsavedChain) bool) {
	mayDropLog := s.state.callbacks.MayDropLog
	for _, unsaved := range s.durable.Unsaved {
		if unsaved.ReplayFrom != 0 && (mayDropLog == nil || !mayDropLog(unsaved.Chain)) && !yield(unsaved) {
			return
		}
	}
}

func listBatchesBelow(height protocol.BatchHeight) protocol.BatchRanges {
	return protocol.NewBatchRanges(1, max(height, 1)-1)
}

// RetentionFloor implements engine.Saver.
func (s *saver) RetentionFloor() protocol.BatchHeight {
	floor := s.durable.Header.ReplayFrom
	for unsaved := range s.iterateReplayed {
		floor = min(floor, unsaved.ReplayFrom)
	}
	return floor
}

// ListUnneededBatches implements engine.Saver.
func (s *saver) ListUnneededBatches() protocol.BatchRanges {
	var needed []protocol.BatchRange
	for unsaved := range s.iterateReplayed {
		last := max(s.durable.Header.ReplayFrom, 1) - 1
		if s.state.unavailable[unsaved.Chain].State == engine.StateStopped {
			last = s.effects.startTracking(unsaved.Chain, s.state.certificate.Header.Height)
		}
		needed = append(needed, protocol.NewBatchRanges(unsaved.ReplayFrom, last)...)
	}
	effects := s.effects.heights.Subtract(listBatchesBelow(s.RetentionFloor()))
	return listBatchesBelow(s.durable.Header.ReplayFrom).Subtract(protocol.MergeBatchRanges(needed...)).Subtract(effects)
}

// ListSkippableBatches implements engine.Saver. A repair skips a released batch, so a chain needs one only once it is refused.
func (s *saver) ListSkippableBatches() protocol.BatchRanges {
	floor := s.durable.Header.ReplayFrom
	for unsaved := range s.iterateReplayed {
		if s.state.unavailable[unsaved.Chain].State == engine.StateRefused {
			floor = min(floor, unsaved.ReplayFrom)
		}
	}
	return listBatchesBelow(floor)
}
