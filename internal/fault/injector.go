package fault

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// WriteOutcome says how an injected fault affects one write.
type WriteOutcome uint8

// The outcomes of a write.
const (
	// WriteSucceeds leaves the write unchanged.
	WriteSucceeds WriteOutcome = iota
	// WriteLost skips the write and reports an error.
	WriteLost
	// WriteAppliedButFailed performs the write and reports an error.
	WriteAppliedButFailed
)

// Injector holds a node's current Settings and a seeded random source. All
// methods are safe for concurrent use. A nil Injector injects nothing, and every
// method but Set accepts one.
type Injector struct {
	settings       atomic.Pointer[Settings]
	hasFailedWrite atomic.Bool

	mutex  sync.Mutex
	random *rand.Rand
}

// NewInjector returns an Injector with no active fault, whose draws depend only
// on seed and on the order of the calls.
func NewInjector(seed uint64) *Injector {
	injector := &Injector{random: rand.New(rand.NewPCG(seed, 0))}
	injector.Set(Settings{})
	return injector
}

// Set replaces the active faults. The caller must not modify the slices and
// pointers in settings afterwards.
func (i *Injector) Set(settings Settings) {
	i.settings.Store(&settings)
}

// Settings returns the active faults.
func (i *Injector) Settings() Settings {
	if i == nil {
		return Settings{}
	}
	return *i.settings.Load()
}

// Draw returns true with the given probability. A probability of zero consumes
// no randomness and takes no lock.
func (i *Injector) Draw(probability float64) bool {
	if i == nil || probability <= 0 {
		return false
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.random.Float64() < probability
}

// DrawIndex returns a uniform value in [0, count), such as the offset of a byte
// to corrupt. It returns 0 if count is not positive.
func (i *Injector) DrawIndex(count int) int {
	if i == nil || count <= 0 {
		return 0
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.random.IntN(count)
}

// DrawWrite decides the outcome of a write that belongs to no single chain,
// such as a log append or a savepoint.
func (i *Injector) DrawWrite() WriteOutcome {
	return i.drawWriteOutcome(nil)
}

// DrawChainSave decides the outcome of a save of chain.
func (i *Injector) DrawChainSave(chain protocol.ChainID) WriteOutcome {
	return i.drawWriteOutcome(&chain)
}

// HasFailedWrite reports whether DrawWrite or DrawChainSave has ever drawn a failure.
func (i *Injector) HasFailedWrite() bool { return i != nil && i.hasFailedWrite.Load() }

// CorruptSnapshot flips a bit of served data if CorruptSnapshots selects it. chain
// is nil for data that belongs to no single chain.
func (i *Injector) CorruptSnapshot(chain *protocol.ChainID, data []byte) {
	if i.drawRule(i.Settings().CorruptSnapshots, chain) {
		data[i.DrawIndex(len(data))] ^= 1
	}
}

// IsDiskFull reports whether file system writes must fail with ENOSPC.
func (i *Injector) IsDiskFull() bool {
	return i.Settings().DiskFull
}

// IsDeliveryHeld reports whether cross-chain deliveries must be dropped.
func (i *Injector) IsDeliveryHeld() bool {
	return i.Settings().HoldDelivery
}

// IsPeerCut reports whether messages to and from peer must be dropped.
func (i *Injector) IsPeerCut(peer protocol.PublicKey) bool {
	return slices.Contains(i.Settings().CutPeers, peer)
}

func (i *Injector) drawWriteOutcome(chain *protocol.ChainID) WriteOutcome {
	settings := i.Settings()
	if !i.drawRule(settings.FailWrites, chain) {
		return WriteSucceeds
	}
	i.hasFailedWrite.Store(true)
	if i.Draw(settings.AppliedFraction) {
		return WriteAppliedButFailed
	}
	return WriteLost
}

// drawRule reports whether rule selects an event. chain is nil for an event that
// belongs to no single chain.
func (i *Injector) drawRule(rule Rule, chain *protocol.ChainID) bool {
	if rule.Chain != nil && (chain == nil || *chain != *rule.Chain) {
		return false
	}
	return i.Draw(rule.Probability)
}
