package chain

import (
	"fmt"
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// A head is headVersion, the checkpoint block, the state hash preimage, and the
// root page of each map with an inline root. For a chain without records
// and with few channels it is the whole snapshot.
const headVersion = 2

// PageRef identifies a stored page of a chain.
type PageRef struct {
	Kind MapKind
	Ref  merkle.Ref
}

// Page is a page of a chain that is stored outside the head.
type Page struct {
	Kind MapKind
	Ref  merkle.Ref
	Data []byte
}

// Snapshot is the difference between two stored checkpoints of a chain.
type Snapshot struct {
	// Head replaces the previous head.
	Head []byte
	// Added lists the new pages, children before parents.
	Added []Page
	// Removed lists the pages that only the previous checkpoint needs.
	Removed []PageRef
}

// Export returns what a store that holds previous must change to hold c instead.
// checkpoint must be the latest block of c. A nil previous exports every page.
func (c *Chain) Export(checkpoint *protocol.Block, previous *Chain) (Snapshot, error) {
	head, err := c.EncodeHead(checkpoint)
	if err != nil {
		return Snapshot{}, err
	}
	snapshot := Snapshot{Head: head}
	if previous == nil {
		previous = &Chain{}
	}
	for kind := range MapKind(MapKindCount) {
		if previous.openMap(kind).Root() == c.openMap(kind).Root() {
			continue
		}
		computeDiff := merkle.Diff
		if kind.hasInlineRoot() {
			computeDiff = merkle.DiffBelowRoots
		}
		added, removed, err := computeDiff(previous.openMap(kind), c.openMap(kind))
		if err != nil {
			return Snapshot{}, c.wrapMapError(kind, err)
		}
		for _, page := range added {
			snapshot.Added = append(snapshot.Added, Page{kind, page.Ref, page.Data})
		}
		for _, ref := range removed {
			snapshot.Removed = append(snapshot.Removed, PageRef{kind, ref})
		}
	}
	return snapshot, nil
}

// EncodeHead returns the head of c, whose latest block must be checkpoint.
func (c *Chain) EncodeHead(checkpoint *protocol.Block) ([]byte, error) {
	if checkpoint.Checkpoint == nil || checkpoint.Chain != c.id || checkpoint.Height != c.height ||
		checkpoint.Checkpoint.Unfinished.Count != c.OutboxCount() {
		return nil, fmt.Errorf("export chain %d: the version at height %d is not that of checkpoint block %d of chain %d",
			c.id, c.height, checkpoint.Height, checkpoint.Chain)
	}
	rootPages, size := make([][]byte, 0, MapKindCount), typicalStateBytes
	for kind := range MapKind(MapKindCount) {
		if !kind.hasInlineRoot() {
			continue
		}
		page, err := c.openMap(kind).ReadRootPage()
		if err != nil {
			return nil, c.wrapMapError(kind, err)
		}
		rootPages, size = append(rootPages, page.Data), size+len(page.Data)
	}
	head := c.appendState(checkpoint.AppendTo(append(make([]byte, 0, size), headVersion)))
	for _, page := range rootPages {
		head = codec.AppendBytes(head, page)
	}
	return head, nil
}

// Head is a verified head. It aliases the data that it was decoded from.
type Head struct {
	// Block is the checkpoint block.
	Block protocol.Block
	// Children lists the stored pages that the head refers to directly. With their
	// descendants (see merkle.VerifyPage) they complete the snapshot.
	Children []PageRef

	entry      protocol.ManifestEntry
	commitment stateCommitment
	roots      [MapKindCount]merkle.EmbeddedRoot
}

func (h *Head) getRoot(kind MapKind) merkle.Ref {
	if kind == MapOutbox {
		return h.Block.Checkpoint.Unfinished
	}
	return h.commitment.roots[kind]
}

// DecodeHead verifies every byte of data against the manifest entry of chain id.
// The error wraps ErrInvalidSnapshot.
func DecodeHead(id protocol.ChainID, entry protocol.ManifestEntry, data []byte) (Head, error) {
	head := Head{entry: entry}
	if err := head.decodeAndVerify(id, data); err != nil {
		return Head{}, fmt.Errorf("%w: head of chain %d at height %d: %w", ErrInvalidSnapshot, id, entry.Height, err)
	}
	return head, nil
}

func (h *Head) decodeAndVerify(id protocol.ChainID, data []byte) error {
	reader := codec.NewReader(data)
	state := h.readSummary(reader)
	var rootPages [MapKindCount][]byte
	for kind := range MapKind(MapKindCount) {
		if kind.hasInlineRoot() {
			rootPages[kind] = reader.ReadBytes(math.MaxInt)
		}
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	if err := h.verifySummary(id, state); err != nil {
		return err
	}
	return h.verifyRootPages(&rootPages)
}

// verifyRootPages checks the inline pages and sets h.roots and h.Children.
func (h *Head) verifyRootPages(rootPages *[MapKindCount][]byte) error {
	for kind := range MapKind(MapKindCount) {
		root, page := h.getRoot(kind), rootPages[kind]
		if root.IsZero() && len(page) == 0 {
			continue
		}
		if !kind.hasInlineRoot() {
			h.roots[kind], h.Children = merkle.EmbedStoredRoot(root), append(h.Children, PageRef{kind, root})
			continue
		}
		opened, err := merkle.OpenMapFromRootPage(kind.Layout(), merkle.Page{Ref: root, Data: page}, nil)
		if err != nil {
			return fmt.Errorf("root page of %s: %w", kind, err)
		}
		h.roots[kind] = opened.Embed()
		for _, child := range h.roots[kind].ListChildren() {
			h.Children = append(h.Children, PageRef{kind, child})
		}
	}
	return nil
}

// Restore returns the chain at the checkpoint, with its outbox rebuilt from the
// unfinished record. It reads no page and does not retain the head's data.
func (h *Head) Restore() (Packed, error) {
	c := h.OpenChain(nil)
	if c.OutboxCount() != h.entry.UnfinishedMessages {
		return Packed{}, fmt.Errorf("%w: rebuilt outbox of chain %d at height %d has %d messages, expected %d",
			ErrInvalidSnapshot, c.id, c.height, c.OutboxCount(), h.entry.UnfinishedMessages)
	}
	if !c.isPackable() { // Otherwise packing copies the pages.
		c.clonePages()
	}
	return c.Pack(), nil
}
