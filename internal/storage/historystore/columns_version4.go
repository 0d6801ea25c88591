package historystore

import (
	"bytes"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// streamModel is what the earlier batches of a segment predict about the streams to and from one partition.
type streamModel struct {
	ackHeight, ackLength, ackBytes uint64
	consumedLength, sentLength     uint64
}

func (c *columnCoder) moveStreamPartition() *streamModel {
	return &c.streams[c.moveNumber(columnStreamPartitions)%protocol.MaxPartitions]
}

// moveVersion4Body follows v4.Batch.Decode.
func (c *columnCoder) moveVersion4Body(batchHeight uint64) {
	c.moveList(func(int) {
		stream := c.moveStreamPartition()
		stream.ackHeight = c.moveDifference(columnAckHeights, stream.ackHeight)
		stream.ackLength = c.moveDifference(columnStreamLengths, stream.ackLength)
		stream.ackBytes = c.moveDifference(columnStreamLengths, stream.ackBytes)
		c.moveList(func(int) { c.moveBytes(columnRandom, len(v4.Hash{}), nil) })
		c.moveValue(columnOther, new(v4.Congestion).Decode)
	})
	c.arrivals = c.arrivals[:0]
	c.moveList(func(int) { c.arrivals = append(c.arrivals, c.moveRange(&c.moveStreamPartition().consumedLength)) })
	var chain uint64
	c.moveList(func(int) { chain = c.moveVersion4Block(chain, batchHeight) })
	c.moveList(func(int) {
		c.moveSequence()
		c.moveNumber(columnRecipients)
		c.moveMessageFields()
	})
	c.moveList(func(int) { c.moveRange(&c.moveStreamPartition().sentLength) })
}

// moveRange moves a range that is expected to start at length, and sets length to its end.
func (c *columnCoder) moveRange(length *uint64) (moved v4.Range) {
	moved.Start = c.moveDifference(columnPredictedNumbers, *length)
	moved.Count = c.moveNumber(columnStreamLengths)
	*length = moved.End()
	return moved
}

func (c *columnCoder) moveVersion4Block(previousChain, batchHeight uint64) (chain uint64) {
	start := c.getOffset()
	chain = c.moveDifference(columnChains, previousChain)
	model, parentBytes := c.chains[chain], v4.CountParentBytes(protocol.ChainID(chain))
	if model == nil {
		model = &chainModel{height: c.moveNumber(columnHeights)}
		c.chains[chain] = model
		if model.height != 0 {
			c.moveDifference(columnPreviousBatches, batchHeight)
			c.moveBytes(columnRandom, parentBytes, nil)
			c.moveStateHash(model, false)
		}
	} else if model.height = c.moveDifference(columnPredictedNumbers, model.height+1); model.height != 0 {
		c.moveDifference(columnPredictedNumbers, model.batchHeight)
		c.moveBytes(columnPredictedBytes, parentBytes, model.blockHash[:])
		c.moveStateHash(model, c.moveChoice(func(rest codec.Reader) bool {
			return bytes.Equal(rest.ReadRaw(len(model.stateHash)), model.stateHash[:])
		}))
	}
	flags := c.moveByte(columnBlockFlags)
	if flags&v4.FlagConsumed != 0 {
		c.moveList(func(int) { c.moveVersion4Consumed() })
	}
	if flags&v4.FlagOperations != 0 {
		c.moveList(func(int) { c.moveVersion4Operation() })
	}
	if flags&v4.FlagCongestedSubscriber != 0 {
		c.moveNumber(columnOther)
	}
	if v4.CheckpointForm(flags&v4.CheckpointFormMask) == v4.CheckpointWithRecord && c.moveNumber(columnCounts) != 0 {
		c.moveBytes(columnRandom, len(v4.Hash{}), nil)
	}
	model.batchHeight, model.blockHash = batchHeight, v4.ComputeBlockHash(c.sliceBody(start))
	if model.height == 0 {
		delete(c.chains, chain) // The next block does not link to this one.
	}
	return chain
}

func (c *columnCoder) moveStateHash(model *chainModel, isUnchanged bool) {
	if isUnchanged {
		c.moveBytes(columnPredictedBytes, len(model.stateHash), model.stateHash[:])
	} else {
		copy(model.stateHash[:], c.moveBytes(columnRandom, len(model.stateHash), nil))
	}
}

// moveSequence stores a sequence as an offset in one of the batch's incoming ranges, or as it is if none has it.
func (c *columnCoder) moveSequence() {
	number := c.moveSelection(columnRangeNumbers, func(rest codec.Reader) uint64 {
		sequence := rest.ReadUvarint()
		return uint64(1 + slices.IndexFunc(c.arrivals, func(r v4.Range) bool { return r.Start < sequence && sequence <= r.End() }))
	})
	var predicted uint64
	if number > 0 && number <= uint64(len(c.arrivals)) {
		predicted = c.arrivals[number-1].Start + c.arrivals[number-1].Count/2
	}
	c.moveDifference(columnSequences, predicted)
}

func (c *columnCoder) moveMessageFields() {
	flags := c.moveByte(columnFlags)
	c.moveNumber(columnSenders)
	c.moveNumber(columnHeights)
	c.moveNewID()
	c.moveNumber(columnAmounts)
	if flags&v4.FlagPayer != 0 {
		c.moveNumber(columnPayers)
	}
	if flags&v4.FlagLeg != 0 {
		c.moveNumber(columnOther)
	}
	if flags&v4.FlagFinalRecipient != 0 {
		c.moveNumber(columnRecipients)
	}
	if flags&v4.FlagData != 0 {
		c.moveText()
	}
}

func (c *columnCoder) moveSubscribers() { c.moveList(func(int) { c.moveNumber(columnOther) }) }

func (c *columnCoder) moveVersion4Consumed() {
	c.moveSequence()
	c.moveMessageFields()
	if action := c.moveByte(columnFlags); action&v4.FlagSubscribers != 0 {
		c.moveSubscribers()
	}
}

func (c *columnCoder) moveVersion4Operation() {
	isTransfer := c.moveChoice(func(rest codec.Reader) bool {
		rest.ReadRaw(len(protocol.OperationID{}))
		return protocol.OperationKind(rest.ReadUint8()) == protocol.OperationTransfer
	})
	if isTransfer {
		c.moveTransfer(0)
	} else {
		c.moveValue(columnOther, func(reader *codec.Reader) {
			new(protocol.Operation).DecodeWithoutChain(reader, new(codec.Arena[protocol.Leg]))
		})
	}
	result := c.moveByte(columnFlags)
	if result&v4.FlagSubscribers != 0 {
		c.moveSubscribers()
	}
	if result&v4.FlagPayout != 0 {
		c.moveList(func(int) { c.moveLeg() })
	}
	if result&v4.FlagRecoveryTime != 0 {
		c.moveValue(columnOther, func(reader *codec.Reader) { reader.ReadInt64() })
	}
	if protocol.Result(result).NamesFirstOperation() {
		c.moveBytes(columnRandom, len(protocol.OperationID{}), nil)
	}
	c.credits = c.credits[:0] // The body has no outgoing messages.
}
