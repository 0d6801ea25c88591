package outcomes

import (
	"hash/maphash"
	"maps"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// index finds the offset of an outcome in the log. It has one hash table for each bucket
// of operation ID timestamps. So a lookup probes one table, the tables that take insertions fit
// the processor's cache, and expiry drops whole tables instead of deleting entries.
type index struct {
	// seed is random, because clients choose the keys. No result depends on it.
	seed   maphash.Seed
	tables map[bucket]*table
	// recent is the table of recentBucket, or nil.
	recent       *table
	recentBucket bucket
}

// bucket is the timestamp of an operation ID in units of v4.OutcomeBucketInterval.
type bucket int64

func getBucket(id protocol.OperationID) bucket {
	return bucket(int64(id.Timestamp()) / v4.OutcomeBucketInterval.Milliseconds())
}

// An element of table.slots has the high bits of a key's hash above the low offsetBits
// of its offset. Zero is an empty slot, so the lowest hash bit is always set.
const (
	offsetBits   = 40
	offsetMask   = 1<<offsetBits - 1
	minSlotCount = 16
)

// table is a hash table with linear probing, which is at most three quarters full.
type table struct {
	slots []uint64
	count int
	// highestOffset is that of the latest insertion.
	highestOffset uint64
}

func newIndex() index { return index{seed: maphash.MakeSeed(), tables: map[bucket]*table{}} }

// hashKey returns the hash bits of a slot for an encoded v4.OutcomeKey.
func (x *index) hashKey(encodedKey []byte) uint64 {
	return maphash.Bytes(x.seed, encodedKey)&^offsetMask | 1<<offsetBits
}

// insertEntry needs ascending offsets.
func (x *index) insertEntry(key bucket, hash, offset uint64) {
	if x.recent == nil || x.recentBucket != key {
		if x.tables[key] == nil {
			x.tables[key] = &table{slots: make([]uint64, minSlotCount)}
		}
		x.recent, x.recentBucket = x.tables[key], key
	}
	t := x.recent
	if t.count++; 4*t.count > 3*len(t.slots) {
		t.doubleSlots()
	}
	t.insertSlot(hash | offset&offsetMask)
	t.highestOffset = offset
}

func (t *table) getHome(slot uint64) int {
	return int(slot >> offsetBits * uint64(len(t.slots)) >> (64 - offsetBits))
}

func (t *table) insertSlot(slot uint64) {
	position := t.getHome(slot)
	for t.slots[position] != 0 {
		position = (position + 1) & (len(t.slots) - 1)
	}
	t.slots[position] = slot
}

func (t *table) doubleSlots() {
	previous := t.slots
	t.slots = make([]uint64, 2*len(previous))
	for _, slot := range previous {
		if slot != 0 {
			t.insertSlot(slot)
		}
	}
}

// hasMatch reports whether isMatch returns true for the offset of an entry with the given bucket and hash.
// isMatch also gets offsets that have expired.
func (x *index) hasMatch(key bucket, hash uint64, isMatch func(offset uint64) bool) bool {
	t := x.tables[key]
	if t == nil {
		return false
	}
	for position := t.getHome(hash); t.slots[position] != 0; position = (position + 1) & (len(t.slots) - 1) {
		slot := t.slots[position]
		if slot&^offsetMask == hash && isMatch(t.highestOffset-(t.highestOffset-slot)&offsetMask) {
			return true
		}
	}
	return false
}

// dropBefore removes the tables whose entries are all below offset.
func (x *index) dropBefore(offset uint64) {
	maps.DeleteFunc(x.tables, func(_ bucket, t *table) bool { return t.highestOffset < offset })
	x.recent = nil
}
