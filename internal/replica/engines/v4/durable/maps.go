package durable

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/ledger/v4/inbox"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
)

// The maps of a partition take the kinds that follow those of a chain, and are stored under the admin chain's ID.
const (
	kindInbox chain.MapKind = chain.MapKindCount + iota
	kindRefunds
	kindKeys
)

// MapID names a map whose pages are stored. Records have the keys of versions 1 to 3, and so has their root page.
type MapID struct {
	chain protocol.ChainID
	kind  chain.MapKind
}

// The maps that belong to no chain.
var (
	Inbox   = MapID{protocol.AdminChain, kindInbox}
	Refunds = MapID{protocol.AdminChain, kindRefunds}
	Keys    = MapID{protocol.AdminChain, kindKeys}
)

// ListPartitionMaps returns the roots in state of the maps that belong to no chain.
func ListPartitionMaps(state *v4.PartitionState) []MapRoot {
	return []MapRoot{{Inbox, state.Inbox}, {Refunds, state.Refunds}, {Keys, state.Keys}}
}

// RecordsOf returns the ID of the records of a chain.
func RecordsOf(id protocol.ChainID) MapID { return MapID{id, chain.MapRecords} }

// FindChain returns the chain to which the map belongs, if any.
func (m MapID) FindChain() (id protocol.ChainID, found bool) {
	return m.chain, m.kind == chain.MapRecords
}

// CompareMapIDs orders maps by chain, and then by kind.
func CompareMapIDs(a, b MapID) int {
	return cmp.Or(cmp.Compare(a.chain, b.chain), cmp.Compare(a.kind, b.kind))
}

// Layout returns the layout of the map.
func (m MapID) Layout() merkle.Layout {
	switch m {
	case Inbox:
		return inbox.Layout
	case Refunds:
		return stream.RefundLayout
	case Keys:
		return v4.KeysLayout
	}
	return v4.RecordsLayout
}

// String names the map.
func (m MapID) String() string {
	switch m {
	case Inbox:
		return "the inbox"
	case Refunds:
		return "the refunds"
	case Keys:
		return "the idempotency keys"
	}
	return fmt.Sprintf("the records of chain %d", m.chain)
}

// AppendTo implements codec.Encoder.
func (m *MapID) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(append(buffer, byte(m.kind)), m.chain)
}

// Decode reads a value written by AppendTo.
func (m *MapID) Decode(reader *codec.Reader) {
	m.kind = chain.MapKind(reader.ReadUint8())
	m.chain = protocol.ChainID(reader.ReadUvarint())
	if m.kind != chain.MapRecords && *m != Inbox && *m != Refunds && *m != Keys {
		reader.Failf("unknown map of kind %d and chain %d", m.kind, m.chain)
	}
}

// LocatePage returns the key of a page of a map. It does not block.
func (s *Store) LocatePage(id MapID, ref merkle.Ref) storage.Key {
	return s.Pages.LocatePage(id.chain, id.kind, ref)
}

type pageSource struct {
	store *Store
	id    MapID
}

func (p pageSource) ReadPage(ref merkle.Ref) ([]byte, error) {
	data, err := p.store.Pages.Read(p.store.LocatePage(p.id, ref))
	if err != nil {
		return nil, fmt.Errorf("read page %s of %s: %w", ref.Hash, p.id, err)
	}
	return data, nil
}

// OpenPages returns the source of the pages of a map. It does not block.
func (s *Store) OpenPages(id MapID) merkle.PageSource { return pageSource{s, id} }

// OpenRecordPages implements partition.Pages.
func (s *Store) OpenRecordPages(id protocol.ChainID) merkle.PageSource {
	return s.OpenPages(RecordsOf(id))
}

// OpenInboxPages implements partition.Pages.
func (s *Store) OpenInboxPages() merkle.PageSource { return s.OpenPages(Inbox) }

// OpenRefundPages implements partition.Pages.
func (s *Store) OpenRefundPages() merkle.PageSource { return s.OpenPages(Refunds) }

// OpenKeyPages implements partition.Pages.
func (s *Store) OpenKeyPages() merkle.PageSource { return s.OpenPages(Keys) }

// MapChange is a new version of a map.
type MapChange struct {
	ID MapID
	// Previous is the root of the version that was stored last, or zero.
	Previous merkle.Ref
	// Current must be hashed.
	Current merkle.Map
	// SurplusPages has stored pages of the map that Previous does not refer to. Those that Current lacks become obsolete.
	SurplusPages []storage.Key
}

// MapError reports a map whose stored pages are unreadable.
type MapError struct {
	ID  MapID
	Err error
}

func (e *MapError) Error() string { return fmt.Sprintf("%s: %v", e.ID, e.Err) }

func (e *MapError) Unwrap() error { return e.Err }

// SaveMap stores the new pages of change. They are visible on return, and durable with the next savepoint, which
// must receive obsolete: the pages that they replace. A *MapError means that it has written nothing, because it cannot
// compare the versions. Any other error is that of a write.
func (s *Store) SaveMap(height protocol.BatchHeight, change MapChange) (obsolete []storage.Key, err error) {
	if change.Current.Root() == change.Previous {
		return change.SurplusPages, nil
	}
	previous := merkle.OpenMap(change.ID.Layout(), change.Previous, s.OpenPages(change.ID))
	addedPages, removedRefs, err := merkle.Diff(previous, change.Current)
	if err != nil {
		return nil, &MapError{change.ID, err}
	}
	added := make([]storage.Item, len(addedPages))
	for index, page := range addedPages {
		added[index] = storage.Item{Key: s.LocatePage(change.ID, page.Ref), Data: page.Data}
	}
	obsolete = subtractKeys(change.SurplusPages, added)
	for _, ref := range removedRefs {
		obsolete = append(obsolete, s.LocatePage(change.ID, ref))
	}
	return obsolete, s.Pages.SavePages(height, added, nil)
}

// subtractKeys returns, in new memory, those of keys that no element of items has.
func subtractKeys(keys []storage.Key, items []storage.Item) []storage.Key {
	if len(keys) == 0 {
		return nil
	}
	isSubtracted := make(map[storage.Key]bool, len(items))
	for index := range items {
		isSubtracted[items[index].Key] = true
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key storage.Key) bool { return isSubtracted[key] })
}
