package audit

import (
	"bytes"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// This file holds the checks of batches, blocks and operations that all protocol versions share.

// applyBatch checks batch against the ledger rules and applies it to the model.
func (p *partition) applyBatch(batch *protocol.CertifiedBatch) {
	header, original := &batch.Certificate.Header, v4.FindOriginal(batch.Body)
	if parent := p.header; parent != nil && (header.Parent != parent.ComputeHash() || header.Timestamp < parent.Timestamp) {
		p.addViolation(CheckOrder, "batch %d of partition %d does not follow the certified batch %d", header.Height, p.id, parent.Height)
	}
	p.header = header
	p.checkOutageVotes(batch)
	if original != nil && p.version4 != nil {
		p.version4.compareListedRoots()
	}
	if p.start.containsBatch(header.Height, header.Timestamp) {
		return
	}
	p.counts.Batches++
	if original == nil {
		p.applyChannelBatch(batch)
	} else {
		p.version4.applyBatch(original)
	}
	if change := batch.Body.EpochChange; change != nil && change.Block.FindCommitteeChange() != nil {
		p.controls = newControlModel(&change.Block.FindCommitteeChange().Record)
	}
	p.compareWithReplay(header.Height)
}

func (p *partition) checkPaymentsRoot(computed protocol.Hash) {
	if p.header.PaymentsRoot != computed {
		p.addViolation(CheckEqualHashes, "the payments root of batch %d of partition %d is not that of its blocks", p.header.Height, p.id)
	}
}

// blockID names a block of the batch that the replay is applying.
type blockID struct {
	chain  protocol.ChainID
	height protocol.BlockHeight
}

// blockEffect is what a block changes in its chain.
type blockEffect struct {
	// parentPrefix is the part of the previous block's hash that the block holds.
	parentPrefix    []byte
	hash, stateHash protocol.Hash
	// balanceChange is modulo 2^64.
	balanceChange protocol.Amount
}

// appendBlock checks that block follows the latest of chain, and makes it the latest.
func (p *partition) appendBlock(chain *chainModel, block blockID, effect blockEffect) {
	if !p.hasFullModel && block.height <= chain.startHeight {
		return // The listed balance includes this block.
	}
	if block.height != chain.height+1 || !chain.blockHash.IsZero() && !bytes.HasPrefix(chain.blockHash[:], effect.parentPrefix) {
		p.addViolation(CheckOrder, "block %d of chain %d in batch %d does not follow the certified block %d",
			block.height, block.chain, p.header.Height, chain.height)
	}
	if chain.height == chain.startHeight {
		chain.firstBatchHeight = p.header.Height
	}
	chain.height = block.height
	chain.blockHash, chain.stateHash = effect.hash, effect.stateHash
	chain.balanceChange += effect.balanceChange
	if chain.hasStartBalance && chain.startBalance+chain.balanceChange > p.genesis.Supply {
		p.addViolation(CheckConservation, "block %d of chain %d leaves a balance below 0 or above the supply", block.height, block.chain)
	}
}

// recordConsumed passes a message that a block has consumed to matchMessages, and returns the money that it carries.
func (p *partition) recordConsumed(message *protocol.Message, senderHeight protocol.BlockHeight) protocol.Amount {
	p.consumedMessages = append(p.consumedMessages, timedMessage{message, p.header.Timestamp, senderHeight})
	p.counts.ConsumedMessages++
	return getMoney(message)
}

// recordSent is recordConsumed for a message that a block has sent.
func (p *partition) recordSent(message *protocol.Message, senderHeight protocol.BlockHeight) protocol.Amount {
	destination := p.genesis.PartitionOf(message.Recipient)
	p.sentMessages[destination] = append(p.sentMessages[destination], timedMessage{message, p.header.Timestamp, senderHeight})
	return getMoney(message)
}

func carriesMoney(message *protocol.Message) bool {
	return message.Kind == protocol.MessageCredit || message.Kind == protocol.MessageRefund
}

func getMoney(message *protocol.Message) protocol.Amount {
	if carriesMoney(message) {
		return message.Amount
	}
	return 0
}

// applyOperation takes the legs that operation pays if it is applied.
func (p *partition) applyOperation(block blockID, operation *protocol.Operation, result protocol.Result, legs []protocol.Leg) {
	p.counts.Operations++
	key := operationKey{block.chain, operation.ID}
	if !p.executed.addOperation(key, p.header.Timestamp, &p.genesis.Parameters) {
		p.addViolation(CheckExactlyOnce, "chain %d executed operation %s again in block %d", key.chain, key.id, block.height)
	}
	if age := p.header.Timestamp.Sub(key.id.Timestamp()); age.Abs() > p.genesis.OperationTTL {
		p.addViolation(CheckExactlyOnce, "block %d of chain %d executed operation %s at age %s, outside its time to live",
			block.height, key.chain, key.id, age)
	}
	p.checkOperationRules(block, operation, result)
	p.compareClientResults(block, operation.ID, legs, result)
}
