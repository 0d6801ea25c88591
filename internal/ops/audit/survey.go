package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

type (
	service = cairnv1.CairnServiceClient
	node    = nodepool.Endpoint
)

// host is a node that serves a partition, with its status when the audit began.
type host struct {
	*node
	status *cairnv1.PartitionStatus
}

// forEachPartition calls visit for all partitions concurrently and returns the first error.
func (a *auditor) forEachPartition(visit func(*partition) error) error {
	var group errgroup.Group
	for _, p := range a.partitions {
		group.Go(func() error {
			if err := visit(p); err != nil {
				return fmt.Errorf("partition %d: %w", p.id, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// surveyNodes finds the hosts of each partition and decides where the replay starts.
func (a *auditor) surveyNodes(ctx context.Context) error {
	var calls sync.WaitGroup
	for _, described := range a.source.ListNodes() {
		a.report.Counts.Nodes++
		calls.Go(func() { a.surveyNode(ctx, &node{Node: described, Service: a.source.ConnectNode(described)}) })
	}
	calls.Wait()
	a.hasFullModel = !a.options.StateOnly
	for _, p := range a.partitions {
		if len(p.hosts) == 0 {
			err := fmt.Errorf("no node serves partition %d", p.id)
			for _, unchecked := range a.report.UncheckedNodes[:min(4, len(a.report.UncheckedNodes))] {
				err = fmt.Errorf("%w; %v", err, unchecked)
			}
			return err
		}
		slices.SortFunc(p.hosts, func(x, y host) int { return cmp.Compare(y.status.BatchHeight, x.status.BatchHeight) })
		if height := protocol.BatchHeight(p.hosts[0].status.BatchHeight); height < p.start.height {
			return fmt.Errorf("closing %s has batch %d of partition %d, but the network ends at batch %d", a.closing.path, p.start.height, p.id, height)
		}
		a.hasFullModel = a.hasFullModel && p.hasEveryBatch()
	}
	if !a.hasFullModel && a.closing != nil {
		return fmt.Errorf("the audit needs every batch since closing %s, and no reachable node has them: start an archive", a.closing.path)
	}
	if !a.hasFullModel && a.needsHistory() {
		return errors.New("a closing or an audit at a past time needs every batch since genesis, and no reachable node has them: start an archive")
	}
	return nil
}

// hasEveryBatch reports whether each batch after the start of p is on some host.
func (p *partition) hasEveryBatch() bool {
	absent := protocol.NewBatchRanges(p.start.height+1, max(p.start.height+1, protocol.BatchHeight(p.hosts[0].status.BatchHeight)))
	for _, h := range p.hosts {
		held := protocol.NewBatchRanges(protocol.BatchHeight(max(h.status.Log.GetFirstBatchHeight(), 1)), math.MaxInt64)
		for _, missing := range h.status.Log.GetMissingRanges() {
			held = held.Subtract(protocol.NewBatchRanges(protocol.BatchHeight(missing.FirstBatchHeight), protocol.BatchHeight(missing.LastBatchHeight)))
		}
		absent = absent.Subtract(held)
	}
	return len(absent) == 0
}

func (a *auditor) surveyNode(ctx context.Context, target *node) {
	a.callSlots <- struct{}{}
	defer func() { <-a.callSlots }()
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(a.options.NodeTimeout, DefaultNodeTimeout))
	defer cancel()
	response, err := target.Service.GetStatus(ctx, &cairnv1.GetStatusRequest{})
	if err != nil {
		a.addUncheckedNode(target, "unreachable: "+err.Error())
		return
	}
	if id := response.Status.GetNetworkId(); id != a.genesis.Network().ID.String() {
		a.addUncheckedNode(target, "belongs to network "+id)
		return
	}
	for _, status := range response.Status.Partitions {
		if count := status.Consensus.GetEquivocations(); count > 0 {
			a.addViolation(CheckConflictingVotes, "%s received %d conflicting proposals or votes in partition %d", target.Name, count, status.Partition)
		}
		if int(status.Partition) >= len(a.partitions) {
			continue
		}
		// A node that is not ready may still serve reads, and then they must be right.
		p := a.partitions[status.Partition]
		if _, err := p.readPosition(ctx, target); err != nil {
			a.addUncheckedNode(target, fmt.Sprintf("partition %d: %s", p.id, cmp.Or(strings.Join(status.Reasons, "; "), err.Error())))
			continue
		}
		p.mutex.Lock()
		p.hosts = append(p.hosts, host{target, status})
		p.latestTimestamp = max(p.latestTimestamp, protocol.Timestamp(status.BatchTimestampMs))
		p.mutex.Unlock()
	}
}

func (p *partition) buildReadOptions() *cairnv1.ReadOptions {
	return &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL, MinBatchHeight: uint64(p.listedHeight), AllowStale: true}
}

func (p *partition) readPosition(ctx context.Context, target *node) (*cairnv1.Position, error) {
	response, err := target.Service.GetPosition(ctx, &cairnv1.GetPositionRequest{Partition: uint32(p.id), Options: p.buildReadOptions()})
	return response.GetPosition(), err
}

// cut selects a prefix of a partition's batches. No message is consumed at an earlier
// timestamp than it was sent, so the cuts of all partitions at one timestamp are consistent.
type cut struct {
	timestamp protocol.Timestamp
	// height is that of a batch after timestamp or, without a quorum, of the last batch.
	height protocol.BatchHeight
}

func (c cut) containsBatch(height protocol.BatchHeight, timestamp protocol.Timestamp) bool {
	return height <= c.height && timestamp <= c.timestamp
}

// findLatestTimestamp returns the highest batch timestamp in any answer so far.
func (a *auditor) findLatestTimestamp() (latest protocol.Timestamp) {
	for _, p := range a.partitions {
		latest = max(latest, p.latestTimestamp)
	}
	return latest
}

// waitForCut polls the hosts until one has a batch after timestamp, or for cutTimeout.
// It also returns the highest batch timestamp in their answers.
func (p *partition) waitForCut(ctx context.Context, timestamp protocol.Timestamp) (result cut, latest protocol.Timestamp) {
	ctx, cancel := context.WithTimeout(ctx, cutTimeout)
	defer cancel()
	result = cut{timestamp, max(p.start.height, protocol.BatchHeight(p.hosts[0].status.BatchHeight))}
	for attempt := 0; ctx.Err() == nil; attempt++ {
		position, _ := nodepool.Call(ctx, p.listCandidates(attempt), nodepool.ReadHedgeDelay, p.readPosition)
		result.height = max(result.height, protocol.BatchHeight(position.GetBatchHeight()))
		latest = max(latest, protocol.Timestamp(position.GetTimestampMs()))
		if latest > timestamp {
			return result, latest
		}
		time.Sleep(pollInterval)
	}
	p.addLimitation(CheckConservation, StatusPartial, "partition %d certified nothing for %s, and was audited up to batch %d", p.id, cutTimeout, result.height)
	return result, latest
}

// listCandidates returns the hosts, rotated by offset.
func (p *partition) listCandidates(offset int) []*node {
	candidates := make([]*node, len(p.hosts))
	for index := range candidates {
		candidates[index] = p.hosts[(index+offset)%len(p.hosts)].node
	}
	return candidates
}
