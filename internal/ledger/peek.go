package ledger

import (
	"fmt"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// peekLock lets PeekChain run outside the loop. It guards the ledger's workers,
// manifest and certificate, and current, latest and uncoveredSince of each registered worker.
// The loop is the only writer, so it reads them without the lock. It does not hold the
// lock while it executes a batch. See journal/reads-outside-the-loop.md.
type peekLock struct {
	mutex sync.RWMutex
	// depth counts the loop's nested calls to beginWrite.
	depth int
}

func (p *peekLock) beginWrite() {
	if p.depth++; p.depth == 1 {
		p.mutex.Lock()
	}
}

func (p *peekLock) endWrite() {
	if p.depth--; p.depth == 0 {
		p.mutex.Unlock()
	}
}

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
	// view lacks Chain. version is zero for a chain that has no worker.
	view    ChainView
	version chain.Packed
	err     error
}

// TakeChainHandle returns the handle of the committed version of a chain.
func (l *Ledger) TakeChainHandle(id protocol.ChainID) ChainHandle {
	w := l.workers.findWorker(id)
	handle := l.newChainHandle(id, w)
	if handle.err = l.failure; handle.err == nil && w != nil {
		handle.err = w.checkRunning()
	}
	return handle
}

// PeekChain is TakeChainHandle and Load for any goroutine. It reports false instead
// of an error, which only those can give. It does not notice Stop or Close.
func (l *Ledger) PeekChain(id protocol.ChainID) (view ChainView, ok bool) {
	l.peekLock.mutex.RLock()
	w := l.workers.findWorker(id)
	handle := l.newChainHandle(id, w)
	l.peekLock.mutex.RUnlock()
	if w != nil && handle.version.IsZero() {
		return handle.view, false
	}
	view, err := handle.Load()
	return view, err == nil
}

// newChainHandle leaves the version out if w is nil, is not running or has no block yet.
func (l *Ledger) newChainHandle(id protocol.ChainID, w *worker) ChainHandle {
	handle := ChainHandle{id: id, source: l.newViewSource(), view: ChainView{Certificate: l.certificate, Manifest: l.manifest}}
	if w == nil || w.current.IsZero() || !w.exists() {
		return handle
	}
	if handle.version = w.shareVersion(l.height); w.latest.exists() {
		handle.view.Checkpoint = w.latest.buildBlock(id)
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
	loaded, err := h.source.ledger.loadCheckpoint(h.id, entry)
	if err != nil {
		return view, h.source.handleReadError(h.id, err)
	}
	view.Chain, view.Checkpoint = loaded.version.Unpack(h.source), loaded.buildBlock(h.id)
	return view, nil
}
