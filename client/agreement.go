package client

import (
	"context"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// A proof shows that something happened, but not that nothing happened since. For that the client
// needs the attestations of f+1 members, and so of an honest one. See docs/reference/api.md#go-client.

func (c *Client) isMember(key PublicKey) bool {
	_, found := c.LatestEpoch().FindMember(key)
	return found
}

// countRequiredAttestations returns f+1, or fewer if the caller has limited the client to fewer members.
func (c *Client) countRequiredAttestations() int {
	count := c.LatestEpoch().FaultLimit() + 1
	switch {
	case c.config.TrustNodes:
		return 0
	case !c.config.DisableDiscovery:
		return count
	}
	configured := map[PublicKey]bool{}
	for _, node := range c.config.Nodes {
		if c.isMember(node.Key) {
			configured[node.Key] = true
		}
	}
	return min(count, len(configured))
}

// discoverMembers runs discovery now if the client knows too few members of partition to tolerate f faulty ones.
func (c *Client) discoverMembers(ctx context.Context, partition PartitionID) {
	if c.config.DisableDiscovery || c.config.TrustNodes || len(c.pool.ListCandidates(partition)) >= c.LatestEpoch().Quorum() {
		return
	}
	// After a failure, the known nodes may still suffice.
	_, _ = shareFetch(ctx, c, "nodes", func(ctx context.Context) (struct{}, error) { return struct{}{}, c.DiscoverNodes(ctx) })
}

// callAttested is nodepool.CallAttested, except that a client which trusts the nodes asks for no attestation.
func callAttested[Request, Response any](ctx context.Context, c *Client, endpoint *nodepool.Endpoint, request *Request,
	method func(cairnv1.CairnServiceClient, context.Context, *Request) (*Response, error),
) (response *Response, isAuthentic bool, err error) {
	if c.config.TrustNodes {
		response, err = method(endpoint.Service, ctx, request)
		return response, true, err
	}
	return nodepool.CallAttested(ctx, c.network.ID, endpoint, request, method)
}

// chainAnswer is one node's answer to a chainQuery.
type chainAnswer struct {
	// page is nil if the node has reported unknownChain.
	page         *cairnv1.GetChainsResponse
	unknownChain error
	// attester is the key that has signed the answer, or zero.
	attester PublicKey
}

// chainQuery asks one node for the states of chains, and reports whether the node's key has attested the answer.
type chainQuery func(context.Context, *nodepool.Endpoint, *cairnv1.ReadOptions) (*cairnv1.GetChainsResponse, bool, error)

// readChains returns the states of a prefix of ids that is not empty.
func (c *Client) readChains(ctx context.Context, partition PartitionID, ids []ChainID, options ReadOptions, query chainQuery,
) (*cairnv1.GetChainsResponse, error) {
	return runRead(c, partition, options, func(options ReadOptions) (*cairnv1.GetChainsResponse, error) {
		requiredCount := c.countRequiredAttestations()
		if options.Validator != nil || options.AllowStale {
			requiredCount = 0
		} else {
			c.discoverMembers(ctx, partition)
		}
		invoke := func(ctx context.Context, endpoint *nodepool.Endpoint) (answer chainAnswer, err error) {
			page, isAuthentic, err := query(ctx, endpoint, c.buildReadOptions(endpoint, options))
			if isAuthentic {
				answer.attester = endpoint.Key
			}
			if cairnv1.ConvertError(err).Is(ErrUnknownChain) {
				answer.unknownChain = endpoint.WrapError(err)
				return answer, nil
			}
			if err == nil {
				err = c.verifyChainPage(ctx, partition, ids, options, page, requiredCount > 0)
			}
			answer.page = page
			return answer, err
		}
		var answers []chainAnswer
		for answer := range nodepool.CallKeys(ctx, c.listCandidates(partition, options.Validator), max(requiredCount, 1), nodepool.ReadHedgeDelay, invoke) {
			if answer.Err != nil {
				return nil, answer.Err
			}
			if requiredCount == 0 {
				return answer.Value.page, answer.Value.unknownChain
			}
			if answer.Value.page == nil && !c.isMember(answer.Key) {
				_, _ = c.SyncEpochs(ctx, 0) // No certificate has shown the current committee.
			}
			answers = append(answers, answer.Value)
			if page, err := c.mergeChainAnswers(answers); page != nil || err != nil {
				return page, err
			}
		}
		return nil, newProofError("the state of chain %d is attested by fewer than %d committee members", ids[0], requiredCount)
	})
}

// isAttested reports whether enough members have attested an answer that matches.
func (c *Client) isAttested(answers []chainAnswer, matches func(chainAnswer) bool) bool {
	count := 0
	for _, answer := range answers {
		if c.isMember(answer.attester) && matches(answer) {
			count++
		}
	}
	return count >= max(c.countRequiredAttestations(), 1)
}

// mergeChainAnswers returns what answers establish. Both results are nil if they do not suffice.
func (c *Client) mergeChainAnswers(answers []chainAnswer) (merged *cairnv1.GetChainsResponse, unknownChain error) {
	var position *cairnv1.Position
	for _, answer := range answers {
		if answer.page != nil && answer.page.Position.BatchHeight >= position.GetBatchHeight() {
			position = answer.page.Position
		}
	}
	var chains []*cairnv1.ProvenChain
	for latest := c.selectLatestState(answers, 0); latest != nil; latest = c.selectLatestState(answers, len(chains)) {
		chains = append(chains, latest)
	}
	isUnknown := func(answer chainAnswer) bool { return answer.page == nil }
	if len(chains) > 0 {
		merged = &cairnv1.GetChainsResponse{Position: position, Chains: chains}
	} else if c.isAttested(answers, isUnknown) {
		unknownChain = answers[slices.IndexFunc(answers, isUnknown)].unknownChain
	}
	return merged, unknownChain
}

// selectLatestState returns the highest state at index that is true, because it has a proof or enough
// attestations, and current, because enough members know of no later one. It returns nil if there is none.
func (c *Client) selectLatestState(answers []chainAnswer, index int) (latest *cairnv1.ProvenChain) {
	getState := func(answer chainAnswer) *cairnv1.ProvenChain {
		if chains := answer.page.GetChains(); index < len(chains) {
			return chains[index]
		}
		return nil
	}
	for _, answer := range answers {
		state := getState(answer)
		if state == nil || latest != nil && state.Chain.Height <= latest.Chain.Height {
			continue
		}
		isSame := func(other chainAnswer) bool {
			described := getState(other).GetChain()
			return described.GetBlockHash() == state.Chain.BlockHash && described.GetBatchHeight() == state.Chain.BatchHeight
		}
		isNotLater := func(other chainAnswer) bool {
			return getState(other) != nil && getState(other).Chain.Height <= state.Chain.Height
		}
		if c.isAttested(answers, isNotLater) && (hasCertificateProof(state.Proof) || c.isAttested(answers, isSame)) {
			latest = state
		}
	}
	return latest
}
