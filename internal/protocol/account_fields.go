package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// This file holds the fields that Version4 adds to an Operation.

// Values of the byte that follows an operation's ID, beside those of OperationKind.
const (
	// prefixIdempotency precedes an Idempotency, which precedes the kind.
	prefixIdempotency = 0x80
	// kindSetVersion4Quota replaces OperationSetQuota if the quota sets a limit of Version4.
	kindSetVersion4Quota = 0x40 | byte(OperationSetQuota)
)

// GetFirstVersion returns the first protocol version that has the kind and the fields of o.
func (o *Operation) GetFirstVersion() uint32 {
	if o.Idempotency != nil || o.setsVersion4Quota() {
		return Version4
	}
	return o.Kind.GetFirstVersion()
}

func (o *Operation) setsVersion4Quota() bool {
	return o.Kind == OperationSetQuota && o.Quota != nil && (o.Quota.LiveKeys != 0 || o.Quota.HoldBytes != 0)
}

// IsSignedByController reports whether k needs the signature of EpochExtension.ControllerKey.
func (k OperationKind) IsSignedByController() bool {
	return k == OperationFreeze || k == OperationUnfreeze || k == OperationRecoverOwner || k == OperationCloseChain
}

// IsSignedByResolver reports whether k needs the signature of the key that its hold names.
func (k OperationKind) IsSignedByResolver() bool {
	return k == OperationCaptureHold || k == OperationVoidHold
}

// SumLegs returns the total amount of valid legs, which cannot overflow.
func SumLegs(legs []Leg) (total Amount) {
	for index := range legs {
		total += legs[index].Amount
	}
	return total
}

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
	case o.Kind == OperationCaptureHold && len(o.Hold.Amounts) > 0 && slices.Max(o.Hold.Amounts) == 0:
		return errors.New("every captured amount is 0; void the hold instead")
	case o.Kind != OperationCreateHold:
		return nil
	case o.Hold.Deadline <= o.ID.Timestamp() || o.Hold.Deadline > o.ID.Timestamp().Add(MaxHoldLifetime):
		return fmt.Errorf("hold deadline is %s, expected a time within %d days after %s",
			o.Hold.Deadline.Time(), MaxHoldLifetime/(24*time.Hour), o.ID.Timestamp().Time())
	case o.Owner.IsZero():
		return errors.New("the key that captures or voids the hold is missing")
	case o.Owner.hasSmallOrder():
		return fmt.Errorf("resolver %w", o.Owner.Validate())
	}
	return validateLegs(o.Legs)
}

// measureAccountFields returns an upper bound on the encoded size of the fields that Version4 adds.
func (o *Operation) measureAccountFields() (size int) {
	if o.Idempotency != nil {
		size += len(o.Idempotency.Key) + 2*binary.MaxVarintLen64
	}
	if o.setsVersion4Quota() {
		size += 2 * binary.MaxVarintLen64
	}
	if o.Hold != nil {
		size += len(o.Hold.ID) + (1+len(o.Hold.Amounts))*binary.MaxVarintLen64
	}
	return size
}
