package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestDryRunAppliesTheLimitsOfARelay(t *testing.T) {
	query := &cairnv1.ChannelQuery{Chain: 1, Recipient: new(uint64(2))}
	for _, state := range []*cairnv1.ChannelState{{Backlog: 10_000}, {SubscriberBacklog: 10_000}, {OutboxMessages: 50_000}} {
		require.ErrorContains(t, checkRelayState(query, state, 20, 10_000), "backpressure: relay 1")
	}
	require.NoError(t, checkRelayState(query, &cairnv1.ChannelState{OutboxMessages: 50_000}, 1, 10_000))
	require.NoError(t, checkRelayState(query, &cairnv1.ChannelState{OutboxMessages: 50_000, RemovedSubscriberEvents: 40_000}, 20, 10_000))
}
