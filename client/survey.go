package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// heightSurvey keeps reads of a partition monotonic with the results that imply one of its
// batches without naming it, such as the relay's batch of a credited payment.
type heightSurvey struct {
	// resultCount is the number of such results. height includes the batches of the first coveredCount.
	resultCount, coveredCount, height atomic.Uint64
}

// observeUnnamedBatch makes later reads of chain id show every batch that is certified now.
func (c *Client) observeUnnamedBatch(id ChainID) {
	c.surveys[c.network.PartitionOf(id)].resultCount.Add(1)
}

// findSurveyedHeight returns a height that includes each batch of observeUnnamedBatch. It may be that of the next batch.
func (c *Client) findSurveyedHeight(ctx context.Context, partition PartitionID) (uint64, error) {
	survey := &c.surveys[partition]
	for requiredCount := survey.resultCount.Load(); survey.coveredCount.Load() < requiredCount; {
		_, err := shareFetch(ctx, c, fmt.Sprint("survey ", partition), func(ctx context.Context) (struct{}, error) {
			resultCount := survey.resultCount.Load()
			height, err := callWithDiscovery(ctx, c, func(ctx context.Context) (uint64, error) { return c.runSurvey(ctx, partition) })
			if err == nil {
				survey.height.Store(max(survey.height.Load(), height))
				survey.coveredCount.Store(resultCount)
			}
			return struct{}{}, err
		})
		if err != nil {
			return 0, err
		}
	}
	return survey.height.Load(), nil
}

// runSurvey asks a quorum, which includes an honest voter of the latest batch. That voter has applied the batch
// before it. With DisableDiscovery, the configured nodes that answer suffice, and f of them may be silent.
func (c *Client) runSurvey(ctx context.Context, partition PartitionID) (height uint64, err error) {
	type report struct {
		height   uint64
		attester PublicKey
	}
	fetchHeight := func(ctx context.Context, endpoint *nodepool.Endpoint) (report, error) {
		response, attester, err := c.fetchCurrentPosition(ctx, endpoint, partition)
		if err == nil && !c.config.TrustNodes {
			_, err = c.verifyPosition(ctx, response.Position, partition, 0)
		}
		return report{response.GetPosition().GetBatchHeight(), attester}, err
	}
	c.discoverMembers(ctx, partition)
	candidates, members := c.pool.ListCandidates(partition), map[PublicKey]bool{}
	width, identities := c.LatestEpoch().Quorum(), map[nodepool.Identity]bool{}
	for _, endpoint := range candidates {
		identities[endpoint.Identity()] = true
	}
	silentCount := len(identities)
	if c.config.DisableDiscovery {
		width = len(candidates)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	syncEpochs := sync.OnceFunc(func() { _, _ = c.SyncEpochs(ctx, 0) }) // After a failure, the known members still count.
	for answer := range nodepool.CallKeys(ctx, candidates, width, nodepool.ReadHedgeDelay, fetchHeight) {
		if err = answer.Err; err != nil {
			break
		}
		height = max(height, answer.Value.height+1)
		attester := answer.Value.attester
		if c.config.TrustNodes && !attester.IsZero() && !c.isMember(attester) {
			syncEpochs()
		}
		if c.isMember(attester) {
			members[attester] = true
		}
		if len(members) >= c.LatestEpoch().Quorum() {
			return height, nil
		}
		if silentCount--; c.config.DisableDiscovery && silentCount <= c.LatestEpoch().FaultLimit() {
			time.AfterFunc(surveyGracePeriod, cancel)
		}
	}
	if c.config.DisableDiscovery && height > 0 {
		return height, nil
	}
	if err == nil {
		err = ErrNotReady
	}
	return 0, fmt.Errorf("%d members reported their height in partition %d, expected %d: %w", len(members), partition, c.LatestEpoch().Quorum(), err)
}

// fetchCurrentPosition also gets the position of a drained node, which still votes. That answers only with allow_stale, and does not mark the answer as stale.
func (c *Client) fetchCurrentPosition(ctx context.Context, endpoint *nodepool.Endpoint, partition PartitionID) (*cairnv1.GetPositionResponse, PublicKey, error) {
	fetchPosition := func(options ReadOptions) (*cairnv1.GetPositionResponse, PublicKey, error) {
		request := &cairnv1.GetPositionRequest{Partition: uint32(partition), Options: c.buildReadOptions(endpoint, options)}
		return callAttested(ctx, c, endpoint, request, cairnv1.CairnServiceClient.GetPosition)
	}
	response, attester, refusal := fetchPosition(ReadOptions{})
	if cairnv1.ConvertError(refusal).GetReason() != cairnv1.ErrorReason_ERROR_REASON_NOT_READY {
		return response, attester, refusal
	}
	response, attester, err := fetchPosition(ReadOptions{AllowStale: true})
	if err != nil || response.GetPosition().GetStale() {
		return nil, PublicKey{}, refusal
	}
	return response, attester, nil
}

// raiseMinBatchHeights makes request include the surveyed heights of the partitions in
// which a leg of payment appears to be undelivered, and reports whether that changed it.
func (c *Client) raiseMinBatchHeights(ctx context.Context, request *cairnv1.GetPaymentRequest, payment *cairnv1.Payment) (isRaised bool, err error) {
	partitions := map[PartitionID]bool{}
	for _, leg := range payment.GetLegs() {
		if leg.Status != cairnv1.Status_STATUS_SENT {
			continue
		}
		partitions[c.network.PartitionOf(ChainID(leg.Recipient))] = true
		if leg.Via != nil {
			partitions[c.network.PartitionOf(ChainID(*leg.Via))] = true
		}
	}
	for partition := range partitions {
		height, err := c.findSurveyedHeight(ctx, partition)
		if err != nil {
			return false, err
		}
		if height > request.MinBatchHeights[partition] {
			request.MinBatchHeights[partition], isRaised = height, true
		}
	}
	return isRaised, nil
}
