package worker

import (
	"sync"

	"github.com/corvane-pay/cairn/internal/chain"
	"github.com/corvane-pay/cairn/internal/merkle"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// peekLock lets PeekChain run outside the loop. It guards the ledger's workers,
// manifest and certificate, and current and latest of each registered worker. The
// loop is the only writer, so it reads them without the lock. It does not hold the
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

// ReadChainView is ReadChain with the rest of the chain's view.
func (l *Ledger) ReadChainView(id protocol.ChainID) (ChainView, error) {
	w, err := l.loadRunningWorker(id)
	if err != nil {
		return ChainView{}, err
	}
	return l.newChainView(w), nil
}

// PeekChain is ReadChainView for any goroutine. It reports false if the chain is
// unknown, not running or unreadable; ReadChainView then gives the cause. It does
// not notice Stop or Close, and leaves a chain that it has loaded out of the cache.
func (l *Ledger) PeekChain(id protocol.ChainID) (view ChainView, ok bool) {
	l.peekLock.mutex.RLock()
	w := l.workers[id]
	view = l.newChainView(w)
	l.peekLock.mutex.RUnlock()
	if w != nil {
		return view, view.Chain != nil
	}
	entry, found, err := findManifestEntry(view.Manifest, id)
	if err != nil || !found {
		return view, false
	}
	loaded, err := l.loadCheckpoint(id, entry)
	if err != nil {
		return view, false
	}
	view.Chain, view.Checkpoint = loaded.version.Unpack(l.pages), loaded.buildBlock(id)
	return view, true
}

// newChainView leaves the chain out if w is nil or not running.
func (l *Ledger) newChainView(w *worker) ChainView {
	view := ChainView{Certificate: l.certificate, Manifest: l.manifest}
	if w == nil || w.current.IsZero() {
		return view
	}
	if view.Chain = w.current.Unpack(l.pages); w.latest.exists() {
		view.Checkpoint = w.latest.buildBlock(w.id)
	}
	return view
}
