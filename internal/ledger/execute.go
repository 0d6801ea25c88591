package ledger

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Execution is the speculative result of one batch. It is valid until the next Commit.
type Execution struct {
	Body         *protocol.Body
	Summary      *protocol.Summary
	ManifestRoot merkle.Ref
	ReplayFrom   protocol.BatchHeight
	// Authorizations lists the operations of the executed chains, block by block, each with
	// the key that must have signed it. The key of a committee change is zero.
	Authorizations []chain.Request

	context  *chain.Context
	changes  []change // in chain order
	manifest merkle.Map
	memories []*taskMemory // until Commit
}

// IterateOutcomes yields each element of Authorizations with the outcome that its chain stores.
func (e *Execution) IterateOutcomes(yield func(*chain.Request, chain.Outcome) bool) {
	for requests := e.Authorizations; len(requests) > 0; {
		changeIndex, _ := findChange(e.changes, requests[0].Operation.Chain)
		block := e.changes[changeIndex].block
		for i := range block.Operations {
			if !yield(&requests[i], chain.NewOutcome(block.Operations[i].Result, requests[i].Digest, block.Height, e.context.BatchHeight)) {
				return
			}
		}
		requests = requests[len(block.Operations):]
	}
}

// Execute re-executes the batch at NextHeight and compares every block, emitted
// ack and root. The caller has checked summary against header. A chain that is
// not running is taken on trust; see ListExcluded. The error wraps
// ErrInvalidBatch if the batch is wrong.
func (l *Ledger) Execute(header *protocol.Header, body *protocol.Body, summary *protocol.Summary) (*Execution, error) {
	return l.executeBody(header, body, summary, false)
}

// ExecuteCertified is Execute with chain.Context.TrustsSequences, which lets a node
// catch up without reading cold channels. The result must not be voted for.
func (l *Ledger) ExecuteCertified(header *protocol.Header, body *protocol.Body, summary *protocol.Summary) (*Execution, error) {
	return l.executeBody(header, body, summary, true)
}

func (l *Ledger) executeBody(header *protocol.Header, body *protocol.Body, summary *protocol.Summary, trustsSequences bool) (*Execution, error) {
	if err := cmp.Or(l.failure, l.checkHeight(header.Height)); err != nil {
		return nil, err
	}
	context, err := l.newContext(header)
	if err != nil {
		return nil, err
	}
	context.TrustsSequences = trustsSequences
	execution := &Execution{Body: body, Summary: summary, context: context, changes: splitBody(body, summary)}
	effects := make([]chain.Effects, countTasks(len(execution.changes)))
	execution.Authorizations = reserveAuthorizations(execution.changes, effects)
	l.runChanges(execution, nil, func(index int, draft *chain.Draft) error {
		return execution.changes[index].verifyEffects(context, draft, &effects[index/changesPerTask])
	})
	for i := range effects {
		execution.Authorizations = append(execution.Authorizations, effects[i].Authorizations...)
	}
	if err := l.checkExecution(execution, header); err != nil {
		return nil, fmt.Errorf("%w %d of partition %d: %w", ErrInvalidBatch, header.Height, l.config.Partition, err)
	}
	return execution, nil
}

// reserveAuthorizations gives each task its own part of one empty slice, which it returns.
func reserveAuthorizations(changes []change, effects []chain.Effects) []chain.Request {
	ends, operationCount := make([]int, len(effects)), 0
	for i := range changes {
		if block := changes[i].block; block != nil {
			operationCount += len(block.Operations)
		}
		ends[i/changesPerTask] = operationCount
	}
	all, start := make([]chain.Request, 0, operationCount), 0
	for task, end := range ends {
		effects[task].Authorizations, start = all[start:start:end], end
	}
	return all
}

func (l *Ledger) checkHeight(height protocol.BatchHeight) error {
	if l.IsReplaying() {
		return fmt.Errorf("partition %d has not replayed its batches up to %d", l.config.Partition, l.pivot.Height)
	}
	if height != l.NextHeight() {
		return fmt.Errorf("batch of partition %d has height %d, expected %d", l.config.Partition, height, l.NextHeight())
	}
	return nil
}

func (l *Ledger) newContext(header *protocol.Header) (*chain.Context, error) {
	epoch, found := l.config.Verifier.FindEpoch(header.Epoch)
	if l.config.Verifier.IsBeforeTrustRoot(header.Epoch) {
		// Such a batch is only replayed. Its signatures are not checked, so it needs no keys.
		epoch = &protocol.EpochRecord{Epoch: header.Epoch, ProtocolVersion: header.GetVersion()}
	} else if !found {
		return nil, fmt.Errorf("%w %d in batch %d", protocol.ErrUnknownEpoch, header.Epoch, header.Height)
	}
	return &chain.Context{Network: l.config.Network, Epoch: epoch, BatchHeight: header.Height, Timestamp: header.Timestamp}, nil
}

func countTasks(changeCount int) int { return (changeCount + changesPerTask - 1) / changesPerTask }

// runChanges calls apply in parallel for each change of a running chain that has no result yet.
// inputs is parallel to changes, or nil if they have their blocks. It then registers
// the loaded workers and refuses the chains whose local data has failed, so that
// only errors that invalidate the batch remain in changes.
func (l *Ledger) runChanges(execution *Execution, inputs []chainInput, apply func(index int, draft *chain.Draft) error) {
	context, changes := execution.context, execution.changes
	for len(execution.memories) < countTasks(len(changes)) {
		execution.memories = append(execution.memories, taskMemoryPool.Get().(*taskMemory))
	}
	l.config.Loop.RunParallel(countTasks(len(changes)), func(task int) {
		start, end := task*changesPerTask, min((task+1)*changesPerTask, len(changes))
		l.assignWorkers(changes[start:end])
		group := groupPool.Get().(*changeGroup)
		defer groupPool.Put(group)
		for ; start < end; start += changesPerGroup {
			l.runGroup(group, execution.memories[task], context, changes[:min(start+changesPerGroup, end)], start, inputs, apply)
		}
	})
	for i := range changes {
		c := &changes[i]
		if c.err != nil && !errors.Is(c.err, chain.ErrBlockMismatch) {
			c.worker = l.registerWorker(c.worker)
			l.refuseChain(c.worker, c.err)
			c.err = nil
		} else if !c.worker.current.IsZero() && c.worker.latest.exists() {
			c.worker = l.registerWorker(c.worker)
		}
	}
}

// runGroup is runChanges for the changes from index start on.
func (l *Ledger) runGroup(group *changeGroup, memory *taskMemory, context *chain.Context, changes []change, start int, inputs []chainInput, apply func(int, *chain.Draft) error) {
	var isPending, isOutboxOnly [changesPerGroup]bool
	for index := start; index < len(changes); index++ {
		c := &changes[index]
		isPending[index-start] = c.result == nil && l.prepareChange(c)
		isOutboxOnly[index-start] = c.block == nil && c.checkpoint == nil && len(c.emittedAcks) == 0 && (inputs == nil || inputs[index].isEmpty())
		c.worker.current.Prefetch(isOutboxOnly[index-start])
	}
	for index := start; index < len(changes); index++ {
		c, draft := &changes[index], &group.drafts[index-start]
		if !isPending[index-start] {
			continue
		}
		draft.UsePool(&memory.pool, merkle.Generation(context.BatchHeight))
		if isOutboxOnly[index-start] {
			draft.LoadOutbox(&c.worker.current, c.id, l.pages)
			continue
		}
		draft.Load(&c.worker.current, l.pages)
		if inputs != nil {
			group.prefetcher.AddInputs(draft, inputs[index].messages, inputs[index].requests)
		} else if c.block != nil {
			group.prefetcher.AddBlock(draft, c.block)
		}
	}
	group.prefetcher.Prefetch(context, l.config.Store)
	for index := start; index < len(changes); index++ {
		c, draft := &changes[index], &group.drafts[index-start]
		if !isPending[index-start] {
			continue
		}
		if c.err = apply(index, draft); c.err == nil {
			c.result = memory.storeResult(index, draft)
		}
	}
}

// assignWorkers sets and prefetches the worker of each change of one task.
func (l *Ledger) assignWorkers(changes []change) {
	if changes[0].worker != nil {
		return // This is the second pass of Build.
	}
	for i := range changes {
		l.workers.prefetchSlot(changes[i].id)
	}
	for i := range changes {
		changes[i].worker = l.findWorker(changes[i].id)
		changes[i].worker.prefetchFields()
	}
}

// prepareChange loads the chain of c and reports whether it is running. Parallel tasks call it.
func (l *Ledger) prepareChange(c *change) bool {
	if !c.worker.isRegistered {
		c.err = l.loadWorker(c.worker, l.config.Store.Read)
	}
	return !c.worker.current.IsZero()
}

func (l *Ledger) checkExecution(execution *Execution, header *protocol.Header) error {
	for i := range execution.changes {
		c := &execution.changes[i]
		if c.err != nil {
			return c.err
		}
		if c.block == nil && !c.worker.exists() {
			return fmt.Errorf("it has an ack or a checkpoint of chain %d, which has no block", c.id)
		}
	}
	if err := l.computeRoots(execution); err != nil {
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
func (l *Ledger) computeRoots(execution *Execution) (err error) {
	height := execution.context.BatchHeight
	execution.ReplayFrom = height + 1
	var value []byte
	for i := range execution.changes {
		switch c := &execution.changes[i]; {
		case c.checkpoint != nil:
			entry := protocol.NewManifestEntry(c.checkpoint, *c.checkpointHash, height)
			value = entry.AppendTo(value[:0])
			l.manifestPaths.AddPath(l.manifest, uint64(c.id))
			l.manifestEdits.Set(protocol.EncodeManifestKey(c.id), value)
		case c.hasEffects():
			execution.ReplayFrom = height
		}
	}
	for w := range l.iterateUncovered {
		if index, found := findChange(execution.changes, w.id); !found || execution.changes[index].checkpoint == nil {
			execution.ReplayFrom = w.uncoveredSince
			break
		}
	}
	l.manifestPaths.Prefetch()
	execution.manifest, err = l.manifest.Apply(&l.manifestEdits)
	execution.ManifestRoot = execution.manifest.Root()
	return err
}

// ExecuteRepairedChains executes the chains of execution that have started to run
// since Execute. Each that matches, and whose operations pass areAuthorized, is no
// longer excluded. Without this, a locked batch could never reach a quorum.
func (l *Ledger) ExecuteRepairedChains(execution *Execution, areAuthorized func([]chain.Request) bool) {
	for i := range execution.changes {
		c := &execution.changes[i]
		if c.result != nil || !l.IsRunning(c.id) {
			continue
		}
		version, err := l.ReadChainOrPlaceholder(c.id)
		if err != nil {
			continue
		}
		draft, effects := chain.NewDraft(version), &chain.Effects{}
		if c.verifyEffects(execution.context, draft, effects) == nil && areAuthorized(effects.Authorizations) {
			c.result, execution.Authorizations = &changeResult{version: draft.Pack()}, append(execution.Authorizations, effects.Authorizations...)
		}
	}
}

// ListExcluded returns, in order, the chains that a vote for execution must
// exclude now: those with a block or an emitted ack that were not executed, or
// that have stopped running since.
func (l *Ledger) ListExcluded(execution *Execution) []protocol.ChainID {
	var excluded []protocol.ChainID
	for i := range execution.changes {
		c := &execution.changes[i]
		isSigned := c.block != nil || c.checkpoint != nil || len(c.emittedAcks) > 0
		if isSigned && (c.result == nil || !l.IsRunning(c.id)) {
			excluded = append(excluded, c.id)
		}
	}
	return excluded
}
