package idempotency

import (
	"hash/maphash"
	"math/bits"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const (
	minSlotCount = 16
	// prefetchDistance is the number of insertions whose cache misses overlap.
	prefetchDistance = 16
)

// expiryIndex finds the expiries, and so the map keys, of a v4.KeyID. It is a hash table with linear probing, because
// a joiner fills it before it votes, and a Go map of a full partition takes seconds. See journal/account-rules.md.
type expiryIndex struct {
	// seed is random, because clients choose the keys. No result depends on it.
	seed maphash.Seed
	// slots has a power of two of elements, of which at most three quarters are in use.
	slots []slot
	count int
}

// slot has 32 bits of an ID's hash above the low 32 bits of its expiry, which span 49 days. It is 0 if it is empty.
type slot uint64

func newExpiryIndex() expiryIndex {
	return expiryIndex{seed: maphash.MakeSeed(), slots: make([]slot, minSlotCount)}
}

func (x *expiryIndex) computeSlot(position v4.KeyPosition) slot {
	return slot(maphash.Comparable(x.seed, position.ID)>>32|1)<<32 | slot(uint32(position.Expiry))
}

func (x *expiryIndex) getHome(s slot) int {
	return int(s >> (64 - bits.TrailingZeros(uint(len(x.slots)))))
}

func (x *expiryIndex) getNext(index int) int { return (index + 1) & (len(x.slots) - 1) }

// insertSlots also shrinks the table if removals have left it mostly empty.
func (x *expiryIndex) insertSlots(added []slot) {
	x.count += len(added)
	if previous := x.slots; 4*x.count > 3*len(previous) || 8*x.count < len(previous) && len(previous) > minSlotCount {
		x.slots = make([]slot, max(minSlotCount, 1<<bits.Len(uint(x.count+x.count/2))))
		x.storeSlots(previous)
	}
	x.storeSlots(added)
}

func (x *expiryIndex) storeSlots(slots []slot) {
	for position, stored := range slots {
		if position+prefetchDistance < len(slots) {
			cpucache.PrefetchValue(&x.slots[x.getHome(slots[position+prefetchDistance])])
		}
		if stored == 0 {
			continue
		}
		index := x.getHome(stored)
		for x.slots[index] != 0 {
			index = x.getNext(index)
		}
		x.slots[index] = stored
	}
}

// removeSlot needs a slot that x has. It moves later ones back, so that no empty slot separates one from its home.
func (x *expiryIndex) removeSlot(removed slot) {
	free, mask := x.getHome(removed), len(x.slots)-1
	for x.slots[free] != removed {
		free = x.getNext(free)
	}
	for index := x.getNext(free); x.slots[index] != 0; index = x.getNext(index) {
		if (index-x.getHome(x.slots[index]))&mask >= (index-free)&mask {
			x.slots[free], free = x.slots[index], index
		}
	}
	x.slots[free] = 0
	x.count--
}

// hasMatch reports whether isMatch returns true for an expiry of id after now. isMatch also gets wrong ones, all after now.
func (x *expiryIndex) hasMatch(id v4.KeyID, now protocol.Timestamp, isMatch func(expiry protocol.Timestamp) bool) bool {
	earliest := now + 1
	probe := x.computeSlot(v4.KeyPosition{Expiry: earliest, ID: id})
	for index := x.getHome(probe); x.slots[index] != 0; index = x.getNext(index) {
		if found := x.slots[index]; found>>32 == probe>>32 && isMatch(earliest+protocol.Timestamp(uint32(found-probe))) {
			return true
		}
	}
	return false
}
