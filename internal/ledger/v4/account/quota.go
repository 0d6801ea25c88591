package account

import (
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ErrQuotaExceeded reports an operation that cannot execute before a later hour. It wraps ErrNotExecutable.
var ErrQuotaExceeded = fmt.Errorf("%w: quota exceeded", ErrNotExecutable)

// meterUnpaidBytes returns the chain's usage after operation has executed with result.
func (d *Draft) meterUnpaidBytes(context *Context, operation *protocol.Operation, result protocol.Result) (v4.HourlyUsage, error) {
	if !isMetered(operation.Kind, result) {
		return d.UnpaidBytes, nil
	}
	limit := d.GetDetails(context.Source).Quota.FillDefaults().UnpaidBytesPerHour
	size, allowance := uint64(operation.EncodedSize()), uint64(0)
	if size <= protocol.MaxUnmeteredBytes {
		size /= protocol.SmallOperationDivisor
		// Neither large operations nor a resolver can use up the allowance, so the owner's small ones still execute after those are refused.
		if !operation.Kind.IsSignedByResolver() {
			allowance = max(limit, protocol.DefaultUnpaidBytesPerHour)
		}
	}
	usage := advanceUsage(d.UnpaidBytes, limit, context.Timestamp)
	usage.Amount += size
	if usage.Amount > limit && usage.Amount-limit > allowance {
		return usage, fmt.Errorf("%w: this %s (result: %s) moves no money and would take chain %d to %d unpaid bytes, "+
			"above its quota of %d per hour", ErrQuotaExceeded, operation.Kind, result, d.Chain, usage.Amount, limit)
	}
	return usage, nil
}

// isMetered reports whether an operation with result counts as unpaid. One that an authority of the network signs never does.
func isMetered(kind protocol.OperationKind, result protocol.Result) bool {
	if isMeteredOnlyIfDeclined(kind) {
		return result != protocol.ResultApplied
	}
	return !kind.IsSignedByController() && !isSignedByRegistrar(kind) && kind != protocol.OperationChangeCommittee
}

// isMeteredOnlyIfDeclined reports the kinds that, if applied, move money or end what an earlier operation has begun.
func isMeteredOnlyIfDeclined(kind protocol.OperationKind) bool {
	return kind == protocol.OperationTransfer || kind.IsSignedByResolver() || kind == protocol.OperationCancelRecovery
}

// advanceUsage returns usage at time now, after each new hour has subtracted hourlyLimit.
func advanceUsage(usage v4.HourlyUsage, hourlyLimit uint64, now protocol.Timestamp) v4.HourlyUsage {
	advanced := v4.HourlyUsage{Hour: max(usage.Hour, uint64(now)/uint64(time.Hour.Milliseconds()))}
	if elapsed := advanced.Hour - usage.Hour; elapsed <= usage.Amount/hourlyLimit {
		advanced.Amount = usage.Amount - elapsed*hourlyLimit
	}
	return advanced
}
