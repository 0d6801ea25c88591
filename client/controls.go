package client

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

type (
	// Quota limits what a chain can make every validator store without moving money.
	Quota = protocol.Quota
	// SubscriptionPolicy is SubscriptionsOpen or SubscriptionsApproved.
	SubscriptionPolicy = protocol.SubscriptionPolicy
)

// An account is open by default, and a relay accepts only approved subscribers.
const (
	SubscriptionsOpen     = protocol.SubscriptionsOpen
	SubscriptionsApproved = protocol.SubscriptionsApproved
)

// ErrQuotaExceeded is the errors.Is target for an operation beyond Quota.UnpaidBytesPerHour.
var ErrQuotaExceeded = newSentinel(cairnv1.ErrorReason_ERROR_REASON_QUOTA_EXCEEDED)

// NewSetQuota returns an operation, for the registrar to sign, that sets the limits of quota that are not 0.
func NewSetQuota(chain ChainID, quota Quota) *Operation {
	return &Operation{Chain: chain, ID: NewOperationID(), Kind: protocol.OperationSetQuota, Quota: &quota}
}

// NewApproveSubscriber returns an unsigned operation that lets subscriber subscribe to publisher.
func NewApproveSubscriber(publisher, subscriber ChainID) *Operation {
	return &Operation{Chain: publisher, ID: NewOperationID(), Kind: protocol.OperationApproveSubscriber, Target: subscriber}
}

// NewRemoveSubscriber returns an unsigned operation that ends the subscription and the approval of subscriber.
func NewRemoveSubscriber(publisher, subscriber ChainID) *Operation {
	return &Operation{Chain: publisher, ID: NewOperationID(), Kind: protocol.OperationRemoveSubscriber, Target: subscriber}
}

// NewSetSubscriptionPolicy returns an unsigned operation that sets the policy for new subscribers of publisher.
func NewSetSubscriptionPolicy(publisher ChainID, policy SubscriptionPolicy) *Operation {
	return &Operation{Chain: publisher, ID: NewOperationID(), Kind: protocol.OperationSetSubscriptionPolicy, Policy: policy}
}
