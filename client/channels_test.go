package client

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// channelNode reports each chain's ID as its received count, and an error for stoppedChains.
type channelNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	stoppedChains []uint64
}

func (n *channelNode) GetChannels(_ context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	response := &cairnv1.GetChannelsResponse{Position: &cairnv1.Position{BatchHeight: 1}}
	for _, query := range request.Queries {
		state := &cairnv1.ChannelState{Received: query.Chain}
		if slices.Contains(n.stoppedChains, query.Chain) {
			state = &cairnv1.ChannelState{Error: cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_STOPPED, "scripted")}
		}
		response.States = append(response.States, state)
	}
	return response, nil
}

func TestQueryForAStoppedChainGoesToAnotherNode(t *testing.T) {
	config := newScriptedConfig(t, &channelNode{stoppedChains: []uint64{1, 2, 4}})
	addScriptedMember(t, &config, &channelNode{stoppedChains: []uint64{2, 3, 4}})
	addScriptedMember(t, &config, &channelNode{stoppedChains: []uint64{1, 3, 4}})
	queries := []*cairnv1.ChannelQuery{{Chain: 1}, {Chain: 2}, {Chain: 3}, {Chain: 4}}
	response, err := newTestClient(t, config).GetChannels(t.Context(), 0, queries, ReadOptions{})
	require.NoError(t, err)
	for index, state := range response.States[:3] {
		require.Nil(t, state.Error)
		require.Equal(t, queries[index].Chain, state.Received)
	}
	require.ErrorIs(t, response.States[3].Error, ErrStopped, "every node has stopped this chain")
}
