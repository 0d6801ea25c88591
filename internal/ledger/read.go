package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ReadChain returns the committed version of a chain. The error wraps
// ErrUnknownChain, ErrChainStopped, ErrChainRefused or ErrChainRestoring.
func (l *Ledger) ReadChain(id protocol.ChainID) (*chain.Chain, error) {
	w, err := l.loadRunningWorker(id)
	if err != nil {
		return nil, err
	}
	version := w.shareVersion(l.height)
	return version.Unpack(l.newViewSource()), nil
}

// ReadChainOrPlaceholder is ReadChain, except that it returns the implicit
// version at height 0 for an unknown chain.
func (l *Ledger) ReadChainOrPlaceholder(id protocol.ChainID) (*chain.Chain, error) {
	version, err := l.ReadChain(id)
	if errors.Is(err, ErrUnknownChain) {
		return chain.NewPlaceholder(id, l.pages), nil
	}
	return version, err
}

// ReadCheckpoint returns the version and the block that the manifest names. A
// chain that has no checkpoint yet gives ErrUnknownChain.
func (l *Ledger) ReadCheckpoint(id protocol.ChainID) (*chain.Chain, *protocol.Block, error) {
	w, err := l.loadRunningWorker(id)
	if err != nil {
		return nil, nil, err
	}
	if !w.latest.exists() {
		return nil, nil, fmt.Errorf("%w: chain %d has no checkpoint yet", ErrUnknownChain, id)
	}
	latest := w.latest
	if latest.version.IsZero() {
		if latest, err = l.loadCheckpoint(id, latest.entry); err != nil {
			l.refuseChain(w, err)
			return nil, nil, w.checkRunning()
		}
	}
	return latest.version.Unpack(l.newViewSource()), latest.buildBlock(id), nil
}

func (l *Ledger) loadRunningWorker(id protocol.ChainID) (*worker, error) {
	if l.failure != nil {
		return nil, l.failure
	}
	w := l.findWorker(id)
	if !w.exists() {
		return nil, fmt.Errorf("%w %d", ErrUnknownChain, id)
	}
	if !w.isRegistered && !l.IsReplaying() { // ReplayTail needs the workers that it has started from.
		l.trimCache(evictionScanFactor)
	}
	w = l.ensureLoaded(w)
	return w, w.checkRunning()
}

// IsRunning reports whether the chain is not known to be stopped, refused or
// restoring. It does not load the chain.
func (l *Ledger) IsRunning(id protocol.ChainID) bool {
	w := l.unsaved[id]
	return l.failure == nil && (w == nil || w.state == StateRunning)
}

// Manifest returns the committed manifest. It is hashed and entirely in memory.
func (l *Ledger) Manifest() merkle.Map { return l.manifest }

// FindManifestEntry returns the latest checkpoint of a chain, whatever its state.
func (l *Ledger) FindManifestEntry(id protocol.ChainID) (entry protocol.ManifestEntry, found bool, err error) {
	return findManifestEntry(l.manifest, id)
}

func findManifestEntry(manifest merkle.Map, id protocol.ChainID) (entry protocol.ManifestEntry, found bool, err error) {
	value, found, err := manifest.Get(protocol.EncodeManifestKey(id))
	if found {
		entry, err = decodeManifestEntry(value)
	}
	return entry, found, err
}

// ListChains returns, in order, at most limit chain IDs starting at from. It
// includes the chains that have no checkpoint yet.
func (l *Ledger) ListChains(from protocol.ChainID, limit int) ([]protocol.ChainID, error) {
	var ids []protocol.ChainID
	err := l.manifest.Iterate(protocol.EncodeManifestKey(from), func(key, _ []byte) bool {
		ids = append(ids, protocol.DecodeManifestKey(key))
		return len(ids) < limit
	})
	for id := range l.newChains {
		if id >= from {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids[:min(len(ids), limit)], err
}

// ListSenders returns, in order, the running chains whose outbox is not empty. It
// examines every loaded chain.
func (l *Ledger) ListSenders() (ids []protocol.ChainID) {
	for _, w := range l.evictionQueue {
		if w.current.OutboxCount() > 0 {
			ids = append(ids, w.id)
		}
	}
	slices.Sort(ids)
	return ids
}

// UnavailableChain is a chain that the node neither serves nor signs for.
type UnavailableChain struct {
	Chain protocol.ChainID
	State ChainState
	Cause error
}

// ListUnavailable returns, in order, the chains that have individually stopped
// running. If Err is not nil, all other chains are stopped too.
func (l *Ledger) ListUnavailable() []UnavailableChain {
	var unavailable []UnavailableChain
	for _, id := range slices.Sorted(maps.Keys(l.unsaved)) {
		if w := l.unsaved[id]; w.state != StateRunning {
			unavailable = append(unavailable, UnavailableChain{id, w.state, w.cause})
		}
	}
	return unavailable
}

// Status holds the figures of a Ledger.
type Status struct {
	ChainCount uint64
	// OutboxMessages counts the undelivered messages of the running chains.
	OutboxMessages uint64
	// RebuiltOutboxMessages counts the messages that Open rebuilt from checkpoints.
	RebuiltOutboxMessages uint64
	UncoveredChains       int
	// OldestUncovered is the timestamp of the oldest uncovered change, or 0.
	OldestUncovered protocol.Timestamp
	LoadedChains    int
	ResidentBytes   int
	// QueuedSaves counts the checkpoints and savepoints that wait for the store.
	QueuedSaves int
	// SavepointHeight is the height of the latest durable savepoint.
	SavepointHeight protocol.BatchHeight
}

// Status returns the current figures, in constant time.
func (l *Ledger) Status() Status {
	oldestUncovered, _ := l.FindOldestUncovered(nil)
	return Status{
		ChainCount:     l.manifest.Count() + uint64(len(l.newChains)),
		OutboxMessages: l.outboxMessages, RebuiltOutboxMessages: l.rebuiltOutboxMessages,
		UncoveredChains: l.uncoveredCount, OldestUncovered: oldestUncovered,
		LoadedChains: l.workers.count, ResidentBytes: l.residentBytes,
		QueuedSaves: len(l.saver.queue), SavepointHeight: l.saver.durable.Certificate.Header.Height,
	}
}
