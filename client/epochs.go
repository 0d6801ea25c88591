package client

import (
	"context"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// SyncEpochs verifies the committee changes that a node knows, and returns the
// latest committee. If minimum is positive, it tries nodes until one proves that epoch.
func (c *Client) SyncEpochs(ctx context.Context, minimum uint64) (*EpochRecord, error) {
	return callAnyNode(ctx, c, func(ctx context.Context, endpoint *nodepool.Endpoint) (*EpochRecord, error) {
		for {
			latest := c.verifier.LatestEpoch()
			response, err := endpoint.Service.ListEpochChanges(ctx, &cairnv1.ListEpochChangesRequest{AfterEpoch: uint64(latest.Epoch)})
			if err != nil {
				return nil, err
			}
			if c.undoEpochChanges(response.ResumeStatements) {
				continue
			}
			for _, described := range response.Changes {
				change, err := codec.Decode[protocol.EpochChange](described.Proof)
				if err == nil {
					err = c.verifier.AddEpochChange(change)
				}
				if err != nil {
					return nil, newProofError("committee change after epoch %d: %v", c.verifier.LatestEpoch().Epoch, err)
				}
			}
			if c.verifier.LatestEpoch().Epoch > latest.Epoch {
				continue
			}
			if uint64(latest.Epoch) < minimum {
				return nil, newProofError("no committee change proves epoch %d; the latest is %d", minimum, latest.Epoch)
			}
			return latest, nil
		}
	})
}

// undoEpochChanges reports whether one of encodedStatements discards a committee change that the client knows.
// The client then forgets that change and the batches that were discarded with it.
func (c *Client) undoEpochChanges(encodedStatements [][]byte) bool {
	for _, encoded := range encodedStatements {
		statement, err := codec.Decode[protocol.ResumeStatement](encoded)
		if err != nil || !c.verifier.UndoEpochChanges(statement) {
			continue
		}
		for partition := range c.heights {
			if last, found := statement.FindBatch(PartitionID(partition)); found {
				c.heights[partition].Store(min(c.heights[partition].Load(), uint64(last.Height)))
				c.surveys[partition].height.Store(0)
				c.resultCaches[partition].clearEntries()
			}
		}
		return true
	}
	return false
}

// refreshEpochs reports whether the latest committee differs from previous, after asking a node unless it has just done so.
func (c *Client) refreshEpochs(ctx context.Context, previous *EpochRecord) bool {
	if c.LatestEpoch() == previous && previous != c.verifier.GetTrustRoot() && time.Since(time.Unix(0, c.epochsRefreshedAt.Load())) >= minDiscoveryInterval {
		_, _ = shareFetch(ctx, c, "epochs", func(ctx context.Context) (*EpochRecord, error) { // After a failure, the known committee stays.
			defer func() { c.epochsRefreshedAt.Store(time.Now().UnixNano()) }()
			ctx, cancel := context.WithTimeout(ctx, epochRefreshTimeout)
			defer cancel()
			return c.SyncEpochs(ctx, 0)
		})
	}
	return c.LatestEpoch() != previous
}

// verifyWithEpochs runs verify, after fetching committee changes
// if certificate is from an epoch that the client has not seen.
func (c *Client) verifyWithEpochs(ctx context.Context, certificate *protocol.Certificate, verify func() error) error {
	if epoch := certificate.Header.Epoch; epoch > c.verifier.LatestEpoch().Epoch {
		_, err := shareFetch(ctx, c, fmt.Sprint("epoch ", epoch), func(ctx context.Context) (*EpochRecord, error) {
			return c.SyncEpochs(ctx, uint64(epoch))
		})
		if err != nil {
			return err
		}
	}
	if header := &certificate.Header; c.verifier.IsBeforeTrustRoot(header.Epoch) {
		return fmt.Errorf("%w: %w", errBeforeTrustRoot, newProofError("batch %d of partition %d: unknown epoch %d, before the trusted epoch %d; reading it needs an earlier trust root",
			header.Height, header.Partition, header.Epoch, c.verifier.GetTrustRoot().Epoch))
	}
	if err := verify(); err != nil {
		return newProofError("batch %d of partition %d: %v", certificate.Header.Height, certificate.Header.Partition, err)
	}
	return nil
}

// FindEpoch returns the record of epoch, if the client has verified it or has it as its trust root.
func (c *Client) FindEpoch(epoch uint64) (record *EpochRecord, found bool) {
	return c.verifier.FindEpoch(protocol.Epoch(epoch))
}
