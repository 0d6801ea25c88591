package account

import (
	"github.com/corvane-pay/cairn/internal/engine"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// DescribeState returns the form that all protocol versions share. It aliases the slices of extension.
func DescribeState(state *v4.State, extension *v4.Extension) engine.AccountState {
	return engine.AccountState{
		Owner: state.Owner, Kind: state.Kind, Balance: state.Balance, Quota: extension.Quota, Epoch: extension.Epoch,
		SubscriptionPolicy: GetSubscriptionPolicy(state.Kind, extension),
		Subscribers:        extension.Subscribers, ApprovedSubscribers: extension.ApprovedSubscribers,
	}
}
