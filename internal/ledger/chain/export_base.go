package chain

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ExportBase is what Export and Release need of a saved version: the references of
// its pages outside the head, without their content.
type ExportBase struct {
	// RecordsRoot is the root of the records.
	RecordsRoot      merkle.Ref
	coldChannelsRoot merkle.Ref
	// branches holds the maps of listMapRoots without their leaves. It is nil if none has a branch in memory.
	branches []byte
}

// FindExportBase returns the substitute of p, a version at a checkpoint. A large chain
// has none, because its later versions share their pages with p.
func (p *Packed) FindExportBase() (base ExportBase, found bool) {
	if p.state == nil {
		return ExportBase{}, false
	}
	var c Chain
	p.unpackInto(&c, nil, nil)
	base.RecordsRoot, base.coldChannelsRoot = c.roots[MapRecords].Ref(), c.roots[MapColdChannels].Ref()
	if roots := c.listMapRoots(); slices.ContainsFunc(roots, (*merkle.EmbeddedRoot).HasBranch) {
		for _, root := range roots {
			*root = root.DropLeaves()
		}
		base.branches = new(flatRoots).packRoots(roots...)
	}
	return base, true
}

// Unpack returns a chain whose only use is as the saved version for Export and Release.
func (b *ExportBase) Unpack(id protocol.ChainID, source PageSource) *Chain {
	c := new(Chain)
	b.unpackInto(c, id, source)
	return c
}

func (b *ExportBase) unpackInto(c *Chain, id protocol.ChainID, source PageSource) {
	*c = Chain{id: id, source: source}
	c.roots[MapColdChannels] = merkle.EmbedStoredRoot(b.coldChannelsRoot)
	c.roots[MapRecords] = merkle.EmbedStoredRoot(b.RecordsRoot)
	if b.branches != nil {
		shape, leaves := splitPacked(b.branches)
		unflattenRoots(shape, leaves, c.listMapRoots(), nil)
	}
}

// Exporter is Chain.Export for packed versions, with memory that its calls share. The zero Exporter is ready to use.
type Exporter struct{ current, previous Chain }

// Export exports version, whose latest block is checkpoint. The store holds previous or,
// if that is nil, the version of base, which is zero for a chain that was never saved.
func (x *Exporter) Export(version *Packed, checkpoint *protocol.Block, previous *Packed, base *ExportBase, source PageSource) (Snapshot, error) {
	version.unpackInto(&x.current, source, nil)
	if previous != nil {
		previous.unpackInto(&x.previous, source, nil)
	} else {
		base.unpackInto(&x.previous, checkpoint.Chain, source)
	}
	return x.current.Export(checkpoint, &x.previous)
}

// listMapRoots returns the maps that can change between checkpoints.
func (c *Chain) listMapRoots() []*merkle.EmbeddedRoot {
	return []*merkle.EmbeddedRoot{&c.roots[MapRecentChannels], &c.roots[MapOutcomes], &c.roots[MapRecords], &c.roots[MapOutbox]}
}
