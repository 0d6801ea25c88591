package ledger

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ChainView is a running chain after one committed batch. It is immutable.
type ChainView struct {
	Certificate *protocol.Certificate
	Manifest    merkle.Map
	Chain       *chain.Chain
	// Checkpoint is the block that Manifest lists, or nil if the chain has none yet.
	Checkpoint *protocol.Block
}

// ChainHandle identifies the version of a chain after one committed batch. Taking it
// reads nothing from the store, and any goroutine may load it later.
type ChainHandle struct {
	id     protocol.ChainID
	source *viewSource
	// view lacks Chain. version is zero for a chain that has no slot.
	view    ChainView
	version chain.Packed
	err     error
}

// TakeChainHandle returns the handle of the committed version of a chain.
func (l *Ledger) TakeChainHandle(id protocol.ChainID) ChainHandle {
	slot := l.cache.slots.findSlot(id)
	handle := l.newChainHandle(id, slot)
	if handle.err = l.states.failure; handle.err == nil && slot != nil {
		handle.err = slot.checkRunning()
	}
	return handle
}

// PeekChain is TakeChainHandle and Load for any goroutine. It reports false instead
// of an error, which only those can give. It does not notice Stop or Close.
func (l *Ledger) PeekChain(id protocol.ChainID) (view ChainView, ok bool) {
	l.committed.peekLock.mutex.RLock()
	slot := l.cache.slots.findSlot(id)
	handle := l.newChainHandle(id, slot)
	l.committed.peekLock.mutex.RUnlock()
	if slot != nil && handle.version.IsZero() {
		return handle.view, false
	}
	view, err := handle.Load()
	return view, err == nil
}

// newChainHandle leaves the version out if slot is nil, is not running or has no block yet.
func (l *Ledger) newChainHandle(id protocol.ChainID, slot *chainSlot) ChainHandle {
	handle := ChainHandle{id: id, source: l.pages.newViewSource(), view: ChainView{Certificate: l.committed.certificate, Manifest: l.committed.manifest}}
	if slot == nil || slot.current.IsZero() || !slot.exists() {
		return handle
	}
	handle.version = slot.current.Freeze()
	if slot.latest.exists() {
		handle.view.Checkpoint = slot.latest.buildBlock(id)
	}
	return handle
}

// Load returns the view, or an error that is like that of ReadChain or wraps
// ErrVersionExpired. A chain that it reads from the store stays out of the cache.
func (h *ChainHandle) Load() (ChainView, error) {
	view := h.view
	if h.err != nil {
		return view, h.err
	}
	if !h.version.IsZero() {
		view.Chain = h.version.Unpack(h.source)
		return view, nil
	}
	entry, found, err := findManifestEntry(view.Manifest, h.id)
	if err != nil {
		return view, err
	}
	if !found {
		return view, fmt.Errorf("%w %d", ErrUnknownChain, h.id)
	}
	loaded, err := h.source.pages.loadCheckpoint(h.id, entry)
	if err != nil {
		return view, h.source.handleReadError(h.id, err)
	}
	view.Chain, view.Checkpoint = loaded.version.Unpack(h.source), loaded.buildBlock(h.id)
	return view, nil
}
