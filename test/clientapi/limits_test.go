package clientapi

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The limits in docs/reference/api.md.
const (
	maxRequestBytes = 16 << 20
	maxRequestItems = 10_000
	maxRequestLegs  = 100_000
	maxPageItems    = 1000
	maxPageBytes    = 2 << 20
)

func useOnePartition(spec *testnet.Spec) { spec.NodesPerValidator, spec.Partitions = 1, 1 }

func TestRequestAboveSizeLimitIsRefused(t *testing.T) {
	n := startNetwork(t, useOnePartition)
	member := n.ListNodes()[0]
	service := n.connectNode(member)
	for name, limited := range map[string]struct {
		limit int
		call  func(count int) (any, error)
	}{
		"Submit": {maxRequestItems, func(count int) (any, error) {
			return service.Submit(n.ctx, &cairnv1.SubmitRequest{Submissions: slices.Repeat([]*cairnv1.Submission{{}}, count)})
		}},
		"WaitCredits": {maxRequestItems, func(count int) (any, error) {
			return service.WaitCredits(n.ctx, &cairnv1.WaitCreditsRequest{Queries: slices.Repeat([]*cairnv1.CreditQuery{{}}, count)})
		}},
		"SubmitStream": {maxRequestItems, func(count int) (any, error) {
			stream, err := service.SubmitStream(n.ctx)
			require.NoError(t, err)
			require.NoError(t, stream.Send(&cairnv1.SubmitStreamRequest{
				Submissions: []*cairnv1.Submission{{}}, CreditQueries: slices.Repeat([]*cairnv1.CreditQuery{{}}, count-1),
			}))
			require.NoError(t, stream.CloseRequest())
			return stream.Receive()
		}},
		"GetChannels": {maxPageItems, func(count int) (any, error) {
			return service.GetChannels(n.ctx, &cairnv1.GetChannelsRequest{Queries: slices.Repeat([]*cairnv1.ChannelQuery{{}}, count)})
		}},
	} {
		_, err := limited.call(limited.limit)
		require.NoError(t, err, name)
		_, err = limited.call(limited.limit + 1)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err), name)
		require.ErrorContains(t, err, fmt.Sprintf("limit of %d", limited.limit), name)
	}

	jsonService := cairnv1.NewCairnServiceClient(http.DefaultClient, "http://"+member.Addresses.API, connect.WithProtoJSON())
	for _, service := range []cairnv1.CairnServiceClient{service, jsonService} {
		for size, expected := range map[int]connect.Code{maxRequestBytes - 64: connect.CodeInvalidArgument, maxRequestBytes: connect.CodeResourceExhausted} {
			_, err := service.GetPayment(n.ctx, &cairnv1.GetPaymentRequest{Id: string(bytes.Repeat([]byte("a"), size))})
			require.Equal(t, expected, connect.CodeOf(err), "ID of %d bytes", size)
		}
	}

	// The transfers are unsigned, so that those within the limit end at the signature check.
	const legCount = 10_000
	transfer := apiconv.DescribeOperation(client.NewTransfer(1, slices.Repeat([]client.Leg{{Recipient: 2, Amount: 1}}, legCount)...))
	submissions := slices.Repeat([]*cairnv1.Submission{{Operation: transfer, Wait: cairnv1.Wait_WAIT_CREDITED, SkipRecipientCheck: true}}, maxRequestLegs/legCount+1)
	response, err := service.Submit(n.ctx, &cairnv1.SubmitRequest{Submissions: submissions})
	require.NoError(t, err)
	require.ErrorIs(t, response.Results[len(submissions)-2].Error, client.ErrInvalidSignature)
	require.ErrorContains(t, response.Results[len(submissions)-1].Error, fmt.Sprintf("more than %d legs", maxRequestLegs))
}

func TestPageEndsAtItemAndByteLimits(t *testing.T) {
	const valueBytes = 32 << 10
	n := startNetwork(t, useOnePartition)
	n.requireReport("chain quota 2 --record-bytes 64MiB --unpaid-bytes-per-hour 64MiB", 0, `{"status": "sent"}`)
	for id, page := range map[client.ChainID]struct{ valueBytes, recordCount int }{1: {1, maxPageItems}, 2: {valueBytes, maxPageBytes / valueBytes}} {
		var submissions errgroup.Group
		for index := range page.recordCount + 1 {
			operation := n.signOperation(client.NewSetRecord(id, fmt.Append(nil, index), make([]byte, page.valueBytes)))
			submissions.Go(func() error {
				_, err := n.client.Submit(n.ctx, operation, client.SubmitOptions{})
				return err
			})
		}
		require.NoError(t, submissions.Wait())
		first, err := n.client.ListRecords(n.ctx, id, nil, client.ReadOptions{})
		require.NoError(t, err)
		require.Len(t, first.Records, page.recordCount)
		second, err := n.client.ListRecords(n.ctx, id, first.NextPageToken, client.ReadOptions{})
		require.NoError(t, err)
		require.Len(t, second.Records, 1)
		require.Empty(t, second.NextPageToken)
	}
}
