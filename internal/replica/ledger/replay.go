package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A replay prefetches the first replayPrefetchBytes of the effect that is replayPrefetchDistance ahead.
const replayPrefetchDistance, replayPrefetchBytes = 12, 512

// ReplayTail executes a complete tail outside the loop, one chain at a time, and then
// commits it and calls done. The Verifier must know the tail's epochs. The error wraps
// ErrInvalidBatch if a batch is wrong. See docs/internals/earlier-versions.md#rejoin.
func (l *Ledger) ReplayTail(tail *Tail, done func(error)) {
	for index := range tail.batches {
		var err error
		if tail.batches[index].context, err = l.config.newContext(tail.batches[index].header); err != nil {
			l.config.Loop.Post(func() { done(err) })
			return
		}
	}
	chains, prefetch := l.selectReplayedChains(tail), l.config.Store.StartPrefetch()
	l.config.Loop.Offload(func() {
		if err := prefetch.LoadPages(min(len(chains)*prefetchBytesPerChain, l.config.CacheBytes/2)); err != nil {
			l.config.Logger.Warn("replaying without a prefetch", "error", err)
		}
		slices.SortFunc(chains, func(a, b *tailChain) int { return compareStoredHeads(a.head, b.head) })
		tasks := slices.Collect(slices.Chunk(chains, replayedChainsPerTask))
		idleReplayers := make(chan *chainReplayer, len(tasks))
		l.config.Loop.RunParallel(len(tasks), func(task int) {
			var replayer *chainReplayer
			select {
			case replayer = <-idleReplayers:
			default:
				replayer = &chainReplayer{tail: tail}
			}
			replayer.replayChains(tasks[task])
			idleReplayers <- replayer
		})
	}, func() {
		if l.states.isActive() {
			done(l.commitTail(tail, chains))
		}
	})
}

// selectReplayedChains returns the running chains that have effects. If the cache has
// room, it adds the covered ones: they are active, and loading them later costs more.
func (l *Ledger) selectReplayedChains(tail *Tail) []*tailChain {
	var chains []*tailChain
	if tail.endsAtPivot() && len(tail.chains)*typicalChainBytes <= l.config.CacheBytes {
		chains = slices.Collect(maps.Values(tail.chains))
	} else {
		chains = slices.Clone(tail.changed)
	}
	return slices.DeleteFunc(chains, func(c *tailChain) bool {
		if slot := l.cache.slots.findSlot(c.head.id); slot != nil {
			c.slot.current = slot.current
			return slot.state != StateRunning || c.effectCount == 0 && !slot.current.IsZero()
		}
		return false
	})
}

// replayChains loads chains and applies their effects. It is safe from any goroutine.
func (r *chainReplayer) replayChains(chains []*tailChain) {
	slots := make([]*chainSlot, len(chains))
	for index, c := range chains {
		slots[index] = c.slot
	}
	r.tail.ledger.pages.loadSlots(slots, func(index int, err error) { chains[index].err = cmp.Or(chains[index].err, err) })
	r.effects = r.tail.listEffects(r.effects, chains)
	effects := r.effects
	for index, c := range chains {
		if index+2 < len(slots) {
			slots[index+1].current.Prefetch(chain.ScopeCheckpoint)
			slots[index+2].prefetchFields()
		}
		if c.err == nil && c.effectCount > 0 {
			c.slot.current, c.err = r.replayChain(c, effects)
		}
		effects = effects[c.effectCount:]
	}
}

// chainReplayer is the memory that consecutive tasks share.
type chainReplayer struct {
	chain.Replayer
	tail    *Tail
	decoder protocol.BlockDecoder
	reader  codec.Reader
	effects []tailEffect
	acks    []protocol.Ack
}

// prefetchEncoding starts to load the effect that follows effects[index] at a fixed distance.
func (r *chainReplayer) prefetchEncoding(effects []tailEffect, index int) {
	if ahead := index + replayPrefetchDistance; ahead < len(effects) {
		encoded := r.tail.getEncoding(effects[ahead])
		cpucache.PrefetchBytes(encoded[:min(len(encoded), replayPrefetchBytes)])
	}
}

// replayChain applies the first c.effectCount of effects. It ignores decoding errors, because AddBatch has decoded the same bytes.
func (r *chainReplayer) replayChain(c *tailChain, effects []tailEffect) (chain.Resident, error) {
	tail := r.tail
	r.acks = r.acks[:0]
	for index, effect := range effects[:c.effectCount] {
		r.prefetchEncoding(effects, index)
		if effect.isAck {
			r.acks = append(r.acks, protocol.Ack{})
			r.acks[len(r.acks)-1].Decode(codec.NewReader(tail.getEncoding(effect)))
		}
	}
	err := r.Start(&c.slot.current, tail.ledger.pages, r.acks)
	for index, effect := range effects[:c.effectCount] {
		r.prefetchEncoding(effects[:c.effectCount], index)
		encoded := tail.getEncoding(effect)
		if err == nil && !effect.isAck {
			r.reader = *codec.NewReader(encoded)
			err = r.ApplyBlock(tail.batches[effect.batchIndex].context, r.decoder.DecodeTemporary(&r.reader), protocol.ComputeBlockHash(encoded))
		}
	}
	if err != nil {
		return chain.Resident{}, err
	}
	return r.Finish()
}

// commitTail installs the versions of replayed, and refuses the chains whose local data has failed.
func (l *Ledger) commitTail(tail *Tail, replayed []*tailChain) error {
	newError := func(cause error) error {
		return fmt.Errorf("%w among %d to %d of partition %d: %w", ErrInvalidBatch, l.NextHeight(), tail.nextHeight-1, l.config.Partition, cause)
	}
	l.committed.peekLock.beginWrite()
	defer l.committed.peekLock.endWrite()
	for _, c := range replayed {
		if errors.Is(c.err, chain.ErrBlockMismatch) {
			return newError(c.err)
		}
		slot := l.cache.slots.findSlot(c.slot.id)
		if slot == nil {
			slot = c.slot
			l.cache.insertSlot(slot)
		}
		if c.err != nil {
			l.repairer.refuseChain(slot, c.err)
		} else if slot.state == StateRunning {
			l.cache.setCurrent(slot, c.slot.current)
		}
	}
	for _, c := range tail.changed {
		l.schedule.recordEffect(l.cache.slots.findSlot(c.slot.id), tail.batches[tail.getEffect(c.firstEffect).batchIndex].context)
	}
	if replayFrom := cmp.Or(l.schedule.uncovered.newer.uncoveredSince, tail.nextHeight); tail.endsAtPivot() && replayFrom != l.committed.pivot.ReplayFrom {
		return newError(fmt.Errorf("replay starts at batch %d, expected %d", l.committed.pivot.ReplayFrom, replayFrom))
	}
	l.committed.height = tail.nextHeight - 1
	l.repairer.startRepairStep()
	l.cache.trimCache(evictionScanFactor * len(replayed))
	return nil
}
