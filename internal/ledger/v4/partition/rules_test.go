package partition_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

const customer, merchant, treasury protocol.ChainID = 2, 3, 4

func newRuledNetwork(t *testing.T) *testNetwork {
	return newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 2, chainCount: 8, relayCount: 1})
}

// runOperation returns the result of a submitted operation in the next batch, or 0 if that leaves it out.
func (n *testNetwork) runOperation(submitted *protocol.Operation) protocol.Result {
	n.runRound(nil)
	clear(n.pending)
	return n.model.results[protocol.LegID{Payer: submitted.Chain, OperationID: submitted.ID}]
}

func (n *testNetwork) requireResult(expected protocol.Result, operation protocol.Operation) *protocol.Operation {
	submitted := n.submitOperation(operation)
	require.Equal(n.t, expected, n.runOperation(submitted), operation.Kind)
	return submitted
}

func newPayment(payer, recipient protocol.ChainID, amount protocol.Amount) protocol.Operation {
	return protocol.Operation{Chain: payer, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: recipient, Amount: amount}}}
}

func newKeyedPayment(payer protocol.ChainID, amount protocol.Amount, key string) protocol.Operation {
	payment := newPayment(payer, merchant, amount)
	payment.Idempotency = &protocol.Idempotency{Key: []byte(key), Lifetime: time.Hour}
	return payment
}

func newHold(payer protocol.ChainID, amount protocol.Amount, deadline protocol.Timestamp) protocol.Operation {
	hold := newPayment(payer, merchant, amount)
	hold.Kind, hold.Owner = protocol.OperationCreateHold, resolverKey
	hold.Hold = &protocol.HoldTerms{Deadline: deadline}
	return hold
}

func newResolution(kind protocol.OperationKind, hold *protocol.Operation, amounts ...protocol.Amount) protocol.Operation {
	return protocol.Operation{Chain: hold.Chain, Kind: kind, Hold: &protocol.HoldTerms{ID: hold.ID, Amounts: amounts}}
}

func (n *testNetwork) requireOrdinaryRow(chain protocol.ChainID) {
	row, _, err := n.getReplica(0, chain).ReadChain(chain)
	require.NoError(n.t, err)
	require.Zero(n.t, row.ExtensionHash)
}

func TestFrozenChainReceivesCreditsAndPaysNothing(t *testing.T) {
	n := newRuledNetwork(t)
	hold := n.requireResult(protocol.ResultApplied, newHold(customer, 10, n.now.Add(time.Hour)))
	n.requireResult(protocol.ResultApplied, protocol.Operation{Chain: customer, Kind: protocol.OperationFreeze})
	n.requireResult(protocol.ResultChainFrozen, newPayment(customer, merchant, 1))
	n.requireResult(protocol.ResultChainFrozen, protocol.Operation{Chain: customer, Kind: protocol.OperationChangeOwner, Owner: recoveredKey})
	n.requireResult(protocol.ResultChainFrozen, newResolution(protocol.OperationCaptureHold, hold))
	n.requireResult(protocol.ResultApplied, newPayment(merchant, customer, 5))
	n.settlePayments()
	require.EqualValues(t, initialBalance+5, n.getBalance(customer))

	n.requireResult(protocol.ResultApplied, protocol.Operation{Chain: customer, Kind: protocol.OperationUnfreeze})
	n.requireResult(protocol.ResultApplied, newResolution(protocol.OperationCaptureHold, hold, 7))
	n.settlePayments()
	require.EqualValues(t, initialBalance+5-7, n.getBalance(customer))
	n.requireOrdinaryRow(customer)
}

func TestRecoveryTakesEffectExactlyAfterItsDelayUnlessItIsCanceled(t *testing.T) {
	n := newRuledNetwork(t)
	recovery := protocol.Operation{Chain: customer, Kind: protocol.OperationRecoverOwner, Owner: recoveredKey}
	cancellation := protocol.Operation{Chain: customer, Kind: protocol.OperationCancelRecovery}
	n.requireResult(protocol.ResultApplied, recovery)
	n.requireResult(protocol.ResultApplied, cancellation)
	n.now = n.now.Add(recoveryDelay)
	n.requireResult(protocol.ResultNoRecovery, cancellation)

	n.requireResult(protocol.ResultApplied, recovery)
	effectiveTime := n.now.Add(recoveryDelay)
	for _, step := range []struct {
		time            protocol.Timestamp
		owner, otherKey protocol.PublicKey
	}{{effectiveTime - 1, ownerKey, recoveredKey}, {effectiveTime, recoveredKey, ownerKey}} {
		n.now = step.time
		refused := n.submitSigned(newPayment(customer, merchant, 1), step.otherKey)
		paid := n.submitSigned(newPayment(customer, merchant, 1), step.owner)
		n.certifyBatch(0, 0, n.newInput(0, 0))
		require.False(t, n.model.hasExecuted(refused))
		require.True(t, n.model.hasExecuted(paid))
		clear(n.pending)
	}
	n.requireOrdinaryRow(customer)
}

func TestClosedChainRefundsCreditsAndIsSweptAgainAfterARefund(t *testing.T) {
	const unopened = 100
	n := newRuledNetwork(t)
	hold := n.requireResult(protocol.ResultApplied, newHold(customer, 10, n.now.Add(time.Hour)))
	n.submitOperation(newPayment(customer, unopened, 30))
	closure := protocol.Operation{Chain: customer, Kind: protocol.OperationCloseChain, Target: treasury}
	n.requireResult(protocol.ResultApplied, closure)
	n.requireResult(0, newResolution(protocol.OperationCaptureHold, hold))
	n.requireResult(protocol.ResultApplied, newPayment(merchant, customer, 5))
	n.requireResult(protocol.ResultChainClosed, protocol.Operation{Chain: customer, Kind: protocol.OperationUnfreeze})
	n.settlePayments()
	require.EqualValues(t, initialBalance, n.getBalance(merchant))
	require.EqualValues(t, 30, n.getBalance(customer))

	n.requireResult(protocol.ResultChainClosed, newPayment(customer, merchant, 30))
	n.requireResult(protocol.ResultApplied, closure)
	n.settlePayments()
	require.EqualValues(t, 2*initialBalance, n.getBalance(treasury))
	n.requireOrdinaryRow(customer)
}

func TestHoldReservesMoneyUpToItsDeadlineAcrossARestore(t *testing.T) {
	n := newRuledNetwork(t)
	deadline := n.now.Add(time.Hour)
	hold := n.requireResult(protocol.ResultApplied, newHold(customer, initialBalance, deadline))
	n.now = deadline - 100
	n.runRound(nil)
	n.nodes[0][0] = n.copyReplica(n.nodes[1][0], restoreOptions{})
	n.requireResult(protocol.ResultInsufficientFunds, newPayment(customer, merchant, 1))
	require.Equal(t, deadline, n.now)

	n.requireResult(0, newResolution(protocol.OperationCaptureHold, hold))
	n.requireResult(protocol.ResultApplied, newPayment(customer, merchant, initialBalance))
	n.requireOrdinaryRow(customer)
}

func TestKeyReturnsTheFirstPaymentUntilItExpiresOnAnIdleChain(t *testing.T) {
	n := newRuledNetwork(t)
	n.requireResult(protocol.ResultInsufficientFunds, newKeyedPayment(customer, initialBalance+1, "order-1"))
	first := n.requireResult(protocol.ResultApplied, newKeyedPayment(customer, initialBalance, "order-1"))
	expiry := n.now.Add(time.Hour)
	n.requireOrdinaryRow(customer)
	n.requireResult(protocol.ResultKeyConflict, newKeyedPayment(customer, 1, "order-1"))
	n.requireResult(protocol.ResultApplied, newKeyedPayment(treasury, 1, "order-1"))

	n.now = expiry - 101
	n.requireResult(protocol.ResultApplied, protocol.Operation{Chain: customer, Kind: protocol.OperationFreeze})
	n.nodes[0][0] = n.copyReplica(n.nodes[1][0], restoreOptions{})
	repeat := n.requireResult(protocol.ResultRepeated, newKeyedPayment(customer, initialBalance, "order-1"))
	_, record, err := n.getReplica(0, customer).FindOperation(customer, repeat.ID)
	require.NoError(t, err)
	require.Equal(t, first.ID, record.FirstID)

	n.now = n.now.Add(time.Second)
	n.runRound(nil)
	require.Zero(t, n.nodes[0][0].State().Keys)
}

// A capture has 30 times fewer bytes than the legs that it adds to its block.
func TestCapturesOfTheLargestHoldsFitTheirBatches(t *testing.T) {
	t.Parallel()
	const chainCount, holdsPerChain = 300, 13
	n := newTestNetwork(t, networkOptions{partitionCount: 1, nodeCount: 1, chainCount: chainCount})
	var holds []*protocol.Operation
	for index := range protocol.ChainID(chainCount * holdsPerChain) {
		hold := newHold(1+index%chainCount, 1, n.now.Add(time.Hour))
		leg := protocol.Leg{Recipient: 1 + index%chainCount, Amount: 1, Reference: make([]byte, protocol.MaxReferenceBytes)}
		hold.Legs = slices.Repeat([]protocol.Leg{leg}, protocol.MaxHoldLegs)
		holds = append(holds, n.submitOperation(hold))
	}
	n.settlePayments()
	for _, hold := range holds {
		n.submitOperation(newResolution(protocol.OperationCaptureHold, hold))
	}
	require.Less(t, len(n.certifyBatch(0, 0, n.newInput(0, 0)).Encoded), protocol.MaxBodyBytes/4)
	n.settlePayments()
	n.requireOrdinaryRow(customer)
}

// newRuledProposal returns a valid batch in which each of the chains from 2 to 8 has an operation that a rule decides.
func newRuledProposal(t *testing.T) (_ *testNetwork, _ certifiedBatch, expiredHold *protocol.Operation) {
	n := newRuledNetwork(t)
	expiredHold = n.requireResult(protocol.ResultApplied, newHold(2, 1, n.now+50))
	hold := n.requireResult(protocol.ResultApplied, newHold(2, initialBalance, n.now.Add(time.Hour)))
	n.requireResult(protocol.ResultApplied, newKeyedPayment(4, 1, "earlier"))
	n.requireResult(protocol.ResultApplied, protocol.Operation{Chain: 5, Kind: protocol.OperationFreeze})
	n.settlePayments()
	for _, operation := range []protocol.Operation{
		newPayment(2, merchant, 1), newResolution(protocol.OperationCaptureHold, hold, 9),
		newKeyedPayment(4, 1, "earlier"), newKeyedPayment(4, 1, "new"), newKeyedPayment(4, 1, "new"),
		newPayment(5, merchant, 1),
		{Chain: 6, Kind: protocol.OperationRecoverOwner, Owner: recoveredKey},
		{Chain: 7, Kind: protocol.OperationCloseChain, Target: treasury},
		newHold(8, 1, n.now.Add(time.Hour)),
	} {
		n.submitOperation(operation)
	}
	return n, n.buildBatch(n.nodes[0][0], n.newInput(0, 0)), expiredHold
}

func TestVoterRejectsABodyThatBreaksAnAccountRule(t *testing.T) {
	n, valid, expiredHold := newRuledProposal(t)
	getEntry := func(body *v4.Body, chain protocol.ChainID, index int) *v4.Executed {
		return &getBlock(body, chain).Operations[index]
	}
	markApplied := func(chain protocol.ChainID, index int) func(*v4.Body) {
		return func(b *v4.Body) {
			*getEntry(b, chain, index) = v4.Executed{Operation: getEntry(b, chain, index).Operation, Result: protocol.ResultApplied}
		}
	}
	for name, alterBody := range map[string]func(*v4.Body){
		"":                           func(*v4.Body) {},
		"held money is spent":        markApplied(2, 0),
		"capture without its payout": markApplied(2, 1),
		"key of an earlier batch":    markApplied(4, 0),
		"key of the same block":      markApplied(4, 2),
		"frozen chain pays":          markApplied(5, 0),
		"recovery without a time":    markApplied(6, 0),
		"closure without its sweep":  markApplied(7, 0),
		"larger payout":              func(b *v4.Body) { getEntry(b, 2, 1).Payout[0].Amount++ },
		"payout to another chain":    func(b *v4.Body) { getEntry(b, 2, 1).Payout[0].Recipient++ },
		"sweep to another chain":     func(b *v4.Body) { getEntry(b, 7, 0).Payout[0].Recipient++ },
		"shorter recovery delay":     func(b *v4.Body) { getEntry(b, 6, 0).RecoveryTime-- },
		"repeat of another payment":  func(b *v4.Body) { getEntry(b, 4, 0).FirstID = expiredHold.ID },
		"invented repeat": func(b *v4.Body) {
			getEntry(b, 4, 2).Operation.Idempotency = &protocol.Idempotency{Key: []byte("unused"), Lifetime: time.Hour}
		},
		"resolver for which anyone can sign": func(b *v4.Body) { getEntry(b, 8, 0).Operation.Owner = protocol.PublicKey{1} },
		"void of an expired hold": func(b *v4.Body) {
			void := newResolution(protocol.OperationVoidHold, expiredHold)
			void.ID = n.newID(n.now)
			getBlock(b, 2).Operations = []v4.Executed{{Operation: void, Result: protocol.ResultApplied}}
		},
		"second capture": func(b *v4.Body) {
			second := *getEntry(b, 2, 1)
			second.Operation.ID = n.newID(n.now)
			getBlock(b, 2).Operations = append(slices.Clone(getBlock(b, 2).Operations), second)
		},
	} {
		body := &valid.decodeProposal(t, n, new(v4.Batch)).Batch.Body
		alterBody(body)
		if err := n.nodes[0][0].DeriveBatch(&valid.header, n.epoch, body); name == "" {
			require.NoError(t, err)
		} else {
			assert.ErrorIs(t, err, partition.ErrInvalidBatch, name)
		}
	}
}

func TestVoterRejectsAControlInAnEpochWithoutAController(t *testing.T) {
	n, valid, _ := newRuledProposal(t)
	n.epoch.ControllerKey = protocol.PublicKey{}
	voter := n.nodes[1][0]
	err := voter.Execute(&voter.execution, valid.decodeProposal(t, n, new(v4.Batch)))
	require.ErrorIs(t, err, partition.ErrInvalidBatch)
	require.ErrorContains(t, err, "no controller key")
}

func TestVoterRejectsAProposalWithAShorterRecoveryDelay(t *testing.T) {
	n, valid, _ := newRuledProposal(t)
	n.epoch.RecoveryDelay += time.Millisecond
	voter := n.nodes[1][0]
	require.ErrorIs(t, voter.Execute(&voter.execution, valid.decodeProposal(t, n, new(v4.Batch))), partition.ErrInvalidBatch)
}

func TestVoterWithoutAnyChainDerivesTheKeysAndPayouts(t *testing.T) {
	n, _, _ := newRuledProposal(t)
	voter := n.nodes[1][0]
	for chain := range n.model.chains {
		voter.DisableChain(chain, errInjected)
	}
	n.runRound(nil)
	require.EqualValues(t, 2, voter.State().Keys.Count)

	for _, chain := range voter.ListUnavailable() {
		n.repairChain(voter, chain)
	}
	repeat := n.submitOperation(newKeyedPayment(4, 1, "new"))
	n.certifyBatch(0, 1, n.newInput(0, 1))
	require.Equal(t, protocol.ResultRepeated, n.model.results[protocol.LegID{Payer: 4, OperationID: repeat.ID}])
	n.settlePayments()
}
