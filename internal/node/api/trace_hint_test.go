package api

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// channelStub has one state for the payer and one for the recipient.
type channelStub struct {
	stubNode
	payer, recipient *cairnv1.ChannelState
}

func (n channelStub) GetChannels(_ context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	response := &cairnv1.GetChannelsResponse{Position: &cairnv1.Position{BatchHeight: n.fixture.height.Load()}}
	for _, query := range request.Queries {
		state := n.recipient
		if query.Chain == uint64(payerID) {
			state = n.payer
		}
		response.States = append(response.States, state)
	}
	return response, nil
}

func TestOtherValidatorsCannotDecideATrace(t *testing.T) {
	const account, placeholder = cairnv1.ChainKind_CHAIN_KIND_ACCOUNT, cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER
	for name, stub := range map[string]channelStub{
		"credited":   {payer: &cairnv1.ChannelState{CreditSequence: 5}, recipient: &cairnv1.ChannelState{Kind: account, Received: 5}},
		"refunded":   {payer: &cairnv1.ChannelState{CreditSequence: 5}, recipient: &cairnv1.ChannelState{Kind: placeholder, Received: 5}},
		"never sent": {payer: &cairnv1.ChannelState{}, recipient: &cairnv1.ChannelState{Kind: account}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newForwardingFixture(4)
			stub.fixture = f
			f.addMembers(t, stub)
			server, _ := f.startForwarder(t, forwarderSigner)
			var result *cairnv1.CreditResult
			waiter := &creditWaiter{
				ctx: t.Context(), query: apiconv.BuildCreditQuery(newTransfer(time.Now(), payerID+1), 0, 0), isSent: true,
				done: func(_ int, answer *cairnv1.CreditResult) { result = answer },
			}
			server.resolveSettledCredits([]*creditWaiter{waiter})
			require.Nil(t, result)
			server.traceSentCredits(t.Context(), []*creditWaiter{waiter})
			require.Equal(t, cairnv1.Status_STATUS_UNSPECIFIED, result.Status)
			require.True(t, result.Error.Retryable)
		})
	}
}

func TestOtherValidatorsCannotDenyARecipient(t *testing.T) {
	f := newForwardingFixture(4)
	f.addMembers(t, channelStub{stubNode: stubNode{fixture: f}, recipient: &cairnv1.ChannelState{Kind: cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER}})
	server, _ := f.startForwarder(t, forwarderSigner)
	entry := &submission{request: &cairnv1.Submission{}, operation: newTransfer(time.Now(), payerID+1)}
	admitted := make(chan []*submission, 1)
	server.admitSubmissions(t.Context(), nil, []*submission{entry}, func(entries []*submission) { admitted <- entries })
	require.Equal(t, []*submission{entry}, <-admitted)
}
