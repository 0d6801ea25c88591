package chain

import (
	"cmp"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// executor accumulates the changes of one block. Executors are pooled, so a
// block allocates only what the next version retains.
type executor struct {
	previous *Chain
	context  Context
	// derivesKeys makes the executor set Request.Key instead of comparing it.
	derivesKeys bool
	state       State
	// usedBytes is an upper bound on the encoded size of the block so far.
	usedBytes, limitBytes int
	// sequencedCount is the number of outgoing messages that admitInput has accepted.
	sequencedCount int

	requests    []Request // the input of reexecuteBlock
	consumed    []*protocol.Message
	executed    []Request
	executedIDs keyIndex[protocol.OperationID]
	results     []protocol.Result // parallel to executed
	outgoing    []protocol.Message
	recordEdits merkle.Batch
	// recordSizes holds the current entry size of records that the block has touched,
	// and recordGrowth the change of their total. Only the quota rules use them.
	recordSizes  map[merkle.Hash]int
	recordGrowth int

	// channels is that of the Draft. A Replayer keeps them from block to block.
	channels *channelSet
	// channelMap is the recent map of previous, with the pages that were read from its source.
	channelMap merkle.Map
	// trusted is nil, or the block whose sequences replace those of the cold map.
	trusted *protocol.Block

	// arena is that of the Draft, or nil.
	arena  *merkle.Arena
	batch  merkle.Batch // scratch
	buffer []byte       // scratch
}

var executorPool = sync.Pool{New: func() any { return new(executor) }}

func (e *executor) startBlock(context *Context) {
	e.context, e.state, e.derivesKeys = *context, e.previous.state, false
	e.usedBytes, e.limitBytes, e.sequencedCount = blockOverheadBytes, protocol.MaxBlockBytes, 0
}

// resetBlock discards everything but the channels.
func (e *executor) resetBlock() {
	e.requests, e.executed, e.results = resetSlice(e.requests), resetSlice(e.executed), e.results[:0]
	e.consumed, e.outgoing = resetSlice(e.consumed), resetSlice(e.outgoing)
	e.trusted, e.recordSizes, e.recordGrowth = nil, nil, 0
	e.executedIDs.reset()
	e.recordEdits.Reset()
	e.batch.Reset()
}

func (e *executor) reset() {
	e.resetBlock()
	e.previous, e.arena, e.channelMap, e.channels = nil, nil, merkle.Map{}, nil
}

// release returns e to the pool.
func (e *executor) release() {
	e.reset()
	executorPool.Put(e)
}

// resetSlice empties values without keeping its elements' referents alive.
func resetSlice[T any](values []T) []T { return slices.Delete(values, 0, len(values)) }

// applyInputs consumes messages and then executes requests. If there are
// requests, messages get only a share of the limit, so neither starves the other.
func (e *executor) applyInputs(messages []protocol.Message, requests []Request) error {
	blockLimit := e.limitBytes
	if len(requests) > 0 {
		e.limitBytes /= messageShareDivisor
	}
	for i := 0; i < len(messages) && len(e.consumed) < protocol.MaxBlockConsumed; i++ {
		if err := e.consumeMessage(&messages[i]); err != nil {
			return err
		}
	}
	e.limitBytes = blockLimit
	for i := 0; i < len(requests) && len(e.executed) < protocol.MaxBlockOperations; i++ {
		if err := e.executeRequest(requests[i]); err != nil {
			return err
		}
	}
	return nil
}

// admitInput charges the block for an input of inputBytes and for the outgoing
// messages that were appended for it, and gives those their sequences. If that
// would exceed a limit, it removes the messages and returns false.
func (e *executor) admitInput(inputBytes int) (bool, error) {
	added := e.outgoing[e.sequencedCount:]
	usedBytes := e.usedBytes + inputBytes
	for i := range added {
		added[i].Sender = e.previous.id
		usedBytes += added[i].EncodedSize()
	}
	if usedBytes > e.limitBytes || len(e.outgoing) > protocol.MaxBlockOutgoing {
		e.outgoing = slices.Delete(e.outgoing, e.sequencedCount, len(e.outgoing))
		return false, nil
	}
	for i := range added {
		if err := e.assignSequence(e.sequencedCount + i); err != nil {
			return false, err
		}
	}
	e.usedBytes, e.sequencedCount = usedBytes, len(e.outgoing)
	return true, nil
}

func (e *executor) appendEffects(effects *Effects) {
	start := len(effects.Acks)
	for i := range e.channels.pending {
		if channel := &e.channels.pending[i]; channel.needsAck {
			effects.Acks = append(effects.Acks, protocol.Ack{Sender: channel.peer, Recipient: e.previous.id, Sequence: channel.getKnown().Received})
		}
	}
	slices.SortFunc(effects.Acks[start:], func(left, right protocol.Ack) int { return cmp.Compare(left.Sender, right.Sender) })
	effects.Authorizations = append(effects.Authorizations, e.executed...)
}

// writeNextState gives next, a new copy of the chain, the execution state after the
// block. finishBlock completes it once the block's hash is known.
func (e *executor) writeNextState(next *Chain) error {
	return cmp.Or(e.writeChannels(next), e.writeBlockState(next))
}

// writeBlockState is writeNextState without the channels.
func (e *executor) writeBlockState(next *Chain) error {
	next.state = e.state
	if e.recordEdits.Len() > 0 {
		if err := next.roots[MapRecords].Apply(mapLayouts[MapRecords], next.getSource(MapRecords), &e.recordEdits, nil); err != nil {
			return next.wrapMapError(MapRecords, err)
		}
	}
	for i, result := range e.results {
		e.buffer = NewOutcome(e.context.Epoch.ProtocolVersion, result, e.executed[i].Digest, next.height+1, e.context.BatchHeight).appendTo(e.buffer[:0])
		e.batch.Set(e.executed[i].Operation.ID[:], e.buffer)
	}
	return e.insertOutcomes(next)
}

// finishBlock advances next past the block and queues its outgoing messages.
func (e *executor) finishBlock(next *Chain, blockHash protocol.Hash) error {
	next.advanceHeight(e.context.BatchHeight, blockHash)
	entry := protocol.OutboxEntry{
		BlockHeight: next.height, BlockHash: blockHash, BatchHeight: next.batchHeight, Timestamp: e.context.Timestamp,
	}
	for _, entry.Message = range e.outgoing {
		if index, _ := e.channels.peers.findKey(entry.Message.Recipient); entry.Message.Sequence <= e.channels.pending[index].acknowledged {
			continue
		}
		key := protocol.EncodeOutboxKey(entry.Message.Recipient, entry.Message.Sequence)
		e.buffer = entry.AppendTo(e.buffer[:0])
		e.batch.Set(key[:], e.buffer)
	}
	return e.applyBatch(next, MapOutbox)
}
