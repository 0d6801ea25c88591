package convert

import (
	"maps"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// maxOutcomeBytes bounds the encoding of an outcome without targets.
const maxOutcomeBytes = 64

// computeCoveredFrom returns LogState.CoveredFrom for a conversion at time now. Version 4 takes a missing outcome as proof
// for the IDs from one lifetime after CoveredFrom, and version 3 has kept the outcomes only of the IDs within the retention.
func computeCoveredFrom(parameters *protocol.Parameters, now protocol.Timestamp) protocol.Timestamp {
	return max(v4.ComputeCoveredFrom(parameters, now), now.Add(-parameters.OutcomeRetention-parameters.OperationTTL))
}

// chainOutcomes has, for each outcome of one chain, the height of its batch and its encoding in the log.
type chainOutcomes []byte

func (c *chainOutcomes) addOutcome(payer protocol.ChainID, id protocol.OperationID, stored *chain.Outcome) {
	outcome := v4.Outcome{
		OutcomeKey: v4.OutcomeKey{Kind: v4.OutcomeExecuted, Payer: payer, ID: id},
		Result:     stored.Result, ShortDigest: stored.ShortDigest, BlockHeight: stored.BlockHeight,
	}
	*c = codec.AppendBytes(codec.AppendUvarint(*c, stored.BatchHeight), outcome.AppendTo(make([]byte, 0, maxOutcomeBytes)))
}

// batchSegments is the segments with the outcomes of one batch.
type batchSegments struct {
	segments     [][]byte
	outcomeCount int
}

// buildSegments regroups the outcomes by batch, and clears chains. A savepoint does not have the timestamps of those batches, so
// every segment gets now. It then lasts as long as one of the last batch would.
func buildSegments(chains []chainOutcomes, now protocol.Timestamp) (segments [][]byte) {
	batches := map[protocol.BatchHeight]*batchSegments{}
	for index := range chains {
		for reader := codec.NewReader(chains[index]); reader.Remaining() > 0; {
			header := v4.SegmentHeader{Height: protocol.BatchHeight(reader.ReadUvarint()), Timestamp: now}
			batch := batches[header.Height]
			if batch == nil {
				batch = &batchSegments{}
				batches[header.Height] = batch
			}
			if batch.outcomeCount%v4.ConvertedSegmentOutcomes == 0 {
				batch.segments = append(batch.segments, header.AppendTo(nil))
			}
			last := &batch.segments[len(batch.segments)-1]
			*last = append(*last, reader.ReadBytes(math.MaxInt32)...)
			batch.outcomeCount++
		}
		chains[index] = nil
	}
	for _, height := range slices.Sorted(maps.Keys(batches)) {
		segments = append(segments, batches[height].segments...)
	}
	return segments
}
