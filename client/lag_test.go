package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// positionService answers GetPosition after delay, with batches that are 20 ms apart. It fails if height is 0.
type positionService struct {
	cairnv1.CairnServiceClient
	delay  time.Duration
	height uint64
}

func (s positionService) GetPosition(ctx context.Context, _ *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	if err := async.Sleep(ctx, s.delay); err != nil {
		return nil, err
	}
	if s.height == 0 {
		return nil, ErrRateLimited
	}
	return &cairnv1.GetPositionResponse{Position: &cairnv1.Position{BatchHeight: s.height, TimestampMs: 20 * int64(s.height)}}, nil
}

func TestNodeLagsOnlyInComparisonWithAWorkingReference(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		own, reference positionService
		expected       lagVerdict
	}{
		"slightly behind":       {positionService{delay: 50 * ms, height: 100}, positionService{delay: ms, height: 100}, verdictCurrent},
		"far behind":            {positionService{delay: 100 * ms, height: 100}, positionService{delay: ms, height: 100}, verdictLagging},
		"both are slow":         {positionService{delay: 300 * ms, height: 101}, positionService{delay: 250 * ms, height: 100}, verdictCurrent},
		"own node refuses":      {positionService{}, positionService{height: 100}, verdictCurrent},
		"reference is paused":   {positionService{delay: time.Hour}, positionService{delay: time.Hour}, verdictBadReference},
		"reference refuses":     {positionService{delay: time.Hour}, positionService{}, verdictBadReference},
		"reference lags itself": {positionService{height: 120}, positionService{height: 100}, verdictBadReference},
	} {
		synctest.Test(t, func(t *testing.T) {
			own, reference := &nodepool.Endpoint{Service: test.own}, &nodepool.Endpoint{Service: test.reference}
			require.Equal(t, test.expected, compareNodes(t.Context(), 0, own, reference, minAllowedLag), name)
		})
	}
}

func TestLagChecksAreRareUnlessLatencyHasJustRisen(t *testing.T) {
	countChecks := func(wait, typicalLatency time.Duration) (count int) {
		var checker lagChecker
		for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += timerInterval {
			if checker.startIfDue(time.Unix(1e9, 0).Add(elapsed), wait, wait, typicalLatency) {
				count++
			}
		}
		return count
	}
	require.Zero(t, countChecks(90*time.Millisecond, 10*time.Millisecond))
	require.Equal(t, 5, countChecks(300*time.Millisecond, 300*time.Millisecond))
	require.Equal(t, 7, countChecks(300*time.Millisecond, 30*time.Millisecond))
}

// laggingNode reaches no height, and answers late, if it is the first to receive a submission.
type laggingNode struct {
	scriptedNode
	first *atomic.Pointer[laggingNode]
}

func (n *laggingNode) GetPosition(ctx context.Context, _ *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	if n.first.Load() == n {
		<-ctx.Done()
	}
	return &cairnv1.GetPositionResponse{Position: &cairnv1.Position{BatchHeight: 5}}, ctx.Err()
}

func TestClientLeavesANodeThatLagsByLessThanTheSlowResultLatency(t *testing.T) {
	t.Parallel()
	config := newScriptedConfig(t, &scriptedNode{})
	config.Nodes = nil
	var first atomic.Pointer[laggingNode]
	for range 2 {
		node := &laggingNode{first: &first}
		node.answer = func(attempt int64) *cairnv1.SubmitResult {
			if first.CompareAndSwap(nil, node) || first.Load() == node {
				time.Sleep(slowResultLatency / 2)
			}
			return answerSent(attempt)
		}
		addScriptedMember(t, &config, node)
	}
	c := newTestClient(t, config)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for submittedCount := int64(0); first.Load() == nil || first.Load().attemptCount.Load() == submittedCount; submittedCount++ {
		result, err := c.Submit(ctx, newTestTransfer(), SubmitOptions{SkipRecipientCheck: true})
		require.NoError(t, err)
		require.Equal(t, StatusSent, result.Status)
	}
}
