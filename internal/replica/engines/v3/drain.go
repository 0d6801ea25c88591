package v3

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
)

// This file has the rules for the batches of a draining epoch. See docs/internals/upgrade.md.

var _ engine.ConvertibleExecutor = (*Executor)(nil)

// isConversion reports whether change, which may be nil, ends epoch with the change to version 4.
func isConversion(epoch *protocol.EpochRecord, change *protocol.EpochChange) bool {
	if change == nil {
		return false
	}
	applied := change.Block.FindCommitteeChange()
	return applied != nil && epoch.IsConvertedBy(&applied.Record)
}

// buildBatch is Ledger.Build, and sets the fields of header that describe a drain.
func (x *Executor) buildBatch(input ledger.Input, header *protocol.Header) (*ledger.Execution, error) {
	if !input.Epoch.IsDraining() {
		return x.Ledger.Build(input)
	}
	input.Operations = selectCommitteeChange(&input)
	// Payments wait for these checkpoints, so all of them are due.
	input.Checkpoints = x.AppendOldestUncovered(input.Checkpoints, x.engine.config.Options.Ledger.MaxBatchCheckpoints, math.MaxInt64)
	built, err := x.Ledger.Build(input)
	if err == nil {
		header.DrainedSince, err = x.ComputeDrainedSince(built)
	}
	header.Converts = isConversion(input.Epoch, input.EpochChange)
	if err == nil && header.Converts && header.DrainedSince == 0 {
		input.EpochChange, input.Operations = nil, nil
		return x.buildBatch(input, header)
	}
	return built, err
}

// selectCommitteeChange returns the operation of input that ends its epoch, if that is still undecided. Any other would be declined.
func selectCommitteeChange(input *ledger.Input) []engine.Request {
	index := slices.IndexFunc(input.Operations, func(request engine.Request) bool {
		change := request.Operation.Change
		return change != nil && change.Record.Epoch == input.Epoch.Epoch+1
	})
	if index < 0 || input.EpochChange != nil {
		return nil
	}
	return input.Operations[index : index+1]
}

// checkDrain compares header with executed, which is its batch.
func (x *Executor) checkDrain(header *protocol.Header, executed *execution) error {
	epoch, isKnown := x.engine.config.Verifier.FindEpoch(header.Epoch)
	if !isKnown {
		return nil // A batch before the trust root is only replayed.
	}
	drainedSince, err := x.ComputeDrainedSince(executed.result)
	if err != nil {
		return err
	}
	switch converts := isConversion(epoch, executed.body.FindEpochChange()); {
	case header.IsDraining != epoch.IsDraining():
		err = fmt.Errorf("its draining flag is %t, expected %t", header.IsDraining, epoch.IsDraining())
	case header.DrainedSince != drainedSince:
		err = fmt.Errorf("it is drained since %d, expected %d", header.DrainedSince, drainedSince)
	case header.Converts != converts:
		err = fmt.Errorf("its conversion flag is %t, expected %t", header.Converts, converts)
	case converts && drainedSince == 0:
		err = fmt.Errorf("it switches to protocol version %d, but is not drained", protocol.Version4)
	case x.IsDrained() && len(executed.body.decoded.IncomingAcks) > 0:
		// With repeated acks, one faulty leader at a time could keep the drained intervals apart.
		err = errors.New("it has an ack, although its parent is drained")
	case epoch.IsDraining():
		err = checkOnlyCommitteeChanges(executed.body)
	}
	if err != nil {
		return fmt.Errorf("%w %d of partition %d: %w", engine.ErrInvalidBatch, header.Height, header.Partition, err)
	}
	return nil
}

// checkOnlyCommitteeChanges also refuses a declined change, whose block would end a drained interval like a repeated ack.
func checkOnlyCommitteeChanges(content *body) error {
	for operation, result := range content.IterateOperations {
		if operation.Kind != protocol.OperationChangeCommittee || result != protocol.ResultApplied {
			return fmt.Errorf("it has a %s operation of chain %d with the result %s in a draining epoch", operation.Kind, operation.Chain, result)
		}
	}
	return nil
}
