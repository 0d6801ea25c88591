package chain

import (
	"bytes"
	"slices"

	"github.com/corvane-pay/cairn/internal/cpucache"
)

// Resident is the committed version of a loaded chain. Apply overwrites its state in
// place, so other packages get that state only as the copy that Freeze makes. Apply must not
// overlap another call, and invalidates each Draft and Update that was derived from r. A
// copy of the struct replaces the original. The zero Resident is no version.
type Resident struct {
	version Packed
	// isMutable reports that nothing else refers to version.state or its spare capacity.
	isMutable bool
}

// NewResident returns a Resident at version, which it never modifies.
func NewResident(version Packed) Resident { return Resident{version: version} }

// reallocateState gives r one new allocation, with a copy of stablePages and an empty state that can hold stateBytes.
func (r *Resident) reallocateState(stateBytes int, stablePages ...[]byte) {
	version := &r.version
	buffer := appendPages(slices.Grow([]byte(nil), countBytes(stablePages)+stateBytes+min(stateBytes/2, spareStateBytes)), stablePages)
	version.stablePages, version.state, version.large = slices.Clip(buffer), buffer[len(buffer):], nil
	version.residentBytes, r.isMutable = cap(buffer)+len(version.outbox), true
}

// IsZero reports whether r is no version.
func (r *Resident) IsZero() bool { return r.version.IsZero() }

// HasColdPages reports whether r keeps any page of its cold channels in memory.
func (r *Resident) HasColdPages() bool { return r.version.hasColdPages }

// OutboxCount is Chain.OutboxCount, without unpacking.
func (r *Resident) OutboxCount() uint64 { return r.version.outboxCount }

// ResidentBytes estimates the memory that r keeps reachable.
func (r *Resident) ResidentBytes() int { return r.version.residentBytes }

// Freeze returns the present version of r, which no later Apply changes.
func (r *Resident) Freeze() Packed {
	version := r.version
	if r.isMutable {
		version.state = bytes.Clone(version.state)
	}
	return version
}

// Unpack is Freeze and then Packed.Unpack.
func (r *Resident) Unpack(source PageSource) *Chain {
	version := r.Freeze()
	return version.Unpack(source)
}

// Update is a version that a Draft has derived from a Resident. The zero Update is none.
type Update struct {
	next Resident
	// isBuffered reports that the state of next is in an UpdateBuffer.
	isBuffered bool
}

// NewUpdate returns the Update that replaces any version with next, which may be zero.
func NewUpdate(next Resident) Update { return Update{next: next} }

// IsZero reports whether u is no version.
func (u *Update) IsZero() bool { return u.next.IsZero() }

// Apply makes r the version of update, which must not be applied again. An update is a
// complete version, so r may have been released, evicted or reloaded since it was derived.
func (r *Resident) Apply(update *Update) {
	next := update.next
	if state, stablePages := next.version.state, next.version.stablePages; update.isBuffered {
		if r.canOverwrite(len(state), stablePages) {
			next.version.state = r.version.state[:0]
		} else {
			next.reallocateState(len(state), stablePages)
		}
		next.version.state = append(next.version.state, state...)
	}
	*r = next
}

// canOverwrite reports whether stablePages are those in the memory of r, and stateBytes fit behind them.
func (r *Resident) canOverwrite(stateBytes int, stablePages ...[]byte) bool {
	remaining := r.version.stablePages
	for _, page := range stablePages {
		if len(page) > len(remaining) || len(page) > 0 && &page[0] != &remaining[0] {
			return false
		}
		remaining = remaining[len(page):]
	}
	spareBytes := cap(r.version.state) - stateBytes
	return r.isMutable && len(remaining) == 0 && spareBytes >= 0 && spareBytes <= maxSpareStateBytes
}

// Scope is the part of a chain that a change reads. Each includes the previous ones.
type Scope uint8

// The scopes of incoming acks, of an ordinary block and of a checkpoint block.
const (
	ScopeOutbox Scope = iota
	ScopeBlock
	ScopeCheckpoint
)

// Prefetch starts to load what a change of the given scope reads from r.
func (r *Resident) Prefetch(scope Scope) { r.version.Prefetch(scope) }

// Prefetch starts to load what Apply reads and overwrites for target.
func (u *Update) Prefetch(target *Resident) {
	if u.isBuffered {
		cpucache.PrefetchBytes(u.next.version.state)
		cpucache.PrefetchBytes(target.version.state)
	}
}
