package partition

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// OpenQueuePage implements engine.QueueReader.
func (p *Partition) OpenQueuePage(destination *protocol.PartitionID, token []byte, limit int) (load func() (engine.QueuePage, error)) {
	page := engine.QueuePage{Streams: slices.Clone(p.Streams().States())}
	if destination != nil {
		err := p.listUnacked(&page, *destination, token, limit)
		return func() (engine.QueuePage, error) { return page, err }
	}
	parked := p.Inbox().Map()
	return func() (_ engine.QueuePage, err error) {
		if len(token) == 0 {
			token = nil
		} else if len(token) != int(inbox.Layout.KeySize) {
			return page, fmt.Errorf("%w: it has %d bytes, expected %d", engine.ErrInvalidPageToken, len(token), inbox.Layout.KeySize)
		}
		page.Messages, page.NextToken, err = inbox.ListMessages(parked, token, limit)
		return page, err
	}
}

func (p *Partition) listUnacked(page *engine.QueuePage, destination protocol.PartitionID, token []byte, limit int) error {
	start, size := binary.Uvarint(token)
	if size != len(token) {
		return fmt.Errorf("%w: %.32x is not a sequence", engine.ErrInvalidPageToken, token)
	}
	state := page.Streams[destination]
	for sequence := max(start, state.Acked.Length+1); sequence <= state.Sent.Length; sequence++ {
		if len(page.Messages) == limit {
			page.NextToken = binary.AppendUvarint(nil, sequence)
			break
		}
		message, found := p.Streams().GetMessage(destination, protocol.Sequence(sequence))
		if !found {
			return fmt.Errorf("%w: this node lacks message %d to partition %d", engine.ErrStreamGap, sequence, destination)
		}
		message.Data = bytes.Clone(message.Data)
		page.Messages = append(page.Messages, message)
	}
	return nil
}
