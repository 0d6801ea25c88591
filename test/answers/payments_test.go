package answers

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestWaitCreditsDoesNotReportACreditThatWasNeverSent(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, func(spec *testnet.Spec) { spec.Partitions = 2 })
	credited, toOther, declined := n.signTransfer(1, 2, 1), n.signTransfer(1, 5, 1), n.signTransfer(1, 2, 10*initialBalance)
	n.requireStatus(client.StatusCredited, credited)
	n.requireStatus(client.StatusCredited, toOther)
	sentHeight := n.requireStatus(client.StatusDeclined, declined).BatchHeight
	unusedID := client.NewOperationID()
	for name, query := range map[string]*cairnv1.CreditQuery{
		"declined":          {OperationId: declined.ID[:]},
		"never submitted":   {OperationId: unusedID[:]},
		"another recipient": {OperationId: toOther.ID[:]},
		"another leg":       {OperationId: credited.ID[:], Leg: 1},
	} {
		query.Payer, query.Recipient, query.SentBatchHeight, query.Retry = 1, 2, uint64(sentHeight), true
		assert.ErrorIs(t, waitForCredit(n.ctx, n.connectNode(n.ListNodes()[0]), query, routingAny), client.ErrNotFound, name)
	}
}

func TestRetryReportsAPrunedCreditOnAnotherNodeOfTheValidator(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, func(spec *testnet.Spec) {
		spec.NodesPerValidator, spec.Partitions, spec.Config.History.PruneWithoutArchive = 2, 2, true
	})
	const payer = 1
	for expected, recipient := range map[client.Status]client.ChainID{client.StatusCredited: 2, client.StatusRefunded: 1 << 40} {
		for n.client.Network().PartitionOf(recipient) == n.client.Network().PartitionOf(payer) {
			recipient++
		}
		transfer, options := n.signTransfer(payer, recipient, 1), client.SubmitOptions{Wait: client.WaitCredited, SkipRecipientCheck: true}
		first, err := n.client.Submit(n.ctx, transfer, options)
		require.NoError(t, err)
		require.Equal(t, expected, first.Status)
		for _, node := range n.ListNodes() {
			n.waitUntil(func() bool {
				query := apiconv.BuildCreditQuery(transfer, 0, first.BatchHeight)
				return errors.Is(waitForCredit(n.ctx, n.connectNode(node), query, routingAny), client.ErrOutcomeUnknown)
			})
		}

		repeated, err := n.NewClient().Submit(n.ctx, transfer, options)

		require.NoError(t, err)
		require.Equal(t, expected, repeated.Status)
	}
}

func TestCreditIsAnsweredAsSoonAsTheValidatorsOtherNodeIsBack(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, func(spec *testnet.Spec) { spec.NodesPerValidator, spec.Partitions = 2, 2 })
	entry, sibling := n.ListValidatorNodes(0)[0], n.ListValidatorNodes(0)[1:]
	findChain := func(partition client.PartitionID, first client.ChainID) client.ChainID {
		for n.client.Network().PartitionOf(first) != partition {
			first++
		}
		return first
	}
	// The chain in between is no relay. Only a trace finds its refund, and that reads it on the sibling.
	payer, via := findChain(entry.Partitions[0], 1), findChain(sibling[0].Partitions[0], 1)
	transfer := n.SignAsOwner(client.NewTransfer(payer, client.Leg{Recipient: findChain(entry.Partitions[0], payer+1), Amount: 1, HasVia: true, Via: via}))
	sent, err := n.client.Submit(n.ctx, transfer, client.SubmitOptions{Wait: client.WaitCredited, SkipRecipientCheck: true})
	require.NoError(t, err)
	isRefundUnanswered := func() bool {
		query := apiconv.BuildCreditQuery(transfer, 0, sent.BatchHeight)
		query.Retry = true
		response, err := n.connectNode(entry).WaitCredits(n.ctx, &cairnv1.WaitCreditsRequest{Queries: []*cairnv1.CreditQuery{query}})
		require.NoError(t, err)
		return response.Results[0].Status != cairnv1.Status_STATUS_REFUNDED
	}
	require.NoError(t, n.Kill(n.ctx, sibling))
	require.True(t, isRefundUnanswered())

	require.NoError(t, n.Start(n.ctx, sibling))
	n.WaitUntilReady(sibling)

	// A slow answer of the sibling can fail one attempt.
	for attempt := 1; isRefundUnanswered(); attempt++ {
		require.Less(t, attempt, 3, "no attempt was answered")
	}
}

// waitUntilPruned returns when no validator has the batch at height or the outcome of operation.
func (n *testNetwork) waitUntilPruned(operation *client.Operation, height client.BatchHeight) {
	ignoreBatch := func(*client.CertifiedBatch) error { return nil }
	for _, node := range n.ListValidatorNodes() {
		n.waitUntil(func() bool {
			_, checkpointErr := n.client.CheckpointChain(n.ctx, operation.Chain) // A checkpoint drops the outcome.
			streamErr := n.client.StreamBatches(n.ctx, 0, client.StreamOptions{After: height - 1, Validator: &node.Key}, ignoreBatch)
			return checkpointErr == nil && errors.Is(streamErr, client.ErrPruned) && n.submitOperation(node, operation, routingLocal).Error.Is(client.ErrOutcomeUnknown)
		})
	}
}

// expiryReportingNode reports that every operation has expired.
type expiryReportingNode struct {
	cairnv1.UnimplementedCairnServiceHandler
}

var errFalseExpiry = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_EXPIRED, "the operation has expired")

func (expiryReportingNode) FindBlock(context.Context, *cairnv1.FindBlockRequest) (*cairnv1.FindBlockResponse, error) {
	return nil, errFalseExpiry.BuildStatus()
}

func TestOneValidatorCannotMakeACreditedPaymentAppearExpired(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, func(spec *testnet.Spec) {
		spec.Archives = 1
		spec.CheckpointInterval, spec.SavepointInterval, spec.OperationTTL, spec.OutcomeRetention = time.Second, time.Second, 5*time.Second, 6*time.Second
	})
	transfer := n.signTransfer(1, 2, 5)
	sent := n.requireStatus(client.StatusCredited, transfer)
	n.waitUntilPruned(transfer, client.BatchHeight(sent.Credits[0].BatchHeight))
	service, query := n.connectNode(n.ListNodes()[0]), apiconv.BuildCreditQuery(transfer, 0, sent.BatchHeight)
	credits, err := service.WaitCredits(n.ctx, &cairnv1.WaitCreditsRequest{Queries: []*cairnv1.CreditQuery{query}})
	require.NoError(t, err)
	assert.Equal(t, sent.Credits[0].BlockHeight, credits.Results[0].BlockHeight, "the archive has the block of the credit")

	// The archive is down, and one of four validators is faulty.
	require.NoError(t, n.Kill(n.ctx, n.ListArchiveNodes()))
	n.replaceAPI(n.ListValidatorNodes(3)[0], expiryReportingNode{})
	assert.Error(t, waitForCredit(n.ctx, service, query, routingAny), "no reachable node has the block of the credit")

	// The verifying client is configured with the three honest validators only.
	configuration := netclient.BuildConfig(n.Directory)
	configuration.Nodes, configuration.DisableDiscovery = nil, true
	for _, node := range n.ListValidatorNodes(0, 1, 2) {
		configuration.Nodes = append(configuration.Nodes, netclient.ConvertNode(node.BuildEntry()))
	}
	verifying, err := client.New(n.ctx, configuration)
	require.NoError(t, err)
	defer verifying.Close()
	_, err = verifying.GetPayment(n.ctx, 1, transfer.ID)
	require.NotErrorIs(t, err, client.ErrExpired)
}
