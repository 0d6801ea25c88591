package ledger

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ReadChain returns the committed version of a chain. The error wraps
// ErrUnknownChain, ErrChainStopped, ErrChainRefused or ErrChainRestoring.
func (l *Ledger) ReadChain(id protocol.ChainID) (*chain.Chain, error) {
	slot, err := l.loadRunningSlot(id)
	if err != nil {
		return nil, err
	}
	return slot.current.Unpack(l.pages.newViewSource()), nil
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
	slot, err := l.loadRunningSlot(id)
	if err != nil {
		return nil, nil, err
	}
	if !slot.latest.exists() {
		return nil, nil, fmt.Errorf("%w: chain %d has no checkpoint yet", ErrUnknownChain, id)
	}
	latest := slot.latest
	if latest.version == nil {
		if latest, err = l.pages.loadCheckpoint(id, latest.entry); err != nil {
			l.repairer.refuseChain(slot, err)
			return nil, nil, slot.checkRunning()
		}
	}
	return latest.version.Unpack(l.pages.newViewSource()), latest.buildBlock(id), nil
}

func (l *Ledger) loadRunningSlot(id protocol.ChainID) (*chainSlot, error) {
	if l.states.failure != nil {
		return nil, l.states.failure
	}
	slot := l.cache.findSlot(id)
	if !slot.exists() {
		return nil, fmt.Errorf("%w %d", ErrUnknownChain, id)
	}
	if !slot.isRegistered && !l.IsReplaying() { // ReplayTail needs the slots that it has started from.
		l.cache.trimCache(evictionScanFactor)
	}
	slot = l.repairer.ensureLoaded(slot)
	return slot, slot.checkRunning()
}

// IsRunning reports whether the chain is not known to be stopped, refused or
// restoring. It does not load the chain.
func (l *Ledger) IsRunning(id protocol.ChainID) bool { return l.states.isRunning(id) }

// Manifest returns the committed manifest. It is hashed and entirely in memory.
func (l *Ledger) Manifest() merkle.Map { return l.committed.manifest }

// FindManifestEntry returns the latest checkpoint of a chain, whatever its state.
func (l *Ledger) FindManifestEntry(id protocol.ChainID) (entry protocol.ManifestEntry, found bool, err error) {
	return l.committed.findEntry(id)
}

// ListChains returns, in order, at most limit chain IDs starting at from. It
// includes the chains that have no checkpoint yet.
func (l *Ledger) ListChains(from protocol.ChainID, limit int) ([]protocol.ChainID, error) {
	var ids []protocol.ChainID
	err := l.committed.manifest.Iterate(protocol.EncodeManifestKey(from), func(key, _ []byte) bool {
		ids = append(ids, protocol.DecodeManifestKey(key))
		return len(ids) < limit
	})
	for id := range l.schedule.newChains {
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
	for _, slot := range l.cache.evictionQueue {
		if slot.current.OutboxCount() > 0 {
			ids = append(ids, slot.id)
		}
	}
	slices.Sort(ids)
	return ids
}

// UnavailableChain is a chain that the node neither serves nor signs for.
type UnavailableChain = engine.UnavailableChain

// ListUnavailable returns, in order, the chains that have individually stopped
// running. If Err is not nil, all other chains are stopped too.
func (l *Ledger) ListUnavailable() []UnavailableChain {
	var unavailable []UnavailableChain
	for _, id := range slices.Sorted(maps.Keys(l.states.unsaved)) {
		if slot := l.states.unsaved[id]; slot.state != StateRunning {
			unavailable = append(unavailable, UnavailableChain{Chain: id, State: slot.state, Cause: slot.cause})
		}
	}
	return unavailable
}

// Status holds the figures of a Ledger.
type Status = engine.Status

// Status returns the current figures, in constant time.
func (l *Ledger) Status() Status {
	oldestUncovered, _ := l.FindOldestUncovered(nil)
	return Status{
		ChainCount:     l.committed.manifest.Count() + uint64(len(l.schedule.newChains)),
		OutboxMessages: l.cache.outboxMessages, RebuiltOutboxMessages: l.rebuiltOutboxMessages,
		UncoveredChains: l.schedule.uncoveredCount, OldestUncovered: oldestUncovered,
		LoadedChains: l.cache.slots.count, ResidentBytes: l.cache.residentBytes,
		QueuedSaves: len(l.saver.queue), SaveBacklogBytes: l.saver.countBacklogBytes(), SavepointHeight: l.saver.durable.Certificate.Header.Height,
	}
}
