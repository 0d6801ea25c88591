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

func selectCutChains(network *protocol.Network) (chains [cutPartitionCount]protocol.ChainID) {
	for id := protocol.ChainID(1); id < 100; id++ {
		chains[network.PartitionOf(id)] = id
	}
	return chains
}

// generateCutHistory delays messages and acks at random. Timestamps repeat, and some steps exceed the operation TTL.
func generateCutHistory(network *protocol.Network, random *rand.Rand) *cutHistory {
	h := &cutHistory{network: network}
	chains := selectCutChains(network)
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

// searchLatestCut tries every combination of heights up to ends.
func searchLatestCut(ends [cutPartitionCount]int, isConsistent func([cutPartitionCount]int) bool) (latest [cutPartitionCount]int) {
	for index := range ends[0] * ends[1] * ends[2] {
		heights := [...]int{index%ends[0] + 1, index/ends[0]%ends[1] + 1, index/ends[0]/ends[1] + 1}
		if isConsistent(heights) {
			latest = [...]int{max(latest[0], heights[0]), max(latest[1], heights[1]), max(latest[2], heights[2])}
		}
	}
	return latest
}

func TestFindCutEqualsExhaustiveSearch(t *testing.T) {
	network, shortenedCount := protocoltest.NewCommittee(1, cutPartitionCount).Network, 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := generateCutHistory(network, random)
		var ends [cutPartitionCount]int
		for id := range ends {
			ends[id] = max(1, len(h.batches[id])-random.IntN(5))
		}
		expected := searchLatestCut(ends, h.isConsistent)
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

func TestFindCutReadsNoOldBatchForAnAckOfARecentMessage(t *testing.T) {
	const idleBatchCount = 1000
	h := &cutHistory{network: protocoltest.NewCommittee(1, cutPartitionCount).Network}
	appendBatch := func(id int, body *protocol.Body) {
		height := len(h.batches[id]) + 1
		header := protocol.Header{
			Partition: protocol.PartitionID(id), Height: protocol.BatchHeight(height), Timestamp: protocoltest.GenesisTime.Add(time.Duration(height) * time.Hour),
		}
		h.batches[id] = append(h.batches[id], &protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: header}, Body: body})
	}
	for index := range cutPartitionCount * idleBatchCount {
		appendBatch(index%cutPartitionCount, &protocol.Body{})
	}
	chains := selectCutChains(h.network)
	appendBatch(0, &protocol.Body{Blocks: []protocol.Block{{Chain: chains[0], Outgoing: []protocol.Message{{Sender: chains[0], Recipient: chains[1], Sequence: 1}}}}})
	appendBatch(0, &protocol.Body{IncomingAcks: []protocol.Ack{{Sender: chains[0], Recipient: chains[1], Sequence: 1}}})

	sources := h.listSources([...]int{idleBatchCount + 2, idleBatchCount, idleBatchCount})
	lowestHeight := protocol.BatchHeight(idleBatchCount)
	for id, source := range sources {
		sources[id].ReadBatch = func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
			lowestHeight = min(lowestHeight, height)
			return source.ReadBatch(height)
		}
	}
	cut, err := protocol.FindCut(h.network, sources)
	require.NoError(t, err)
	require.EqualValues(t, idleBatchCount+1, cut.Headers[0].Height, "the receipt of the acknowledged message is lost")
	require.EqualValues(t, idleBatchCount-1, lowestHeight, "the batch before the tails")
}
