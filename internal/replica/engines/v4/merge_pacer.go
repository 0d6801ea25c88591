package v4

import (
	"errors"
	"sync/atomic"
	"time"
)

const (
	// mergePauseFactor is the pause of a merge in units of the time that it has worked, up to maxMergePause.
	mergePauseFactor = 3
	maxMergePause    = 100 * time.Millisecond
)

var errMergeCanceled = errors.New("the executor is closed")

// mergePacer limits a merge to a quarter of one core and of the disk's time. Every validator starts it at about the same batch.
// On a core that a leader or a replay needs, each pause is maxMergePause, which leaves the merge about a fiftieth.
type mergePacer struct {
	rows       interface{ IsMergeUrgent() bool }
	isCanceled *atomic.Bool
	now        func() time.Time
	// isCoreContended may be nil.
	isCoreContended func() bool
	// resumeTime is the end of the latest pause.
	resumeTime time.Time
}

// waitAfterWrite is the argument of savepoint.Store.Merge.
func (p *mergePacer) waitAfterWrite(int) error {
	if !p.resumeTime.IsZero() && !p.rows.IsMergeUrgent() {
		pause := min(mergePauseFactor*p.now().Sub(p.resumeTime), maxMergePause)
		if p.isCoreContended != nil && p.isCoreContended() {
			pause = maxMergePause
		}
		time.Sleep(pause) //nolint:forbidigo // In virtual time, work takes none.
	}
	p.resumeTime = p.now()
	if p.isCanceled.Load() {
		return errMergeCanceled
	}
	return nil
}
