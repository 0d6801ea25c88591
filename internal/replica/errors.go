package replica

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/replica/mempool"
)

// Errors of every request.
var (
	// ErrNotReady reports a partition that is restoring or waiting at its fence.
	ErrNotReady = errors.New("partition is not ready")
	// ErrStopped reports a partition that refuses all requests until restart.
	ErrStopped = errors.New("partition is stopped")
)

// Errors in a Result. Package mempool describes them.
var (
	ErrExpired          = mempool.ErrExpired
	ErrConflict         = mempool.ErrConflict
	ErrOutcomeUnknown   = mempool.ErrOutcomeUnknown
	ErrInterrupted      = mempool.ErrInterrupted
	ErrInvalidOperation = mempool.ErrInvalidOperation
	ErrInvalidSignature = mempool.ErrInvalidSignature
	ErrOverloaded       = mempool.ErrOverloaded
	ErrBackpressure     = mempool.ErrBackpressure
)
