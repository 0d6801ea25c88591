package pieces

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Sink stores verified entries. Its methods must be safe for concurrent use. They may retain Entry.Parts and nothing else.
type Sink interface {
	// AddPiece receives all chains of one piece in ascending order, none of them of KindParted.
	AddPiece(entries []Entry) error
	// AddChain receives a chain that AddPiece has had as KindLeaf, or not at all.
	AddChain(entry *Entry)
}

// MissingChain is a chain whose leaf is verified and whose snapshot is incomplete.
type MissingChain struct {
	manifest.Leaf
	// Parts lists the missing parts of its unfinished record, once the rest of its snapshot is verified.
	Parts []int
}

// Assembler verifies the snapshots of single chains against their leaves. It is safe for concurrent use.
type Assembler struct {
	accept  func(*v4.Snapshot)
	mutex   sync.Mutex
	missing map[protocol.ChainID]expectedChain
}

type expectedChain struct {
	leaf v4.Hash
	// parted is set once the chain's entry is verified, if that is of KindParted.
	parted *partedChain
}

// partedChain is a verified snapshot that lacks parts of its unfinished record.
type partedChain struct {
	entry    Entry
	snapshot v4.Snapshot
	record   v4.UnfinishedRef
	// partMessages is parallel to entry.Parts.
	partMessages     [][]v4.Message
	missingPartCount int
}

// NewAssembler returns an Assembler that passes each expected snapshot to accept once it is complete and verified,
// one at a time. accept may retain only the extension, and must not call the Assembler.
func NewAssembler(accept func(*v4.Snapshot)) *Assembler {
	return &Assembler{accept: accept, missing: map[protocol.ChainID]expectedChain{}}
}

// ExpectChain adds the chain of a certified leaf to the missing ones. It replaces another leaf of that chain.
func (a *Assembler) ExpectChain(leaf manifest.Leaf) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if expected, found := a.missing[leaf.Chain]; !found || expected.leaf != leaf.Hash {
		a.missing[leaf.Chain] = expectedChain{leaf: leaf.Hash}
	}
}

// ListMissing returns the missing chains in a range, in ascending order.
func (a *Assembler) ListMissing(chains manifest.Range) []MissingChain {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.appendMissing(nil, slices.Sorted(maps.Keys(a.missing)), chains)
}

// appendMissing appends those of candidates that are missing and in chains. It needs a.mutex.
func (a *Assembler) appendMissing(missing []MissingChain, candidates []protocol.ChainID, chains manifest.Range) []MissingChain {
	for _, chain := range candidates {
		if expected, isMissing := a.missing[chain]; isMissing && chains.Contains(chain) {
			leaf := manifest.Leaf{Chain: chain, Hash: expected.leaf}
			missing = append(missing, MissingChain{leaf, expected.parted.listMissingParts()})
		}
	}
	return missing
}

// AddChains takes from the entries of data each missing chain that matches its leaf, and passes it to sink, which
// may be nil. It does so even if it returns an error for another entry. That error wraps ErrInvalid.
func (a *Assembler) AddChains(data []byte, sink Sink) error {
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	err := d.decodeEntries(data)
	for index := range d.entries {
		err = cmp.Or(err, a.addEntry(d, index, sink))
	}
	return err
}

func (a *Assembler) addEntry(d *decoder, index int, sink Sink) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	entry := &d.entries[index]
	expected, isMissing := a.missing[entry.Chain]
	switch details := d.getDetails(index); {
	case !isMissing || details.kind == KindLeaf:
	case entry.Hash != expected.leaf:
		return fmt.Errorf("%w: chain %d has leaf %s, expected %s", ErrInvalid, entry.Chain, entry.Hash, expected.leaf)
	case details.kind == KindWhole:
		snapshot := new(v4.Snapshot)
		d.fillSnapshot(details, snapshot)
		a.completeChain(entry, snapshot, sink)
	case expected.parted == nil:
		partCount := countParts(details.record.Count)
		expected.parted = &partedChain{
			entry:            Entry{Leaf: entry.Leaf, Encoded: slices.Clone(entry.Encoded), Parts: make([][]byte, partCount)},
			record:           details.record,
			partMessages:     make([][]v4.Message, partCount),
			missingPartCount: partCount,
		}
		d.fillSnapshot(details, &expected.parted.snapshot)
		a.missing[entry.Chain] = expected
	}
	return nil
}

// AddPart verifies and keeps an element of MissingChain.Parts, and ignores any part of a chain that lacks none.
// The last one passes the chain to sink, which may be nil. The error wraps ErrInvalid.
func (a *Assembler) AddPart(chain protocol.ChainID, index int, data []byte, sink Sink) error {
	parted := a.findPartedChain(chain)
	if parted == nil {
		return nil
	}
	data = slices.Clone(data)
	messages, err := verifyPart(parted.record, index, data)
	if err != nil {
		return fmt.Errorf("chain %d: %w", chain, err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.missing[chain].parted != parted || parted.entry.Parts[index] != nil {
		return nil
	}
	parted.entry.Parts[index] = data
	parted.partMessages[index] = messages
	parted.missingPartCount--
	if parted.missingPartCount == 0 {
		parted.snapshot.Unfinished = slices.Concat(parted.partMessages...)
		a.completeChain(&parted.entry, &parted.snapshot, sink)
	}
	return nil
}

// findPartedChain returns nil unless chain lacks only parts. The record of the result never changes.
func (a *Assembler) findPartedChain(chain protocol.ChainID) *partedChain {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.missing[chain].parted
}

func (a *Assembler) completeChain(entry *Entry, snapshot *v4.Snapshot, sink Sink) {
	if sink != nil {
		sink.AddChain(entry)
	}
	a.accept(snapshot)
	delete(a.missing, entry.Chain)
}

// listMissingParts accepts a nil p.
func (p *partedChain) listMissingParts() (indexes []int) {
	if p == nil {
		return nil
	}
	for index, part := range p.entry.Parts {
		if part == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// DecodeEntry returns the snapshot of entry in its own memory, if it is complete and matches entry.Leaf.
// The error wraps ErrInvalid.
func DecodeEntry(entry *Entry) (decoded *v4.Snapshot, err error) {
	assembler := NewAssembler(func(snapshot *v4.Snapshot) {
		decoded = &v4.Snapshot{Row: snapshot.Row, Extension: snapshot.Extension, Unfinished: slices.Clone(snapshot.Unfinished)}
	})
	assembler.ExpectChain(entry.Leaf)
	err = assembler.AddChains(slices.Clone(entry.Encoded), nil)
	for index, part := range entry.Parts {
		err = cmp.Or(err, assembler.AddPart(entry.Chain, index, part, nil))
	}
	if decoded == nil {
		return nil, cmp.Or(err, fmt.Errorf("%w: the snapshot of chain %d is incomplete", ErrInvalid, entry.Chain))
	}
	return decoded, nil
}
