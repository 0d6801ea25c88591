package promises

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

const (
	// The chains from firstLateChain on are opened during the faults. They move no money.
	firstLateChain  client.ChainID = 1 << 30
	openingInterval                = 250 * time.Millisecond
	// Each write begins up to maxWriteDelay after the start of its round, and the opening after half of that.
	maxWriteDelay    = 60 * time.Millisecond
	maxOpeningsAhead = 10

	notAppliedAnswer = "not applied"
	sentAnswer       = "sent"
)

// writeAnswer is the answer to the only submission of a write, whose record has the operation ID as its key.
type writeAnswer struct {
	description string
	isSent      bool
}

// writeRecord holds, by chain and key, each write that was answered as sent, as not applied or with a final error.
type writeRecord struct {
	mutex   sync.Mutex
	answers map[client.ChainID]map[string]writeAnswer
	// lastExpiry is when the latest of them expires.
	lastExpiry time.Time
}

// scheduleRacingWrites opens chains, and concurrently writes to each through every node and through
// a client. Validators at different heights then disagree about whether to refuse a write.
func (w *workload) scheduleRacingWrites() {
	registrarKey, err := w.Keyring.FindRegistrarKey()
	if !assert.NoError(w.t, err) {
		return
	}
	random := rand.New(rand.NewPCG(w.Spec.Seed, 4))
	startAfter := func(delay, timeout time.Duration, submit func(context.Context)) {
		w.submitters.Go(func() {
			time.Sleep(delay)
			ctx, cancel := context.WithTimeout(w.t.Context(), timeout)
			defer cancel()
			submit(ctx)
		})
	}
	drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(maxWriteDelay))) }
	for id := firstLateChain; async.Sleep(w.schedule, openingInterval) == nil; id++ {
		startAfter(maxWriteDelay/2, lookupTimeout, func(ctx context.Context) {
			opening := client.NewOpenChain(id, netdir.DeriveOwnerKey(*w.Keyring.OwnerSeed, id).NewSigner().PublicKey(), client.ChainAccount)
			w.clients[0].SignOperation(opening, registrarKey.NewSigner())
			_, _ = w.clients[0].Submit(ctx, opening, client.SubmitOptions{}) // If it fails, no write executes.
		})
		for _, node := range w.clients[0].ListNodes() {
			startAfter(drawDelay(), lookupTimeout, func(ctx context.Context) { w.writeThroughNode(ctx, node, id) })
			// A paused validator may receive this refused write before the opening, and process it afterwards.
			later := id + client.ChainID(random.IntN(maxOpeningsAhead))
			startAfter(drawDelay(), lookupTimeout, func(ctx context.Context) { w.writeThroughNode(ctx, node, later) })
			startAfter(drawDelay(), lookupTimeout, func(ctx context.Context) { w.writeThroughNode(ctx, node, max(id-1, firstLateChain)) })
		}
		startAfter(drawDelay(), lookupTimeout, func(ctx context.Context) { w.writeThroughClient(ctx, id) })
		// The short timeout makes the client abandon an attempt.
		startAfter(0, drawDelay(), func(ctx context.Context) { w.writeThroughClient(ctx, max(id-1, firstLateChain)) })
	}
}

func (w *workload) signWrite(id client.ChainID) *client.Operation {
	write := client.NewSetRecord(id, nil, []byte{1})
	write.Key = []byte(write.ID.String())
	return w.SignAsOwner(write)
}

func (w *workload) writeThroughClient(ctx context.Context, id client.ChainID) {
	write := w.signWrite(id)
	result, err := w.clients[1].Submit(ctx, write, client.SubmitOptions{})
	w.recordWrite(write, "the client", result.Status == client.StatusSent, cairnv1.ConvertError(err))
}

// writeThroughNode also checks that, after node has acknowledged the write, no node of its validator denies it.
func (w *workload) writeThroughNode(ctx context.Context, node client.Node, id client.ChainID) {
	write, call := w.signWrite(id), w.beginCall(node, "Submit", id)
	response, err := call.service.Submit(ctx, &cairnv1.SubmitRequest{Submissions: []*cairnv1.Submission{{EncodedOperation: codec.Encode(write)}}})
	if err != nil {
		w.recordWrite(write, call.String(), false, cairnv1.ConvertError(err))
		return
	}
	result := response.Results[0]
	w.recordWrite(write, call.String(), result.Status == cairnv1.Status_STATUS_SENT, result.Error)
	if result.Status != cairnv1.Status_STATUS_SENT || node.Archive {
		return
	}
	call.raiseFloor(node.Name, result.BatchHeight)
	for _, sibling := range w.clients[0].ListNodes() {
		if sibling.Key == node.Key {
			w.checkWriteVisible(ctx, sibling, write)
		}
	}
}

func (w *workload) checkWriteVisible(ctx context.Context, node client.Node, write *client.Operation) {
	requireNoDenial := func(call *nodeCall, err error) {
		if failure := cairnv1.ConvertError(err); failure != nil {
			assert.False(w.t, failure.Is(client.ErrNotFound) || failure.Is(client.ErrUnknownChain) || failure.Is(client.ErrExpired),
				"a read of partition %d went backward: %s denies the write %s that its validator has acknowledged: %v", call.partition, call, write.ID, failure)
		}
	}
	call := w.beginCall(node, "GetRecord", write.Chain)
	record, err := call.service.GetRecord(ctx, &cairnv1.GetRecordRequest{Chain: uint64(write.Chain), Key: write.Key})
	requireNoDenial(call, checkPosition(call, record, err))

	call = w.beginCall(node, "GetPayment", write.Chain)
	_, err = call.service.GetPayment(ctx, &cairnv1.GetPaymentRequest{Sender: new(uint64(write.Chain)), Id: write.ID.String()})
	requireNoDenial(call, err)
}

func (w *workload) recordWrite(write *client.Operation, source string, isSent bool, failure *cairnv1.Error) {
	switch {
	case isSent:
		w.countAnswer(sentAnswer)
	case failure.GetEffect() == client.EffectNotApplied:
		w.countAnswer(notAppliedAnswer)
	case failure.GetEffect() != client.EffectFinal:
		return
	}
	w.writes.mutex.Lock()
	defer w.writes.mutex.Unlock()
	if expiry := write.ID.Timestamp().Time().Add(w.Spec.OperationTTL); expiry.After(w.writes.lastExpiry) {
		w.writes.lastExpiry = expiry
	}
	if w.writes.answers[write.Chain] == nil {
		w.writes.answers[write.Chain] = map[string]writeAnswer{}
	}
	w.writes.answers[write.Chain][string(write.Key)] = writeAnswer{fmt.Sprintf("%s answered with effect %v, error %v", source, failure.GetEffect(), failure), isSent}
}

// checkWrites checks that each write that was answered as sent has executed, and no other one of writeRecord.
// It first waits until the writes have expired in every partition.
func (w *workload) checkWrites() {
	connection := w.clients[0]
	heights := map[client.PartitionID]uint64{}
	for partition := range client.PartitionID(w.Spec.CountPartitions()) {
		require.Eventually(w.t, func() bool {
			response, err := connection.GetChannels(w.NewContext(), partition, nil, client.ReadOptions{})
			heights[partition] = response.GetPosition().GetBatchHeight()
			return err == nil && time.UnixMilli(response.Position.TimestampMs).After(w.writes.lastExpiry)
		}, harness.Timeout, pollInterval, "certified time of partition %d", partition)
	}
	service := connection.ConnectNode(connection.ListNodes()[0])
	for id, answers := range w.writes.answers {
		request := &cairnv1.ListRecordsRequest{Chain: uint64(id), Options: &cairnv1.ReadOptions{MinBatchHeight: heights[connection.Network().PartitionOf(id)]}}
		var response *cairnv1.ListRecordsResponse
		require.Eventually(w.t, func() bool {
			var err error
			response, err = service.ListRecords(w.NewContext(), request)
			return err == nil || errors.Is(cairnv1.ConvertError(err), client.ErrUnknownChain)
		}, harness.Timeout, time.Millisecond, "records of chain %d", id)
		require.Empty(w.t, response.GetNextPageToken())
		isExecuted := map[string]bool{}
		for _, record := range response.GetRecords() {
			isExecuted[string(record.Key)] = true
		}
		for key, answer := range answers {
			if answer.isSent {
				assert.True(w.t, isExecuted[key], "write %s of chain %d is lost, although it was sent: %s", key, id, answer.description)
			} else {
				assert.False(w.t, isExecuted[key], "write %s of chain %d executed, although %s", key, id, answer.description)
			}
		}
	}
}
