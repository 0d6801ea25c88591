package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// haltedRelayNode holds the credit queries of relayed legs while isHalted, and stops reading a stream that has too many of them.
type haltedRelayNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	isHalted atomic.Bool
}

const haltedRelayStreamItems = 1 << 16

func (n *haltedRelayNode) SubmitStream(ctx context.Context, stream *connect.BidiStream[cairnv1.SubmitStreamRequest, cairnv1.SubmitStreamResponse]) error {
	requests := make(chan *cairnv1.SubmitStreamRequest)
	go func() {
		for request, err := stream.Receive(); err == nil && ctx.Err() == nil; request, err = stream.Receive() {
			select {
			case requests <- request:
			case <-ctx.Done():
			}
		}
	}()
	var held []*cairnv1.CreditResult
	for {
		readable, request, response := requests, &cairnv1.SubmitStreamRequest{}, &cairnv1.SubmitStreamResponse{}
		if len(held) >= haltedRelayStreamItems {
			readable = nil
		}
		select {
		case request = <-readable:
		case <-time.After(timerInterval):
		case <-ctx.Done():
			return nil
		}
		for _, submission := range request.Submissions {
			response.Results = append(response.Results, &cairnv1.SubmitResult{Tag: submission.Tag, Status: cairnv1.Status_STATUS_SENT})
		}
		for _, query := range request.CreditQueries {
			if credit := (&cairnv1.CreditResult{Tag: query.Tag, Status: cairnv1.Status_STATUS_CREDITED}); query.Via != nil {
				held = append(held, credit)
			} else {
				response.Credits = append(response.Credits, credit)
			}
		}
		if !n.isHalted.Load() {
			response.Credits, held = append(response.Credits, held...), nil
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func TestWaitingCreditsDoNotBlockOtherPayments(t *testing.T) {
	t.Parallel()
	const payrollCount, legCount = 8, 10_000
	node := &haltedRelayNode{}
	node.isHalted.Store(true)
	c := newTestClient(t, newScriptedConfig(t, node))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var sent sync.WaitGroup
	statuses := make(chan Status, payrollCount)
	for range payrollCount {
		sent.Add(1)
		markSent := sync.OnceFunc(sent.Done)
		c.SubmitAsync(ctx, newPayroll(legCount, Leg{Recipient: 2, Amount: 1, Via: 3}), SubmitOptions{Wait: WaitCredited, OnSent: func(Result) { markSent() }},
			func(result Result, _ error) { markSent(); statuses <- result.Status })
	}
	sent.Wait()
	for range 2 { // The second follows all queries of the backlog.
		result, err := c.Submit(ctx, NewTransfer(2, Leg{Recipient: 1, Amount: 1}), SubmitOptions{Wait: WaitCredited})
		require.NoError(t, err)
		require.Equal(t, StatusCredited, result.Status)
		result, err = c.Submit(ctx, NewTransfer(1, Leg{Recipient: 2, Amount: 1}), SubmitOptions{Wait: WaitCredited})
		require.NoError(t, err)
		require.Equal(t, StatusCredited, result.Status)
	}
	node.isHalted.Store(false)
	for range payrollCount {
		require.Equal(t, StatusCredited, <-statuses)
	}
}
