package host

import (
	"maps"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
)

// colocatedTips exchanges the leaders of each term with the validator's other nodes on this machine, so that their
// partitions avoid a common leader as those of one process do. It affects only latency, and is safe for concurrent use.
type colocatedTips struct {
	self   protocol.PublicKey
	sender peer.Sender

	mutex    sync.Mutex
	received map[protocol.PartitionID]*protocol.Header
	// sentTerms holds the TermStart that each recipient has got for each hosted partition.
	sentTerms map[tipRoute]protocol.Timestamp
}

type tipRoute struct{ hosted, recipient protocol.PartitionID }

func newColocatedTips(self protocol.PublicKey, sender peer.Sender) *colocatedTips {
	return &colocatedTips{
		self: self, sender: sender,
		received: map[protocol.PartitionID]*protocol.Header{}, sentTerms: map[tipRoute]protocol.Timestamp{},
	}
}

// ShareLeaders tells the validator's node of each of recipients about the terms that have begun since the last call.
func (h *Host) ShareLeaders(recipients []protocol.PartitionID) {
	h.colocated.sendTips(h.listOwnTips(), recipients)
}

func (c *colocatedTips) sendTips(tips []*protocol.Header, recipients []protocol.PartitionID) {
	for _, tip := range tips {
		for _, recipient := range recipients {
			if c.recordSentTerm(tipRoute{tip.Partition, recipient}, tip.Leadership.TermStart) {
				c.sender.Send(c.self, recipient, peer.LaneReplica, replica.EncodeTipNotice(tip))
			}
		}
	}
}

func (c *colocatedTips) recordSentTerm(route tipRoute, termStart protocol.Timestamp) (isNew bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isNew = c.sentTerms[route] != termStart
	c.sentTerms[route] = termStart
	return isNew
}

// handleMessage reports whether payload is a tip notice of the node's own validator.
func (c *colocatedTips) handleMessage(from protocol.PublicKey, lane peer.Lane, payload []byte) bool {
	if from != c.self {
		return false
	}
	tip := replica.DecodeTipNotice(lane, payload)
	if tip == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.received[tip.Partition] = tip
	return true
}

// appendTips appends the received tips, in the order of their partitions.
func (c *colocatedTips) appendTips(tips []*protocol.Header) []*protocol.Header {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, partition := range slices.Sorted(maps.Keys(c.received)) {
		tips = append(tips, c.received[partition])
	}
	return tips
}
