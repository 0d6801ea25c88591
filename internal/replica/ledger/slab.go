package ledger

// slotSlab allocates slots in arrays and reuses those of evicted chains. The
// garbage collector follows pointers into a few large objects much faster than
// pointers to many small ones. See docs/internals/earlier-versions.md#memory.
type slotSlab struct {
	unused         []*chainSlot
	allocatedCount int
}

func (s *slotSlab) allocateSlot() *chainSlot {
	if len(s.unused) == 0 {
		array := make([]chainSlot, min(s.allocatedCount+1, maxSlotsPerArray))
		for index := range array {
			s.unused = append(s.unused, &array[index])
		}
		s.allocatedCount += len(array)
	}
	slot := s.unused[len(s.unused)-1]
	s.unused = s.unused[:len(s.unused)-1]
	return slot
}

// moveSlot returns a copy of slot inside the slab.
func (s *slotSlab) moveSlot(slot *chainSlot) *chainSlot {
	moved := s.allocateSlot()
	// The generation never repeats, so a void save of the previous chain stays void.
	generation := moved.generation
	*moved = *slot
	moved.generation = generation
	return moved
}

func (s *slotSlab) freeSlot(slot *chainSlot) {
	*slot = chainSlot{generation: slot.generation + 1}
	s.unused = append(s.unused, slot)
}
