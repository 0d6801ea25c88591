package convert

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// computeCoveredFrom returns LogState.CoveredFrom for a conversion at time now. Version 4 takes a missing outcome as proof
// for the IDs from one lifetime after CoveredFrom, and version 3 has kept the outcomes only of the IDs within the retention.
func computeCoveredFrom(parameters *protocol.Parameters, now protocol.Timestamp) protocol.Timestamp {
	return max(v4.ComputeCoveredFrom(parameters, now), now.Add(-parameters.OutcomeRetention-parameters.OperationTTL))
}

// chainOutcomes has, for each outcome of one chain, the height of its batch, one byte with the size of its encoding in the log, and that encoding.
type chainOutcomes []byte

var scratchPool = sync.Pool{New: func() any { return new(chainOutcomes) }}

func (c *chainOutcomes) addOutcome(payer protocol.ChainID, id *protocol.OperationID, stored *chain.Outcome) {
	outcome := v4.Outcome{
		OutcomeKey: v4.OutcomeKey{Kind: v4.OutcomeExecuted, Payer: payer, ID: *id},
		Result:     stored.Result, ShortDigest: stored.ShortDigest, BlockHeight: stored.BlockHeight,
	}
	prefix := append(binary.AppendUvarint(*c, uint64(stored.BatchHeight)), 0)
	*c = outcome.AppendTo(prefix)
	(*c)[len(prefix)-1] = byte(len(*c) - len(prefix))
}

func (c chainOutcomes) iterateOutcomes(yield func(height protocol.BatchHeight, encoded []byte) bool) {
	for len(c) > 0 {
		height, heightBytes := binary.Uvarint(c)
		end := heightBytes + 1 + int(c[heightBytes])
		if !yield(protocol.BatchHeight(height), c[heightBytes+1:end]) {
			return
		}
		c = c[end:]
	}
}

// batchSegments is the segments with the outcomes of one batch.
type batchSegments struct {
	// sizes has the bytes of the outcomes of each segment.
	sizes    []int
	segments [][]byte
	// measuredCount and appendedCount are the outcomes that each pass has visited.
	measuredCount, appendedCount int
}

// batchTable holds the batchSegments of recent batches by their distance from the last, because a map would take most of the time.
type batchTable struct {
	lastHeight protocol.BatchHeight
	recent     []batchSegments
	// genesis may be much older than any other batch with an outcome.
	genesis batchSegments
}

// getBatch returns a pointer that is valid until the next call.
func (t *batchTable) getBatch(height protocol.BatchHeight) *batchSegments {
	if height == 0 {
		return &t.genesis
	}
	distance := int(t.lastHeight - height)
	if distance >= len(t.recent) {
		t.recent = append(t.recent, make([]batchSegments, distance+1-len(t.recent))...)
	}
	return &t.recent[distance]
}

// buildSegments regroups the outcomes by batch, and clears chains. A savepoint does not have the timestamps of those batches, so
// every segment gets that of last. It then lasts as long as one of that batch would. A first pass lets it allocate each segment once.
func buildSegments(chains []chainOutcomes, last *protocol.Header) [][]byte {
	table := batchTable{lastHeight: last.Height}
	for _, outcomes := range chains {
		for height, encoded := range outcomes.iterateOutcomes {
			batch := table.getBatch(height)
			if batch.measuredCount%v4.ConvertedSegmentOutcomes == 0 {
				batch.sizes = append(batch.sizes, 0)
			}
			batch.sizes[len(batch.sizes)-1] += len(encoded)
			batch.measuredCount++
		}
	}
	for index := range chains {
		for height, encoded := range chains[index].iterateOutcomes {
			batch := table.getBatch(height)
			if batch.appendedCount%v4.ConvertedSegmentOutcomes == 0 {
				header := v4.SegmentHeader{Height: height, Timestamp: last.Timestamp}
				batch.segments = append(batch.segments, slices.Grow(header.AppendTo(nil), batch.sizes[len(batch.segments)]))
			}
			segment := &batch.segments[len(batch.segments)-1]
			*segment = append(*segment, encoded...)
			batch.appendedCount++
		}
		chains[index] = nil
	}
	segments := table.genesis.segments
	for _, batch := range slices.Backward(table.recent) {
		segments = append(segments, batch.segments...)
	}
	return segments
}
