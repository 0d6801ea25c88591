package chain

import (
	"cmp"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/merkle"
	"github.com/corvane-pay/cairn/internal/protocol"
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

	requests []Request // the input of VerifyBlock
	consumed []*protocol.Message
	executed []Request
	results  []protocol.Result // parallel to executed
	outgoing []protocol.Message

	executedIDs    map[protocol.OperationID]struct{}
	channels       []pendingChannel
	channelIndexes map[protocol.ChainID]int
	recordEdits    merkle.Batch
	batch          merkle.Batch // scratch
	buffer         []byte       // scratch
}

// pendingChannel is a channel that the block has read.
type pendingChannel struct {
	Channel
	original Channel
	peer     protocol.ChainID
	needsAck bool
}

var executorPool = sync.Pool{New: func() any {
	return &executor{executedIDs: map[protocol.OperationID]struct{}{}, channelIndexes: map[protocol.ChainID]int{}}
}}

func acquireExecutor(c *Chain, context *Context) *executor {
	e := executorPool.Get().(*executor)
	e.previous, e.context, e.state, e.derivesKeys = c, *context, c.state, false
	e.usedBytes, e.limitBytes, e.sequencedCount = blockOverheadBytes, protocol.MaxBlockBytes, 0
	return e
}

// release returns e to the pool. Its cost follows the size of the last block,
// not of the largest, which is why it does not clear whole maps.
func (e *executor) release() {
	for i := range e.channels {
		delete(e.channelIndexes, e.channels[i].peer)
	}
	for i := range e.executed {
		delete(e.executedIDs, e.executed[i].Operation.ID)
	}
	e.previous, e.channels, e.results = nil, e.channels[:0], e.results[:0]
	e.requests, e.executed = resetSlice(e.requests), resetSlice(e.executed)
	e.consumed, e.outgoing = resetSlice(e.consumed), resetSlice(e.outgoing)
	e.recordEdits.Reset()
	e.batch.Reset()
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
		channel, err := e.loadChannel(added[i].Recipient)
		if err != nil {
			return false, err
		}
		channel.Sent++
		added[i].Sequence = channel.Sent
	}
	e.usedBytes, e.sequencedCount = usedBytes, len(e.outgoing)
	return true, nil
}

// loadChannel returns the modifiable channel with peer. The pointer is valid
// until the next call.
func (e *executor) loadChannel(peer protocol.ChainID) (*pendingChannel, error) {
	index, found := e.channelIndexes[peer]
	if !found {
		channel, err := e.previous.ReadChannel(peer)
		if err != nil {
			return nil, err
		}
		index = len(e.channels)
		e.channelIndexes[peer] = index
		e.channels = append(e.channels, pendingChannel{Channel: channel, original: channel, peer: peer})
	}
	return &e.channels[index], nil
}

func (e *executor) appendEffects(effects *Effects) {
	start := len(effects.Acks)
	for i := range e.channels {
		if channel := &e.channels[i]; channel.needsAck {
			effects.Acks = append(effects.Acks, protocol.Ack{Sender: channel.peer, Recipient: e.previous.id, Sequence: channel.Received})
		}
	}
	slices.SortFunc(effects.Acks[start:], func(left, right protocol.Ack) int { return cmp.Compare(left.Sender, right.Sender) })
	effects.Authorizations = append(effects.Authorizations, e.executed...)
}

// writeNextState gives next, a new copy of the chain, the execution state after the
// block. finishBlock completes it once the block's hash is known.
func (e *executor) writeNextState(next *Chain) error {
	next.state = e.state
	for i := range e.channels {
		if channel := &e.channels[i]; channel.Channel != channel.original {
			key := encodeChannelKey(channel.peer)
			e.buffer = channel.appendTo(e.buffer[:0])
			e.batch.Set(key[:], e.buffer)
		}
	}
	if err := cmp.Or(next.applyBatch(MapChannels, &e.batch), next.applyBatch(MapRecords, &e.recordEdits)); err != nil {
		return err
	}
	for i, result := range e.results {
		e.buffer = NewOutcome(result, e.executed[i].Digest, next.height+1, e.context.BatchHeight).appendTo(e.buffer[:0])
		e.batch.Set(e.executed[i].Operation.ID[:], e.buffer)
	}
	return next.insertOutcomes(&e.batch)
}

// finishBlock advances next past the block and queues its outgoing messages.
func (e *executor) finishBlock(next *Chain, blockHash protocol.Hash) error {
	next.advanceHeight(e.context.BatchHeight, blockHash)
	entry := protocol.OutboxEntry{
		BlockHeight: next.height, BlockHash: blockHash, BatchHeight: next.batchHeight, Timestamp: e.context.Timestamp,
	}
	for _, entry.Message = range e.outgoing {
		key := protocol.EncodeOutboxKey(entry.Message.Recipient, entry.Message.Sequence)
		e.buffer = entry.AppendTo(e.buffer[:0])
		e.batch.Set(key[:], e.buffer)
	}
	return next.applyBatch(MapOutbox, &e.batch)
}
