package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/lab/fault"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// PartitionStore holds the snapshots, manifest and savepoints of one partition.
// Only ReadPage verifies content: other readers check what they load against its hash.
type PartitionStore struct {
	*Store
	partition  protocol.PartitionID
	savepoints atomic.Pointer[[]*Savepoint]
	prefetch   atomic.Pointer[Prefetch]

	// writeMutex orders writes, so that garbage agrees with the engine.
	writeMutex sync.Mutex
	garbage    garbageIndex
}

// OpenPartition loads the savepoints and pending deletions of partition.
func (s *Store) OpenPartition(partition protocol.PartitionID) (*PartitionStore, error) {
	p := &PartitionStore{Store: new(*s), partition: partition}
	if s.writeBufferBytes > 0 {
		p.engine = newBufferedEngine(s.engine, s.writeBufferBytes)
	}
	var savepoints []*Savepoint
	err := scanValues(s.engine, p.appendPrefix(nil, spaceSavepoint), func(_ []byte, savepoint *Savepoint) error {
		savepoints = append(savepoints, savepoint)
		return nil
	})
	if err == nil {
		err = p.loadGarbage()
	}
	if err != nil {
		return nil, fmt.Errorf("open store of partition %d: %w", partition, err)
	}
	p.savepoints.Store(&savepoints)
	return p, nil
}

// Read returns the head or page at key, or ErrNotFound.
func (p *PartitionStore) Read(key Key) ([]byte, error) {
	if value := p.prefetch.Load().takeValue(key); value != nil {
		return value, nil
	}
	return p.engine.Get(key[:])
}

// ReadPage implements chain.PageSource.
func (p *PartitionStore) ReadPage(id protocol.ChainID, kind chain.MapKind, ref merkle.Ref, buffer []byte) ([]byte, error) {
	key := p.LocatePage(id, kind, ref)
	cache := p.selectCache(key)
	if data, found := cache.AppendPage(buffer, key); found {
		return data, nil
	}
	data, err := uncachedPages{p}.ReadPage(id, kind, ref, buffer)
	if err == nil {
		cache.AddPage(key, data)
	}
	return data, err
}

// UncachedPages returns a source that reads every page from the engine.
func (p *PartitionStore) UncachedPages() chain.PageSource { return uncachedPages{p} }

type uncachedPages struct{ store *PartitionStore }

func (u uncachedPages) ReadPage(id protocol.ChainID, kind chain.MapKind, ref merkle.Ref, _ []byte) ([]byte, error) {
	data, err := u.store.Read(u.store.LocatePage(id, kind, ref))
	if err == nil && merkle.ComputeHash(data) != ref.Hash {
		err = merkle.ErrInvalidPage
	}
	if err != nil {
		return nil, fmt.Errorf("read %s page %s: %w", kind, ref.Hash, err)
	}
	return data, nil
}

// selectCache returns nil for all but cold channels. A chain itself keeps its other pages in memory.
func (p *PartitionStore) selectCache(key Key) *PageCache {
	if keySpace(key[0]) != spaceColdChannelPage {
		return nil
	}
	return p.PageCache
}

// ManifestPages returns the source of the manifest's pages.
func (p *PartitionStore) ManifestPages() merkle.PageSource { return manifestPages{p} }

type manifestPages struct{ store *PartitionStore }

func (m manifestPages) ReadPage(ref merkle.Ref) ([]byte, error) {
	return m.store.Read(m.store.LocateManifestPage(ref))
}

// ListSavepoints returns the savepoints in ascending order. The caller must not modify them.
func (p *PartitionStore) ListSavepoints() []*Savepoint { return *p.savepoints.Load() }

// Sync makes every earlier write durable.
func (p *PartitionStore) Sync() error { return p.engine.Sync() }

// ChainSave is one checkpoint of one chain.
type ChainSave struct {
	Chain       protocol.ChainID
	BatchHeight protocol.BatchHeight
	Snapshot    chain.Snapshot
	// Previous is the stored checkpoint that Snapshot replaces, if any.
	Previous *protocol.ManifestEntry
}

// SaveChains stores checkpoints atomically and in order. They are visible on
// return and durable after Sync. The outcome is unknown for the chains in
// failed, whose later saves in the call are skipped, and for all on an error.
func (p *PartitionStore) SaveChains(saves []ChainSave) (failed []protocol.ChainID, err error) {
	change := storeChange{mutations: make([]Mutation, 0, len(saves)+1)}
	hasFailed := map[protocol.ChainID]bool{}
	for index := range saves {
		save := &saves[index]
		if hasFailed[save.Chain] {
			continue
		}
		outcome := p.faults.DrawChainSave(save.Chain)
		if outcome != fault.WriteSucceeds {
			failed, hasFailed[save.Chain] = append(failed, save.Chain), true
		}
		if outcome != fault.WriteLost {
			p.addChainSave(&change, save)
		}
	}
	if err := p.writeChange(&change); err != nil {
		return nil, fmt.Errorf("save %d checkpoints of partition %d: %w", len(saves), p.partition, err)
	}
	return failed, nil
}

func (p *PartitionStore) addChainSave(change *storeChange, save *ChainSave) {
	change.height = max(change.height, save.BatchHeight)
	change.setKey(p.LocateHead(save.Chain, save.BatchHeight), save.Snapshot.Head)
	for _, page := range save.Snapshot.Added {
		key := p.LocatePage(save.Chain, page.Kind, page.Ref)
		change.setKey(key, page.Data)
		p.selectCache(key).AddPage(key, page.Data)
	}
	for _, page := range save.Snapshot.Removed {
		change.markObsolete(p.LocatePage(save.Chain, page.Kind, page.Ref))
	}
	if save.Previous != nil && save.Previous.BatchHeight != save.BatchHeight {
		change.markObsolete(p.LocateHead(save.Chain, save.Previous.BatchHeight))
	}
}

// SaveSavepoint stores savepoint, which must be above every other, with the
// difference between the previous one's manifest and its own. It is visible on
// return and durable after Sync.
func (p *PartitionStore) SaveSavepoint(savepoint *Savepoint, added []merkle.Page, removed []merkle.Ref) error {
	change := storeChange{height: savepoint.Height(), mutations: []Mutation{p.encodeSavepoint(savepoint)}}
	for _, page := range added {
		change.setKey(p.LocateManifestPage(page.Ref), page.Data)
	}
	for _, ref := range removed {
		change.markObsolete(p.LocateManifestPage(ref))
	}
	if err := applyWrite(p.faults.DrawWrite(), func() error { return p.writeChange(&change) }); err != nil {
		return fmt.Errorf("save savepoint %d of partition %d: %w", savepoint.Height(), p.partition, err)
	}
	p.writeMutex.Lock()
	defer p.writeMutex.Unlock()
	p.savepoints.Store(new(append(slices.Clip(p.ListSavepoints()), savepoint)))
	return nil
}

func (p *PartitionStore) encodeSavepoint(savepoint *Savepoint) Mutation {
	return Mutation{p.encodeNumberedKey(spaceSavepoint, uint64(savepoint.Height())), codec.Encode(savepoint)}
}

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
