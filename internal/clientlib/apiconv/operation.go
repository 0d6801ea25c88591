package apiconv

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var operationKinds = map[protocol.OperationKind]cairnv1.OperationKind{
	protocol.OperationTransfer:        cairnv1.OperationKind_OPERATION_KIND_TRANSFER,
	protocol.OperationSetRecord:       cairnv1.OperationKind_OPERATION_KIND_SET_RECORD,
	protocol.OperationDeleteRecord:    cairnv1.OperationKind_OPERATION_KIND_DELETE_RECORD,
	protocol.OperationPublish:         cairnv1.OperationKind_OPERATION_KIND_PUBLISH,
	protocol.OperationSubscribe:       cairnv1.OperationKind_OPERATION_KIND_SUBSCRIBE,
	protocol.OperationUnsubscribe:     cairnv1.OperationKind_OPERATION_KIND_UNSUBSCRIBE,
	protocol.OperationChangeOwner:     cairnv1.OperationKind_OPERATION_KIND_CHANGE_OWNER,
	protocol.OperationOpenChain:       cairnv1.OperationKind_OPERATION_KIND_OPEN_CHAIN,
	protocol.OperationChangeCommittee: cairnv1.OperationKind_OPERATION_KIND_CHANGE_COMMITTEE,

	protocol.OperationSetQuota:              cairnv1.OperationKind_OPERATION_KIND_SET_QUOTA,
	protocol.OperationApproveSubscriber:     cairnv1.OperationKind_OPERATION_KIND_APPROVE_SUBSCRIBER,
	protocol.OperationRemoveSubscriber:      cairnv1.OperationKind_OPERATION_KIND_REMOVE_SUBSCRIBER,
	protocol.OperationSetSubscriptionPolicy: cairnv1.OperationKind_OPERATION_KIND_SET_SUBSCRIPTION_POLICY,
}

var subscriptionPolicies = map[protocol.SubscriptionPolicy]cairnv1.SubscriptionPolicy{
	protocol.SubscriptionsOpen:     cairnv1.SubscriptionPolicy_SUBSCRIPTION_POLICY_OPEN,
	protocol.SubscriptionsApproved: cairnv1.SubscriptionPolicy_SUBSCRIPTION_POLICY_APPROVED,
}

func describeQuota(quota protocol.Quota) *cairnv1.Quota {
	return &cairnv1.Quota{RecordBytes: quota.RecordBytes, UnpaidBytesPerHour: quota.UnpaidBytesPerHour, PlaceholdersPerHour: quota.PlaceholdersPerHour}
}

// findKey returns the key that has value in table, or the zero key.
func findKey[K, V comparable](table map[K]V, value V) (key K) {
	for candidate, mapped := range table {
		if mapped == value {
			return candidate
		}
	}
	return key
}

// DescribeOperation converts operation to its API form.
func DescribeOperation(operation *protocol.Operation) *cairnv1.Operation {
	described := &cairnv1.Operation{
		Chain: uint64(operation.Chain),
		Id:    operation.ID.String(),
		Kind:  operationKinds[operation.Kind],
		Legs: describeAll(operation.Legs, func(leg *protocol.Leg) *cairnv1.Leg {
			return &cairnv1.Leg{
				Recipient: uint64(leg.Recipient), Amount: uint64(leg.Amount),
				Via: describeOptionalChain(leg.HasVia, leg.Via), Reference: leg.Reference,
			}
		}),
		Key:       operation.Key,
		Value:     operation.Value,
		Target:    uint64(operation.Target),
		Signature: operation.Signature.String(),
	}
	if !operation.Owner.IsZero() {
		described.Owner = operation.Owner.String()
	}
	if operation.ChainKind != protocol.ChainPlaceholder {
		described.ChainKind = chainKinds[operation.ChainKind]
	}
	described.SubscriptionPolicy = subscriptionPolicies[operation.Policy]
	if operation.Quota != nil {
		described.Quota = describeQuota(*operation.Quota)
	}
	if operation.Change != nil {
		described.CommitteeChange = codec.Encode(operation.Change)
	}
	return described
}

// ParseOperation converts an operation from its API form and validates its fields. The mempool
// validates its keys, which is expensive, only after its signatures.
func ParseOperation(described *cairnv1.Operation) (*protocol.Operation, error) {
	operation := &protocol.Operation{
		Chain:     protocol.ChainID(described.Chain),
		Kind:      findKey(operationKinds, described.Kind),
		Key:       described.Key,
		Value:     described.Value,
		Target:    protocol.ChainID(described.Target),
		ChainKind: findKey(chainKinds, described.ChainKind),
		Policy:    findKey(subscriptionPolicies, described.SubscriptionPolicy),
	}
	if quota := described.Quota; quota != nil {
		operation.Quota = &protocol.Quota{
			RecordBytes: quota.RecordBytes, UnpaidBytesPerHour: quota.UnpaidBytesPerHour, PlaceholdersPerHour: quota.PlaceholdersPerHour,
		}
	}
	if described.Kind == cairnv1.OperationKind_OPERATION_KIND_UNSPECIFIED || operationKinds[operation.Kind] != described.Kind {
		return nil, fmt.Errorf("kind %v is not an operation kind", described.Kind)
	}
	for _, leg := range described.Legs {
		operation.Legs = append(operation.Legs, protocol.Leg{
			Recipient: protocol.ChainID(leg.Recipient), Amount: protocol.Amount(leg.Amount),
			HasVia: leg.Via != nil, Via: protocol.ChainID(leg.GetVia()), Reference: leg.Reference,
		})
	}
	if err := operation.ID.UnmarshalText([]byte(described.Id)); err != nil {
		return nil, fmt.Errorf("id: %w", err)
	}
	if described.Signature != "" {
		if err := operation.Signature.UnmarshalText([]byte(described.Signature)); err != nil {
			return nil, fmt.Errorf("signature: %w", err)
		}
	}
	if described.Owner != "" {
		if err := operation.Owner.UnmarshalText([]byte(described.Owner)); err != nil {
			return nil, fmt.Errorf("owner: %w", err)
		}
	}
	if len(described.CommitteeChange) > 0 {
		change, err := codec.Decode[protocol.CommitteeChange](described.CommitteeChange)
		if err != nil {
			return nil, fmt.Errorf("committee_change: %w", err)
		}
		operation.Change = change
	}
	if err := operation.ValidateFields(); err != nil {
		return nil, err
	}
	return operation, checkUnusedFields(operation)
}

// checkUnusedFields refuses fields that the operation's kind neither encodes nor signs.
func checkUnusedFields(operation *protocol.Operation) error {
	canonical, err := codec.Decode[protocol.Operation](codec.Encode(operation))
	if err == nil && !proto.Equal(DescribeOperation(canonical), DescribeOperation(operation)) {
		err = fmt.Errorf("operation has a field that kind %v does not use", operation.Kind)
	}
	return err
}

// FormatDeclineReason returns why an operation was declined, or "" if it was applied.
func FormatDeclineReason(result protocol.Result) string {
	if result == protocol.ResultApplied {
		return ""
	}
	return result.String()
}
