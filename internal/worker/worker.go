package worker

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/chain"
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
// It is the only object with pointers that a small chain has. See journal/garbage-collection.md.
type worker struct {
	// current is nil unless the chain is running and loaded, and otherwise points to
	// version. Commit overwrites that, so only copies may leave the ledger.
	current *chain.Chain
	size    versionSize // of current
	latest  checkpoint  // the one in the manifest
	// uncoveredSince is the first batch with an effect after latest, or 0.
	uncoveredSince protocol.BatchHeight
	// unsavedSince is at most the first batch with an effect after stored, or 0.
	unsavedSince protocol.BatchHeight
	id           protocol.ChainID
	// generation increases when queued saves and repair steps become void.
	generation   uint32
	state        ChainState
	isRegistered bool // in Ledger.workers
	isReferenced bool // used since the last eviction scan
	isSaving     bool

	stored      checkpoint // the last one known to be in the store
	queuedSaves int
	cause       error
	bucket      *timestampBucket
	// older and newer link the workers that have uncovered effects.
	older, newer *worker
	version      chain.Chain
}

// versionSize caches what the ledger's totals need of a version, so that Commit
// does not read the maps of the version that it replaces.
type versionSize struct {
	outboxCount   uint64
	residentBytes int
}

func measureVersion(version *chain.Chain) versionSize {
	if version == nil {
		return versionSize{}
	}
	return versionSize{version.OutboxCount(), version.ResidentBytes()}
}

// exists reports whether the chain has a committed block.
func (w *worker) exists() bool { return w.latest.exists() || w.uncoveredSince != 0 }

// checkRunning returns the error with which w refuses requests, if any.
func (w *worker) checkRunning() error {
	if w.state == StateRunning {
		return nil
	}
	sentinel := [...]error{StateRestoring: ErrChainRestoring, StateRefused: ErrChainRefused, StateStopped: ErrChainStopped}[w.state]
	return fmt.Errorf("%w: chain %d: %w", sentinel, w.id, w.cause)
}

// copyVersion makes a copy of version, which may be nil, the current one.
func (w *worker) copyVersion(version *chain.Chain) {
	if version == nil {
		w.current, w.version = nil, chain.Chain{}
	} else {
		w.current, w.version = &w.version, *version
	}
}

// setCurrent replaces the version of w and maintains the ledger's totals.
func (l *Ledger) setCurrent(w *worker, next *chain.Chain) {
	l.setMeasuredCurrent(w, next, measureVersion(next))
}

func (l *Ledger) setMeasuredCurrent(w *worker, next *chain.Chain, size versionSize) {
	l.outboxMessages += size.outboxCount - w.size.outboxCount
	l.residentBytes += size.residentBytes - w.size.residentBytes
	w.size = size
	w.copyVersion(next)
}

// disableChain discards the memory of w and makes it refuse requests. Nothing but
// a restart changes a stopped worker.
func (l *Ledger) disableChain(w *worker, state ChainState, cause error) {
	if w.state == StateStopped {
		return
	}
	l.peekLock.beginWrite()
	defer l.peekLock.endWrite()
	l.registerWorker(w)
	l.setCurrent(w, nil)
	w.latest.version, w.stored.version = nil, nil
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
		l.config.Logger.Info("chain is running again", "chain", w.id, "height", w.current.Height())
	} else {
		l.config.Logger.Warn("chain is unavailable", "chain", w.id, "state", state.String(), "cause", cause)
	}
	if notify := l.config.OnChainStateChange; notify != nil {
		notify(w.id, state, cause)
	}
}
