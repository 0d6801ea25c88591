package measurements

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	paymentCount    = 500
	paymentInterval = 10 * time.Millisecond
	// recordChain is an account, and so is every chain above it.
	recordChain = 20
	recordKey   = "key"
)

// payment is a credited transfer that the benchmarks look up.
type payment struct {
	*client.Operation
	client.Result
}

// fixture is a running test network and payments on it.
type fixture struct {
	ctx    context.Context
	client *client.Client
	// services holds the plain client of one node for each protocol.
	services   map[string]cairnv1.CairnServiceClient
	keyring    *netdir.Keyring
	chainCount uint64
	payments   []payment
}

// BenchmarkCalls reports the latency of each API call, for a random chain or payment
// each time. It needs a running test network in CAIRN_NETWORK.
func BenchmarkCalls(b *testing.B) {
	f := newFixture(b)
	f.submitPayments(b)
	b.Run("Go", f.measureClient)
	for name, service := range f.services {
		b.Run(name, func(b *testing.B) { f.measureService(b, service) })
	}
}

func newFixture(b *testing.B) *fixture {
	directory, err := netdir.Open(os.Getenv("CAIRN_NETWORK"))
	if err != nil {
		b.Skipf("CAIRN_NETWORK names no network: %v", err)
	}
	f := &fixture{ctx: b.Context(), chainCount: directory.Genesis.ChainCount}
	f.keyring, err = netdir.OpenKeyring(directory.Path)
	require.NoError(b, err)
	config := netclient.BuildConfig(directory)
	f.client, err = client.New(f.ctx, config)
	require.NoError(b, err)
	b.Cleanup(f.client.Close)
	address := directory.Nodes[0].APIAddress
	f.services = map[string]cairnv1.CairnServiceClient{"gRPC": f.client.ConnectNode(netclient.ConvertNode(directory.Nodes[0]))}
	if config.Token == "" { // The JSON client has neither TLS nor a credential.
		f.services["JSON"] = cairnv1.NewCairnServiceClient(http.DefaultClient, "http://"+address, connect.WithProtoJSON())
	}
	return f
}

func (f *fixture) submitPayments(b *testing.B) {
	f.payments = make([]payment, paymentCount)
	_, err := f.client.Submit(f.ctx, f.signOperation(client.NewSetRecord(recordChain, []byte(recordKey), []byte("value"))), client.SubmitOptions{})
	require.NoError(b, err)
	failures := make(chan error, paymentCount)
	for index := range f.payments {
		transfer := f.drawTransfer()
		f.client.SubmitAsync(f.ctx, transfer, client.SubmitOptions{Wait: client.WaitCredited}, func(result client.Result, err error) {
			f.payments[index] = payment{transfer, result}
			failures <- err
		})
		time.Sleep(paymentInterval)
	}
	for range f.payments {
		require.NoError(b, <-failures)
	}
}

func (f *fixture) signOperation(operation *client.Operation) *client.Operation {
	f.client.SignOperation(operation, f.keyring.ListOwnerKeys(operation.Chain)[0].NewSigner())
	return operation
}

func (f *fixture) drawChain() client.ChainID {
	return client.ChainID(recordChain + rand.N(f.chainCount-recordChain))
}

func (f *fixture) drawPayment() payment { return f.payments[rand.N(paymentCount)] }

func (f *fixture) drawTransfer() *client.Operation {
	sender := f.drawChain()
	return f.signOperation(client.NewTransfer(sender, client.Leg{Recipient: sender - 1, Amount: 1}))
}

// measureCall runs a sub-benchmark that reports the percentiles of call.
func measureCall(b *testing.B, name string, call func() (any, error)) {
	b.Run(name, func(b *testing.B) {
		var durations []time.Duration
		for b.Loop() {
			durations = append(durations, timeCall(b, call))
		}
		reportPercentiles(b, "", durations)
	})
}

func timeCall(b *testing.B, call func() (any, error)) time.Duration {
	// Calls without a pause would all fall between two batches.
	time.Sleep(rand.N(4 * time.Millisecond))
	start := time.Now()
	_, err := call()
	require.NoError(b, err)
	return time.Since(start)
}

func reportPercentiles(b *testing.B, prefix string, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, prefix+"p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, prefix+"p99-ms")
}

func (f *fixture) measureClient(b *testing.B) {
	ctx, c, latest := f.ctx, f.client, client.ReadOptions{}
	measureCall(b, "GetBlock", func() (any, error) {
		p := f.drawPayment()
		return c.GetBlock(ctx, p.Chain, p.BlockHeight, p.BatchHeight)
	})
	measureCall(b, "GetChains", func() (any, error) {
		var ids []client.ChainID
		for len(ids) < 100 {
			if id := f.drawChain(); c.Network().PartitionOf(id) == 0 {
				ids = append(ids, id)
			}
		}
		return c.GetChains(ctx, 0, ids, latest)
	})
	measureCall(b, "GetRecord", func() (any, error) { return c.GetRecord(ctx, recordChain, []byte(recordKey), latest) })
	measureCall(b, "ListRecords", func() (any, error) { return c.ListRecords(ctx, f.drawChain(), nil, latest) })
	measureCall(b, "ListOutbox", func() (any, error) { return c.ListOutbox(ctx, f.drawChain(), nil, latest) })
	measureCall(b, "WatchChain", func() (any, error) {
		return nil, c.WatchChain(ctx, f.drawChain(), client.StreamOptions{}, func(client.ChainUpdate) error { return nil })
	})
	measureCall(b, "StreamStatement", func() (any, error) {
		return c.StreamStatement(ctx, f.drawChain(), time.Time{}, time.Time{}, func([]*cairnv1.StatementRow) error { return nil })
	})
	measureCall(b, "CheckpointChain", func() (any, error) { return c.CheckpointChain(ctx, f.drawChain()) })
	measureCall(b, "Submit", func() (any, error) {
		return c.Submit(ctx, f.drawTransfer(), client.SubmitOptions{Wait: client.WaitCredited})
	})
}

func (f *fixture) measureService(b *testing.B, s cairnv1.CairnServiceClient) {
	ctx, drawID := f.ctx, func() uint64 { return uint64(f.drawChain()) }
	measureCall(b, "GetChain", func() (any, error) { return s.GetChain(ctx, &cairnv1.GetChainRequest{Chain: drawID()}) })
	measureCall(b, "GetPayment", func() (any, error) {
		p := f.drawPayment()
		return checkCredited(s.GetPayment(ctx, &cairnv1.GetPaymentRequest{Sender: new(uint64(p.Chain)), Id: p.ID.String(), IncludeReceipt: true}))
	})
	measureCall(b, "GetBlock", func() (any, error) {
		p := f.drawPayment()
		return s.GetBlock(ctx, &cairnv1.GetBlockRequest{Chain: uint64(p.Chain), Height: uint64(p.BlockHeight), BatchHeight: uint64(p.BatchHeight)})
	})
	measureCall(b, "FindBlock", func() (any, error) {
		p := f.drawPayment()
		return s.FindBlock(ctx, &cairnv1.FindBlockRequest{Chain: new(uint64(p.Chain)), OperationId: p.ID[:]})
	})
	measureCall(b, "WaitCredits", func() (any, error) {
		p := f.drawPayment()
		return s.WaitCredits(ctx, &cairnv1.WaitCreditsRequest{Queries: []*cairnv1.CreditQuery{apiconv.BuildCreditQuery(p.Operation, 0, p.BatchHeight)}})
	})
	measureCall(b, "GetChannels", func() (any, error) {
		id := f.drawChain()
		queries := []*cairnv1.ChannelQuery{{Chain: uint64(id), Recipient: new(drawID())}}
		return s.GetChannels(ctx, &cairnv1.GetChannelsRequest{Partition: uint32(f.client.Network().PartitionOf(id)), Queries: queries})
	})
	measureCall(b, "GetRecord", func() (any, error) {
		return s.GetRecord(ctx, &cairnv1.GetRecordRequest{Chain: recordChain, Key: []byte(recordKey)})
	})
	measureCall(b, "ListRecords", func() (any, error) { return s.ListRecords(ctx, &cairnv1.ListRecordsRequest{Chain: drawID()}) })
	measureCall(b, "ListOutbox", func() (any, error) { return s.ListOutbox(ctx, &cairnv1.ListOutboxRequest{Chain: drawID()}) })
	measureCall(b, "ListChains", func() (any, error) { return s.ListChains(ctx, &cairnv1.ListChainsRequest{StartChain: drawID()}) })
	measureCall(b, "GetNetwork", func() (any, error) { return s.GetNetwork(ctx, &cairnv1.GetNetworkRequest{}) })
	measureCall(b, "GetStatus", func() (any, error) { return s.GetStatus(ctx, &cairnv1.GetStatusRequest{}) })
	measureCall(b, "ListEpochChanges", func() (any, error) { return s.ListEpochChanges(ctx, &cairnv1.ListEpochChangesRequest{}) })
	measureCall(b, "StreamBatches", func() (any, error) {
		p := f.drawPayment()
		partition, height := uint32(f.client.Network().PartitionOf(p.Chain)), uint64(p.BatchHeight)
		return countResponses(s.StreamBatches(ctx, &cairnv1.StreamBatchesRequest{Partition: partition, AfterBatchHeight: height - 1, LastBatchHeight: height}))
	})
	measureCall(b, "WatchChain", func() (any, error) {
		return countResponses(s.WatchChain(ctx, &cairnv1.WatchChainRequest{Chain: drawID()}))
	})
	measureCall(b, "StreamStatement", func() (any, error) {
		return countResponses(s.StreamStatement(ctx, &cairnv1.StreamStatementRequest{Chain: drawID()}))
	})
	measureCall(b, "CheckpointChain", func() (any, error) { return s.CheckpointChain(ctx, &cairnv1.CheckpointChainRequest{Chain: drawID()}) })
	measureCall(b, "Submit", func() (any, error) {
		submission := &cairnv1.Submission{Operation: apiconv.DescribeOperation(f.drawTransfer()), Wait: cairnv1.Wait_WAIT_CREDITED}
		response, err := s.Submit(ctx, &cairnv1.SubmitRequest{Submissions: []*cairnv1.Submission{submission}})
		if err == nil && response.Results[0].Error != nil {
			err = response.Results[0].Error
		}
		return response, err
	})
}

func countResponses[Response any](stream *connect.ServerStreamForClient[Response], err error) (int, error) {
	if err != nil {
		return 0, err
	}
	count := 0
	for stream.Receive() {
		count++
	}
	return count, errors.Join(stream.Err(), stream.Close())
}
