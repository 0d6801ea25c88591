package ledger

import (
	"errors"
	"fmt"
	"sync"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// batchExecutor applies the changes of a batch to drafts of their chains, in parallel tasks.
// It loads chains and refuses those whose data fails, but changes no committed version.
type batchExecutor struct {
	config    *Config
	committed *committedState
	pages     *chainStore
	cache     *chainCache
	schedule  *checkpointSchedule
	repairer  *repairer

	manifestEdits merkle.Batch          // scratch
	manifestPaths merkle.PathPrefetcher // scratch
}

// changeGroup is the scratch memory for consecutive changes whose channels are prefetched together.
type changeGroup struct {
	drafts     [changesPerGroup]chain.Draft
	isLoaded   [changesPerGroup]bool
	prefetcher chain.Prefetcher
}

var groupPool = sync.Pool{New: func() any { return new(changeGroup) }}

// changeFunc applies the change at index to draft.
type changeFunc func(index int, draft *chain.Draft) error

// runChanges calls apply in parallel for each change of a running chain that has no result yet.
// It then registers the loaded slots and refuses the chains whose local data has failed, so that
// only errors that invalidate the batch remain in the changes.
func (x *batchExecutor) runChanges(execution *Execution, apply changeFunc) {
	changes := execution.changes
	execution.reserveUpdateBuffers(countTasks(len(changes)))
	x.config.Loop.RunParallel(countTasks(len(changes)), func(task int) { x.runTask(execution, task, apply) })
	for i := range changes {
		c := &changes[i]
		if c.err != nil && !errors.Is(c.err, chain.ErrBlockMismatch) {
			c.slot = x.cache.registerSlot(c.slot)
			x.repairer.refuseChain(c.slot, c.err)
			c.err = nil
		} else if !c.slot.current.IsZero() && c.slot.latest.exists() {
			c.slot = x.cache.registerSlot(c.slot)
		}
	}
}

// runTask applies its changes one group at a time. See docs/internals/earlier-versions.md#memory.
func (x *batchExecutor) runTask(execution *Execution, task int, apply changeFunc) {
	offset := task * changesPerTask
	changes := execution.changes[offset:min(offset+changesPerTask, len(execution.changes))]
	x.assignSlots(changes)
	group := groupPool.Get().(*changeGroup)
	defer groupPool.Put(group)
	for index := range changes {
		c, groupIndex := &changes[index], index%changesPerGroup
		if groupIndex == 0 {
			x.loadGroup(group, changes[index:min(index+changesPerGroup, len(changes))], execution.context)
		}
		if !group.isLoaded[groupIndex] {
			continue
		}
		if c.err = apply(offset+index, &group.drafts[groupIndex]); c.err == nil {
			c.next = group.drafts[groupIndex].BuildUpdate(&execution.updates[task])
		}
	}
}

// loadGroup loads a draft, with the channels that its block reads, for each of changes that is to be applied.
func (x *batchExecutor) loadGroup(group *changeGroup, changes []change, context *chain.Context) {
	for index := range changes {
		changes[index].slot.current.Prefetch(changes[index].getScope())
	}
	for index := range changes {
		c, draft := &changes[index], &group.drafts[index]
		if group.isLoaded[index] = c.next.IsZero() && x.prepareChange(c); !group.isLoaded[index] {
			continue
		}
		if c.getScope() == chain.ScopeOutbox {
			draft.LoadOutbox(&c.slot.current, c.id, x.pages)
			continue
		}
		draft.Load(&c.slot.current, x.pages)
		if c.input != nil {
			group.prefetcher.AddInputs(draft, c.input.messages, c.input.requests)
		} else if c.block != nil {
			group.prefetcher.AddBlock(draft, c.block)
		}
	}
	group.prefetcher.Prefetch(context, x.config.Store)
}

// assignSlots sets and prefetches the slot of each change of one task.
func (x *batchExecutor) assignSlots(changes []change) {
	if changes[0].slot != nil {
		return // This is the second pass of Build.
	}
	for i := range changes {
		x.cache.slots.prefetchEntry(changes[i].id)
	}
	for i := range changes {
		changes[i].slot = x.cache.findSlot(changes[i].id)
		changes[i].slot.prefetchFields()
	}
}

// prepareChange loads the chain of c and reports whether it is running. Parallel tasks call it.
func (x *batchExecutor) prepareChange(c *change) bool {
	if !c.slot.isRegistered {
		c.err = x.pages.loadSlot(c.slot, x.config.Store.Read)
	}
	return !c.slot.current.IsZero()
}

func (x *batchExecutor) checkExecution(execution *Execution, header *protocol.Header) error {
	for i := range execution.changes {
		c := &execution.changes[i]
		if c.err != nil {
			return c.err
		}
		if c.block == nil && !c.slot.exists() {
			return fmt.Errorf("it has an ack or a checkpoint of chain %d, which has no block", c.id)
		}
	}
	if err := x.computeRoots(execution); err != nil {
		return err
	}
	switch {
	case header.GetVersion() != execution.context.Epoch.ProtocolVersion:
		return fmt.Errorf("protocol version is %d, expected %d", header.GetVersion(), execution.context.Epoch.ProtocolVersion)
	case header.HasVersion(protocol.Version2) && !execution.context.TrustsSequences && header.PaymentsRoot != execution.Body.ComputePaymentsRoot(header.Nonce):
		return fmt.Errorf("payments root %v is not that of the blocks", header.PaymentsRoot)
	case execution.ManifestRoot != header.ManifestRoot:
		return fmt.Errorf("manifest root is %v, expected %v", header.ManifestRoot, execution.ManifestRoot)
	case execution.ReplayFrom != header.ReplayFrom:
		return fmt.Errorf("replay starts at batch %d, expected %d", header.ReplayFrom, execution.ReplayFrom)
	}
	return nil
}

// computeRoots sets the manifest and ReplayFrom, which need no chain's state.
func (x *batchExecutor) computeRoots(execution *Execution) (err error) {
	height := execution.context.BatchHeight
	execution.ReplayFrom = height + 1
	var value []byte
	for i := range execution.changes {
		switch c := &execution.changes[i]; {
		case c.checkpoint != nil:
			entry := protocol.NewManifestEntry(c.checkpoint, *c.checkpointHash, height)
			value = entry.AppendTo(value[:0])
			x.manifestPaths.AddPath(x.committed.manifest, uint64(c.id))
			x.manifestEdits.Set(protocol.EncodeManifestKey(c.id), value)
		case c.hasEffects():
			execution.ReplayFrom = height
		}
	}
	for slot := range x.schedule.iterateUncovered {
		if index, found := findChange(execution.changes, slot.id); !found || execution.changes[index].checkpoint == nil {
			execution.ReplayFrom = slot.uncoveredSince
			break
		}
	}
	x.manifestPaths.Prefetch()
	execution.manifest, err = x.committed.manifest.Apply(&x.manifestEdits)
	execution.ManifestRoot = execution.manifest.Root()
	return err
}
