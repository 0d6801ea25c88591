package client

import (
	"context"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Without attestations, only the batches themselves show that a chain has no later block.

// checkLatestStates returns nil if the batches of source prove that each chain of page,
// which has passed verifyChainPage, has no later block up to the page's position.
func (c *Client) checkLatestStates(ctx context.Context, partition PartitionID, source *PublicKey, page *cairnv1.GetChainsResponse) error {
	certificate, err := c.verifyPosition(ctx, page.Position, partition, 0)
	if err != nil {
		return err
	}
	header := &certificate.Header
	after := header.Height
	for _, proven := range page.Chains {
		if !hasCertificateProof(proven.Proof) {
			return newProofError("state of chain %d has neither a proof nor attestations", proven.Chain.Id)
		}
		// The manifest covers the batches before ReplayFrom.
		after = min(after, max(BatchHeight(proven.Chain.BatchHeight)+1, header.ReplayFrom)-1)
	}
	if after == header.Height {
		return nil
	}
	return c.StreamBatches(ctx, partition, StreamOptions{After: after, Last: header.Height, Validator: source}, func(batch *CertifiedBatch) error {
		for _, proven := range page.Chains {
			index, found := protocol.FindChainBlock(batch.Body.Blocks, ChainID(proven.Chain.Id))
			if found && uint64(batch.Body.Blocks[index].Height) > proven.Chain.Height {
				return newProofError("chain %d was reported at height %d, but batch %d has a later block", proven.Chain.Id, proven.Chain.Height, batch.Certificate.Header.Height)
			}
		}
		return nil
	})
}
