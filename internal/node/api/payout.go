package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The outcome of a capture or a closure does not say what it has paid. This file reads that from its block.

// needsPayout reports whether the answer to s, whose result is given, has a payout.
func (s *submission) needsPayout(result replica.Result) bool {
	return s.request.GetIncludePayout() && s.operation.Kind.HasPayout() && result.Outcome.Result == protocol.ResultApplied
}

// newPayoutQueue returns a queue that answers its items in the background, like newWeakMatchQueue.
func (s *Server) newPayoutQueue(ctx context.Context, p *partition) *itemQueue[executedSubmission] {
	return &itemQueue[executedSubmission]{process: func(items []executedSubmission) {
		s.startTask(func() { p.answerWithPayouts(items, s.newOriginFetcher(ctx)) })
	}}
}

// answerFromRecentBatch reports whether a batch in memory has answered item. Unlike a block proof, that expands and hashes nothing.
func (p *partition) answerFromRecentBatch(item executedSubmission) bool {
	batch := p.findRecentBatch(item.result.Outcome.BatchHeight)
	if batch == nil {
		return false
	}
	body, hasPayouts := batch.Body.(engine.PayoutBody)
	if !hasPayouts {
		return false
	}
	legs, found := body.FindPayout(item.operation.Chain, item.operation.ID)
	if found {
		item.deliverPayout(legs)
	}
	return found
}

func (s executedSubmission) deliverPayout(legs []protocol.Leg) {
	answer := describeOutcome(s.result)
	answer.Payout = apiconv.DescribeLegs(legs)
	s.deliver(answer)
}

// answerWithPayouts calls fetchBlock for the blocks that the log lacks, until it fails.
func (p *partition) answerWithPayouts(items []executedSubmission, fetchBlock originFetcher) {
	var older []executedSubmission
	for _, item := range items {
		if !p.answerFromRecentBatch(item) {
			older = append(older, item)
		}
	}
	p.visitOutcomeBlocks(older, fetchBlock, func(item executedSubmission, block *protocol.Block, fetchErr error) {
		if block != nil {
			isItem := func(executed protocol.ExecutedOperation) bool { return executed.Operation.ID == item.operation.ID }
			if index := slices.IndexFunc(block.Operations, isItem); index >= 0 {
				item.deliverPayout(block.Operations[index].GetLegs())
				return
			}
		}
		answer := describeOutcome(item.result)
		answer.Error = cairnv1.NewError(classifyMissingBlock(fetchErr), "operation %s was applied in block %d of chain %d; only that block shows what it has paid: %v",
			item.operation.ID, answer.BlockHeight, item.operation.Chain, cmp.Or(fetchErr, errNoBlockYet))
		item.deliver(answer)
	})
}
