package client

import (
	"context"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// CheckpointChain returns once a certified checkpoint covers the current state of chain id.
func (c *Client) CheckpointChain(ctx context.Context, id ChainID) (*cairnv1.CheckpointChainResponse, error) {
	return nodepool.Call(ctx, c.pool.ListCandidates(c.network.PartitionOf(id)), nodepool.WaitHedgeDelay,
		func(ctx context.Context, endpoint *nodepool.Endpoint) (*cairnv1.CheckpointChainResponse, error) {
			return endpoint.Service.CheckpointChain(ctx, &cairnv1.CheckpointChainRequest{Chain: uint64(id), Routing: endpoint.SelectRouting()})
		})
}

// CheckpointPartition is CheckpointChain for every chain of partition.
func (c *Client) CheckpointPartition(ctx context.Context, partition PartitionID) (*cairnv1.CheckpointPartitionResponse, error) {
	return nodepool.Call(ctx, c.pool.ListCandidates(partition), nodepool.WaitHedgeDelay,
		func(ctx context.Context, endpoint *nodepool.Endpoint) (*cairnv1.CheckpointPartitionResponse, error) {
			return endpoint.Service.CheckpointPartition(ctx,
				&cairnv1.CheckpointPartitionRequest{Partition: uint32(partition), Routing: endpoint.SelectRouting()})
		})
}
