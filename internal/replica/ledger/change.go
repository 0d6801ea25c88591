package ledger

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// change is the part of a batch that concerns one chain, and its result.
type change struct {
	id                        protocol.ChainID
	incomingAcks, emittedAcks []protocol.Ack
	block, checkpoint         *protocol.Block
	blockHash, checkpointHash *protocol.Hash

	// input is set only by Build, which derives the blocks and emitted acks from it.
	input *chainInput

	slot *chainSlot
	next chain.Update // zero if the change was not executed
	err  error
}

// hasEffects reports whether the change makes the chain due for a checkpoint.
func (c *change) hasEffects() bool { return c.block != nil || len(c.incomingAcks) > 0 }

// getScope returns the part of its chain that the change reads.
func (c *change) getScope() chain.Scope {
	hasCheckpoint, readsState := c.checkpoint != nil, c.block != nil || len(c.emittedAcks) > 0
	if c.input != nil {
		hasCheckpoint, readsState = c.input.isCheckpointDue, len(c.input.messages)+len(c.input.requests) > 0
	}
	switch {
	case hasCheckpoint:
		return chain.ScopeCheckpoint
	case readsState:
		return chain.ScopeBlock
	}
	return chain.ScopeOutbox
}

func findChange(changes []change, id protocol.ChainID) (index int, found bool) {
	return sort.Find(len(changes), func(i int) int { return cmp.Compare(id, changes[i].id) })
}

func getAckSender(ack *protocol.Ack) protocol.ChainID      { return ack.Sender }
func getAckRecipient(ack *protocol.Ack) protocol.ChainID   { return ack.Recipient }
func getBlockChain(block *protocol.Block) protocol.ChainID { return block.Chain }

// chainGroups reads a list one chain at a time.
type chainGroups[T any] struct {
	items    []T
	offset   int
	getChain func(*T) protocol.ChainID
}

// groupByChain orders items by chain, stably. It copies them unless they are in order.
func groupByChain[T any](items []T, getChain func(*T) protocol.ChainID) *chainGroups[T] {
	isSorted := true
	for i := 1; i < len(items) && isSorted; i++ {
		isSorted = getChain(&items[i-1]) <= getChain(&items[i])
	}
	if isSorted {
		return &chainGroups[T]{items: items, getChain: getChain}
	}
	type sortKey struct {
		id    protocol.ChainID
		index int
	}
	keys, sorted := make([]sortKey, len(items)), make([]T, len(items))
	for i := range items {
		keys[i] = sortKey{getChain(&items[i]), i}
	}
	slices.SortFunc(keys, func(a, b sortKey) int { return cmp.Or(cmp.Compare(a.id, b.id), a.index-b.index) })
	for i, key := range keys {
		sorted[i] = items[key.index]
	}
	return &chainGroups[T]{items: sorted, getChain: getChain}
}

func (g *chainGroups[T]) countRemaining() int { return len(g.items) - g.offset }

// peekChain returns the next chain, or the highest ID if there is none.
func (g *chainGroups[T]) peekChain() protocol.ChainID {
	if g.countRemaining() == 0 {
		return math.MaxUint64
	}
	return g.getChain(&g.items[g.offset])
}

// takeItems consumes the leading items of chain id.
func (g *chainGroups[T]) takeItems(id protocol.ChainID) []T {
	start := g.offset
	for g.countRemaining() > 0 && g.getChain(&g.items[g.offset]) == id {
		g.offset++
	}
	return g.items[start:g.offset]
}

// splitBody appends the changes of body to changes, in chain order.
func splitBody(changes []change, body *protocol.Body, summary *protocol.Summary) []change {
	incoming, emitted := groupByChain(body.IncomingAcks, getAckSender), groupByChain(body.EmittedAcks, getAckRecipient)
	blocks, checkpoints := groupByChain(body.Blocks, getBlockChain), groupByChain(body.Checkpoints, getBlockChain)
	changes = slices.Grow(changes, len(body.IncomingAcks)+body.BlockCount())
	for incoming.countRemaining()+emitted.countRemaining()+blocks.countRemaining()+checkpoints.countRemaining() > 0 {
		id := min(incoming.peekChain(), emitted.peekChain(), blocks.peekChain(), checkpoints.peekChain())
		c := change{id: id, incomingAcks: incoming.takeItems(id), emittedAcks: emitted.takeItems(id)}
		if items := blocks.takeItems(id); len(items) > 0 {
			c.block, c.blockHash = &items[0], &summary.BlockHashes[blocks.offset-1]
		}
		if items := checkpoints.takeItems(id); len(items) > 0 {
			c.checkpoint, c.checkpointHash = &items[0], &summary.BlockHashes[len(body.Blocks)+checkpoints.offset-1]
		}
		changes = append(changes, c)
	}
	return changes
}

// verifyChange returns a draft of the version that c makes of base.
func (s *chainStore) verifyChange(context *chain.Context, c *change, base *chain.Resident) (*chain.Draft, error) {
	draft := new(chain.Draft)
	draft.Load(base, s)
	return draft, c.verifyEffects(context, draft, &chain.Effects{})
}

// verifyEffects applies the change to draft: incoming acks, then the block,
// then the checkpoint. It appends the block's authorizations to effects.
func (c *change) verifyEffects(context *chain.Context, draft *chain.Draft, effects *chain.Effects) error {
	if err := draft.ApplyAcks(c.incomingAcks); err != nil {
		return err
	}
	effects.Acks = effects.Acks[:0]
	if c.block != nil {
		if err := draft.VerifyBlock(context, c.block, *c.blockHash, effects); err != nil {
			return err
		}
	}
	required := effects.Acks
	for _, ack := range c.emittedAcks {
		if len(required) > 0 && required[0] == ack {
			required = required[1:]
		} else if err := draft.Chain().CheckAck(ack); err != nil {
			return err
		}
	}
	if len(required) > 0 {
		return fmt.Errorf("%w: the batch omits ack %+v", chain.ErrBlockMismatch, required[0])
	}
	if c.checkpoint == nil {
		return nil
	}
	return draft.VerifyBlock(context, c.checkpoint, *c.checkpointHash, nil)
}
