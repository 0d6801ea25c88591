package client

import (
	"errors"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Error is what every failed call to the network wraps. Its Effect says what
// happened to the operation, and Retryable whether to submit it again.
type Error = cairnv1.Error

// The values of Error.Effect.
const (
	// EffectNotApplied means that this call had no effect.
	EffectNotApplied = cairnv1.ErrorEffect_ERROR_EFFECT_NOT_APPLIED
	// EffectFinal means that the operation has not executed and never will.
	EffectFinal = cairnv1.ErrorEffect_ERROR_EFFECT_FINAL
	// EffectUnknown means that the operation may have executed or may still execute.
	// Submit the same operation again; a new ID could pay twice.
	EffectUnknown = cairnv1.ErrorEffect_ERROR_EFFECT_UNKNOWN
)

// Targets for errors.Is, one for each reason in docs/reference/api.md.
var (
	ErrInvalidRequest   = newSentinel(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST)
	ErrInvalidSignature = newSentinel(cairnv1.ErrorReason_ERROR_REASON_INVALID_SIGNATURE)
	ErrUnknownChain     = newSentinel(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN)
	ErrUnknownRecipient = newSentinel(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT)
	ErrExpired          = newSentinel(cairnv1.ErrorReason_ERROR_REASON_EXPIRED)
	ErrConflict         = newSentinel(cairnv1.ErrorReason_ERROR_REASON_CONFLICT)
	ErrOutcomeUnknown   = newSentinel(cairnv1.ErrorReason_ERROR_REASON_OUTCOME_UNKNOWN)
	ErrOverloaded       = newSentinel(cairnv1.ErrorReason_ERROR_REASON_OVERLOADED)
	ErrBackpressure     = newSentinel(cairnv1.ErrorReason_ERROR_REASON_BACKPRESSURE)
	ErrRateLimited      = newSentinel(cairnv1.ErrorReason_ERROR_REASON_RATE_LIMITED)
	ErrNotReady         = newSentinel(cairnv1.ErrorReason_ERROR_REASON_NOT_READY)
	ErrStopped          = newSentinel(cairnv1.ErrorReason_ERROR_REASON_STOPPED)
	ErrChainRefused     = newSentinel(cairnv1.ErrorReason_ERROR_REASON_CHAIN_REFUSED)
	ErrNotHosted        = newSentinel(cairnv1.ErrorReason_ERROR_REASON_NOT_HOSTED)
	ErrPruned           = newSentinel(cairnv1.ErrorReason_ERROR_REASON_PRUNED)
	ErrNotFound         = newSentinel(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND)
	ErrUnavailable      = newSentinel(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE)
	ErrInvalidProof     = newSentinel(cairnv1.ErrorReason_ERROR_REASON_INVALID_PROOF)
	ErrUnauthenticated  = newSentinel(cairnv1.ErrorReason_ERROR_REASON_UNAUTHENTICATED)
	ErrPermissionDenied = newSentinel(cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED)
)

var errClosed = errors.New("client is closed")

func newSentinel(reason cairnv1.ErrorReason) error { return cairnv1.NewError(reason, "%v", reason) }

func newProofError(format string, arguments ...any) *Error {
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_PROOF, format, arguments...)
}
