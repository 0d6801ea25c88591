package historystore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxDescribedObjects bounds the objects that one mirror names in Partition.Err. The log names all.
const maxDescribedObjects = 4

// errConflict reports a segment with valid votes that is not part of the log's hash chain. A retired
// committee can forge one. It is never replaced automatically, because it may be evidence of a fork.
var errConflict = errors.New("has valid votes but conflicts with the certified history")

// mirrorTask identifies a goroutine of a mirror.
type mirrorTask int

const (
	taskUpload mirrorTask = iota
	taskScrub
	taskRepair
	taskCount
)

// mirror is the copy of one partition in one store.
type mirror struct {
	*Partition
	store *Store

	mutex sync.Mutex
	// uploadedHeight is the last batch that the uploads have passed. Scrubs cover the batches up to it.
	uploadedHeight protocol.BatchHeight
	// isAwaitingBatches reports that the log's batches after uploadedHeight seal no segment.
	isAwaitingBatches bool
	// confirmed holds the batches that were read back and verified, and lost those that were found
	// in no valid object. suspect holds those that a reader failed to read. They await a scrub.
	confirmed, lost, suspect protocol.BatchRanges
	// skipped holds the gaps of the log that the uploads have passed. They count as stored only once they are confirmed.
	skipped protocol.BatchRanges
	// unlisted holds the confirmed batches that count as no copy, because a listing has failed since.
	unlisted protocol.BatchRanges
	damaged  map[protocol.BatchRange]error
	failures [taskCount]error
}

func (m *mirror) updateState(update func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update()
}

func (m *mirror) listConfirmedRanges() (confirmed protocol.BatchRanges) {
	m.updateState(func() { confirmed = m.confirmed.Subtract(m.unlisted) })
	return confirmed
}

func (m *mirror) listStoredRanges() (stored protocol.BatchRanges) {
	first, _ := m.config.Log.Bounds()
	m.updateState(func() {
		stored = protocol.NewBatchRanges(1, max(m.uploadedHeight, first-1)).Subtract(m.lost).Subtract(m.skipped)
	})
	return stored
}

func (m *mirror) getUploadedHeight() (height protocol.BatchHeight) {
	m.updateState(func() { height = m.uploadedHeight })
	return height
}

func (m *mirror) markConfirmed(heights protocol.BatchRange) {
	m.updateState(func() {
		m.confirmed, m.lost = m.confirmed.Union(protocol.BatchRanges{heights}), m.lost.Subtract(protocol.BatchRanges{heights})
		m.unlisted, m.skipped = m.unlisted.Subtract(protocol.BatchRanges{heights}), m.skipped.Subtract(protocol.BatchRanges{heights})
		delete(m.damaged, heights)
	})
}

func (m *mirror) markSuspect(heights protocol.BatchRange) {
	m.updateState(func() {
		added := protocol.NewBatchRanges(heights.First, min(heights.Last, m.uploadedHeight)).Subtract(m.lost)
		m.confirmed, m.suspect = m.confirmed.Subtract(added), m.suspect.Union(added)
	})
}

func (m *mirror) markLost(heights protocol.BatchRange) {
	var isNew bool
	m.updateState(func() {
		added := protocol.BatchRanges{heights}
		isNew = len(added.Subtract(m.lost).Subtract(m.listDamagedRanges())) > 0
		m.confirmed, m.lost = m.confirmed.Subtract(added), m.lost.Union(added)
	})
	if isNew {
		m.config.Logger.Warn("the history store lacks batches", "error", m.store.newMissingError(m.config.Partition, heights))
	}
}

func (m *mirror) markDamaged(heights protocol.BatchRange, cause error) {
	var isNew bool
	m.updateState(func() {
		isNew, m.damaged[heights] = m.damaged[heights] == nil, cause
		m.confirmed = m.confirmed.Subtract(protocol.BatchRanges{heights})
	})
	m.reader.segments.Remove(heights)
	if isNew {
		m.config.Logger.Error("the history store has an invalid object", "error", cause)
	}
}

// listDamagedRanges requires m.mutex.
func (m *mirror) listDamagedRanges() protocol.BatchRanges {
	return protocol.MergeBatchRanges(slices.Collect(maps.Keys(m.damaged))...)
}

func (m *mirror) findConflict(heights protocol.BatchRange) (err error) {
	m.updateState(func() { err = m.damaged[heights] })
	if !errors.Is(err, errConflict) {
		return nil
	}
	return err
}

// recordResult sets or clears the failure of task.
func (m *mirror) recordResult(task mirrorTask, err error) {
	var isNew bool
	m.updateState(func() { isNew, m.failures[task] = m.failures[task] == nil, err })
	if isNew && err != nil && m.ctx.Err() == nil {
		m.config.Logger.Error("the history store is failing; retrying", "error", err)
	}
}

func (m *mirror) describeProblems() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var problems []error
	for _, heights := range slices.SortedFunc(maps.Keys(m.damaged), func(a, b protocol.BatchRange) int { return int(a.First - b.First) }) {
		problems = append(problems, m.damaged[heights])
	}
	for _, heights := range m.lost.Subtract(m.listDamagedRanges()) {
		problems = append(problems, m.store.newMissingError(m.config.Partition, heights))
	}
	if omittedCount := len(problems) - maxDescribedObjects; omittedCount > 0 {
		problems = append(problems[:maxDescribedObjects], fmt.Errorf("%d more objects are damaged or missing", omittedCount))
	}
	return errors.Join(append(problems, m.failures[:]...)...)
}
