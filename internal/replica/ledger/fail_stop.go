package ledger

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// failStop tracks which chains run. A chain that does not is neither read nor voted for (P2, P3).
type failStop struct {
	config    *Config
	committed *committedState
	cache     *chainCache

	// unsaved holds the slots that are not running, or were not at the last savepoint.
	unsaved map[protocol.ChainID]*chainSlot
	// stoppedEffects tells which batches the restart of a stopped chain needs.
	stoppedEffects stoppedEffects
	// failure has stopped every chain.
	failure  error
	isClosed bool
}

func (f *failStop) isRunning(id protocol.ChainID) bool {
	slot := f.unsaved[id]
	return f.failure == nil && (slot == nil || slot.state == StateRunning)
}

func (f *failStop) stopAll(cause error) {
	if f.failure == nil {
		f.failure = fmt.Errorf("%w: partition %d: %w", ErrChainStopped, f.config.Partition, cause)
		if f.config.OnFailure != nil {
			f.config.OnFailure(cause)
		}
	}
}

// markSaved stops tracking a running chain that a savepoint has in full.
func (f *failStop) markSaved(slot *chainSlot) {
	slot.isUnsaved = false
	delete(f.unsaved, slot.id)
}

// disableChain discards the memory of a registered slot and makes it refuse
// requests. Nothing but a restart changes a stopped slot.
func (f *failStop) disableChain(slot *chainSlot, state ChainState, cause error) {
	if slot.state == StateStopped {
		return
	}
	f.committed.peekLock.beginWrite()
	defer f.committed.peekLock.endWrite()
	f.cache.setCurrent(slot, chain.Resident{})
	slot.latest.version, slot.stored.version = nil, nil
	slot.generation++
	slot.queuedSaves = 0
	f.unsaved[slot.id], slot.isUnsaved = slot, true
	f.setState(slot, state, cause)
}

func (f *failStop) setState(slot *chainSlot, state ChainState, cause error) {
	hasChanged := slot.state != state
	slot.state, slot.cause = state, cause
	if !hasChanged {
		return
	}
	if state == StateRunning {
		f.config.Logger.Info("chain is running again", "chain", slot.id, "height", slot.current.Unpack(nil).Height())
	} else {
		f.config.Logger.Warn("chain is unavailable", "chain", slot.id, "state", state.String(), "cause", cause)
	}
	if notify := f.config.OnChainStateChange; notify != nil {
		notify(slot.id, state, cause)
	}
}

func (f *failStop) isActive() bool { return f.failure == nil && !f.isClosed }
