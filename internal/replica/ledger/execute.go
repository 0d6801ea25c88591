package ledger

import (
	"cmp"
	"fmt"
	"sort"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Execution is the speculative result of one batch. After the next Commit, only its
// exported fields and IterateOutcomes are valid.
type Execution struct {
	Body         *protocol.Body
	Summary      *protocol.Summary
	ManifestRoot merkle.Ref
	ReplayFrom   protocol.BatchHeight
	// Authorizations lists the operations of the executed chains, block by block, each with
	// the key that must have signed it. The key of a committee change is zero.
	Authorizations []chain.Request

	context          *chain.Context
	manifest         merkle.Map
	*executionMemory // nil once the execution is committed
}

// IterateOutcomes yields each element of Authorizations with the outcome that its chain stores.
func (e *Execution) IterateOutcomes(yield func(*chain.Request, chain.Outcome) bool) {
	blocks := e.Body.Blocks
	for requests := e.Authorizations; len(requests) > 0; {
		id := requests[0].Operation.Chain
		block := &blocks[sort.Search(len(blocks), func(index int) bool { return blocks[index].Chain >= id })]
		for i := range block.Operations {
			outcome := chain.NewOutcome(e.context.Epoch.ProtocolVersion, block.Operations[i].Result, requests[i].Digest, block.Height, e.context.BatchHeight)
			if !yield(&requests[i], outcome) {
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
	if err := cmp.Or(l.states.failure, l.committed.checkHeight(header.Height)); err != nil {
		return nil, err
	}
	context, err := l.config.newContext(header)
	if err != nil {
		return nil, err
	}
	context.TrustsSequences = trustsSequences
	execution := &Execution{Body: body, Summary: summary, context: context, executionMemory: acquireExecutionMemory()}
	execution.changes = splitBody(execution.changes, body, summary)
	effects := make([]chain.Effects, countTasks(len(execution.changes)))
	execution.Authorizations = reserveAuthorizations(execution.changes, effects)
	l.executor.runChanges(execution, func(index int, draft *chain.Draft) error {
		return execution.changes[index].verifyEffects(context, draft, &effects[index/changesPerTask])
	})
	for i := range effects {
		execution.Authorizations = append(execution.Authorizations, effects[i].Authorizations...)
	}
	if err := l.executor.checkExecution(execution, header); err != nil {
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

func (c *Config) newContext(header *protocol.Header) (*chain.Context, error) {
	epoch, found := c.Verifier.FindEpoch(header.Epoch)
	if !found && c.Verifier.IsBeforeTrustRoot(header.Epoch) {
		// Such a batch is only replayed. Its signatures are not checked, so it needs no keys.
		epoch = &protocol.EpochRecord{Epoch: header.Epoch, ProtocolVersion: header.GetVersion()}
	} else if !found {
		return nil, fmt.Errorf("%w %d in batch %d", protocol.ErrUnknownEpoch, header.Epoch, header.Height)
	}
	return &chain.Context{Network: c.Network, Epoch: epoch, BatchHeight: header.Height, Timestamp: header.Timestamp, IsDraining: header.IsDraining}, nil
}

func countTasks(changeCount int) int { return (changeCount + changesPerTask - 1) / changesPerTask }

// ExecuteRepairedChains executes the chains of execution that have started to run
// since Execute. Each that matches, and whose operations pass areAuthorized, is no
// longer excluded. Without this, a locked batch could never reach a quorum.
func (l *Ledger) ExecuteRepairedChains(execution *Execution, areAuthorized func([]chain.Request) bool) {
	for i := range execution.changes {
		c := &execution.changes[i]
		if !c.next.IsZero() || !l.IsRunning(c.id) {
			continue
		}
		version, err := l.ReadChainOrPlaceholder(c.id)
		if err != nil {
			continue
		}
		draft, effects := chain.NewDraft(version), &chain.Effects{}
		if c.verifyEffects(execution.context, draft, effects) == nil && areAuthorized(effects.Authorizations) {
			c.next, execution.Authorizations = draft.BuildUpdate(nil), append(execution.Authorizations, effects.Authorizations...)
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
		if isSigned && (c.next.IsZero() || !l.IsRunning(c.id)) {
			excluded = append(excluded, c.id)
		}
	}
	return excluded
}
