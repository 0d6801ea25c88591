package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// sampleInterval is the period of the timeline. At most maxPolledNodes are asked in each, in rotation.
	sampleInterval = time.Second
	maxPolledNodes = 64
	// baseLagLimit, plus the latency limit, is how far a current node may be behind
	// another. It covers the intervals of idle batches and of a node's status.
	baseLagLimit = 3 * time.Second
	// clockDriftDivisor bounds the drift between two clocks at 500 ppm.
	clockDriftDivisor = 2000
)

// monitor polls the validators' nodes and records those that are not current. It is safe for concurrent use.
type monitor struct {
	fetchStatus func(context.Context, netdir.Node) (*cairnv1.NodeStatus, error)
	lagLimit    time.Duration
	nodes       []*monitoredNode

	mutex sync.Mutex
	// heads has the status with the highest batch of each partition.
	heads []*cairnv1.PartitionStatus
	// lapses has the first reason for which each node was not current since takeLapses, by API address.
	lapses map[string]error
}

// monitoredNode is what the monitor knows about a node. monitor.mutex guards the fields from isStopped on.
type monitoredNode struct {
	netdir.Node
	isPolling atomic.Bool

	// isStopped reports that the scenario has stopped the node, and it has not rejoined yet.
	isStopped bool
	// expectedSince is when the node last rejoined.
	expectedSince time.Time
	// status is nil if the latest request, made at requestedAt, failed.
	status      *cairnv1.NodeStatus
	requestedAt time.Time
	// lags has, for each partition of status, how far its batch is behind the highest known before the request.
	lags []time.Duration
	// laggingSince has the time of the first request since which a partition's lag exceeds the limit.
	laggingSince map[uint32]time.Time
	startTimeMs  int64
	// clockLead is an upper bound, as of clockReadAt, on how far the node's clock is ahead of this process's.
	clockLead   time.Duration
	clockReadAt time.Time
}

func newMonitor(nodes []netdir.Node, partitionCount int, lagLimit time.Duration,
	fetchStatus func(context.Context, netdir.Node) (*cairnv1.NodeStatus, error),
) *monitor {
	m := &monitor{fetchStatus: fetchStatus, lagLimit: lagLimit, heads: make([]*cairnv1.PartitionStatus, partitionCount), lapses: map[string]error{}}
	for _, node := range nodes {
		m.nodes = append(m.nodes, &monitoredNode{Node: node, laggingSince: map[uint32]time.Time{}})
	}
	return m
}

// pollNodes asks one node after another until ctx ends.
func (m *monitor) pollNodes(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	interval := sampleInterval / time.Duration(min(len(m.nodes), maxPolledNodes))
	for index := 0; async.Sleep(ctx, interval) == nil; index++ {
		if node := m.nodes[index%len(m.nodes)]; !node.isPolling.Swap(true) {
			polls.Go(func() {
				defer node.isPolling.Store(false)
				_, _ = m.pollNode(ctx, node) // It records the result.
			})
		}
	}
}

// pollNode returns the status of node, or why the node is not current.
func (m *monitor) pollNode(ctx context.Context, node *monitoredNode) (*cairnv1.NodeStatus, error) {
	m.mutex.Lock()
	earlierHeads := slices.Clone(m.heads)
	m.mutex.Unlock()
	requestedAt := time.Now()
	status, err := m.fetchStatus(ctx, node.Node)
	if err != nil { // One lost connection does not show that the node is down.
		status, err = m.fetchStatus(ctx, node.Node)
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node.status, node.requestedAt, node.lags = status, requestedAt, nil
	if err == nil {
		err = m.recordStatus(node, earlierHeads)
	}
	if err == nil {
		return status, nil
	}
	err = fmt.Errorf("%s at %s: %w", node.Name, node.APIAddress, err)
	if !node.isStopped && !requestedAt.Before(node.expectedSince) && m.lapses[node.APIAddress] == nil {
		m.lapses[node.APIAddress] = err
	}
	return nil, err
}

// recordStatus takes node.status, and returns why the node is not current, if it is not.
func (m *monitor) recordStatus(node *monitoredNode, earlierHeads []*cairnv1.PartitionStatus) (reason error) {
	if slices.ContainsFunc(node.status.Partitions, func(p *cairnv1.PartitionStatus) bool { return int(p.Partition) >= len(m.heads) }) {
		node.status = nil
		return errors.New("it reports a partition that the network lacks")
	}
	lead := time.UnixMilli(node.status.TimeMs + 1).Sub(node.requestedAt)
	if node.clockReadAt.IsZero() || lead < node.getClockLead() {
		node.clockLead, node.clockReadAt = lead, node.requestedAt
	}
	if node.startTimeMs != 0 && node.startTimeMs != node.status.StartTimeMs {
		reason = errors.New("it has restarted")
	}
	node.startTimeMs = node.status.StartTimeMs
	if len(node.status.Partitions) != len(node.Partitions) {
		reason = fmt.Errorf("it runs %d of %d partitions: %q", len(node.status.Partitions), len(node.Partitions), node.status.Warnings)
	}
	for _, partition := range node.status.Partitions {
		id := partition.Partition
		if partition.BatchHeight >= m.heads[id].GetBatchHeight() {
			m.heads[id] = partition
		}
		lag := time.Duration(max(earlierHeads[id].GetBatchTimestampMs()-partition.BatchTimestampMs, 0)) * time.Millisecond
		node.lags = append(node.lags, lag)
		// The first batches after an outage are much later than their predecessor, so the lag must last.
		if lag <= m.lagLimit {
			delete(node.laggingSince, id)
		} else if since, found := node.laggingSince[id]; !found {
			node.laggingSince[id] = node.requestedAt
		} else if node.requestedAt.Sub(since) >= sampleInterval {
			reason = fmt.Errorf("partition %d is %s behind, expected at most %s", id, lag, m.lagLimit)
		}
		reason = cmp.Or(checkChains(partition), reason)
	}
	return reason
}

func (n *monitoredNode) getClockLead() time.Duration {
	return n.clockLead + time.Since(n.clockReadAt)/clockDriftDivisor
}

// getClockLead returns how far the clock of any node can be ahead of this process's. It may be negative.
func (m *monitor) getClockLead() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lead := time.Duration(math.MinInt64)
	for _, node := range m.nodes {
		lead = max(lead, node.getClockLead())
	}
	return lead
}

// setStopped tells whether the scenario has stopped nodes, so that they need not be current.
func (m *monitor) setStopped(nodes []netdir.Node, isStopped bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range m.nodes {
		if slices.ContainsFunc(nodes, func(other netdir.Node) bool { return other.APIAddress == node.APIAddress }) {
			node.isStopped, node.expectedSince, node.startTimeMs = isStopped, time.Now(), 0
		}
	}
}

// listExpectedNodes returns the nodes that the scenario has not stopped.
func (m *monitor) listExpectedNodes() (nodes []netdir.Node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range m.nodes {
		if !node.isStopped {
			nodes = append(nodes, node.Node)
		}
	}
	return nodes
}

// takeLapses returns an error if a node was not current at some time since the previous call.
func (m *monitor) takeLapses() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var lapses failureCount
	for _, node := range m.nodes {
		lapses.addFailure(m.lapses[node.APIAddress])
	}
	clear(m.lapses)
	return lapses.buildError("nodes were not current")
}

// waitUntilIdle returns when every node is current and voting, with no pending operation and no undelivered message.
func (m *monitor) waitUntilIdle(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxPolledNodes)
	var failures failureCount
	for _, node := range m.nodes {
		group.Go(func() error {
			failures.addFailure(m.waitUntilNodeIsIdle(ctx, node))
			return nil
		})
	}
	_ = group.Wait() // No wait returns an error.
	return failures.buildError("nodes are not current and idle")
}

func (m *monitor) waitUntilNodeIsIdle(ctx context.Context, node *monitoredNode) error {
	reason := fmt.Errorf("%s at %s: no status received", node.Name, node.APIAddress)
	for ; ctx.Err() == nil; async.Sleep(ctx, statusInterval) {
		status, err := m.pollNode(ctx, node)
		if err == nil {
			if err = cmp.Or(checkIdle(status), m.checkLag(node)); err == nil {
				return nil
			}
			err = fmt.Errorf("%s at %s: %w", node.Name, node.APIAddress, err)
		}
		if ctx.Err() == nil {
			reason = err
		}
	}
	return reason
}

// checkLag returns an error if the latest status of node exceeds the lag limit, however briefly.
func (m *monitor) checkLag(node *monitoredNode) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if lag := node.getMaxLag(); lag > m.lagLimit {
		return fmt.Errorf("it is %s behind, expected at most %s", lag, m.lagLimit)
	}
	return nil
}

func (n *monitoredNode) getMaxLag() (maxLag time.Duration) {
	for _, lag := range n.lags {
		maxLag = max(maxLag, lag)
	}
	return maxLag
}

func checkIdle(status *cairnv1.NodeStatus) error {
	for _, partition := range status.Partitions {
		if messageCount := partition.GetLedger().GetOutboxMessages(); messageCount > 0 || partition.PendingOperations > 0 {
			return fmt.Errorf("partition %d has %d undelivered messages and %d pending operations", partition.Partition, messageCount, partition.PendingOperations)
		}
	}
	return checkReady(status, false)
}
