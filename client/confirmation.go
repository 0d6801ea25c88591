package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// errNoAgreement reports that every known member has answered without f+1 agreeing.
var errNoAgreement = errors.New("too few of the known committee members agree")

// confirmation counts the members' answers to one repeated submission.
type confirmation struct {
	submission *cairnv1.Submission
	counts     map[nodepool.ResultSummary]int
	// answer is nil until f+1 members, and so at least one honest one, agree on it.
	answer *cairnv1.SubmitResult
}

// countAnswer ignores a refusal, and an answer that does not come from the member's own state.
func (c *confirmation) countAnswer(answer *cairnv1.SubmitResult, faultLimit int) {
	summary := nodepool.SummarizeResult(answer)
	// A node of 0e0bb7a also reports this status for a partial refund.
	if summary.Status == cairnv1.Status_STATUS_REFUNDED && len(answer.Credits) > 1 {
		summary.Status, _ = apiconv.CombineCredits(answer.Credits)
	}
	if answer.Error.GetRetryable() || summary.IsIndirect || c.answer != nil {
		return
	}
	c.counts[summary]++
	if c.counts[summary] > faultLimit {
		c.answer = buildAgreedAnswer(summary, answer.Error.GetMessage())
	}
}

// confirmationGroup holds confirmations of one partition that share their calls.
type confirmationGroup struct {
	confirmations []*confirmation
	byteCount     int
	// finished is closed once the answers are final. err explains the missing ones.
	finished chan struct{}
	err      error
}

// openGroup holds the confirmationGroup of a partition that has not started yet, if any.
type openGroup struct {
	mutex sync.Mutex
	group *confirmationGroup
}

// partitionGroups separates the confirmations that wait for credits, which a halted recipient can delay until metadataTimeout.
type partitionGroups struct{ sent, credited openGroup }

// confirmAnswer returns what f+1 validators agree on.
func (s *submission) confirmAnswer(joinsGroup bool) (*cairnv1.SubmitResult, error) {
	creditsFailed := s.answer.Status == cairnv1.Status_STATUS_SENT && s.answer.Error != nil && !s.answer.Error.Is(ErrOutcomeUnknown)
	own := &confirmation{submission: s.buildRequest(), counts: map[nodepool.ResultSummary]int{}}
	if s.waitsForCredits() && !creditsFailed {
		own.submission.Wait = cairnv1.Wait_WAIT_CREDITED
	}
	var err error
	partition := s.client.network.PartitionOf(s.operation.Chain)
	if joinsGroup {
		err = s.client.confirmInGroup(s.ctx, partition, own)
	} else {
		err = s.client.confirmSubmissions(s.ctx, partition, own)
	}
	if err != nil {
		return nil, err
	}
	own.answer.RetryHint = s.answer.RetryHint
	if creditsFailed && own.answer.Status == cairnv1.Status_STATUS_SENT {
		own.answer.Error = s.answer.Error
	}
	return own.answer, nil
}

// confirmRefusal returns what f+1 validators agree on after one node's refusal. They first get the operation without
// its signature, which they check last, so it cannot execute. Only if they find no other fault is the operation retried.
func (s *submission) confirmRefusal() (*cairnv1.SubmitResult, error) {
	if !s.answer.Error.Is(ErrInvalidSignature) {
		unsigned := &confirmation{
			submission: apiconv.BuildUnsignedSubmission(s.operation, s.options.SkipRecipientCheck), counts: map[nodepool.ResultSummary]int{},
		}
		unsigned.submission.IncludePayout = s.needsPayout()
		if err := s.client.confirmSubmissions(s.ctx, s.client.network.PartitionOf(s.operation.Chain), unsigned); err != nil {
			return nil, err
		}
		if failure := unsigned.answer.Error; failure != nil && !failure.Is(ErrInvalidSignature) {
			return unsigned.answer, nil
		}
	}
	return s.confirmAnswer(false)
}

// confirmInGroup is confirmSubmissions for added and the others that arrive within groupDelay.
// It returns nil if added has its answer.
func (c *Client) confirmInGroup(ctx context.Context, partition PartitionID, added *confirmation) error {
	open := &c.openGroups[partition].sent
	if added.submission.Wait == cairnv1.Wait_WAIT_CREDITED {
		open = &c.openGroups[partition].credited
	}
	open.mutex.Lock()
	isFirst := open.group == nil || open.group.byteCount >= targetGroupBytes
	if isFirst {
		open.group = &confirmationGroup{finished: make(chan struct{})}
	}
	group := open.group
	group.confirmations = append(group.confirmations, added)
	group.byteCount += len(added.submission.EncodedOperation)
	open.mutex.Unlock()

	if isFirst {
		async.Sleep(c.ctx, groupDelay)
		open.mutex.Lock()
		if open.group == group {
			open.group = nil
		}
		open.mutex.Unlock()
		group.err = c.confirmSubmissions(ctx, partition, group.confirmations...)
		close(group.finished)
	}
	select {
	case <-group.finished:
	case <-ctx.Done():
		select { // As in runInSlot, the result may still be needed.
		case <-group.finished:
		case <-time.After(metadataTimeout):
			return ctx.Err()
		}
	}
	if added.answer == nil {
		return group.err
	}
	return nil
}

// confirmSubmissions is collectConfirmations in a slot.
func (c *Client) confirmSubmissions(ctx context.Context, partition PartitionID, confirmations ...*confirmation) error {
	byteCount := 0
	for _, each := range confirmations {
		byteCount += len(each.submission.EncodedOperation)
	}
	isLarge := byteCount > maxHedgedUploadBytes
	if isLarge {
		byteCount *= c.LatestEpoch().FaultLimit() + 1
	}
	return c.runInSlot(ctx, c.confirmationSlots, byteCount, func(ctx context.Context) error {
		_, err := callWithDiscovery(ctx, c, func(ctx context.Context) (struct{}, error) {
			for _, each := range confirmations {
				clear(each.counts) // A member must not count once for each attempt.
			}
			return struct{}{}, c.collectConfirmations(ctx, partition, confirmations, isLarge)
		})
		return err
	})
}

// collectConfirmations repeats the submissions of confirmations on f+1 committee
// members, and on more while they disagree. It returns nil once each has its answer.
func (c *Client) collectConfirmations(ctx context.Context, partition PartitionID, confirmations []*confirmation, isLarge bool) error {
	committee, err := c.SyncEpochs(ctx, 0)
	if err != nil {
		return err
	}
	c.discoverMembers(ctx, partition)
	members := slices.DeleteFunc(c.pool.ListCandidates(partition), func(e *nodepool.Endpoint) bool {
		return !c.isMember(e.Key) && (!e.Key.IsZero() || !c.config.DisableDiscovery) // An address without a key may be a member's.
	})
	if len(members) == 0 {
		return errNoAgreement
	}
	invoke := func(ctx context.Context, endpoint *nodepool.Endpoint) (*memberResults, error) {
		return c.repeatSubmissions(ctx, endpoint, confirmations)
	}
	if isLarge {
		invoke = nodepool.LimitUploads(committee.FaultLimit()+1, invoke)
	}
	counted := map[PublicKey]bool{}
	for answer := range nodepool.CallKeys(ctx, members, committee.FaultLimit()+1, nodepool.ReadHedgeDelay, invoke) {
		if answer.Err != nil {
			return answer.Err
		}
		if counted[answer.Value.member] {
			continue
		}
		counted[answer.Value.member] = true
		for index, result := range answer.Value.results {
			confirmations[index].countAnswer(result, committee.FaultLimit())
		}
		if !slices.ContainsFunc(confirmations, func(each *confirmation) bool { return each.answer == nil }) {
			return nil
		}
	}
	return errNoAgreement
}

// memberResults is one member's attested result for each confirmation of a call.
type memberResults struct {
	member  PublicKey
	results []*cairnv1.SubmitResult
}

// repeatSubmissions returns the result of endpoint for each of confirmations, or an error if it refuses all.
func (c *Client) repeatSubmissions(ctx context.Context, endpoint *nodepool.Endpoint, confirmations []*confirmation) (*memberResults, error) {
	request := &cairnv1.SubmitRequest{Routing: cairnv1.Routing_ROUTING_LOCAL}
	for _, repeated := range confirmations {
		request.Submissions = append(request.Submissions, repeated.submission)
	}
	response, attester, err := callAttested(ctx, c, endpoint, request, cairnv1.CairnServiceClient.Submit)
	isNotHosted := func(result *cairnv1.SubmitResult) bool { return result.Error.Is(ErrNotHosted) }
	switch {
	case err != nil:
		return nil, err
	case endpoint.Key.IsZero() && (attester.IsZero() || slices.ContainsFunc(response.Results, isNotHosted)):
		return &memberResults{}, nil // That address can never confirm, so it is no failure that a retry could end.
	case attester.IsZero():
		return nil, newProofError("the answer is not signed with a member's key")
	case len(response.Results) != len(confirmations):
		return nil, newProofError("node returned %d results for %d submissions", len(response.Results), len(confirmations))
	case !slices.ContainsFunc(response.Results, func(result *cairnv1.SubmitResult) bool { return !result.Error.GetRetryable() }):
		return nil, response.Results[0].Error
	}
	return &memberResults{attester, response.Results}, nil
}

// buildAgreedAnswer returns an answer with no field that only one validator vouches for, except errorMessage.
// A refusal has an unknown effect: a faulty node can keep the operation, and submit it once the reason is gone.
func buildAgreedAnswer(summary nodepool.ResultSummary, errorMessage string) *cairnv1.SubmitResult {
	answer := &cairnv1.SubmitResult{
		Status: summary.Status, DeclineReason: summary.DeclineReason, BlockHeight: summary.BlockHeight, BatchHeight: summary.BatchHeight,
		FirstId: summary.FirstID, Payout: summary.DecodePayout(),
	}
	if summary.Reason != cairnv1.ErrorReason_ERROR_REASON_UNSPECIFIED {
		answer.Error = cairnv1.NewError(summary.Reason, "%s", errorMessage).AssumeEarlierAttempt()
	}
	for _, status := range []byte(summary.LegStatuses) {
		answer.Credits = append(answer.Credits, &cairnv1.CreditResult{Status: cairnv1.Status(status)})
	}
	return answer
}
