package account

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// CheckAdmission returns the errors of DecideOperation that concern reserved fields, the partition count and the quota.
// It reads no page and validates no key, so it is cheap enough to precede the check of the signature.
func (d *Draft) CheckAdmission(context *Context, operation *protocol.Operation) error {
	if err := checkSupported(context, operation); err != nil {
		return fmt.Errorf("%w: %w", ErrNotExecutable, err)
	}
	result := protocol.ResultApplied // That of another kind does not change what is metered.
	if operation.Kind == protocol.OperationTransfer {
		result = d.evaluateOperation(context, operation)
	}
	_, err := d.meterUnpaidBytes(context, operation, result)
	return err
}
