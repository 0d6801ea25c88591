package account

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

var (
	// ErrNotExecutable reports an operation that cannot be in the block, even as declined. The other errors wrap it.
	ErrNotExecutable = errors.New("operation cannot execute")
	// ErrNotOpen reports an operation of a chain that does not exist, or whose kind lacks that operation.
	ErrNotOpen = fmt.Errorf("%w: the chain is not open", ErrNotExecutable)
	// ErrNoController reports a control in an epoch without a controller.
	ErrNoController = fmt.Errorf("%w: the network has no controller key, which governance sets with a committee change", ErrNotExecutable)
)

// Decision is what an operation does to the Draft that made it.
type Decision struct {
	// Subscribers are the recipients of a published event.
	Subscribers []protocol.ChainID
	// Payout, RecoveryTime and FirstID are those of the v4.Executed.
	Payout       []protocol.Leg
	RecoveryTime protocol.Timestamp
	FirstID      protocol.OperationID
	// Key must have signed the operation. It is zero for a committee change, which has governance signatures.
	Key    protocol.PublicKey
	Result protocol.Result

	unpaidBytes v4.HourlyUsage
	// records is the map after an operation on a record.
	records merkle.Map
}

// NewExecuted returns the entry of operation in its block.
func (d *Decision) NewExecuted(operation *protocol.Operation) v4.Executed {
	return v4.Executed{
		Operation: *operation, Result: d.Result, Subscribers: d.Subscribers, Payout: d.Payout, RecoveryTime: d.RecoveryTime, FirstID: d.FirstID,
	}
}

// Matches reports whether executed states what d says.
func (d *Decision) Matches(executed *v4.Executed) bool {
	return executed.Result == d.Result && executed.RecoveryTime == d.RecoveryTime && executed.FirstID == d.FirstID &&
		slices.Equal(executed.Subscribers, d.Subscribers) && slices.EqualFunc(executed.Payout, d.Payout, areLegsEqual)
}

func areLegsEqual(a, b protocol.Leg) bool {
	return a.Recipient == b.Recipient && a.Amount == b.Amount && a.HasVia == b.HasVia && a.Via == b.Via && bytes.Equal(a.Reference, b.Reference)
}

func isSignedByRegistrar(kind protocol.OperationKind) bool {
	return kind == protocol.OperationOpenChain || kind == protocol.OperationSetQuota
}

// FindSigningKey returns the key that must sign operation. The error is ErrNotOpen, ErrNoController or ErrHoldNotOpen.
func (d *Draft) FindSigningKey(context *Context, operation *protocol.Operation) (key protocol.PublicKey, err error) {
	switch kind := operation.Kind; {
	case kind == protocol.OperationChangeCommittee && d.Kind == protocol.ChainAdmin:
		return key, nil
	case kind == protocol.OperationChangeCommittee || !d.hasOwner() && (d.IsOpen() || kind != protocol.OperationOpenChain):
		return key, ErrNotOpen
	case isSignedByRegistrar(kind):
		return context.Epoch.RegistrarKey, nil
	case kind.IsSignedByController():
		// The zero key has small order, so anyone could sign for it.
		if context.Epoch.ControllerKey.IsZero() && context.Certified == nil {
			return key, ErrNoController
		}
		return context.Epoch.ControllerKey, nil
	case kind.IsSignedByResolver():
		if hold := d.findHold(context.Source, operation); hold != nil {
			return hold.Resolver, nil
		}
		return key, ErrHoldNotOpen
	}
	return d.Owner, nil
}

// IsNewID reports whether id exceeds every ID that the chain has executed, so that no outcome can have it.
func (d *Draft) IsNewID(id protocol.OperationID) bool {
	return bytes.Compare(id[:], d.HighestID[:]) > 0
}

// DecideOperation sets decision to what operation, which is one of this chain, would do. An error
// that does not wrap ErrNotExecutable means that a local record page is unreadable.
func (d *Draft) DecideOperation(context *Context, operation *protocol.Operation, decision *Decision) (err error) {
	if err := checkOperation(context, operation); err != nil {
		return fmt.Errorf("%w: %w", ErrNotExecutable, err)
	}
	key, err := d.FindSigningKey(context, operation)
	if err != nil {
		return fmt.Errorf("no key can sign a %s of chain %d: %w", operation.Kind, d.Chain, err)
	}
	*decision = Decision{Key: key}
	d.evaluateOperation(context, operation, decision)
	isOfRecord := operation.Kind == protocol.OperationSetRecord || operation.Kind == protocol.OperationDeleteRecord
	if isOfRecord && decision.Result == protocol.ResultApplied {
		if err := d.decideRecord(context, operation, decision); err != nil {
			return fmt.Errorf("read the records of chain %d: %w", d.Chain, err)
		}
	}
	decision.unpaidBytes, err = d.meterUnpaidBytes(context, operation, decision.Result)
	return err
}

func checkPartitionCount(context *Context, operation *protocol.Operation) error {
	if operation.Kind != protocol.OperationChangeCommittee || operation.Change == nil {
		return nil
	}
	if count := operation.Change.Record.PartitionCount; count != 0 && count != context.Network.PartitionCount {
		return fmt.Errorf("partition count is %d, expected %d", count, context.Network.PartitionCount)
	}
	return nil
}

// validateOperation leaves the full check of a resolver key to admission, because it would take ten times
// as long as the rest of the hold. The fields exclude a key for which anyone can sign, and any other invalid one signs nothing.
func validateOperation(operation *protocol.Operation) error {
	if operation.Kind == protocol.OperationCreateHold {
		return operation.ValidateFields()
	}
	return operation.ValidateForVersion(protocol.Version4)
}

// checkOperation applies the rules that need no state.
func checkOperation(context *Context, operation *protocol.Operation) error {
	if err := checkPartitionCount(context, operation); err != nil {
		return err
	}
	if err := validateOperation(operation); err != nil {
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

// evaluateOperation completes decision for a valid operation that has a signing key, apart from the records. A repeat
// precedes every other result, so that it finds the first payment also after a freeze, or once the money is spent.
func (d *Draft) evaluateOperation(context *Context, operation *protocol.Operation, decision *Decision) {
	keyResult := protocol.ResultApplied
	if operation.Idempotency != nil {
		if keyResult, decision.FirstID = d.checkKey(context, operation); keyResult.NamesFirstOperation() {
			decision.Result = keyResult
			return
		}
	}
	if decision.Result = d.checkStatus(operation.Kind); decision.Result == protocol.ResultApplied {
		decision.Result = d.evaluateKind(context, operation, decision)
	}
	if decision.Result == protocol.ResultApplied {
		decision.Result = keyResult
	}
}

// checkKey is idempotency.Checker.CheckKey with the chain's quota.
func (d *Draft) checkKey(context *Context, operation *protocol.Operation) (protocol.Result, protocol.OperationID) {
	switch certified := context.Certified; {
	case certified == nil:
		return context.Keys.CheckKey(operation, d.GetDetails(context.Source).Quota.FillDefaults().LiveKeys)
	case certified.Result.NamesFirstOperation() || certified.Result == protocol.ResultQuotaExceeded:
		return certified.Result, certified.FirstID
	}
	return protocol.ResultApplied, protocol.OperationID{}
}

// evaluateKind returns the result that the operation's own rule gives, and sets in decision what an applied one adds to its block.
func (d *Draft) evaluateKind(context *Context, operation *protocol.Operation, decision *Decision) protocol.Result {
	switch operation.Kind {
	case protocol.OperationTransfer:
		if !d.canSpend(context.Source, operation.Legs) {
			return protocol.ResultInsufficientFunds
		}
	case protocol.OperationCreateHold:
		return d.evaluateNewHold(context, operation)
	case protocol.OperationCaptureHold:
		if decision.Payout = d.ListPayout(context.Source, operation); decision.Payout == nil {
			return protocol.ResultHoldExceeded
		}
	case protocol.OperationCloseChain:
		decision.Payout = d.ListPayout(context.Source, operation)
	case protocol.OperationRecoverOwner:
		decision.RecoveryTime = context.computeRecoveryTime()
	case protocol.OperationCancelRecovery:
		if d.GetDetails(context.Source).RecoveryTime == 0 {
			return protocol.ResultNoRecovery
		}
	case protocol.OperationPublish:
		decision.Subscribers = d.GetDetails(context.Source).Subscribers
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

// ApplyOperation applies an operation with the decision that DecideOperation has just made.
func (d *Draft) ApplyOperation(context *Context, operation *protocol.Operation, decision *Decision) {
	d.UnpaidBytes = decision.unpaidBytes
	if d.IsNewID(operation.ID) {
		d.HighestID = operation.ID
	}
	if decision.Result != protocol.ResultApplied {
		return
	}
	if operation.Idempotency != nil && context.Certified == nil {
		context.Keys.UseKey(operation)
	}
	switch operation.Kind {
	case protocol.OperationTransfer:
		d.Balance -= protocol.SumLegs(operation.Legs)
	case protocol.OperationCaptureHold, protocol.OperationVoidHold:
		d.Balance -= protocol.SumLegs(decision.Payout)
		d.removeHold(context.Source, operation.Hold.ID)
	case protocol.OperationCreateHold:
		d.addHold(context.Source, v4.NewHold(operation))
	case protocol.OperationFreeze:
		d.Status = v4.StatusFrozen
	case protocol.OperationUnfreeze:
		d.Status = v4.StatusActive
	case protocol.OperationCloseChain:
		d.closeChain(context.Source)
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
	case protocol.OperationRecoverOwner:
		d.RecoveryTime, d.RecoveredOwner = decision.RecoveryTime, operation.Owner
	case protocol.OperationCancelRecovery:
		d.clearRecovery()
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
