package protocol

// This file holds what the readers of history need of the account rules of Version4.

// Effects holds what an operation has done that neither its fields nor its Result determine.
type Effects struct {
	// Payout holds the legs that a capture or a closure has paid.
	Payout []Leg
	// RecoveryTime is when an applied recovery takes effect.
	RecoveryTime Timestamp
	// FirstID, if the Result names one, is the ID of the operation that has used the idempotency key.
	FirstID OperationID
}

// HasPayout reports whether the state, and not the operation, determines the legs that k pays.
func (k OperationKind) HasPayout() bool { return k == OperationCaptureHold || k == OperationCloseChain }

// CanPay reports whether k can send credits.
func (k OperationKind) CanPay() bool { return k == OperationTransfer || k.HasPayout() }

// GetEffects returns the zero Effects if e has none.
func (e *ExecutedOperation) GetEffects() Effects {
	if e.Effects == nil {
		return Effects{}
	}
	return *e.Effects
}

// GetLegs returns the legs that the operation has paid, or that a declined transfer has not.
func (e *ExecutedOperation) GetLegs() []Leg {
	if e.Operation.Kind == OperationTransfer {
		return e.Operation.Legs
	}
	return e.GetEffects().Payout
}

// EventKind says what an Event was. Indexes of history store its values.
type EventKind uint8

// The kinds of Event.
const (
	EventFrozen EventKind = iota + 1
	EventUnfrozen
	EventRecoveryStarted
	EventRecoveryCancelled
	EventClosed
	EventHoldCreated
	EventHoldCaptured
	EventHoldVoided
	EventRepeated
)

var appliedEventKinds = [...]EventKind{
	OperationFreeze: EventFrozen, OperationUnfreeze: EventUnfrozen,
	OperationRecoverOwner: EventRecoveryStarted, OperationCancelRecovery: EventRecoveryCancelled, OperationCloseChain: EventClosed,
	OperationCreateHold: EventHoldCreated, OperationCaptureHold: EventHoldCaptured, OperationVoidHold: EventHoldVoided,
}

// Event is something other than a change of its balance that a statement can show of an account.
type Event struct {
	// Kind is 0 if there is no event.
	Kind EventKind
	// RelatedID is that of the hold that was captured or voided, or of the operation that was repeated. Otherwise it is zero.
	RelatedID OperationID
}

// IterateEvents yields the events of e, each with a credit that is never sent. That has the chain, the operation's
// ID and, for each leg of a new hold, its fields. For a closure, its recipient is that of the sweep.
func (e *ExecutedOperation) IterateEvents(yield func(Event, Message) bool) {
	operation := &e.Operation
	var event Event
	switch {
	case e.Result == ResultRepeated:
		event = Event{EventRepeated, e.GetEffects().FirstID}
	case e.Result != ResultApplied || int(operation.Kind) >= len(appliedEventKinds) || appliedEventKinds[operation.Kind] == 0:
		return
	case operation.Kind.IsSignedByResolver():
		event = Event{appliedEventKinds[operation.Kind], operation.Hold.ID}
	default:
		event.Kind = appliedEventKinds[operation.Kind]
	}
	message := Message{Kind: MessageCredit, Sender: operation.Chain, Payer: operation.Chain, Recipient: operation.Target, OperationID: operation.ID}
	if event.Kind != EventHoldCreated {
		yield(event, message)
		return
	}
	for index, leg := range operation.Legs {
		message.Leg, message.Recipient = uint16(index), leg.Recipient
		message.Amount, message.Data = leg.Amount, leg.Reference
		if !yield(event, message) {
			return
		}
	}
}
