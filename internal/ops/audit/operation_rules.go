package audit

import (
	"cmp"
	"slices"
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
	var err error
	if operation.Kind == protocol.OperationCreateHold && p.header.HasVersion(protocol.Version4) {
		err = operation.ValidateFields() // The only rule for a resolver is that not anyone can sign for it.
	} else {
		err = operation.ValidateForVersion(p.header.GetVersion())
	}
	if err != nil {
		p.addViolation(CheckLedgerRules, "block %d of chain %d executed an invalid operation: %v", block.height, block.chain, err)
	}
	p.meterUnpaidBytes(block, operation, result)
}

func isUnpaid(kind protocol.OperationKind, result protocol.Result) bool {
	switch kind {
	case protocol.OperationOpenChain, protocol.OperationSetQuota, protocol.OperationChangeCommittee:
		return false
	case protocol.OperationTransfer, protocol.OperationCaptureHold, protocol.OperationVoidHold, protocol.OperationCancelRecovery:
		return result != protocol.ResultApplied
	default:
		return !slices.Contains(controllerKinds, kind)
	}
}

func (p *partition) meterUnpaidBytes(block blockID, operation *protocol.Operation, result protocol.Result) {
	isSmall := operation.EncodedSize() <= protocol.MaxUnmeteredBytes
	isMetered := isUnpaid(operation.Kind, result) && (!isSmall || p.header.HasVersion(protocol.Version3))
	if !p.hasFullModel || !isMetered && operation.Quota == nil {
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
		size /= protocol.SmallOperationDivisor
	}
	if isSmall && operation.Kind != protocol.OperationCaptureHold {
		allowance = max(model.limit, protocol.DefaultUnpaidBytesPerHour)
	}
	model.hour, model.used = hour, model.used+size
	if model.used-min(model.used, allowance) > model.limit {
		p.addViolation(CheckLedgerRules, "block %d of chain %d reached %d unpaid bytes, above its quota of %d", block.height, block.chain, model.used, model.limit)
	}
}
