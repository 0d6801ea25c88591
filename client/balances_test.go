package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const unopenedChain, deniedChain = 999, 1000

// balanceNode reports ten times a chain's ID as its balance, and proves nothing.
type balanceNode struct {
	discoverableNode
	committee *protocoltest.Committee
	height    uint64
	// alter, if set, changes each response.
	alter                 func(context.Context, *cairnv1.GetBalancesResponse)
	callCount, proofCount atomic.Int64
}

func (n *balanceNode) GetBalances(ctx context.Context, request *cairnv1.GetBalancesRequest) (*cairnv1.GetBalancesResponse, error) {
	n.callCount.Add(1)
	if slices.Contains(request.Chains, deniedChain) {
		return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, "scripted").BuildStatus()
	}
	header := protocol.Header{Partition: PartitionID(request.Partition), Height: BatchHeight(max(n.height, request.Options.MinBatchHeight))}
	certificate := codec.Encode(n.committee.CertifyBatch(header, &protocol.Body{}).Certificate)
	response := &cairnv1.GetBalancesResponse{Position: &cairnv1.Position{BatchHeight: uint64(header.Height), Certificate: certificate}}
	for _, id := range request.Chains {
		balance := &cairnv1.Balance{Chain: id, Balance: 10 * id, Height: 1, BatchHeight: 1}
		if id == unopenedChain {
			balance = &cairnv1.Balance{Chain: id, Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN, "scripted")}
		}
		response.Balances = append(response.Balances, balance)
	}
	if n.alter != nil {
		n.alter(ctx, response)
	}
	return response, nil
}

func (n *balanceNode) GetChain(context.Context, *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	n.proofCount.Add(1)
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_STOPPED, "scripted").BuildStatus()
}

// newBalanceClient returns a client that needs the attestations of both nodes.
func newBalanceClient(t *testing.T, first, second *balanceNode) *Client {
	config := newScriptedConfig(t, first)
	addScriptedMember(t, &config, second)
	config.TrustNodes, config.Nodes = false, config.Nodes[2:]
	first.committee = newScriptedCommittee(config.Genesis)
	second.committee = first.committee
	return newTestClient(t, config)
}

func TestBalanceIsAtTheLowerPositionOfTheMembers(t *testing.T) {
	c := newBalanceClient(t, &balanceNode{height: 5}, &balanceNode{height: 7})
	balance, err := c.GetBalance(t.Context(), 3, ReadOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 30, balance.Amount)
	require.EqualValues(t, 5, balance.Position.BatchHeight)
	require.EqualValues(t, 5, c.heights[c.network.PartitionOf(3)].Load(), "the next read must show this batch")
}

func TestOneMemberCannotFalsifyABalance(t *testing.T) {
	for name, alter := range map[string]func(*cairnv1.GetBalancesResponse){
		"amount":       func(r *cairnv1.GetBalancesResponse) { r.Balances[0].Balance++ },
		"height":       func(r *cairnv1.GetBalancesResponse) { r.Balances[0].Height++ },
		"held":         func(r *cairnv1.GetBalancesResponse) { r.Balances[0].Held++ },
		"status":       func(r *cairnv1.GetBalancesResponse) { r.Balances[0].Status++ },
		"other chain":  func(r *cairnv1.GetBalancesResponse) { r.Balances[0].Chain++ },
		"no balance":   func(r *cairnv1.GetBalancesResponse) { r.Balances = nil },
		"position":     func(r *cairnv1.GetBalancesResponse) { r.Position.BatchHeight++ },
		"no position":  func(r *cairnv1.GetBalancesResponse) { r.Position = nil },
		"empty error":  func(r *cairnv1.GetBalancesResponse) { r.Balances[0].Error = &cairnv1.Error{} },
		"denied chain": func(r *cairnv1.GetBalancesResponse) { r.Balances[0].Error = cairnv1.ConvertError(ErrUnknownChain) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			faulty := &balanceNode{height: 5, alter: func(_ context.Context, response *cairnv1.GetBalancesResponse) { alter(response) }}
			_, err := newBalanceClient(t, &balanceNode{height: 5}, faulty).GetBalance(t.Context(), 3, ReadOptions{})
			require.True(t, cairnv1.ConvertError(err).GetRetryable(), "error: %v", err)
		})
	}
}

func TestConcurrentBalanceReadsShareOneRequestAndFailSeparately(t *testing.T) {
	const disputedChain = 7
	first, second := &balanceNode{height: 5}, &balanceNode{height: 5, alter: func(_ context.Context, response *cairnv1.GetBalancesResponse) {
		for _, balance := range response.Balances {
			if balance.Chain == disputedChain {
				balance.Balance++
			}
		}
	}}
	c := newBalanceClient(t, first, second)
	// This queue sends nothing until every caller has joined.
	queue := &balanceQueue{client: c, notify: make(chan struct{}, 1)}
	var callers sync.WaitGroup
	const callerCount = 2000
	for index := range callerCount {
		callers.Go(func() {
			id := ChainID(index%500*2 + 1)
			balance, err := queue.readBalance(t.Context(), id)
			switch id {
			case unopenedChain:
				assert.ErrorIs(t, err, ErrUnknownChain)
			case disputedChain:
				assert.ErrorIs(t, err, ErrStopped)
			default:
				assert.NoError(t, err)
				assert.EqualValues(t, 10*id, balance.Amount)
			}
		})
	}
	waitForQueuedCallers(queue, callerCount)
	c.tasks.Go(func() { queue.sendReads(c.ctx) })
	callers.Wait()
	require.EqualValues(t, 1, first.callCount.Load())
	require.Positive(t, first.proofCount.Load()+second.proofCount.Load())
}

func TestBalanceRequestsWaitWhileEarlierOnesAreUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window answerWindow
		measureWait := func() time.Duration {
			start := time.Now()
			window.waitForRoom(t.Context())
			return time.Since(start)
		}
		first := make(chan struct{})
		window.addRound(first)
		require.Zero(t, measureWait())
		window.addRound(make(chan struct{}))
		require.Equal(t, maxBalanceBacklogDelay, measureWait())
		time.AfterFunc(time.Millisecond, func() { close(first) })
		require.Equal(t, time.Millisecond, measureWait())
	})
}

func waitForQueuedCallers(queue *balanceQueue, expectedCount int64) {
	for queue.callCount.Load() < expectedCount {
		time.Sleep(time.Millisecond)
	}
}

func TestAbandonedBalanceReadEndsItsRequestOnly(t *testing.T) {
	started, ended := make(chan struct{}), make(chan struct{})
	var isBlocked atomic.Bool
	paused := &balanceNode{height: 5, alter: func(ctx context.Context, _ *cairnv1.GetBalancesResponse) {
		if !isBlocked.Swap(true) {
			close(started)
			<-ctx.Done()
			close(ended)
		}
	}}
	c := newBalanceClient(t, &balanceNode{height: 5}, paused)
	ctx, cancel := context.WithCancel(t.Context())
	failures := make(chan error, 1)
	go func() {
		_, err := c.GetBalance(ctx, 3, ReadOptions{})
		failures <- err
	}()
	<-started
	balance, err := c.GetBalance(t.Context(), 3, ReadOptions{})
	require.NoError(t, err, "a read must not join a request that has been sent")
	require.EqualValues(t, 30, balance.Amount)
	cancel()
	require.ErrorIs(t, <-failures, ErrUnavailable)
	<-ended

	c.Close()
	_, err = c.GetBalance(t.Context(), 3, ReadOptions{})
	require.ErrorContains(t, err, errClosed.Error())
}

func newRangeRead(c *Client, firstID, count ChainID) *balanceRead {
	read := newBalanceRead(c, 0, ReadOptions{})
	for offset := range count {
		read.ids = append(read.ids, firstID+offset)
	}
	return read
}

func TestChainOutsideTheScopeCostsTheOthersFewCalls(t *testing.T) {
	first := &balanceNode{height: 5}
	read := newRangeRead(newBalanceClient(t, first, &balanceNode{height: 5}), deniedChain, 256)

	read.fetchBalances(t.Context())

	require.ErrorIs(t, read.results[0].err, ErrPermissionDenied)
	for index, result := range read.results[1:] {
		require.NoError(t, result.err)
		require.EqualValues(t, 10*read.ids[index+1], result.balance.Amount)
	}
	require.EqualValues(t, 2*8+1, first.callCount.Load())
	require.Zero(t, first.proofCount.Load())
}

func TestOnlyMembersThatContradictEachOtherAreAskedLast(t *testing.T) {
	for batchHeight, isContradiction := range map[uint64]bool{5: true, 6: false} {
		c := newBalanceClient(t, &balanceNode{height: 5}, &balanceNode{height: 6, alter: func(_ context.Context, response *cairnv1.GetBalancesResponse) {
			for _, balance := range response.Balances {
				balance.Balance, balance.BatchHeight = balance.Balance+1, batchHeight
			}
		}})
		agreed, err := newRangeRead(c, 1, 100).collectAgreement(t.Context(), ReadOptions{})
		require.NoError(t, err)
		require.Equal(t, make([]*cairnv1.Balance, 100), agreed.Balances)
		if isContradiction {
			require.False(t, slices.ContainsFunc(c.pool.ListEndpoints(), func(e *nodepool.Endpoint) bool { return !e.HasRecentFailure() }))
		}
		first, second := &cairnv1.Balance{Balance: 1, BatchHeight: 1}, &cairnv1.Balance{Balance: 2, BatchHeight: batchHeight}
		require.Equal(t, isContradiction, intersectBalances(
			&cairnv1.GetBalancesResponse{Position: &cairnv1.Position{BatchHeight: 5}, Balances: []*cairnv1.Balance{first}},
			&cairnv1.GetBalancesResponse{Position: &cairnv1.Position{BatchHeight: 6}, Balances: []*cairnv1.Balance{second}}))
	}
}
