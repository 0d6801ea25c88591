package chain

import (
	"sync"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Draft is a modifiable chain. It never modifies the version that it starts from, and
// makes no intermediate ones. After an error, Pack or BuildUpdate, only the Load methods are valid.
type Draft struct {
	chain Chain
	// channels is empty except between a Prefetch and the end of the next block.
	channels channelSet

	loaded       Resident
	loadedHeight protocol.BlockHeight
	// isOutboxOnly reports that chain has only its ID and outbox.
	isOutboxOnly bool
	// workspace is set from the first change of a small chain until BuildUpdate.
	workspace *workspace
	// loadedNodes holds the branches of a small chain as it was loaded.
	loadedNodes *merkle.Arena
}

// workspace holds the new pages of a small chain until they are packed. Drafts that
// change one after another get the same workspace, which therefore stays in the CPU cache.
type workspace struct {
	flat  flatChain
	arena merkle.Arena
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

func (d *Draft) acquireWorkspace() *workspace {
	if d.workspace == nil {
		d.workspace = workspacePool.Get().(*workspace)
	}
	return d.workspace
}

func (d *Draft) releaseWorkspace() {
	if d.workspace != nil {
		d.workspace.arena.Reset()
		workspacePool.Put(d.workspace)
		d.workspace = nil
	}
}

// NewDraft returns a Draft that starts at version c.
func NewDraft(c *Chain) *Draft { return &Draft{chain: *c} }

// Load makes d the version of base, which must not be zero.
func (d *Draft) Load(base *Resident, source PageSource) {
	d.startVersion(base)
	base.version.unpackInto(&d.chain, source, d.loadedNodes)
	d.loadedHeight = d.chain.height
}

// LoadOutbox is Load for a caller that only applies acks. It usually reads less of base.
func (d *Draft) LoadOutbox(base *Resident, id protocol.ChainID, source PageSource) {
	if base.version.large == nil {
		d.startVersion(base)
		base.version.unpackOutbox(&d.chain, d.loadedNodes)
		// Acks can only shrink a single page, so the chain stays small enough to pack.
		if d.isOutboxOnly = !d.chain.roots[MapOutbox].HasBranch(); d.isOutboxOnly {
			d.chain.id, d.loadedHeight = id, d.chain.height
			return
		}
	}
	d.Load(base, source)
}

func (d *Draft) startVersion(base *Resident) {
	d.channels.reset()
	d.loaded, d.isOutboxOnly = *base, false
	if d.loadedNodes == nil {
		d.loadedNodes = new(merkle.Arena)
	}
	d.loadedNodes.Reset()
	d.releaseWorkspace()
}

// acquireArena returns nil unless d was loaded from a small chain.
func (d *Draft) acquireArena() *merkle.Arena {
	if d.loaded.version.state == nil {
		return nil
	}
	return &d.acquireWorkspace().arena
}

// Pack returns the present version of d.
func (d *Draft) Pack() Packed {
	update := d.BuildUpdate(nil)
	return update.next.Freeze()
}

// BuildUpdate returns the present version of d, for the Resident that d was loaded from. A
// state that can overwrite the previous one waits in buffer. If buffer is nil, none does.
func (d *Draft) BuildUpdate(buffer *UpdateBuffer) Update {
	defer d.releaseWorkspace()
	c, wasSmall := &d.chain, d.loaded.version.state != nil
	if !d.isOutboxOnly && !c.isPackable() {
		if wasSmall {
			c.clonePages() // They are in the arena and in the state of d.loaded.
		}
		return NewUpdate(NewResident(c.Pack()))
	}
	flat, update := &d.acquireWorkspace().flat, Update{next: d.loaded}
	if version := &update.next.version; !wasSmall || c.height != d.loadedHeight {
		flat.flattenState(c)
		stateBytes := flat.countBytes()
		if update.isBuffered = buffer != nil && d.loaded.canOverwrite(stateBytes, flat.stablePages...); update.isBuffered {
			version.state = buffer.allocateBytes(stateBytes)
		} else {
			update.next.reallocateState(stateBytes, flat.stablePages...)
		}
		version.state, version.hasColdPages = flat.appendTo(version.state), c.hasColdPages()
	}
	update.next.version.packOutbox(c, &flat.flatRoots)
	return update
}

// attachExecutor makes e modify d.
func (d *Draft) attachExecutor(e *executor) {
	e.previous, e.channels, e.arena, e.channelMap = &d.chain, &d.channels, d.acquireArena(), d.chain.openMap(MapRecentChannels)
}

func (d *Draft) acquireExecutor(context *Context) *executor {
	e := executorPool.Get().(*executor)
	d.attachExecutor(e)
	e.startBlock(context)
	return e
}

// Chain returns the present version of d, which is valid until d changes.
func (d *Draft) Chain() *Chain { return &d.chain }
