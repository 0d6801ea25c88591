// Package inbox owns one partition's certified inbox of protocol version 4: the messages that have left their
// streams and that no block has consumed yet. docs/internals/streams.md describes it.
//
// An Inbox is the state after a certified batch. An execution writes to an Update, and only Inbox.Commit changes
// what readers see. Nothing is safe for concurrent use, except that several Updates may read one Inbox at once.
//
// The package reads no clock, and does no I/O except through a merkle.PageSource. It may import the formats and utilities.
package inbox

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Inbox has one FIFO queue for each recipient and sender. Beside the pages of its map, which Release drops, it
// keeps a fixed-size summary of each recipient and one bit for each parked position.
type Inbox struct {
	parameters *protocol.Parameters
	messages   merkle.Map
	recipients map[protocol.ChainID]summary
	positions  positionSet
	// congested lists all recipients with at least v4.CongestionThreshold messages, in order. It is never modified.
	congested []protocol.ChainID
	// commitCount identifies the version on which an Update is based.
	commitCount uint64
}

type summary struct {
	count uint64
	// oldest is the recipient's least item by compareAge. From its removal until findOldest, only its parkTime is set.
	oldest item
	// nextSender is where the rotation continues.
	nextSender protocol.ChainID
}

// Open returns the inbox with the root v4.PartitionState.Inbox. It reads and verifies every page once, and keeps
// none. pages may be nil if root is zero and Release is never called. Open retains parameters.
func Open(parameters *protocol.Parameters, root merkle.Ref, pages merkle.PageSource) (*Inbox, error) {
	opened := &Inbox{parameters: parameters, messages: merkle.OpenMap(Layout, root, pages)}
	err := opened.messages.Iterate(nil, func(key, value []byte) bool {
		added := decodeItem(key, value)
		if opened.addItem(&added) == v4.CongestionThreshold {
			opened.congested = append(opened.congested, added.recipient)
		}
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("open inbox: %w", err)
	}
	return opened, nil
}

// Map returns the current version of the certified map, for a save.
func (i *Inbox) Map() merkle.Map { return i.messages }

// Release drops from memory the pages of saved, a result of Map whose pages are all in the PageSource.
func (i *Inbox) Release(saved merkle.Map) { i.messages = i.messages.ReleaseWithRoot(saved) }

// Count returns the number of parked messages.
func (i *Inbox) Count() uint64 { return i.messages.Count() }

// CountRecipients returns the number of chains that have a parked message.
func (i *Inbox) CountRecipients() int { return len(i.recipients) }

// CountMessages returns the number of parked messages of recipient. It reads no page.
func (i *Inbox) CountMessages(recipient protocol.ChainID) uint64 {
	return i.recipients[recipient].count
}

// ListCongested returns v4.Congestion.Recipients, which must not be modified.
func (i *Inbox) ListCongested() []protocol.ChainID { return limitCongested(i.congested) }

func limitCongested(congested []protocol.ChainID) []protocol.ChainID {
	count := min(len(congested), v4.MaxCongestedChains)
	return congested[:count:count]
}

// HasParked reports whether any of count messages from the partition source, from the sequence first on,
// is parked. It reads no page.
func (i *Inbox) HasParked(source protocol.PartitionID, first protocol.Sequence, count uint64) bool {
	return i.positions.containsAny(source, uint64(first), count)
}

// Commit applies a finished update of the current version of i. Afterwards, every Update of i needs a Reset.
func (i *Inbox) Commit(update *Update) {
	if update.inbox != i || !update.isFinished {
		panic("inbox: Commit needs a finished update of this inbox")
	}
	update.checkCurrent()
	i.commitCount++
	if len(update.taken)+len(update.parked) == 0 {
		return
	}
	// Additions come first, so that a recipient whose old messages are all taken keeps its position in the rotation.
	for index := range update.parked {
		i.addItem(&update.parked[index])
	}
	for index := range update.taken {
		i.removeItem(&update.taken[index])
	}
	i.messages, i.congested = update.messages, update.congested
	if len(i.recipients) == 0 {
		i.recipients, i.positions = nil, nil // A Go map keeps the memory of its greatest size.
	}
}

// addItem returns the recipient's new number of messages.
func (i *Inbox) addItem(added *item) uint64 {
	if i.recipients == nil {
		i.recipients, i.positions = map[protocol.ChainID]summary{}, positionSet{}
	}
	target := i.recipients[added.recipient]
	if target.count == 0 || target.oldest.sequence != 0 && compareAge(added, &target.oldest) < 0 {
		target.oldest = *added
	}
	target.count++
	i.recipients[added.recipient] = target
	i.positions.add(i.parameters.PartitionOf(added.sender), uint64(added.sequence))
	return target.count
}

func (i *Inbox) removeItem(removed *item) {
	i.positions.remove(i.parameters.PartitionOf(removed.sender), uint64(removed.sequence))
	target := i.recipients[removed.recipient]
	if target.count--; target.count == 0 {
		delete(i.recipients, removed.recipient)
		return
	}
	if target.oldest == *removed {
		target.oldest = item{parkTime: removed.parkTime}
	}
	target.nextSender = removed.sender + 1
	i.recipients[removed.recipient] = target
}
