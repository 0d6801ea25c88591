package account

import (
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// DescribeState returns the form that all protocol versions share, as an operation
// in a batch at time now would find it. It aliases the slices of extension.
func DescribeState(state *v4.State, extension *v4.Extension, now protocol.Timestamp) engine.AccountState {
	return (&Details{Extension: *extension, holdTotals: sumHolds(extension.Holds)}).DescribeState(state, now)
}

// DescribeState is the function DescribeState for the extension of d.
func (d *Details) DescribeState(state *v4.State, now protocol.Timestamp) engine.AccountState {
	described := engine.AccountState{
		Owner: state.Owner, Kind: state.Kind, Balance: state.Balance, Quota: d.Quota, Epoch: d.Epoch,
		SubscriptionPolicy: GetSubscriptionPolicy(state.Kind, &d.Extension),
		Subscribers:        d.Subscribers, ApprovedSubscribers: d.ApprovedSubscribers,
		Status: state.Status, Holds: d.Holds, Held: d.holdTotals.amount,
	}
	if d.hasExpiredHolds(now) {
		described.Holds = d.listOpenHolds(now)
		described.Held = sumHolds(described.Holds).amount
	}
	if d.IsRecoveryDue(now) {
		described.Owner = d.RecoveredOwner
	} else {
		described.RecoveryTime, described.RecoveredOwner = d.RecoveryTime, d.RecoveredOwner
	}
	return described
}
