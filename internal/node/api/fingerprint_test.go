package api

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/protocol"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
)

func TestFingerprintRingListsRetainedBatchesFromSendTime(t *testing.T) {
	const last = fingerprintBatchCount + 10
	message := protocol.Message{Sender: 1, Recipient: 2, Sequence: 3}
	var ring fingerprintRing
	for height := protocol.BatchHeight(1); height <= last; height++ {
		body := &protocol.Body{}
		if slices.Contains([]protocol.BatchHeight{10, 11, 500, last}, height) {
			body.Blocks = []protocol.Block{{Consumed: []protocol.Message{message}}}
		}
		header := protocol.Header{Height: height, Timestamp: protocol.Timestamp(height)}
		ring.addBatch(v3.WrapBatch(&protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: header}, Body: body}))
	}
	listCandidates := func(sentAt protocol.Timestamp, last protocol.BatchHeight) []protocol.BatchHeight {
		return slices.Collect(ring.iterateCandidates(receipt.PendingHop{Hop: receipt.GetHop(&message), SentAt: sentAt}, last))
	}
	require.Equal(t, []protocol.BatchHeight{11, 500, last}, listCandidates(0, last))
	require.Empty(t, listCandidates(11, last), "the ring cannot tell whether an earlier batch has the same timestamp")
	require.Equal(t, []protocol.BatchHeight{500, last}, listCandidates(12, last))
	require.Equal(t, []protocol.BatchHeight{500}, listCandidates(500, last-1))
	require.Empty(t, listCandidates(501, last-1))
}
