package account_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/idempotency"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

var ownerKey, registrarKey = protocoltest.DeriveKey(1), protocoltest.DeriveKey(2)

// testChain is a draft that has no committed details.
type testChain struct {
	account.Draft
	context account.Context
}

func (*testChain) GetDetails(protocol.ChainID) *account.Details       { panic("the draft has its details") }
func (*testChain) GetRecordsRoot(protocol.ChainID) merkle.Ref         { panic("the draft has its details") }
func (*testChain) OpenRecordPages(protocol.ChainID) merkle.PageSource { return nil }

func newTestChain(kind protocol.ChainKind) *testChain {
	c := &testChain{Draft: account.Draft{Row: v4.Row{Chain: 7, State: v4.State{Kind: kind, Owner: ownerKey, Balance: 100}}}}
	c.context = account.Context{
		Network: &protocol.Network{Parameters: protocol.DefaultParameters()}, Timestamp: protocoltest.GenesisTime,
		Epoch: &protocol.EpochRecord{ProtocolVersion: protocol.Version4, RegistrarKey: registrarKey}, Source: c,
	}
	return c
}

func (c *testChain) executeOperation(operation protocol.Operation) (decision account.Decision, err error) {
	operation.Chain, operation.ID = c.Chain, protocol.ComposeOperationID(c.context.Timestamp, [16]byte{})
	if err = c.DecideOperation(&c.context, &operation, &decision); err == nil {
		c.ApplyOperation(&c.context, &operation, &decision)
		c.FinishInputs()
	}
	return decision, err
}

func (c *testChain) requireResult(t testing.TB, expected protocol.Result, operation protocol.Operation) account.Decision {
	decision, err := c.executeOperation(operation)
	require.NoError(t, err)
	require.Equal(t, expected, decision.Result)
	return decision
}

func (c *testChain) consumeMessage(t *testing.T, message protocol.Message) v4.Action {
	consumed := v4.Consumed{Message: v4.Message{Message: message}}
	var err error
	consumed.Action, _, err = c.DecideMessage(&c.context, &consumed.Message)
	require.NoError(t, err)
	c.ApplyMessage(&c.context, &consumed)
	return consumed.Action
}

func newSetRecord(key string, valueBytes int) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationSetRecord, Key: []byte(key), Value: make([]byte, valueBytes)}
}

func TestRecordQuotaDeclinesOnlyGrowth(t *testing.T) {
	c := newTestChain(protocol.ChainAccount)
	c.requireResult(t, protocol.ResultApplied, newSetRecord("first", 1000))
	decision := c.requireResult(t, protocol.ResultApplied, protocol.Operation{Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{RecordBytes: 500}})
	require.Equal(t, registrarKey, decision.Key)
	c.requireResult(t, protocol.ResultQuotaExceeded, newSetRecord("second", 1))
	c.requireResult(t, protocol.ResultQuotaExceeded, newSetRecord("first", 1001))
	c.requireResult(t, protocol.ResultApplied, newSetRecord("first", 999))
	require.EqualValues(t, 1, c.GetChangedDetails().Records.Count)
}

func TestChainWithoutRecordsIsOrdinaryAgain(t *testing.T) {
	c := newTestChain(protocol.ChainAccount)
	c.requireResult(t, protocol.ResultApplied, newSetRecord("key", 1))
	require.NotZero(t, c.ExtensionHash)
	c.requireResult(t, protocol.ResultApplied, protocol.Operation{Kind: protocol.OperationDeleteRecord, Key: []byte("key")})
	require.Zero(t, c.ExtensionHash)
}

func TestUnpaidBytesStopLargeOperationsUntilTheNextHour(t *testing.T) {
	c := newTestChain(protocol.ChainAccount)
	large := newSetRecord("key", protocol.MaxRecordValueBytes)
	for range protocol.DefaultUnpaidBytesPerHour / large.EncodedSize() {
		c.requireResult(t, protocol.ResultApplied, large)
	}
	_, err := c.executeOperation(large)
	require.ErrorIs(t, err, account.ErrQuotaExceeded)
	require.ErrorIs(t, err, account.ErrNotExecutable)

	usage := c.UnpaidBytes
	c.requireResult(t, protocol.ResultApplied, protocol.Operation{Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Amount: 100}}})
	require.Equal(t, usage, c.UnpaidBytes, "a payment is not metered")
	c.requireResult(t, protocol.ResultInsufficientFunds, protocol.Operation{Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Amount: 1}}})
	require.Greater(t, c.UnpaidBytes.Amount, usage.Amount)

	c.context.Timestamp = c.context.Timestamp.Add(time.Hour)
	c.requireResult(t, protocol.ResultApplied, large)
}

func TestResolverCannotBlockTheOwnerWithDeclinedCaptures(t *testing.T) {
	c := newTestChain(protocol.ChainAccount)
	c.requireResult(t, protocol.ResultApplied, protocol.Operation{Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{UnpaidBytesPerHour: 60}})
	c.requireResult(t, protocol.ResultApplied, protocol.Operation{
		Kind: protocol.OperationCreateHold, Legs: []protocol.Leg{{Amount: 1}}, Owner: registrarKey, Hold: &protocol.HoldTerms{Deadline: c.context.Timestamp + 1},
	})
	capture := protocol.Operation{Kind: protocol.OperationCaptureHold, Hold: &protocol.HoldTerms{ID: c.HighestID, Amounts: []protocol.Amount{2}}}
	c.requireResult(t, protocol.ResultHoldExceeded, capture)
	_, err := c.executeOperation(capture)
	require.ErrorIs(t, err, account.ErrQuotaExceeded)

	c.requireResult(t, protocol.ResultApplied, protocol.Operation{Kind: protocol.OperationChangeOwner, Owner: ownerKey})
	capture.Hold.Amounts = nil
	c.requireResult(t, protocol.ResultApplied, capture)
}

func TestRefusedRepeatNamesTheAppliedPayment(t *testing.T) {
	c := newTestChain(protocol.ChainAccount)
	table, err := idempotency.Open(merkle.Ref{}, nil)
	require.NoError(t, err)
	c.context.Keys = new(idempotency.Checker)
	c.context.Keys.Reset(table, c.context.Timestamp)
	c.requireResult(t, protocol.ResultApplied, protocol.Operation{Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{UnpaidBytesPerHour: 1}})
	payroll := protocol.Operation{
		Chain: c.Chain, Kind: protocol.OperationTransfer, Legs: slices.Repeat([]protocol.Leg{{Amount: 1}}, 100),
		Idempotency: &protocol.Idempotency{Key: []byte("payroll"), Lifetime: time.Hour},
	}
	c.requireResult(t, protocol.ResultApplied, payroll)
	err = c.CheckAdmission(&c.context, &payroll)
	require.ErrorIs(t, err, account.ErrQuotaExceeded)
	require.ErrorContains(t, err, c.HighestID.String()+" with this idempotency key has been applied")
}

func TestChainHasAtMost64Subscribers(t *testing.T) {
	c := newTestChain(protocol.ChainRelay)
	subscribe := func(sender protocol.ChainID) v4.Action {
		return c.consumeMessage(t, protocol.Message{Kind: protocol.MessageSubscribe, Sender: sender})
	}
	require.Equal(t, v4.ActionIgnore, subscribe(0), "a relay needs approval by default")
	c.requireResult(t, protocol.ResultApplied, protocol.Operation{Kind: protocol.OperationSetSubscriptionPolicy, Policy: protocol.SubscriptionsOpen})
	for subscriber := range protocol.ChainID(protocol.MaxSubscribers) {
		require.Equal(t, v4.ActionAccept, subscribe(subscriber))
		c.requireResult(t, protocol.ResultApplied, protocol.Operation{Kind: protocol.OperationApproveSubscriber, Target: subscriber})
	}
	require.Equal(t, v4.ActionAccept, subscribe(0))
	require.Equal(t, v4.ActionIgnore, subscribe(100))
	c.requireResult(t, protocol.ResultQuotaExceeded, protocol.Operation{Kind: protocol.OperationApproveSubscriber, Target: 100})
	require.Len(t, c.requireResult(t, protocol.ResultApplied, protocol.Operation{Kind: protocol.OperationPublish}).Subscribers, protocol.MaxSubscribers)
}

func TestSigningKeyFollowsTheOwner(t *testing.T) {
	c, successor := newTestChain(protocol.ChainPlaceholder), protocoltest.DeriveKey(3)
	changeOwner := protocol.Operation{Kind: protocol.OperationChangeOwner, Owner: successor}
	_, err := c.executeOperation(changeOwner)
	require.ErrorIs(t, err, account.ErrNotExecutable)
	open := protocol.Operation{Kind: protocol.OperationOpenChain, Owner: ownerKey, ChainKind: protocol.ChainAccount}
	require.Equal(t, registrarKey, c.requireResult(t, protocol.ResultApplied, open).Key)
	require.Equal(t, ownerKey, c.requireResult(t, protocol.ResultApplied, changeOwner).Key)
	c.requireResult(t, protocol.ResultAlreadyOpen, open)
	require.Equal(t, successor, c.requireResult(t, protocol.ResultApplied, changeOwner).Key)

	c.Owner = protocol.PublicKey{1} // A key of small order, which only protocol version 1 accepted.
	c.requireResult(t, protocol.ResultApplied, open)
}

func TestImpossiblePaymentIsReportedAsForged(t *testing.T) {
	for kind, message := range map[protocol.ChainKind]protocol.Message{
		protocol.ChainAccount:     {Kind: protocol.MessageCredit, Amount: math.MaxUint64},
		protocol.ChainPlaceholder: {Kind: protocol.MessageRefund, Amount: 1},
	} {
		c := newTestChain(kind)
		_, _, err := c.DecideMessage(&c.context, &v4.Message{Message: message})
		require.ErrorIs(t, err, account.ErrForgedMessage)
	}
}

// BenchmarkBusyPayer has blocks of 50 new holds and 50 captures on one chain that keeps many holds open.
func BenchmarkBusyPayer(b *testing.B) {
	const blockHoldCount = 50
	for _, openCount := range []int{600, 10_000} {
		b.Run(fmt.Sprint(openCount), func(b *testing.B) {
			c := newTestChain(protocol.ChainAccount)
			c.Balance = math.MaxUint64
			c.requireResult(b, protocol.ResultApplied, protocol.Operation{
				Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{HoldBytes: protocol.MaxHoldBytes, UnpaidBytesPerHour: 1 << 40},
			})
			var ids []protocol.OperationID
			applyOperation := func(operation protocol.Operation) protocol.OperationID {
				c.context.Timestamp++
				operation.Chain, operation.ID = c.Chain, protocol.ComposeOperationID(c.context.Timestamp, [16]byte{})
				var decision account.Decision
				if err := c.DecideOperation(&c.context, &operation, &decision); err != nil || decision.Result != protocol.ResultApplied {
					b.Fatal(decision.Result, err)
				}
				c.ApplyOperation(&c.context, &operation, &decision)
				return operation.ID
			}
			addHolds := func(count int) {
				terms := &protocol.HoldTerms{Deadline: c.context.Timestamp.Add(24 * time.Hour)}
				for range count {
					ids = append(ids, applyOperation(protocol.Operation{Kind: protocol.OperationCreateHold, Legs: []protocol.Leg{{Amount: 1}}, Owner: ownerKey, Hold: terms}))
				}
			}
			addHolds(openCount)
			for b.Loop() {
				c.StartOperations(&c.context)
				addHolds(blockHoldCount)
				for _, id := range ids[:blockHoldCount] {
					applyOperation(protocol.Operation{Kind: protocol.OperationCaptureHold, Hold: &protocol.HoldTerms{ID: id}})
				}
				ids = ids[blockHoldCount:]
				c.FinishInputs()
			}
		})
	}
}
