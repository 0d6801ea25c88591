package account

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// DescribeState returns the form that all protocol versions share, as an operation
// in a batch at time now would find it. It aliases the slices of extension.
func DescribeState(state *v4.State, extension *v4.Extension, now protocol.Timestamp) engine.AccountState {
	described := engine.AccountState{
		Owner: state.Owner, Kind: state.Kind, Balance: state.Balance, Quota: extension.Quota, Epoch: extension.Epoch,
		SubscriptionPolicy: GetSubscriptionPolicy(state.Kind, extension),
		Subscribers:        extension.Subscribers, ApprovedSubscribers: extension.ApprovedSubscribers,
		Status: state.Status, Holds: extension.Holds.SelectOpen(now),
	}
	described.Held = described.Holds.SumAmounts()
	if extension.IsRecoveryDue(now) {
		described.Owner = extension.RecoveredOwner
	} else {
		described.RecoveryTime, described.RecoveredOwner = extension.RecoveryTime, extension.RecoveredOwner
	}
	return described
}
