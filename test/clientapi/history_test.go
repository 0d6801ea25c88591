package clientapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestPrunedHistoryComesFromTheArchive(t *testing.T) {
	n := startNetwork(t, func(spec *testnet.Spec) {
		spec.NodesPerValidator, spec.Archives = 1, 1
		spec.CheckpointInterval, spec.SavepointInterval, spec.OperationTTL, spec.OutcomeRetention = time.Second, time.Second, 5*time.Second, 6*time.Second
	})
	validator, archive := n.ListValidatorNodes(0)[0], n.ListArchiveNodes()[0]
	transfer := client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 5, HasVia: true, Via: relayChain})
	sent := n.requireStatus(client.StatusCredited, transfer)
	partition, ignoreBatch := n.client.Network().PartitionOf(1), func(*client.CertifiedBatch) error { return nil }
	for _, member := range n.ListValidatorNodes() {
		n.waitUntil(func() bool {
			_, checkpointErr := n.client.CheckpointChain(n.ctx, 1) // A checkpoint drops the outcome.
			retry, retryErr := n.connectNode(member).Submit(n.ctx, &cairnv1.SubmitRequest{Submissions: []*cairnv1.Submission{{EncodedOperation: codec.Encode(transfer)}}})
			streamErr := n.client.StreamBatches(n.ctx, partition, client.StreamOptions{After: sent.BatchHeight - 1, Validator: &member.Key}, ignoreBatch)
			return checkpointErr == nil && retryErr == nil && retry.Results[0].Error.Is(client.ErrOutcomeUnknown) && errors.Is(streamErr, client.ErrPruned)
		})
	}

	// Through one validator, which must fetch the proofs from the archive.
	n.client = n.connect(client.Config{NetworkID: n.client.Network().ID, Addresses: []string{validator.Addresses.API}, DisableDiscovery: true})
	require.Equal(t, sent.BlockHeight, n.requireStatus(client.StatusCredited, transfer).BlockHeight)
	require.Equal(t, initialBalance+5, n.getBalance(2))
	require.NoError(t, n.client.StreamBatches(n.ctx, partition, client.StreamOptions{Last: sent.BatchHeight}, ignoreBatch))
	var rows []*cairnv1.StatementRow
	collectRows := func(page []*cairnv1.StatementRow) error {
		rows = append(rows, page...)
		return nil
	}
	// Rows have no proof, so only a client that may call other nodes gets them.
	_, err := n.client.StreamStatement(n.ctx, 1, time.Time{}, time.Time{}, collectRows)
	require.Equal(t, archive.Key, harness.RequireOtherNodes(t, n.Network, validator, err)[0].Key)
	discovering := n.connect(client.Config{NetworkID: n.client.Network().ID, Addresses: []string{validator.Addresses.API}})
	period, err := discovering.StreamStatement(n.ctx, 1, time.Time{}, time.Time{}, collectRows)
	require.NoError(t, err)
	require.EqualValues(t, initialBalance, period.OpeningBalance)
	require.Len(t, rows, 1)
	for name, configuration := range map[string]client.Config{
		"nodes":     {Nodes: []client.Node{netclient.ConvertNode(validator.BuildEntry()), netclient.ConvertNode(archive.BuildEntry())}},
		"addresses": {Addresses: []string{validator.Addresses.API, archive.Addresses.API}},
	} {
		configuration.Genesis, configuration.DisableDiscovery = n.client.Genesis(), true
		rows = nil
		_, err := n.connect(configuration).StreamStatement(n.ctx, 1, time.Time{}, time.Time{}, collectRows)
		require.NoError(t, err, "a client without discovery must call the named archive if it is among its %s", name)
		require.Len(t, rows, 1, name)
	}

	n.stopNodes(archive)
	err = n.client.StreamBatches(n.ctx, partition, client.StreamOptions{}, func(*client.CertifiedBatch) error { return errors.New("pruned range was skipped") })
	require.ErrorIs(t, err, client.ErrUnavailable)
}

func TestWatchResumesOnAnyNode(t *testing.T) {
	n := startNetwork(t, nil)
	n.client = n.connect(client.Config{NetworkID: n.client.Network().ID, Addresses: []string{n.ListNodes()[0].Addresses.API}})
	require.Len(t, n.client.ListNodes(), len(n.ListNodes()))
	errComplete := errors.New("received the payment")
	var cursor client.BatchHeight
	var amounts []uint64
	for index := range 4 {
		transfer := n.signOperation(client.NewTransfer(1, client.Leg{Recipient: 2, Amount: client.Amount(index + 1)}))
		n.client.SubmitAsync(n.ctx, transfer, client.SubmitOptions{}, func(client.Result, error) {})
		options := client.StreamOptions{After: cursor, Follow: true, Validator: &n.ListValidatorNodes(index)[0].Key}
		require.ErrorIs(t, n.client.WatchChain(n.ctx, 2, options, func(update client.ChainUpdate) (err error) {
			cursor = update.Cursor
			for _, block := range update.Blocks {
				for _, message := range block.Consumed {
					amounts, err = append(amounts, message.Amount), errComplete
				}
			}
			return err
		}), errComplete)
		_, err := n.client.CheckpointChain(n.ctx, 2)
		require.NoError(t, err)
	}
	require.Equal(t, []uint64{1, 2, 3, 4}, amounts)
}

// tamperingNode forwards calls to an honest node and alters the responses.
type tamperingNode struct {
	cairnv1.UnimplementedCairnServiceHandler
	honest cairnv1.CairnServiceClient
}

func (n tamperingNode) GetChain(ctx context.Context, request *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	response, err := n.honest.GetChain(ctx, request)
	if err == nil {
		response.Chain.Balance++
	}
	return response, err
}

// WatchChain omits the chain's first block.
func (n tamperingNode) WatchChain(ctx context.Context, request *cairnv1.WatchChainRequest, output *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	input, err := n.honest.WatchChain(ctx, request)
	for hasOmitted := false; err == nil && input.Receive(); hasOmitted = hasOmitted || len(input.Msg().Proofs) > 0 {
		if hasOmitted {
			err = output.Send(input.Msg())
		}
	}
	return err
}

func TestTamperingIsDetected(t *testing.T) {
	n := startNetwork(t, func(spec *testnet.Spec) { spec.NodesPerValidator = 1 })
	transfer := client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 5, Reference: []byte("invoice 7")})
	n.requireStatus(client.StatusCredited, transfer)
	second := n.requireStatus(client.StatusCredited, client.NewTransfer(1, transfer.Legs...))
	honest := n.ListNodes()[0]
	_, err := n.client.GetChain(n.ctx, 1, client.ReadOptions{Validator: &honest.Key, MinHeight: second.BlockHeight})
	require.NoError(t, err)

	_, handler := cairnv1.NewCairnServiceHandler(tamperingNode{honest: n.connectNode(honest)})
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	configuration := netclient.BuildConfig(n.directory)
	configuration.Nodes[0].Address, configuration.TLS = server.URL, &tls.Config{RootCAs: x509.NewCertPool()}
	configuration.TLS.RootCAs.AddCert(server.Certificate())
	deceived := n.connect(configuration)
	for _, id := range []client.ChainID{1, 9} { // The latest block of chain 9 is a checkpoint.
		_, err := deceived.GetChain(n.ctx, id, client.ReadOptions{Validator: &honest.Key})
		require.ErrorIs(t, err, client.ErrInvalidProof)
	}
	err = deceived.WatchChain(n.ctx, 1, client.StreamOptions{Validator: &honest.Key}, func(client.ChainUpdate) error { return nil })
	require.ErrorIs(t, err, client.ErrInvalidProof)

	found, err := n.client.GetReceipt(n.ctx, 1, transfer.ID, client.ReceiptOptions{DiscloseBlocks: true})
	require.NoError(t, err)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, found.Payment.Status)
	for index, block := range found.Receipt.Blocks {
		altered := proto.CloneOf(found.Receipt)
		altered.Blocks[index] = bytes.ReplaceAll(block, []byte("invoice 7"), []byte("invoice 8"))
		_, err := client.VerifyReceipt(n.directory.Genesis, nil, altered)
		require.Error(t, err)
	}
	found.Receipt.Blocks = found.Receipt.Blocks[:1]
	payment, err := client.VerifyReceipt(n.directory.Genesis, nil, found.Receipt)
	require.NoError(t, err)
	require.Equal(t, cairnv1.Status_STATUS_SENT, payment.Status)
}
