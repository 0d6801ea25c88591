package client

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// This file builds the operations of the account rules, which need protocol version 4. See docs/using/accounts.md.

// Idempotency is optional in a transfer or a new hold. It makes a later operation of the chain with
// the same key and legs return the first one, whatever its ID. See Result.FirstID.
type Idempotency = protocol.Idempotency

const (
	// DefaultIdempotencyLifetime is short enough for 1,800 keyed payments per second in each partition.
	DefaultIdempotencyLifetime = time.Hour
	// MaxIdempotencyLifetime is the longest time for which a key stays in use. A partition has room for 75 such keys per second.
	MaxIdempotencyLifetime = protocol.MaxIdempotencyLifetime
)

var (
	// ErrHoldNotOpen is the errors.Is target for a capture or void of a hold that has been captured or voided, or has expired.
	ErrHoldNotOpen = newSentinel(cairnv1.ErrorReason_ERROR_REASON_HOLD_NOT_OPEN)
	// ErrUnknownHold is the errors.Is target for a capture or void of a hold that has not been created, but still can be.
	ErrUnknownHold = newSentinel(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_HOLD)
)

// NewIdempotency returns a value for Operation.Idempotency that keeps key in use for DefaultIdempotencyLifetime.
// A repeat after that time pays again, so raise Lifetime if retries can take longer.
func NewIdempotency(key string) *Idempotency {
	return &Idempotency{Key: []byte(key), Lifetime: DefaultIdempotencyLifetime}
}

// NewFreeze returns an operation, for the controller to sign, after which chain declines its owner's operations and captures.
func NewFreeze(chain ChainID) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationFreeze}
}

// NewUnfreeze returns an operation, for the controller to sign, that ends a freeze.
func NewUnfreeze(chain ChainID) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationUnfreeze}
}

// NewRecoverOwner returns an operation, for the controller to sign, that makes owner the key of chain after the epoch's recovery delay.
func NewRecoverOwner(chain ChainID, owner PublicKey) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationRecoverOwner, Owner: owner}
}

// NewCancelRecovery returns an operation, for the present owner to sign, that ends the pending recovery of chain.
func NewCancelRecovery(chain ChainID) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationCancelRecovery}
}

// NewCloseChain returns an operation, for the controller to sign, that closes chain for good, ends its
// holds and pays its balance to sweepTo. On a closed chain, it pays what refunds have returned since.
func NewCloseChain(chain, sweepTo ChainID) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationCloseChain, Target: sweepTo}
}

// NewHold returns an operation, for the owner of payer to sign, that reserves legs until deadline. Only resolver can capture
// or void the hold. Its ID is that of the operation or, after a repeat, Result.FirstID. The legs are as in NewTransfer.
func NewHold(payer ChainID, resolver PublicKey, deadline time.Time, legs ...Leg) *Operation {
	operation := NewTransfer(payer, legs...)
	operation.Kind, operation.Owner = protocol.OperationCreateHold, resolver
	operation.Hold = &protocol.HoldTerms{Deadline: protocol.NewTimestamp(deadline)}
	return operation
}

// NewCapture returns an operation, for the resolver to sign, that pays one of amounts for each
// leg of hold and releases the rest. Without amounts, it pays every leg in full.
func NewCapture(payer ChainID, hold OperationID, amounts ...Amount) *Operation {
	return &Operation{Chain: payer, ID: NewOperationID(), Kind: protocol.OperationCaptureHold, Hold: &protocol.HoldTerms{ID: hold, Amounts: amounts}}
}

// NewVoid returns an operation, for the resolver to sign, that releases hold.
func NewVoid(payer ChainID, hold OperationID) *Operation {
	return &Operation{Chain: payer, ID: NewOperationID(), Kind: protocol.OperationVoidHold, Hold: &protocol.HoldTerms{ID: hold}}
}
