package client

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetChain returns the state of chain id. The proof shows that the chain had this state at this height,
// and f+1 members attest that they know of no later one. Neither covers CheckpointHeight and OutboxMessages.
func (c *Client) GetChain(ctx context.Context, id ChainID, options ReadOptions) (*cairnv1.GetChainResponse, error) {
	page, err := c.readChains(ctx, c.network.PartitionOf(id), []ChainID{id}, options,
		func(ctx context.Context, endpoint *nodepool.Endpoint, common *cairnv1.ReadOptions) (*cairnv1.GetChainsResponse, PublicKey, error) {
			request := &cairnv1.GetChainRequest{Chain: uint64(id), MinHeight: uint64(options.MinHeight), Options: common}
			response, attester, err := callAttested(ctx, c, endpoint, request, cairnv1.CairnServiceClient.GetChain)
			if err != nil {
				return nil, attester, err
			}
			if height := response.Chain.GetHeight(); height < request.MinHeight {
				return nil, attester, newProofError("chain %d is at height %d, below the minimum %d", id, height, request.MinHeight)
			}
			proven := &cairnv1.ProvenChain{Chain: response.Chain, Proof: response.Proof}
			return &cairnv1.GetChainsResponse{Position: response.Position, Chains: []*cairnv1.ProvenChain{proven}}, attester, nil
		})
	if err != nil {
		return nil, err
	}
	return &cairnv1.GetChainResponse{Position: page.Position, Chain: page.Chains[0].Chain, Proof: page.Chains[0].Proof}, nil
}

// GetChains returns the states of ids, which must all be in partition, in their order
// and proven like that of GetChain. They may be from different batch heights.
func (c *Client) GetChains(ctx context.Context, partition PartitionID, ids []ChainID, options ReadOptions) ([]*cairnv1.Chain, error) {
	chains := make([]*cairnv1.Chain, 0, len(ids))
	for len(chains) < len(ids) {
		page, err := c.fetchChainPage(ctx, partition, ids[len(chains):min(len(chains)+cairnv1.MaxReadItems, len(ids))], options)
		if err != nil {
			return nil, err
		}
		for _, proven := range page.Chains {
			chains = append(chains, proven.Chain)
		}
	}
	return chains, nil
}

// fetchChainPage returns the chains of a prefix of ids that is not empty.
func (c *Client) fetchChainPage(ctx context.Context, partition PartitionID, ids []ChainID, options ReadOptions) (*cairnv1.GetChainsResponse, error) {
	requested := make([]uint64, len(ids))
	for index, id := range ids {
		requested[index] = uint64(id)
	}
	return c.readChains(ctx, partition, ids, options,
		func(ctx context.Context, endpoint *nodepool.Endpoint, common *cairnv1.ReadOptions) (*cairnv1.GetChainsResponse, PublicKey, error) {
			request := &cairnv1.GetChainsRequest{Partition: uint32(partition), Chains: requested, Options: common}
			return callAttested(ctx, c, endpoint, request, cairnv1.CairnServiceClient.GetChains)
		})
}

// hasCertificateProof reports false for a checkpoint block without the manifest pages, which
// a node withholds from a caller that may not read the neighbouring chains.
func hasCertificateProof(proof *cairnv1.ChainProof) bool {
	return len(proof.GetBlockProof())+len(proof.GetManifestProof()) > 0
}

// verifyChainPage checks that page holds the states of a prefix of ids. isAttested
// reports that the caller uses attestations for the states without hasCertificateProof.
func (c *Client) verifyChainPage(ctx context.Context, partition PartitionID, ids []ChainID, options ReadOptions, page *cairnv1.GetChainsResponse, isAttested bool) error {
	if count := len(page.Chains); count == 0 || count > len(ids) {
		return newProofError("node returned %d chains, expected 1 to %d", count, len(ids))
	}
	if c.config.TrustNodes {
		return nil
	}
	certificate, err := c.verifyPosition(ctx, page.Position, partition, uint64(options.MinBatchHeight))
	if err != nil {
		return err
	}
	for index, proven := range page.Chains {
		if !isAttested && !hasCertificateProof(proven.Proof) {
			return newProofError("state of chain %d has no proof: reading it from a single node needs a credential for all chains", ids[index])
		}
		if err := c.verifyChain(ctx, ids[index], proven, certificate); err != nil {
			return newProofError("state of chain %d: %v", ids[index], err)
		}
	}
	return nil
}

func (c *Client) verifyChain(ctx context.Context, id ChainID, response *cairnv1.ProvenChain, certificate *protocol.Certificate) error {
	reported := response.Chain
	block, err := c.verifyLatestBlock(ctx, id, response, certificate)
	if err != nil {
		return err
	}
	state, stateHash, err := decodeState(id, response.Proof.GetState(), &certificate.Header)
	if err != nil {
		return err
	}
	proven := apiconv.DescribeAccountAt(&certificate.Header, id, state, stateHash)
	proven.Height, proven.BlockHash, proven.BatchHeight = uint64(block.height), block.hash.String(), uint64(block.batchHeight)
	proven.CheckpointHeight, proven.OutboxMessages = reported.GetCheckpointHeight(), reported.GetOutboxMessages()
	normalizeReport(reported, proven)
	if stateHash != block.stateHash || !proto.Equal(proven, reported) {
		return fmt.Errorf("it differs from the certified block at height %d", block.height)
	}
	return nil
}

// normalizeReport gives the report of a node of another release the fields of this one.
func normalizeReport(reported, proven *cairnv1.Chain) {
	if reported == nil {
		return
	}
	reported.ProtoReflect().SetUnknown(nil)
	if reported.Quota != nil {
		reported.Quota.ProtoReflect().SetUnknown(nil)
	} else { // The node knows only protocol version 1.
		reported.Quota, reported.SubscriptionPolicy, reported.ApprovedSubscribers = proven.Quota, proven.SubscriptionPolicy, proven.ApprovedSubscribers
	}
}

// verifyLatestBlock returns the block of a ChainProof, which is certified if hasCertificateProof.
func (c *Client) verifyLatestBlock(ctx context.Context, id ChainID, response *cairnv1.ProvenChain, certificate *protocol.Certificate,
) (latestBlock, error) {
	encoded, batchHeight := response.Proof.GetBlockProof(), BatchHeight(response.Chain.GetBatchHeight())
	switch {
	case len(encoded) == 0 && certificate.Header.HasVersion(protocol.Version4):
		return verifyCheckpointLeaf(id, response.Proof, certificate.Header.ManifestRoot)
	case len(encoded) == 0:
		return verifyCheckpointBlock(id, response.Proof, certificate.Header.ManifestRoot, batchHeight)
	case batchHeight < certificate.Header.ReplayFrom:
		return latestBlock{}, fmt.Errorf("a checkpoint has followed the block in batch %d", batchHeight)
	}
	proof, err := c.decodeBlockProof(ctx, encoded, id, batchHeight)
	if err != nil {
		return latestBlock{}, err
	}
	return describeLatestBlock(proof.Block, batchHeight), nil
}
