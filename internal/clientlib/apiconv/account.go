package apiconv

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// This file converts what the account rules of protocol version 4 add to chains and results.

var chainStatuses = map[v4.Status]cairnv1.ChainStatus{
	v4.StatusActive: cairnv1.ChainStatus_CHAIN_STATUS_ACTIVE,
	v4.StatusFrozen: cairnv1.ChainStatus_CHAIN_STATUS_FROZEN,
	v4.StatusClosed: cairnv1.ChainStatus_CHAIN_STATUS_CLOSED,
}

// DescribeAccountAt is DescribeAccount for the state after the batch with header, in any protocol version.
func DescribeAccountAt(header *protocol.Header, id protocol.ChainID, state engine.AccountState, stateHash protocol.Hash) *cairnv1.Chain {
	described := DescribeAccount(id, state, stateHash)
	if !header.HasVersion(protocol.Version4) {
		return described
	}
	limits := state.Quota.FillDefaults()
	described.Quota.LiveKeys, described.Quota.HoldBytes = limits.LiveKeys, limits.HoldBytes
	described.Status, described.Held = chainStatuses[state.Status], uint64(state.Held)
	for _, hold := range state.Holds {
		described.Holds = append(described.Holds, DescribeHold(hold))
	}
	if state.RecoveryTime != 0 {
		described.RecoveredOwner, described.RecoveryTimeMs = state.RecoveredOwner.String(), int64(state.RecoveryTime)
	}
	return described
}

// DescribeHold converts hold to its API form.
func DescribeHold(hold *v4.Hold) *cairnv1.Hold {
	return &cairnv1.Hold{Id: hold.ID.String(), Legs: DescribeLegs(hold.Legs), DeadlineMs: int64(hold.Deadline), Resolver: hold.Resolver.String()}
}

// FormatOptionalID returns "" for the zero ID.
func FormatOptionalID(id protocol.OperationID) string {
	if id == (protocol.OperationID{}) {
		return ""
	}
	return id.String()
}

// ParseOptionalID returns the zero ID unless text is an ID.
func ParseOptionalID(text string) (id protocol.OperationID) {
	if text == "" || id.UnmarshalText([]byte(text)) != nil {
		return protocol.OperationID{}
	}
	return id
}

// DescribeOutcome returns the status, the decline reason and the first ID with which a submission is answered.
// A repeat has the status of the operation that it repeats, which was applied.
func DescribeOutcome(result protocol.Result, firstID protocol.OperationID) *cairnv1.SubmitResult {
	described := &cairnv1.SubmitResult{Status: cairnv1.Status_STATUS_SENT, FirstId: FormatOptionalID(firstID)}
	if result != protocol.ResultApplied && result != protocol.ResultRepeated {
		described.Status, described.DeclineReason = cairnv1.Status_STATUS_DECLINED, result.String()
	}
	return described
}

// FindTransfer returns an operation with the chain, the ID and the legs of the credits that result concerns. That is
// operation itself, unless result reports a repeat or operation is no transfer. A new hold has no credits.
func FindTransfer(operation *protocol.Operation, result *cairnv1.SubmitResult) *protocol.Operation {
	isTransfer := operation.Kind == protocol.OperationTransfer
	if isTransfer && (operation.Idempotency == nil || result.GetFirstId() == "") {
		return operation
	}
	transfer := &protocol.Operation{Chain: operation.Chain, ID: operation.ID, Kind: protocol.OperationTransfer}
	if isTransfer {
		transfer.ID, transfer.Legs = ParseOptionalID(result.FirstId), operation.Legs
	} else if operation.Kind.HasPayout() {
		transfer.Legs = ParseLegs(result.GetPayout())
	}
	return transfer
}
