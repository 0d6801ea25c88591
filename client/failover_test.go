package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// newBusyPipeline returns a pipeline with count submissions in flight, and why its session was canceled.
func newBusyPipeline(count int) (p *pipeline, cause *error) {
	cause = new(error)
	p = &pipeline{window: maxWindow, inFlight: map[uint64]*request{}, session: &session{established: true, cancel: func(err error) { *cause = err }}}
	for range count {
		p.enqueue(&request{submission: &submission{}, leg: wholeOperation})
	}
	sendQueuedRequests(p)
	return p, cause
}

func sendQueuedRequests(p *pipeline) {
	for hasMore := true; hasMore; {
		_, hasMore = p.takeMessage()
	}
}

func TestStallDeadlineDoesNotDependOnTheBacklog(t *testing.T) {
	p, cause := newBusyPipeline(maxWindow)
	p.checkTimers(p.session.responseAt.Add(silenceTimeout + timerInterval))
	require.ErrorContains(t, *cause, "no response")
}

func TestResubmissionIsPacedByResults(t *testing.T) {
	p, _ := newBusyPipeline(maxWindow)
	p.endSession(errClosed)
	p.session = &session{}
	sendQueuedRequests(p)
	require.LessOrEqual(t, len(p.inFlight), maxWindow/4)
	answeredCount := 0
	for len(p.inFlight) > 0 {
		for tag := range p.inFlight {
			p.takeAnswered(time.Now(), tag, nil)
			answeredCount++
		}
		sendQueuedRequests(p)
	}
	require.Equal(t, maxWindow, answeredCount)
}

func TestNodeThatSendsOnlyHeartbeatsIsLeft(t *testing.T) {
	p, cause := newBusyPipeline(1)
	now := time.Now().Add(progressTimeout + timerInterval)
	p.session.responseAt = now
	p.checkTimers(now)
	require.Error(t, *cause)
}

func TestNodeIsKeptWhileItDrainsTheBacklogOfAFailover(t *testing.T) {
	const latency = 700 * time.Millisecond
	p, cause := newBusyPipeline(restartWindow)
	start, tag := p.inFlight[1].sentAt, uint64(1)
	p.takeAnswered(start, tag, nil)
	elapsed := latency
	for ; *cause == nil; elapsed += timerInterval {
		now := start.Add(elapsed)
		for _, request := range p.inFlight {
			request.sentAt = now.Add(-latency)
		}
		tag++
		p.session.responseAt = now
		p.takeAnswered(now, tag, nil)
		p.checkTimers(now)
	}
	require.ErrorContains(t, *cause, "a result took")
	require.InDelta(t, 2, elapsed.Seconds(), 0.1)
}

func TestStallOfTheClientsProcessDoesNotCountAgainstItsNode(t *testing.T) {
	p, cause := newBusyPipeline(1)
	start := p.session.responseAt
	p.session.promptAt = start
	p.handleTick(start)
	const stall = 3 * time.Second
	elapsed := stall
	for ; *cause == nil; elapsed += timerInterval {
		p.handleTick(start.Add(elapsed))
	}
	require.InDelta(t, (stall + silenceTimeout).Seconds(), elapsed.Seconds(), 2*timerInterval.Seconds())
}

func TestFlushIntervalGrowsBeforeTheFirstResult(t *testing.T) {
	p, _ := newBusyPipeline(1)
	sentAt := p.inFlight[p.lastTag].sentAt

	require.Zero(t, p.getFlushInterval(sentAt))
	require.Equal(t, 5*time.Millisecond, p.getFlushInterval(sentAt.Add(60*time.Millisecond)))
	require.Equal(t, maxFlushInterval, p.getFlushInterval(sentAt.Add(time.Second)))
}

func TestPipelineWithOnlyCreditQueriesHasAFlushInterval(t *testing.T) {
	p, _ := newBusyPipeline(0)
	for tag := range uint64(4 * latencySmoothingFactor) {
		waiting := &submission{operation: &Operation{}, answer: &cairnv1.SubmitResult{Credits: make([]*cairnv1.CreditResult, 2)}}
		p.inFlight[tag] = &request{submission: waiting, tag: tag, sentAt: time.Now().Add(-200 * time.Millisecond)}
		p.handleResponse(nil, &cairnv1.SubmitStreamResponse{Credits: []*cairnv1.CreditResult{{Tag: tag}}})
	}

	require.Equal(t, maxFlushInterval, p.getFlushInterval(time.Now()))
}
