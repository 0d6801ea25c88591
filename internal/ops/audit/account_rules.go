package audit

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// This file models the controls and the holds of docs/internals/account-rules.md.

// controlModel is what the latest epoch record that the replay has seen permits the controller.
type controlModel struct {
	epoch         protocol.Epoch
	hasController bool
	recoveryDelay time.Duration
}

func newControlModel(record *protocol.EpochRecord) controlModel {
	return controlModel{record.Epoch, !record.ControllerKey.IsZero(), cmp.Or(record.RecoveryDelay, protocol.DefaultRecoveryDelay)}
}

// The kinds of operation that the controller signs, and those that a frozen or a closed chain still executes.
var (
	controllerKinds = []protocol.OperationKind{
		protocol.OperationFreeze, protocol.OperationUnfreeze, protocol.OperationRecoverOwner, protocol.OperationCloseChain,
	}
	kindsWhileClosed = []protocol.OperationKind{protocol.OperationOpenChain, protocol.OperationSetQuota, protocol.OperationCloseChain}
	kindsWhileFrozen = slices.Concat(kindsWhileClosed, controllerKinds, []protocol.OperationKind{protocol.OperationVoidHold})
)

// advanceTime applies, before the operations of a block at time now, the deadlines and the recovery that have passed.
func (a *accountModel) advanceTime(now protocol.Timestamp) {
	if a == nil || a.extension == nil {
		return
	}
	extension := a.extension
	extension.Holds = slices.DeleteFunc(extension.Holds, func(hold *v4.Hold) bool { return now > hold.Deadline })
	if extension.RecoveryTime != 0 && now >= extension.RecoveryTime {
		a.owner, extension.RecoveryTime = extension.RecoveredOwner, 0
	}
}

// sumHeld returns the money that a has reserved at time now.
func (a *accountModel) sumHeld(now protocol.Timestamp) (held protocol.Amount) {
	for index := 0; a.extension != nil && index < len(a.extension.Holds); index++ {
		if hold := a.extension.Holds[index]; now <= hold.Deadline {
			held += sumAmounts(hold.Legs)
		}
	}
	return held
}

func sumAmounts(legs []protocol.Leg) (total protocol.Amount) {
	for _, leg := range legs {
		total += leg.Amount
	}
	return total
}

// findHold returns the index of the hold that operation captures or voids, or -1.
func (a *accountModel) findHold(operation *protocol.Operation) int {
	return slices.IndexFunc(a.getExtension().Holds, func(hold *v4.Hold) bool { return hold.ID == operation.Hold.ID })
}

func (a *accountModel) hasRoomForHold(legs []protocol.Leg) bool {
	const holdBytes, legBytes = 64, 33
	var size uint64
	for _, hold := range append(slices.Clip(a.getExtension().Holds), &v4.Hold{Legs: legs}) {
		size += holdBytes
		for _, leg := range hold.Legs {
			size += legBytes + uint64(len(leg.Reference))
		}
	}
	return size <= cmp.Or(a.extension.Quota.HoldBytes, protocol.DefaultHoldBytes)
}

// decideSpending returns the result of a transfer or a new hold at time now, apart from its idempotency key.
func (a *accountModel) decideSpending(operation *protocol.Operation, balance protocol.Amount, now protocol.Timestamp) protocol.Result {
	isHold, available := operation.Kind == protocol.OperationCreateHold, balance-a.sumHeld(now)
	if isHold && now > operation.Hold.Deadline {
		return protocol.ResultHoldExpired
	}
	for _, leg := range operation.Legs {
		if leg.Amount > available {
			return protocol.ResultInsufficientFunds
		}
		available -= leg.Amount
	}
	if isHold && !a.hasRoomForHold(operation.Legs) {
		return protocol.ResultQuotaExceeded
	}
	return protocol.ResultApplied
}

func (a *accountModel) addHold(operation *protocol.Operation) {
	hold := &v4.Hold{ID: operation.ID, Deadline: operation.Hold.Deadline, Resolver: operation.Owner}
	for _, leg := range operation.Legs {
		leg.Reference = bytes.Clone(leg.Reference)
		hold.Legs = append(hold.Legs, leg)
	}
	extension := a.getExtension()
	extension.Holds = append(extension.Holds, hold)
	slices.SortFunc(extension.Holds, func(x, y *v4.Hold) int { return bytes.Compare(x.ID[:], y.ID[:]) })
}

// resolveHold applies a capture or a void of an open hold, and returns its result and its payout.
func (a *accountModel) resolveHold(operation *protocol.Operation) (protocol.Result, []protocol.Leg) {
	index, amounts := a.findHold(operation), operation.Hold.Amounts
	var payout []protocol.Leg
	if operation.Kind == protocol.OperationCaptureHold {
		payout = slices.Clone(a.extension.Holds[index].Legs)
	}
	for position, amount := range amounts {
		if len(amounts) != len(payout) || amount > payout[position].Amount {
			return protocol.ResultHoldExceeded, nil
		}
		payout[position].Amount = amount
	}
	a.extension.Holds = slices.Delete(a.extension.Holds, index, index+1)
	return protocol.ResultApplied, slices.DeleteFunc(payout, func(leg protocol.Leg) bool { return leg.Amount == 0 })
}

// executeControl applies an operation of the controller that the status of a permits, and returns its entry in the block.
func (m *version4Model) executeControl(a *accountModel, executed *v4.Executed, balance protocol.Amount) v4.Executed {
	expected := v4.Executed{Result: protocol.ResultApplied}
	switch operation := &executed.Operation; operation.Kind {
	case protocol.OperationFreeze:
		a.status = v4.StatusFrozen
	case protocol.OperationUnfreeze:
		a.status = v4.StatusActive
	case protocol.OperationRecoverOwner:
		expected.RecoveryTime = executed.RecoveryTime
		if m.controls.epoch == m.header.Epoch {
			expected.RecoveryTime = m.header.Timestamp.Add(m.controls.recoveryDelay)
		}
		a.getExtension().RecoveryTime, a.extension.RecoveredOwner = expected.RecoveryTime, operation.Owner
	default:
		a.status = v4.StatusClosed
		a.getExtension().Holds, a.extension.RecoveryTime = nil, 0
		if balance > 0 {
			expected.Payout = []protocol.Leg{{Recipient: operation.Target, Amount: balance}}
		}
	}
	return expected
}

// findMissingSigner says why no key can have signed an operation of the open chain a, or returns "".
func (m *version4Model) findMissingSigner(a *accountModel, operation *protocol.Operation) string {
	switch {
	case slices.Contains(controllerKinds, operation.Kind) && m.controls.epoch == m.header.Epoch && !m.controls.hasController:
		return "the epoch has no controller"
	case operation.Hold != nil && operation.Kind != protocol.OperationCreateHold && a.findHold(operation) < 0:
		return "hold " + operation.Hold.ID.String() + " is not open"
	}
	return ""
}

// executeOnAccount applies executed to the open chain a, which has balance before it. It returns the
// entry that the block must have, without its operation.
func (m *version4Model) executeOnAccount(a *accountModel, executed *v4.Executed, balance protocol.Amount) (expected v4.Executed) {
	operation, now := &executed.Operation, m.header.Timestamp
	if first, found := m.keys.findFirstUse(operation, now); found {
		expected.Result, expected.FirstID = protocol.ResultKeyConflict, first.id
		if first.fields == digestKeyFields(operation) {
			expected.Result = protocol.ResultRepeated
		}
		return expected
	}
	switch kind := operation.Kind; {
	case a.status == v4.StatusClosed && !slices.Contains(kindsWhileClosed, kind):
		expected.Result = protocol.ResultChainClosed
	case a.status == v4.StatusFrozen && !slices.Contains(kindsWhileFrozen, kind):
		expected.Result = protocol.ResultChainFrozen
	case slices.Contains(controllerKinds, kind):
		return m.executeControl(a, executed, balance)
	case kind == protocol.OperationCaptureHold || kind == protocol.OperationVoidHold:
		expected.Result, expected.Payout = a.resolveHold(operation)
	case kind == protocol.OperationTransfer || kind == protocol.OperationCreateHold:
		expected.Result = a.decideSpending(operation, balance, now)
		if expected.Result == protocol.ResultApplied && operation.Idempotency != nil && !m.keys.hasRoom(operation.Chain, a.getExtension().Quota) {
			expected.Result = protocol.ResultQuotaExceeded
		}
		if expected.Result == protocol.ResultApplied && kind == protocol.OperationCreateHold {
			a.addHold(operation)
		}
	case kind == protocol.OperationPublish:
		expected.Result, expected.Subscribers = protocol.ResultApplied, a.listSubscribers()
	default:
		expected.Result = a.executeOperation(executed, m.header.Epoch)
	}
	return expected
}

// followRestrictions replaces checkResult without hasAccounts. It takes the result from the block, and
// keeps only the status and the holds of chain, which no earlier protocol version has.
func (m *version4Model) followRestrictions(block blockID, chain *chainModel, executed *v4.Executed) {
	operation := &executed.Operation
	isControl := slices.Contains(controllerKinds, operation.Kind) && operation.Kind != protocol.OperationRecoverOwner
	if executed.Result != protocol.ResultApplied || !isControl && operation.Hold == nil {
		return
	}
	if chain.row.account == nil {
		chain.row.account = &accountModel{}
	}
	switch account, cause := chain.row.account, m.findMissingSigner(chain.row.account, operation); {
	case cause != "":
		m.addViolation(CheckLedgerRules, "block %d of chain %d executed a %s operation, but %s", block.height, block.chain, operation.Kind, cause)
	case isControl:
		m.executeControl(account, executed, 0)
	case operation.Kind == protocol.OperationCreateHold:
		account.addHold(operation)
	default:
		account.resolveHold(operation)
	}
}

// listRestrictions returns the chains of the partition that are not active, or that have money on hold at time now.
func (p *partition) listRestrictions(now protocol.Timestamp) (restrictions []Restriction) {
	for id, chain := range p.chains {
		if a := chain.row.account; a != nil && (a.status != v4.StatusActive || a.sumHeld(now) > 0) {
			restrictions = append(restrictions, Restriction{Chain: id, Status: a.status, Held: a.sumHeld(now)})
		}
	}
	return restrictions
}
