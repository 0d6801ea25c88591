package apiconv

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func listSampleOperations() []*protocol.Operation {
	legs := []protocol.Leg{{Recipient: 2, Amount: 300}, {Recipient: 4, Amount: 5}}
	key, hold := &protocol.Idempotency{Key: []byte("order-1"), Lifetime: time.Hour}, protocol.ComposeOperationID(500, [16]byte{})
	operations := []*protocol.Operation{
		{Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: 2, Amount: 3, Reference: []byte("invoice")}, {Recipient: 4, Amount: 5, HasVia: true}}},
		{Kind: protocol.OperationSetRecord, Key: []byte("key"), Value: []byte("value")},
		{Kind: protocol.OperationDeleteRecord, Key: []byte("key")},
		{Kind: protocol.OperationPublish, Value: []byte("event")},
		{Kind: protocol.OperationSubscribe, Target: 7},
		{Kind: protocol.OperationUnsubscribe, Target: 7},
		{Kind: protocol.OperationChangeOwner, Owner: protocoltest.DeriveKey(1)},
		{Kind: protocol.OperationOpenChain, Owner: protocoltest.DeriveKey(1), ChainKind: protocol.ChainRelay},
		{Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{RecordBytes: 1 << 30, PlaceholdersPerHour: 500}},
		{Kind: protocol.OperationApproveSubscriber, Target: 7},
		{Kind: protocol.OperationRemoveSubscriber, Target: 7},
		{Kind: protocol.OperationSetSubscriptionPolicy, Policy: protocol.SubscriptionsApproved},
		{Kind: protocol.OperationTransfer, Legs: legs, Idempotency: key},
		{Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{LiveKeys: 1000, HoldBytes: 1 << 20}},
		{Kind: protocol.OperationFreeze},
		{Kind: protocol.OperationUnfreeze},
		{Kind: protocol.OperationRecoverOwner, Owner: protocoltest.DeriveKey(1)},
		{Kind: protocol.OperationCancelRecovery},
		{Kind: protocol.OperationCloseChain, Target: 7},
		{Kind: protocol.OperationCreateHold, Legs: legs, Owner: protocoltest.DeriveKey(1), Hold: &protocol.HoldTerms{Deadline: 901_000}, Idempotency: key},
		{Kind: protocol.OperationCaptureHold, Hold: &protocol.HoldTerms{ID: hold, Amounts: []protocol.Amount{200, 0}}},
		{Kind: protocol.OperationVoidHold, Hold: &protocol.HoldTerms{ID: hold}},
	}
	for _, operation := range operations {
		operation.Chain, operation.ID, operation.Signature = 1, protocol.ComposeOperationID(1000, [16]byte{}), protocol.Signature{9}
	}
	return operations
}

func TestOperationRoundTrip(t *testing.T) {
	for _, operation := range listSampleOperations() {
		parsed, err := ParseOperation(DescribeOperation(operation))
		require.NoError(t, err)
		require.Equal(t, operation, parsed)
	}
}

func TestParseOperationNamesTheBadField(t *testing.T) {
	for expected, corrupt := range map[string]func(*cairnv1.Operation){
		"id:":          func(o *cairnv1.Operation) { o.Id = "7" },
		"signature:":   func(o *cairnv1.Operation) { o.Signature = "zz" },
		"owner:":       func(o *cairnv1.Operation) { o.Owner = "00" },
		"kind 99":      func(o *cairnv1.Operation) { o.Kind = 99 },
		"0 legs":       func(o *cairnv1.Operation) { o.Legs = nil },
		"does not use": func(o *cairnv1.Operation) { o.Kind = cairnv1.OperationKind_OPERATION_KIND_PUBLISH },

		"idempotency_lifetime_ms is 0": func(o *cairnv1.Operation) { o.IdempotencyKey = []byte("order-1") },
		"expected 1 to 86400000":       func(o *cairnv1.Operation) { o.IdempotencyKey, o.IdempotencyLifetimeMs = []byte("order-1"), 1<<58+1000 },
		"idempotency key has 0 bytes":  func(o *cairnv1.Operation) { o.IdempotencyLifetimeMs = 1000 },
		"has no resolver":              func(o *cairnv1.Operation) { o.Resolver = "00" },
		"resolver:":                    func(o *cairnv1.Operation) { o.Kind = cairnv1.OperationKind_OPERATION_KIND_CREATE_HOLD },
		"hold:":                        func(o *cairnv1.Operation) { o.Hold = "7" },
		"kind transfer does not use":   func(o *cairnv1.Operation) { o.DeadlineMs = 5000 },
	} {
		described := DescribeOperation(listSampleOperations()[0])
		corrupt(described)
		_, err := ParseOperation(described)
		require.ErrorContains(t, err, expected)
	}
}

func TestParseOperationLeavesKeysToTheSignatureCheck(t *testing.T) {
	invalidKey := protocol.PublicKey{2}
	_, change := protocoltest.NewCommittee(4, 1).ProposeSuccessor()
	change.Record.Members[0].Key = invalidKey
	for _, operation := range []*protocol.Operation{
		{Chain: protocol.AdminChain, Kind: protocol.OperationChangeCommittee, Change: change},
		{Kind: protocol.OperationChangeOwner, Owner: invalidKey},
	} {
		operation.ID = protocol.ComposeOperationID(1000, [16]byte{})
		require.Error(t, operation.ValidateKeys())
		_, err := ParseOperation(DescribeOperation(operation))
		require.NoError(t, err)
	}
}

func FuzzParseOperation(f *testing.F) {
	for _, operation := range listSampleOperations() {
		encoded, err := proto.Marshal(DescribeOperation(operation))
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var described cairnv1.Operation
		if proto.Unmarshal(encoded, &described) != nil {
			return
		}
		if operation, err := ParseOperation(&described); err == nil {
			reparsed, err := ParseOperation(DescribeOperation(operation))
			require.NoError(t, err)
			require.Equal(t, codec.Encode(operation), codec.Encode(reparsed))
		}
	})
}

func TestIterateCreditsMatchesRefundsAndSkipsForwards(t *testing.T) {
	block := &protocol.Block{
		Consumed: []protocol.Message{
			{Kind: protocol.MessageCredit, Leg: 0},
			{Kind: protocol.MessageCredit, Leg: 1, HasFinalRecipient: true},
			{Kind: protocol.MessageEvent, Leg: 2},
			{Kind: protocol.MessageCredit, Leg: 3},
		},
		Outgoing: []protocol.Message{{Kind: protocol.MessageRefund, Leg: 1}, {Kind: protocol.MessageRefund, Leg: 3}, {Kind: protocol.MessageCredit}},
	}
	require.Equal(t, map[CreditKey]cairnv1.Status{{Leg: 0}: cairnv1.Status_STATUS_CREDITED, {Leg: 3}: cairnv1.Status_STATUS_REFUNDED},
		maps.Collect(IterateCredits(block)))
}
