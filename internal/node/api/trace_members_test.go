package api

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// channelStub has one state for the payer and one for the recipient.
type channelStub struct {
	stubNode
	payer, recipient *cairnv1.ChannelState
}

func (n channelStub) GetChannels(ctx context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	response, err := n.stubNode.GetChannels(ctx, request)
	for _, query := range request.Queries {
		state := n.recipient
		if query.Chain == uint64(payerID) {
			state = n.payer
		}
		response.States = append(response.States, state)
	}
	return response, err
}

// startWithFaultyMember starts a forwarder whose first candidate is the only one of four members that is served by faulty.
func (f *forwardingFixture) startWithFaultyMember(t *testing.T, faulty, honest cairnv1.CairnServiceHandler) (*Server, cairnv1.CairnServiceClient) {
	faultyKey := f.committee.Members[0].PublicKey()
	f.addNode(t, nodepool.Node{Key: faultyKey}, faulty)
	for _, member := range f.committee.Members[1:] {
		f.addNode(t, nodepool.Node{Key: member.PublicKey()}, honest)
	}
	server, service := f.startForwarder(t, forwarderSigner)
	for _, endpoint := range server.pool.ListEndpoints() {
		if endpoint.Key != faultyKey {
			endpoint.MarkFailed()
		}
	}
	return server, service
}

func TestOneMemberCannotDecideATrace(t *testing.T) {
	const account, placeholder = cairnv1.ChainKind_CHAIN_KIND_ACCOUNT, cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER
	newPayer := func(sequence uint64) *cairnv1.ChannelState {
		return &cairnv1.ChannelState{Kind: account, CreditSequence: sequence}
	}
	newRecipient := func(kind cairnv1.ChainKind, received uint64) *cairnv1.ChannelState {
		return &cairnv1.ChannelState{Kind: kind, Received: received}
	}
	for name, test := range map[string]struct {
		falsePayer, falseRecipient, recipient *cairnv1.ChannelState
		expected                              cairnv1.Status
	}{
		"refunded":             {newPayer(5), newRecipient(account, 5), newRecipient(placeholder, 5), cairnv1.Status_STATUS_REFUNDED},
		"in flight":            {newPayer(5), newRecipient(account, 5), newRecipient(account, 4), cairnv1.Status_STATUS_UNSPECIFIED},
		"low sequence number":  {newPayer(1), newRecipient(account, 4), newRecipient(account, 4), cairnv1.Status_STATUS_UNSPECIFIED},
		"high sequence number": {newPayer(math.MaxUint64), newRecipient(account, 5), newRecipient(account, 5), cairnv1.Status_STATUS_CREDITED},
		"never sent":           {newPayer(0), newRecipient(account, 0), newRecipient(account, 5), cairnv1.Status_STATUS_CREDITED},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForwardingFixture(4)
			server, _ := f.startWithFaultyMember(t,
				channelStub{stubNode{fixture: f}, test.falsePayer, test.falseRecipient}, channelStub{stubNode{fixture: f}, newPayer(5), test.recipient})
			query := apiconv.BuildCreditQuery(newTransfer(time.Now(), payerID+1), 0, 0)
			// On a busy machine, a lookup can time out, so each attempt is a new trace.
			require.Eventually(t, func() bool {
				status := cairnv1.Status_STATUS_UNSPECIFIED
				waiter := &creditWaiter{ctx: t.Context(), query: query, isSent: true, done: func(_ int, result *cairnv1.CreditResult) { status = result.Status }}
				server.resolveSettledCredits([]*creditWaiter{waiter})
				if waiter.isResolved() && status != test.expected {
					t.Errorf("the trace has status %v, expected %v", status, test.expected)
				}
				return waiter.progress.hop == hopRecipient && status == test.expected || t.Failed()
			}, 20*time.Second, time.Millisecond)
		})
	}
}
