package partition_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestQueuePagesListEachMessageOnceOrFail(t *testing.T) {
	const payer, recipient, messageCount = 1, 2, 5
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 1, chainCount: 2})
	n.submitTransfer(payer, slices.Repeat([]protocol.Leg{{Recipient: recipient, Amount: 1}}, messageCount)...)
	n.runRound(nil)
	n.runRound(func(_ protocol.PartitionID, input *partition.Input) {
		input.Skip, input.Checkpoints = func(chain protocol.ChainID) bool { return chain == recipient }, []protocol.ChainID{payer}
	})
	r, stream := n.nodes[0][0], new(protocol.PartitionID(0))

	for _, destination := range []*protocol.PartitionID{stream, nil} {
		var sequences []protocol.Sequence
		var token []byte
		for range 3 {
			page, err := r.OpenQueuePage(destination, token, 2)()
			require.NoError(t, err)
			for _, message := range page.Messages {
				sequences = append(sequences, message.Sequence)
			}
			token = page.NextToken
		}
		require.Nil(t, token)
		require.Equal(t, []protocol.Sequence{1, 2, 3, 4, 5}, sequences)
		_, err := r.OpenQueuePage(destination, []byte{1, 2}, 2)()
		require.ErrorIs(t, err, engine.ErrInvalidPageToken)
	}

	_, err := n.copyReplica(r, restoreOptions{refused: []protocol.ChainID{payer}}).OpenQueuePage(stream, nil, 2)()
	require.ErrorIs(t, err, engine.ErrStreamGap)
}
