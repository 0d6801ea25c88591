package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

type submitStream = connect.BidiStreamForClientSimple[cairnv1.SubmitStreamRequest, cairnv1.SubmitStreamResponse]

// session is the health of one SubmitStream call. The pipeline's mutex guards it.
type session struct {
	cancel context.CancelCauseFunc
	// established reports that the node has answered the opening message.
	established bool
	// responseAt and resultAt are the times of the latest response and of the
	// latest one with results. Both restart when an idle session gets work.
	responseAt, resultAt time.Time
	// nodeIdle is the time for which the node reports having applied no batch.
	nodeIdle time.Duration
	// latency is the time that the latest answered submission took.
	latency time.Duration
	// answerLatency is the same for the latest answered request of any kind.
	answerLatency time.Duration
	// lagSignals asks watchLag for a check.
	lagSignals chan struct{}
	// promptAt is when the session opened, or last answered a submission within slowResultLatency.
	promptAt time.Time
	// isRefusing reports that the node refused the latest answered submission for overload.
	isRefusing bool
	// maxUploadTime is the time that the largest message so far may take to reach the node.
	maxUploadTime time.Duration
	// longestSilence is the longest time between two responses while there was work.
	longestSilence time.Duration
	// lateAnswerCount counts the answers since rotationCheckedAt that took more than stalledQueryAge.
	lateAnswerCount             int
	openedAt, rotationCheckedAt time.Time
}

func computeTransferTime(byteCount, bytesPerSecond int) time.Duration {
	return time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
}

// estimateUploadTime returns the part of a wait that is not the node's fault. A node sends nothing while its only request is still arriving.
func (s *session) estimateUploadTime(now time.Time) time.Duration {
	return min(max(s.longestSilence, now.Sub(s.responseAt)), s.maxUploadTime)
}

// detectStall returns an error if another node is likely to do better. The limits
// on progress double with failedSessions, so that a network without a quorum does
// not receive every request again each second.
func (s *session) detectStall(now time.Time, failedSessions int) error {
	now = now.Add(-s.estimateUploadTime(now))
	if silence := now.Sub(s.responseAt); silence > silenceTimeout<<min(failedSessions/2, maxTimeoutDoublings) {
		return fmt.Errorf("no response for %v", silence.Round(time.Millisecond))
	}
	limit := progressTimeout << min(failedSessions, maxTimeoutDoublings)
	if min(s.nodeIdle, now.Sub(s.resultAt)) > limit {
		return fmt.Errorf("no batch certified for %v", s.nodeIdle)
	}
	return nil
}

// discountStall postpones the session's timeouts by stall, which has ended at now.
func (s *session) discountStall(now time.Time, stall time.Duration) {
	for _, since := range [...]*time.Time{&s.responseAt, &s.resultAt, &s.promptAt} {
		*since = since.Add(min(stall, now.Sub(*since)))
	}
}

// isDrainingBacklog reports whether results arrive, and have been slow only for a short time, as after a
// change of leaders or nodes. That backlog is the partition's, and repeating it on another node would add to it.
func (s *session) isDrainingBacklog(now time.Time) bool {
	return now.Sub(s.promptAt) < backlogDrainTimeout && now.Sub(s.resultAt) < slowResultLatency
}

// runSession exchanges requests and results with one of candidates and returns why it ended.
func (p *pipeline) runSession(ctx context.Context, candidates []*nodepool.Endpoint) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	now, lagSignals := time.Now(), make(chan struct{}, 1)
	p.mutex.Lock()
	p.session = &session{cancel: cancel, responseAt: now, resultAt: now, promptAt: now, openedAt: now, lagSignals: lagSignals}
	p.mutex.Unlock()

	stream, err := p.openNearestStream(ctx, &tasks, candidates)
	if err != nil {
		cancel(err)
		return err
	}
	clearCredentialRefusals(candidates)
	p.handleResponse(stream.endpoint, stream.firstResponse)
	tasks.Go(func() { cancel(p.sendRequests(ctx, stream.submitStream)) })
	tasks.Go(func() { p.watchLag(ctx, stream.endpoint, lagSignals) })
	cancel(p.receiveResponses(stream))
	if errors.Is(context.Cause(ctx), errRotation) {
		return errRotation
	}
	stream.endpoint.MarkFailed()
	return stream.endpoint.WrapError(context.Cause(ctx))
}

// sendRequests sends a lone request immediately, and under load one message per
// flush interval.
func (p *pipeline) sendRequests(ctx context.Context, stream *submitStream) error {
	for ctx.Err() == nil {
		message, hasMore := p.takeMessage()
		if message == nil {
			select {
			case <-ctx.Done():
			case <-p.notify:
			}
			continue
		}
		if err := stream.Send(message); err != nil {
			return err
		}
		if !hasMore {
			async.Sleep(ctx, p.getFlushInterval(time.Now()))
		}
	}
	return ctx.Err()
}

// getFlushInterval keeps the delay a small part of the latency. Each message costs the
// client, its node and the leader a system call and a wake-up, whatever its size. Until
// results have raised typicalLatency, the wait of the oldest submission stands for it.
func (p *pipeline) getFlushInterval(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	latency := max(p.typicalLatency, p.typicalCreditLatency, p.measureOldestWait(now)/2)
	return cmp.Or(p.flushInterval, min(latency/flushesPerResult, maxFlushInterval))
}

// takeMessage moves as many queued requests as fit one message to inFlight.
func (p *pipeline) takeMessage() (message *cairnv1.SubmitStreamRequest, hasMore bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sendableCount := min(len(p.resubmissions)+len(p.submissions), max(int(p.window)-p.submissionCount, 0))
	p.moveExcessQueries()
	queryCount, deferredCount := p.countSendableQueries()
	if sendableCount+queryCount+deferredCount == 0 {
		return nil, false
	}
	now := time.Now()
	if len(p.inFlight) == 0 {
		p.session.responseAt, p.session.resultAt = now, now
	}
	message = &cairnv1.SubmitStreamRequest{}
	// Smaller messages keep the allowance for their upload independent of the backlog.
	uploadRate := max(maxUploadRate>>(2*p.silentSessions), minTransferRate)
	byteCount, targetBytes := 0, targetMessageBytes/(maxUploadRate/uploadRate)
	takeRequests := func(queue []*request, limit int) []*request {
		count := 0
		for size := 0; count < min(limit, maxMessageRequests) && size < targetBytes; count++ {
			request := queue[count]
			p.lastTag++
			request.tag, request.sentAt = p.lastTag, now
			p.inFlight[request.tag] = request
			addedBytes := request.appendTo(message)
			size, byteCount = size+addedBytes, byteCount+addedBytes
		}
		clear(queue[:count])
		hasMore = hasMore || count < limit
		return queue[count:]
	}
	p.resubmissions = takeRequests(p.resubmissions, min(sendableCount, len(p.resubmissions)))
	if !hasMore {
		p.submissions = takeRequests(p.submissions, sendableCount-len(message.Submissions))
	}
	p.queries = takeRequests(p.queries, queryCount)
	remaining := takeRequests(p.deferredQueries, deferredCount)
	p.deferredQueries, p.deferredCount = remaining, p.deferredCount+len(p.deferredQueries)-len(remaining)
	p.submissionCount += len(message.Submissions)
	p.session.maxUploadTime = max(p.session.maxUploadTime, computeTransferTime(byteCount, uploadRate))
	return message, hasMore
}

// receiveResponses handles responses until the stream fails or its node stops serving.
func (p *pipeline) receiveResponses(stream *nodeStream) error {
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		p.handleResponse(stream.endpoint, response)
		if err := p.checkServing(stream.endpoint, response); err != nil {
			return err
		}
	}
}

// handleResponse completes or retries the requests that response answers.
func (p *pipeline) handleResponse(endpoint *nodepool.Endpoint, response *cairnv1.SubmitStreamResponse) {
	now := time.Now()
	p.mutex.Lock()
	if len(p.inFlight) > 0 {
		p.session.longestSilence = max(p.session.longestSilence, now.Sub(p.session.responseAt))
	}
	p.session.established, p.session.responseAt = true, now
	p.session.nodeIdle = time.Duration(response.IdleMs) * time.Millisecond
	completed := make([]*request, 0, len(response.Results)+len(response.Credits))
	for _, result := range response.Results {
		completed = append(completed, p.takeAnswered(now, result.Tag, result.Error))
	}
	if len(response.Results) > 0 {
		p.recordLatency(p.session.latency)
	}
	for _, credit := range response.Credits {
		completed = append(completed, p.takeAnswered(now, credit.Tag, credit.Error))
	}
	if len(response.Credits) > 0 {
		p.typicalCreditLatency += (min(p.session.answerLatency, slowResultLatency) - p.typicalCreditLatency) / latencySmoothingFactor
	}
	p.mutex.Unlock()

	for index, request := range completed {
		switch isResult := index < len(response.Results); {
		case request == nil:
		case isResult != (request.leg == wholeOperation):
			request.fail(newProofError("%s answered tag %d with the wrong kind of result", endpoint.Name, request.tag))
		case isResult:
			request.submission.handleResult(cmp.Or(endpoint.Name, endpoint.Address), endpoint.Key, response.Results[index], request.ambiguous)
		default:
			request.submission.handleCredit(request.leg, response.Credits[index-len(response.Results)])
		}
	}
}

// takeAnswered removes the request with tag from inFlight and returns it. It returns
// nil if the request has been abandoned, or if failure has scheduled a retry.
//
// Each refusal for overload shrinks the window to what is still in flight, which
// converges on what the node admitted. The excess then waits here at no cost to the
// node, instead of being refused again and again.
func (p *pipeline) takeAnswered(now time.Time, tag uint64, failure *Error) *request {
	request := p.inFlight[tag]
	if request != nil {
		p.removeInFlight(request)
		p.session.answerLatency = now.Sub(request.sentAt)
		if p.session.answerLatency <= p.typicalLatency {
			p.lag.recordPromptResult()
		}
		if p.session.answerLatency > stalledQueryAge {
			p.session.lateAnswerCount++
		}
		if request.leg == wholeOperation {
			p.session.latency, p.session.isRefusing = now.Sub(request.sentAt), failure.GetReason() == cairnv1.ErrorReason_ERROR_REASON_OVERLOADED
			if p.session.latency < slowResultLatency {
				p.session.promptAt, p.silentSessions = now, 0
			}
		}
	}
	if request == nil || !request.scheduleRetry(now, failure) {
		p.session.resultAt, p.failedSessions, p.sessionError = now, 0, nil
		p.window = min(p.window+windowIncrement, maxWindow)
		return request
	}
	p.delayed = append(p.delayed, request)
	switch {
	case failure.Is(ErrOverloaded) || failure.Is(ErrRateLimited):
		p.window = float64(max(p.submissionCount, minWindow))
	case failure.Is(ErrNotReady) || failure.Is(ErrNotHosted) || failure.Is(ErrUnavailable):
		p.session.cancel(failure)
	case (failure.Is(ErrStopped) || failure.Is(ErrChainRefused)) && now.Sub(p.session.openedAt) >= minSlowNodeInterval:
		// Every node may have stopped the chain, and each change of nodes repeats the requests of the running ones.
		p.session.cancel(failure)
	}
	return nil
}
