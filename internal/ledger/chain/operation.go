package chain

import (
	"errors"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// FindSigningKey returns the key that must sign operation in the given epoch. It
// is zero for a committee change, which carries governance signatures instead.
// found is false if no key can authorize the operation: the chain has no owner.
func (c *Chain) FindSigningKey(operation *protocol.Operation, epoch *protocol.EpochRecord) (key protocol.PublicKey, found bool) {
	return c.state.findSigningKey(operation, epoch)
}

func (s *State) findSigningKey(operation *protocol.Operation, epoch *protocol.EpochRecord) (protocol.PublicKey, bool) {
	switch operation.Kind {
	case protocol.OperationSetQuota:
		return epoch.RegistrarKey, s.hasOwner()
	case protocol.OperationOpenChain:
		return epoch.RegistrarKey, s.Kind != protocol.ChainAdmin
	case protocol.OperationChangeCommittee:
		return protocol.PublicKey{}, s.Kind == protocol.ChainAdmin
	default:
		return s.Owner, s.hasOwner()
	}
}

// executeRequest applies or declines the operation, if it can execute now.
func (e *executor) executeRequest(request Request) error {
	operation := request.Operation
	key, found := e.state.findSigningKey(operation, e.context.Epoch)
	if e.derivesKeys {
		request.Key = key
	}
	if !found || request.Key != key {
		return nil
	}
	if isExecutable, err := e.isExecutable(operation); !isExecutable {
		return err
	}
	result, unpaidBytes, err := e.decideOperation(operation)
	if errors.Is(err, ErrQuotaExceeded) || errors.Is(err, ErrAwaitingRefunds) {
		return nil
	} else if err != nil {
		return err
	}
	if result == protocol.ResultApplied {
		e.appendOperationMessages(operation)
	}
	if isAdmitted, err := e.admitInput(operation.EncodedSize()); !isAdmitted {
		return err
	}
	if result == protocol.ResultApplied {
		e.applyOperation(operation)
	}
	e.state.Controls.unpaidBytes = unpaidBytes
	if isIDAfter(operation.ID, e.state.HighestExecutedID) {
		e.state.HighestExecutedID = operation.ID
	}
	e.executedIDs.addKey(operation.ID)
	e.executed, e.results = append(e.executed, request), append(e.results, result)
	return nil
}

// isExecutable reports whether operation is valid for this chain, and its ID is
// within its time window and provably unused.
func (e *executor) isExecutable(operation *protocol.Operation) (bool, error) {
	isValid := operation.Chain == e.previous.id && operation.ValidateForVersion(e.context.Epoch.ProtocolVersion) == nil
	if !isValid || !e.isInTimeWindow(operation.ID) || operation.Change != nil && !e.meetsDeadline(&operation.Change.Record) {
		return false, nil
	}
	if _, isInBlock := e.executedIDs.findKey(operation.ID); isInBlock || e.previous.IsOutcomeDropped(operation.ID) {
		return false, nil
	}
	_, found, err := e.previous.FindOutcome(operation.ID)
	return !found && err == nil, err
}

func (e *executor) isInTimeWindow(id protocol.OperationID) bool {
	ttl, now := e.context.Network.OperationTTL, e.context.Timestamp
	return id.Timestamp().Add(-ttl) <= now && now <= id.Timestamp().Add(ttl)
}

func (e *executor) meetsDeadline(proposed *protocol.EpochRecord) bool {
	return proposed.NotAfter == 0 || e.context.Epoch.HasVersion(protocol.Version3) && proposed.CheckDeadline(e.context.Timestamp) == nil
}

// decideOperation returns the result of a valid operation and the chain's usage after it, without applying it.
func (e *executor) decideOperation(operation *protocol.Operation) (result protocol.Result, unpaidBytes hourlyUsage, err error) {
	result = e.evaluateOperation(operation)
	if !e.context.Epoch.HasVersion(protocol.Version2) {
		return result, hourlyUsage{}, nil
	}
	if result, err = e.applyQuotaRules(operation, result); err == nil {
		unpaidBytes, err = e.meterUnpaidBytes(operation, result)
	}
	return result, unpaidBytes, err
}

// canReopen lets the registrar replace an owner key that only protocol version 1 accepted.
func (e *executor) canReopen(operation *protocol.Operation) bool {
	return e.context.Epoch.HasVersion(protocol.Version2) && operation.ChainKind == e.state.Kind && e.state.Owner.Validate() != nil
}

// evaluateOperation returns the result of a valid operation, apart from the quotas.
func (e *executor) evaluateOperation(operation *protocol.Operation) protocol.Result {
	switch kind := operation.Kind; {
	case kind == protocol.OperationTransfer && sumLegs(operation.Legs) > e.state.Balance:
		return protocol.ResultInsufficientFunds
	case kind == protocol.OperationOpenChain && e.state.Kind != protocol.ChainPlaceholder && !e.canReopen(operation):
		return protocol.ResultAlreadyOpen
	case kind == protocol.OperationApproveSubscriber &&
		!slices.Contains(insertSubscriber(e.state.Controls.ApprovedSubscribers, operation.Target), operation.Target):
		return protocol.ResultQuotaExceeded
	case kind == protocol.OperationChangeCommittee &&
		(e.context.Epoch.Epoch != e.state.Epoch || operation.Change.Record.Epoch != e.state.Epoch+1):
		// Only the committee of the latest epoch may certify its successor.
		return protocol.ResultEpochMismatch
	}
	return protocol.ResultApplied
}

// sumLegs cannot overflow: Operation.Validate rejects such a transfer.
func sumLegs(legs []protocol.Leg) (total protocol.Amount) {
	for i := range legs {
		total += legs[i].Amount
	}
	return total
}

func (e *executor) appendOperationMessages(operation *protocol.Operation) {
	message := protocol.Message{OperationID: operation.ID, Payer: operation.Chain}
	switch operation.Kind {
	case protocol.OperationTransfer:
		message.Kind = protocol.MessageCredit
		for i := range operation.Legs {
			credit, leg := message, &operation.Legs[i]
			credit.Recipient, credit.Leg, credit.Amount, credit.Data = leg.FirstHop(), uint16(i), leg.Amount, leg.Reference
			if leg.HasVia {
				credit.HasFinalRecipient, credit.FinalRecipient = true, leg.Recipient
			}
			e.outgoing = append(e.outgoing, credit)
		}
	case protocol.OperationPublish:
		message.Data = operation.Value
		e.appendEvents(message)
	case protocol.OperationSubscribe:
		message.Kind, message.Recipient = protocol.MessageSubscribe, operation.Target
		e.outgoing = append(e.outgoing, message)
	case protocol.OperationUnsubscribe:
		message.Kind, message.Recipient = protocol.MessageUnsubscribe, operation.Target
		e.outgoing = append(e.outgoing, message)
	default:
	}
}

func (e *executor) applyOperation(operation *protocol.Operation) {
	if e.context.Epoch.HasVersion(protocol.Version2) {
		e.chargeOperation(operation)
	}
	controls := &e.state.Controls
	switch operation.Kind {
	case protocol.OperationSetQuota:
		controls.Quota = operation.Quota.FillFrom(controls.Quota)
	case protocol.OperationSetSubscriptionPolicy:
		controls.subscriptionPolicy = operation.Policy
	case protocol.OperationApproveSubscriber:
		controls.ApprovedSubscribers = insertSubscriber(controls.ApprovedSubscribers, operation.Target)
	case protocol.OperationRemoveSubscriber:
		controls.ApprovedSubscribers = removeSubscriber(controls.ApprovedSubscribers, operation.Target)
		e.state.Subscribers = removeSubscriber(e.state.Subscribers, operation.Target)
	case protocol.OperationTransfer:
		e.state.Balance -= sumLegs(operation.Legs)
	case protocol.OperationSetRecord:
		key := ComputeRecordKey(operation.Key)
		e.buffer = AppendRecord(e.buffer[:0], operation.Key, operation.Value)
		e.recordEdits.Set(key[:], e.buffer)
	case protocol.OperationDeleteRecord:
		key := ComputeRecordKey(operation.Key)
		e.recordEdits.Delete(key[:])
	case protocol.OperationChangeOwner:
		e.state.Owner = operation.Owner
	case protocol.OperationOpenChain:
		e.state.Owner, e.state.Kind = operation.Owner, operation.ChainKind
	case protocol.OperationChangeCommittee:
		e.state.Epoch = operation.Change.Record.Epoch
	default:
	}
}
