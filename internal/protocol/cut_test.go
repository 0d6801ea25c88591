package protocol_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

const cutPartitionCount = 3

// cutHistory is the batches of a network with one chain in each partition.
type cutHistory struct {
	network *protocol.Network
	batches [cutPartitionCount][]*protocol.CertifiedBatch
}

// generateCutHistory delays messages and acks at random. Timestamps repeat, and some steps exceed the operation TTL.
func generateCutHistory(network *protocol.Network, random *rand.Rand) *cutHistory {
	h := &cutHistory{network: network}
	var chains [cutPartitionCount]protocol.ChainID
	for id := protocol.ChainID(1); id < 100; id++ {
		chains[network.PartitionOf(id)] = id
	}
	var undelivered [cutPartitionCount][]protocol.Message
	var unacknowledged [cutPartitionCount][]protocol.Ack
	var sequences [cutPartitionCount][cutPartitionCount]protocol.Sequence
	now := protocoltest.GenesisTime
	for step := range 24 {
		id, target := random.IntN(cutPartitionCount), random.IntN(cutPartitionCount)
		now = now.Add(network.OperationTTL * time.Duration(random.IntN(2)) * 3 / 2)
		body := &protocol.Body{}
		if step < cutPartitionCount {
			id = step
		} else {
			messageCount, ackCount := random.IntN(len(undelivered[id])+1), random.IntN(len(unacknowledged[id])+1)
			block := protocol.Block{Chain: chains[id], Consumed: undelivered[id][:messageCount]}
			body.IncomingAcks, unacknowledged[id], undelivered[id] = unacknowledged[id][:ackCount], unacknowledged[id][ackCount:], undelivered[id][messageCount:]
			for _, message := range block.Consumed {
				sender := network.PartitionOf(message.Sender)
				unacknowledged[sender] = append(unacknowledged[sender], protocol.Ack{Sender: message.Sender, Recipient: message.Recipient, Sequence: message.Sequence})
			}
			sequences[id][target]++
			block.Outgoing = []protocol.Message{{
				Sender: chains[id], Recipient: chains[target], Sequence: sequences[id][target],
				OperationID: protocol.ComposeOperationID(now.Add(network.OperationTTL), [16]byte{}),
			}}
			undelivered[target], body.Blocks = append(undelivered[target], block.Outgoing...), []protocol.Block{block}
		}
		header := protocol.Header{Partition: protocol.PartitionID(id), Height: protocol.BatchHeight(len(h.batches[id]) + 1), Timestamp: now}
		h.batches[id] = append(h.batches[id], &protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: header}, Body: body})
	}
	return h
}

// isConsistent counts every channel from genesis.
func (h *cutHistory) isConsistent(heights [cutPartitionCount]int) bool {
	type channel [2]protocol.ChainID
	sent, received, acknowledged := map[channel]protocol.Sequence{}, map[channel]protocol.Sequence{}, map[channel]protocol.Sequence{}
	for id, height := range heights {
		for _, batch := range h.batches[id][:height] {
			for _, ack := range batch.Body.IncomingAcks {
				acknowledged[channel{ack.Sender, ack.Recipient}] = ack.Sequence
			}
			for _, block := range batch.Body.Blocks {
				sent[channel{block.Chain, block.Outgoing[0].Recipient}]++
				for _, message := range block.Consumed {
					received[channel{message.Sender, block.Chain}]++
				}
			}
		}
	}
	isConsistent := true
	for key, sequence := range received {
		isConsistent = isConsistent && sequence <= sent[key]
	}
	for key, sequence := range acknowledged {
		isConsistent = isConsistent && sequence <= received[key]
	}
	return isConsistent
}

func (h *cutHistory) listSources(ends [cutPartitionCount]int) (sources []protocol.CutSource) {
	for id, end := range ends {
		sources = append(sources, protocol.CutSource{LastHeight: protocol.BatchHeight(end), ReadBatch: func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
			return h.batches[id][:end][height-1], nil
		}})
	}
	return sources
}

func (h *cutHistory) findCutHeights(t *testing.T, ends [cutPartitionCount]int) (heights [cutPartitionCount]int) {
	cut, err := protocol.FindCut(h.network, h.listSources(ends))
	require.NoError(t, err)
	for id, header := range cut.Headers {
		heights[id] = int(header.Height)
		for _, lost := range h.batches[id][header.Height:] {
			require.GreaterOrEqual(t, lost.Certificate.Header.Timestamp, cut.CompleteBefore)
		}
	}
	return heights
}

func TestFindCutEqualsExhaustiveSearch(t *testing.T) {
	network, shortenedCount := protocoltest.NewCommittee(1, cutPartitionCount).Network, 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := generateCutHistory(network, random)
		var ends, expected [cutPartitionCount]int
		for id := range ends {
			ends[id] = max(1, len(h.batches[id])-random.IntN(5))
		}
		for index := range ends[0] * ends[1] * ends[2] {
			heights := [...]int{index%ends[0] + 1, index/ends[0]%ends[1] + 1, index/ends[0]/ends[1] + 1}
			if h.isConsistent(heights) {
				expected = [...]int{max(expected[0], heights[0]), max(expected[1], heights[1]), max(expected[2], heights[2])}
			}
		}
		require.Equal(t, expected, h.findCutHeights(t, ends), "seed %d", seed)
		require.Equal(t, expected, h.findCutHeights(t, expected), "a repetition with seed %d", seed)
		if expected != ends {
			shortenedCount++
		}

		ends[0] = len(h.batches[0])
		sources := h.listSources(ends)
		sources[0].IsRunning = true
		_, err := protocol.FindCut(network, sources)
		require.Equal(t, h.findCutHeights(t, ends)[0] < ends[0], err != nil, "a running partition with seed %d", seed)

		ends[0] = max(1, ends[0]-3)
		sources = h.listSources(ends)
		sources[0].IsRunning, sources[0].MayBeRolledBack = true, true
		cut, err := protocol.FindCut(network, sources)
		expected = h.findCutHeights(t, ends)
		require.Equal(t, expected[0] < ends[0], err != nil, "a rolled-back partition with seed %d", seed)
		for id := 0; err == nil && id < len(expected); id++ {
			require.EqualValues(t, expected[id], cut.Headers[id].Height, "a rolled-back partition with seed %d", seed)
		}
	}
	require.Greater(t, shortenedCount, 100)
}
