package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

// streamBatch is a batch of protocol version 4, as far as FindCut reads it.
type streamBatch struct {
	protocol.OriginalBody
	timestamp      protocol.Timestamp
	sent, arrivals []protocol.Message
	acks           []protocol.StreamAck
}

func (b *streamBatch) ListSources(*protocol.Parameters) ([]protocol.Message, []protocol.StreamAck) {
	return b.arrivals, b.acks
}

func newStreamSource(partition protocol.PartitionID, batches []streamBatch) protocol.CutSource {
	return protocol.CutSource{
		LastHeight: protocol.BatchHeight(len(batches)), MayHaveContinued: true,
		ReadBatch: func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
			batch := &batches[height-1]
			header := protocol.Header{Partition: partition, Height: height, Timestamp: batch.timestamp}
			body := &protocol.Body{Blocks: []protocol.Block{{Chain: 1, Outgoing: batch.sent}}, Original: batch}
			return &protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: header}, Body: body}, nil
		},
	}
}

// Partition 1 has lost the batch 2 that the ack names, and has certified another one.
func TestFindCutDiscardsAnAckOfAReplacedBatch(t *testing.T) {
	network := protocoltest.NewCommittee(4, 2).Network
	var chains [2]protocol.ChainID
	for id := protocol.ChainID(1); id < 20; id++ {
		chains[network.PartitionOf(id)] = id
	}
	sent := []protocol.Message{{Sender: chains[0], Recipient: chains[1], Sequence: 1}, {Sender: chains[0], Recipient: chains[1], Sequence: 2}}
	source := []streamBatch{{timestamp: 1}, {timestamp: 10, sent: sent}, {timestamp: 30, acks: []protocol.StreamAck{{Partition: 1, Height: 2, Length: 2}}}}
	for name, test := range map[string]struct {
		second, third  []protocol.Message
		expectedHeight protocol.BatchHeight
	}{
		"the same messages": {sent, nil, 3},
		"no message":        {nil, nil, 2},
		"fewer messages":    {sent[:1], nil, 2},
		"in a later batch":  {nil, sent, 2},
	} {
		destination := []streamBatch{{timestamp: 1}, {timestamp: 20, arrivals: test.second}, {timestamp: 40, arrivals: test.third}}

		cut, err := protocol.FindCut(network, []protocol.CutSource{newStreamSource(0, source), newStreamSource(1, destination)})

		require.NoError(t, err, name)
		require.Equal(t, [2]protocol.BatchHeight{test.expectedHeight, 3}, [2]protocol.BatchHeight{cut.Headers[0].Height, cut.Headers[1].Height}, name)
	}
}

func TestFindCutFollowsStreams(t *testing.T) {
	network := protocoltest.NewCommittee(4, 2).Network
	var chains [2]protocol.ChainID
	for id := protocol.ChainID(1); id < 20; id++ {
		chains[network.PartitionOf(id)] = id
	}
	pay := func(amount protocol.Amount) []protocol.Message {
		return []protocol.Message{{Sender: chains[0], Recipient: chains[1], Sequence: 1, Amount: amount}}
	}
	destination := []streamBatch{{timestamp: 1}, {timestamp: 20, arrivals: pay(5)}, {timestamp: 40}}
	for name, test := range map[string]struct {
		source   []streamBatch
		expected [2]protocol.BatchHeight
	}{
		"nothing is lost": {[]streamBatch{{timestamp: 1}, {timestamp: 10, sent: pay(5)}}, [2]protocol.BatchHeight{2, 3}},
		"lost message":    {[]streamBatch{{timestamp: 1}}, [2]protocol.BatchHeight{1, 1}},
		"replaced message": {
			[]streamBatch{{timestamp: 1}, {timestamp: 15, sent: pay(6)}, {timestamp: 30}}, [2]protocol.BatchHeight{3, 1},
		},
		"lost ack": {
			[]streamBatch{{timestamp: 1}, {timestamp: 10, sent: pay(5)}, {timestamp: 50, acks: []protocol.StreamAck{{Partition: 1, Height: 4, Length: 1}}}},
			[2]protocol.BatchHeight{2, 3},
		},
	} {
		cut, err := protocol.FindCut(network, []protocol.CutSource{newStreamSource(0, test.source), newStreamSource(1, destination)})

		require.NoError(t, err, name)
		require.Equal(t, test.expected, [2]protocol.BatchHeight{cut.Headers[0].Height, cut.Headers[1].Height}, name)
	}
}

// Batch 2 of both partitions is pruned. Partition 1 uses a lost message in batch 5.
func TestFindCutReadsNoBatchBelowMinHeight(t *testing.T) {
	network := protocoltest.NewCommittee(4, 2).Network
	var chains [2]protocol.ChainID
	for id := protocol.ChainID(1); id < 20; id++ {
		chains[network.PartitionOf(id)] = id
	}
	lost := []protocol.Message{{Sender: chains[0], Recipient: chains[1], Sequence: 1}}
	sources := []protocol.CutSource{
		newStreamSource(0, []streamBatch{{timestamp: 1}, {timestamp: 2}, {timestamp: 3}}),
		newStreamSource(1, []streamBatch{{timestamp: 1}, {timestamp: 10}, {timestamp: 20}, {timestamp: 30}, {timestamp: 40, arrivals: lost}}),
	}
	for index := range sources {
		readBatch := sources[index].ReadBatch
		sources[index].ReadBatch = func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
			if height == 2 {
				return nil, protocol.ErrBatchPruned
			}
			return readBatch(height)
		}
	}
	for index := range sources {
		_, err := protocol.FindCut(network, sources)
		require.ErrorIs(t, err, protocol.ErrBatchPruned)
		sources[index].MinHeight = 3
	}

	cut, err := protocol.FindCut(network, sources)

	require.NoError(t, err)
	require.Equal(t, [2]protocol.BatchHeight{3, 4}, [2]protocol.BatchHeight{cut.Headers[0].Height, cut.Headers[1].Height})
}
