package v3

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
)

const (
	// maxQueuedSaves is the backlog of checkpoint saves at which the ledger waits for the store.
	maxQueuedSaves = 1 << 16
	// MinSaveBacklogBytes is the least backlog of batches at which it waits. Half of its cache size applies if that is more.
	MinSaveBacklogBytes = 4 << 20
)

// Executor implements engine.Executor. The methods that it does not declare are those of the Ledger.
type Executor struct {
	*ledger.Ledger
	engine *Engine
	// streams is nil before StartStreams.
	streams *streams
	// recordedHeader is that of the latest Engine.RecordBatch, or nil.
	recordedHeader     *protocol.Header
	removedSubscribers chain.RemovedSubscriberCounter
}

// execution implements engine.Execution.
type execution struct {
	result *ledger.Execution
	body   *body
}

func (e *execution) Body() engine.Body                { return e.body }
func (e *execution) Authorizations() []engine.Request { return e.result.Authorizations }

func (e *execution) IterateOutcomes(yield func(*engine.Request, engine.Outcome) bool) {
	e.result.IterateOutcomes(func(request *engine.Request, outcome chain.Outcome) bool { return yield(request, outcome.Describe()) })
}

// Close implements engine.Executor.
func (x *Executor) Close() {
	x.Ledger.Close()
	if x.engine.executor == x {
		x.engine.executor = nil // A restore needs the ledger's memory.
	}
}

// Build implements engine.BatchExecutor.
func (x *Executor) Build(input engine.BuildInput, header *protocol.Header) (engine.Execution, error) {
	if version := input.Epoch.ProtocolVersion; version > protocol.Version3 {
		return nil, fmt.Errorf("epoch %d has protocol version %d, expected at most %d", input.Epoch.Epoch, version, protocol.Version3)
	}
	selected := input.Selection.(selection)
	built, err := x.buildBatch(ledger.Input{
		Timestamp: input.Timestamp, Epoch: input.Epoch, EpochChange: input.EpochChange,
		Operations: input.Operations, Messages: selected.Messages, Acks: selected.Acks,
		Checkpoints: input.Checkpoints, MaxCheckpoints: input.MaxCheckpoints, Skip: input.Skip,
	}, header)
	if err != nil {
		return nil, err
	}
	summary := built.Summary
	header.Timestamp, header.SwitchesEpoch = input.Timestamp, summary.SwitchesEpoch
	header.BodyHash, header.BlocksRoot, header.MessagesRoot = summary.BodyHash, summary.BlocksRoot, summary.MessagesRoot
	header.ManifestRoot, header.ReplayFrom = built.ManifestRoot, built.ReplayFrom
	header.SetVersionFields(input.Epoch, built.Body, input.Nonce)
	return &execution{built, &body{built.Body, summary}}, nil
}

// ExecuteProposal implements engine.BatchExecutor.
func (x *Executor) ExecuteProposal(header *protocol.Header, offered engine.Body, evidence []byte) (engine.Execution, []protocol.Hash, error) {
	own, err := checkBody(header, offered)
	if err != nil {
		return nil, nil, err
	}
	missing, err := delivery.VerifyEvidence(x.engine.config.Verifier, header, own.decoded, evidence)
	if err != nil {
		return nil, nil, err
	}
	executed, err := x.Execute(header, own)
	return executed, missing, err
}

// Execute implements engine.BatchExecutor.
func (x *Executor) Execute(header *protocol.Header, offered engine.Body) (engine.Execution, error) {
	return x.executeBody(header, offered, x.Ledger.Execute)
}

// ExecuteCertified implements engine.BatchExecutor.
func (x *Executor) ExecuteCertified(header *protocol.Header, offered engine.Body) (engine.Execution, error) {
	return x.executeBody(header, offered, x.Ledger.ExecuteCertified)
}

type executeFunc func(*protocol.Header, *protocol.Body, *protocol.Summary) (*ledger.Execution, error)

func (x *Executor) executeBody(header *protocol.Header, offered engine.Body, execute executeFunc) (engine.Execution, error) {
	own, err := checkBody(header, offered)
	if err != nil {
		return nil, err
	}
	result, err := execute(header, own.decoded, own.summary)
	if err != nil {
		return nil, err
	}
	executed := &execution{result, own}
	if err := x.checkDrain(header, executed); err != nil {
		return nil, err
	}
	return executed, nil
}

// ListExcluded implements engine.BatchExecutor.
func (x *Executor) ListExcluded(executed engine.Execution, areAuthorized func([]engine.Request) bool) []protocol.ChainID {
	result := executed.(*execution).result
	x.ExecuteRepairedChains(result, areAuthorized)
	return x.Ledger.ListExcluded(result)
}

// Commit implements engine.BatchExecutor.
func (x *Executor) Commit(executed engine.Execution, certificate *protocol.Certificate) error {
	return x.Ledger.Commit(executed.(*execution).result, certificate)
}

// tail implements engine.Tail.
type tail struct {
	*ledger.Tail
	ledger *ledger.Ledger
}

func (t tail) Replay(done func(error)) { t.ledger.ReplayTail(t.Tail, done) }

// NewTail implements engine.TailReplayer.
func (x *Executor) NewTail() engine.Tail { return tail{x.Ledger.NewTail(), x.Ledger} }

// ReadCheckpointHeight implements engine.CheckpointSchedule.
func (x *Executor) ReadCheckpointHeight(id protocol.ChainID) (protocol.BatchHeight, error) {
	if _, err := x.Ledger.ReadChain(id); err != nil {
		return 0, err
	}
	entry, _, err := x.FindManifestEntry(id)
	return entry.BatchHeight, err
}

// IsSaveBacklogFull implements engine.Saver.
func (x *Executor) IsSaveBacklogFull() bool {
	status, maxBytes := x.Status(), max(x.engine.config.Options.Ledger.CacheBytes/2, MinSaveBacklogBytes)
	return status.QueuedSaves > maxQueuedSaves || status.SaveBacklogBytes > uint64(maxBytes)
}

// CollectGarbage implements engine.Saver.
func (x *Executor) CollectGarbage(height protocol.BatchHeight) error {
	return x.engine.config.Store.CollectGarbage(height)
}

// ScrubChains implements engine.Saver. The ledger repairs a chain, but only state sync can repair the manifest.
func (x *Executor) ScrubChains(waitForRead func(byteCount int) error) error {
	err := x.Ledger.ScrubChains(waitForRead)
	if errors.Is(err, ledger.ErrDamagedManifest) {
		x.engine.config.Loop.Post(x.engine.RepairManifest)
	}
	return err
}
