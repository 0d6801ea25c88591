package historystore

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// idTimeBytes is the length of the timestamp at the start of an operation ID.
const idTimeBytes = 6

// bodyModel is what the earlier fields of a segment predict about the next. Any change to it is a change of the format.
type bodyModel struct {
	chains map[uint64]*chainModel
	lastID protocol.OperationID
	// credits holds the messages that the current block is expected to send, and acks those of the batch.
	credits []creditModel
	acks    []protocol.Ack
	// The remaining fields are those of version 4. arrivals holds the current batch's range from each partition, and peaks those of the current ack.
	batchTime   protocol.Timestamp
	parentHash  protocol.Hash
	blockHashes []protocol.Hash
	arrivals    [protocol.MaxPartitions]v4.Range
	peaks       []v4.Hash
	streams     [protocol.MaxPartitions]streamModel
	sent        sentModel
}

// chainModel describes the latest block of a chain in the segment.
type chainModel struct {
	height, batchHeight  uint64
	blockHash, stateHash protocol.Hash
}

type creditModel struct {
	id                                            protocol.OperationID
	recipient, payer, leg, amount, finalRecipient uint64
}

// moveBody moves the body of header, whose version selects the format. So one segment can span an upgrade.
func (c *columnCoder) moveBody(header *protocol.Header, bodyBytes int) {
	isVersion4 := header.HasVersion(protocol.Version4)
	if isVersion4 {
		c.moveVersion4Body(header)
	} else {
		c.moveVersion1Body(uint64(header.Height))
	}
	c.moveBytes(columnOther, bodyBytes-c.getOffset(), nil)
	if isVersion4 {
		c.sent.addBatch(header.Partition, c.sliceBody(0))
	}
}

// moveVersion1Body follows protocol.DecodeBody, which decodes versions 1 to 3.
func (c *columnCoder) moveVersion1Body(batchHeight uint64) {
	var sender uint64
	c.moveList(func(int) {
		sender = c.moveDifference(columnAckSenders, sender)
		c.moveNumber(columnAckRecipients)
		c.moveNumber(columnAckSequences)
	})
	c.acks = c.acks[:0]
	for _, stateColumn := range []column{columnRandom, columnCheckpointHashes} {
		var chain uint64
		c.moveList(func(int) { chain = c.moveBlock(chain, batchHeight, stateColumn) })
	}
	// A batch acknowledges the last consumed message of each channel.
	slices.Reverse(c.acks)
	slices.SortStableFunc(c.acks, protocol.CompareEmittedAcks)
	acks := slices.CompactFunc(c.acks, func(a, b protocol.Ack) bool { return protocol.CompareEmittedAcks(a, b) == 0 })
	c.moveList(func(int) {
		var predicted protocol.Ack
		if len(acks) > 0 {
			predicted = acks[0]
		}
		moved := protocol.Ack{
			Sender:    protocol.ChainID(c.moveDifference(columnPredictedNumbers, uint64(predicted.Sender))),
			Recipient: protocol.ChainID(c.moveDifference(columnPredictedNumbers, uint64(predicted.Recipient))),
		}
		c.moveDifference(columnPredictedNumbers, uint64(predicted.Sequence))
		for len(acks) > 0 && protocol.CompareEmittedAcks(acks[0], moved) <= 0 {
			acks = acks[1:]
		}
	})
}

func (c *columnCoder) moveList(moveItem func(index int)) {
	c.moveItems(c.moveNumber(columnCounts), moveItem)
}

// moveItems stops at an item without a byte, whose columns have ended. So the body's size bounds its time, whatever the count.
func (c *columnCoder) moveItems(count uint64, moveItem func(index int)) {
	for index := 0; uint64(index) < count && c.isMoving(); index++ {
		start := c.getOffset()
		moveItem(index)
		if c.getOffset() == start {
			return
		}
	}
}

func (c *columnCoder) moveBlock(previousChain, batchHeight uint64, stateColumn column) (chain uint64) {
	start := c.getOffset()
	chain = c.moveDifference(columnChains, previousChain)
	model := c.chains[chain]
	var predictedState []byte
	if model == nil {
		model = &chainModel{height: c.moveNumber(columnHeights)}
		c.chains[chain] = model
		c.moveBytes(columnRandom, len(model.blockHash), nil)
		c.moveDifference(columnPreviousBatches, batchHeight)
		stateColumn = columnRandom
	} else {
		model.height = c.moveDifference(columnPredictedNumbers, model.height+1)
		c.moveBytes(columnPredictedBytes, len(model.blockHash), model.blockHash[:])
		c.moveDifference(columnPredictedNumbers, model.batchHeight)
		if stateColumn == columnCheckpointHashes {
			predictedState = model.stateHash[:]
		}
	}
	copy(model.stateHash[:], c.moveBytes(stateColumn, len(model.stateHash), predictedState))
	if isCheckpoint := c.moveNumber(columnFlags) != 0; isCheckpoint {
		c.moveValue(columnCheckpoints, func(reader *codec.Reader) { new(protocol.Checkpoint).Decode(reader) })
	} else {
		c.credits = c.credits[:0]
		var sender uint64
		c.moveList(func(int) { sender = c.moveConsumed(chain, sender) })
		c.moveList(func(int) { c.moveOperation(chain) })
		c.moveList(func(index int) { c.moveOutgoing(chain, index) })
	}
	model.batchHeight, model.blockHash = batchHeight, protocol.ComputeBlockHash(c.sliceBody(start))
	return chain
}

// moveNewID moves an operation ID whose time is close to that of the previous one.
func (c *columnCoder) moveNewID() protocol.OperationID {
	copy(c.lastID[:], c.moveBytes(columnIDTimes, idTimeBytes, c.lastID[:idTimeBytes]))
	copy(c.lastID[idTimeBytes:], c.moveBytes(columnRandom, len(c.lastID)-idTimeBytes, nil))
	return c.lastID
}

func (c *columnCoder) moveText() {
	c.moveBytes(columnTexts, int(min(c.moveNumber(columnTexts), protocol.MaxBodyBytes)), nil)
}

func (c *columnCoder) moveConsumed(chain, previousSender uint64) (sender uint64) {
	sender = c.moveDifference(columnSenders, previousSender)
	c.moveDifference(columnPredictedNumbers, chain)
	sequence := c.moveNumber(columnSequences)
	c.moveDifference(columnPredictedNumbers, uint64(protocol.MessageCredit))
	credit := creditModel{id: c.moveNewID(), payer: c.moveDifference(columnPayers, sender), leg: c.moveNumber(columnFlags), amount: c.moveNumber(columnAmounts)}
	if isRelayed := c.moveNumber(columnFlags) != 0; isRelayed {
		credit.recipient = c.moveNumber(columnRecipients)
		c.credits = append(c.credits, credit)
	}
	c.moveText()
	c.acks = append(c.acks, protocol.Ack{Sender: protocol.ChainID(sender), Recipient: protocol.ChainID(chain), Sequence: protocol.Sequence(sequence)})
	return sender
}

func (c *columnCoder) moveOperation(chain uint64) {
	isTransfer := c.moveChoice(func(rest codec.Reader) bool {
		rest.ReadUvarint()
		rest.ReadRaw(len(protocol.OperationID{}))
		return protocol.OperationKind(rest.ReadUint8()) == protocol.OperationTransfer
	})
	creditCount := len(c.credits)
	if isTransfer {
		c.moveDifference(columnPredictedNumbers, chain)
		c.moveTransfer(chain, c.moveNewID())
	} else {
		c.moveValue(columnOther, func(reader *codec.Reader) { new(protocol.Operation).Decode(reader) })
	}
	if result := c.moveDifference(columnPredictedNumbers, uint64(protocol.ResultApplied)); result != uint64(protocol.ResultApplied) {
		c.credits = c.credits[:creditCount]
	}
}

// moveTransfer moves what follows id in a transfer of payer, and adds its legs to credits.
func (c *columnCoder) moveTransfer(payer uint64, id protocol.OperationID) {
	c.moveDifference(columnPredictedNumbers, uint64(protocol.OperationTransfer))
	c.moveList(func(index int) {
		credit := c.moveLeg()
		credit.id, credit.payer = id, payer
		credit.leg = uint64(index)
		c.credits = append(c.credits, credit)
	})
	c.moveBytes(columnRandom, len(protocol.Signature{}), nil)
}

func (c *columnCoder) moveLeg() creditModel {
	credit := creditModel{recipient: c.moveNumber(columnRecipients), amount: c.moveNumber(columnAmounts)}
	if hasVia := c.moveNumber(columnFlags) != 0; hasVia {
		credit.finalRecipient, credit.recipient = credit.recipient, c.moveNumber(columnRecipients)
	}
	c.moveText()
	return credit
}

func (c *columnCoder) moveOutgoing(chain uint64, index int) {
	var credit creditModel
	if index < len(c.credits) {
		credit = c.credits[index]
	}
	c.moveDifference(columnPredictedNumbers, chain)
	c.moveDifference(columnPredictedNumbers, credit.recipient)
	c.moveNumber(columnSequences)
	c.moveDifference(columnPredictedNumbers, uint64(protocol.MessageCredit))
	c.moveBytes(columnPredictedBytes, len(credit.id), credit.id[:])
	for _, predicted := range [...]uint64{credit.payer, credit.leg, credit.amount} {
		c.moveDifference(columnPredictedNumbers, predicted)
	}
	if hasFinalRecipient := c.moveNumber(columnFlags) != 0; hasFinalRecipient {
		c.moveDifference(columnPredictedNumbers, credit.finalRecipient)
	}
	c.moveText()
}
