package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// rereadBatchCount is the number of batches by which the search for the retained outcomes steps back.
const rereadBatchCount = 256

// convertedSegment is what the accumulator needs of a segment.
type convertedSegment struct {
	leaf protocol.Hash
	size uint64
}

// outcomeConverter derives the segments of a converted outcome log.
type outcomeConverter struct {
	convertedAt protocol.Timestamp
	// oldestID is the timestamp of the oldest ID whose outcome is carried over.
	oldestID protocol.Timestamp
}

// convertOutcomes returns the partition's state after its conversion, or nil if the outcomes are not available. It reads the
// batches of the retention again, so that neither the replay nor a closing of an earlier version has to keep outcomes.
func (p *partition) convertOutcomes(ctx context.Context) (*stateModel, error) {
	now, lifetime := p.header.Timestamp, p.genesis.OperationTTL
	converter := outcomeConverter{now, now.Add(-p.genesis.OutcomeRetention)}
	var segments []convertedSegment
	for last, reached := p.header.Height, now; last > 0 && reached >= converter.oldestID.Add(-lifetime); last -= min(last, rereadBatchCount) {
		var earlier []convertedSegment
		options := client.StreamOptions{After: last - min(last, rereadBatchCount), Last: last, PreferArchives: true}
		err := p.source.StreamBatches(ctx, p.id, options, func(batch *protocol.CertifiedBatch) error {
			reached = min(reached, batch.Certificate.Header.Timestamp)
			earlier = converter.appendSegments(earlier, batch.Certificate.Header.Height, listOutcomes(batch))
			return nil
		})
		if errors.Is(err, client.ErrPruned) {
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("read the outcomes from before protocol version 4: %w", err)
		}
		segments = append(earlier, segments...)
	}
	if converter.oldestID <= p.genesis.Timestamp {
		if p.accounts == nil {
			return nil, nil
		}
		generated, err := p.listGeneratedOutcomes()
		if err != nil {
			return nil, err
		}
		segments = append(converter.appendSegments(nil, 0, generated), segments...)
	}
	state := newStateModel()
	state.startBatch(p.header, &p.genesis.Parameters)
	state.convertedAt, state.coveredFrom = now, max(state.coveredFrom, converter.oldestID.Add(-lifetime))
	state.buckets = []outcomeBucket{{start: now, segmentCount: uint64(len(segments))}}
	for _, segment := range segments {
		state.segments.appendLeaf(segment.leaf, segment.size)
	}
	return state, nil
}

func newConvertedOutcome(chain protocol.ChainID, id protocol.OperationID, digest protocol.Hash, version uint32) v4.Outcome {
	outcome := v4.Outcome{OutcomeKey: v4.OutcomeKey{Kind: v4.OutcomeExecuted, Payer: chain, ID: id}, Result: protocol.ResultApplied}
	if version < protocol.Version3 {
		clear(digest[v4.WeakDigestBytes:])
	}
	copy(outcome.ShortDigest[:], digest[:])
	return outcome
}

func listOutcomes(batch *protocol.CertifiedBatch) (outcomes []v4.Outcome) {
	header := &batch.Certificate.Header
	for blockIndex := range batch.Body.Blocks {
		block := &batch.Body.Blocks[blockIndex]
		for index := range block.Operations {
			operation := &block.Operations[index].Operation
			outcome := newConvertedOutcome(block.Chain, operation.ID, operation.ComputeDigest(header.Network), header.GetVersion())
			outcome.Result, outcome.BlockHeight = block.Operations[index].Result, block.Height
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes
}

// listGeneratedOutcomes returns those of a test network's past, which are in no batch.
func (p *partition) listGeneratedOutcomes() (outcomes []v4.Outcome, _ error) {
	for account, err := range p.accounts.IterateAll() {
		if err != nil {
			return nil, err
		}
		if p.getPartition(account.ID) != p {
			continue
		}
		for _, id := range account.AppendPastIDs(nil, &p.genesis.Parameters) {
			outcomes = append(outcomes, newConvertedOutcome(account.ID, id, merkle.ComputeHash(id[:]), protocol.Version1))
		}
	}
	return outcomes, nil
}

// appendSegments takes all outcomes of the batch at height, and modifies them.
func (c outcomeConverter) appendSegments(segments []convertedSegment, height protocol.BatchHeight, outcomes []v4.Outcome) []convertedSegment {
	outcomes = slices.DeleteFunc(outcomes, func(outcome v4.Outcome) bool { return outcome.ID.Timestamp() < c.oldestID })
	slices.SortFunc(outcomes, func(x, y v4.Outcome) int {
		return cmp.Or(cmp.Compare(x.Payer, y.Payer), bytes.Compare(x.ID[:], y.ID[:]))
	})
	for chunk := range slices.Chunk(outcomes, v4.ConvertedSegmentOutcomes) {
		data := (&v4.SegmentHeader{Height: height, Timestamp: c.convertedAt}).AppendTo(nil)
		for index := range chunk {
			data = chunk[index].AppendTo(data)
		}
		segments = append(segments, convertedSegment{merkle.ComputeHash(data), uint64(len(data))})
	}
	return segments
}
