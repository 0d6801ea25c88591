package netstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestOldestUndeliveredMessageIsNotACreditedOne(t *testing.T) {
	for received, expectedID := range map[uint64]string{0: "fifth", 5: "sixth", 6: ""} {
		channel := &ChannelReport{entries: []*cairnv1.OutboxEntry{
			{Message: &cairnv1.Message{Sequence: 5, OperationId: "fifth"}}, {Message: &cairnv1.Message{Sequence: 6, OperationId: "sixth"}},
		}}
		channel.setReceived(received)
		require.Equal(t, expectedID, channel.UndeliveredID)
		require.Equal(t, max(received, 4)-4, channel.Consumed)
	}
}

func TestExplainChannel(t *testing.T) {
	const sender, recipient = 1, 2
	network := &protocol.Network{Parameters: protocol.Parameters{PartitionCount: 1}}
	for name, test := range map[string]struct {
		change        func(*Survey, *ChannelReport)
		expectedCause Cause
		expectedText  string
	}{
		"recent":                 {func(_ *Survey, c *ChannelReport) { c.OldestAgeMs = 10 }, CauseInTransit, "in transit"},
		"recipient stopped on f": {func(s *Survey, _ *ChannelReport) { stopChain(s, 0, recipient) }, CauseNotArriving, "peer links"},
		"recipient stopped on f+1": {
			func(s *Survey, _ *ChannelReport) { stopChain(s, 0, recipient); stopChain(s, 3, recipient) }, CauseChainUnavailable, "on node-3",
		},
		"ack cannot reach the sender": {
			func(s *Survey, c *ChannelReport) { stopChain(s, 0, sender); stopChain(s, 3, sender); c.Consumed = 1 }, CauseChainUnavailable, "only the ack",
		},
		"two are down": {func(s *Survey, _ *ChannelReport) { s.Nodes[1].Status, s.Nodes[2].Status = nil, nil }, CauseNoQuorum, "node-1, node-2"},
	} {
		t.Run(name, func(t *testing.T) {
			survey, channel := newHealthySurvey(4), &ChannelReport{Recipient: recipient, Messages: 1, OldestAgeMs: 60_000}
			test.change(survey, channel)
			cause, explanation := survey.explainChannel(network, sender, channel)
			require.Equal(t, test.expectedCause, cause)
			require.Contains(t, explanation, test.expectedText)
		})
	}
}
