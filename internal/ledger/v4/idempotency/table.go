// Package idempotency holds the idempotency keys of one partition in protocol version 4. They belong to
// the partition and not to their chains, so that they expire on idle chains too, and share one budget.
// docs/internals/account-rules.md has the rules.
//
// The package reads no clock, and does no I/O except in Open. It may import cpucache and the protocol packages.
package idempotency

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// typicalKeyBytes sizes the index of a stored map. The index grows if the keys are smaller.
const typicalKeyBytes = 43

// Table is the keys after a certified batch, all in memory. Commit must not overlap any other use of it.
type Table struct {
	// entries holds each v4.KeyGroup. It has every page in memory, so no use of it can fail.
	entries merkle.Map
	// index has each use of entries. A key has several if it was used again before a batch had room to remove it.
	index groupIndex
	// counts has the number of uses of each chain that has any.
	counts map[protocol.ChainID]uint32
}

// Open reads and verifies every page of the map with root. The error is that of a page.
func Open(root merkle.Ref, pages merkle.PageSource) (*Table, error) {
	entries, err := merkle.LoadMap(v4.KeysLayout, root, pages)
	if err != nil {
		return nil, fmt.Errorf("load the idempotency keys: %w", err)
	}
	t := &Table{entries: entries, index: newGroupIndex(int(root.Bytes / typicalKeyBytes)), counts: map[protocol.ChainID]uint32{}}
	counted := make(chan struct{})
	go func() {
		defer close(counted)
		for group := range t.iterateGroups {
			t.countUses(&group)
		}
	}()
	for group := range t.iterateGroups {
		t.index.addGroup(&group)
	}
	<-counted
	return t, nil
}

// Map returns the current version of the map, which is hashed and immutable.
func (t *Table) Map() merkle.Map { return t.entries }

// CountKeys returns the number of uses that the map has.
func (t *Table) CountKeys() uint64 { return uint64(t.index.count) }

// MeasureBudgetShare returns the size of the map as a share of v4.SharedKeyBytes.
func (t *Table) MeasureBudgetShare() float64 { return float64(t.entries.Bytes()) / v4.SharedKeyBytes }

// iterateGroups yields the groups in the order of their expiry.
func (t *Table) iterateGroups(yield func(v4.KeyGroup) bool) {
	assertInMemory(t.entries.Iterate(nil, func(key, value []byte) bool {
		return yield(v4.KeyGroup{Position: v4.KeyGroupPosition(key), Value: value})
	}))
}

func assertInMemory(err error) {
	if err != nil {
		panic(fmt.Sprintf("idempotency: the map has read a page: %v", err))
	}
}

// IsKeyInUse reports whether operation is a repeat or a conflict in a batch at time now, and so sends no message.
func (t *Table) IsKeyInUse(operation *protocol.Operation, now protocol.Timestamp) (found bool) {
	if operation.Idempotency != nil {
		_, found = t.findUse(v4.ComputeKeyID(operation), now)
	}
	return found
}

// findUse returns the use of a key that has not expired at batch time now.
func (t *Table) findUse(id v4.KeyID, now protocol.Timestamp) (_ v4.KeyUse, found bool) {
	for position := range t.index.iterateCandidates(id) {
		if position.Expiry() <= now {
			continue
		}
		value, _, err := t.entries.Get(position[:])
		assertInMemory(err)
		group := v4.KeyGroup{Position: *position, Value: value}
		for use := range group.IterateUses {
			if use.KeyID == id {
				return *use, true
			}
		}
	}
	return v4.KeyUse{}, false
}

func (t *Table) countUses(group *v4.KeyGroup) {
	for use := range group.IterateUses {
		t.counts[use.Chain]++
	}
}

// Commit applies a finished update of the current version of t.
func (t *Table) Commit(update *Update) {
	for index := range update.removed {
		group := &update.removed[index]
		t.index.removeGroup(group)
		for use := range group.IterateUses {
			if t.counts[use.Chain]--; t.counts[use.Chain] == 0 {
				delete(t.counts, use.Chain)
			}
		}
	}
	for index := range update.added {
		t.index.addGroup(&update.added[index])
		t.countUses(&update.added[index])
	}
	if len(update.removed)+len(update.added) > 0 {
		t.entries = update.entries
	}
}
