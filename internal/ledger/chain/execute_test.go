package chain

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestPaymentRoutes(t *testing.T) {
	for name, route := range map[string]struct {
		leg              protocol.Leg
		merchantCredit   protocol.Amount
		expectedLastKind protocol.MessageKind
	}{
		"direct":                    {protocol.Leg{Recipient: merchantChain}, 5, protocol.MessageCredit},
		"to the payer":              {protocol.Leg{Recipient: payerChain}, 0, protocol.MessageCredit},
		"to a placeholder":          {protocol.Leg{Recipient: unopenedChain}, 0, protocol.MessageRefund},
		"via a relay":               {protocol.Leg{Recipient: merchantChain, HasVia: true, Via: relayChain}, 5, protocol.MessageCredit},
		"via a relay to no account": {protocol.Leg{Recipient: unopenedChain, HasVia: true, Via: relayChain}, 0, protocol.MessageRefund},
		"via the recipient":         {protocol.Leg{Recipient: merchantChain, HasVia: true, Via: merchantChain}, 0, protocol.MessageRefund},
		"via a placeholder":         {protocol.Leg{Recipient: merchantChain, HasVia: true, Via: unopenedChain}, 0, protocol.MessageRefund},
	} {
		t.Run(name, func(t *testing.T) {
			l := newTestLedger(t)
			route.leg.Amount, route.leg.Reference = 5, []byte("invoice 7")
			request := l.newTransfer(payerChain, route.leg)
			l.executeBlock(payerChain, nil, request)
			l.drainOutboxes()
			require.Equal(t, initialBalance-route.merchantCredit, l.getState(payerChain).Balance)
			require.Equal(t, initialBalance+route.merchantCredit, l.getState(merchantChain).Balance)
			last := l.blocks[len(l.blocks)-1].Consumed[0]
			require.Equal(t, protocol.Message{
				Sender: last.Sender, Recipient: last.Recipient, Sequence: 1, Kind: route.expectedLastKind,
				OperationID: request.Operation.ID, Payer: payerChain, Amount: 5, Data: route.leg.Reference,
			}, last)
		})
	}
}

func TestDuplicateDeliveryIsCreditedOnce(t *testing.T) {
	l := newTestLedger(t)
	l.executeBlock(payerChain, nil, l.newTransfer(payerChain, protocol.Leg{Recipient: merchantChain, Amount: 5}))
	messages := l.listOutbox(payerChain)
	for range 2 {
		l.executeBlock(merchantChain, messages)
		require.EqualValues(t, initialBalance+5, l.getState(merchantChain).Balance, "the payment must be credited once")
		l.checkpointAndRestore(merchantChain)
	}
}

func TestTransferIsAllOrNone(t *testing.T) {
	l := newTestLedger(t)
	request := l.newTransfer(payerChain, protocol.Leg{Recipient: merchantChain, Amount: initialBalance}, protocol.Leg{Amount: 1})
	require.Empty(t, l.executeBlock(payerChain, nil, request).Block.Outgoing)
	outcome, found, err := l.getChain(payerChain).voter.FindOutcome(request.Operation.ID)
	require.NoError(t, err)
	require.True(t, found && outcome.Describe().MatchesDigest(request.Digest) && !outcome.Describe().MatchesDigest(protocol.Hash{}))
	require.Equal(t, protocol.ResultInsufficientFunds, outcome.Result)

	overflowing := l.newTransfer(payerChain, protocol.Leg{Amount: math.MaxUint64}, protocol.Leg{Amount: 2})
	forged := protocol.Message{Sender: merchantChain, Sequence: 1, Kind: protocol.MessageCredit, Amount: math.MaxUint64}
	require.Nil(t, l.executeBlock(payerChain, []protocol.Message{forged}, overflowing).Block)
	require.EqualValues(t, initialBalance, l.getState(payerChain).Balance)
}

func TestOperationIDWindow(t *testing.T) {
	l := newTestLedger(t)
	ttl, start := l.context.Network.OperationTTL, l.context.Timestamp
	newOperation := func(offset time.Duration) protocol.Operation {
		return protocol.Operation{ID: protocol.ComposeOperationID(start.Add(offset), [16]byte{}), Kind: protocol.OperationPublish}
	}
	for offset, executes := range map[time.Duration]bool{-ttl - time.Millisecond: false, -ttl: true, ttl: true, ttl + time.Millisecond: false} {
		require.Equal(t, executes, l.executeOperation(newOperation(offset)).Block != nil, offset)
	}
	oldest := newOperation(-ttl)
	l.context.Timestamp = oldest.ID.Timestamp().Add(l.context.Network.OutcomeRetention)
	for _, isDropped := range []bool{false, true} {
		l.checkpointAndRestore(payerChain)
		restored := l.getChain(payerChain).voter
		_, found, err := restored.FindOutcome(oldest.ID)
		require.NoError(t, err)
		require.Equal(t, []bool{isDropped, isDropped}, []bool{!found, restored.IsOutcomeDropped(oldest.ID)})
		l.context.Timestamp++
	}
	l.context.Timestamp = start
	require.Nil(t, l.executeOperation(oldest).Block, "a dropped ID must not execute, whatever the timestamp")
}

func TestChangeOwnerAppliesWithinItsBlock(t *testing.T) {
	l := newTestLedger(t)
	change := l.newRequest(protocol.Operation{Kind: protocol.OperationChangeOwner, Owner: otherKey})
	byOldOwner, byNewOwner := l.newTransfer(payerChain, protocol.Leg{Amount: 1}), l.newTransfer(payerChain, protocol.Leg{Amount: 1})
	byNewOwner.Key = otherKey
	require.Equal(t, []Request{change, byNewOwner}, l.executeBlock(payerChain, nil, change, byOldOwner, byNewOwner).Authorizations)
}

func TestOpeningKeepsChannelsAndHappensOnce(t *testing.T) {
	l := newTestLedger(t)
	for i, expected := range []protocol.Result{protocol.ResultApplied, protocol.ResultAlreadyOpen} {
		l.executeBlock(payerChain, nil, l.newTransfer(payerChain, protocol.Leg{Recipient: unopenedChain, Amount: 5}))
		l.drainOutboxes()
		opening := protocol.Operation{Chain: unopenedChain, Kind: protocol.OperationOpenChain, ChainKind: protocol.ChainAccount, Owner: []protocol.PublicKey{ownerKey, otherKey}[i]}
		require.Equal(t, expected, l.executeOperation(opening).Block.Operations[0].Result)
		l.context.Timestamp++
	}
	channel, err := l.getChain(unopenedChain).voter.ReadChannel(payerChain)
	require.NoError(t, err)
	require.Equal(t, Channel{Sent: 1, Received: 2, RefundedAt: l.context.Timestamp - 2}, channel)
	require.Equal(t, ownerKey, l.getState(unopenedChain).Owner)
	require.EqualValues(t, 5, l.getState(unopenedChain).Balance)
}

func TestSubscriberLimit(t *testing.T) {
	l := newTestLedger(t)
	var messages []protocol.Message
	for i := range protocol.ChainID(protocol.MaxSubscribers + 1) {
		messages = append(messages, protocol.Message{Sender: 1000 - i, Recipient: relayChain, Sequence: 1, Kind: protocol.MessageSubscribe})
	}
	require.Len(t, l.executeBlock(relayChain, messages).Acks, len(messages), "a refused subscription is still consumed")
	before := l.getState(relayChain).Subscribers
	removal := []protocol.Message{{Sender: 990, Recipient: relayChain, Sequence: 2, Kind: protocol.MessageUnsubscribe}}
	published := l.executeBlock(relayChain, removal, l.newRequest(protocol.Operation{Chain: relayChain, Kind: protocol.OperationPublish}))
	require.Len(t, published.Block.Outgoing, protocol.MaxSubscribers-1)
	require.True(t, len(before) == protocol.MaxSubscribers && slices.IsSorted(before), "an earlier version must not change")
}

func TestLargestTransferFitsBesideAFullInbox(t *testing.T) {
	l := newTestLedger(t)
	legs := slices.Repeat([]protocol.Leg{{Recipient: merchantChain, Amount: 1}}, protocol.MaxLegs)
	reference := make([]byte, (protocol.MaxOperationBytes-l.newTransfer(payerChain, legs...).Operation.EncodedSize())/len(legs))
	for i := range legs {
		legs[i].Reference = reference
	}
	inbox := make([]protocol.Message, 2*protocol.MaxBlockConsumed)
	for i := range inbox {
		inbox[i] = protocol.Message{Sender: merchantChain, Sequence: protocol.Sequence(i + 1), Kind: protocol.MessageEvent}
	}
	first := l.executeBlock(payerChain, inbox, l.newTransfer(payerChain, legs...), l.newTransfer(payerChain, legs...))
	require.Len(t, first.Authorizations, 1)
	require.NotEmpty(t, first.Acks)
	require.LessOrEqual(t, first.BlockBytes, protocol.MaxBlockBytes)
	require.Equal(t, first.Acks[0].Sequence+protocol.MaxBlockConsumed, l.executeBlock(payerChain, inbox).Acks[0].Sequence)
}

func TestOneCommitteeChangePerEpoch(t *testing.T) {
	l := newTestLedger(t)
	for _, step := range []struct {
		current, proposed protocol.Epoch
		isApplied         bool
	}{{0, 2, false}, {0, 1, true}, {0, 1, false}, {0, 2, false}, {1, 2, true}} {
		l.context.Epoch.Epoch = step.current
		change := &protocol.CommitteeChange{Record: protocol.EpochRecord{
			Epoch: step.proposed, Members: []protocol.Member{{Name: "member", Key: otherKey}}, RegistrarKey: registrarKey,
			GovernanceKeys: []protocol.PublicKey{otherKey}, GovernanceThreshold: 1, ProtocolVersion: protocol.Version3,
		}}
		block := l.executeOperation(protocol.Operation{Chain: protocol.AdminChain, Kind: protocol.OperationChangeCommittee, Change: change}).Block
		require.Equal(t, step.isApplied, block.FindCommitteeChange() != nil, step)
	}
}
