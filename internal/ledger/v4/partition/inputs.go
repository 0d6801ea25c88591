package partition

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/rows"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// inputVerifier executes the inputs of blocks, and compares what each does with what its block states.
type inputVerifier struct {
	context account.Context
	// keys holds the key that must have signed each operation of the latest block.
	keys     []protocol.PublicKey
	decision account.Decision
	// isCertified makes the rules use account.Context.Certified.
	isCertified bool
}

// verifyInputs applies the inputs of block to draft. ids is nil in a replay, which finds a certified block's own
// outcomes in the log. An error that does not wrap ErrInvalidBatch means that a local page of the chain is unreadable.
func (v *inputVerifier) verifyInputs(draft *account.Draft, block *v4.Block, ids *executedIDs) error {
	for index := range block.Consumed {
		consumed := &block.Consumed[index]
		action, subscribers, err := draft.DecideMessage(&v.context, &consumed.Message)
		if err != nil {
			return newBatchError("%w", err)
		}
		if action != consumed.Action || !slices.Equal(subscribers, consumed.Subscribers) {
			return newBatchError("message %d has action %s and subscribers %v, expected %s and %v",
				index, consumed.Action, consumed.Subscribers, action, subscribers)
		}
		draft.ApplyMessage(&v.context, consumed)
	}
	v.keys = v.keys[:0]
	if len(block.Operations) > 0 {
		draft.StartOperations(&v.context)
	}
	for index := range block.Operations {
		if ids != nil && ids.hasExecuted(draft, block.Operations[:index], block.Operations[index].Operation.ID) {
			return newBatchError("operation %s has already executed", block.Operations[index].Operation.ID)
		}
		if err := v.verifyOperation(draft, &block.Operations[index]); err != nil {
			return fmt.Errorf("operation %d: %w", index, err)
		}
	}
	draft.FinishInputs()
	if draft.IsOpen() == block.IsUnopened() {
		return newBatchError("block has height %d, but the chain's kind is %s", block.Height, draft.Kind)
	}
	return nil
}

func (v *inputVerifier) verifyOperation(draft *account.Draft, executed *v4.Executed) error {
	decision := &v.decision
	if v.isCertified {
		v.context.Certified = executed
	}
	if err := draft.DecideOperation(&v.context, &executed.Operation, decision); errors.Is(err, account.ErrNotExecutable) {
		return newBatchError("%w", err)
	} else if err != nil {
		return err
	}
	if !decision.Matches(executed) {
		return newBatchError("it has %s, expected %s", describeEffect(*executed), describeEffect(decision.NewExecuted(&executed.Operation)))
	}
	draft.ApplyOperation(&v.context, &executed.Operation, decision)
	v.keys = append(v.keys, decision.Key)
	return nil
}

func describeEffect(executed v4.Executed) string {
	return fmt.Sprintf("result %s (subscribers %v, payout %v, recovery time %d, first ID %s)",
		executed.Result, executed.Subscribers, executed.Payout, executed.RecoveryTime, executed.FirstID)
}

// checkParent reports a block that does not follow row.
func checkParent(row *v4.Row, block *v4.Block) error {
	if block.IsUnopened() {
		return nil
	}
	if block.Height != row.Height+1 || block.PreviousBatch != row.BatchHeight || block.Previous != v4.TruncateParentHash(block.Chain, row.BlockHash) {
		return newBatchError("block %d does not follow block %d (%s) of batch %d", block.Height, row.Height, row.BlockHash, row.BatchHeight)
	}
	return nil
}

// advanceRow makes block, of the batch at height, the latest of row.
func advanceRow(row *v4.Row, block *v4.Block, blockHash v4.Hash, height protocol.BatchHeight) {
	row.Height, row.BatchHeight = block.Height, height
	row.BlockHash = blockHash
}

// executedIDs finds the operation IDs that a chain has used, in the outcome log or in its current block.
type executedIDs struct {
	log *outcomes.Log
	// inBatch holds the first indexedCount operations of the block of chain, and some of other blocks.
	inBatch      map[v4.OutcomeKey]struct{}
	chain        protocol.ChainID
	indexedCount int
	outcome      v4.Outcome
}

// reset starts a pass over the blocks of a batch.
func (x *executedIDs) reset(log *outcomes.Log) {
	x.log, x.indexedCount = log, 0
	if x.inBatch == nil {
		x.inBatch = map[v4.OutcomeKey]struct{}{}
	}
	clear(x.inBatch)
}

// hasExecuted reports whether the chain of draft has executed id. earlier holds the operations of its block so far.
func (x *executedIDs) hasExecuted(draft *account.Draft, earlier []v4.Executed, id protocol.OperationID) bool {
	if draft.IsNewID(id) {
		return false
	}
	if x.chain != draft.Chain {
		x.chain, x.indexedCount = draft.Chain, 0
	}
	for ; x.indexedCount < len(earlier); x.indexedCount++ {
		x.inBatch[newOperationKey(draft.Chain, earlier[x.indexedCount].Operation.ID)] = struct{}{}
	}
	key := newOperationKey(draft.Chain, id)
	if _, found := x.inBatch[key]; found {
		return true
	}
	_, found := x.log.FindOutcome(key, &x.outcome)
	return found
}

// prefetchOutcome starts to load what hasExecuted reads for operation, whose chain is at slot.
// Only an ID that is out of order needs the log, but the clients of a network reorder many.
func (p *Partition) prefetchOutcome(slot rows.Slot, operation *protocol.Operation) {
	if slot != rows.NoSlot && bytes.Compare(operation.ID[:], p.chains.table.GetRow(slot).HighestID[:]) <= 0 {
		p.outcomes.PrefetchOutcome(newOperationKey(operation.Chain, operation.ID))
	}
}

func newOperationKey(chain protocol.ChainID, id protocol.OperationID) v4.OutcomeKey {
	return v4.OutcomeKey{Kind: v4.OutcomeExecuted, Payer: chain, ID: id}
}
