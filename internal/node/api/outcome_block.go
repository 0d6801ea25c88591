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

// This file finds the blocks of submissions whose outcome alone does not answer them.

var errNoBlockYet = errors.New("there is no such block yet")

// executedSubmission is a submission with the result that has its outcome.
type executedSubmission struct {
	*submission
	result replica.Result
}

// originFetcher returns the block that has executed an operation, or nil if there is none yet.
type originFetcher func(*protocol.Operation) (*protocol.BlockProof, error)

// newOriginFetcher fetches blocks from any node, whatever the submission's routing, because each has a certificate.
func (s *Server) newOriginFetcher(ctx context.Context) originFetcher {
	return func(operation *protocol.Operation) (*protocol.BlockProof, error) {
		ctx, cancel := context.WithTimeout(ctx, proofTimeout)
		defer cancel()
		proof, _, err := s.fetchBlock(ctx, &cairnv1.FindBlockRequest{Chain: new(uint64(operation.Chain)), OperationId: operation.ID[:]}, false)
		return proof, err
	}
}

// visitOutcomeBlocks calls visit with the block of each of items, which it sorts. It calls fetchBlock
// for the blocks that the log lacks, until that fails. A missing block is nil, and fetchErr may say why.
func (p *partition) visitOutcomeBlocks(items []executedSubmission, fetchBlock originFetcher,
	visit func(item executedSubmission, block *protocol.Block, fetchErr error),
) {
	slices.SortFunc(items, func(a, b executedSubmission) int {
		return cmp.Compare(a.result.Outcome.BatchHeight, b.result.Outcome.BatchHeight)
	})
	prover := blockProver{partition: p}
	var fetchErr error
	// The latest batches come first, because other nodes prune those last.
	for _, item := range slices.Backward(items) {
		outcome := item.result.Outcome
		proof, err := prover.readBlock(outcome.BatchHeight, item.operation.Chain, outcome.BlockHeight)
		if err != nil && fetchErr == nil {
			proof, fetchErr = fetchBlock(item.operation)
		}
		var block *protocol.Block
		if proof != nil {
			block = proof.Block
		}
		visit(item, block, fetchErr)
	}
}

// classifyMissingBlock returns a reason of unknown effect. It is retryable unless cause, which may be nil, says that no node has the block.
func classifyMissingBlock(cause error) cairnv1.ErrorReason {
	if reason := convertError(cause).GetReason(); reason == cairnv1.ErrorReason_ERROR_REASON_PRUNED || reason == cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN {
		return cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN
	}
	return cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE
}
