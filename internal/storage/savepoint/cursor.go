package savepoint

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// cursor reads the entries of one table in a range of chains, in ascending order. It gives the chains of a
// block whose entries are damaged as entries of pieces.KindLeaf, and skips a block whose leaves are damaged too.
type cursor struct {
	table  *table
	reader tableReader
	chains manifest.Range
	// blocks starts with the current block, if there is one.
	blocks []block
	// chain and encoded are the current entry, the one at position in its block. encoded is empty at the end.
	chain    protocol.ChainID
	encoded  []byte
	position int
	// rest is the later entries of the block. leaves is all its leaves, or nil until one is needed.
	rest, leaves []byte
	// lostRanges has the table's lost ranges that overlap chains, and the skipped blocks.
	lostRanges []chainRange

	entryWindow, leafWindow window
}

func newTableCursor(files storage.Files, t *table, chains manifest.Range) *cursor {
	c := &cursor{table: t, reader: tableReader{files: files, number: t.number}, chains: chains, blocks: t.selectBlocks(chains)}
	for _, lost := range t.lostRanges {
		if lost.Overlaps(chains) {
			c.lostRanges = append(c.lostRanges, lost)
		}
	}
	return c
}

// newUnsavedCursor returns a cursor that gives each of unsaved in chains as an entry of pieces.KindLeaf.
func newUnsavedCursor(unsaved []Unsaved, chains manifest.Range) *cursor {
	c := &cursor{chains: chains, position: -1}
	start, _ := findUnsaved(unsaved, chains.First)
	for index := start; index < len(unsaved) && unsaved[index].Chain <= chains.Last; index++ {
		c.leaves = unsaved[index].AppendTo(c.leaves)
	}
	c.rest = encodeLeafEntries(c.leaves)
	return c
}

func encodeLeafEntries(leaves []byte) (entries []byte) {
	for encoded := range slices.Chunk(leaves, manifest.LeafBytes) {
		leaf := manifest.DecodeLeaf(encoded)
		entries = pieces.AppendLeaf(entries, &leaf)
	}
	return entries
}

// advance moves to the next entry, which is the first one in a new cursor.
func (c *cursor) advance() error {
	for {
		if len(c.rest) == 0 {
			if err := c.loadNextBlock(); err != nil || len(c.rest) == 0 {
				return err
			}
		}
		chain, size := pieces.MeasureEntry(c.rest)
		if size == 0 {
			return fmt.Errorf("%w: the entry after chain %d is malformed", storage.ErrCorrupt, c.chain)
		}
		c.chain = chain
		c.encoded, c.rest = c.rest[:size], c.rest[size:]
		c.position++
		if chain > c.chains.Last {
			c.encoded = nil
		}
		if chain >= c.chains.First {
			return nil
		}
	}
}

func (c *cursor) loadNextBlock() (err error) {
	if c.encoded != nil && len(c.blocks) > 0 {
		c.blocks = c.blocks[1:]
	}
	c.encoded = nil
	c.position = -1
	for ; len(c.blocks) > 0; c.blocks = c.blocks[1:] {
		c.leaves = nil
		c.rest, err = c.readEntries()
		if !errors.Is(err, storage.ErrCorrupt) {
			return err
		}
		c.leaves, err = c.readLeaves()
		if !errors.Is(err, storage.ErrCorrupt) {
			c.rest = encodeLeafEntries(c.leaves)
			return err
		}
		c.lostRanges = append(c.lostRanges, c.blocks[0].chains)
	}
	return nil
}

func (c *cursor) readEntries() ([]byte, error) {
	following := func(index int) extent { return c.blocks[index].entries }
	return c.reader.readExtent(&c.entryWindow, c.blocks[0].entries, len(c.blocks), following)
}

func (c *cursor) readLeaves() ([]byte, error) {
	following := func(index int) extent { return c.blocks[index].leaves }
	return c.reader.readExtent(&c.leafWindow, c.blocks[0].leaves, len(c.blocks), following)
}

// loadLeaf returns the leaf of the current entry.
func (c *cursor) loadLeaf() (leaf manifest.Leaf, err error) {
	if c.leaves == nil {
		c.leaves, err = c.readLeaves()
		if errors.Is(err, storage.ErrCorrupt) {
			err = c.recomputeLeaves()
		}
		if err != nil {
			return leaf, err
		}
	}
	return manifest.DecodeLeaf(c.leaves[c.position*manifest.LeafBytes:]), nil
}

func (c *cursor) recomputeLeaves() error {
	entries, err := c.readEntries()
	if err != nil {
		return err
	}
	leaves, err := pieces.ComputeLeaves(entries)
	for index := range leaves {
		c.leaves = leaves[index].AppendTo(c.leaves)
	}
	return err
}

// loadEntry returns the current entry with its leaf and its parts. It is of pieces.KindLeaf if a part is damaged.
func (c *cursor) loadEntry() (entry pieces.Entry, err error) {
	entry.Encoded = c.encoded
	if entry.Leaf, err = c.loadLeaf(); err != nil || pieces.GetKind(c.encoded) != pieces.KindParted {
		return entry, err
	}
	for _, location := range c.table.parts[entry.Hash] {
		part, err := c.reader.readCopy(location)
		if errors.Is(err, storage.ErrCorrupt) {
			return pieces.Entry{Leaf: entry.Leaf, Encoded: pieces.AppendLeaf(nil, &entry.Leaf)}, nil
		} else if err != nil {
			return entry, err
		}
		entry.Parts = append(entry.Parts, part)
	}
	return entry, nil
}

// scanReport tells how a scan has met damage.
type scanReport struct {
	// lostRanges is where its result may be wrong.
	lostRanges []chainRange
	// damage is the first read that failed.
	damage error
}

// scanTables calls visit for each chain in chains, in ascending order, with the cursor of its newest entry. tables
// is oldest first, and unsaved is newer than all.
func scanTables(
	files storage.Files, tables []*table, unsaved []Unsaved, chains manifest.Range, visit func(*cursor) error,
) (report scanReport, err error) {
	cursors := []*cursor{newUnsavedCursor(unsaved, chains)}
	for _, t := range slices.Backward(tables) {
		cursors = append(cursors, newTableCursor(files, t, chains))
	}
	err = mergeCursors(slices.Clone(cursors), visit)
	for _, c := range cursors {
		report.lostRanges = append(report.lostRanges, c.lostRanges...)
		report.damage = cmp.Or(report.damage, c.reader.damage)
		c.reader.closeFile()
		c.entryWindow.releaseMemory()
		c.leafWindow.releaseMemory()
	}
	return report, err
}

// mergeCursors takes new cursors, newest first.
func mergeCursors(cursors []*cursor, visit func(*cursor) error) error {
	for _, c := range cursors {
		if err := c.advance(); err != nil {
			return err
		}
	}
	for {
		cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return len(c.encoded) == 0 })
		if len(cursors) == 0 {
			return nil
		}
		// No other cursor has a chain below limit, so lowest needs no comparison until it gets there.
		lowest, limit := cursors[0], manifest.AllChains.Last
		for _, c := range cursors[1:] {
			limit = min(limit, max(c.chain, lowest.chain))
			if c.chain < lowest.chain {
				lowest = c
			}
		}
		if lowest.chain == limit {
			if err := skipOlderEntries(cursors, lowest); err != nil {
				return err
			}
		}
		for isFirst := true; isFirst || len(lowest.encoded) > 0 && lowest.chain < limit; isFirst = false {
			if err := visit(lowest); err != nil {
				return err
			}
			if err := lowest.advance(); err != nil {
				return err
			}
		}
	}
}

func skipOlderEntries(cursors []*cursor, newest *cursor) error {
	for _, c := range cursors {
		if c != newest && c.chain == newest.chain {
			if err := c.advance(); err != nil {
				return err
			}
		}
	}
	return nil
}
