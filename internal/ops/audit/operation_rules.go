package audit

import (
	"cmp"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// unpaidModel is what the replayed blocks imply about a chain's quota of unpaid bytes.
type unpaidModel struct {
	limit, used uint64
	hour        time.Time
}

// checkOperationRules checks that the protocol version of the batch admits an operation.
func (p *partition) checkOperationRules(block blockID, operation *protocol.Operation, result protocol.Result) {
	if !p.header.HasVersion(protocol.Version2) {
		if result == protocol.ResultQuotaExceeded || operation.Kind > protocol.OperationChangeCommittee {
			p.addViolation(CheckLedgerRules, "block %d of chain %d applied a rule of protocol version 2 in version 1", block.height, block.chain)
		}
		return
	}
	if err := operation.ValidateForVersion(p.header.GetVersion()); err != nil {
		p.addViolation(CheckLedgerRules, "block %d of chain %d executed an invalid operation: %v", block.height, block.chain, err)
	} else if operation.Kind > protocol.OperationSetSubscriptionPolicy || operation.Idempotency != nil {
		p.addViolation(CheckLedgerRules, "block %d of chain %d executed a %s operation with a reserved kind or field",
			block.height, block.chain, operation.Kind)
	}
	p.meterUnpaidBytes(block, operation, result)
}

func (p *partition) meterUnpaidBytes(block blockID, operation *protocol.Operation, result protocol.Result) {
	isDeclinedTransfer := len(operation.Legs) > 0 && result != protocol.ResultApplied
	isMetered := (isDeclinedTransfer || operation.Kind == protocol.OperationSetRecord) && operation.EncodedSize() > protocol.MaxUnmeteredBytes
	isSignedByOwner := operation.Kind != protocol.OperationOpenChain && operation.Quota == nil && operation.Change == nil
	isSmall := p.header.HasVersion(protocol.Version3) && operation.EncodedSize() <= protocol.MaxUnmeteredBytes &&
		isSignedByOwner && (isDeclinedTransfer || len(operation.Legs) == 0)
	if !p.hasFullModel || !isMetered && !isSmall && operation.Quota == nil {
		return
	}
	chain := p.getChain(block.chain)
	chain.unpaid = cmp.Or(chain.unpaid, &unpaidModel{limit: protocol.DefaultUnpaidBytesPerHour})
	model, hour := chain.unpaid, p.header.Timestamp.Time().Truncate(time.Hour)
	if operation.Quota != nil {
		model.limit = cmp.Or(operation.Quota.UnpaidBytesPerHour, model.limit)
		return
	}
	for ; model.used > 0 && model.hour.Before(hour); model.hour = model.hour.Add(time.Hour) {
		model.used -= min(model.used, model.limit)
	}
	size, allowance := uint64(operation.EncodedSize()), uint64(0)
	if isSmall {
		size, allowance = size/protocol.SmallOperationDivisor, max(model.limit, protocol.DefaultUnpaidBytesPerHour)
	}
	model.hour, model.used = hour, model.used+size
	if model.used-min(model.used, allowance) > model.limit {
		p.addViolation(CheckLedgerRules, "block %d of chain %d reached %d unpaid bytes, above its quota of %d", block.height, block.chain, model.used, model.limit)
	}
}
