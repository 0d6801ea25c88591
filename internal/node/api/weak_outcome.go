package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// An outcome of protocol version 1 or 2 keeps so little of its operation's digest that the owner can
// sign a second operation that matches it. This file compares such a submission with the outcome's block.

// newWeakMatchQueue returns a queue that answers, in the background, submissions whose result has MayConflict.
func (s *Server) newWeakMatchQueue(ctx context.Context, p *partition) *itemQueue[executedSubmission] {
	return &itemQueue[executedSubmission]{process: func(matches []executedSubmission) {
		s.startTask(func() { p.answerWeakMatches(matches, s.newOriginFetcher(ctx)) })
	}}
}

// answerWeakMatches calls fetchBlock for the blocks that the log lacks, until it fails.
func (p *partition) answerWeakMatches(matches []executedSubmission, fetchBlock originFetcher) {
	p.visitOutcomeBlocks(matches, fetchBlock, func(match executedSubmission, block *protocol.Block, fetchErr error) {
		operation, outcome := match.operation, match.result.Outcome
		switch {
		case block != nil && hasOtherOperation(block, operation, p.network.ID):
			match.fail(cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_CONFLICT,
				"%v: %s in block %d of chain %d", replica.ErrConflict, operation.ID, outcome.BlockHeight, operation.Chain))
		case block != nil || outcome.Result != protocol.ResultApplied: // After a decline, neither operation has moved money.
			match.deliver(describeOutcome(match.result))
		default:
			match.fail(match.describeMissingBlock(fetchErr))
		}
	})
}

func hasOtherOperation(block *protocol.Block, operation *protocol.Operation, network protocol.Hash) bool {
	return slices.ContainsFunc(block.Operations, func(executed protocol.ExecutedOperation) bool {
		return executed.Operation.ID == operation.ID && executed.Operation.ComputeDigest(network) != operation.ComputeDigest(network)
	})
}

// describeMissingBlock returns the error of a weak match whose block could not be fetched, for cause.
func (m executedSubmission) describeMissingBlock(cause error) *cairnv1.Error {
	return cairnv1.NewError(classifyMissingBlock(cause),
		"an operation with ID %s was applied in block %d of chain %d, before protocol version 3; only that block shows whether it is this one: %v",
		m.operation.ID, m.result.Outcome.BlockHeight, m.operation.Chain, cmp.Or(cause, errNoBlockYet))
}
