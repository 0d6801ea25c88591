package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// pipeline carries one partition's submissions and credit queries over one stream
// at a time, and moves the unanswered ones to another node when that stream fails.
// A request is in exactly one of the queues, inFlight and delayed, and whoever
// removes it from all completes it.
type pipeline struct {
	pool          *nodepool.Pool
	partition     PartitionID
	flushInterval time.Duration
	// reportFailure is called when a session ends.
	reportFailure func()
	// overflow takes the credit queries that exceed maxMainQueries. It has isOverflow set. See overflow.go.
	overflow   *pipeline
	isOverflow bool
	// notify signals that there may be something to send.
	notify chan struct{}

	mutex  sync.Mutex
	closed bool
	// Credit queries have their own queue, because window does not limit them.
	// resubmissions have been sent before. They go first, so that they do not expire behind a backlog.
	resubmissions, submissions, queries []*request
	// deferredQueries were stalled on an earlier stream. deferredCount is the number of such queries in inFlight.
	deferredQueries []*request
	deferredCount   int
	// window limits submissionCount, the submissions in inFlight. See takeAnswered.
	window          float64
	submissionCount int
	inFlight        map[uint64]*request
	delayed         []*request
	// No submission in inFlight has a tag below oldestTag.
	oldestTag, lastTag uint64
	session            *session
	// failedSessions counts the sessions that have ended since the latest result.
	failedSessions int
	// sessionError is why the latest of them ended.
	sessionError error
	// silentSessions counts those since the latest prompt result whose node fell silent, as it does on a slow link.
	silentSessions int
	// slowNodeCount counts the consecutive sessions that leaveNode ended, the latest at lastSlowNodeAt.
	slowNodeCount  int
	lastSlowNodeAt time.Time
	// typicalLatency is a moving average over the sessions. It is high if the validators are far apart.
	typicalLatency time.Duration
	// typicalCreditLatency is the same for credit queries, which may be all that a pipeline carries.
	typicalCreditLatency time.Duration
	lag                  lagChecker
	// tickTime is that of the latest handleTick.
	tickTime time.Time
}

// enqueue takes ownership of request.
func (p *pipeline) enqueue(request *request) {
	p.mutex.Lock()
	closed := p.closed
	if !closed {
		p.appendToQueue(request)
	}
	p.mutex.Unlock()
	if closed {
		request.abandon(errClosed, nil)
		return
	}
	async.SendSignal(p.notify)
}

func (p *pipeline) appendToQueue(request *request) {
	switch {
	case request.deferralCount > 0:
		p.deferredQueries = append(p.deferredQueries, request)
	case request.leg != wholeOperation:
		p.queries = append(p.queries, request)
	case request.sentAt.IsZero():
		p.submissions = append(p.submissions, request)
	default:
		p.resubmissions = append(p.resubmissions, request)
	}
}

func (p *pipeline) removeInFlight(request *request) {
	delete(p.inFlight, request.tag)
	if request.leg == wholeOperation {
		p.submissionCount--
	} else if request.deferralCount > 0 {
		p.deferredCount--
	}
	if len(p.resubmissions)+len(p.submissions)+len(p.queries)+len(p.deferredQueries) > 0 {
		async.SendSignal(p.notify)
	}
}

// runSessions opens one session after another while there is work, until ctx ends.
func (p *pipeline) runSessions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			p.mutex.Lock()
			p.closed = true
			p.mutex.Unlock()
			p.abandonRequests(func(*request) error { return errClosed })
			return
		case <-p.notify:
		}
		var err error = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED, "no known node hosts partition %d", p.partition)
		candidates := slices.DeleteFunc(p.pool.ListCandidates(p.partition), func(e *nodepool.Endpoint) bool { return e.Archive })
		if len(candidates) > 0 {
			err = p.runSession(ctx, candidates)
		}
		if !errors.Is(err, errRotation) {
			p.reportFailure()
		}
		failedSessions := p.endSession(err)
		if isCredentialRefused(err, candidates) {
			clearCredentialRefusals(candidates)
			p.abandonRequests(func(*request) error { return err })
		}
		if failedSessions >= len(candidates) {
			async.Sleep(ctx, reconnectDelay)
		}
	}
}

// endSession queues the unanswered requests again, in their original order, and
// returns the number of consecutive failed sessions.
func (p *pipeline) endSession(cause error) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	unanswered := make([]*request, 0, len(p.inFlight))
	for _, request := range p.inFlight {
		request.ambiguous = true
		unanswered = append(unanswered, request)
	}
	slices.SortFunc(unanswered, compareTags)
	p.deferStalledQueries(unanswered)
	unanswered = slices.Concat(unanswered, p.resubmissions, p.queries)
	p.resubmissions, p.queries, p.submissionCount, p.deferredCount = nil, nil, 0, 0
	for _, request := range unanswered {
		p.appendToQueue(request)
	}
	p.sortDeferredQueries()
	if len(p.inFlight) > 0 && time.Since(p.session.responseAt) > silenceTimeout {
		p.silentSessions++
	}
	clear(p.inFlight)
	p.window = min(p.window, restartWindow)
	p.session = nil
	if !errors.Is(cause, errRotation) {
		p.sessionError = cause
		p.failedSessions++
	}
	if len(unanswered)+len(p.submissions)+len(p.deferredQueries) > 0 {
		async.SendSignal(p.notify)
	}
	return p.failedSessions
}

// handleTick runs every timerInterval. A tick that is late shows that this process has stalled, and so has not read its
// streams. That time does not count against a node, or every session would reconnect and repeat its requests at once.
func (p *pipeline) handleTick(now time.Time) {
	p.mutex.Lock()
	if stall := now.Sub(p.tickTime) - timerInterval; stall > timerInterval && p.session != nil && !p.tickTime.IsZero() {
		p.session.discountStall(now, stall)
	}
	p.tickTime = now
	p.mutex.Unlock()
	p.checkTimers(now)
}

// checkTimers queues the retries that are due and ends a stalled session.
func (p *pipeline) checkTimers(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.delayed = slices.DeleteFunc(p.delayed, func(request *request) bool {
		due := !now.Before(request.retryAt)
		if due {
			p.appendToQueue(request)
			async.SendSignal(p.notify)
		}
		return due
	})
	if p.session == nil {
		return
	}
	p.checkRotation(now)
	isWaiting := len(p.inFlight) > 0 || !p.session.established
	if isWaiting {
		if err := p.session.detectStall(now, p.failedSessions); err != nil {
			p.session.cancel(err)
		}
		wait := max(p.measureOldestWait(now), now.Sub(p.session.resultAt))
		if p.session.established && !p.isOverflow && p.lag.startIfDue(now, wait, p.session.answerLatency, p.typicalLatency) {
			async.SendSignal(p.session.lagSignals)
		}
	}
	if isWaiting || p.session.isRefusing {
		p.leaveSlowNode(now)
	}
}

// measureOldestWait returns the time for which the oldest submission in flight has had no result.
func (p *pipeline) measureOldestWait(now time.Time) time.Duration {
	for ; p.oldestTag <= p.lastTag; p.oldestTag++ {
		if request := p.inFlight[p.oldestTag]; request != nil && request.leg == wholeOperation {
			return now.Sub(request.sentAt)
		}
	}
	return 0
}

func (p *pipeline) recordLatency(latency time.Duration) {
	p.typicalLatency += (min(latency, slowResultLatency) - p.typicalLatency) / latencySmoothingFactor
}

// leaveSlowNode ends the session with a node that answers late or refuses work, as
// one does that lags or is short of disk or memory.
func (p *pipeline) leaveSlowNode(now time.Time) {
	slowLatency := max(slowResultLatency, slowLatencyFactor*p.typicalLatency)
	uploadTime := p.session.estimateUploadTime(now)
	latency := p.session.latency - uploadTime
	// A shorter wait may be a leader change, during which no other node would do better.
	if wait := p.measureOldestWait(now) - uploadTime; wait > progressTimeout {
		latency = max(latency, wait)
	}
	if p.session.isRefusing {
		p.leaveNode(now, ErrOverloaded)
	} else if latency >= slowLatency && !p.session.isDrainingBacklog(now) {
		p.leaveNode(now, fmt.Errorf("a result took %v", latency.Round(time.Millisecond)))
	}
}

// leaveNode ends the session for cause. If other nodes are no better, it does so
// less and less often, since each change repeats the unanswered requests.
func (p *pipeline) leaveNode(now time.Time, cause error) {
	elapsed, interval := now.Sub(p.lastSlowNodeAt), minSlowNodeInterval<<p.slowNodeCount
	if elapsed < interval {
		return
	}
	p.slowNodeCount = min(p.slowNodeCount+1, maxRetryDoublings)
	if elapsed > 2*interval {
		p.slowNodeCount = 0
	}
	p.lastSlowNodeAt = now
	p.session.cancel(cause)
}

// checkDeadlines completes the requests whose context has ended, and ends a
// session that leaves a request unanswered while it answers others.
func (p *pipeline) checkDeadlines(now time.Time) {
	p.abandonRequests(func(request *request) error { return request.submission.ctx.Err() })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, request := range p.inFlight {
		if request.leg == wholeOperation && now.Sub(request.sentAt) > resultTimeout+p.session.estimateUploadTime(now) {
			p.session.cancel(errors.New("an operation has had no result for " + resultTimeout.String()))
			return
		}
	}
}

// abandonRequests completes each request for which findCause returns an error.
func (p *pipeline) abandonRequests(findCause func(*request) error) {
	var abandoned []*request
	remove := func(request *request) bool {
		ended := findCause(request) != nil
		if ended {
			abandoned = append(abandoned, request)
		}
		return ended
	}
	p.mutex.Lock()
	p.resubmissions = slices.DeleteFunc(p.resubmissions, remove)
	p.submissions = slices.DeleteFunc(p.submissions, remove)
	p.queries = slices.DeleteFunc(p.queries, remove)
	p.deferredQueries = slices.DeleteFunc(p.deferredQueries, remove)
	p.delayed = slices.DeleteFunc(p.delayed, remove)
	for _, request := range p.inFlight {
		if remove(request) {
			request.ambiguous = true
			p.removeInFlight(request)
		}
	}
	sessionError := p.sessionError
	p.mutex.Unlock()
	for _, request := range abandoned {
		request.abandon(findCause(request), sessionError)
	}
}
