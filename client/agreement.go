package client

import (
	"context"
	"maps"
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

// attesterSet tracks the members that have answered one read, and how many must.
type attesterSet struct {
	client   *Client
	answered map[PublicKey]bool
	// unidentifiedCount is the number of addresses without a key that have not answered. Each may be another member's.
	unidentifiedCount int
	// silentArchives holds the archives that have not answered, if the caller has configured no other kind of node.
	silentArchives map[PublicKey]bool
}

func (c *Client) newAttesterSet(partition PartitionID) *attesterSet {
	set := &attesterSet{client: c, answered: map[PublicKey]bool{}, silentArchives: map[PublicKey]bool{}}
	if !c.config.DisableDiscovery {
		return set
	}
	set.unidentifiedCount = len(c.listCandidates(partition, &PublicKey{}))
	if candidates := c.pool.ListCandidates(partition); !slices.ContainsFunc(candidates, func(e *nodepool.Endpoint) bool { return !e.Archive || e.Key.IsZero() }) {
		for _, archive := range candidates {
			set.silentArchives[archive.Key] = true
		}
	}
	return set
}

// addAnswer records an answer of the node with nodeKey, and reports whether attester is a member that has not answered before.
func (s *attesterSet) addAnswer(nodeKey, attester PublicKey) bool {
	if nodeKey.IsZero() {
		s.unidentifiedCount--
	}
	delete(s.silentArchives, attester)
	if s.answered[attester] || !s.client.isMember(attester) {
		return false
	}
	s.answered[attester] = true
	return true
}

// countRequired returns f+1, or fewer if the caller has limited the client to fewer nodes.
// A validator that leaves the committee does not lower the result: the caller has not chosen to trust the others alone.
func (s *attesterSet) countRequired() int {
	c := s.client
	count := c.LatestEpoch().FaultLimit() + 1
	switch {
	case c.config.TrustNodes:
		return 0
	case !c.config.DisableDiscovery:
		return count
	}
	validators := maps.Clone(s.answered)
	for _, node := range c.config.Nodes {
		if !node.Key.IsZero() && !node.Archive {
			validators[node.Key] = true
		}
	}
	return min(count, len(validators)+s.unidentifiedCount+len(s.silentArchives))
}

// discoverMembers runs discovery now if the client knows too few members of partition to tolerate f faulty ones.
func (c *Client) discoverMembers(ctx context.Context, partition PartitionID) {
	if c.config.DisableDiscovery || c.config.TrustNodes || len(c.pool.ListCandidates(partition)) >= c.LatestEpoch().Quorum() {
		return
	}
	// After a failure, the known nodes may still suffice.
	_, _ = shareFetch(ctx, c, "nodes", func(ctx context.Context) (struct{}, error) { return struct{}{}, c.DiscoverNodes(ctx) })
}

// callAttested returns the answer of endpoint and the key that has signed it, or zero. That is the key of
// endpoint or, if it has none, a member's. A client that trusts the nodes asks for no attestation.
func callAttested[Request, Response any](ctx context.Context, c *Client, endpoint *nodepool.Endpoint, request *Request,
	method func(cairnv1.CairnServiceClient, context.Context, *Request) (*Response, error),
) (response *Response, attester PublicKey, err error) {
	if c.config.TrustNodes {
		response, err = method(endpoint.Service, ctx, request)
		return response, endpoint.Key, err
	}
	response, attestation, err := nodepool.CallAttested(ctx, c.network.ID, endpoint, request, method)
	return response, c.findAttester(ctx, endpoint, attestation, err), err
}

// findAttester returns the attester of callAttested for a call that has ended with err.
func (c *Client) findAttester(ctx context.Context, endpoint *nodepool.Endpoint, attestation nodepool.Attestation, err error) PublicKey {
	switch {
	case endpoint.Key.IsZero() && !cairnv1.ConvertError(err).GetRetryable():
		return c.identifyAttester(ctx, attestation)
	case attestation.IsSignedBy(endpoint.Key):
		return endpoint.Key
	default:
		return PublicKey{}
	}
}

// isConfigured reports whether the caller has configured the addresses of key. Discovery, which is not authenticated, adds none to them.
func (c *Client) isConfigured(key PublicKey) bool {
	return slices.ContainsFunc(c.config.Nodes, func(node Node) bool { return node.Key == key })
}

func (c *Client) identifyAttester(ctx context.Context, attestation nodepool.Attestation) PublicKey {
	for committee := c.LatestEpoch(); ; {
		for _, member := range committee.Members {
			if attestation.IsSignedBy(member.Key) {
				return member.Key
			}
		}
		latest, err := c.SyncEpochs(ctx, 0)
		if err != nil || latest.Epoch == committee.Epoch {
			return PublicKey{}
		}
		committee = latest
	}
}

// chainAnswer is one node's answer to a chainQuery.
type chainAnswer struct {
	// page is nil if the node has reported unknownChain.
	page         *cairnv1.GetChainsResponse
	unknownChain error
	// attester is the key that has signed the answer, or zero.
	attester PublicKey
	// isCounted reports that this is the first answer of a member.
	isCounted bool
}

// chainQuery asks one node for the states of chains, and returns them with the attester of callAttested.
type chainQuery func(context.Context, *nodepool.Endpoint, *cairnv1.ReadOptions) (*cairnv1.GetChainsResponse, PublicKey, error)

// readChains returns the states of a prefix of ids that is not empty.
func (c *Client) readChains(ctx context.Context, partition PartitionID, ids []ChainID, options ReadOptions, query chainQuery,
) (*cairnv1.GetChainsResponse, error) {
	return runRead(ctx, c, partition, options, func(ctx context.Context, options ReadOptions) (*cairnv1.GetChainsResponse, error) {
		attesters := c.newAttesterSet(partition)
		requiredCount := attesters.countRequired()
		if options.Validator != nil || options.AllowStale {
			requiredCount = 0
		} else {
			c.discoverMembers(ctx, partition)
		}
		invoke := func(ctx context.Context, endpoint *nodepool.Endpoint) (answer chainAnswer, err error) {
			page, attester, err := query(ctx, endpoint, c.buildReadOptions(endpoint, options))
			answer.attester = attester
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
			if answer.Value.page == nil && !c.isMember(answer.Value.attester) {
				_, _ = c.SyncEpochs(ctx, 0) // No certificate has shown the current committee.
			}
			answer.Value.isCounted = attesters.addAnswer(answer.Key, answer.Value.attester)
			answers = append(answers, answer.Value)
			if page, err := c.mergeChainAnswers(answers, attesters.countRequired()); page != nil || err != nil {
				return page, err
			}
		}
		return nil, newProofError("the state of chain %d is attested by fewer than %d members of the current committee", ids[0], attesters.countRequired())
	})
}

// countAttesters returns the number of members that have attested an answer that matches.
func (c *Client) countAttesters(answers []chainAnswer, matches func(chainAnswer) bool) (count int) {
	for _, answer := range answers {
		if answer.isCounted && c.isMember(answer.attester) && matches(answer) {
			count++
		}
	}
	return count
}

// mergeChainAnswers returns what answers establish. Both results are nil if they do not suffice.
func (c *Client) mergeChainAnswers(answers []chainAnswer, requiredCount int) (merged *cairnv1.GetChainsResponse, unknownChain error) {
	var position *cairnv1.Position
	for _, answer := range answers {
		if answer.page != nil && answer.page.Position.BatchHeight >= position.GetBatchHeight() {
			position = answer.page.Position
		}
	}
	var chains []*cairnv1.ProvenChain
	for latest := c.selectLatestState(answers, 0, requiredCount); latest != nil; latest = c.selectLatestState(answers, len(chains), requiredCount) {
		chains = append(chains, latest)
	}
	isUnknown := func(answer chainAnswer) bool { return answer.page == nil }
	if len(chains) > 0 {
		merged = &cairnv1.GetChainsResponse{Position: position, Chains: chains}
	} else if slices.ContainsFunc(answers, isUnknown) && c.countAttesters(answers, isUnknown) >= requiredCount {
		unknownChain = answers[slices.IndexFunc(answers, isUnknown)].unknownChain
	}
	return merged, unknownChain
}

// selectLatestState returns the highest state at index that is true, because it has a proof or enough
// attestations, and current, because enough members know of no later one. It returns nil if there is none.
func (c *Client) selectLatestState(answers []chainAnswer, index, requiredCount int) (latest *cairnv1.ProvenChain) {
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
		if c.countAttesters(answers, isNotLater) >= requiredCount && (hasCertificateProof(state.Proof) || c.countAttesters(answers, isSame) >= max(requiredCount, 1)) {
			latest = state
		}
	}
	return latest
}
