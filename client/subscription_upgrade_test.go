package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestSubscriptionIsConfirmedAcrossTheUpgradeToVersion4(t *testing.T) {
	require.True(t, hasConsumed(&cairnv1.ChannelState{HasStreams: true}, &cairnv1.ChannelState{Sent: 9}))
	require.False(t, hasConsumed(&cairnv1.ChannelState{Received: 9}, &cairnv1.ChannelState{HasStreams: true, Sent: 1}))
	require.False(t, hasConsumed(&cairnv1.ChannelState{HasStreams: true}, &cairnv1.ChannelState{HasStreams: true, Sent: 1}))
}
