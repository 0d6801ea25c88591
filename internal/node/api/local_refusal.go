package api

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// dependsOnState reports whether failure, which may be nil, is a refusal that a later batch can replace with an outcome.
func dependsOnState(failure *cairnv1.Error) bool {
	switch failure.GetReason() {
	case cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT, cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN,
		cairnv1.ErrorReason_ERROR_REASON_INVALID_SIGNATURE, cairnv1.ErrorReason_ERROR_REASON_QUOTA_EXCEEDED:
		return true
	default:
		return false
	}
}

// deferRefusals makes such a refusal of submissions wait for recheckRefusals. A node that is not yet
// stale can lack the batch that executed a repeated operation. The caller must own submissions.
func (s *Server) deferRefusals(ctx context.Context, p *partition, to destination, submissions []*submission) {
	refused := &forwardQueue[*submission]{forward: func(entries []*submission, _ *cairnv1.Error) {
		s.startTask(func() { s.recheckRefusals(ctx, p, to, entries) })
	}}
	for _, entry := range submissions {
		entry.deferredRefusals = refused
	}
}

// recheckRefusals submits again once the replica has reached the heights of a quorum, or else forwards.
func (s *Server) recheckRefusals(ctx context.Context, p *partition, to destination, submissions []*submission) {
	if err := s.waitForQuorumHeights(ctx, submissions); err != nil {
		s.forwardSubmissions(ctx, to, submissions, convertError(err))
		return
	}
	s.admitSubmissions(ctx, p, submissions, func(admitted []*submission) { s.submitLocally(ctx, p, to, admitted) })
}

// recheckHostRefusals is recheckRefusals for the results of host, another node of this validator, whose release
// may defer no refusal. It replaces each such refusal with a second result or a retryable error.
func (s *Server) recheckHostRefusals(ctx context.Context, host *nodepool.Endpoint, submissions []*submission, results []*cairnv1.SubmitResult) {
	request := &cairnv1.SubmitRequest{Routing: cairnv1.Routing_ROUTING_LOCAL}
	var refused []*submission
	var resultIndexes []int
	for index, entry := range submissions {
		if failure := results[index].Error; dependsOnState(failure) {
			refused = append(refused, &submission{operation: entry.operation, refusal: failure})
			resultIndexes, request.Submissions = append(resultIndexes, index), append(request.Submissions, entry.request)
		}
	}
	if len(refused) == 0 {
		return
	}
	var response *cairnv1.SubmitResponse
	err := s.waitForQuorumHeights(ctx, refused)
	if err == nil {
		response, err = host.Service.Submit(ctx, request)
	}
	if err == nil {
		err = checkItemResults(response.Results, len(refused))
	}
	for index, resultIndex := range resultIndexes {
		if err == nil {
			results[resultIndex] = response.Results[index]
		} else {
			results[resultIndex].Error = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY,
				"%s has not repeated its refusal at the heights that a quorum reports: %v", host.Name, err).AssumeEarlierAttempt()
		}
	}
}

// waitForQuorumHeights is waitForQuorumHeight for every partition on whose state the refusals of submissions depend.
func (s *Server) waitForQuorumHeights(ctx context.Context, submissions []*submission) error {
	partitions := map[protocol.PartitionID]bool{}
	for _, entry := range submissions {
		partitions[s.network.PartitionOf(entry.operation.Chain)] = true
		if entry.refusal.GetReason() != cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT {
			continue
		}
		for _, leg := range entry.operation.Legs {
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
	if len(s.listOtherMembers(destination{partition: id}, s.config.Self.Key)) == 0 {
		return nil
	}
	limit, err := s.getFloor(id).refusalSurvey.getHeight(time.Now(), 0, func() (uint64, error) { return s.runSurvey(id) })
	if err != nil {
		return err
	}
	if p := s.partitions[id]; p != nil {
		_, err = p.readPosition(exemptFromLease(ctx, exemptAlways), &cairnv1.ReadOptions{MinBatchHeight: limit})
	} else if hosts := s.listCandidates(destination{partition: id, routing: cairnv1.Routing_ROUTING_VALIDATOR}); len(hosts) > 0 {
		_, err = s.waitForRemoteHeight(id, hosts[0], limit)
	}
	return err
}
