package ledger

import (
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// chainCache holds the loaded chains, within Options.CacheBytes.
type chainCache struct {
	config    *Config
	committed *committedState
	pages     *chainStore

	slots         chainTable
	slab          slotSlab
	evictionQueue []*chainSlot
	// residentBytes and outboxMessages are totals of the current versions.
	residentBytes  int
	outboxMessages uint64
}

// findSlot returns the slot of a chain, or a new one that is not registered
// or loaded. It does not modify the ledger, so parallel tasks may call it.
func (c *chainCache) findSlot(id protocol.ChainID) *chainSlot {
	if slot := c.slots.findSlot(id); slot != nil {
		return slot
	}
	return c.initializeSlot(new(chainSlot), id)
}

// initializeSlot sets slot, which is unused, to the chain's latest checkpoint and returns
// it. It reads only the manifest.
func (c *chainCache) initializeSlot(slot *chainSlot, id protocol.ChainID) *chainSlot {
	entry, found, err := c.committed.findEntry(id)
	if err != nil {
		panic(err) // The manifest is in memory, and Open has decoded every entry.
	}
	slot.id = id
	if found {
		slot.storedRecord.entry = entry
		slot.stored.checkpointRecord, slot.latest.checkpointRecord = &slot.storedRecord, &slot.storedRecord
	}
	return slot
}

// registerSlot makes found, a result of findSlot, the slot of its chain. The
// caller must use the returned slot instead.
func (c *chainCache) registerSlot(found *chainSlot) *chainSlot {
	found.isReferenced = true
	if found.isRegistered {
		return found
	}
	c.committed.peekLock.beginWrite()
	defer c.committed.peekLock.endWrite()
	slot := c.slab.moveSlot(found)
	if slot.stored.exists() {
		slot.setStored(slot.stored)
	}
	c.insertSlot(slot)
	return slot
}

// insertSlot registers slot where it is, which should be in a slab. The caller holds peekLock.
func (c *chainCache) insertSlot(slot *chainSlot) {
	current := slot.current
	slot.isRegistered, slot.isReferenced, slot.current = true, true, chain.Resident{}
	c.setCurrent(slot, current)
	c.slots.insertSlot(slot)
	c.evictionQueue = append(c.evictionQueue, slot)
}

// registerPreloaded registers loaded, unless its chain has a slot or a later checkpoint by now.
func (c *chainCache) registerPreloaded(loaded *chainSlot) {
	if entry, _, _ := c.committed.findEntry(loaded.id); entry == loaded.stored.entry && c.slots.findSlot(loaded.id) == nil {
		c.registerSlot(loaded).isReferenced = false
	}
}

// measureBytes includes the manifest, up to half of the budget. A partition without loaded chains would read each one for each block.
func (c *chainCache) measureBytes() int {
	manifestBytes := min(int(c.committed.manifest.Count())*manifestBytesPerChain, c.config.CacheBytes/2)
	return c.residentBytes + c.slots.count*slotOverheadBytes + manifestBytes
}

// trimCache examines at most scanLimit slots, by the CLOCK algorithm, while the
// cache exceeds its budget.
func (c *chainCache) trimCache(scanLimit int) {
	for range min(scanLimit, len(c.evictionQueue)) {
		if c.measureBytes() <= c.config.CacheBytes {
			return
		}
		slot := c.evictionQueue[0]
		c.evictionQueue[0], c.evictionQueue = nil, c.evictionQueue[1:]
		switch {
		case slot.queuedSaves > 0 || slot.isUnsaved || !slot.stored.exists():
			// The store cannot replace this slot's memory, or its failure state.
		case slot.isReferenced || slot.uncoveredSince != 0 || slot.current.OutboxCount() > 0:
			if !slot.isReleased {
				slot.isReleased = true
				c.releasePages(slot, chain.MapRecentChannels, chain.MapColdChannels, chain.MapOutcomes, chain.MapRecords, chain.MapOutbox)
			}
		default:
			c.evictSlot(slot)
			continue
		}
		slot.isReferenced = false
		c.evictionQueue = append(c.evictionQueue, slot)
	}
}

func (c *chainCache) evictSlot(slot *chainSlot) {
	c.committed.peekLock.beginWrite()
	defer c.committed.peekLock.endWrite()
	c.setCurrent(slot, chain.Resident{})
	c.slots.removeSlot(slot.id)
	c.slab.freeSlot(slot)
}

// releaseColdPages leaves the cold channels of a saved chain to the store's cache, where
// neither blocks nor the garbage collector pay for them. See docs/internals/earlier-versions.md#storage.
func (c *chainCache) releaseColdPages(slot *chainSlot) {
	if slot.current.HasColdPages() && slot.queuedSaves == 0 {
		c.releasePages(slot, chain.MapColdChannels)
	}
}

// releasePages drops the stored pages of a chain that must stay loaded.
func (c *chainCache) releasePages(slot *chainSlot, kinds ...chain.MapKind) {
	c.committed.peekLock.beginWrite()
	defer c.committed.peekLock.endWrite()
	saved := c.pages.getExportBase(slot.id, slot.stored)
	c.setCurrent(slot, chain.NewResident(slot.current.Unpack(c.pages).Release(saved, kinds...).Pack()))
	if slot.stored.version != nil {
		slot.stored.version = new(saved.Release(saved, kinds...).Pack())
		slot.latest = slot.stored
	}
}

// setCurrent replaces the version of a registered slot and maintains the totals.
func (c *chainCache) setCurrent(slot *chainSlot, next chain.Resident) {
	update := chain.NewUpdate(next)
	c.applyUpdate(slot, &update)
}

// applyUpdate is setCurrent for the result of an execution. The caller holds peekLock.
func (c *chainCache) applyUpdate(slot *chainSlot, update *chain.Update) {
	outboxCount, residentBytes := slot.current.OutboxCount(), slot.current.ResidentBytes()
	slot.current.Apply(update)
	c.outboxMessages += slot.current.OutboxCount() - outboxCount
	c.residentBytes += slot.current.ResidentBytes() - residentBytes
}
