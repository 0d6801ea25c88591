package chain

import (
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
	result := e.evaluateOperation(operation)
	if result == protocol.ResultApplied {
		e.appendOperationMessages(operation)
	}
	if isAdmitted, err := e.admitInput(operation.EncodedSize()); !isAdmitted {
		return err
	}
	if result == protocol.ResultApplied {
		e.applyOperation(operation)
	}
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
	if !isValid || !e.isInTimeWindow(operation.ID) {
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

// evaluateOperation returns the result of a valid operation, without applying it.
func (e *executor) evaluateOperation(operation *protocol.Operation) protocol.Result {
	switch kind := operation.Kind; {
	case kind == protocol.OperationTransfer && sumLegs(operation.Legs) > e.state.Balance:
		return protocol.ResultInsufficientFunds
	case kind == protocol.OperationOpenChain && e.state.Kind != protocol.ChainPlaceholder:
		return protocol.ResultAlreadyOpen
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
	switch operation.Kind {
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
