package protocol_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

// generateSkewedHistory has committee changes and no messages. Each partition's clock has an offset of its own.
func generateSkewedHistory(network *protocol.Network, random *rand.Rand) *cutHistory {
	h := &cutHistory{network: network}
	var offsets [cutPartitionCount]time.Duration
	var latest [cutPartitionCount]protocol.Header
	for id := range offsets {
		offsets[id] = time.Duration(random.IntN(12)) * time.Second
	}
	var changes []*protocol.EpochChange
	for step := range 30 {
		id := random.IntN(cutPartitionCount)
		if step < cutPartitionCount {
			id = step
		}
		header := protocol.Header{
			Partition: protocol.PartitionID(id), Height: latest[id].Height + 1, Epoch: latest[id].NextEpoch(),
			Timestamp: protocoltest.GenesisTime.Add(time.Duration(step)*time.Second + offsets[id]),
		}
		body, change := &protocol.Body{}, &protocol.CommitteeChange{}
		for _, other := range latest {
			if other.Height > 0 && int(other.Epoch) == len(changes) {
				change.Readiness = append(change.Readiness, protocol.Certificate{Header: other})
			}
		}
		if int(header.Epoch) < len(changes) {
			body.EpochChange, header.SwitchesEpoch = changes[header.Epoch], true
		} else if header.Partition == network.PartitionOf(protocol.AdminChain) && len(change.Readiness) == cutPartitionCount && random.IntN(2) == 0 {
			operation := protocol.ExecutedOperation{Operation: protocol.Operation{Change: change}, Result: protocol.ResultApplied}
			body.Blocks = []protocol.Block{{Chain: protocol.AdminChain, Operations: []protocol.ExecutedOperation{operation}}}
			changes = append(changes, &protocol.EpochChange{Certificate: &protocol.Certificate{Header: header}})
		}
		latest[id] = header
		h.batches[id] = append(h.batches[id], &protocol.CertifiedBatch{Certificate: &protocol.Certificate{Header: header}, Body: body})
	}
	return h
}

// hasEveryCitedBatch reports whether heights retains each batch that a retained committee change or epoch switch cites.
func (h *cutHistory) hasEveryCitedBatch(heights [cutPartitionCount]int) bool {
	var cited []protocol.Certificate
	for id, height := range heights {
		for _, batch := range h.batches[id][:height] {
			if change := batch.Body.EpochChange; change != nil {
				cited = append(cited, *change.Certificate)
			}
			for _, block := range batch.Body.Blocks {
				cited = append(cited, block.FindCommitteeChange().Readiness...)
			}
		}
	}
	for _, certificate := range cited {
		if int(certificate.Header.Height) > heights[certificate.Header.Partition] {
			return false
		}
	}
	return true
}

func TestFindCutFollowsCommitteeChangesUnderClockSkew(t *testing.T) {
	network, shortenedCount := protocoltest.NewCommittee(1, cutPartitionCount).Network, 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := generateSkewedHistory(network, random)
		var ends [cutPartitionCount]int
		for id := range ends {
			ends[id] = max(1, len(h.batches[id])-random.IntN(5))
		}
		expected := searchLatestCut(ends, h.hasEveryCitedBatch)
		require.Equal(t, expected, h.findCutHeights(t, ends), "seed %d", seed)
		require.Equal(t, expected, h.findCutHeights(t, expected), "a repetition with seed %d", seed)
		if expected != ends {
			shortenedCount++
		}
	}
	require.Greater(t, shortenedCount, 100)
}
