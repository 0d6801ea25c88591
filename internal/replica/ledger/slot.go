package ledger

import (
	"unsafe"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// ChainState is the state of a chain on this node.
type ChainState = engine.ChainState

// The states of a chain. Only a running chain is read, executed or voted for.
const (
	StateRunning   = engine.StateRunning
	StateRestoring = engine.StateRestoring
	StateRefused   = engine.StateRefused
	StateStopped   = engine.StateStopped
)

// chainSlot is the only path to one chain. A chain in the manifest that has no
// slot is running, saved, covered by its checkpoint, and has an empty outbox.
//
// The fields that every block reads come first, where prefetchFields expects them.
type chainSlot struct {
	id      protocol.ChainID
	current chain.Resident // zero unless the chain is running and loaded
	// uncoveredSince is the first batch with an effect after latest, or 0.
	uncoveredSince protocol.BatchHeight
	uncoveredAt    protocol.Timestamp // of that batch
	// unsavedSince is at most the first batch with an effect after stored, or 0.
	unsavedSince protocol.BatchHeight
	// generation increases when queued saves and repair steps become void.
	generation   uint32
	state        ChainState
	isRegistered bool // in chainCache.slots
	isReferenced bool // used since the last eviction scan
	isSaving     bool
	isUnsaved    bool // in failStop.unsaved
	isReleased   bool // trimCache has released its pages since stored changed

	latest      checkpoint // the one in the manifest
	stored      checkpoint // the last one known to be in the store
	queuedSaves int
	cause       error
	// older and newer link the slots that have uncovered effects.
	older, newer *chainSlot
	// storedRecord is memory that stored, latest or both may point to. Only setStored replaces it.
	storedRecord checkpointRecord
}

func (slot *chainSlot) prefetchFields() {
	cpucache.PrefetchBytes(unsafe.Slice((*byte)(unsafe.Pointer(slot)), unsafe.Offsetof(slot.latest)+8)) //nolint:gosec // The memory is not accessed.
}

// exists reports whether the chain has a committed block.
func (slot *chainSlot) exists() bool { return slot.latest.exists() || slot.uncoveredSince != 0 }

// checkRunning returns the error with which slot refuses requests, if any.
func (slot *chainSlot) checkRunning() error {
	if slot.state == StateRunning {
		return nil
	}
	return UnavailableChain{Chain: slot.id, State: slot.state, Cause: slot.cause}.BuildError()
}
