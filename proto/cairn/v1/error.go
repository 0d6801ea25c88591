package cairnv1

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"
)

// errorClass is what an ErrorReason implies.
type errorClass struct {
	code      connect.Code
	effect    ErrorEffect
	retryable bool
}

const (
	effectNotApplied = ErrorEffect_ERROR_EFFECT_NOT_APPLIED
	effectFinal      = ErrorEffect_ERROR_EFFECT_FINAL
	effectUnknown    = ErrorEffect_ERROR_EFFECT_UNKNOWN
)

var errorClasses = map[ErrorReason]errorClass{
	ErrorReason_ERROR_REASON_INVALID_REQUEST:   {connect.CodeInvalidArgument, effectNotApplied, false},
	ErrorReason_ERROR_REASON_INVALID_SIGNATURE: {connect.CodePermissionDenied, effectNotApplied, false},
	ErrorReason_ERROR_REASON_UNKNOWN_CHAIN:     {connect.CodeNotFound, effectNotApplied, false},
	ErrorReason_ERROR_REASON_QUOTA_EXCEEDED:    {connect.CodeResourceExhausted, effectNotApplied, false},
	ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT: {connect.CodeNotFound, effectNotApplied, false},
	ErrorReason_ERROR_REASON_EXPIRED:           {connect.CodeFailedPrecondition, effectFinal, false},
	ErrorReason_ERROR_REASON_HOLD_NOT_OPEN:     {connect.CodeFailedPrecondition, effectFinal, false},
	ErrorReason_ERROR_REASON_UNKNOWN_HOLD:      {connect.CodeNotFound, effectNotApplied, false},
	ErrorReason_ERROR_REASON_CONFLICT:          {connect.CodeAlreadyExists, effectFinal, false},
	ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN:   {connect.CodeOutOfRange, effectUnknown, false},
	ErrorReason_ERROR_REASON_OVERLOADED:        {connect.CodeResourceExhausted, effectNotApplied, true},
	ErrorReason_ERROR_REASON_BACKPRESSURE:      {connect.CodeResourceExhausted, effectNotApplied, true},
	ErrorReason_ERROR_REASON_RATE_LIMITED:      {connect.CodeResourceExhausted, effectNotApplied, true},
	ErrorReason_ERROR_REASON_NOT_READY:         {connect.CodeUnavailable, effectUnknown, true},
	ErrorReason_ERROR_REASON_STOPPED:           {connect.CodeUnavailable, effectUnknown, true},
	ErrorReason_ERROR_REASON_CHAIN_REFUSED:     {connect.CodeUnavailable, effectUnknown, true},
	ErrorReason_ERROR_REASON_NOT_HOSTED:        {connect.CodeUnavailable, effectNotApplied, true},
	ErrorReason_ERROR_REASON_PRUNED:            {connect.CodeOutOfRange, effectNotApplied, false},
	ErrorReason_ERROR_REASON_NOT_FOUND:         {connect.CodeNotFound, effectNotApplied, false},
	ErrorReason_ERROR_REASON_UNAVAILABLE:       {connect.CodeUnavailable, effectUnknown, true},
	ErrorReason_ERROR_REASON_INVALID_PROOF:     {connect.CodeDataLoss, effectUnknown, true},
	ErrorReason_ERROR_REASON_UNAUTHENTICATED:   {connect.CodeUnauthenticated, effectNotApplied, false},
	ErrorReason_ERROR_REASON_PERMISSION_DENIED: {connect.CodePermissionDenied, effectNotApplied, false},
}

// NewError returns an Error with the effect and retry advice that reason implies.
func NewError(reason ErrorReason, format string, arguments ...any) *Error {
	class := errorClasses[reason]
	return &Error{Reason: reason, Effect: class.effect, Retryable: class.retryable, Message: fmt.Sprintf(format, arguments...)}
}

// ConvertError returns the Error that err wraps or carries as a status detail.
// Any other error is a transport failure, whose effect is unknown. It returns
// nil if err is nil.
func ConvertError(err error) *Error {
	if err == nil {
		return nil
	}
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure
	}
	if status, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range status.Details() {
			value, _ := detail.Value() // A detail of an unknown type is not an Error.
			if failure, ok := value.(*Error); ok {
				return failure
			}
		}
	}
	return NewError(ErrorReason_ERROR_REASON_UNAVAILABLE, "%v", err)
}

// Error returns the message, so that *Error is a Go error.
func (e *Error) Error() string { return e.GetMessage() }

// Is reports whether target is an Error with the same reason.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.GetReason() == e.GetReason()
}

// AssumeEarlierAttempt returns e as it applies when an earlier submission of
// the operation has an unknown effect: "not applied" becomes "unknown".
func (e *Error) AssumeEarlierAttempt() *Error {
	if e.GetEffect() != effectNotApplied {
		return e
	}
	return &Error{Reason: e.Reason, Effect: effectUnknown, Retryable: e.Retryable, Message: e.Message, OtherNodes: e.OtherNodes}
}

// BuildStatus returns the RPC status that carries e.
func (e *Error) BuildStatus() error {
	code := connect.CodeUnknown
	if class, ok := errorClasses[e.GetReason()]; ok {
		code = class.code
	}
	status := connect.NewError(code, e)
	if detail, err := connect.NewErrorDetail(e); err == nil {
		status.AddDetail(detail)
	}
	return status
}
