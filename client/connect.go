package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// OpenStreams waits until the client has a stream to a node of each partition, or ctx ends.
// It is optional: without it, the first operation of a partition waits for the connection.
func (c *Client) OpenStreams(ctx context.Context) error {
	for _, p := range c.pipelines {
		err := async.PollUntil(ctx, openHedgeDelay, func() (bool, error) {
			async.SendSignal(p.notify)
			p.mutex.Lock()
			defer p.mutex.Unlock()
			if p.closed {
				return false, errClosed
			}
			return p.session != nil && p.session.established, nil
		})
		if err != nil {
			return fmt.Errorf("open a stream for partition %d: %w", p.partition, err)
		}
	}
	return nil
}

// nodeStream is a SubmitStream call whose node has answered the opening message.
// Operations are sent only on such a call, so a dead or paused node does not make
// their effect unknown.
type nodeStream struct {
	*submitStream
	endpoint      *nodepool.Endpoint
	firstResponse *cairnv1.SubmitStreamResponse
}

// openNearestStream tries one more of candidates after each hedge delay, and returns
// the first stream that opens. A node in the client's region thus wins over a distant
// or silent one. The stream closes when ctx ends, in a goroutine of tasks.
func (p *pipeline) openNearestStream(ctx context.Context, tasks *sync.WaitGroup, candidates []*nodepool.Endpoint) (*nodeStream, error) {
	// A node that was just left has an open connection, and would win.
	if index := slices.IndexFunc(candidates, (*nodepool.Endpoint).HasRecentFailure); index >= 0 {
		candidates = candidates[:max(index, 1)]
	}
	candidates = candidates[:min(len(candidates), maxOpenAttempts)]
	return nodepool.Call(ctx, candidates, openHedgeDelay, func(attemptContext context.Context, endpoint *nodepool.Endpoint) (*nodeStream, error) {
		streamContext, cancel := context.WithCancel(ctx)
		stopCancellation := context.AfterFunc(attemptContext, cancel)
		stream, err := p.openStream(streamContext, tasks, endpoint)
		recordCredentialAnswer(endpoint, err)
		if err == nil {
			stopCancellation()
			return stream, nil
		}
		if hasWinner := attemptContext.Err() != nil && ctx.Err() == nil; !hasWinner {
			endpoint.MarkFailed()
		}
		return nil, cmp.Or(context.Cause(ctx), err)
	})
}

func (p *pipeline) openStream(ctx context.Context, tasks *sync.WaitGroup, endpoint *nodepool.Endpoint) (*nodeStream, error) {
	stream, err := endpoint.Service.SubmitStream(ctx)
	if err != nil {
		return nil, err
	}
	tasks.Go(func() {
		// The transport notices the cancellation only once the request body ends.
		<-ctx.Done()
		_, _ = stream.CloseRequest(), stream.CloseResponse()
	})
	// After io.EOF, Receive returns why the node has ended the call.
	if err := stream.Send(&cairnv1.SubmitStreamRequest{MonitoredPartition: new(uint32(p.partition))}); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	response, err := stream.Receive()
	if err != nil {
		return nil, err
	}
	return &nodeStream{stream, endpoint, response}, p.checkServing(endpoint, response)
}

// checkServing fails if the node neither serves the partition nor forwards its requests.
func (p *pipeline) checkServing(endpoint *nodepool.Endpoint, response *cairnv1.SubmitStreamResponse) error {
	if response.NotServing && endpoint.SelectRouting() == cairnv1.Routing_ROUTING_LOCAL {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "partition %d is restoring or stopped", p.partition)
	}
	return nil
}
