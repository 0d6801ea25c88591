package answers

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// subjectChain is the chain that every call of listCalls asks about.
const subjectChain = 2

// nodeMethods describe the node and no chain. GetRecoveryLog, which is never forwarded, has its own check.
var nodeMethods = []string{"GetNetwork", "ListEpochChanges", "GetStatus", "StoreReservations", "GetRecoveryLog"}

// provableMethods have answers in listCalls that a node can fetch from other validators with a proof.
var provableMethods = []string{"GetBlock", "FindBlock", "GetPayment"}

// subject is a payment to subjectChain and a record that it wrote.
type subject struct {
	transfer, record             *client.Operation
	transferResult, recordResult client.Result
}

func (n *testNetwork) createSubject() *subject {
	s := &subject{transfer: n.signTransfer(1, subjectChain, 5), record: n.SignAsOwner(client.NewSetRecord(subjectChain, []byte("key"), []byte("value")))}
	s.transferResult, s.recordResult = n.requireStatus(client.StatusCredited, s.transfer), n.requireStatus(client.StatusSent, s.record)
	return s
}

func getError[T any](_ T, err error) error { return err }

func joinItemError(err error, failure *cairnv1.Error) error {
	if failure != nil {
		return failure
	}
	return err
}

func drainStream[T any](stream *connect.ServerStreamForClient[T], err error) error {
	if err != nil {
		return err
	}
	for stream.Receive() {
		continue
	}
	return errors.Join(stream.Err(), stream.Close())
}

func waitForCredit(ctx context.Context, service cairnv1.CairnServiceClient, query *cairnv1.CreditQuery, routing cairnv1.Routing) error {
	response, err := service.WaitCredits(ctx, &cairnv1.WaitCreditsRequest{Queries: []*cairnv1.CreditQuery{query}, Routing: routing})
	if err != nil {
		return err
	}
	return joinItemError(nil, response.Results[0].Error)
}

func waitForStreamedCredit(ctx context.Context, service cairnv1.CairnServiceClient, query *cairnv1.CreditQuery, routing cairnv1.Routing) error {
	stream, err := service.SubmitStream(ctx)
	if err != nil {
		return err
	}
	defer func() { _, _ = stream.CloseRequest(), stream.CloseResponse() }()
	err = stream.Send(&cairnv1.SubmitStreamRequest{CreditQueries: []*cairnv1.CreditQuery{query}, Routing: routing})
	for err == nil {
		var response *cairnv1.SubmitStreamResponse
		if response, err = stream.Receive(); len(response.GetCredits()) > 0 {
			return joinItemError(err, response.Credits[0].Error)
		}
	}
	return err
}

// listCalls returns, by method name, a call to node that asks about s.
func (n *testNetwork) listCalls(node localnet.Node, s *subject, routing cairnv1.Routing) map[string]func() error {
	ctx, service, options := n.ctx, n.connectNode(node), &cairnv1.ReadOptions{Routing: routing}
	query := apiconv.BuildCreditQuery(s.transfer, 0, s.transferResult.BatchHeight)
	return map[string]func() error{
		"Submit":       func() error { return joinItemError(nil, n.submitOperation(node, s.record, routing).Error) },
		"WaitCredits":  func() error { return waitForCredit(ctx, service, query, routing) },
		"SubmitStream": func() error { return waitForStreamedCredit(ctx, service, query, routing) },
		"GetPosition": func() error {
			return getError(service.GetPosition(ctx, &cairnv1.GetPositionRequest{Options: options}))
		},
		"GetBalances": func() error {
			response, err := service.GetBalances(ctx, &cairnv1.GetBalancesRequest{Chains: []uint64{subjectChain}, Options: options})
			if err != nil {
				return err
			}
			return joinItemError(nil, response.Balances[0].Error)
		},
		"GetChain": func() error {
			return getError(service.GetChain(ctx, &cairnv1.GetChainRequest{Chain: subjectChain, Options: options}))
		},
		"GetChains": func() error {
			return getError(service.GetChains(ctx, &cairnv1.GetChainsRequest{Chains: []uint64{subjectChain}, Options: options}))
		},
		"ListChains": func() error { return getError(service.ListChains(ctx, &cairnv1.ListChainsRequest{Options: options})) },
		"ListQueue": func() error {
			_, err := service.ListQueue(ctx, &cairnv1.ListQueueRequest{Options: options})
			if err != nil && cairnv1.ConvertError(err).Is(client.ErrInvalidRequest) {
				return nil // A node that may answer says that protocol version 3 has no queues.
			}
			return err
		},
		"GetRecord": func() error {
			return getError(service.GetRecord(ctx, &cairnv1.GetRecordRequest{Chain: subjectChain, Key: s.record.Key, Options: options}))
		},
		"ListRecords": func() error {
			return getError(service.ListRecords(ctx, &cairnv1.ListRecordsRequest{Chain: subjectChain, Options: options}))
		},
		"ListOutbox": func() error {
			return getError(service.ListOutbox(ctx, &cairnv1.ListOutboxRequest{Chain: subjectChain, Options: options}))
		},
		"GetChannels": func() error {
			response, err := service.GetChannels(ctx, &cairnv1.GetChannelsRequest{Queries: []*cairnv1.ChannelQuery{{Chain: subjectChain}}, Options: options})
			if err != nil {
				return err
			}
			return joinItemError(nil, response.States[0].Error)
		},
		"GetBlock": func() error {
			return getError(service.GetBlock(ctx, &cairnv1.GetBlockRequest{
				Chain: subjectChain, Height: uint64(s.recordResult.BlockHeight), BatchHeight: uint64(s.recordResult.BatchHeight), Routing: routing,
			}))
		},
		"StreamBatches": func() error {
			return drainStream(service.StreamBatches(ctx, &cairnv1.StreamBatchesRequest{Routing: routing}))
		},
		"WatchChain": func() error {
			return drainStream(service.WatchChain(ctx, &cairnv1.WatchChainRequest{Chain: subjectChain, Routing: routing}))
		},
		"WatchChains": func() error {
			request := &cairnv1.WatchChainsRequest{Cursors: []*cairnv1.ChainCursor{{Chain: 1}, {Chain: subjectChain}}, Routing: routing}
			return drainStream(service.WatchChains(ctx, request))
		},
		"GetPayment": func() error {
			return getError(service.GetPayment(ctx, &cairnv1.GetPaymentRequest{Sender: new(uint64(subjectChain)), Id: s.record.ID.String(), Routing: routing}))
		},
		"FindBlock": func() error {
			return getError(service.FindBlock(ctx, &cairnv1.FindBlockRequest{Chain: new(uint64(subjectChain)), OperationId: s.record.ID[:], Routing: routing}))
		},
		"StreamStatement": func() error {
			return drainStream(service.StreamStatement(ctx, &cairnv1.StreamStatementRequest{Chain: subjectChain, Routing: routing}))
		},
		"CheckpointChain": func() error {
			return getError(service.CheckpointChain(ctx, &cairnv1.CheckpointChainRequest{Chain: subjectChain, Routing: routing}))
		},
		"CheckpointPartition": func() error {
			return getError(service.CheckpointPartition(ctx, &cairnv1.CheckpointPartitionRequest{Routing: routing}))
		},
	}
}

// requireEveryMethodRefused requires that node fails each method of the service, apart from
// exemptMethods, with expected. Without a routing option, a call must succeed if it has a proof and the chain
// is not stopped. Every other call must fail in the same way, and succeed on the first node that its error names.
func (n *testNetwork) requireEveryMethodRefused(node localnet.Node, s *subject, expected error, exemptMethods ...string) {
	local, forwarded := n.listCalls(node, s, routingLocal), n.listCalls(node, s, routingAny)
	var names []string
	methods := cairnv1.File_cairn_v1_service_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		names = append(names, string(methods.Get(index).Name()))
	}
	require.ElementsMatch(n.t, names, slices.AppendSeq(slices.Clone(nodeMethods), maps.Keys(local)), "each method needs an entry in listCalls or nodeMethods")
	for _, name := range names {
		if local[name] != nil && !slices.Contains(exemptMethods, name) {
			failure := cairnv1.ConvertError(local[name]())
			assert.True(n.t, failure.Is(expected), "%s with ROUTING_LOCAL returned %q, expected %v", name, failure, expected)
			err := forwarded[name]()
			if slices.Contains(provableMethods, name) && !errors.Is(expected, client.ErrStopped) {
				assert.NoError(n.t, err, "%s with a proof from another validator", name)
				continue
			}
			assert.ErrorIs(n.t, cairnv1.ConvertError(err), expected, "%s without a routing option", name)
			other := n.RequireOtherNodes(node, err)[0]
			assert.NoError(n.t, n.listCalls(other, s, routingAny)[name](), "%s on %s, which %s has named", name, other, node)
		}
	}
}

func TestStoppedChainIsRefusedByEveryMethod(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nil)
	node := n.ListNodes()[0]
	n.stopChain(node, subjectChain)
	s := n.createSubject()
	n.requireEveryMethodRefused(node, s, client.ErrStopped, "CheckpointPartition", "GetPosition")
	height := uint64(s.recordResult.BatchHeight)
	_, err := n.connectNode(node).GetRecoveryLog(n.ctx, &cairnv1.GetRecoveryLogRequest{FirstBatchHeight: height, LastBatchHeight: height})
	require.ErrorIs(t, cairnv1.ConvertError(err), client.ErrStopped, "GetRecoveryLog of a batch with a block of the chain")

	// The payer's chain runs, so its requests succeed as far as they have proofs, and the Go client gets the batches from another node.
	payment, err := n.connectNode(node).GetPayment(n.ctx, &cairnv1.GetPaymentRequest{Sender: new(uint64(1)), Id: s.transfer.ID.String(), IncludeReceipt: true})
	require.NoError(t, err)
	require.Len(t, payment.Receipt.Entries, 2)
	submission := &cairnv1.Submission{EncodedOperation: codec.Encode(n.signTransfer(1, subjectChain, 1)), Wait: cairnv1.Wait_WAIT_CREDITED}
	submit := func(node localnet.Node) *cairnv1.SubmitResult {
		response, err := n.connectNode(node).Submit(n.ctx, &cairnv1.SubmitRequest{Submissions: []*cairnv1.Submission{submission}})
		require.NoError(t, err)
		return response.Results[0]
	}
	sent := submit(node)
	require.Equal(t, cairnv1.Status_STATUS_SENT, sent.Status, "%v", sent)
	require.ErrorIs(t, sent.Error, client.ErrStopped)
	require.Equal(t, cairnv1.Status_STATUS_CREDITED, submit(n.RequireOtherNodes(node, sent.Error)[0]).Status)
	require.NoError(t, n.client.StreamBatches(n.ctx, 0, client.StreamOptions{Last: s.recordResult.BatchHeight}, func(*client.CertifiedBatch) error { return nil }))
}

// requireCertifiedBatchStreamed limits the exemption of StreamBatches, which names a partition and no chain. Node
// must return the batch with s.record exactly as other does, so that nothing comes from its copy of the chain.
func (n *testNetwork) requireCertifiedBatchStreamed(node, other localnet.Node, s *subject) {
	height := uint64(s.recordResult.BatchHeight)
	readBatch := func(source localnet.Node) *cairnv1.Batch {
		var batch *cairnv1.Batch
		n.waitUntil(func() bool {
			stream, err := n.connectNode(source).StreamBatches(n.ctx, &cairnv1.StreamBatchesRequest{AfterBatchHeight: height - 1, LastBatchHeight: height, Routing: routingLocal})
			require.NoError(n.t, err)
			defer stream.Close()
			if !stream.Receive() {
				require.ErrorIs(n.t, cairnv1.ConvertError(stream.Err()), client.ErrNotReady)
				return false
			}
			batch = stream.Msg().Batch
			return true
		})
		batch.Signers = nil // A batch can have several certificates.
		return batch
	}
	expected, actual := readBatch(other), readBatch(node)
	require.True(n.t, slices.ContainsFunc(expected.Blocks, func(block *cairnv1.Block) bool { return block.Chain == subjectChain }))
	require.True(n.t, proto.Equal(expected, actual), "%s streams batch %v, expected %v", node, actual, expected)
}

// refuseSubjectChain wipes the first node, which then gets only corrupt snapshots of subjectChain.
func (n *testNetwork) refuseSubjectChain() {
	t := n.t
	joiner, sources := n.ListNodes()[:1], n.ListNodes()[1:]
	changed := n.requireStatus(client.StatusCredited, n.signTransfer(1, subjectChain, 1))
	checkpoint, err := n.client.CheckpointPartition(n.ctx, 0)
	require.NoError(t, err)
	for _, source := range sources {
		n.waitUntil(func() bool {
			response, err := n.connectNode(source).GetStatus(n.ctx, &cairnv1.GetStatusRequest{})
			return err == nil && response.Status.Partitions[0].Ledger.SavepointBatchHeight > max(checkpoint.BatchHeight, uint64(changed.BatchHeight))+2
		})
	}
	require.NoError(t, n.UpdateFaults(n.ctx, sources, func(settings *fault.Settings) {
		settings.CorruptSnapshots = fault.Rule{Probability: 1, Chain: new(client.ChainID(subjectChain))}
	}))
	require.NoError(t, n.Wipe(n.ctx, joiner))
	n.waitForRefusal(joiner[0], subjectChain, client.ErrChainRefused)
}

func TestChainWithACorruptSnapshotIsRefusedByEveryMethod(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, nil)
	n.refuseSubjectChain()
	s := n.createSubject()
	n.requireEveryMethodRefused(n.ListNodes()[0], s, client.ErrChainRefused, "StreamBatches", "CheckpointPartition", "GetPosition")
	n.requireCertifiedBatchStreamed(n.ListNodes()[0], n.ListNodes()[1], s)
}
