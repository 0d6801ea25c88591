package ledger

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/cpucache"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Tail groups, by chain, the effects that the pivot's checkpoints do not cover. It
// holds the batches from the ledger's NextHeight up to the pivot, or as many as fit half
// of the cache. One goroutine at a time may use it, outside the loop too.
type Tail struct {
	ledger     *Ledger
	nextHeight protocol.BatchHeight
	batches    []tailBatch
	bodyBytes  int
	chains     map[protocol.ChainID]*tailChain
	// changed holds the chains that have effects, in the order of their first.
	changed []*tailChain
	// effects is in arrays, so that it grows without copying. Index 0 is unused and means none.
	effects     []*[tailEffectsPerArray]tailEffect
	effectCount uint32
	slab        slotSlab
	// scanned is scratch memory for the effects of one batch.
	scanned []scannedEffect
}

type scannedEffect struct {
	protocol.Effect
	chain *tailChain
}

type tailBatch struct {
	header  *protocol.Header
	body    []byte
	context *chain.Context
}

// tailEffect locates an ack or a block in a batch. It has no pointer, since a tail has millions.
type tailEffect struct {
	batchIndex, start, end uint32
	// previous is the index of the chain's previous effect.
	previous uint32
	isAck    bool
}

// tailChain is a chain that the tail mentions, and the result of its replay.
type tailChain struct {
	// head is that of the checkpoint which covers the chain up to its height.
	head                                 storedHead
	firstEffect, lastEffect, effectCount uint32

	// slot is registered only by commitTail, unless the chain has another by then.
	slot *chainSlot
	err  error
}

// IsReplaying reports whether the ledger is below its pivot. Until then it accepts
// batches only through ReplayTail.
func (l *Ledger) IsReplaying() bool { return l.committed.isReplaying() }

// NewTail returns an empty Tail. IsReplaying must be true.
func (l *Ledger) NewTail() *Tail {
	return &Tail{ledger: l, nextHeight: l.NextHeight(), chains: map[protocol.ChainID]*tailChain{}}
}

// NextHeight returns the height of the batch that AddBatch expects.
func (t *Tail) NextHeight() protocol.BatchHeight { return t.nextHeight }

// IsComplete reports whether t is ready for ReplayTail.
func (t *Tail) IsComplete() bool {
	return t.endsAtPivot() || t.bodyBytes > min(t.ledger.config.CacheBytes/2, maxTailBytes)
}

func (t *Tail) endsAtPivot() bool { return t.nextHeight > t.ledger.committed.pivot.Height }

// AddBatch adds the encoded body of a certified header, and retains both. It
// reports whether the body can concern the committee. After an error, t is unusable.
func (t *Tail) AddBatch(header *protocol.Header, body []byte) (concernsCommittee bool, err error) {
	if header.Height != t.nextHeight || t.endsAtPivot() {
		return false, fmt.Errorf("batch of partition %d has height %d, expected %d and at most %d",
			header.Partition, header.Height, t.nextHeight, t.ledger.committed.pivot.Height)
	}
	// In separate short loops, the cache misses of consecutive effects overlap.
	t.scanned = t.scanned[:0]
	concernsCommittee, err = protocol.ScanEffects(header, body, func(effect protocol.Effect) { t.scanned = append(t.scanned, scannedEffect{Effect: effect}) })
	for index := range t.scanned {
		t.scanned[index].chain = t.findChain(t.scanned[index].Chain)
	}
	for _, scanned := range t.scanned {
		t.addEffect(scanned.chain, scanned.Effect)
	}
	t.batches, t.bodyBytes, t.nextHeight = append(t.batches, tailBatch{header: header, body: body}), t.bodyBytes+len(body), t.nextHeight+1
	return concernsCommittee, err
}

func (t *Tail) findChain(id protocol.ChainID) *tailChain {
	c := t.chains[id]
	if c == nil {
		slot := t.ledger.cache.initializeSlot(t.slab.allocateSlot(), id) // The manifest does not change during a replay.
		c = &tailChain{head: storedHead{id, slot.latest.getEntry().BatchHeight}, slot: slot}
		t.chains[id] = c
	}
	cpucache.PrefetchValue(c)
	return c
}

func (t *Tail) addEffect(c *tailChain, effect protocol.Effect) {
	if t.nextHeight <= c.head.height {
		return
	}
	t.effectCount++
	c.effectCount++
	index := t.effectCount
	if int(index/tailEffectsPerArray) == len(t.effects) {
		t.effects = append(t.effects, new([tailEffectsPerArray]tailEffect))
	}
	*t.getEffect(index) = tailEffect{
		batchIndex: uint32(len(t.batches)), start: uint32(effect.Start), end: uint32(effect.End), previous: c.lastEffect, isAck: effect.IsAck,
	}
	c.lastEffect = index
	if c.firstEffect == 0 {
		c.firstEffect, t.changed = index, append(t.changed, c)
	}
}

func (t *Tail) getEffect(index uint32) *tailEffect {
	return &t.effects[index/tailEffectsPerArray][index%tailEffectsPerArray]
}

// listEffects returns the effects of one of chains after another, each in order, in the memory of buffer.
// It advances through all of their lists together, so that the cache misses overlap.
func (t *Tail) listEffects(buffer []tailEffect, chains []*tailChain) []tailEffect {
	type listCursor struct{ effect, outputEnd uint32 }
	cursors, totalCount := make([]listCursor, 0, replayedChainsPerTask), uint32(0)
	for _, c := range chains {
		totalCount += c.effectCount
		if c.effectCount > 0 {
			cursors = append(cursors, listCursor{c.lastEffect, totalCount})
		}
	}
	effects := slices.Grow(buffer[:0], int(totalCount))[:totalCount]
	for len(cursors) > 0 {
		unfinished := cursors[:0]
		for _, cursor := range cursors {
			effect := t.getEffect(cursor.effect)
			effects[cursor.outputEnd-1] = *effect
			if effect.previous != 0 {
				cpucache.PrefetchValue(t.getEffect(effect.previous))
				unfinished = append(unfinished, listCursor{effect.previous, cursor.outputEnd - 1})
			}
		}
		cursors = unfinished
	}
	return effects
}

func (t *Tail) getEncoding(effect tailEffect) []byte {
	return t.batches[effect.batchIndex].body[effect.start:effect.end]
}
