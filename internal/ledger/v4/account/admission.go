package account

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// CheckOperation returns the error of DecideOperation for an operation that a key can sign. It reads no page.
func (d *Draft) CheckOperation(context *Context, operation *protocol.Operation) error {
	if err := checkOperation(context, operation); err != nil {
		return fmt.Errorf("%w: %w", ErrNotExecutable, err)
	}
	_, err := d.meterUnpaidBytes(context, operation, d.evaluateOperation(context, operation))
	return err
}
