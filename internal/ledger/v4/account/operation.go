package account

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ErrNotExecutable reports an operation that cannot be in the block, even as declined.
var ErrNotExecutable = errors.New("operation cannot execute")

// Decision is what an operation does to the Draft that made it.
type Decision struct {
	// Subscribers are the recipients of a published event.
	Subscribers []protocol.ChainID
	// Key must have signed the operation. It is zero for a committee change, which has governance signatures.
	Key    protocol.PublicKey
	Result protocol.Result

	unpaidBytes v4.HourlyUsage
	// records is the map after an operation on a record.
	records merkle.Map
}

// FindSigningKey returns the key that must sign operation. It returns false if no key can authorize it.
func (d *Draft) FindSigningKey(epoch *protocol.EpochRecord, operation *protocol.Operation) (protocol.PublicKey, bool) {
	switch operation.Kind {
	case protocol.OperationSetQuota:
		return epoch.RegistrarKey, d.hasOwner()
	case protocol.OperationOpenChain:
		return epoch.RegistrarKey, d.Kind != protocol.ChainAdmin
	case protocol.OperationChangeCommittee:
		return protocol.PublicKey{}, d.Kind == protocol.ChainAdmin
	default:
		return d.Owner, d.hasOwner()
	}
}

// IsNewID reports whether id exceeds every ID that the chain has executed, so that no outcome can have it.
func (d *Draft) IsNewID(id protocol.OperationID) bool {
	return bytes.Compare(id[:], d.HighestID[:]) > 0
}

// DecideOperation sets decision to what operation, which is one of this chain, would do. An error
// that does not wrap ErrNotExecutable means that a local record page is unreadable.
func (d *Draft) DecideOperation(context *Context, operation *protocol.Operation, decision *Decision) (err error) {
	key, found := d.FindSigningKey(context.Epoch, operation)
	if !found {
		return fmt.Errorf("%w: no key can sign a %s of chain %d", ErrNotExecutable, operation.Kind, d.Chain)
	}
	if err := checkOperation(context, operation); err != nil {
		return fmt.Errorf("%w: %w", ErrNotExecutable, err)
	}
	*decision = Decision{Key: key, Result: d.evaluateOperation(context, operation)}
	switch operation.Kind {
	case protocol.OperationPublish:
		decision.Subscribers = d.GetDetails(context.Source).Subscribers
	case protocol.OperationSetRecord, protocol.OperationDeleteRecord:
		if err := d.decideRecord(context, operation, decision); err != nil {
			return fmt.Errorf("read the records of chain %d: %w", d.Chain, err)
		}
	default:
	}
	decision.unpaidBytes, err = d.meterUnpaidBytes(context, operation, decision.Result)
	return err
}

// checkSupported refuses what the formats permit and no rule implements yet.
func checkSupported(context *Context, operation *protocol.Operation) error {
	if operation.Kind.GetFirstVersion() == protocol.Version4 || operation.Idempotency != nil {
		return errors.New("controls, holds and idempotency keys are reserved")
	}
	if operation.Kind != protocol.OperationChangeCommittee || operation.Change == nil {
		return nil
	}
	if count := operation.Change.Record.PartitionCount; count != 0 && count != context.Network.PartitionCount {
		return fmt.Errorf("partition count is %d, expected %d", count, context.Network.PartitionCount)
	}
	return nil
}

// checkOperation applies the rules that need no state.
func checkOperation(context *Context, operation *protocol.Operation) error {
	if err := checkSupported(context, operation); err != nil {
		return err
	}
	if err := operation.ValidateForVersion(protocol.Version4); err != nil {
		return err
	}
	lifetime, created := context.Network.OperationTTL, operation.ID.Timestamp()
	if context.Timestamp < created.Add(-lifetime) || context.Timestamp > created.Add(lifetime) {
		return fmt.Errorf("ID %s is of %s, expected within %s of %s", operation.ID, created.Time(), lifetime, context.Timestamp.Time())
	}
	if operation.Kind != protocol.OperationChangeCommittee {
		return nil
	}
	return operation.Change.Record.CheckDeadline(context.Timestamp)
}

// evaluateOperation returns the result of a valid operation, apart from the record quota.
func (d *Draft) evaluateOperation(context *Context, operation *protocol.Operation) protocol.Result {
	switch operation.Kind {
	case protocol.OperationTransfer:
		if sumLegs(operation.Legs) > d.Balance {
			return protocol.ResultInsufficientFunds
		}
	case protocol.OperationOpenChain:
		// The registrar can replace an owner key that only protocol version 1 accepted.
		if d.IsOpen() && (operation.ChainKind != d.Kind || d.Owner.Validate() == nil) {
			return protocol.ResultAlreadyOpen
		}
	case protocol.OperationApproveSubscriber:
		if !hasRoomFor(d.GetDetails(context.Source).ApprovedSubscribers, operation.Target) {
			return protocol.ResultQuotaExceeded
		}
	case protocol.OperationChangeCommittee:
		// Only the committee of the latest epoch may certify its successor.
		if latest := d.GetDetails(context.Source).Epoch; context.Epoch.Epoch != latest || operation.Change.Record.Epoch != latest+1 {
			return protocol.ResultEpochMismatch
		}
	default:
	}
	return protocol.ResultApplied
}

// sumLegs cannot overflow, because validation rejects such legs.
func sumLegs(legs []protocol.Leg) (total protocol.Amount) {
	for index := range legs {
		total += legs[index].Amount
	}
	return total
}

// ApplyOperation applies an operation with the decision that DecideOperation has just made.
func (d *Draft) ApplyOperation(context *Context, operation *protocol.Operation, decision *Decision) {
	d.UnpaidBytes = decision.unpaidBytes
	if d.IsNewID(operation.ID) {
		d.HighestID = operation.ID
	}
	if decision.Result != protocol.ResultApplied {
		return
	}
	switch operation.Kind {
	case protocol.OperationTransfer:
		d.Balance -= sumLegs(operation.Legs)
	case protocol.OperationChangeOwner:
		d.Owner = operation.Owner
	case protocol.OperationOpenChain:
		d.Owner, d.Kind = operation.Owner, operation.ChainKind
	case protocol.OperationPublish, protocol.OperationSubscribe, protocol.OperationUnsubscribe:
	default:
		d.editDetails(context.Source).applyOperation(operation, decision)
	}
}

func (d *Details) applyOperation(operation *protocol.Operation, decision *Decision) {
	switch operation.Kind {
	case protocol.OperationSetRecord, protocol.OperationDeleteRecord:
		d.RecordMap = decision.records
	case protocol.OperationSetQuota:
		d.Quota = operation.Quota.FillFrom(d.Quota)
	case protocol.OperationSetSubscriptionPolicy:
		d.Policy = operation.Policy
	case protocol.OperationApproveSubscriber:
		d.ApprovedSubscribers = insertChain(d.ApprovedSubscribers, operation.Target)
	case protocol.OperationRemoveSubscriber:
		d.ApprovedSubscribers = removeChain(d.ApprovedSubscribers, operation.Target)
		d.Subscribers = removeChain(d.Subscribers, operation.Target)
	case protocol.OperationChangeCommittee:
		d.Epoch = operation.Change.Record.Epoch
	default:
		panic(fmt.Sprintf("account: no rule applies a %s operation", operation.Kind))
	}
}
