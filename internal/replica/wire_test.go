package replica

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
)

func addMessageSeeds(f *testing.F) {
	committee := protocoltest.NewCommittee(4, 1)
	_, change := committee.ProposeSuccessor()
	batch := committee.CertifyBatch(protocol.Header{Height: 3, ReplayFrom: 1}, &protocol.Body{})
	f.Add(encodeMessage(kindOperations, &forwardedOperations{[]protocol.Operation{{
		ID: protocol.ComposeOperationID(protocoltest.GenesisTime, [16]byte{}), Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: 1, Amount: 1}},
	}}}))
	for _, height := range []protocol.BatchHeight{0, 3, math.MaxUint64} {
		f.Add(encodeMessage(kindCheckpointRequest, &checkpointRequest{[]protocol.ChainID{1, 1, testChainCount, protocol.AdminChain}, height}))
		f.Add(encodeMessage(kindBatchRequest, &catchup.Request{From: height, MaxBytes: uint32(height)}))
		f.Add(encodeMessage(kindBatchResponse, &catchup.Response{From: height, Pruned: true}))
		f.Add(encodeMessage(kindBatchResponse, &catchup.Response{From: height, Batches: []catchup.Batch{{Certificate: codec.Encode(batch.Certificate), Body: batch.Summary.Encoded}}}))
		f.Add(encodeMessage(kindArchived, &archivedNotice{protocol.NewBatchRanges(1, height)}))
		f.Add(encodeMessage(kindRangeRequest, &rangeRequest{protocol.BatchRange{Last: height}}))
		f.Add(encodeMessage(kindRangeResponse, &rangeResponse{height, make([]catchup.Batch, 1)}))
	}
	f.Add(encodeMessage(kindEpochRequest, &epochRequest{^protocol.Epoch(0), ^protocol.PartitionID(0)}))
	f.Add(encodeMessage(kindEpochResponse, &epochResponse{[]protocol.EpochChange{*committee.CertifyChange(change, protocol.ResultApplied)}}))
	f.Add([]byte{})
}

func TestForwardedOperationsAreLimitedInBytesBeforeDecoding(t *testing.T) {
	write := protocol.Operation{Kind: protocol.OperationSetRecord, Value: make([]byte, protocol.MaxRecordValueBytes)}
	largestCount := (maxForwardedBytes + protocol.MaxOperationBytes) / write.EncodedSize()
	_, err := decodeMessage(encodeMessage(kindOperations, &forwardedOperations{slices.Repeat([]protocol.Operation{write}, largestCount)}))
	require.NoError(t, err)
	_, err = decodeMessage(encodeMessage(kindOperations, &forwardedOperations{slices.Repeat([]protocol.Operation{write}, largestCount+1)}))
	require.ErrorContains(t, err, "expected at most")
}

func FuzzDecodeMessage(f *testing.F) {
	addMessageSeeds(f)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if content, err := decodeMessage(payload); err == nil {
			require.Equal(t, payload, encodeMessage(messageKind(payload[0]), content))
		}
	})
}

// FuzzHandleMessage has one member send a payload to every node, none of which may stop.
func FuzzHandleMessage(f *testing.F) {
	addMessageSeeds(f)
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := launchCluster(t, nil)
		sender := c.nodes[0].self
		for _, n := range c.nodes {
			n.fetcher.SetHint(sender)
			n.fetcher.StartRequest(n.log.NextHeight(), true, c.Now())
			n.HandleMessage(sender, peer.LaneReplica, payload)
		}
		require.NoError(t, c.nodes[1].submitOperation(c.newTransfer(0, 1, 0)).Err)
		c.waitUntilReady()
	})
}
