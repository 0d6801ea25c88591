package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// An outcome of protocol version 1 or 2 keeps so little of its operation's digest that the owner can
// sign a second operation that matches it. This file compares such a submission with the outcome's block.

// weakMatch is a submission whose result has MayConflict.
type weakMatch struct {
	*submission
	result replica.Result
}

// newWeakMatchQueue returns a queue that answers its items in the background. It fetches
// blocks from any node, whatever the submission's routing, because each has a certificate.
func (s *Server) newWeakMatchQueue(ctx context.Context, p *partition) *itemQueue[weakMatch] {
	return &itemQueue[weakMatch]{process: func(matches []weakMatch) {
		fetchBlock := func(operation *protocol.Operation) (*protocol.BlockProof, error) {
			ctx, cancel := context.WithTimeout(ctx, proofTimeout)
			defer cancel()
			proof, _, err := s.fetchBlock(ctx, &cairnv1.FindBlockRequest{Chain: new(uint64(operation.Chain)), OperationId: operation.ID[:]}, false)
			return proof, err
		}
		s.startTask(func() { p.answerWeakMatches(matches, fetchBlock) })
	}}
}

// answerWeakMatches calls fetchBlock for the blocks that the log lacks, until it fails.
func (p *partition) answerWeakMatches(matches []weakMatch, fetchBlock func(*protocol.Operation) (*protocol.BlockProof, error)) {
	slices.SortFunc(matches, func(a, b weakMatch) int {
		return cmp.Compare(a.result.Outcome.BatchHeight, b.result.Outcome.BatchHeight)
	})
	prover := blockProver{partition: p}
	var fetchErr error
	// The latest batches come first, because other nodes prune those last.
	for _, match := range slices.Backward(matches) {
		operation, outcome := match.operation, match.result.Outcome
		proof, err := prover.readBlock(outcome.BatchHeight, operation.Chain, outcome.BlockHeight)
		if err != nil && fetchErr == nil {
			proof, fetchErr = fetchBlock(operation)
		}
		switch {
		case proof != nil && hasOtherOperation(proof.Block, operation, p.network.ID):
			match.fail(cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_CONFLICT,
				"%v: %s in block %d of chain %d", replica.ErrConflict, operation.ID, outcome.BlockHeight, operation.Chain))
		case proof != nil || outcome.Result != protocol.ResultApplied: // After a decline, neither operation has moved money.
			match.deliver(describeOutcome(match.result))
		default:
			match.fail(match.describeMissingBlock(fetchErr))
		}
	}
}

func hasOtherOperation(block *protocol.Block, operation *protocol.Operation, network protocol.Hash) bool {
	return slices.ContainsFunc(block.Operations, func(executed protocol.ExecutedOperation) bool {
		return executed.Operation.ID == operation.ID && executed.Operation.ComputeDigest(network) != operation.ComputeDigest(network)
	})
}

// describeMissingBlock returns an error of unknown effect. It is retryable unless cause, which may be nil, says that no node has the block.
func (m weakMatch) describeMissingBlock(cause error) *cairnv1.Error {
	reason := convertError(cause).GetReason()
	if reason == cairnv1.ErrorReason_ERROR_REASON_PRUNED || reason == cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN {
		reason = cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN
	} else {
		reason = cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE
	}
	return cairnv1.NewError(reason, "an operation with ID %s was applied in block %d of chain %d, before protocol version 3; only that block shows whether it is this one: %v",
		m.operation.ID, m.result.Outcome.BlockHeight, m.operation.Chain, cmp.Or(cause, errors.New("there is no such block yet")))
}
