package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// failedQueryTimeout bounds the search for nodes that can answer the queries which the first node could not.
const failedQueryTimeout = 3 * time.Second

// GetChannels answers queries about chains of partition. Only the position is verified. A query that the first node cannot
// answer, as for a chain that it has stopped, goes to the others, whose state is at or after that position.
func (c *Client) GetChannels(ctx context.Context, partition PartitionID, queries []*cairnv1.ChannelQuery, options ReadOptions,
) (*cairnv1.GetChannelsResponse, error) {
	response, err := readState(ctx, c, partition, options,
		func(ctx context.Context, service cairnv1.CairnServiceClient, common *cairnv1.ReadOptions) (*cairnv1.GetChannelsResponse, error) {
			return service.GetChannels(ctx, &cairnv1.GetChannelsRequest{Partition: uint32(partition), Queries: queries, Options: common})
		})
	if err == nil && options.Validator == nil && len(response.States) == len(queries) {
		options.AllowStale = false // The position could not report the staleness of a later answer.
		c.repeatFailedQueries(ctx, partition, queries, response.States, options)
	}
	return response, err
}

func hasRetryableError(state *cairnv1.ChannelState) bool { return state.GetError().GetRetryable() }

// repeatFailedQueries replaces the states with a retryable error by the answers of other nodes. It keeps those that no node can answer.
func (c *Client) repeatFailedQueries(ctx context.Context, partition PartitionID, queries []*cairnv1.ChannelQuery, states []*cairnv1.ChannelState, options ReadOptions) {
	ctx, cancel := context.WithTimeout(ctx, failedQueryTimeout)
	defer cancel()
	for slices.ContainsFunc(states, hasRetryableError) {
		var failedQueries []*cairnv1.ChannelQuery
		var failedIndexes []int
		for index, state := range states {
			if hasRetryableError(state) {
				failedQueries, failedIndexes = append(failedQueries, queries[index]), append(failedIndexes, index)
			}
		}
		response, err := readState(ctx, c, partition, options,
			func(ctx context.Context, service cairnv1.CairnServiceClient, common *cairnv1.ReadOptions) (*cairnv1.GetChannelsResponse, error) {
				response, err := service.GetChannels(ctx, &cairnv1.GetChannelsRequest{Partition: uint32(partition), Queries: failedQueries, Options: common})
				switch {
				case err != nil:
					return nil, err
				case len(response.States) != len(failedQueries):
					return nil, newProofError("node returned %d channel states, expected %d", len(response.States), len(failedQueries))
				case !slices.ContainsFunc(response.States, func(state *cairnv1.ChannelState) bool { return !hasRetryableError(state) }):
					return nil, fmt.Errorf("%w: %w", nodepool.ErrUnconfirmed, response.States[0].Error)
				}
				return response, nil
			})
		if err != nil {
			return
		}
		for position, index := range failedIndexes {
			states[index] = response.States[position]
		}
	}
}
