package promises

import (
	"context"
	"errors"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

const lookupTimeout = 5 * time.Second

// checkLookups checks that the lookups of submitter agree with its result payment, and never go backward.
// node, which may lag, must show the credit too if it is given the batch heights.
func (w *workload) checkLookups(submitter *client.Client, payment *loadhistory.Payment, node client.Node) {
	if payment.Status == string(client.StatusUnknown) {
		return
	}
	ctx, cancel := context.WithTimeout(w.t.Context(), lookupTimeout)
	defer cancel()
	var credited *cairnv1.Payment
	checkAnswer := func(response *cairnv1.GetPaymentResponse, err error) {
		if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrExpired) {
			return // The nodes may be unavailable.
		}
		w.lookupCount.Add(1)
		found := response.GetPayment()
		assert.EqualValues(w.t, payment.BlockHeight, found.GetBlockHeight(), "block height in a lookup of %+v, with error %v", *payment, err)
		if found.GetStatus() == cairnv1.Status_STATUS_CREDITED {
			credited = found
		} else {
			assert.Nil(w.t, credited, "a lookup of %+v went backward to %v", *payment, found)
		}
	}
	for range 2 {
		checkAnswer(submitter.GetPayment(ctx, payment.Sender, payment.ID))
	}
	if credited == nil {
		return
	}
	heights := make([]uint64, submitter.Network().PartitionCount)
	heights[submitter.Network().PartitionOf(payment.Sender)] = credited.BatchHeight
	heights[submitter.Network().PartitionOf(payment.Recipient)] = credited.Legs[0].Steps[0].BatchHeight
	response, err := submitter.ConnectNode(node).GetPayment(ctx, &cairnv1.GetPaymentRequest{Sender: new(credited.Sender), Id: credited.Id, MinBatchHeights: heights})
	if err != nil {
		err = cairnv1.ConvertError(err)
	}
	checkAnswer(response, err)
}

// checkExpiry checks that a client accepts the expiry of an ID that it never submitted, but not from only one node.
func (w *workload) checkExpiry() {
	require.Eventually(w.t, func() bool {
		_, err := w.clients[0].GetPayment(w.NewContext(), idleChain, w.unsubmittedID)
		return errors.Is(err, client.ErrExpired)
	}, harness.Timeout, pollInterval, "ID %s must expire", w.unsubmittedID)
	for _, node := range w.clients[0].ListNodes() {
		connection, err := client.New(w.NewContext(), client.Config{Genesis: w.Directory.Genesis, Nodes: []client.Node{node}, DisableDiscovery: true})
		require.NoError(w.t, err)
		_, err = connection.GetPayment(w.NewContext(), idleChain, w.unsubmittedID)
		connection.Close()
		require.Error(w.t, err)
		require.NotErrorIs(w.t, err, client.ErrExpired)
	}
}
