package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// history is the certified blocks of every chain, rebuilt from observed proposals.
type history struct {
	blocks map[protocol.ChainID][]*protocol.Block
	acks   []protocol.Ack
	// unopened holds the blocks of height 0, whose chains are not open.
	unopened []*protocol.Block
	streams  *streamAudit
	drain    drainAudit
	// earlierHeights holds the height of each chain's last block before protocol version 4.
	earlierHeights map[protocol.ChainID]protocol.BlockHeight
}

func (c *checker) newHistory() *history {
	return &history{
		blocks: map[protocol.ChainID][]*protocol.Block{}, earlierHeights: map[protocol.ChainID]protocol.BlockHeight{},
		streams: newStreamAudit(c.simulation.network), drain: drainAudit{findEpoch: c.simulation.findEpoch},
	}
}

type channelKey struct{ sender, recipient protocol.ChainID }

// auditHistory checks the whole run once every outbox is empty.
func (c *checker) auditHistory(final *finalState) {
	h := c.newHistory()
	h.streams.allowsReplacedAcks = c.allowsReplacedAcks
	var err error
	for partition := range protocol.PartitionID(c.simulation.network.PartitionCount) {
		err = errors.Join(err, c.collectPartition(h, partition))
	}
	if err == nil {
		err = errors.Join(h.checkChannels(), h.drain.checkConversion(),
			h.checkOperations(c.simulation.network, c.answers), h.checkReads(c.reads), h.checkBalances(final))
	}
	if err == nil && c.simulation.scenario.usesAccountRules {
		err = c.simulation.checkAccountRules(h.streams)
	}
	if err != nil {
		c.reportViolation("audit: %w", err)
	}
	c.simulation.counters["answered operation"] += len(c.answers)
	c.simulation.counters["certified batch"] += len(c.certified)
}

// collectPartition follows parent hashes from the tip, so that every certificate
// that was observed must lie on one line of batches.
func (c *checker) collectPartition(h *history, partition protocol.PartitionID) error {
	batches := make([]*proposal, c.tips[partition])
	hash := c.certified[batchKey{partition, c.tips[partition]}]
	for index := range slices.Backward(batches) {
		if batches[index] = c.proposals[hash]; batches[index] == nil {
			return fmt.Errorf("batch %d of partition %d is certified but was never proposed", index+1, partition)
		}
		c.observeCertified(&batches[index].header)
		hash = batches[index].header.Parent
	}
	for _, batch := range batches {
		if err := h.addBatch(c.simulation.network, batch); err != nil {
			return fmt.Errorf("certified batch %d of partition %d: %w", batch.header.Height, partition, err)
		}
	}
	return nil
}

func (h *history) addBatch(network *protocol.Network, p *proposal) error {
	if p.header.HasVersion(protocol.Version4) {
		batch, err := p.decodeStreamBatch(network)
		if err != nil {
			return err
		}
		return h.streams.addBatch(h, &p.header, &batch.Body)
	}
	body, _, err := protocol.DecodeBody(network, p.header.Partition, p.body)
	if err != nil {
		return err
	}
	h.acks = append(append(h.acks, body.IncomingAcks...), body.EmittedAcks...)
	h.streams.skipBatch(&p.header)
	err = h.drain.addBatch(&p.header, body)
	for index := 0; err == nil && index < body.BlockCount(); index++ {
		block := body.GetBlock(index)
		err = h.addBlock(block, false)
		h.earlierHeights[block.Chain] = block.Height
	}
	return err
}

func (h *history) addBlock(block *protocol.Block, isOfVersion4 bool) error {
	earlierCount := len(h.blocks[block.Chain])
	switch {
	case isOfVersion4 && block.Height == 0 && earlierCount == int(h.earlierHeights[block.Chain]) && block.Chain >= openChainCount:
		h.unopened = append(h.unopened, block)
	case int(block.Height) == earlierCount+1:
		h.blocks[block.Chain] = append(h.blocks[block.Chain], block)
	default:
		return fmt.Errorf("block %d of chain %d has height %d", earlierCount+1, block.Chain, block.Height)
	}
	return nil
}

// iterateBlocks yields the blocks of each chain in order. Those of height 0 precede its others of protocol version 4.
func (h *history) iterateBlocks(yield func(*protocol.Block) bool) {
	var earlier, later []*protocol.Block
	for id, blocks := range h.blocks {
		earlier, later = append(earlier, blocks[:h.earlierHeights[id]]...), append(later, blocks[h.earlierHeights[id]:]...)
	}
	slices.Values(slices.Concat(earlier, h.unopened, later))(yield)
}

// checkChannels requires that each channel consumed exactly what was sent (P1).
func (h *history) checkChannels() error {
	type channel struct{ sent, consumed []protocol.Message }
	channels := map[channelKey]*channel{}
	getChannel := func(sender, recipient protocol.ChainID) *channel {
		key := channelKey{sender, recipient}
		if channels[key] == nil {
			channels[key] = &channel{}
		}
		return channels[key]
	}
	for block := range h.iterateBlocks {
		for _, message := range block.Outgoing {
			outgoing := getChannel(block.Chain, message.Recipient)
			outgoing.sent = append(outgoing.sent, message)
		}
		for _, message := range block.Consumed {
			incoming := getChannel(message.Sender, block.Chain)
			incoming.consumed = append(incoming.consumed, message)
		}
	}
	for key, channel := range channels {
		if !slices.EqualFunc(channel.sent, channel.consumed, func(sent, consumed protocol.Message) bool { return sent.Equal(&consumed) }) {
			return fmt.Errorf("P1: the %d messages that chain %d sent differ from the %d that chain %d consumed",
				len(channel.sent), key.sender, len(channel.consumed), key.recipient)
		}
	}
	for _, ack := range h.acks {
		if int(ack.Sequence) > len(getChannel(ack.Sender, ack.Recipient).consumed) {
			return fmt.Errorf("P1: ack %+v covers a message that was not consumed", ack)
		}
	}
	return h.streams.checkInputs()
}

// checkOperations requires that each operation is signed, executed at most once,
// and agrees with every answer about it.
func (h *history) checkOperations(network *protocol.Network, answers []answer) error {
	type outcome struct {
		result protocol.Result
		height protocol.BlockHeight
	}
	outcomes := map[protocol.OperationID]outcome{}
	for block := range h.iterateBlocks {
		for i := range block.Operations {
			operation := &block.Operations[i].Operation
			if _, isRepeated := outcomes[operation.ID]; isRepeated || operation.Signature != computeSignature(operation, network) {
				return fmt.Errorf("operation %s in block %d of chain %d is repeated or not signed", operation.ID, block.Height, block.Chain)
			}
			outcomes[operation.ID] = outcome{block.Operations[i].Result, block.Height}
		}
	}
	for _, answer := range answers {
		// An expired operation has the zero outcome, as has one that is in no block.
		answered := outcome{answer.result.Outcome.Result, answer.result.Outcome.BlockHeight}
		if expected := outcomes[answer.operation.ID]; answered != expected {
			return fmt.Errorf("operation %s was answered with %+v (%v), but the history has %+v", answer.operation.ID, answered, answer.result, expected)
		}
	}
	return nil
}

// checkReads requires that every state that a node served is the certified one (P2).
func (h *history) checkReads(reads []chainRead) error {
	convertedHashes := map[protocol.ChainID]protocol.Hash{}
	for _, read := range reads {
		blocks := h.blocks[read.id]
		if read.isOfVersion4 && read.height > 0 && read.height == h.earlierHeights[read.id] {
			// No block has the state hash that the conversion has given the chain.
			if other, found := convertedHashes[read.id]; found && other != read.stateHash {
				return fmt.Errorf("P2: chain %d was converted to the states %s and %s", read.id, other, read.stateHash)
			}
			convertedHashes[read.id] = read.stateHash
		} else if read.height > 0 && (int(read.height) > len(blocks) || blocks[read.height-1].StateHash != read.stateHash) {
			return fmt.Errorf("P2: chain %d was served at height %d with state %s, which is not certified", read.id, read.height, read.stateHash)
		}
	}
	return nil
}

// checkBalances requires that balances follow from the payments and sum to the supply.
func (h *history) checkBalances(final *finalState) error {
	var total, supply protocol.Amount
	for _, account := range final.accounts {
		supply += account.Balance
	}
	for id, read := range final.chains {
		var expected protocol.Amount
		if id < openChainCount {
			expected = final.accounts[id].Balance
		}
		for _, block := range h.blocks[id] {
			expected += sumPayments(block.Consumed) - sumPayments(block.Outgoing)
		}
		total += read.balance
		if read.balance != expected {
			return fmt.Errorf("chain %d has balance %d, expected %d", id, read.balance, expected)
		}
	}
	if total != supply {
		return fmt.Errorf("balances sum to %d, expected %d", total, supply)
	}
	return nil
}

func sumPayments(messages []protocol.Message) (total protocol.Amount) {
	for i := range messages {
		if messages[i].Kind == protocol.MessageCredit || messages[i].Kind == protocol.MessageRefund {
			total += messages[i].Amount
		}
	}
	return total
}
