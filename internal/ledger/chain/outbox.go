package chain

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// OutboxCount returns the number of sent messages that have no ack yet.
func (c *Chain) OutboxCount() uint64 { return c.roots[MapOutbox].Count() }

// ApplyAcks removes the outbox entries that acks cover. It ignores acks for other senders.
func (d *Draft) ApplyAcks(acks []protocol.Ack) error {
	if len(acks) == 0 {
		return nil
	}
	c := &d.chain
	if len(acks) == 1 && acks[0].Sender == c.id { // A batch pays only if it saves copies of a page.
		first, last := encodeAckedRange(acks[0])
		return c.deleteRange(MapOutbox, first[:], last[:], d.acquireArena())
	}
	e := d.acquireExecutor(&Context{})
	defer e.release()
	acks = sortAcksDescending(acks)
	for index, ack := range acks {
		if ack.Sender != c.id || index > 0 && acks[index-1].Sender == ack.Sender && acks[index-1].Recipient == ack.Recipient {
			continue // Acks are cumulative, so the highest of a channel covers its others.
		}
		first, last := encodeAckedRange(ack)
		err := c.openMap(MapOutbox).IterateRange(first[:], last[:], func(key, _ []byte) bool {
			e.batch.Delete(key)
			return true
		})
		if err != nil {
			return c.wrapMapError(MapOutbox, err)
		}
	}
	return e.applyBatch(c, MapOutbox)
}

// sortAcksDescending returns acks grouped by channel, with the highest sequence first. It does not modify acks.
func sortAcksDescending(acks []protocol.Ack) []protocol.Ack {
	compareAcks := func(a, b protocol.Ack) int {
		return cmp.Or(cmp.Compare(a.Sender, b.Sender), cmp.Compare(a.Recipient, b.Recipient), cmp.Compare(b.Sequence, a.Sequence))
	}
	if !slices.IsSortedFunc(acks, compareAcks) {
		acks = slices.Clone(acks)
		slices.SortFunc(acks, compareAcks)
	}
	return acks
}

func encodeAckedRange(ack protocol.Ack) (first, last [16]byte) {
	return protocol.EncodeOutboxKey(ack.Recipient, 0), protocol.EncodeOutboxKey(ack.Recipient, ack.Sequence)
}

// IterateOutbox calls visit, until it returns false, for each outbox entry in
// order of recipient and sequence, starting at the given pair and continuing
// with higher recipients. visit may retain the entry but must not modify its Data.
func (c *Chain) IterateOutbox(recipient protocol.ChainID, sequence protocol.Sequence, visit func(*protocol.OutboxEntry) bool) error {
	first := protocol.EncodeOutboxKey(recipient, sequence)
	return c.iterateMap(MapOutbox, first[:], nil, func(_, encoded []byte) (bool, error) {
		entry, err := codec.Decode[protocol.OutboxEntry](encoded)
		return err == nil && visit(entry), err
	})
}

// CountBacklog returns the number of outbox entries for recipient.
func (c *Chain) CountBacklog(recipient protocol.ChainID) (uint64, error) {
	var oldest protocol.Sequence
	err := c.IterateOutbox(recipient, 0, func(entry *protocol.OutboxEntry) bool {
		if entry.Message.Recipient == recipient {
			oldest = entry.Message.Sequence
		}
		return false
	})
	if oldest == 0 {
		return 0, err
	}
	channel, err := c.ReadChannel(recipient)
	if err != nil {
		return 0, err
	}
	return uint64(channel.Sent - oldest + 1), nil
}

// CountSubscriberBacklog returns the largest CountBacklog of a subscriber.
func (c *Chain) CountSubscriberBacklog() (largest uint64, err error) {
	for _, subscriber := range c.State().Subscribers {
		backlog, err := c.CountBacklog(subscriber)
		if err != nil {
			return 0, err
		}
		largest = max(largest, backlog)
	}
	return largest, nil
}

// CountUnfinishedBlocks returns the number of blocks that have outbox entries. It
// reads the whole outbox.
func (c *Chain) CountUnfinishedBlocks() (int, error) {
	heights := make(map[protocol.BlockHeight]struct{})
	err := c.IterateOutbox(0, 0, func(entry *protocol.OutboxEntry) bool {
		heights[entry.BlockHeight] = struct{}{}
		return true
	})
	return len(heights), err
}

// ProveOutbox proves the entries with outbox keys from first to last inclusive
// against the unfinished record. c must be the version at a checkpoint.
func (c *Chain) ProveOutbox(first, last []byte) (merkle.MapProof, error) {
	proof, err := c.openMap(MapOutbox).ProveRange(first, last)
	return proof, c.wrapMapError(MapOutbox, err)
}
