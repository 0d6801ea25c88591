package v4

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// batchExecutor builds and executes the next batch. It changes nothing, except that it refuses a chain that it cannot read.
type batchExecutor struct {
	state *chainState
	// spare is the memory of an execution that has been committed or has failed, or nil.
	spare *partition.Execution
	// streams is nil before StartStreams.
	streams *streams
	// scratchBatch is the memory in which a rebuilt body is checked.
	scratchBatch v4.Batch
	// peakBytes is the size of the largest batch that those two have held, and peakTime the time of the latest one near that size.
	peakBytes int
	peakTime  protocol.Timestamp
}

// The memory of an execution, which is about ten times its batch, is freed once no batch has had an eighth of that size for spareLifetime.
const (
	retainedBatchBytes = 16 << 10
	spareLifetime      = 5 * time.Second
)

// keepSpare takes the execution of a committed batch.
func (b *batchExecutor) keepSpare(result *partition.Execution, batchBytes int, now protocol.Timestamp) {
	b.spare, b.peakBytes = result, max(b.peakBytes, batchBytes)
	if batchBytes >= b.peakBytes/8 {
		b.peakTime = now
	} else if b.peakBytes > retainedBatchBytes && now.Sub(b.peakTime) >= spareLifetime {
		b.spare, b.scratchBatch, b.peakBytes = nil, v4.Batch{}, 0
	}
}

// execution implements engine.Execution.
type execution struct {
	result *partition.Execution
	*body
	// header and epoch suffice to execute batch again.
	header protocol.Header
	epoch  *protocol.EpochRecord
}

func (e *execution) Body() engine.Body                { return e.body }
func (e *execution) Authorizations() []engine.Request { return e.result.Authorizations }

func (e *execution) IterateOutcomes(yield func(*engine.Request, engine.Outcome) bool) {
	requests := e.result.Authorizations
	for blockIndex := range e.batch.Blocks {
		block := &e.batch.Blocks[blockIndex]
		if len(block.Operations) == 0 || len(requests) == 0 || requests[0].Operation.Chain != block.Chain {
			continue
		}
		for index := range block.Operations {
			shortDigest := [v4.ShortDigestBytes]byte(requests[index].Digest[:])
			executed := &block.Operations[index]
			if !yield(&requests[index], newOutcome(executed.Result, block.Height, e.header.Height, shortDigest, executed.FirstID)) {
				return
			}
		}
		requests = requests[len(block.Operations):]
	}
}

func newOutcome(
	result protocol.Result, blockHeight protocol.BlockHeight, batchHeight protocol.BatchHeight,
	shortDigest [v4.ShortDigestBytes]byte, firstID protocol.OperationID,
) engine.Outcome {
	outcome := engine.Outcome{Result: result, BlockHeight: blockHeight, BatchHeight: batchHeight, FirstID: firstID}
	outcome.DigestSize = uint8(v4.CountDigestBytes(&shortDigest))
	outcome.HasWeakDigest = outcome.DigestSize == v4.WeakDigestBytes
	copy(outcome.Digest[:], shortDigest[:])
	return outcome
}

// runExecution gives run the memory for its result.
func (b *batchExecutor) runExecution(run func(*partition.Execution) error) (*partition.Execution, error) {
	if b.state.failure != nil {
		return nil, b.state.failure
	}
	result := b.spare
	if b.spare = nil; result == nil {
		result = new(partition.Execution)
	}
	err := run(result)
	for _, failure := range result.Failures {
		b.state.refuseChain(failure.Chain, failure.Err)
	}
	result.Failures = nil // A repair can end before the commit.
	if err != nil {
		b.spare = result
		return nil, b.state.store.ClassifyError(translateError(err))
	}
	return result, nil
}

// convertInput also sets the fields of header that follow from input.
func (b *batchExecutor) convertInput(input *engine.BuildInput, header *protocol.Header) *partition.Input {
	state, selection := b.state, input.Selection.(*stream.Selection)
	header.Network, header.Partition = state.network.ID, state.config.Partition
	header.Epoch, header.Height = input.Epoch.Epoch, state.partition.Header().Height+1
	header.Timestamp, header.Nonce = input.Timestamp, input.Nonce
	header.Generation = input.Generation
	options := &state.config.Options
	offered := &partition.Input{
		Epoch: input.Epoch, EpochChange: input.EpochChange, Operations: input.Operations, Checkpoints: input.Checkpoints, Skip: input.Skip,
		Acks: slices.Clone(selection.Acks), Arrivals: make([][]v4.Message, state.network.PartitionCount), StreamRoom: selection.StreamRoom,
		ServesOldest: selection.ServesOldest,
		Limits:       partition.Limits{Bytes: options.MaxBatchBytes, Checkpoints: chooseLimit(input.MaxCheckpoints, options.MaxBatchCheckpoints)},
	}
	for _, arrival := range selection.Arrivals {
		offered.Arrivals[arrival.Partition] = arrival.Messages
	}
	return offered
}

// Build implements engine.BatchExecutor.
func (b *batchExecutor) Build(input engine.BuildInput, header *protocol.Header) (engine.Execution, error) {
	state, selection := b.state, input.Selection.(*stream.Selection)
	offered := b.convertInput(&input, header)
	result, err := b.runExecution(func(e *partition.Execution) error { return state.partition.Build(e, header, offered) })
	if err != nil {
		return nil, err
	}
	batch := result.TakeBatch()
	takenCounts := make([]uint64, state.network.PartitionCount)
	for _, incoming := range batch.Incoming {
		takenCounts[incoming.Partition] = incoming.Count
	}
	for source, count := range takenCounts {
		selection.CutRange(protocol.PartitionID(source), count)
	}
	return &execution{result: result, body: newBody(batch, state.network), header: *header, epoch: input.Epoch}, nil
}

// Execute implements engine.BatchExecutor.
func (b *batchExecutor) Execute(header *protocol.Header, offered engine.Body) (engine.Execution, error) {
	return b.executeBody(header, offered, false)
}

// ExecuteCertified implements engine.BatchExecutor.
func (b *batchExecutor) ExecuteCertified(header *protocol.Header, offered engine.Body) (engine.Execution, error) {
	return b.executeBody(header, offered, true)
}

// ExecuteProposal implements engine.BatchExecutor.
func (b *batchExecutor) ExecuteProposal(
	header *protocol.Header, offered engine.Body, evidence []byte,
) (engine.Execution, []protocol.Hash, error) {
	executed, err := b.executeBody(header, offered, false)
	if err != nil {
		return nil, nil, err
	}
	result := executed.(*execution).result
	missing, err := b.verifyEvidence(result, header, evidence)
	if err != nil {
		b.spare = result
		return nil, nil, err
	}
	return executed, missing, nil
}

func (b *batchExecutor) verifyEvidence(result *partition.Execution, header *protocol.Header, evidence []byte) ([]protocol.Hash, error) {
	missing, err := result.Streams().VerifyEvidence(b.state.config.Verifier, b.state.partition.Header(), header, evidence)
	if _, isMismatch := errors.AsType[*stream.MismatchError](err); isMismatch && b.streams != nil {
		b.state.config.Loop.Post(func() { b.streams.RecordMismatch(err) })
	}
	return missing, err
}

func (b *batchExecutor) executeBody(header *protocol.Header, offered engine.Body, isCertified bool) (engine.Execution, error) {
	batch, err := unwrapBody(header, offered)
	if err != nil {
		return nil, err
	}
	epoch, isKnown := b.state.config.Verifier.FindEpoch(header.Epoch)
	if !isKnown && b.state.config.Verifier.IsBeforeTrustRoot(header.Epoch) {
		// Such a batch is only applied. Its signatures are not checked, so it needs no keys.
		epoch = &protocol.EpochRecord{Epoch: header.Epoch, ProtocolVersion: header.GetVersion()}
	} else if !isKnown {
		return nil, fmt.Errorf("execute batch %d of partition %d: %w %d", header.Height, header.Partition, protocol.ErrUnknownEpoch, header.Epoch)
	}
	e := &execution{body: newBody(batch, b.state.network), header: *header, epoch: epoch}
	if e.result, err = b.executeBatch(e, isCertified); err != nil {
		return nil, err
	}
	return e, nil
}

func (b *batchExecutor) executeBatch(e *execution, isCertified bool) (*partition.Execution, error) {
	proposal := partition.Proposal{Header: &e.header, Batch: e.batch, Epoch: e.epoch, IsCertified: isCertified}
	return b.runExecution(func(result *partition.Execution) error { return b.state.partition.Execute(result, proposal) })
}

// ListExcluded implements engine.BatchExecutor.
func (b *batchExecutor) ListExcluded(executed engine.Execution, areAuthorized func([]engine.Request) bool) []protocol.ChainID {
	e := executed.(*execution)
	if b.state.failure != nil {
		var excluded []protocol.ChainID
		for index := range e.batch.Blocks {
			excluded = append(excluded, e.batch.Blocks[index].Chain)
		}
		return excluded
	}
	b.executeRepairedChains(e, areAuthorized)
	return e.result.ListExcluded()
}

// executeRepairedChains executes the batch again if it excludes a chain that runs now. Otherwise a locked batch might never
// reach a quorum. It keeps the earlier result if the new one is invalid, or if its additional operations fail areAuthorized.
// That is nil for a certified batch.
func (b *batchExecutor) executeRepairedChains(e *execution, areAuthorized func([]engine.Request) bool) {
	if !slices.ContainsFunc(e.result.ListExcluded(), b.state.IsRunning) {
		return
	}
	result, err := b.executeBatch(e, areAuthorized == nil)
	if err != nil {
		return
	}
	isChecked := map[protocol.ChainID]bool{}
	for _, request := range e.result.Authorizations {
		isChecked[request.Operation.Chain] = true
	}
	unchecked := slices.DeleteFunc(slices.Clone(result.Authorizations), func(request engine.Request) bool {
		return isChecked[request.Operation.Chain]
	})
	if areAuthorized == nil || areAuthorized(unchecked) {
		e.result = result
	}
}
