package account

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ErrHoldNotOpen reports a capture or a void of a hold that the chain lacks, so that no key can sign it. It wraps ErrNotExecutable.
var ErrHoldNotOpen = fmt.Errorf("%w: the hold is not open", ErrNotExecutable)

func (d *Draft) findHold(source Source, operation *protocol.Operation) *v4.Hold {
	return d.GetDetails(source).Holds.Find(operation.Hold.ID)
}

// canSpend reports whether the money that no hold reserves covers legs.
func (d *Draft) canSpend(source Source, legs []protocol.Leg) bool {
	return protocol.SumLegs(legs) <= d.Balance-d.getRestrictions(source).holdTotals.amount
}

func (d *Draft) evaluateNewHold(context *Context, operation *protocol.Operation) protocol.Result {
	switch details := d.GetDetails(context.Source); {
	case operation.Hold.Deadline < context.Timestamp:
		return protocol.ResultHoldExpired
	case !d.canSpend(context.Source, operation.Legs):
		return protocol.ResultInsufficientFunds
	case details.holdTotals.bytes+v4.CountHoldBytes(operation.Legs) > details.Quota.FillDefaults().HoldBytes:
		return protocol.ResultQuotaExceeded
	}
	return protocol.ResultApplied
}

// listCapturedLegs returns the legs of hold with amounts, without those of amount 0, or nil if amounts do not fit them.
func listCapturedLegs(hold *v4.Hold, amounts []protocol.Amount) (captured []protocol.Leg) {
	if len(amounts) == 0 {
		return hold.Legs
	}
	if len(amounts) != len(hold.Legs) {
		return nil
	}
	for index, leg := range hold.Legs {
		if amounts[index] > leg.Amount {
			return nil
		}
		if leg.Amount = amounts[index]; leg.Amount > 0 {
			captured = append(captured, leg)
		}
	}
	return captured
}

// ListPayout returns the legs that a capture or a closure pays if it is applied, which must not be modified, and otherwise nil.
func (d *Draft) ListPayout(source Source, operation *protocol.Operation) []protocol.Leg {
	switch {
	case operation.Kind == protocol.OperationCloseChain && d.Balance > 0:
		return []protocol.Leg{{Recipient: operation.Target, Amount: d.Balance}}
	case operation.Kind == protocol.OperationCaptureHold:
		if hold := d.findHold(source, operation); hold != nil {
			return listCapturedLegs(hold, operation.Hold.Amounts)
		}
	}
	return nil
}
