package outcomes

import (
	"hash/maphash"
	"iter"
	"maps"

	"github.com/corvane-pay/cairn/internal/cpucache"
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
	// prefetchDistance is the number of insertions whose cache misses overlap.
	prefetchDistance = 12
)

// table is a hash table with linear probing, which is at most three quarters full.
type table struct {
	slots []uint64
	count int
	// highestOffset is that of the latest insertion.
	highestOffset uint64
}

func newIndex(seed maphash.Seed) index { return index{seed: seed, tables: map[bucket]*table{}} }

// hashKey returns the hash bits of a slot for an encoded v4.OutcomeKey.
func (x *index) hashKey(encodedKey []byte) uint64 {
	return maphash.Bytes(x.seed, encodedKey)&^offsetMask | 1<<offsetBits
}

// entry is an outcome as the index takes it.
type entry struct {
	bucket       bucket
	hash, offset uint64
}

// insertEntries needs ascending offsets. It grows each table at most once.
func (x *index) insertEntries(entries []entry) {
	for run := range iterateRuns(entries) {
		t := x.tables[run[0].bucket]
		if t == nil {
			t = &table{}
			x.tables[run[0].bucket] = t
		}
		t.count += len(run)
	}
	for run := range iterateRuns(entries) {
		t := x.tables[run[0].bucket]
		t.reserveSlots()
		for index := range run {
			if index+prefetchDistance < len(run) {
				cpucache.PrefetchValue(&t.slots[t.getHome(run[index+prefetchDistance].hash)])
			}
			t.insertSlot(run[index].hash | run[index].offset&offsetMask)
		}
		t.highestOffset = run[len(run)-1].offset
	}
}

// iterateRuns yields the longest sequences of consecutive entries with the same bucket.
func iterateRuns(entries []entry) iter.Seq[[]entry] {
	return func(yield func([]entry) bool) {
		for start, end := 0, 0; start < len(entries); start = end {
			for end < len(entries) && entries[end].bucket == entries[start].bucket {
				end++
			}
			if !yield(entries[start:end]) {
				return
			}
		}
	}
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

// reserveSlots makes room for t.count entries.
func (t *table) reserveSlots() {
	previous := t.slots
	if 4*t.count <= 3*len(previous) {
		return
	}
	slotCount := minSlotCount
	for 4*t.count > 3*slotCount {
		slotCount *= 2
	}
	t.slots = make([]uint64, slotCount)
	for _, slot := range previous {
		if slot != 0 {
			t.insertSlot(slot)
		}
	}
}

func (x *index) prefetchSlot(key bucket, hash uint64) {
	if t := x.tables[key]; t != nil {
		cpucache.PrefetchValue(&t.slots[t.getHome(hash)])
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
}
