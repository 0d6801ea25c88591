package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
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
	mutations, totalBytes := make([]Mutation, len(items)), 0
	for index := range items {
		mutations[index] = Mutation{items[index].Key[:], items[index].Data}
		totalBytes += len(items[index].Data)
		p.selectCache(items[index].Key).AddPage(items[index].Key, items[index].Data)
	}
	write := p.engine.Write
	if totalBytes >= minIngestBytes {
		write = p.engine.Ingest
	}
	if err := applyWrite(p.faults.DrawWrite(), func() error { return errors.Join(p.revivePages(items), write(mutations)) }); err != nil {
		return fmt.Errorf("import %d bytes into partition %d: %w", totalBytes, p.partition, err)
	}
	return nil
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

// DeleteAll durably deletes every savepoint, head and page of the partition.
func (p *PartitionStore) DeleteAll() error {
	keys, err := p.ListKeys()
	if err != nil {
		return err
	}
	return p.CommitRestore(nil, keys)
}

// CommitRestore atomically and durably makes savepoint, whose content has been
// imported, the only one, and deletes the keys that it does not refer to. A nil
// savepoint leaves none.
func (p *PartitionStore) CommitRestore(savepoint *Savepoint, unreferenced []Key) error {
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
	err := applyWrite(p.faults.DrawWrite(), func() error { return p.engine.Write(mutations) })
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
