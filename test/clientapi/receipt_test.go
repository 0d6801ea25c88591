package clientapi

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/client"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestReceiptProvesOneLegOfAPayrollAndContainsNoOther(t *testing.T) {
	const relayedLeg, refundedLeg, relayedAndRefundedLeg, legCount = 1, 5000, 9999, 10_000
	const maxReceiptBytes = 6 << 10
	n := startNetwork(t, nil)
	legs := make([]client.Leg, legCount)
	for index := range legs {
		legs[index] = client.Leg{
			Recipient: client.ChainID(4 + index%30), Amount: client.Amount(1 + index%7), Reference: fmt.Appendf(nil, "salary %d", index),
		}
	}
	for _, index := range []int{relayedLeg, relayedAndRefundedLeg} {
		legs[index].HasVia, legs[index].Via = true, relayChain
	}
	legs[refundedLeg].Recipient, legs[relayedAndRefundedLeg].Recipient = unopenedChain, unopenedChain
	payroll := n.signOperation(client.NewTransfer(1, legs...))
	_, err := n.client.Submit(n.ctx, payroll, client.SubmitOptions{SkipRecipientCheck: true})
	require.NoError(t, err)

	service := n.connectNode(n.ListNodes()[0])
	request := &cairnv1.GetPaymentRequest{Sender: new(uint64(1)), Id: payroll.ID.String(), IncludeReceipt: true}
	for index, expected := range map[uint32]struct {
		status cairnv1.Status
		route  []uint64
	}{
		0:                     {cairnv1.Status_STATUS_CREDITED, []uint64{4}},
		relayedLeg:            {cairnv1.Status_STATUS_CREDITED, []uint64{relayChain, 5}},
		refundedLeg:           {cairnv1.Status_STATUS_REFUNDED, []uint64{unopenedChain, 1}},
		relayedAndRefundedLeg: {cairnv1.Status_STATUS_REFUNDED, []uint64{relayChain, unopenedChain, 1}},
	} {
		var response *cairnv1.GetPaymentResponse
		request.Leg = &index
		n.waitUntil(func() bool {
			response, err = service.GetPayment(n.ctx, request)
			return err == nil && slices.ContainsFunc(response.Payment.Legs, func(leg *cairnv1.PaymentLeg) bool { return len(leg.Steps) == len(expected.route) })
		})
		encoded, err := proto.Marshal(response.Receipt)
		require.NoError(t, err)
		require.Equal(t, 1, bytes.Count(encoded, []byte("salary")))
		require.Less(t, len(encoded), maxReceiptBytes)
		t.Logf("receipt with %d steps: %d bytes", len(expected.route), len(encoded))

		payment, err := client.VerifyReceipt(n.directory.Genesis, nil, response.Receipt)
		require.NoError(t, err)
		require.Equal(t, expected.status, payment.Status)
		require.Empty(t, payment.Digest, "the digest would confirm guesses about the other legs")
		require.Len(t, payment.Legs, 1)
		require.True(t, proto.Equal(response.Payment.Legs[0], payment.Legs[0]), "the entries must agree with the blocks")
		require.Equal(t, legs[index].Reference, payment.Legs[0].Reference)
		require.EqualValues(t, legs[index].Amount, payment.Legs[0].Amount)
		for position, step := range payment.Legs[0].Steps {
			require.Equal(t, expected.route[position], step.Chain)
		}
	}
	for _, request.Leg = range []*uint32{nil, new(uint32(legCount)), new(uint32(1 << 16))} {
		_, err := service.GetPayment(n.ctx, request)
		require.ErrorContains(t, err, "has 10000 legs")
	}
}

func TestReceiptWithWholeBlocksDescribesOnlyTheRequestedLeg(t *testing.T) {
	n := startNetwork(t, nil)
	transfer := n.signOperation(client.NewTransfer(1, client.Leg{Recipient: 4, Amount: 1}, client.Leg{Recipient: 5, Amount: 2}))
	_, err := n.client.Submit(n.ctx, transfer, client.SubmitOptions{Wait: client.WaitCredited})
	require.NoError(t, err)
	found, err := n.client.GetReceipt(n.ctx, 1, transfer.ID, client.ReceiptOptions{Leg: new(uint32(1)), DiscloseBlocks: true})
	require.NoError(t, err)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, found.Payment.Status)
	require.Len(t, found.Payment.Legs, 1)
	require.EqualValues(t, 5, found.Payment.Legs[0].Recipient)
}
