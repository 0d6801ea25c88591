package account

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// CheckAdmission returns the errors of DecideOperation that concern the partition count and the quota, for an operation
// that has a signing key. It reads no page and validates no key, so it is cheap enough to precede the check of the signature.
func (d *Draft) CheckAdmission(context *Context, operation *protocol.Operation) error {
	if err := checkPartitionCount(context, operation); err != nil {
		return fmt.Errorf("%w: %w", ErrNotExecutable, err)
	}
	decision := Decision{Result: protocol.ResultApplied}
	if isMeteredOnlyIfDeclined(operation.Kind) {
		d.evaluateOperation(context, operation, &decision)
	}
	_, err := d.meterUnpaidBytes(context, operation, decision.Result)
	if err != nil && decision.Result == protocol.ResultRepeated {
		return fmt.Errorf("operation %s with this idempotency key has been applied, but its repeat cannot be certified: %w", decision.FirstID, err)
	}
	return err
}
