package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

// tipSender delivers every message to recipient.
type tipSender struct {
	peer.Sender
	recipient    *colocatedTips
	handledCount int
}

func (s *tipSender) Send(to protocol.PublicKey, _ protocol.PartitionID, lane peer.Lane, payload []byte) {
	if s.recipient.handleMessage(to, lane, payload) {
		s.handledCount++
	}
}

func TestNodeLearnsEachTermOfItsOwnValidatorOnce(t *testing.T) {
	self := protocol.PublicKey{1}
	sender := &tipSender{recipient: newColocatedTips(self, nil)}
	tips := newColocatedTips(self, sender)
	newTip := func(height protocol.BatchHeight, leader protocol.MemberIndex, termStart protocol.Timestamp) *protocol.Header {
		return &protocol.Header{Partition: 3, Height: height, Leadership: protocol.Leadership{Leader: leader, TermStart: termStart}}
	}

	for _, tip := range []*protocol.Header{newTip(1, 5, 100), newTip(2, 5, 100), newTip(3, 7, 200)} {
		tips.sendTips([]*protocol.Header{tip}, []protocol.PartitionID{0})
	}
	require.False(t, sender.recipient.handleMessage(protocol.PublicKey{2}, peer.LaneReplica, replica.EncodeTipNotice(newTip(4, 9, 300))))

	require.Equal(t, 2, sender.handledCount)
	received := sender.recipient.appendTips(nil)
	require.Len(t, received, 1)
	require.EqualValues(t, 3, received[0].Partition)
	require.EqualValues(t, 7, received[0].Leadership.Leader)
}
