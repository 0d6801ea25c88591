package apiconv

import (
	"fmt"
	"time"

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

	protocol.OperationFreeze:         cairnv1.OperationKind_OPERATION_KIND_FREEZE,
	protocol.OperationUnfreeze:       cairnv1.OperationKind_OPERATION_KIND_UNFREEZE,
	protocol.OperationRecoverOwner:   cairnv1.OperationKind_OPERATION_KIND_RECOVER_OWNER,
	protocol.OperationCancelRecovery: cairnv1.OperationKind_OPERATION_KIND_CANCEL_RECOVERY,
	protocol.OperationCloseChain:     cairnv1.OperationKind_OPERATION_KIND_CLOSE_CHAIN,
	protocol.OperationCreateHold:     cairnv1.OperationKind_OPERATION_KIND_CREATE_HOLD,
	protocol.OperationCaptureHold:    cairnv1.OperationKind_OPERATION_KIND_CAPTURE_HOLD,
	protocol.OperationVoidHold:       cairnv1.OperationKind_OPERATION_KIND_VOID_HOLD,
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

// DescribeOperationKind converts kind to its API form.
func DescribeOperationKind(kind protocol.OperationKind) cairnv1.OperationKind {
	return operationKinds[kind]
}

// DescribeLegs converts legs to their API form.
func DescribeLegs(legs []protocol.Leg) []*cairnv1.Leg {
	return describeAll(legs, func(leg *protocol.Leg) *cairnv1.Leg {
		return &cairnv1.Leg{
			Recipient: uint64(leg.Recipient), Amount: uint64(leg.Amount),
			Via: describeOptionalChain(leg.HasVia, leg.Via), Reference: leg.Reference,
		}
	})
}

// ParseLegs converts legs from their API form.
func ParseLegs(described []*cairnv1.Leg) (legs []protocol.Leg) {
	for _, leg := range described {
		legs = append(legs, protocol.Leg{
			Recipient: protocol.ChainID(leg.Recipient), Amount: protocol.Amount(leg.Amount),
			HasVia: leg.Via != nil, Via: protocol.ChainID(leg.GetVia()), Reference: leg.Reference,
		})
	}
	return legs
}

// DescribeOperation converts operation to its API form.
func DescribeOperation(operation *protocol.Operation) *cairnv1.Operation {
	described := &cairnv1.Operation{
		Chain:     uint64(operation.Chain),
		Id:        operation.ID.String(),
		Kind:      operationKinds[operation.Kind],
		Legs:      DescribeLegs(operation.Legs),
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
		described.Quota.LiveKeys, described.Quota.HoldBytes = operation.Quota.LiveKeys, operation.Quota.HoldBytes
	}
	if operation.Kind == protocol.OperationCreateHold {
		described.Owner, described.Resolver = "", described.Owner
	}
	if terms := operation.Hold; terms != nil {
		described.Hold, described.DeadlineMs = FormatOptionalID(terms.ID), int64(terms.Deadline)
		described.Amounts = describeAll(terms.Amounts, func(amount *protocol.Amount) uint64 { return uint64(*amount) })
	}
	if key := operation.Idempotency; key != nil {
		described.IdempotencyKey, described.IdempotencyLifetimeMs = key.Key, key.Lifetime.Milliseconds()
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
		Legs:      ParseLegs(described.Legs),
		Key:       described.Key,
		Value:     described.Value,
		Target:    protocol.ChainID(described.Target),
		ChainKind: findKey(chainKinds, described.ChainKind),
		Policy:    findKey(subscriptionPolicies, described.SubscriptionPolicy),
	}
	if quota := described.Quota; quota != nil {
		operation.Quota = &protocol.Quota{
			RecordBytes: quota.RecordBytes, UnpaidBytesPerHour: quota.UnpaidBytesPerHour, PlaceholdersPerHour: quota.PlaceholdersPerHour,
			LiveKeys: quota.LiveKeys, HoldBytes: quota.HoldBytes,
		}
	}
	if described.Kind == cairnv1.OperationKind_OPERATION_KIND_UNSPECIFIED || operationKinds[operation.Kind] != described.Kind {
		return nil, fmt.Errorf("kind %v is not an operation kind", described.Kind)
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
	if err := parseAccountFields(described, operation); err != nil {
		return nil, err
	}
	if err := operation.ValidateFields(); err != nil {
		return nil, err
	}
	return operation, checkUnusedFields(operation)
}

// parseAccountFields sets the hold, the resolver and the idempotency key of operation.
func parseAccountFields(described *cairnv1.Operation, operation *protocol.Operation) error {
	if lifetime := described.IdempotencyLifetimeMs; len(described.IdempotencyKey) > 0 || lifetime != 0 {
		if limit := protocol.MaxIdempotencyLifetime.Milliseconds(); lifetime < 1 || lifetime > limit {
			return fmt.Errorf("idempotency_lifetime_ms is %d, expected 1 to %d", lifetime, limit)
		}
		operation.Idempotency = &protocol.Idempotency{Key: described.IdempotencyKey, Lifetime: time.Duration(lifetime) * time.Millisecond}
	}
	if operation.Kind == protocol.OperationCreateHold {
		if described.Owner != "" {
			return fmt.Errorf("a %v operation has a resolver, and no owner", operation.Kind)
		}
		if err := operation.Owner.UnmarshalText([]byte(described.Resolver)); err != nil {
			return fmt.Errorf("resolver: %w", err)
		}
	} else if described.Resolver != "" {
		return fmt.Errorf("a %v operation has no resolver", operation.Kind)
	}
	if described.Hold == "" && described.DeadlineMs == 0 && len(described.Amounts) == 0 && operation.Kind != protocol.OperationCreateHold {
		return nil
	}
	operation.Hold = &protocol.HoldTerms{Deadline: protocol.Timestamp(described.DeadlineMs)}
	for _, amount := range described.Amounts {
		operation.Hold.Amounts = append(operation.Hold.Amounts, protocol.Amount(amount))
	}
	if described.Hold != "" {
		if err := operation.Hold.ID.UnmarshalText([]byte(described.Hold)); err != nil {
			return fmt.Errorf("hold: %w", err)
		}
	}
	return nil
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
