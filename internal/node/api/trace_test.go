package api

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// traceModel is four real chains whose messages and acks a test delivers one at a time.
type traceModel struct {
	t       *rapid.T
	context chain.Context
	chains  map[protocol.ChainID]*chain.Chain
	// settled holds the true status of each payment that has reached its end.
	settled map[protocol.OperationID]cairnv1.Status
}

const (
	payerID protocol.ChainID = iota
	relayID
	accountID
	unopenedID
)

func newTraceModel(t *rapid.T) *traceModel {
	m := &traceModel{
		t:       t,
		context: chain.Context{Network: &protocol.Network{Parameters: protocol.DefaultParameters()}, Epoch: &protocol.EpochRecord{}, Timestamp: 1 << 40},
		chains:  map[protocol.ChainID]*chain.Chain{unopenedID: chain.NewPlaceholder(unopenedID, nil)},
		settled: map[protocol.OperationID]cairnv1.Status{},
	}
	for id, kind := range map[protocol.ChainID]protocol.ChainKind{payerID: protocol.ChainAccount, relayID: protocol.ChainRelay, accountID: protocol.ChainAccount} {
		m.chains[id], _ = chain.NewGenesis(chain.Account{ID: id, Owner: protocol.PublicKey{1}, Kind: kind, Balance: 1 << 30}, merkle.Ref{}, nil)
	}
	return m
}

func (m *traceModel) execute(id protocol.ChainID, messages []protocol.Message, requests []chain.Request) {
	m.context.BatchHeight++
	draft := chain.NewDraft(m.chains[id])
	_, err := draft.BuildBlock(&m.context, messages, requests)
	require.NoError(m.t, err)
	m.chains[id] = draft.Chain()
}

func (m *traceModel) sendPayment(leg protocol.Leg) *cairnv1.CreditQuery {
	m.context.Timestamp++
	operation := &protocol.Operation{
		Chain: payerID, ID: protocol.ComposeOperationID(m.context.Timestamp, [16]byte{}), Kind: protocol.OperationTransfer, Legs: []protocol.Leg{leg},
	}
	m.execute(payerID, nil, []chain.Request{{Operation: operation, Key: protocol.PublicKey{1}}})
	return apiconv.BuildCreditQuery(operation, 0, m.context.BatchHeight)
}

// deliverMessages consumes up to limit messages of one channel, and optionally acknowledges them.
func (m *traceModel) deliverMessages(sender, recipient protocol.ChainID, limit int, acknowledge bool) {
	channel, err := m.chains[recipient].ReadChannel(sender)
	require.NoError(m.t, err)
	var messages []protocol.Message
	require.NoError(m.t, m.chains[sender].IterateOutbox(recipient, channel.Received+1, func(entry *protocol.OutboxEntry) bool {
		if message := entry.Message; message.Recipient == recipient {
			messages = append(messages, message)
			if recipient == accountID && !message.HasFinalRecipient {
				m.settled[message.OperationID] = cairnv1.Status_STATUS_CREDITED
			} else if recipient != relayID {
				m.settled[message.OperationID] = cairnv1.Status_STATUS_REFUNDED
			}
		}
		return len(messages) < limit
	}))
	m.execute(recipient, messages, nil)
	if acknowledge {
		ack := protocol.Ack{Sender: sender, Recipient: recipient, Sequence: channel.Received + protocol.Sequence(len(messages))}
		draft := chain.NewDraft(m.chains[sender])
		require.NoError(m.t, draft.ApplyAcks([]protocol.Ack{ack}))
		m.chains[sender] = draft.Chain()
	}
}

func (m *traceModel) lookUpChannels(lookups []*channelLookup) {
	for _, lookup := range lookups {
		state, err := describeChannels(v3.WrapChain(m.chains[protocol.ChainID(lookup.query.Chain)]), lookup.query)
		require.NoError(m.t, err)
		lookup.state, lookup.batchHeight = state, uint64(m.context.BatchHeight)
	}
}

// A trace never reports a credit before it happens or with the wrong status, and
// reports every credit once delivery is complete.
func TestTraceAgreesWithExecution(t *testing.T) {
	routes := []protocol.Leg{
		{Amount: 1, Recipient: accountID},
		{Amount: 1, Recipient: unopenedID},
		{Amount: 1, Recipient: accountID, HasVia: true, Via: relayID},
		{Amount: 1, Recipient: unopenedID, HasVia: true, Via: relayID},
		{Amount: 1, Recipient: accountID, HasVia: true, Via: unopenedID},
	}
	channels := [][2]protocol.ChainID{{payerID, relayID}, {payerID, accountID}, {payerID, unopenedID}, {relayID, accountID}, {relayID, unopenedID}}
	rapid.Check(t, func(t *rapid.T) {
		model := newTraceModel(t)
		var waiters []*creditWaiter
		traceAll := func() {
			creditTracer{model.context.Network.OperationTTL, model.lookUpChannels}.traceCredits(waiters, func(waiter *creditWaiter, result *cairnv1.CreditResult) {
				require.Nil(t, result.Error)
				require.Equal(t, model.settled[protocol.OperationID(waiter.query.OperationId)], result.Status)
				waiter.resolved.Store(true)
			})
			waiters = slices.DeleteFunc(waiters, func(waiter *creditWaiter) bool { return waiter.resolved.Load() })
		}
		t.Repeat(map[string]func(*rapid.T){
			"pay": func(t *rapid.T) {
				route := rapid.SampledFrom(routes).Draw(t, "route")
				for range rapid.SampledFrom([]int{0, 0, 0, 1, 2, maxScannedMessages}).Draw(t, "untraced") {
					model.sendPayment(route)
				}
				waiters = append(waiters, &creditWaiter{query: model.sendPayment(route)})
			},
			"deliver": func(t *rapid.T) {
				channel := rapid.SampledFrom(channels).Draw(t, "channel")
				model.deliverMessages(channel[0], channel[1], rapid.IntRange(1, 80).Draw(t, "limit"), rapid.Bool().Draw(t, "acknowledge"))
			},
			"trace": func(*rapid.T) { traceAll() },
		})
		for _, channel := range channels {
			model.deliverMessages(channel[0], channel[1], math.MaxInt, false)
		}
		traceAll()
		require.Empty(t, waiters)
	})
}

// A sequence number of a channel says nothing about a stream, nor the reverse.
func TestTraceAcrossTheConversion(t *testing.T) {
	const convertedMs, sentMs = 1 << 40, 1<<40 + 5
	const account, unknown = cairnv1.ChainKind_CHAIN_KIND_ACCOUNT, "ERROR_REASON_OUTCOME_UNKNOWN"
	type state = cairnv1.ChannelState
	converted := func(fields *state) *state {
		fields.Kind, fields.HasStreams, fields.ConvertedMs, fields.LastRefundMs = account, true, convertedMs, convertedMs
		return fields
	}
	sentAfter := converted(&state{CreditSequence: 2, CreditSentMs: sentMs})
	for name, test := range map[string]struct {
		payer, recipient *state
		via              *uint64
		expected         string
	}{
		"converted outcome":       {payer: converted(&state{}), expected: unknown},
		"recipient converted":     {payer: &state{CreditSequence: 9}, recipient: converted(&state{}), expected: unknown},
		"recipient not converted": {payer: sentAfter, recipient: &state{Kind: account, Received: 9}},
		"in flight":               {payer: sentAfter, recipient: converted(&state{Received: 1})},
		"consumed":                {payer: sentAfter, recipient: converted(&state{Received: 2}), expected: "STATUS_CREDITED"},
		"via the payer":           {payer: sentAfter, recipient: converted(&state{Received: 2}), via: new(uint64(payerID)), expected: "STATUS_CREDITED"},
	} {
		lookUpChannels := func(lookups []*channelLookup) {
			switch lookup := lookups[0]; {
			case lookup.query.Chain == uint64(accountID):
				lookup.state = test.recipient
			case lookup.query.GetRecipient() == uint64(accountID):
				lookup.state = test.payer
			default:
				lookup.state = converted(&state{})
			}
		}
		id := protocol.ComposeOperationID(convertedMs-1, [16]byte{})
		waiter := &creditWaiter{query: &cairnv1.CreditQuery{Payer: uint64(payerID), Recipient: uint64(accountID), Via: test.via, OperationId: id[:]}}
		var actual string
		creditTracer{time.Minute, lookUpChannels}.traceCredits([]*creditWaiter{waiter}, func(_ *creditWaiter, result *cairnv1.CreditResult) {
			if actual = result.Status.String(); result.Error != nil {
				actual = result.Error.Reason.String()
			}
		})
		require.Equal(t, test.expected, actual, name)
	}
}
