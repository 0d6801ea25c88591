package client

import (
	"context"
	"errors"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// stateAnswer is one node's answer to a read that has no proof.
type stateAnswer[T any] struct {
	response T
	// denial is an error that depends on the node's state or on the request, such as ErrNotFound.
	denial error
	// content identifies the answer, apart from its position.
	content  Hash
	attester PublicKey
}

// readAgreedState is readState for an answer that f+1 members must give, unless options select a single node.
func readAgreedState[Request, Response any, T interface {
	*Response
	positionedResponse
}](ctx context.Context, c *Client, partition PartitionID, options ReadOptions,
	method func(cairnv1.CairnServiceClient, context.Context, *Request) (*Response, error), buildRequest func(*cairnv1.ReadOptions) *Request,
) (T, error) {
	invoke := func(ctx context.Context, endpoint *nodepool.Endpoint, options ReadOptions) (stateAnswer[T], error) {
		response, attester, err := callAttested(ctx, c, endpoint, buildRequest(c.buildReadOptions(endpoint, options)), method)
		answer := stateAnswer[T]{response: response, content: nodepool.HashAnswer(response, err), attester: attester}
		if failure := cairnv1.ConvertError(err); failure.Is(ErrNotFound) || failure.Is(ErrUnknownChain) || failure.Is(ErrInvalidRequest) {
			answer.denial, err = endpoint.WrapError(cairnv1.NewError(failure.Reason, "%v", failure)), nil
		} else if err == nil {
			_, err = c.verifyPosition(ctx, answer.response.GetPosition(), partition, uint64(options.MinBatchHeight))
		}
		return answer, err
	}
	return runRead(ctx, c, partition, options, func(ctx context.Context, options ReadOptions) (T, error) {
		if options.Validator != nil || options.AllowStale || c.newAttesterSet(partition).countRequired() == 0 {
			return readOneNode(ctx, c, partition, options, func(ctx context.Context, service cairnv1.CairnServiceClient, common *cairnv1.ReadOptions) (T, error) {
				return method(service, ctx, buildRequest(common))
			})
		}
		c.discoverMembers(ctx, partition)
		response, err := nodepool.RepeatUntilAgreement(options.MinBatchHeight, func(minimum BatchHeight, asksAll bool) (T, BatchHeight, error) {
			options.MinBatchHeight = minimum
			return collectAgreement(ctx, c, partition, asksAll, func(ctx context.Context, endpoint *nodepool.Endpoint) (stateAnswer[T], error) {
				return invoke(ctx, endpoint, options)
			})
		})
		if errors.Is(err, nodepool.ErrAnswersDiffer) {
			err = newProofError("%v on the state of partition %d: %v", errNoAgreement, partition, err)
		}
		return response, err
	})
}

// collectAgreement returns the answer that enough members give. If their answers differ,
// it returns nodepool.ErrAnswersDiffer and the highest of their positions.
func collectAgreement[T positionedResponse](ctx context.Context, c *Client, partition PartitionID, asksAll bool,
	invoke func(context.Context, *nodepool.Endpoint) (stateAnswer[T], error),
) (response T, highest BatchHeight, err error) {
	attesters, candidates := c.newAttesterSet(partition), c.pool.ListCandidates(partition)
	width := attesters.countRequired()
	if asksAll {
		width = len(candidates)
	}
	latest, counts, memberCount := map[Hash]stateAnswer[T]{}, map[Hash]int{}, 0
	err = newProofError("the answer is attested by fewer than %d committee members", attesters.countRequired())
	for each := range nodepool.CallKeys(ctx, candidates, width, nodepool.ReadHedgeDelay, invoke) {
		if each.Err != nil {
			err = each.Err
			break
		}
		answer := each.Value
		if answer.denial != nil && !c.isMember(answer.attester) {
			_, _ = c.SyncEpochs(ctx, 0) // No certificate has shown the current committee.
		}
		height := answer.response.GetPosition().GetBatchHeight()
		highest = max(highest, BatchHeight(height))
		if height >= latest[answer.content].response.GetPosition().GetBatchHeight() {
			latest[answer.content] = answer
		}
		if attesters.addAnswer(each.Key, answer.attester) {
			counts[answer.content]++
			memberCount++
		}
		requiredCount := attesters.countRequired()
		for content, agreed := range latest {
			if counts[content] >= requiredCount && (requiredCount > 0 || len(latest) == 1) {
				return agreed.response, highest, agreed.denial
			}
		}
		if memberCount >= c.LatestEpoch().Quorum() {
			break // The others may be paused.
		}
	}
	if len(latest) > 1 && memberCount >= attesters.countRequired() {
		err = nodepool.ErrAnswersDiffer
	}
	return response, highest, err
}
