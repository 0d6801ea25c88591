package mempool

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
)

// Errors in a Result, beside the chain errors of package engine.
var (
	// ErrExpired is final: the operation did not execute and never will.
	ErrExpired = errors.New("operation expired")
	// ErrConflict is final: another operation executed with the same ID.
	ErrConflict = errors.New("operation ID was used with other fields")
	// ErrOutcomeUnknown reports an ID whose outcome, if any, left the state.
	ErrOutcomeUnknown = errors.New("operation ID is older than the retained outcomes")
	// ErrInterrupted reports that the node stopped tracking an admitted
	// operation, which may still execute. It wraps no other sentinel.
	ErrInterrupted = errors.New("operation was admitted but its outcome is unknown")
	// ErrInvalidOperation reports an operation that cannot be admitted as it is.
	ErrInvalidOperation = engine.ErrInvalidOperation
	// ErrInvalidSignature reports a signature that the required key did not make.
	ErrInvalidSignature = errors.New("invalid signature")
	// ErrOverloaded reports a temporary refusal to admit operations.
	ErrOverloaded = errors.New("node is overloaded")
	// ErrBackpressure reports a channel with too many undelivered messages.
	ErrBackpressure = engine.ErrBackpressure
)

func newInterruption(cause error) error { return fmt.Errorf("%w: %s", ErrInterrupted, cause.Error()) }
