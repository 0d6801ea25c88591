// Package idempotency holds the idempotency keys of one partition in protocol version 4. They belong to
// the partition and not to their chains, so that they expire on idle chains too, and share one budget.
// docs/internals/account-rules.md has the rules.
//
// The package reads no clock, and does no I/O except in Open. It may import cpucache and the protocol packages.
package idempotency

import (
	"fmt"
	"iter"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Table is the keys after a certified batch, all in memory. Commit must not overlap any other use of it.
type Table struct {
	// entries maps a v4.KeyPosition to its v4.KeyUse. It has every page in memory, so no use of it can fail.
	entries merkle.Map
	// index has a slot for each of entries. A key has several if it was used again before a batch had room to remove it.
	index expiryIndex
	// counts has the number of entries of each chain that has any.
	counts map[protocol.ChainID]uint32
}

// entry is what the indexes of a Table need of a map entry.
type entry struct {
	v4.KeyPosition
	chain protocol.ChainID
}

// Open reads and verifies every page of the map with root. The error is that of a page.
func Open(root merkle.Ref, pages merkle.PageSource) (*Table, error) {
	entries, err := merkle.LoadMap(v4.KeysLayout, root, pages)
	if err != nil {
		return nil, fmt.Errorf("load the idempotency keys: %w", err)
	}
	t := &Table{entries: entries, index: newExpiryIndex(), counts: map[protocol.ChainID]uint32{}}
	t.indexEntries(t.iterateEntries, int(root.Count))
	return t, nil
}

// Map returns the current version of the map, which is hashed and immutable.
func (t *Table) Map() merkle.Map { return t.entries }

// iterateEntries yields the entries in the order of their expiry.
func (t *Table) iterateEntries(yield func(entry) bool) {
	assertInMemory(t.entries.Iterate(nil, func(key, value []byte) bool {
		chain, _ := codec.DecodeUvarint(value)
		return yield(entry{v4.ParseKeyPosition(key), protocol.ChainID(chain)})
	}))
}

func decodeUse(value []byte) (use v4.KeyUse) {
	use.Decode(codec.NewReader(value))
	return use
}

func assertInMemory(err error) {
	if err != nil {
		panic(fmt.Sprintf("idempotency: the map has read a page: %v", err))
	}
}

// findUse returns the use of a key that has not expired at batch time now.
func (t *Table) findUse(id v4.KeyID, now protocol.Timestamp) (use v4.KeyUse, found bool) {
	found = t.index.hasMatch(id, now, func(expiry protocol.Timestamp) bool {
		position := v4.KeyPosition{Expiry: expiry, ID: id}
		value, isPresent, err := t.entries.Get(position.AppendTo(make([]byte, 0, merkle.MaxKeySize)))
		if assertInMemory(err); isPresent {
			use = decodeUse(value)
		}
		return isPresent
	})
	return use, found
}

// indexEntries inserts the slots of count entries in a pass of their own, in which their cache misses overlap.
func (t *Table) indexEntries(entries iter.Seq[entry], count int) {
	slots := make([]slot, 0, count)
	for added := range entries {
		slots = append(slots, t.index.computeSlot(added.KeyPosition))
		t.counts[added.chain]++
	}
	t.index.insertSlots(slots)
}

// Commit applies a finished update of the current version of t.
func (t *Table) Commit(update *Update) {
	if len(update.removed)+len(update.added) == 0 {
		return
	}
	for _, removed := range update.removed {
		t.index.removeSlot(t.index.computeSlot(removed.KeyPosition))
		if t.counts[removed.chain]--; t.counts[removed.chain] == 0 {
			delete(t.counts, removed.chain)
		}
	}
	t.indexEntries(slices.Values(update.added), len(update.added))
	t.entries = update.entries
}
