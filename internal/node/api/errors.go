package api

import (
	"errors"
	"fmt"
	"strings"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/node/budget"
	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// errInvalidMessage reports a request message that cannot be parsed or is too large.
var errInvalidMessage = errors.New("invalid request message")

// wrapParseError returns the error of a codec, which can quote the whole request, as a short errInvalidMessage.
func wrapParseError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %s", errInvalidMessage, truncateErrorMessage(err.Error()))
}

func truncateErrorMessage(message string) string {
	if len(message) <= maxErrorBytes {
		return message
	}
	return strings.ToValidUTF8(message[:maxErrorBytes], "") + "..."
}

// errorReasons maps the errors of lower layers to the API's reasons.
var errorReasons = []struct {
	cause  error
	reason cairnv1.ErrorReason
}{
	{errInvalidMessage, cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST},
	{replica.ErrOverloaded, cairnv1.ErrorReason_ERROR_REASON_OVERLOADED},
	{budget.ErrExhausted, cairnv1.ErrorReason_ERROR_REASON_OVERLOADED},
	{access.ErrUnauthenticated, cairnv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED},
	{access.ErrPermissionDenied, cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED},
	{replica.ErrBackpressure, cairnv1.ErrorReason_ERROR_REASON_BACKPRESSURE},
	{engine.ErrQuotaExceeded, cairnv1.ErrorReason_ERROR_REASON_QUOTA_EXCEEDED},
	{replica.ErrExpired, cairnv1.ErrorReason_ERROR_REASON_EXPIRED},
	{engine.ErrHoldNotOpen, cairnv1.ErrorReason_ERROR_REASON_HOLD_NOT_OPEN},
	{engine.ErrUnknownHold, cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_HOLD},
	{replica.ErrConflict, cairnv1.ErrorReason_ERROR_REASON_CONFLICT},
	{replica.ErrOutcomeUnknown, cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN},
	{replica.ErrInvalidOperation, cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST},
	{replica.ErrInvalidSignature, cairnv1.ErrorReason_ERROR_REASON_INVALID_SIGNATURE},
	{replica.ErrInterrupted, cairnv1.ErrorReason_ERROR_REASON_NOT_READY},
	{replica.ErrNotReady, cairnv1.ErrorReason_ERROR_REASON_NOT_READY},
	{replica.ErrStopped, cairnv1.ErrorReason_ERROR_REASON_STOPPED},
	{engine.ErrInvalidPageToken, cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST},
	{engine.ErrStreamGap, cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE},
	{engine.ErrUnknownChain, cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN},
	{engine.ErrChainStopped, cairnv1.ErrorReason_ERROR_REASON_STOPPED},
	{engine.ErrChainRefused, cairnv1.ErrorReason_ERROR_REASON_CHAIN_REFUSED},
	{engine.ErrChainRestoring, cairnv1.ErrorReason_ERROR_REASON_NOT_READY},
	{storage.ErrPruned, cairnv1.ErrorReason_ERROR_REASON_PRUNED},
	{storage.ErrCorrupt, cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE},
}

// errOverloaded is shared, so that refusing an operation formats no message.
var errOverloaded = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED, "%v", replica.ErrOverloaded)

// convertError classifies err for a client. It returns nil if err is nil.
func convertError(err error) *cairnv1.Error {
	if err == replica.ErrOverloaded { //nolint:errorlint // A wrapped one has a message of its own.
		return errOverloaded
	}
	for _, entry := range errorReasons {
		if errors.Is(err, entry.cause) {
			return cairnv1.NewError(entry.reason, "%v", err)
		}
	}
	return cairnv1.ConvertError(err)
}

func newRequestError(format string, arguments ...any) *cairnv1.Error {
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, format, arguments...)
}

// isNodeFailure reports whether failure is particular to this node, so that
// another node can help. Overload is not: all nodes share one leader.
func isNodeFailure(failure *cairnv1.Error) bool {
	switch failure.GetReason() {
	case cairnv1.ErrorReason_ERROR_REASON_NOT_READY, cairnv1.ErrorReason_ERROR_REASON_STOPPED,
		cairnv1.ErrorReason_ERROR_REASON_CHAIN_REFUSED, cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED,
		cairnv1.ErrorReason_ERROR_REASON_PRUNED, cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE:
		return true
	default:
		return false
	}
}
