// Package idempotency holds the idempotency keys of one partition in protocol version 4. They belong to
// the partition and not to their chains, so that they expire on idle chains too, and share one budget.
// docs/internals/account-rules.md has the rules.
//
// The package reads no clock, and does no I/O except in Open. It may import the protocol packages.
package idempotency

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Table is the keys after a certified batch, all in memory. Commit must not overlap any other use of it.
type Table struct {
	// entries maps a v4.KeyPosition to its v4.KeyUse. It has every page in memory, so no use of it can fail.
	entries merkle.Map
	// expiries has the latest expiry of each ID in entries.
	expiries map[v4.KeyID]protocol.Timestamp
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
	t := &Table{entries: entries, expiries: make(map[v4.KeyID]protocol.Timestamp, root.Count), counts: map[protocol.ChainID]uint32{}}
	t.iterateEntries(func(loaded entry) bool {
		t.indexEntry(loaded)
		return true
	})
	return t, nil
}

// Map returns the current version of the map, which is hashed and immutable.
func (t *Table) Map() merkle.Map { return t.entries }

// iterateEntries yields the entries in the order of their expiry.
func (t *Table) iterateEntries(yield func(entry) bool) {
	assertInMemory(t.entries.Iterate(nil, func(key, value []byte) bool {
		return yield(entry{v4.ParseKeyPosition(key), decodeUse(value).Chain})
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
	position := v4.KeyPosition{Expiry: t.expiries[id], ID: id}
	if position.Expiry <= now {
		return use, false
	}
	value, found, err := t.entries.Get(position.AppendTo(make([]byte, 0, merkle.MaxKeySize)))
	assertInMemory(err)
	return decodeUse(value), found
}

func (t *Table) indexEntry(added entry) {
	t.expiries[added.ID] = added.Expiry
	t.counts[added.chain]++
}

// Commit applies a finished update of the current version of t.
func (t *Table) Commit(update *Update) {
	for _, removed := range update.removed {
		// A key can be used again before a batch has had room to remove its expired entry.
		if t.expiries[removed.ID] == removed.Expiry {
			delete(t.expiries, removed.ID)
		}
		if t.counts[removed.chain]--; t.counts[removed.chain] == 0 {
			delete(t.counts, removed.chain)
		}
	}
	for _, added := range update.added {
		t.indexEntry(added)
	}
	t.entries = update.entries
}
