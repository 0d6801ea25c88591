package partition

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// blockReplayer executes certified blocks on chains alone. The streams, the inbox and the outcome log already
// have their effects, so it checks neither the order of messages, nor repeated IDs, nor idempotency keys.
type blockReplayer struct {
	verifier inputVerifier
	batch    *v4.Batch
	height   protocol.BatchHeight
}

// startBatch needs the record of the header's epoch, of which only the number matters.
func (r *blockReplayer) startBatch(network *protocol.Network, source account.Source, proposal *Proposal) error {
	r.verifier.context = account.Context{Network: network, Epoch: proposal.Epoch, Timestamp: proposal.Header.Timestamp, Source: source}
	r.verifier.isCertified = true
	r.batch, r.height = proposal.Batch, proposal.Header.Height
	return proposal.Batch.CheckHeader(proposal.Header)
}

// replayBlock advances draft past the block at index. The caller compares the state hash.
func (r *blockReplayer) replayBlock(draft *account.Draft, index int) error {
	block := &r.batch.Blocks[index]
	err := checkParent(&draft.Row, block)
	if err == nil {
		err = r.verifier.verifyInputs(draft, block, nil)
	}
	if err != nil {
		return fmt.Errorf("replay block %d of batch %d: %w", block.Height, r.height, err)
	}
	advanceRow(&draft.Row, block, r.batch.BlockHashes[index], r.height)
	return nil
}

// checkStateHash compares the hash of a chain's state after block with the certified one.
func checkStateHash(block *v4.Block, stateHash v4.Hash) error {
	if stateHash != block.StateHash {
		return newBatchError("block %d of chain %d has state hash %s, expected %s", block.Height, block.Chain, block.StateHash, stateHash)
	}
	return nil
}
