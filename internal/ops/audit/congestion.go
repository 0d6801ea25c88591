package audit

import (
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// congestionModel is what a partition knows about congested chains.
type congestionModel struct {
	// peers holds what the latest ack of each partition has stated.
	peers []v4.Peer
	// publishers maps a chain to the congested subscriber that its latest block has named.
	publishers map[protocol.ChainID]protocol.ChainID
	parameters *protocol.Parameters
}

func newCongestionModel(parameters *protocol.Parameters) congestionModel {
	return congestionModel{make([]v4.Peer, parameters.PartitionCount), map[protocol.ChainID]protocol.ChainID{}, parameters}
}

func (c *congestionModel) isCongestedRecipient(chain protocol.ChainID) bool {
	_, found := slices.BinarySearch(c.peers[c.parameters.PartitionOf(chain)].Congestion.Recipients, chain)
	return found
}

func (c *congestionModel) isCongestedPublisher(chain protocol.ChainID) bool {
	_, found := slices.BinarySearch(c.peers[c.parameters.PartitionOf(chain)].Congestion.Publishers, chain)
	return found
}

// canRelay reports whether the acks permit a payment through relay to recipient.
func (c *congestionModel) canRelay(relay, recipient protocol.ChainID) bool {
	fullStreams := c.peers[c.parameters.PartitionOf(relay)].Congestion.FullStreams
	return !c.isCongestedPublisher(relay) && !slices.Contains(fullStreams, c.parameters.PartitionOf(recipient))
}

func (c *congestionModel) recordBlock(block *v4.Block) {
	if delete(c.publishers, block.Chain); block.HasCongestedSubscriber {
		c.publishers[block.Chain] = block.CongestedSubscriber
	}
}

// finishBatch returns the partition's own congested chains and full streams.
func (c *congestionModel) finishBatch(inbox *inboxModel, streams []streamModel) v4.Congestion {
	maps.DeleteFunc(c.publishers, func(_, subscriber protocol.ChainID) bool { return !c.isCongestedRecipient(subscriber) })
	recipients, publishers := slices.Sorted(maps.Keys(inbox.congested)), slices.Sorted(maps.Keys(c.publishers))
	publisherCount := min(len(publishers), v4.MaxCongestedChains)
	for _, chain := range publishers[publisherCount:] {
		delete(c.publishers, chain)
	}
	own := v4.Congestion{Recipients: recipients[:min(len(recipients), v4.MaxCongestedChains)], Publishers: publishers[:publisherCount]}
	for destination := range streams {
		if streams[destination].hasReachedLimit() {
			own.FullStreams = append(own.FullStreams, protocol.PartitionID(destination))
		}
	}
	return own
}

func (c *congestionModel) listPublishers() (pairs []v4.CongestedPublisher) {
	for _, chain := range slices.Sorted(maps.Keys(c.publishers)) {
		pairs = append(pairs, v4.CongestedPublisher{Chain: chain, Subscriber: c.publishers[chain]})
	}
	return pairs
}

func (m *version4Model) isCongested(recipient protocol.ChainID) bool {
	return m.congestion.isCongestedRecipient(recipient) || m.streams[m.genesis.PartitionOf(recipient)].isFull
}

// checkBackpressure checks that an operation of block may send message.
func (m *version4Model) checkBackpressure(block blockID, message *protocol.Message) {
	if m.isCongested(message.Recipient) ||
		message.HasFinalRecipient && (m.isCongested(message.FinalRecipient) || !m.congestion.canRelay(message.Recipient, message.FinalRecipient)) {
		m.addViolation(CheckLedgerRules, "block %d of chain %d executed operation %s, although its way to chain %d is congested",
			block.height, block.chain, message.OperationID, message.Recipient)
	}
}
