package client

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetChain returns the state of chain id. The proof shows that the chain had this
// state at this height. It does not cover CheckpointHeight and OutboxMessages.
func (c *Client) GetChain(ctx context.Context, id ChainID, options ReadOptions) (*cairnv1.GetChainResponse, error) {
	return readState(ctx, c, c.network.PartitionOf(id), options,
		func(ctx context.Context, service cairnv1.CairnServiceClient, common *cairnv1.ReadOptions) (*cairnv1.GetChainResponse, error) {
			return service.GetChain(ctx, &cairnv1.GetChainRequest{Chain: uint64(id), MinHeight: uint64(options.MinHeight), Options: common})
		},
		func(ctx context.Context, response *cairnv1.GetChainResponse, certificate *protocol.Certificate) error {
			if err := c.verifyChains(ctx, []ChainID{id}, []*cairnv1.ProvenChain{{Chain: response.Chain, Proof: response.Proof}}, certificate); err != nil {
				return err
			}
			if response.Chain.Height < uint64(options.MinHeight) {
				return newProofError("chain %d is at height %d, below the minimum %d", id, response.Chain.Height, options.MinHeight)
			}
			return nil
		})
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
	return readState(ctx, c, partition, options,
		func(ctx context.Context, service cairnv1.CairnServiceClient, common *cairnv1.ReadOptions) (*cairnv1.GetChainsResponse, error) {
			response, err := service.GetChains(ctx, &cairnv1.GetChainsRequest{Partition: uint32(partition), Chains: requested, Options: common})
			if count := len(response.GetChains()); err == nil && (count == 0 || count > len(ids)) {
				return nil, newProofError("node returned %d chains, expected 1 to %d", count, len(ids))
			}
			return response, err
		},
		func(ctx context.Context, response *cairnv1.GetChainsResponse, certificate *protocol.Certificate) error {
			return c.verifyChains(ctx, ids, response.Chains, certificate)
		})
}

// verifyChains checks that chains are the states of a prefix of ids.
func (c *Client) verifyChains(ctx context.Context, ids []ChainID, chains []*cairnv1.ProvenChain, certificate *protocol.Certificate) error {
	for index, proven := range chains {
		if err := c.verifyChain(ctx, ids[index], proven, certificate); err != nil {
			return newProofError("state of chain %d: %v", ids[index], err)
		}
	}
	return nil
}

func (c *Client) verifyChain(ctx context.Context, id ChainID, response *cairnv1.ProvenChain, certificate *protocol.Certificate) error {
	reported := response.Chain
	block, batchHeight, err := c.verifyLatestBlock(ctx, id, response, certificate)
	if err != nil {
		return err
	}
	state, stateHash, err := chain.DecodeState(id, response.Proof.GetState())
	if err != nil {
		return err
	}
	proven := apiconv.DescribeState(id, state, stateHash)
	proven.Height, proven.BlockHash, proven.BatchHeight = uint64(block.Height), block.ComputeHash().String(), uint64(batchHeight)
	proven.CheckpointHeight, proven.OutboxMessages = reported.GetCheckpointHeight(), reported.GetOutboxMessages()
	if stateHash != block.StateHash || !proto.Equal(proven, reported) {
		return fmt.Errorf("it differs from the certified block at height %d", block.Height)
	}
	return nil
}

// verifyLatestBlock returns the block that a ChainProof certifies, and its batch height.
func (c *Client) verifyLatestBlock(ctx context.Context, id ChainID, response *cairnv1.ProvenChain, certificate *protocol.Certificate,
) (*protocol.Block, BatchHeight, error) {
	if encoded := response.Proof.GetBlockProof(); len(encoded) > 0 {
		batchHeight := BatchHeight(response.Chain.GetBatchHeight())
		if batchHeight < certificate.Header.ReplayFrom {
			return nil, 0, fmt.Errorf("a checkpoint has followed the block in batch %d", batchHeight)
		}
		proof, err := c.decodeBlockProof(ctx, encoded, id, batchHeight)
		if err != nil {
			return nil, 0, err
		}
		return proof.Block, batchHeight, nil
	}
	block, err := codec.Decode[protocol.Block](response.Proof.GetCheckpointBlock())
	if err != nil {
		return nil, 0, err
	}
	pages, err := codec.Decode[merkle.MapProof](response.Proof.GetManifestProof())
	if err != nil {
		return nil, 0, err
	}
	entry, err := protocol.VerifyManifestProof(*pages, certificate.Header.ManifestRoot, id)
	if err != nil {
		return nil, 0, err
	}
	if entry.BlockHash != block.ComputeHash() {
		return nil, 0, errors.New("the manifest lists another checkpoint block")
	}
	return block, entry.BatchHeight, nil
}
