package api

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// A node that is not yet stale can lack the latest batches. Before it refuses an operation or a cursor
// because of its own state, it therefore asks a quorum for an upper bound on the partition's height.

const (
	// heightQueryTimeout bounds the calls that ask other nodes for their batch heights.
	heightQueryTimeout = 2 * time.Second
	// minCursorSurveyInterval bounds the rate at which cursors can make the server call a quorum.
	minCursorSurveyInterval = 100 * time.Millisecond
)

// partitionSurveys separates the surveys of refusals, so that they do not wait for minCursorSurveyInterval.
type partitionSurveys struct{ cursors, refusals heightSurvey }

// heightSurvey lets concurrent calls share one survey.
type heightSurvey struct {
	// mutex is held while a survey runs.
	mutex  sync.Mutex
	latest surveyResult
}

type surveyResult struct {
	startedAt time.Time
	height    uint64
	err       error
}

// getHeight returns the result of a run that started after the call, and at least minInterval after the previous one.
func (s *heightSurvey) getHeight(minInterval time.Duration, run func() (uint64, error)) (uint64, error) {
	calledAt := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest.startedAt.Before(calledAt) {
		time.Sleep(time.Until(s.latest.startedAt.Add(minInterval)))
		s.latest.startedAt = time.Now()
		s.latest.height, s.latest.err = run()
	}
	return s.latest.height, s.latest.err
}

// runSurvey returns a height that no batch certified before the call exceeds. It asks a quorum, which includes an honest voter of
// the latest batch. That voter has applied the batch, or has applied the one before it and may have sent a later commit vote.
func (s *Server) runSurvey(id protocol.PartitionID) (uint64, error) {
	if !s.HasCurrentReplica() {
		return 0, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "%s may not know the current committee", s.config.Self.Name)
	}
	committee := s.config.Verifier.LatestEpoch()
	ctx, cancel := context.WithTimeout(s.ctx, heightQueryTimeout)
	defer cancel()
	members := slices.DeleteFunc(s.pool.ListCandidates(id), func(endpoint *nodepool.Endpoint) bool { return !s.isMember(endpoint.Key) })
	fetchBound := func(ctx context.Context, endpoint *nodepool.Endpoint) (uint64, error) {
		response, err := s.fetchCertifiedPosition(ctx, endpoint, id)
		if err != nil || response.HasNoLaterCommitVote {
			return response.GetPosition().GetBatchHeight(), err
		}
		return response.Position.BatchHeight + 1, nil
	}
	highest, answerCount := uint64(0), 0
	for answer := range nodepool.CallKeys(ctx, members, committee.Quorum(), nodepool.ReadHedgeDelay, fetchBound) {
		if answer.Err != nil {
			break
		}
		highest = max(highest, answer.Value)
		answerCount++
		if answerCount == committee.Quorum() {
			return highest, nil
		}
	}
	return 0, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY,
		"%d members reported their height in partition %d, fewer than the quorum of %d", answerCount, id, committee.Quorum())
}

// fetchCertifiedPosition returns the position of endpoint, after verifying the certificate of its height.
func (s *Server) fetchCertifiedPosition(ctx context.Context, endpoint *nodepool.Endpoint, id protocol.PartitionID) (*cairnv1.GetPositionResponse, error) {
	options := &cairnv1.ReadOptions{Routing: cairnv1.Routing_ROUTING_LOCAL, IncludeProof: true, AllowStale: true}
	response, err := endpoint.Service.GetPosition(ctx, &cairnv1.GetPositionRequest{Partition: uint32(id), Options: options})
	if err != nil {
		return nil, err
	}
	certificate, err := codec.Decode[protocol.Certificate](response.Position.GetCertificate())
	if err == nil && certificate.Header.Epoch > s.config.Verifier.LatestEpoch().Epoch {
		err = s.fetchEpochChanges(ctx, endpoint)
	}
	if err == nil {
		err = s.config.Verifier.VerifyOldCertificate(certificate)
	}
	if err != nil {
		return nil, fmt.Errorf("verify the position of %s: %w", endpoint.Name, err)
	}
	if header := &certificate.Header; header.Partition != id || uint64(header.Height) != response.Position.BatchHeight {
		return nil, fmt.Errorf("%s proved batch %d of partition %d, expected batch %d of partition %d",
			endpoint.Name, header.Height, header.Partition, response.Position.BatchHeight, id)
	}
	return response, nil
}
