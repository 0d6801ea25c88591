package delivery

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// FindUnprovableMessages returns the highest batch with pending messages that may wait for a checkpoint, or 0, and up to maxSenders of
// their senders for each destination. A batch proves nothing once its committee has lost its authority, or if this node cannot read it.
func (s *Service) FindUnprovableMessages(maxSenders int) (height protocol.BatchHeight, senders []protocol.ChainID) {
	for index := range s.backlog.queues {
		queue := &s.backlog.queues[index]
		start, _ := queue.findBatch(s.tip.Header.ReplayFrom)
		end, _ := queue.findBatch(s.batches.unprovableHeight + 1)
		if start >= end {
			continue
		}
		height = max(height, queue.batches[end-1].height)
		limit := len(senders) + maxSenders
		for _, batch := range queue.batches[start:min(end, start+maxSenders)] {
			for _, identity := range batch.identities {
				if len(senders) < limit && !slices.Contains(senders, identity.Sender) && s.isPending(identity) {
					senders = append(senders, identity.Sender)
				}
			}
		}
	}
	return height, senders
}
