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
	if !isMetered(operation, result) {
		return d.UnpaidBytes, nil
	}
	limit := d.GetDetails(context.Source).Quota.FillDefaults().UnpaidBytesPerHour
	size, allowance := uint64(operation.EncodedSize()), uint64(0)
	if size <= protocol.MaxUnmeteredBytes {
		// Large operations cannot use up the allowance, so small ones still execute after those are refused.
		size /= protocol.SmallOperationDivisor
		allowance = max(limit, protocol.DefaultUnpaidBytesPerHour)
	}
	usage := advanceUsage(d.UnpaidBytes, limit, context.Timestamp)
	usage.Amount += size
	if usage.Amount > limit && usage.Amount-limit > allowance {
		return usage, fmt.Errorf("%w: this %s (result: %s) moves no money and would take chain %d to %d unpaid bytes, "+
			"above its quota of %d per hour", ErrQuotaExceeded, operation.Kind, result, d.Chain, usage.Amount, limit)
	}
	return usage, nil
}

// isMetered reports whether the owner has signed operation and it moves no money.
func isMetered(operation *protocol.Operation, result protocol.Result) bool {
	switch operation.Kind {
	case protocol.OperationOpenChain, protocol.OperationSetQuota, protocol.OperationChangeCommittee:
		return false
	case protocol.OperationTransfer:
		return result != protocol.ResultApplied
	default:
		return true
	}
}

// advanceUsage returns usage at time now, after each new hour has subtracted hourlyLimit.
func advanceUsage(usage v4.HourlyUsage, hourlyLimit uint64, now protocol.Timestamp) v4.HourlyUsage {
	advanced := v4.HourlyUsage{Hour: max(usage.Hour, uint64(now)/uint64(time.Hour.Milliseconds()))}
	if elapsed := advanced.Hour - usage.Hour; elapsed <= usage.Amount/hourlyLimit {
		advanced.Amount = usage.Amount - elapsed*hourlyLimit
	}
	return advanced
}
