package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// itemQueue collects items that come in bursts. The first one starts a call of process with all that follow within flushInterval.
type itemQueue[T any] struct {
	process func(items []T)
	mutex   sync.Mutex
	items   []T
}

func (q *itemQueue[T]) addItem(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
	if len(q.items) == 1 {
		time.AfterFunc(flushInterval, func() {
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.process(q.items)
			q.items = nil
		})
	}
}

// dependsOnState reports whether failure, which may be nil, is a refusal that a later batch can replace with an outcome.
func dependsOnState(failure *cairnv1.Error) bool {
	switch failure.GetReason() {
	case cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT, cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN,
		cairnv1.ErrorReason_ERROR_REASON_INVALID_SIGNATURE, cairnv1.ErrorReason_ERROR_REASON_QUOTA_EXCEEDED,
		cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_HOLD:
		return true
	default:
		return false
	}
}

// deferRefusals makes such a refusal of submissions wait for recheckRefusals. A node that is not yet
// stale can lack the batch that executed a repeated operation. The caller must own submissions.
func (s *Server) deferRefusals(ctx context.Context, p *partition, submissions []*submission) {
	refused := &itemQueue[*submission]{process: func(entries []*submission) {
		s.startTask(func() { s.recheckRefusals(ctx, p, entries) })
	}}
	for _, entry := range submissions {
		entry.deferredRefusals = refused
	}
}

// recheckRefusals submits again once the replica has reached the heights of a quorum, or else fails with a retryable error.
func (s *Server) recheckRefusals(ctx context.Context, p *partition, submissions []*submission) {
	if err := s.waitForQuorumHeights(ctx, submissions); err != nil {
		for _, entry := range submissions {
			entry.fail(convertError(err))
		}
		return
	}
	s.admitSubmissions(ctx, p, submissions, func(admitted []*submission) { s.submitLocally(ctx, p, admitted) })
}

// waitForQuorumHeights is waitForQuorumHeight for every partition on whose state the refusals of submissions depend.
func (s *Server) waitForQuorumHeights(ctx context.Context, submissions []*submission) error {
	partitions := map[protocol.PartitionID]bool{}
	for _, entry := range submissions {
		partitions[s.network.PartitionOf(entry.operation.Chain)] = true
		if entry.refusal.GetReason() != cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT {
			continue
		}
		for _, leg := range listCheckedLegs(entry.operation) {
			partitions[s.network.PartitionOf(leg.Recipient)] = true
			if leg.HasVia {
				partitions[s.network.PartitionOf(leg.Via)] = true
			}
		}
	}
	var waits errgroup.Group
	for id := range partitions {
		waits.Go(func() error { return s.waitForQuorumHeight(ctx, id) })
	}
	return waits.Wait()
}

// waitForQuorumHeight returns nil once this validator's host of partition id, if any, has every batch that was certified before the call.
func (s *Server) waitForQuorumHeight(ctx context.Context, id protocol.PartitionID) error {
	to := destination{partition: id}
	if !slices.ContainsFunc(s.listOtherHosts(to), func(endpoint *nodepool.Endpoint) bool { return s.isMember(endpoint.Key) }) {
		return nil
	}
	limit, err := s.surveys[id].refusals.getHeight(0, func() (uint64, error) { return s.runSurvey(id) })
	if err != nil {
		return err
	}
	if p := s.partitions[id]; p != nil {
		_, err = p.readPosition(ctx, &cairnv1.ReadOptions{MinBatchHeight: limit})
	} else if hosts := s.listOwnHosts(to); len(hosts) > 0 {
		options := &cairnv1.ReadOptions{MinBatchHeight: limit, Routing: cairnv1.Routing_ROUTING_LOCAL, AllowStale: true}
		_, err = forwardCall(ctx, s, hosts, &cairnv1.GetPositionRequest{Partition: uint32(id), Options: options}, cairnv1.CairnServiceClient.GetPosition)
	}
	return err
}
