package storage

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A replaced head or page stays readable while an older savepoint may refer to
// it. Each write therefore stores a numbered garbage list instead of deleting.
// Pages are content-addressed, so a later checkpoint can need an obsolete page
// again. Its list then revives the key, and the latest mention of a key decides.

type garbageEntry struct {
	key       Key
	isRevived bool
}

func (e *garbageEntry) AppendTo(buffer []byte) []byte {
	return codec.AppendBool(append(buffer, e.key[:]...), e.isRevived)
}

func (e *garbageEntry) Decode(reader *codec.Reader) {
	reader.ReadFixed(e.key[:])
	e.isRevived = reader.ReadBool()
}

// garbageList names keys that no savepoint at or above height needs.
type garbageList struct {
	height  protocol.BatchHeight
	entries []garbageEntry
}

func (l *garbageList) AppendTo(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUvarint(buffer, l.height), l.entries)
}

func (l *garbageList) Decode(reader *codec.Reader) {
	l.height = codec.ReadUnsigned[protocol.BatchHeight](reader)
	l.entries = codec.ReadList[garbageEntry](reader, math.MaxInt32)
}

type garbageListID struct {
	number uint64
	height protocol.BatchHeight
}

// garbageIndex mirrors the stored garbage lists.
type garbageIndex struct {
	lists      []garbageListID
	nextNumber uint64
	// obsoletePages maps each obsolete page to the list that may delete it.
	obsoletePages map[Key]uint64
}

func newGarbageIndex() garbageIndex {
	return garbageIndex{nextNumber: 1, obsoletePages: map[Key]uint64{}}
}

// addPages indexes the pages of list, and removes from it the revivals of keys that are not obsolete.
func (g *garbageIndex) addPages(number uint64, list *garbageList) {
	relevant := list.entries[:0]
	for _, entry := range list.entries {
		switch {
		case entry.key.isHead():
		case !entry.isRevived:
			g.obsoletePages[entry.key] = number
		case g.obsoletePages[entry.key] == 0:
			continue
		default:
			delete(g.obsoletePages, entry.key)
		}
		relevant = append(relevant, entry)
	}
	list.entries = relevant
}

func (g *garbageIndex) addList(number uint64, height protocol.BatchHeight) {
	g.lists, g.nextNumber = append(g.lists, garbageListID{number, height}), number+1
}

func (p *PartitionStore) loadGarbage() error {
	p.garbage = newGarbageIndex()
	prefix := p.appendPrefix(nil, spaceGarbage)
	return scanValues(p.engine, prefix, func(key []byte, list *garbageList) error {
		number := binary.BigEndian.Uint64(key[len(prefix):])
		p.garbage.addPages(number, list)
		p.garbage.addList(number, list.height)
		return nil
	})
}

// storeChange is one atomic write of heads and pages.
type storeChange struct {
	height    protocol.BatchHeight
	mutations []Mutation
	entries   []garbageEntry
}

func (c *storeChange) setKey(key Key, value []byte) {
	c.mutations = append(c.mutations, Mutation{key[:], value})
	if !key.isHead() {
		c.entries = append(c.entries, garbageEntry{key, true})
	}
}

func (c *storeChange) markObsolete(key Key) { c.entries = append(c.entries, garbageEntry{key: key}) }

func (p *PartitionStore) writeChange(change *storeChange) error {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	return p.engine.Write(p.appendGarbageList(change.mutations, &garbageList{change.height, change.entries}))
}

// appendGarbageList indexes list and appends the mutation that stores it, unless
// it is empty. The caller holds writeMutex.
func (p *PartitionStore) appendGarbageList(mutations []Mutation, list *garbageList) []Mutation {
	number := p.garbage.nextNumber
	p.garbage.addPages(number, list)
	if len(list.entries) > 0 {
		p.garbage.addList(number, list.height)
		mutations = append(mutations, Mutation{p.encodeNumberedKey(spaceGarbage, number), codec.Encode(list)})
	}
	return mutations
}

// revivePages cancels the pending deletion of any of items.
func (p *PartitionStore) revivePages(items []Item) error {
	var change storeChange
	p.writeMutex.Lock()
	for index := range items {
		if key := items[index].Key; p.garbage.obsoletePages[key] != 0 {
			change.entries = append(change.entries, garbageEntry{key, true})
		}
	}
	p.writeMutex.Unlock()
	if len(change.entries) == 0 {
		return nil
	}
	return p.writeChange(&change)
}

// CollectGarbage deletes the savepoints below height, which must be that of a
// durable savepoint, and the heads and pages that only they refer to.
//
// It deletes nothing of an unsaved chain. A save that was applied but reported as
// failed, or that preceded a crash, has listed the checkpoint that the chain needs.
// Those keys move to a new list, for a later call.
func (p *PartitionStore) CollectGarbage(height protocol.BatchHeight) error {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	var mutations []Mutation
	savepoints := p.ListSavepoints()
	isUnsaved := collectUnsavedChains(savepoints)
	for ; len(savepoints) > 1 && savepoints[0].Height() < height; savepoints = savepoints[1:] {
		mutations = append(mutations, Mutation{Key: p.encodeSavepoint(savepoints[0]).Key})
	}
	p.savepoints.Store(&savepoints)
	deferred := garbageList{height: height + 1}
	for garbage := &p.garbage; len(garbage.lists) > 0 && garbage.lists[0].height <= height; garbage.lists = garbage.lists[1:] {
		number := garbage.lists[0].number
		listKey := p.encodeNumberedKey(spaceGarbage, number)
		list, err := p.readGarbageList(listKey)
		if err != nil {
			return fmt.Errorf("read garbage list %d of partition %d: %w", number, p.partition, err)
		}
		for index := range list.entries {
			key := &list.entries[index].key
			if !key.isHead() && garbage.obsoletePages[*key] != number {
				continue
			}
			delete(garbage.obsoletePages, *key)
			if id, hasChain := key.findChain(); hasChain && isUnsaved[id] {
				deferred.entries = append(deferred.entries, garbageEntry{key: *key})
			} else {
				mutations = append(mutations, Mutation{Key: key[:]})
			}
		}
		mutations = append(mutations, Mutation{Key: listKey})
	}
	// These keys sort by time, so a new table overlaps only recent ones. Pebble would never reach
	// the depth that starts a compaction, but add a sublevel, which every read visits. Deleting
	// the unused key before the first makes this table overlap all the older ones.
	for _, space := range [...]keySpace{spaceSavepoint, spaceGarbage, spaceHead} {
		mutations = append(mutations, Mutation{Key: p.appendPrefix(nil, space)})
	}
	return p.engine.Write(p.appendGarbageList(mutations, &deferred))
}

// HasCollectedAbove reports whether the store may have deleted a head or page that was
// in use at height. It is true before the first such deletion becomes visible.
func (p *PartitionStore) HasCollectedAbove(height protocol.BatchHeight) bool {
	savepoints := p.ListSavepoints()
	return len(savepoints) == 0 || savepoints[0].Height() > height
}

func (p *PartitionStore) readGarbageList(key []byte) (*garbageList, error) {
	encoded, err := p.engine.Get(key)
	if err != nil {
		return nil, err
	}
	return decodeValue[garbageList](key, encoded)
}

// collectUnsavedChains returns the chains that one of savepoints lacks. A chain with
// no stored checkpoint counts too: its repair can stop at a checkpoint that an
// earlier repair, ended by a crash, has listed as obsolete.
func collectUnsavedChains(savepoints []*Savepoint) map[protocol.ChainID]bool {
	isUnsaved := map[protocol.ChainID]bool{}
	for _, savepoint := range savepoints {
		for _, unsaved := range savepoint.Unsaved {
			isUnsaved[unsaved.Chain] = true
		}
	}
	return isUnsaved
}
