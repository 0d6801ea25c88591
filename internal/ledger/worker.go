package ledger

import (
	"fmt"
	"sync/atomic"
	"unsafe"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// ChainState is the state of a chain's worker.
type ChainState uint8

// The states of a worker. Only a running worker reads, executes or is voted for.
const (
	StateRunning ChainState = iota
	StateRestoring
	StateRefused
	StateStopped
)

// String returns the name of the state.
func (s ChainState) String() string {
	return [...]string{"running", "restoring", "refused", "stopped"}[s]
}

// worker is the only path to one chain. A chain in the manifest that has no
// worker is running, saved, covered by its checkpoint, and has an empty outbox.
//
// The fields that every block reads come first, where prefetchFields expects them.
type worker struct {
	id      protocol.ChainID
	current chain.Packed // zero unless the chain is running and loaded
	// sharedHeight is the last batch whose version a reader or a save may still use. Only
	// the memory of later versions can be reused. Readers set it atomically.
	sharedHeight uint64
	// uncoveredSince is the first batch with an effect after latest, or 0.
	uncoveredSince protocol.BatchHeight
	// unsavedSince is at most the first batch with an effect after stored, or 0.
	unsavedSince protocol.BatchHeight
	// generation increases when queued saves and repair steps become void.
	generation   uint32
	state        ChainState
	isRegistered bool // in Ledger.workers
	isReferenced bool // used since the last eviction scan
	isSaving     bool
	isReleased   bool // trimCache has released its pages since stored changed

	latest      checkpoint // the one in the manifest
	stored      checkpoint // the last one known to be in the store
	queuedSaves int
	cause       error
	bucket      *timestampBucket
	// older and newer link the workers that have uncovered effects.
	older, newer *worker
	// storedRecord is memory that stored, latest or both may point to. Only setStored replaces it.
	storedRecord checkpointRecord
}

func (w *worker) prefetchFields() {
	cpucache.PrefetchBytes(unsafe.Slice((*byte)(unsafe.Pointer(w)), unsafe.Offsetof(w.latest)+8)) //nolint:gosec // The memory is not accessed.
}

// shareVersion returns the version of w after batch height, the last committed one, for use
// beyond the next Commit. The caller is on the loop, or holds the read lock of peekLock.
func (w *worker) shareVersion(height protocol.BatchHeight) chain.Packed {
	atomic.StoreUint64(&w.sharedHeight, uint64(height))
	return w.current
}

// exists reports whether the chain has a committed block.
func (w *worker) exists() bool { return w.latest.exists() || w.uncoveredSince != 0 }

// checkRunning returns the error with which w refuses requests, if any.
func (w *worker) checkRunning() error {
	if w.state == StateRunning {
		return nil
	}
	return UnavailableChain{w.id, w.state, w.cause}.BuildError()
}

// BuildError returns the error with which the chain refuses requests.
func (c UnavailableChain) BuildError() error {
	sentinel := [...]error{StateRestoring: ErrChainRestoring, StateRefused: ErrChainRefused, StateStopped: ErrChainStopped}[c.State]
	return fmt.Errorf("%w: chain %d: %w", sentinel, c.Chain, c.Cause)
}

// setCurrent replaces the version of registered worker w and maintains the ledger's totals.
func (l *Ledger) setCurrent(w *worker, next chain.Packed) {
	l.outboxMessages += next.OutboxCount() - w.current.OutboxCount()
	l.residentBytes += next.ResidentBytes() - w.current.ResidentBytes()
	w.current = next
}

// disableChain discards the memory of registered worker w and makes it refuse
// requests. Nothing but a restart changes a stopped worker.
func (l *Ledger) disableChain(w *worker, state ChainState, cause error) {
	if w.state == StateStopped {
		return
	}
	l.peekLock.beginWrite()
	defer l.peekLock.endWrite()
	l.setCurrent(w, chain.Packed{})
	w.latest.version, w.stored.version = chain.Packed{}, chain.Packed{}
	w.generation++
	w.queuedSaves = 0
	l.unsaved[w.id] = w
	l.setState(w, state, cause)
}

// refuseChain disables a running chain whose local data is unusable, and starts
// its repair.
func (l *Ledger) refuseChain(w *worker, cause error) {
	if w.state == StateRunning {
		l.disableChain(w, StateRefused, cause)
		l.queueRepair(w, false)
	}
}

func (l *Ledger) setState(w *worker, state ChainState, cause error) {
	hasChanged := w.state != state
	w.state, w.cause = state, cause
	if !hasChanged {
		return
	}
	if state == StateRunning {
		l.config.Logger.Info("chain is running again", "chain", w.id, "height", w.current.Unpack(l.pages).Height())
	} else {
		l.config.Logger.Warn("chain is unavailable", "chain", w.id, "state", state.String(), "cause", cause)
	}
	if notify := l.config.OnChainStateChange; notify != nil {
		notify(w.id, state, cause)
	}
}
