package web

import (
	"context"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/netstatus"
)

const (
	// All open pages share one survey per minSurveyInterval or, in a large
	// network, per surveyIntervalPerNode times the node count.
	minSurveyInterval     = time.Second
	surveyIntervalPerNode = 2 * time.Millisecond
	// A request waits at most refreshTimeout for the next survey, if the previous one is younger than maxObservationAge.
	// A paused node delays every survey by nodeTimeout, and must not delay every request.
	refreshTimeout    = 250 * time.Millisecond
	maxObservationAge = 10 * time.Second
	// plotDuration is the age at which a sample is dropped.
	plotDuration = 5 * time.Minute
	// maxSampleInterval is the longest time between two surveys that yields a sample.
	maxSampleInterval = 30 * time.Second
)

// observation is a survey and the samples up to it. It is never modified.
type observation struct {
	survey    *netstatus.Survey
	startTime time.Time
	samples   []sample
}

// observer runs at most one survey at a time, and only on demand. It is safe for concurrent use.
type observer struct {
	mutex  sync.Mutex
	latest *observation
	// failure is the error of the latest survey.
	failure error
	// refreshDone is nil unless a survey is running, and is closed at its end.
	refreshDone chan struct{}
}

// getObservation returns a recent observation, and starts collectSurvey if the latest one is due for replacement.
func (o *observer) getObservation(ctx context.Context, collectSurvey func() (*netstatus.Survey, error)) (*observation, error) {
	o.mutex.Lock()
	previous := o.latest
	if o.refreshDone == nil && (previous == nil || time.Since(previous.startTime) >= max(minSurveyInterval, time.Duration(len(previous.survey.Nodes))*surveyIntervalPerNode)) {
		o.refreshDone = make(chan struct{})
		go o.refreshObservation(previous, collectSurvey)
	}
	refreshDone := o.refreshDone
	o.mutex.Unlock()
	if refreshDone == nil {
		return previous, nil
	}
	var timeout <-chan time.Time
	if previous != nil && time.Since(previous.startTime) < maxObservationAge {
		timeout = time.After(refreshTimeout)
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-timeout:
		return previous, nil
	case <-refreshDone:
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.latest, o.failure
}

func (o *observer) refreshObservation(previous *observation, collectSurvey func() (*netstatus.Survey, error)) {
	next := &observation{startTime: time.Now()}
	var err error
	if next.survey, err = collectSurvey(); err == nil {
		next.addSample(previous)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.failure = err
	if err == nil {
		o.latest = next
	}
	close(o.refreshDone)
	o.refreshDone = nil
}

// waitUntilIdle returns when the running survey, if any, has ended.
func (o *observer) waitUntilIdle() {
	o.mutex.Lock()
	refreshDone := o.refreshDone
	o.mutex.Unlock()
	if refreshDone != nil {
		<-refreshDone
	}
}

func (o *observation) addSample(previous *observation) {
	next := sample{TimeMs: o.startTime.UnixMilli()}
	if previous != nil {
		o.samples = previous.samples
		if o.startTime.Sub(previous.startTime) <= maxSampleInterval {
			next.measureTraffic(previous.survey, o.survey)
		}
	}
	o.samples = append(o.samples, next)
	for o.samples[0].TimeMs < o.startTime.Add(-plotDuration).UnixMilli() {
		o.samples = o.samples[1:]
	}
}
