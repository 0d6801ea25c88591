package client

import (
	"context"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// isKnownArchive reports whether the caller has configured the archive with key, or f+1 members attest
// that their nodes files list it. Discovery is not authenticated, so one node could invent archives.
func (c *Client) isKnownArchive(ctx context.Context, partition PartitionID, key PublicKey) bool {
	if _, isConfirmed := c.confirmedArchives.Load(key); isConfirmed || c.isConfigured(key) {
		return true
	}
	isConfirmed, _ := shareFetch(ctx, c, "archive "+key.String(), func(ctx context.Context) (bool, error) {
		return c.confirmArchive(ctx, partition, key), nil
	})
	if isConfirmed {
		c.confirmedArchives.Store(key, true)
	}
	return isConfirmed
}

func (c *Client) confirmArchive(ctx context.Context, partition PartitionID, key PublicKey) bool {
	type listing struct {
		attester   PublicKey
		hasArchive bool
	}
	fetchListing := func(ctx context.Context, endpoint *nodepool.Endpoint) (listing, error) {
		response, attester, err := callAttested(ctx, c, endpoint, &cairnv1.GetNetworkRequest{}, cairnv1.CairnServiceClient.GetNetwork)
		return listing{attester, slices.ContainsFunc(response.GetNodes(), func(described *cairnv1.Node) bool {
			node, err := apiconv.ParseNode(described)
			return err == nil && node.Archive && node.Key == key
		})}, err
	}
	_, _ = c.SyncEpochs(ctx, 0) // After a failure, the known members still count.
	committee, attesters := c.LatestEpoch(), c.newAttesterSet(partition)
	listedCount := 0
	for answer := range nodepool.CallKeys(ctx, c.pool.ListCandidates(partition), committee.FaultLimit()+1, nodepool.ReadHedgeDelay, fetchListing) {
		if answer.Err == nil && attesters.addAnswer(answer.Key, answer.Value.attester) && answer.Value.hasArchive {
			listedCount++
		}
		if listedCount > committee.FaultLimit() || len(attesters.answered)-listedCount >= committee.Quorum() {
			break
		}
	}
	return listedCount > committee.FaultLimit()
}
