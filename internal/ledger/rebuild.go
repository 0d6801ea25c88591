package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

var errBodyTooLarge = fmt.Errorf("%w: the blocks exceed %d bytes", chain.ErrBlockMismatch, protocol.MaxBodyBytes)

// Rebuild completes body, a result of protocol.DecodeInputs, by executing it at NextHeight. It succeeds
// only if header commits to the completed body and Execute would accept that. An error does not
// show that the batch is invalid: the inputs may be wrong, or a chain with a block may not be running.
func (l *Ledger) Rebuild(header *protocol.Header, body *protocol.Body) (*Execution, error) {
	if err := cmp.Or(l.states.failure, l.committed.checkHeight(header.Height)); err != nil {
		return nil, err
	}
	context, err := l.config.newContext(header)
	if err != nil {
		return nil, err
	}
	blockHashes := make([]protocol.Hash, body.BlockCount())
	changes := splitBody(body, &protocol.Summary{BlockHashes: blockHashes})
	execution := &Execution{Body: body, context: context, changes: changes}
	rebuilders := make([]chain.Rebuilder, countTasks(len(changes)))
	effects := make([]chain.Effects, len(rebuilders))
	execution.Authorizations = reserveAuthorizations(changes, effects)
	maxAckCount := len(body.EmittedAcks) + reserveAcks(changes, effects)
	for task := range rebuilders {
		rebuilders[task].Effects = effects[task]
	}
	// Outputs can be 64 times their inputs, so execution stops at the size limit.
	var blockBytes atomic.Int64
	l.executor.runChanges(execution, func(index int, draft *chain.Draft) error {
		if blockBytes.Load() > protocol.MaxBodyBytes {
			return errBodyTooLarge
		}
		addedBytes, err := changes[index].rebuildEffects(context, draft, &rebuilders[index/changesPerTask])
		if addedBytes > 0 {
			blockBytes.Add(int64(addedBytes))
		}
		return err
	})
	for task := range rebuilders {
		execution.Authorizations = append(execution.Authorizations, rebuilders[task].Authorizations...)
	}
	body.EmittedAcks = slices.Grow([]protocol.Ack(nil), maxAckCount)
	for i := range changes {
		c := &changes[i]
		if c.err != nil {
			return nil, c.err
		}
		if c.next.IsZero() && (c.block != nil || c.checkpoint != nil) {
			return nil, fmt.Errorf("chain %d has a block and is not running", c.id)
		}
		body.EmittedAcks = append(body.EmittedAcks, c.emittedAcks...)
	}
	if execution.Summary, err = body.SummarizeRebuilt(l.config.Network, l.config.Partition, blockHashes, int(blockBytes.Load())); err != nil {
		return nil, err
	}
	if err := cmp.Or(execution.Summary.Check(header), l.executor.checkExecution(execution, header)); err != nil {
		return nil, err
	}
	return execution, nil
}

// reserveAcks gives each task capacity for one ack per consumed message, and returns the total.
func reserveAcks(changes []change, effects []chain.Effects) (totalCount int) {
	for task := range effects {
		messageCount := 0
		for i := task * changesPerTask; i < min((task+1)*changesPerTask, len(changes)); i++ {
			if block := changes[i].block; block != nil {
				messageCount += len(block.Consumed)
			}
		}
		effects[task].Acks = make([]protocol.Ack, 0, messageCount)
		totalCount += messageCount
	}
	return totalCount
}

// rebuildEffects is verifyEffects for a change that has only inputs. It completes the blocks,
// their hashes and the emitted acks, and returns the encoded size of the blocks.
func (c *change) rebuildEffects(context *chain.Context, draft *chain.Draft, rebuilder *chain.Rebuilder) (encodedBytes int, err error) {
	if err := draft.ApplyAcks(c.incomingAcks); err != nil {
		return 0, err
	}
	firstAck := len(rebuilder.Acks)
	if c.block != nil {
		if *c.blockHash, encodedBytes, err = rebuilder.RebuildBlock(context, draft, c.block); err != nil {
			return 0, err
		}
	}
	repeatedAcks := c.emittedAcks
	for _, ack := range repeatedAcks {
		if err := draft.Chain().CheckAck(ack); err != nil {
			return 0, err
		}
	}
	c.emittedAcks = rebuilder.Acks[firstAck:]
	if len(repeatedAcks) > 0 {
		c.emittedAcks = slices.Concat(c.emittedAcks, repeatedAcks)
		slices.SortFunc(c.emittedAcks, protocol.CompareEmittedAcks)
	}
	var checkpointBytes int
	if c.checkpoint != nil {
		*c.checkpointHash, checkpointBytes, err = draft.RebuildCheckpoint(context, c.checkpoint)
	}
	return encodedBytes + checkpointBytes, err
}
