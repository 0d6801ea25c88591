package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// This file holds the fields that Version4 adds to an Operation.

// prefixIdempotency precedes an Idempotency, which precedes the kind. No kind has this value.
const prefixIdempotency = 0x80

// Idempotency makes a later operation of the same chain with the same Key return the first, whatever its ID.
type Idempotency struct {
	Key []byte
	// Lifetime is the time for which the key stays in use after its operation was applied.
	Lifetime time.Duration
}

func (i *Idempotency) appendTo(buffer []byte) []byte {
	return codec.AppendInt64(codec.AppendBytes(buffer, i.Key), i.Lifetime)
}

func readIdempotency(reader *codec.Reader) *Idempotency {
	return &Idempotency{Key: reader.ReadBytes(MaxIdempotencyKeyBytes), Lifetime: time.Duration(reader.ReadInt64())}
}

func (i *Idempotency) validate(kind OperationKind) error {
	if kind != OperationTransfer && kind != OperationCreateHold {
		return fmt.Errorf("a %s operation cannot have an idempotency key", kind)
	}
	if i.Lifetime < time.Millisecond || i.Lifetime > MaxIdempotencyLifetime {
		return fmt.Errorf("idempotency key lifetime is %s, expected 1ms to %s", i.Lifetime, MaxIdempotencyLifetime)
	}
	return checkLength("idempotency key", len(i.Key), 1, MaxIdempotencyKeyBytes)
}

// HoldTerms holds the fields that only the operations on a hold have.
type HoldTerms struct {
	// Deadline is the latest timestamp of a batch that can capture a new hold.
	Deadline Timestamp
	// ID is that of the operation which created the hold that is captured or voided.
	ID OperationID
	// Amounts holds the captured amount of each leg. If it is empty, every leg is captured in full.
	Amounts []Amount
}

func (o *Operation) appendHoldFields(buffer []byte) []byte {
	if o.Kind == OperationCreateHold {
		return append(codec.AppendInt64(AppendLegs(buffer, o.Legs), o.Hold.Deadline), o.Owner[:]...)
	}
	buffer = append(buffer, o.Hold.ID[:]...)
	if o.Kind == OperationCaptureHold {
		return codec.AppendUvarints(buffer, o.Hold.Amounts)
	}
	return buffer
}

func (o *Operation) decodeHoldFields(reader *codec.Reader, legs *codec.Arena[Leg]) {
	o.Hold = new(HoldTerms)
	if o.Kind == OperationCreateHold {
		o.Legs = ReadLegs(reader, legs)
		o.Hold.Deadline = Timestamp(reader.ReadInt64())
		reader.ReadFixed(o.Owner[:])
		return
	}
	reader.ReadFixed(o.Hold.ID[:])
	if o.Kind == OperationCaptureHold {
		o.Hold.Amounts = codec.ReadUvarints[Amount](reader, MaxHoldLegs)
	}
}

func (o *Operation) validateHoldFields() error {
	switch {
	case o.Hold == nil:
		return fmt.Errorf("the hold of a %s operation is missing", o.Kind)
	case max(len(o.Legs), len(o.Hold.Amounts)) > MaxHoldLegs:
		return fmt.Errorf("hold has %d legs, expected at most %d", max(len(o.Legs), len(o.Hold.Amounts)), MaxHoldLegs)
	case o.Kind != OperationCreateHold && !o.Hold.ID.IsValid():
		return fmt.Errorf("hold ID %s is not a UUIDv7", o.Hold.ID)
	case o.Kind != OperationCreateHold:
		return nil
	case o.Hold.Deadline <= o.ID.Timestamp():
		return fmt.Errorf("hold deadline is %s, expected a time after %s", o.Hold.Deadline.Time(), o.ID.Timestamp().Time())
	case o.Owner.IsZero():
		return errors.New("the key that captures or voids the hold is missing")
	}
	return validateLegs(o.Legs)
}

// measureAccountFields returns an upper bound on the encoded size of o.Idempotency and o.Hold.
func (o *Operation) measureAccountFields() (size int) {
	if o.Idempotency != nil {
		size += len(o.Idempotency.Key) + 2*binary.MaxVarintLen64
	}
	if o.Hold != nil {
		size += len(o.Hold.ID) + (1+len(o.Hold.Amounts))*binary.MaxVarintLen64
	}
	return size
}
