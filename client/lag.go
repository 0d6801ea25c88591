package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Late results do not show whether their node or the whole partition is slow, and in the second case a change of
// nodes would only add load. So a pipeline asks a second node, the reference, for its height, and leaves
// its own node only if that one takes too long to reach the same height. See journal/lagging-entry-nodes.md.

// lagChecker schedules those comparisons. The pipeline's mutex guards it.
type lagChecker struct {
	checkedAt time.Time
	// checkCount is the number of checks since the latest prompt result.
	checkCount int
	// referenceIndex selects the reference. It changes rarely, so that the checks need one more connection.
	referenceIndex int
}

// startIfDue reports whether to check now. wait is how long an open request has waited, and answerLatency how long the latest answer took.
func (c *lagChecker) startIfDue(now time.Time, wait, answerLatency, typicalLatency time.Duration) bool {
	elapsed := now.Sub(c.checkedAt)
	interval := minLagCheckInterval << c.checkCount
	// A node that lags from the start makes its own latency typical.
	if wait < max(2*typicalLatency, minCheckedWait) {
		interval = maxLagCheckInterval
	}
	if max(wait, answerLatency) < minCheckedWait || elapsed < min(interval, maxLagCheckInterval) {
		return false
	}
	c.checkedAt = now
	c.checkCount = min(c.checkCount+1, maxRetryDoublings)
	return true
}

// recordPromptResult makes the next check come early, because the reason for the earlier ones has ended.
func (c *lagChecker) recordPromptResult() { c.checkCount = 0 }

// watchLag compares endpoint with a reference whenever the session signals it, until ctx ends or endpoint has been left.
func (p *pipeline) watchLag(ctx context.Context, endpoint *nodepool.Endpoint, signals <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-signals:
		}
		references := slices.DeleteFunc(p.pool.ListCandidates(p.partition), func(other *nodepool.Endpoint) bool {
			return other.Address == endpoint.Address || other.Archive || other.HasRecentFailure()
		})
		if len(references) == 0 {
			continue
		}
		p.mutex.Lock()
		// The next session tries the first candidates, so a reference that lies about its height gains no client.
		reference := references[len(references)-1-p.lag.referenceIndex%len(references)]
		allowedLag := max(minAllowedLag, p.typicalLatency/2)
		p.mutex.Unlock()

		verdict := compareNodes(ctx, p.partition, endpoint, reference, allowedLag)
		p.mutex.Lock()
		if verdict != verdictCurrent {
			p.lag.referenceIndex++
		}
		if now := time.Now(); verdict == verdictLagging && p.session.estimateUploadTime(now) < minAllowedLag {
			p.leaveNode(now, fmt.Errorf("it is more than %v behind %s", allowedLag.Round(time.Millisecond), reference.Name))
		}
		p.mutex.Unlock()
	}
}

type lagVerdict int

const (
	verdictCurrent lagVerdict = iota
	verdictLagging
	// verdictBadReference means that the reference has failed, or is itself behind.
	verdictBadReference
)

// compareNodes reports verdictLagging if endpoint does not reach the present height of reference within allowedLag.
func compareNodes(ctx context.Context, partition PartitionID, endpoint, reference *nodepool.Endpoint, allowedLag time.Duration) lagVerdict {
	startedAt := time.Now()
	expected, _ := fetchPositionWithin(ctx, silenceTimeout, partition, reference, 0)
	if expected == nil {
		return verdictBadReference
	}
	// The reference's response time stands for the round trip, and for a read's wait on a busy node.
	actual, hasTimedOut := fetchPositionWithin(ctx, allowedLag+time.Since(startedAt), partition, endpoint, expected.BatchHeight)
	switch {
	case hasTimedOut:
		return verdictLagging
	case actual.GetBatchHeight() > expected.BatchHeight+1 && actual.TimestampMs-expected.TimestampMs > 2*allowedLag.Milliseconds():
		return verdictBadReference
	}
	return verdictCurrent
}

// fetchPositionWithin returns nil after any failure. A timeout counts only if this process has not stalled meanwhile.
func fetchPositionWithin(
	ctx context.Context, timeout time.Duration, partition PartitionID, endpoint *nodepool.Endpoint, minHeight uint64,
) (position *cairnv1.Position, hasTimedOut bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A node would receive the deadline of a context, and could fail first with an error of its own.
	deadline, isOnTime := time.Now().Add(timeout), make(chan bool, 1)
	timer := time.AfterFunc(timeout, func() {
		isOnTime <- time.Since(deadline) < timerInterval
		cancel()
	})
	options := &cairnv1.ReadOptions{MinBatchHeight: minHeight, Routing: endpoint.SelectRouting()}
	response, err := endpoint.Service.GetPosition(ctx, &cairnv1.GetPositionRequest{Partition: uint32(partition), Options: options})
	return response.GetPosition(), !timer.Stop() && <-isOnTime && err != nil
}
