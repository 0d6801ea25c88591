package storage

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/corvane-pay/cairn/internal/codec"
	"github.com/corvane-pay/cairn/internal/protocol"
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

// addList indexes list, and removes from it the revivals of keys that are not obsolete.
func (g *garbageIndex) addList(number uint64, list *garbageList) {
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
	if list.entries = relevant; len(relevant) > 0 {
		g.lists, g.nextNumber = append(g.lists, garbageListID{number, list.height}), number+1
	}
}

func (p *PartitionStore) loadGarbage() error {
	p.garbage = newGarbageIndex()
	prefix := p.appendPrefix(nil, spaceGarbage)
	return scanValues(p.engine, prefix, func(key []byte, list *garbageList) error {
		p.garbage.addList(binary.BigEndian.Uint64(key[len(prefix):]), list)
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
	list, number := &garbageList{change.height, change.entries}, p.garbage.nextNumber
	if p.garbage.addList(number, list); len(list.entries) > 0 {
		change.mutations = append(change.mutations, Mutation{p.encodeNumberedKey(spaceGarbage, number), codec.Encode(list)})
	}
	return p.engine.Write(change.mutations)
}

// CollectGarbage deletes the savepoints below height, which must be that of a
// durable savepoint, and the heads and pages that only they refer to.
func (p *PartitionStore) CollectGarbage(height protocol.BatchHeight) error {
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	var mutations []Mutation
	savepoints := p.ListSavepoints()
	for ; len(savepoints) > 1 && savepoints[0].Height() < height; savepoints = savepoints[1:] {
		mutations = append(mutations, Mutation{Key: p.encodeSavepoint(savepoints[0]).Key})
	}
	p.savepoints.Store(&savepoints)
	for garbage := &p.garbage; len(garbage.lists) > 0 && garbage.lists[0].height <= height; garbage.lists = garbage.lists[1:] {
		number := garbage.lists[0].number
		listKey := p.encodeNumberedKey(spaceGarbage, number)
		err := scanValues(p.engine, listKey, func(_ []byte, list *garbageList) error {
			for index := range list.entries {
				if key := &list.entries[index].key; key.isHead() || garbage.obsoletePages[*key] == number {
					delete(garbage.obsoletePages, *key)
					mutations = append(mutations, Mutation{Key: key[:]})
				}
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("read garbage list %d of partition %d: %w", number, p.partition, err)
		}
		mutations = append(mutations, Mutation{Key: listKey})
	}
	return p.engine.Write(mutations)
}
