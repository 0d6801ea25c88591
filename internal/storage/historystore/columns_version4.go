package historystore

import (
	"bytes"
	"crypto/subtle"
	"math/bits"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage/columnzip"
)

// streamModel is what the earlier batches of a segment predict about the streams to and from one partition.
type streamModel struct {
	ackHeight, ackLength, ackBytes uint64
	consumedLength, sentLength     uint64
}

func (c *columnCoder) moveStreamPartition() uint64 {
	return c.moveNumber(columnStreamPartitions) % protocol.MaxPartitions
}

// movePartitionCount stores, once in a segment, what assigns a message to its stream.
func (c *columnCoder) movePartitionCount() {
	if !c.hasVersion4 {
		count := c.moveSelection(columnOther, func(codec.Reader) uint64 { return uint64(c.sent.parameters.PartitionCount) })
		c.sent.parameters.PartitionCount, c.hasVersion4 = int(min(max(count, 1), protocol.MaxPartitions)), true
	}
}

func (c *columnCoder) moveAck() {
	partition := c.moveStreamPartition()
	stream, sent := &c.streams[partition], c.sent.streams[partition]
	previousLength := stream.ackLength
	stream.ackHeight = c.moveDifference(columnAckHeights, stream.ackHeight)
	stream.ackLength = c.moveDifference(columnStreamLengths, previousLength)
	stream.ackBytes = c.moveDifference(columnPredictedNumbers, stream.ackBytes+sent.predictSize(previousLength, stream.ackLength))
	c.peaks = sent.appendPeaks(c.peaks[:0], stream.ackLength)
	// An ack has the peaks from the highest bit in which the two lengths differ.
	newPeakCount := bits.OnesCount64(stream.ackLength & (1<<bits.Len64(stream.ackLength^previousLength) - 1))
	predicted := c.peaks[max(len(c.peaks)-newPeakCount, 0):]
	c.moveItems(c.moveDifference(columnPredictedNumbers, uint64(newPeakCount)), func(index int) {
		if index < len(predicted) && c.moveMatch(predicted[index][:]) {
			return
		}
		c.moveBytes(columnRandom, len(v4.Hash{}), nil)
	})
	c.moveValue(columnOther, new(v4.Congestion).Decode)
}

// moveMatch moves predicted if the body continues with it, and reports whether it does.
func (c *columnCoder) moveMatch(predicted []byte) bool {
	isMatch := c.moveSelection(columnPredictedNumbers, func(rest codec.Reader) uint64 {
		if bytes.Equal(rest.ReadRaw(len(predicted)), predicted) {
			return 0
		}
		return 1
	}) == 0
	if isMatch && c.isDecoding {
		c.output = append(c.output, predicted...)
	} else if isMatch {
		c.input.ReadRaw(len(predicted))
	}
	return isMatch
}

// moveSplitID moves an operation ID whose time is close to that of its batch.
func (c *columnCoder) moveSplitID() (id protocol.OperationID) {
	var random [8]byte
	if c.isDecoding {
		c.readers[columnRandom].ReadFixed(random[:])
		id = columnzip.JoinID(c.readers[columnIDTimes].ReadUvarint(), random, int64(c.batchTime))
		c.output = append(c.output, id[:]...)
		return id
	}
	c.input.ReadFixed(id[:])
	number, random := columnzip.SplitID(id, int64(c.batchTime))
	c.columns[columnIDTimes] = codec.AppendUvarint(c.columns[columnIDTimes], number)
	c.columns[columnRandom] = append(c.columns[columnRandom], random[:]...)
	return id
}

// maskHeader XORs the hashes that follow from the segment with their predictions, so a second call restores them.
// body has just been moved. The first bytes of two stay, so that damage shows at its own batch and without the votes.
func (c *columnCoder) maskHeader(header *protocol.Header, body []byte) {
	const checkedBytes = 8
	bodyHash, blocksRoot := protocol.ComputeBodyHash(body), merkle.ComputeListRoot(c.blockHashes)
	subtle.XORBytes(header.Parent[checkedBytes:], header.Parent[checkedBytes:], c.parentHash[checkedBytes:])
	subtle.XORBytes(header.BodyHash[checkedBytes:], header.BodyHash[checkedBytes:], bodyHash[checkedBytes:])
	subtle.XORBytes(header.BlocksRoot[:], header.BlocksRoot[:], blocksRoot[:])
}

// moveVersion4Body follows v4.Batch.Decode.
func (c *columnCoder) moveVersion4Body(header *protocol.Header) {
	batchHeight := uint64(header.Height)
	c.batchTime, c.blockHashes = header.Timestamp, c.blockHashes[:0]
	c.movePartitionCount()
	c.moveList(func(int) { c.moveAck() })
	clear(c.arrivals[:c.sent.parameters.PartitionCount])
	c.moveList(func(int) {
		partition := c.moveStreamPartition()
		c.arrivals[partition] = c.moveRange(&c.streams[partition].consumedLength)
	})
	var chain uint64
	c.moveList(func(int) { chain = c.moveVersion4Block(chain, batchHeight) })
	c.moveList(func(int) {
		c.moveSequence(1)
		c.moveNumber(columnRecipients)
		c.moveMessageFields()
	})
	c.moveList(func(int) { c.moveRange(&c.streams[c.moveStreamPartition()].sentLength) })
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
	flags := c.moveByte(columnBlockFlags, 0)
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
	c.blockHashes = append(c.blockHashes, model.blockHash)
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

// moveSequence stores a sequence as an offset in the batch's range from the partition of its sender, or as it is if
// that lacks it. skippedCount is the number of uvarints between the sequence and the message's flags.
func (c *columnCoder) moveSequence(skippedCount int) {
	var sender uint64
	if rest := *c.getSource(columnSenders); c.isDecoding {
		sender = rest.ReadUvarint()
	} else {
		for range 1 + skippedCount {
			rest.ReadUvarint()
		}
		rest.ReadUint8()
		sender = rest.ReadUvarint()
	}
	arrived := c.arrivals[c.sent.parameters.PartitionOf(protocol.ChainID(sender))]
	isParked := c.moveSelection(columnIsParked, func(rest codec.Reader) uint64 {
		if sequence := rest.ReadUvarint(); arrived.Start < sequence && sequence <= arrived.End() {
			return 0
		}
		return 1
	}) != 0
	if isParked {
		arrived = v4.Range{}
	}
	c.moveDifference(columnSequences, arrived.Start+arrived.Count/2)
}

func (c *columnCoder) moveMessageFields() {
	flags := c.moveByte(columnFlags, byte(protocol.MessageCredit))
	c.moveNumber(columnSenders)
	c.moveNumber(columnHeights)
	c.moveSplitID()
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
	c.moveSequence(0)
	c.moveMessageFields()
	if action := c.moveByte(columnFlags, byte(v4.ActionAccept)); action&v4.FlagSubscribers != 0 {
		c.moveSubscribers()
	}
}

func (c *columnCoder) moveVersion4Operation() {
	isTransfer := !c.moveChoice(func(rest codec.Reader) bool {
		rest.ReadRaw(len(protocol.OperationID{}))
		return protocol.OperationKind(rest.ReadUint8()) != protocol.OperationTransfer
	})
	if isTransfer {
		c.moveTransfer(0, c.moveSplitID())
	} else {
		c.moveValue(columnOther, func(reader *codec.Reader) {
			new(protocol.Operation).DecodeWithoutChain(reader, new(codec.Arena[protocol.Leg]))
		})
	}
	result := c.moveByte(columnFlags, byte(protocol.ResultApplied))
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
