package idempotency

import (
	"hash/maphash"
	"iter"

	"github.com/corvane-pay/cairn/internal/cpucache"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const minSlotCount = 16

// groupIndex finds the groups that may have a v4.KeyID. It is a hash table with linear probing, because
// a joiner fills it before it votes, and a Go map of a full partition takes seconds. See journal/idempotency-keys.md.
type groupIndex struct {
	// seed is random, because clients choose the keys. No result depends on it.
	seed maphash.Seed
	// count of the slots are in use, which is at most four fifths.
	slots []slot
	count int
	// positions is indexed by a group's number. freeNumbers lists its unused elements.
	positions   []v4.KeyGroupPosition
	freeNumbers []uint32
}

// slot has 32 bits of an ID's hash above the number of its group. It is 0 if it is empty.
type slot uint64

func newGroupIndex(keyCount int) groupIndex {
	return groupIndex{seed: maphash.MakeSeed(), slots: make([]slot, computeSlotCount(keyCount))}
}

func computeSlotCount(keyCount int) int { return max(minSlotCount, keyCount+keyCount*3/4) }

// hashID returns a slot without a group number.
func (x *groupIndex) hashID(id v4.KeyID) slot {
	return slot(maphash.Comparable(x.seed, id)>>32|1) << 32
}

// getHome ascends with the hash, so a resize reads and writes its slots in order.
func (x *groupIndex) getHome(s slot) int { return int(uint64(s>>32) * uint64(len(x.slots)) >> 32) }

func (x *groupIndex) getNext(index int) int {
	if index++; index == len(x.slots) {
		return 0
	}
	return index
}

// appendHashes starts to load the home of each result, so that the cache misses of a group overlap.
func (x *groupIndex) appendHashes(hashes []slot, group *v4.KeyGroup) []slot {
	for use := range group.IterateUses {
		hashes = append(hashes, x.hashID(use.KeyID))
		cpucache.PrefetchValue(&x.slots[x.getHome(hashes[len(hashes)-1])])
	}
	return hashes
}

func (x *groupIndex) addGroup(group *v4.KeyGroup) {
	number := uint32(len(x.positions))
	if last := len(x.freeNumbers) - 1; last >= 0 {
		number, x.freeNumbers = x.freeNumbers[last], x.freeNumbers[:last]
		x.positions[number] = group.Position
	} else {
		x.positions = append(x.positions, group.Position)
	}
	hashes := x.appendHashes(make([]slot, 0, v4.MaxGroupKeys), group)
	if x.count += len(hashes); 5*x.count > 4*len(x.slots) {
		x.resizeSlots()
	}
	for _, hash := range hashes {
		x.storeSlot(hash | slot(number))
	}
}

// removeGroup needs a group that x has.
func (x *groupIndex) removeGroup(group *v4.KeyGroup) {
	var number uint32
	for _, hash := range x.appendHashes(make([]slot, 0, v4.MaxGroupKeys), group) {
		index := x.getHome(hash)
		for x.slots[index]>>32 != hash>>32 || x.positions[uint32(x.slots[index])] != group.Position {
			index = x.getNext(index)
		}
		number = uint32(x.slots[index])
		x.removeSlot(index)
	}
	x.freeNumbers = append(x.freeNumbers, number)
	if x.count == 0 {
		*x = newGroupIndex(0)
	} else if 8*x.count < len(x.slots) && len(x.slots) > minSlotCount {
		x.resizeSlots()
	}
}

func (x *groupIndex) resizeSlots() {
	previous := x.slots
	x.slots = make([]slot, computeSlotCount(x.count))
	for _, stored := range previous {
		if stored != 0 {
			x.storeSlot(stored)
		}
	}
}

func (x *groupIndex) storeSlot(stored slot) {
	index := x.getHome(stored)
	for x.slots[index] != 0 {
		index = x.getNext(index)
	}
	x.slots[index] = stored
}

// removeSlot moves later slots back, so that no empty one separates a slot from its home.
func (x *groupIndex) removeSlot(free int) {
	measureDistance := func(from, to int) int { return (to - from + len(x.slots)) % len(x.slots) }
	for index := x.getNext(free); x.slots[index] != 0; index = x.getNext(index) {
		if measureDistance(x.getHome(x.slots[index]), index) >= measureDistance(free, index) {
			x.slots[free], free = x.slots[index], index
		}
	}
	x.slots[free] = 0
	x.count--
}

// iterateCandidates yields the position of each group that has id, and rarely another.
func (x *groupIndex) iterateCandidates(id v4.KeyID) iter.Seq[*v4.KeyGroupPosition] {
	return func(yield func(*v4.KeyGroupPosition) bool) {
		hash := x.hashID(id)
		for index := x.getHome(hash); x.slots[index] != 0; index = x.getNext(index) {
			if found := x.slots[index]; found>>32 == hash>>32 && !yield(&x.positions[uint32(found)]) {
				return
			}
		}
	}
}
