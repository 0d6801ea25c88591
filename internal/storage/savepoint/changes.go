package savepoint

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const (
	minArenaBytes = 4 << 10
	maxArenaBytes = 256 << 10
	// entriesPerPage bounds the memory that one call moves.
	entriesPerPage = 1024
)

// Changes collects in memory what a save will write. The last call for a chain counts. The zero Changes is empty.
// It is safe for concurrent use, and must not be modified once a Store has it.
//
// It is a pieces.Sink for repairs. The caller must add a fetched snapshot only while that is the chain's latest.
type Changes struct {
	mutex    sync.Mutex
	pages    [][]pieces.Entry
	omitted  map[protocol.ChainID]Unsaved
	segments []pendingSegment
	// arena has room for further Entry.Encoded fields.
	arena, scratch []byte
}

type pendingSegment struct {
	number uint64
	data   []byte
}

// AddSnapshot adds the encoding of snapshot, whose manifest leaf is leaf. It retains nothing of snapshot.
func (c *Changes) AddSnapshot(snapshot *v4.Snapshot, leaf v4.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := pieces.Entry{Leaf: manifest.Leaf{Chain: snapshot.Chain, Hash: leaf}}
	c.scratch, entry.Parts = pieces.AppendSnapshot(c.scratch[:0], snapshot)
	entry.Encoded = c.scratch
	c.addCopy(entry)
}

// AddChain implements pieces.Sink.
func (c *Changes) AddChain(entry *pieces.Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addCopy(*entry)
}

// AddPiece implements pieces.Sink.
func (c *Changes) AddPiece(entries []pieces.Entry) error {
	for index := range entries {
		c.AddChain(&entries[index])
	}
	return nil
}

func (c *Changes) addCopy(entry pieces.Entry) {
	size := len(entry.Encoded)
	if cap(c.arena)-len(c.arena) < size {
		c.arena = make([]byte, 0, max(size, minArenaBytes, min(2*cap(c.arena), maxArenaBytes)))
	}
	c.arena = append(c.arena, entry.Encoded...)
	entry.Encoded = c.arena[len(c.arena)-size:]
	if len(c.pages) == 0 || len(c.pages[len(c.pages)-1]) == entriesPerPage {
		c.pages = append(c.pages, make([]pieces.Entry, 0, min(len(c.pages), 1)*entriesPerPage))
	}
	c.pages[len(c.pages)-1] = append(c.pages[len(c.pages)-1], entry)
	delete(c.omitted, entry.Chain)
}

// OmitChain records a checkpoint whose snapshot is not saved. The chain is in Savepoint.Unsaved until a snapshot
// of it is added, with the replayFrom of the first omission. Each checkpoint must be either added or omitted.
func (c *Changes) OmitChain(leaf manifest.Leaf, replayFrom protocol.BatchHeight) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.omitted == nil {
		c.omitted = map[protocol.ChainID]Unsaved{}
	}
	addOmission(c.omitted, Unsaved{leaf, replayFrom})
}

func addOmission(omitted map[protocol.ChainID]Unsaved, added Unsaved) {
	if earlier, found := omitted[added.Chain]; found {
		added.ReplayFrom = earlier.ReplayFrom
	}
	omitted[added.Chain] = added
}

// AddSegment adds a segment of the outcome log, and retains data, which must not change. A number that has been
// saved before must have the same data, and repairs it.
func (c *Changes) AddSegment(number uint64, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.segments = append(c.segments, pendingSegment{number, data})
}

// FindEntry returns the entry with leaf, or nil if c has none. It takes time in proportion to the later additions.
func (c *Changes) FindEntry(leaf manifest.Leaf) *pieces.Entry {
	c.mutex.Lock()
	pages := slices.Clone(c.pages)
	c.mutex.Unlock()
	for _, page := range slices.Backward(pages) {
		for index := range page {
			if entry := &page[index]; entry.Chain == leaf.Chain && entry.Hash == leaf.Hash {
				return entry
			}
		}
	}
	return nil
}

// sortEntries returns the last entry of each chain, in ascending order.
func (c *Changes) sortEntries() []*pieces.Entry {
	type sortKey struct {
		chain protocol.ChainID
		index int
	}
	keys := make([]sortKey, 0, len(c.pages)*entriesPerPage)
	for _, page := range c.pages {
		for index := range page {
			keys = append(keys, sortKey{page[index].Chain, len(keys)})
		}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.chain != b.chain {
			return cmp.Compare(a.chain, b.chain)
		}
		return b.index - a.index
	})
	keys = slices.CompactFunc(keys, func(a, b sortKey) bool { return a.chain == b.chain })
	entries := make([]*pieces.Entry, len(keys))
	for index, key := range keys {
		entries[index] = &c.pages[key.index/entriesPerPage][key.index%entriesPerPage]
	}
	return entries
}

// listUnsaved returns the unsaved chains after c, given those before it and the result of sortEntries.
func (c *Changes) listUnsaved(previous []Unsaved, entries []*pieces.Entry) []Unsaved {
	unsaved := map[protocol.ChainID]Unsaved{}
	compareEntry := func(entry *pieces.Entry, chain protocol.ChainID) int { return cmp.Compare(entry.Chain, chain) }
	for _, chain := range previous {
		if _, isSaved := slices.BinarySearchFunc(entries, chain.Chain, compareEntry); !isSaved {
			unsaved[chain.Chain] = chain
		}
	}
	for _, chain := range c.omitted {
		addOmission(unsaved, chain)
	}
	return slices.SortedFunc(maps.Values(unsaved), func(a, b Unsaved) int { return cmp.Compare(a.Chain, b.Chain) })
}
