package audit

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// partition is the audit's model of one partition, with the evidence that concerns it.
type partition struct {
	*auditor
	id     protocol.PartitionID
	counts Counts
	// genesisChains is in chain order, and empty if the accounts are not available.
	genesisChains []Balance

	// mutex guards the partition while nodes and files are read concurrently.
	mutex sync.Mutex
	// hosts is in descending order of batch height.
	hosts []host
	// listedHost has listed every chain, in fullListing.
	listedHost          *node
	fullListing         chainListing
	otherListings       []chainListing
	latestTimestamp     protocol.Timestamp
	observations        map[protocol.ChainID]*observation
	observationsByBatch map[protocol.BatchHeight][]*observation
	// clientResults holds what clients recorded about operations of this partition's chains.
	clientResults map[operationKey]*clientResult
	votes         map[voteKey]protocol.Hash
	// outageVotes holds, by header hash, the votes received during an outage of their voter.
	outageVotes map[protocol.Hash][]outageVote
	outages     map[protocol.PublicKey][]*outage

	// The replay applies the batches that end contains and start does not.
	start, end cut
	// listedHeight is the lowest batch at which a node may answer.
	listedHeight protocol.BatchHeight
	feed         feed
	header       *protocol.Header
	chains       map[protocol.ChainID]*chainModel
	outgoing     map[channel]outgoingCounters
	received     map[channel]protocol.Sequence
	executed     operationWindow
	// sentMessages holds the messages of the current replayWindow by destination partition.
	sentMessages [][]timedMessage
	// consumedMessages holds the messages consumed in the current replayWindow.
	consumedMessages []timedMessage
	// parkedMessages holds the messages parked in the current replayWindow.
	parkedMessages []timedMessage
	// emittedAcks holds, after a closing, the acks emitted in the current replayWindow.
	emittedAcks []protocol.Ack
	// inFlight holds the unconsumed messages to this partition's chains.
	inFlight map[messageKey]timedMessage
	controls controlModel
	// hasAccounts reports that exactly the open chains have a rowModel.account. Otherwise one has only its status and holds.
	hasAccounts bool
	// convertedHeight is that of the last batch of version 3, if the replay has passed it.
	convertedHeight protocol.BatchHeight
	// changedHashes holds the pairs of answers, the earlier one first, that differ only if the conversion separates them.
	changedHashes [][2]*observation
	// version4 is nil while the partition has an earlier protocol version.
	version4 *version4Model
}

// chainModel is what the replayed blocks imply about a chain.
type chainModel struct {
	startHeight protocol.BlockHeight
	// firstBatchHeight is the batch of the block after startHeight, or the last of a closing that includes that block.
	firstBatchHeight protocol.BatchHeight
	// Without the genesis accounts, startBalance follows from the first answer about the chain.
	startBalance    protocol.Amount
	hasStartBalance bool
	// balanceChange is modulo 2^64.
	balanceChange protocol.Amount
	height        protocol.BlockHeight
	// The hashes are zero until a block has been replayed.
	blockHash, stateHash protocol.Hash
	outboxSize           uint64
	unpaid               *unpaidModel
	// idleChannels is in recipient order. An entry is outdated while partition.outgoing has its channel.
	idleChannels []idleChannel
	row          rowModel
}

// idleChannel is an outgoing channel whose messages are all acknowledged.
type idleChannel struct {
	recipient protocol.ChainID
	sent      protocol.Sequence
}

func (c *chainModel) findIdleChannel(recipient protocol.ChainID) (index int, found bool) {
	return slices.BinarySearchFunc(c.idleChannels, recipient, func(idle idleChannel, id protocol.ChainID) int { return cmp.Compare(idle.recipient, id) })
}

func (c *chainModel) setIdleChannel(idle idleChannel) {
	if index, found := c.findIdleChannel(idle.recipient); found {
		c.idleChannels[index] = idle
	} else {
		c.idleChannels = slices.Insert(c.idleChannels, index, idle)
	}
}

type channel struct{ sender, recipient protocol.ChainID }

type outgoingCounters struct{ sent, acknowledged protocol.Sequence }

type messageKey struct {
	channel
	sequence protocol.Sequence
}

func getMessageKey(message *protocol.Message) messageKey {
	return messageKey{channel{message.Sender, message.Recipient}, message.Sequence}
}

// timedMessage is a message and the timestamp of the batch that sent, parked or consumed it.
type timedMessage struct {
	*protocol.Message
	timestamp protocol.Timestamp
	// senderHeight is that of the block that sent the message, from protocol version 4 on.
	senderHeight protocol.BlockHeight
}

// detach returns a copy of m that does not retain its batch.
func (m timedMessage) detach() timedMessage {
	m.Message = new(*m.Message)
	m.Data = bytes.Clone(m.Data)
	return m
}

func newPartition(a *auditor, id protocol.PartitionID) *partition {
	p := &partition{
		auditor: a, id: id, controls: newControlModel(&a.genesis.Committee),
		observations:        map[protocol.ChainID]*observation{},
		observationsByBatch: map[protocol.BatchHeight][]*observation{},
		clientResults:       map[operationKey]*clientResult{},
		votes:               map[voteKey]protocol.Hash{},
		outageVotes:         map[protocol.Hash][]outageVote{},
		outages:             map[protocol.PublicKey][]*outage{},
		chains:              map[protocol.ChainID]*chainModel{},
		outgoing:            map[channel]outgoingCounters{},
		received:            map[channel]protocol.Sequence{},
		sentMessages:        make([][]timedMessage, a.genesis.PartitionCount),
		inFlight:            map[messageKey]timedMessage{},
	}
	if !a.mayConvert() {
		p.version4 = newVersion4Model(p)
	}
	return p
}

func (a *auditor) getPartition(chain protocol.ChainID) *partition {
	return a.partitions[a.genesis.PartitionOf(chain)]
}

// getChain returns the model of a chain, creating it if the chain is idle or the start state lacks it.
func (p *partition) getChain(id protocol.ChainID) *chainModel {
	chain := p.chains[id]
	if chain == nil {
		chain = &chainModel{hasStartBalance: p.accounts != nil || p.closing != nil || !p.hasFullModel}
		p.chains[id] = chain
		if !p.hasFullModel {
			p.loadListedChain(id, chain)
		}
	}
	return chain
}

// getReceived returns the last consumed sequence of a channel. If the replay has not seen it, that is the one at genesis.
func (p *partition) getReceived(key channel) (last protocol.Sequence, known bool) {
	if last, known = p.received[key]; !known {
		last = p.pastChannels.CountMessages(key.sender, key.recipient)
	}
	return last, known
}

// getOutgoing is getReceived for the sender's counters.
func (p *partition) getOutgoing(key channel) (counters outgoingCounters, known bool) {
	if counters, known = p.outgoing[key]; known {
		return counters, true
	}
	if chain := p.chains[key.sender]; chain != nil {
		if index, found := chain.findIdleChannel(key.recipient); found {
			return outgoingCounters{chain.idleChannels[index].sent, chain.idleChannels[index].sent}, true
		}
	}
	sent := p.pastChannels.CountMessages(key.sender, key.recipient)
	return outgoingCounters{sent, sent}, false
}

type operationKey struct {
	chain protocol.ChainID
	id    protocol.OperationID
}

// operationWindow holds the recently executed operations, in two generations.
type operationWindow struct {
	current, previous map[operationKey]struct{}
	expiry            protocol.Timestamp
}

// addOperation reports whether key is new. Two executions within the time to live
// of one ID are at most twice that time apart, so older ones need not be kept.
func (w *operationWindow) addOperation(key operationKey, timestamp protocol.Timestamp, parameters *protocol.Parameters) bool {
	if timestamp > w.expiry {
		w.previous, w.current, w.expiry = w.current, map[operationKey]struct{}{}, timestamp.Add(2*parameters.OperationTTL)
	}
	_, inPrevious := w.previous[key]
	count := len(w.current)
	w.current[key] = struct{}{}
	return !inPrevious && len(w.current) > count
}
