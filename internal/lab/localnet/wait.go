package localnet

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// WaitUntilReady returns when each of nodes has reported ready. It fails at once
// if a process is not running. If ctx ends first, the error gives each node's reasons.
func WaitUntilReady(ctx context.Context, nodes []Node) error {
	return waitForPartitions(ctx, nodes, func(admin.PartitionStatus) error { return nil })
}

// WaitUntilDrained returns when nodes are ready and all their outboxes are empty.
//
// The nodes are not sampled at one instant, and one of them may lag. So it needs
// two consecutive passes that find no message, in the second of which every node
// has reached the highest batch height that the first one saw.
func WaitUntilDrained(ctx context.Context, nodes []Node) error {
	var mutex sync.Mutex
	var requiredHeights map[protocol.PartitionID]protocol.BatchHeight
	for emptyPassCount := 0; emptyPassCount < 2; {
		emptyPassCount++
		heights := map[protocol.PartitionID]protocol.BatchHeight{}
		err := waitForPartitions(ctx, nodes, func(status admin.PartitionStatus) error {
			mutex.Lock()
			defer mutex.Unlock()
			heights[status.Partition] = max(heights[status.Partition], status.Height)
			if required := requiredHeights[status.Partition]; status.Height < required {
				return fmt.Errorf("partition %d is at batch height %d, expected %d", status.Partition, status.Height, required)
			}
			if status.OutboxMessages+status.ParkedMessages > 0 {
				emptyPassCount = 0
				return fmt.Errorf("partition %d has %d outbox messages and %d parked ones", status.Partition, status.OutboxMessages, status.ParkedMessages)
			}
			return nil
		})
		if err != nil {
			return err
		}
		requiredHeights = heights
	}
	return nil
}

// waitForPartitions polls each node until it is ready and check accepts all its partitions.
func waitForPartitions(ctx context.Context, nodes []Node, check func(admin.PartitionStatus) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The interval grows with the node count, to bound the total request rate.
	interval := max(statusPollInterval, time.Duration(len(nodes))*time.Millisecond)
	err := applyToNodes(nodes, func(node Node) error {
		var reason error
		err := async.PollUntil(ctx, interval, func() (bool, error) {
			if !node.IsRunning() {
				cancel(fmt.Errorf("%s: %w", node, node.describeExit()))
				return false, ErrNotRunning
			}
			if err := node.checkStatus(ctx, check); err == nil || reason == nil || ctx.Err() == nil {
				reason = err
			}
			return reason == nil, nil
		})
		if err != nil && reason != nil {
			return fmt.Errorf("%w: %w", err, reason)
		}
		return err
	})
	if cause := context.Cause(ctx); errors.Is(cause, ErrNotRunning) {
		return cause
	}
	return err
}

func (n Node) checkStatus(ctx context.Context, check func(admin.PartitionStatus) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	status, err := n.Admin().GetStatus(ctx)
	switch {
	case err != nil:
		return err
	case status.Key != n.Key:
		return fmt.Errorf("a node with another key listens on %s", n.Addresses.Admin)
	case !status.Ready:
		return fmt.Errorf("not ready: %s", strings.Join(status.Reasons, "; "))
	}
	for _, partition := range status.Partitions {
		err = errors.Join(err, check(partition))
	}
	return err
}
