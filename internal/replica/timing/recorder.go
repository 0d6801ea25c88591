package timing

import (
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// maxOpenBatches bounds the heights that have events and are not applied yet.
	maxOpenBatches = 16
	// maxRecentBatches bounds the applied batches that a Recorder retains, to about 400 KB.
	maxRecentBatches = 2048
)

// Recorder collects the events of one partition. It is safe for concurrent use.
type Recorder struct {
	now func() time.Time

	mutex sync.Mutex
	// open is indexed by height, modulo its length.
	open [maxOpenBatches]Batch
	// recent is a ring buffer, whose oldest element is at finishedCount modulo its length.
	recent        []Batch
	finishedCount int

	totals                  Totals
	logWrites, computations recentMeans
}

// NewRecorder returns a Recorder that takes the time from now.
func NewRecorder(now func() time.Time) *Recorder { return &Recorder{now: now} }

// Record adds an event of kind at the present time.
func (r *Recorder) Record(kind Kind, height protocol.BatchHeight) {
	if kind != 0 {
		r.RecordEvents(Event{Kind: kind, Height: height, Time: r.now()})
	}
}

// RecordEvents adds events that have their own time.
func (r *Recorder) RecordEvents(events ...Event) {
	if len(events) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, event := range events {
		r.open[event.Height%maxOpenBatches].addEvent(event)
	}
}

// FinishBatch records Applied, and makes the batch available to ListBatches.
func (r *Recorder) FinishBatch(certificate *protocol.Certificate, operationCount int) {
	height := certificate.Header.Height
	now := r.now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batch := &r.open[height%maxOpenBatches]
	batch.addEvent(Event{Kind: Applied, Height: height, Time: now})
	batch.Round = certificate.Round
	batch.OperationCount = operationCount
	r.totals.addBatch(batch)
	// A node that gets the certificate before it can vote executes the batch after Logged.
	if batch.HasEvent(Logged) && !batch.HasEvent(Proposed) {
		r.computations.addDuration(now, batch.MeasureInterval(ExecutionStarted, Validated)+batch.MeasureInterval(Logged, Applied))
	}
	if len(r.recent) < maxRecentBatches {
		r.recent = append(r.recent, *batch)
	} else {
		r.recent[r.finishedCount%maxRecentBatches] = *batch
	}
	r.finishedCount++
	*batch = Batch{}
}

// ListBatches returns the retained batches that were applied after since, oldest first.
func (r *Recorder) ListBatches(since time.Time) []Batch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	first, oldest := r.finishedCount, r.finishedCount-len(r.recent)
	for first > oldest && r.recent[(first-1)%maxRecentBatches].UnixMicros[Applied] > since.UnixMicro() {
		first--
	}
	batches := make([]Batch, 0, r.finishedCount-first)
	for index := first; index < r.finishedCount; index++ {
		batches = append(batches, r.recent[index%maxRecentBatches])
	}
	return batches
}

// MeasureWrites wraps the function through which a log offloads its writes, so that each is timed.
func (r *Recorder) MeasureWrites(offload func(work, done func())) func(work, done func()) {
	return func(work, done func()) {
		offload(func() {
			startTime := r.now()
			work()
			r.recordWrite(startTime, r.now())
		}, done)
	}
}

func (r *Recorder) recordWrite(startTime, endTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totals.LogWrites.addDuration(endTime.Sub(startTime))
	r.logWrites.addDuration(endTime, endTime.Sub(startTime))
}

// AddTotals adds the recorder's counts to totals.
func (r *Recorder) AddTotals(totals *Totals) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totals.add(&r.totals)
}

// GetRecent returns the typical durations of the last seconds.
func (r *Recorder) GetRecent() Recent {
	now := r.now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Recent{LogWrite: r.logWrites.computeMedian(now), Computation: r.computations.computeMedian(now)}
}
