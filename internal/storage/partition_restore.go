package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
)

// Item is a head or a page to import.
type Item struct {
	Key  Key
	Data []byte
}

// Import stores verified items for a later CommitRestore, and reorders the slice. It is
// fastest for several megabytes of keys that no other call interleaves with.
func (p *PartitionStore) Import(items []Item) error {
	defer p.DiscardPrefetch()
	slices.SortFunc(items, func(a, b Item) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	items = slices.CompactFunc(items, func(a, b Item) bool { return a.Key == b.Key })
	for index := range items {
		p.selectCache(items[index].Key).AddPage(items[index].Key, items[index].Data)
	}
	if err := applyWrite(p.faults.DrawWrite(), func() error { return errors.Join(p.revivePages(items), p.writeItems(items)) }); err != nil {
		return fmt.Errorf("import %d bytes into partition %d: %w", countDataBytes(items), p.partition, err)
	}
	return nil
}

func countDataBytes(items []Item) (totalBytes int) {
	for index := range items {
		totalBytes += len(items[index].Data)
	}
	return totalBytes
}

// writeItems takes items with distinct keys in ascending order.
func (p *PartitionStore) writeItems(items []Item) error {
	recordsStart := sort.Search(len(items), func(index int) bool { return keySpace(items[index].Key[0]) == spaceRecordPage })
	if p.pebble != nil && countDataBytes(items[recordsStart:]) >= minIngestBytes {
		if err := p.importExtent(items[recordsStart:]); err != nil || recordsStart == 0 {
			return err
		}
		items = items[:recordsStart]
	}
	mutations := make([]Mutation, len(items))
	for index := range items {
		mutations[index] = Mutation{items[index].Key[:], items[index].Data}
	}
	if countDataBytes(items) < minIngestBytes {
		return p.engine.Write(mutations)
	}
	if space := keySpace(items[0].Key[0]); p.pebble == nil || space != spaceHead && space != spaceColdChannelPage {
		return p.engine.Ingest(mutations)
	}
	// A restore passes heads to the ledger and cold channels to the PageCache, so these tables are not read soon.
	if err := p.Sync(); err != nil {
		return err
	}
	return p.pebble.ingestTables(mutations, coldWrites)
}

// ListKeys returns the key of every stored head and page, in order.
func (p *PartitionStore) ListKeys() ([]Key, error) {
	var keys []Key
	for space := spaceManifestPage; space <= spaceRecordPage; space++ {
		err := p.engine.Scan(p.appendPrefix(nil, space), func(key, _ []byte) error {
			keys = append(keys, Key(key))
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("list keys of partition %d: %w", p.partition, err)
		}
	}
	return keys, nil
}

// DeleteAll durably deletes every savepoint, head, page and extent of the partition.
func (p *PartitionStore) DeleteAll() error {
	keys, err := p.ListKeys()
	if err == nil {
		err = p.CommitRestore(nil, keys)
	}
	if err != nil {
		return err
	}
	return p.deleteAllExtents()
}

// CommitRestore atomically and durably makes savepoint, whose content has been
// imported, the only one, and deletes the keys that it does not refer to. A nil
// savepoint leaves none.
func (p *PartitionStore) CommitRestore(savepoint *Savepoint, unreferenced []Key) error {
	_, err := p.closeExtents()
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	var mutations []Mutation
	for index := range unreferenced {
		mutations = append(mutations, Mutation{Key: unreferenced[index][:]})
	}
	for _, list := range p.garbage.lists {
		mutations = append(mutations, Mutation{Key: p.encodeNumberedKey(spaceGarbage, list.number)})
	}
	for _, old := range p.ListSavepoints() {
		mutations = append(mutations, Mutation{Key: p.encodeSavepoint(old).Key})
	}
	var savepoints []*Savepoint
	if savepoint != nil {
		savepoints, mutations = append(savepoints, savepoint), append(mutations, p.encodeSavepoint(savepoint))
	}
	if err == nil {
		err = applyWrite(p.faults.DrawWrite(), func() error { return p.engine.Write(mutations) })
	}
	if err == nil {
		err = p.Sync()
	}
	if err != nil {
		return fmt.Errorf("commit restore of partition %d: %w", p.partition, err)
	}
	p.garbage = newGarbageIndex()
	p.savepoints.Store(&savepoints)
	return nil
}
