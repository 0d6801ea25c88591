package v4

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
)

var _ engine.Drafter = (*Executor)(nil)

var errCannotRepeatBuild = errors.New("the partition has parked messages, or the node lacks one of its chains or messages")

// EncodeInput implements engine.Drafter.
func (b *batchExecutor) EncodeInput(input *engine.BuildInput) []byte {
	if input.EpochChange != nil || b.state.failure != nil || !b.state.partition.CanRepeatBuild() {
		return nil
	}
	const typicalFixedBytes, typicalItemBytes = 2048, 48
	header := new(protocol.Header)
	offered := b.convertInput(input, header)
	return b.state.partition.AppendDraft(make([]byte, 0, typicalFixedBytes+typicalItemBytes*input.Selection.CountItems()), header, offered)
}

// RebuildBatch implements engine.Drafter.
func (b *batchExecutor) RebuildBatch(encodedInput []byte, operations []engine.Request) (engine.RebuiltBatch, error) {
	state := b.state
	if !state.partition.CanRepeatBuild() {
		return nil, errCannotRepeatBuild
	}
	header, input, err := state.partition.DecodeDraft(encodedInput)
	if err != nil {
		return nil, translateError(err)
	}
	epoch, isKnown := state.config.Verifier.FindEpoch(header.Epoch)
	if !isKnown {
		return nil, fmt.Errorf("rebuild batch %d of partition %d: %w %d", header.Height, header.Partition, protocol.ErrUnknownEpoch, header.Epoch)
	}
	input.Epoch, input.Operations = epoch, operations
	result, err := b.runExecution(func(e *partition.Execution) error {
		if err := state.partition.Build(e, header, input); err != nil {
			return err
		}
		return state.partition.CheckBuiltBatch(e.Batch, &b.scratchBatch)
	})
	if err != nil {
		return nil, err
	}
	return &rebuiltBatch{b, &execution{result: result, body: newBody(result.TakeBatch(), state.network), header: *header, epoch: epoch}}, nil
}

// rebuiltBatch implements engine.RebuiltBatch.
type rebuiltBatch struct {
	executor  *batchExecutor
	execution *execution
}

func (r *rebuiltBatch) GetExecution() engine.Execution { return r.execution }

// MatchesHeader compares all but the fields that the consensus machine sets and checks, on which no execution depends.
func (r *rebuiltBatch) MatchesHeader(header *protocol.Header) bool {
	expected := r.execution.header
	expected.Parent, expected.EpochStart = header.Parent, header.EpochStart
	expected.SplitsChecks, expected.Leadership = header.SplitsChecks, header.Leadership
	return expected == *header
}

func (r *rebuiltBatch) VerifyEvidence(header *protocol.Header, evidence []byte) ([]protocol.Hash, error) {
	return r.executor.verifyEvidence(r.execution.result, header, evidence)
}
