package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// heightQueryTimeout bounds the calls that ask other nodes for their batch heights.
	heightQueryTimeout = 2 * time.Second
	// minSurveyInterval bounds the rate at which clients can make the server call a quorum.
	minSurveyInterval = 100 * time.Millisecond
)

const (
	// probeHeader marks a GetChannels call whose position only the calling node uses. It needs no lease.
	probeHeader = "Cairn-Probe"
	// noLaterCommitVote is the probeHeader of a response if the node has sent no commit vote above the position.
	noLaterCommitVote = "no-later-commit-vote"
)

func newProbeContext(ctx context.Context) (context.Context, connect.CallInfo) {
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set(probeHeader, "1")
	return ctx, info
}

// answerHeightProbe is getChannels for a call with a probeHeader and no queries.
func (p *partition) answerHeightProbe(ctx context.Context, options *cairnv1.ReadOptions, info connect.CallInfo) (*cairnv1.GetChannelsResponse, error) {
	mayHaveCommitted, position, err := readState(ctx, p, options, func(view *replica.View) (bool, error) { return view.MayHaveCommittedNext(), nil })
	if err != nil {
		return nil, err
	}
	if !mayHaveCommitted {
		info.ResponseHeader().Set(probeHeader, noLaterCommitVote)
	}
	return &cairnv1.GetChannelsResponse{Position: position}, nil
}

// heightFloor holds the batch height below which the server must not answer for one
// partition, neither from its own state nor from another node's (P5).
type heightFloor struct {
	// acknowledged is the highest height in any answer of this process, or published to it. It is always a certified height.
	acknowledged atomic.Uint64
	// certified is the highest height that another node has proved.
	certified atomic.Uint64
	// certifiedMs is the latest timestamp that another node has proved.
	certifiedMs atomic.Uint64
	// published is the height below which the validator's host of the partition, if it is another node, cannot answer.
	published atomic.Uint64

	publicationMutex sync.Mutex
	// publication, if not nil, is closed when the running call of sendFloor ends.
	publication chan struct{}
	// leaseGrantedAt is when the host last requested a lease. publicationMutex guards it.
	leaseGrantedAt time.Time
	// hasPublicationFailed reports the result of the latest call of sendFloor.
	hasPublicationFailed atomic.Bool

	epochSync epochSync

	// A refusal has its own survey, so that it does not wait for minSurveyInterval.
	survey, refusalSurvey heightSurvey
}

type heightSurvey struct {
	// mutex is held while a survey runs.
	mutex  sync.Mutex
	latest atomic.Pointer[surveyResult]
}

type surveyResult struct {
	startedAt time.Time
	height    uint64
	err       error
}

// getHeight returns the result of a run that started after since, and at least minInterval after the previous one.
func (s *heightSurvey) getHeight(since time.Time, minInterval time.Duration, run func() (uint64, error)) (uint64, error) {
	if result := s.latest.Load(); result != nil && result.err == nil && !result.startedAt.Before(since) {
		return result.height, nil // It does not wait for the run of a later call.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result := cmp.Or(s.latest.Load(), &surveyResult{})
	if result.startedAt.Before(since) {
		time.Sleep(time.Until(result.startedAt.Add(minInterval)))
		result = &surveyResult{startedAt: time.Now()}
		result.height, result.err = run()
		s.latest.Store(result)
	}
	return result.height, result.err
}

type arrivalTimeKey struct{}

// recordArrivalTime marks the reads of ctx as parts of one request, so that one survey per partition covers them all.
func recordArrivalTime(ctx context.Context) context.Context {
	return context.WithValue(ctx, arrivalTimeKey{}, getArrivalTime(ctx))
}

// getArrivalTime returns the time before which every answer of the validator must be covered by a read of ctx.
func getArrivalTime(ctx context.Context) time.Time {
	if arrivedAt, isRecorded := ctx.Value(arrivalTimeKey{}).(time.Time); isRecorded {
		return arrivedAt
	}
	return time.Now()
}

func (f *heightFloor) raiseTo(height uint64) { raiseHeight(&f.acknowledged, height) }

func raiseHeight(target *atomic.Uint64, height uint64) {
	for current := target.Load(); current < height && !target.CompareAndSwap(current, height); {
		current = target.Load()
	}
}

func (s *Server) getFloor(id protocol.PartitionID) *heightFloor {
	if p := s.partitions[id]; p != nil {
		return &p.floor
	}
	return &s.remoteFloors[id]
}

// findMinimumHeight returns the least batch height at which endpoint may answer a forwarded read.
func (s *Server) findMinimumHeight(id protocol.PartitionID, endpoint *nodepool.Endpoint, arrivedAt time.Time) (uint64, error) {
	minimum := s.getFloor(id).acknowledged.Load()
	if endpoint.Key == s.config.Self.Key {
		return minimum, nil
	}
	if p := s.partitions[id]; p != nil {
		// The signing fence is above every answer of an earlier process.
		leaseMinimum, hasLease := p.lease.getMinimum()
		if status := p.replica.Status(); hasLease && status.Consensus.Fence != consensus.FenceQuerying {
			return max(p.floor.acknowledged.Load(), leaseMinimum, uint64(status.AppliedHeight), uint64(status.Consensus.FencePosition.Height)), nil
		}
	}
	// The server does not know what an earlier process or the validator's other node has answered.
	surveyed, err := s.surveyHeight(id, arrivedAt)
	return max(minimum, surveyed), err
}

// surveyHeight returns a height that no batch certified before since exceeds. Concurrent calls share a survey.
func (s *Server) surveyHeight(id protocol.PartitionID, since time.Time) (uint64, error) {
	return s.getFloor(id).survey.getHeight(since, minSurveyInterval, func() (uint64, error) { return s.runSurvey(id) })
}

// runSurvey asks a quorum, which includes an honest voter of the latest batch. That voter has
// applied the batch, or has applied the one before it and does not report that it has no later commit vote.
func (s *Server) runSurvey(id protocol.PartitionID) (uint64, error) {
	committee, err := s.fetchCommittee(id)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, heightQueryTimeout)
	defer cancel()
	members := slices.DeleteFunc(s.pool.ListCandidates(id), func(endpoint *nodepool.Endpoint) bool { return !s.isMember(endpoint.Key) })
	fetchHeight := func(ctx context.Context, endpoint *nodepool.Endpoint) (uint64, error) {
		ctx, info := newProbeContext(ctx)
		height, err := s.fetchCertifiedHeight(ctx, endpoint, id, 0)
		if err == nil && info.ResponseHeader().Get(probeHeader) != noLaterCommitVote {
			height++
		}
		return height, err
	}
	highest, answerCount := uint64(0), 0
	for answer := range nodepool.CallKeys(ctx, members, committee.Quorum(), nodepool.ReadHedgeDelay, fetchHeight) {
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

func (s *Server) isMember(key protocol.PublicKey) bool {
	_, found := s.config.Verifier.LatestEpoch().FindMember(key)
	return found
}

// fetchCertifiedHeight returns the height of endpoint, at least minimum, after verifying its certificate.
func (s *Server) fetchCertifiedHeight(ctx context.Context, endpoint *nodepool.Endpoint, id protocol.PartitionID, minimum uint64) (uint64, error) {
	options := &cairnv1.ReadOptions{MinBatchHeight: minimum, Routing: cairnv1.Routing_ROUTING_LOCAL, IncludeProof: true, AllowStale: true}
	response, err := endpoint.Service.GetChannels(ctx, &cairnv1.GetChannelsRequest{Partition: uint32(id), Options: options})
	if err != nil {
		return 0, err
	}
	certificate, err := codec.Decode[protocol.Certificate](response.Position.GetCertificate())
	if err == nil && certificate.Header.Epoch > s.config.Verifier.LatestEpoch().Epoch {
		err = s.fetchEpochChanges(ctx, endpoint)
	}
	if err == nil {
		err = s.config.Verifier.VerifyOldCertificate(certificate)
	}
	if err != nil {
		return 0, fmt.Errorf("verify the position of %s: %w", endpoint.Name, err)
	}
	if header := &certificate.Header; header.Partition != id || uint64(header.Height) < minimum {
		return 0, fmt.Errorf("%s proved batch %d of partition %d, expected at least batch %d of partition %d",
			endpoint.Name, header.Height, header.Partition, minimum, id)
	}
	raiseHeight(&s.getFloor(id).certified, uint64(certificate.Header.Height))
	raiseHeight(&s.getFloor(id).certifiedMs, uint64(certificate.Header.Timestamp))
	return uint64(certificate.Header.Height), nil
}

// acknowledgeHeight must succeed before the server passes on an answer of endpoint that shows
// the batch at height. Another validator must prove the height: a false one would block every read.
func (s *Server) acknowledgeHeight(id protocol.PartitionID, endpoint *nodepool.Endpoint, height uint64) error {
	floor, p := s.getFloor(id), s.partitions[id]
	switch {
	case endpoint.Key == s.config.Self.Key:
	case height <= max(floor.acknowledged.Load(), floor.certified.Load()):
	case p != nil && height <= uint64(p.replica.Status().Consensus.CertifiedHeight):
	default:
		if _, err := s.waitForRemoteHeight(id, endpoint, height); err != nil {
			return err
		}
	}
	s.raiseFloor(id, endpoint, height)
	return nil
}

// raiseFloor records the certified height that an answer of endpoint shows.
func (s *Server) raiseFloor(id protocol.PartitionID, endpoint *nodepool.Endpoint, height uint64) {
	floor := s.getFloor(id)
	if endpoint.Key == s.config.Self.Key {
		raiseHeight(&floor.published, height)
	}
	floor.raiseTo(height)
}

// acknowledgeLatestHeight is acknowledgeHeight for an answer that does not name the height of the state that it shows.
func (s *Server) acknowledgeLatestHeight(id protocol.PartitionID, endpoint *nodepool.Endpoint) error {
	if endpoint.Key == s.config.Self.Key {
		return nil // That node keeps the validator's floor.
	}
	height, err := s.waitForRemoteHeight(id, endpoint, 0)
	s.raiseFloor(id, endpoint, height)
	return err
}

// waitForRemoteHeight is fetchCertifiedHeight with a timeout and a retryable error.
func (s *Server) waitForRemoteHeight(id protocol.PartitionID, endpoint *nodepool.Endpoint, minimum uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(s.ctx, heightQueryTimeout)
	defer cancel()
	ctx, _ = newProbeContext(ctx)
	height, err := s.fetchCertifiedHeight(ctx, endpoint, id, minimum)
	if err != nil {
		return 0, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "the answer has no certificate of batch %d or later: %v", minimum, err)
	}
	return height, nil
}

// acknowledgeResponse is acknowledgeHeight for the height that response, to request, shows.
func (s *Server) acknowledgeResponse(id protocol.PartitionID, endpoint *nodepool.Endpoint, request, response any) error {
	if request, isBlock := request.(*cairnv1.GetBlockRequest); isBlock {
		return s.acknowledgeHeight(id, endpoint, request.BatchHeight)
	}
	if response, isStatement := response.(*cairnv1.StreamStatementResponse); isStatement && response.Period != nil {
		return s.acknowledgeLatestHeight(id, endpoint) // The period precedes the rows, and is closed.
	}
	return s.acknowledgeHeight(id, endpoint, getShownHeight(response))
}

// prepareRequest returns a copy of request that asks endpoint for at least the height of the floor.
func prepareRequest[Request any](s *Server, id protocol.PartitionID, endpoint *nodepool.Endpoint, arrivedAt time.Time, request *Request) (*Request, error) {
	prepared := any(proto.Clone(any(request).(proto.Message)))
	var field *uint64
	switch prepared := prepared.(type) {
	case stateRequest:
		field = &prepared.GetOptions().MinBatchHeight
	case *cairnv1.FindBlockRequest:
		field = &prepared.MinBatchHeight
	case *cairnv1.WatchChainRequest:
		field = &prepared.MinBatchHeight
	case *cairnv1.StreamBatchesRequest:
		if prepared.LastBatchHeight > 0 {
			return request, nil
		}
		field = &prepared.MinBatchHeight
	case *cairnv1.StreamStatementRequest:
		if prepared.ToMs > 0 || endpoint.Key == s.config.Self.Key {
			return request, nil
		}
		// The request has no minimum height, and its period ends no earlier than the state of endpoint.
		minimum, err := s.findMinimumHeight(id, endpoint, arrivedAt)
		if err == nil {
			_, err = s.waitForRemoteHeight(id, endpoint, minimum)
		}
		return request, err
	default:
		return request, nil
	}
	minimum, err := s.findMinimumHeight(id, endpoint, arrivedAt)
	*field = max(*field, minimum)
	return prepared.(*Request), err
}

// checkMinimumHeight returns an error if response shows a position below the minimum in the read options of request.
func checkMinimumHeight(request, response any) error {
	read, hasOptions := request.(stateRequest)
	if !hasOptions || getShownHeight(response) >= read.GetOptions().GetMinBatchHeight() {
		return nil
	}
	return fmt.Errorf("the answer is from batch %d, expected at least batch %d", getShownHeight(response), read.GetOptions().GetMinBatchHeight())
}

// getShownHeight returns the batch height that a response or result shows, or 0.
func getShownHeight(response any) uint64 {
	switch response := response.(type) {
	case interface{ GetPosition() *cairnv1.Position }:
		return response.GetPosition().GetBatchHeight()
	case interface{ GetBatchHeight() uint64 }:
		return response.GetBatchHeight()
	default:
		return 0
	}
}
