package storage

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/fault"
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

	// extentMutex is held for reading from the lookup of a locator until its page is read, and for writing before an extent is removed.
	extentMutex sync.RWMutex
	extents     extentWriters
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
	if err == nil {
		err = p.recoverExtents()
	}
	if err != nil {
		return nil, fmt.Errorf("open store of partition %d: %w", partition, err)
	}
	p.savepoints.Store(&savepoints)
	s.partitions.Store(partition, p)
	return p, nil
}

// Read returns the head or page at key, or ErrNotFound.
func (p *PartitionStore) Read(key Key) ([]byte, error) {
	if keySpace(key[0]) == spaceRecordPage {
		return p.readRecordPage(key[:])
	}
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

// SaveSavepoint stores savepoint, which must be above every other or replace the latest, with the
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
	earlier := slices.DeleteFunc(slices.Clone(p.ListSavepoints()), func(other *Savepoint) bool { return other.Height() == savepoint.Height() })
	p.savepoints.Store(new(append(earlier, savepoint)))
	return nil
}

func (p *PartitionStore) encodeSavepoint(savepoint *Savepoint) Mutation {
	return Mutation{p.encodeNumberedKey(spaceSavepoint, uint64(savepoint.Height())), codec.Encode(savepoint)}
}
