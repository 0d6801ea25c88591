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

// checkVersionRules checks the rules that differ between protocol versions.
func (p *partition) checkVersionRules(batch *protocol.CertifiedBatch) {
	header := &batch.Certificate.Header
	if header.HasVersion(protocol.Version2) && header.PaymentsRoot != batch.Body.ComputePaymentsRoot(header.Nonce) {
		p.addViolation(CheckEqualHashes, "the payments root of batch %d of partition %d is not that of its blocks", header.Height, p.id)
	}
	for blockIndex := range batch.Body.Blocks {
		block := &batch.Body.Blocks[blockIndex]
		for index := range block.Operations {
			executed := &block.Operations[index]
			if header.HasVersion(protocol.Version2) {
				p.checkVersion2Operation(header, block, executed)
			} else if executed.Result == protocol.ResultQuotaExceeded || executed.Operation.Kind > protocol.OperationChangeCommittee {
				p.addViolation(CheckLedgerRules, "block %d of chain %d applied a rule of protocol version 2 in version 1", block.Height, block.Chain)
			}
		}
	}
}

func (p *partition) checkVersion2Operation(header *protocol.Header, block *protocol.Block, executed *protocol.ExecutedOperation) {
	operation := &executed.Operation
	if err := operation.ValidateForVersion(protocol.Version2); err != nil {
		p.addViolation(CheckLedgerRules, "block %d of chain %d executed an invalid operation: %v", block.Height, block.Chain, err)
	}
	isDeclinedTransfer := len(operation.Legs) > 0 && executed.Result != protocol.ResultApplied
	isMetered := (isDeclinedTransfer || operation.Kind == protocol.OperationSetRecord) && operation.EncodedSize() > protocol.MaxUnmeteredBytes
	isSignedByOwner := operation.Kind != protocol.OperationOpenChain && operation.Quota == nil && operation.Change == nil
	isSmall := header.HasVersion(protocol.Version3) && operation.EncodedSize() <= protocol.MaxUnmeteredBytes &&
		isSignedByOwner && (isDeclinedTransfer || len(operation.Legs) == 0)
	if !p.hasFullModel || !isMetered && !isSmall && operation.Quota == nil {
		return
	}
	chain := p.getChain(block.Chain)
	chain.unpaid = cmp.Or(chain.unpaid, &unpaidModel{limit: protocol.DefaultUnpaidBytesPerHour})
	model, hour := chain.unpaid, header.Timestamp.Time().Truncate(time.Hour)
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
		p.addViolation(CheckLedgerRules, "block %d of chain %d reached %d unpaid bytes, above its quota of %d", block.Height, block.Chain, model.used, model.limit)
	}
}
