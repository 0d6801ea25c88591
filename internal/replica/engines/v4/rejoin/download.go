package rejoin

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
)

const (
	// tickInterval is the period at which a download checks its requests and announces its units.
	tickInterval = 50 * time.Millisecond
	// A gap between two ticks above maxTickGap is a stall of this node, which no timer counts.
	maxTickGap = 4 * tickInterval
	// syncInterval bounds the time of a download whose pages a crash loses.
	syncInterval = time.Second
	// maxLocalUnits is the number of units that a download reads from its own disk at once.
	maxLocalUnits = 4
)

// job is the content of a download. Its methods run outside the loop, concurrently, unless they say otherwise.
type job interface {
	// storeAnswers verifies the answers for a prefix of items, and stores the valid ones.
	storeAnswers(items []item, answers [][]byte, failureCount int) outcome
	// loadLocalItems takes what the disk has of items. The units of the result fetch the rest.
	loadLocalItems(items []item) outcome
	// abandonItems runs on the loop for items that no source serves. It returns units to try instead, or an error.
	abandonItems(items []item) ([]*unit, error)
	// finishUnits runs on the loop when no unit is left, or with the error that has stopped the download.
	finishUnits(err error)
}

// outcome is the result of one unit.
type outcome struct {
	// failures is parallel to the answers.
	failures []error
	// units fetch what the items have revealed, which adds newBytes to RestoreProgress.TotalBytes.
	units               []*unit
	doneBytes, newBytes uint64
	// err stops the download.
	err error
}

// download fetches units and all that they reveal, without rounds: a unit is requested as soon as it is known.
type download struct {
	service *Service
	job     job
	// height is the savepoint that requests name and lease.
	height   protocol.BatchHeight
	rank     int
	refusal  statesync.RefusalRule
	progress *statesync.Progress
	// isOfPivot is false for a repair. swarm is set only for a restore.
	isOfPivot bool
	swarm     *swarm
	isRunning bool
	sources   sourceSet

	// urgent and bulk wait for a source, and local for the disk.
	urgent, bulk, local []*unit
	// unfinishedCount counts the units that are queued, requested or being stored.
	unfinishedCount int
	localWorkCount  int
	requests        []*pendingRequest
	isAwaitingSlot  bool
	// requestCount counts all requests that were sent.
	requestCount int

	// tickTime is when the download last ran. answerTime is that of the last valid answer, or of its start.
	tickTime, answerTime, syncTime time.Time
}

func (s *Service) newDownload(content job, height protocol.BatchHeight, sources []protocol.PublicKey) *download {
	now := s.config.Loop.Now()
	d := &download{service: s, job: content, height: height, isRunning: true, tickTime: now, answerTime: now, syncTime: now}
	d.sources.flow = s.config.Budget.GetFlowController()
	for _, key := range sources {
		d.sources.addSource(key).hasPivot = true
	}
	s.downloads = append(s.downloads, d)
	s.config.Loop.Schedule(tickInterval, d.runTick)
	return d
}

// stop releases all that d holds. It can be repeated.
func (d *download) stop() {
	d.isRunning = false
	for _, pending := range slices.Clone(d.requests) {
		d.expireRequest(pending)
	}
	d.requests = nil
	d.service.downloads = slices.DeleteFunc(d.service.downloads, func(other *download) bool { return other == d })
}

func (d *download) fail(err error) {
	if d.isRunning {
		d.stop()
		d.job.finishUnits(err)
	}
}

// addUnits starts to fetch units. If d then has none, it calls job.finishUnits.
func (d *download) addUnits(units []*unit) {
	if !d.isRunning {
		return
	}
	if d.unfinishedCount == 0 {
		d.answerTime = d.readClock()
	}
	d.unfinishedCount += len(units)
	for _, added := range units {
		d.queueUnit(added)
	}
	if d.unfinishedCount == 0 {
		d.job.finishUnits(nil)
		return
	}
	d.loadLocalUnits()
	d.requestUnits()
}

// replaceUnit finishes a unit, of which replacements take over what is left.
func (d *download) replaceUnit(replacements []*unit) {
	d.unfinishedCount--
	d.addUnits(replacements)
}

func (d *download) queueUnit(queued *unit) {
	switch {
	case queued.isQueued:
	case queued.isLocal:
		d.local = append(d.local, queued)
	case queued.isUrgent() || len(queued.failedSources) > 0:
		d.urgent = append(d.urgent, queued)
	default:
		d.bulk = append(d.bulk, queued)
	}
	queued.isQueued = true
}

func (d *download) loadLocalUnits() {
	for d.isRunning && len(d.local) > 0 && d.localWorkCount < maxLocalUnits {
		loaded := d.local[0]
		d.local = d.local[1:]
		d.localWorkCount++
		var result outcome
		d.service.config.Loop.Offload(func() { result = d.job.loadLocalItems(loaded.items) }, func() {
			d.localWorkCount--
			if !d.isRunning || result.err != nil {
				d.fail(result.err)
				return
			}
			d.progress.ReusedBytes += result.doneBytes
			d.recordProgress(&result)
			d.replaceUnit(result.units)
		})
	}
}

func (d *download) recordProgress(result *outcome) {
	d.progress.DoneBytes += result.doneBytes
	d.progress.TotalBytes += result.newBytes
}

// readClock returns the time, after moving every timer of d past a stall of this node. A stall says nothing about
// the sources, and would otherwise expire their requests and then raise the timeout.
func (d *download) readClock() time.Time {
	now := d.service.config.Loop.Now()
	if gap := now.Sub(d.tickTime); gap > maxTickGap || gap < 0 {
		d.answerTime = d.answerTime.Add(gap)
		d.sources.shiftTimers(gap)
		for _, pending := range d.requests {
			pending.transfer.StartTime = pending.transfer.StartTime.Add(gap)
			pending.checkTime = pending.checkTime.Add(gap)
		}
	}
	d.tickTime = now
	return now
}

func (d *download) runTick() {
	if !d.isRunning {
		return
	}
	d.service.config.Loop.Schedule(tickInterval, d.runTick)
	now := d.readClock()
	d.checkRequests(now)
	d.abandonExhaustedUnits()
	if d.swarm != nil && d.isRunning {
		d.swarm.announceUnits(now)
	}
	d.requestUnits()
}

// retryItems returns the units for items that failedSources did not serve, or those that replace them if no source is left.
func (d *download) retryItems(items []item, failedSources []*source) []*unit {
	if len(items) == 0 {
		return nil
	}
	if !d.sources.areExhausted(failedSources, d.refusal) {
		retried := newUnit(items...)
		retried.failedSources = failedSources
		return []*unit{retried}
	}
	if d.isOfPivot && d.sources.isPivotExpired() {
		d.fail(fmt.Errorf("%w: most sources have dropped the pivot", statesync.ErrNoSource))
		return nil
	}
	units, err := d.job.abandonItems(items)
	if err != nil {
		d.fail(errors.Join(statesync.ErrNoSource, err))
	}
	return units
}

// abandonExhaustedUnits removes the queued units that only silent sources could still serve.
func (d *download) abandonExhaustedUnits() {
	for _, queued := range slices.Clone(d.urgent) {
		if d.isRunning && !queued.isAnswered && len(queued.failedSources) > 0 && d.sources.areExhausted(queued.failedSources, d.refusal) {
			queued.isAnswered = true
			d.replaceUnit(d.retryItems(queued.items, queued.failedSources))
		}
	}
}
