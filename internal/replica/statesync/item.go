package statesync

import (
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Estimates for the items whose size is not known in advance.
const typicalHeadBytes, typicalSummaryBytes, branchPageBytes = 2 << 10, 320, 1 << 10

// typicalRootCount is the number of pages that a head refers to directly.
const typicalRootCount = 2

var errItemMissing = errors.New("the source does not have the item")

type itemKind uint8

const (
	itemManifestPage itemKind = iota + 1
	itemHead
	itemPage
	// itemSummary is the start of a head. It is verified and not stored.
	itemSummary
)

// item is the unit of a request: a head, its summary, a page, or a page with all its descendants.
type item struct {
	// entry is set for a head and a summary. A request carries only its BatchHeight.
	entry *protocol.ManifestEntry
	chain protocol.ChainID
	ref   merkle.Ref
	kind  itemKind
	// mapKind is set for the page of a chain.
	mapKind   chain.MapKind
	isSubtree bool
}

func (i *item) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(i.kind)), i.chain)
	if i.entry != nil {
		return codec.AppendUvarint(buffer, i.entry.BatchHeight)
	}
	return codec.AppendBool(i.ref.AppendTo(append(buffer, byte(i.mapKind))), i.isSubtree)
}

func (i *item) Decode(reader *codec.Reader) {
	i.kind, i.chain = itemKind(reader.ReadUint8()), codec.ReadUnsigned[protocol.ChainID](reader)
	if i.kind == itemHead || i.kind == itemSummary {
		i.entry = &protocol.ManifestEntry{BatchHeight: codec.ReadUnsigned[protocol.BatchHeight](reader), SnapshotBytes: typicalHeadBytes}
		return
	}
	i.mapKind = chain.MapKind(reader.ReadUint8())
	i.ref.Decode(reader)
	i.isSubtree = reader.ReadBool()
	if i.kind != itemManifestPage && i.kind != itemPage || i.mapKind >= chain.MapKindCount {
		reader.Failf("unknown snapshot item kind %d or map %d", i.kind, i.mapKind)
	}
}

func (i *item) String() string {
	switch i.kind {
	case itemManifestPage:
		return "manifest page " + i.ref.Hash.String()
	case itemHead:
		return fmt.Sprintf("head of chain %d", i.chain)
	case itemSummary:
		return fmt.Sprintf("summary of chain %d", i.chain)
	default:
		return fmt.Sprintf("%s page of chain %d", i.mapKind, i.chain)
	}
}

func (i *item) locateKey(store *storage.PartitionStore) storage.Key {
	switch i.kind {
	case itemManifestPage:
		return store.LocateManifestPage(i.ref)
	case itemHead, itemSummary:
		return store.LocateHead(i.chain, i.entry.BatchHeight)
	default:
		return store.LocatePage(i.chain, i.mapKind, i.ref)
	}
}

func (i *item) getLayout() merkle.Layout {
	if i.kind == itemManifestPage {
		return protocol.ManifestLayout
	}
	return i.mapKind.Layout()
}

func (i *item) estimateBytes() int {
	switch {
	case i.kind == itemSummary:
		return typicalSummaryBytes
	case i.kind == itemHead:
		return int(min(i.entry.SnapshotBytes, typicalHeadBytes))
	case i.isSubtree:
		return int(i.getLayout().EstimateStoredBytes(i.ref))
	default:
		return branchPageBytes
	}
}

// countOwnBytes returns the uncompressed size of i, without that of children, which are fetched separately.
func (i *item) countOwnBytes(children []item) uint64 {
	ownBytes := i.ref.Bytes
	if i.entry != nil {
		ownBytes = i.entry.SnapshotBytes
	}
	for index := range children {
		ownBytes -= min(children[index].ref.Bytes, ownBytes)
	}
	return ownBytes
}

// verifyData checks the head, summary or page at the top of i, and appends the items that it
// refers to. It passes a valid head to w.onHead.
func (w *pageWalker) verifyData(i *item, children []item, data []byte) ([]item, error) {
	switch i.kind {
	case itemSummary:
		roots, err := chain.DecodeSummary(i.chain, *i.entry, data)
		for _, root := range roots {
			children = append(children, i.newChild(root))
		}
		return children, err
	case itemHead:
		var err error
		w.head, err = chain.DecodeHead(i.chain, *i.entry, data)
		for _, child := range w.head.Children {
			children = append(children, i.newChild(child))
		}
		if err == nil && w.onHead != nil {
			w.onHead(&w.head)
		}
		return children, err
	}
	refs, err := merkle.VerifyPage(i.getLayout(), i.ref, data)
	for _, ref := range refs {
		children = append(children, item{kind: i.kind, chain: i.chain, mapKind: i.mapKind, ref: ref, isSubtree: i.isSubtree})
	}
	return children, err
}

func (i *item) newChild(page chain.PageRef) item {
	return item{kind: itemPage, chain: i.chain, mapKind: page.Kind, ref: page.Ref}
}

// pageWalker visits the pages of one item after another, in reused memory.
type pageWalker struct {
	// isTrusted is set if the pages are only served, or their leaves are verified. Then only those with children need verification.
	isTrusted bool
	// onHead may be nil.
	onHead   func(*chain.Head)
	readData func(*item) ([]byte, error)
	pending  []item
	head     chain.Head
}

// walkPages calls readData for top and, if it is a subtree, for its descendants in
// pre-order. It returns the items below those, which are valid until the next call.
func (w *pageWalker) walkPages(top *item) ([]item, error) {
	w.pending = append(w.pending[:0], *top)
	for len(w.pending) > 0 {
		last := len(w.pending) - 1
		data, err := w.readData(&w.pending[last])
		if err != nil {
			return nil, err
		}
		page := w.pending[last]
		w.pending = w.pending[:last]
		if w.isTrusted && (!page.isSubtree || page.getLayout().IsLeaf(page.ref)) {
			continue
		}
		w.pending, err = w.verifyData(&page, w.pending, data)
		if err != nil || !page.isSubtree {
			return w.pending, err
		}
		slices.Reverse(w.pending[last:])
	}
	return nil, nil
}
