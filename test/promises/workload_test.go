package promises

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/test/harness"
)

const (
	historyFile   = "history.jsonl"
	readInterval  = 20 * time.Millisecond
	retryInterval = 100 * time.Millisecond
)

// workload is the clients of one run: skewed payments with reads from each validator,
// payments that are repeated under one ID, merchants with many channels, and a publisher with subscribers.
type workload struct {
	*harness.Network
	t *testing.T
	// clients verify their results, and choose their nodes independently.
	clients     [2]*client.Client
	historyPath string
	history     *loadhistory.Writer
	load        *loadgen.Run
	// schedule ends when no more submissions are to begin.
	schedule    context.Context
	endSchedule context.CancelFunc
	submitters  sync.WaitGroup
	events      eventRecord
	channels    channelRecord
	answers     answerRecord
	writes      writeRecord

	unsubmittedID client.OperationID

	provenReadCount, lookupCount atomic.Int64
}

func startWorkload(t *testing.T, network *harness.Network) *workload {
	w := &workload{
		Network: network, t: t, clients: [2]*client.Client{network.NewClient(), network.NewClient()},
		historyPath: filepath.Join(network.Path, historyFile), unsubmittedID: client.NewOperationID(),
	}
	w.schedule, w.endSchedule = context.WithCancel(t.Context())
	t.Cleanup(w.submitters.Wait)
	w.startSubscribers()

	target, err := loadgen.OpenTarget(t.Context(), network.Path, loadgen.TargetOptions{ClientCount: 3})
	require.NoError(t, err)
	t.Cleanup(target.Close)
	accounts, err := target.ListAccounts(t.Context())
	require.NoError(t, err)
	profile := loadgen.DefaultProfile()
	profile.Seed, profile.Rate, profile.Duration, profile.RelayShare, profile.MaxAmount = network.Spec.Seed, *rateFlag, 24*time.Hour, 0.3, 20
	payments, err := loadgen.NewSynthetic(profile, accounts)
	require.NoError(t, err)
	w.history, err = loadhistory.OpenWriter(w.historyPath)
	require.NoError(t, err)
	w.openCustomers()
	w.load = loadgen.Start(t.Context(), target, payments, loadgen.Options{Wait: client.WaitCredited, History: w.history, ReadInterval: readInterval})
	w.submitters.Go(w.publishEvents)
	w.submitters.Go(w.scheduleRetriedPayments)
	w.submitters.Go(w.scheduleMerchantPayments)
	if *customersFlag > 0 {
		w.submitters.Go(w.scheduleColdPayments)
		if !w.hasStreams() {
			w.submitters.Go(w.watchColdMap)
		}
	}
	w.startChainReaders()
	w.startChannelReaders()
	w.startMethodReaders()
	w.writes.answers = map[client.ChainID]map[string]writeAnswer{}
	w.submitters.Go(w.scheduleRacingWrites)
	return w
}

// stopSubmissions waits for every pending result, and closes the history.
func (w *workload) stopSubmissions() {
	w.endSchedule()
	w.load.Stop()
	require.Positive(w.t, w.load.Wait().Credited)
	w.submitters.Wait()
	require.NoError(w.t, w.history.Close())
	require.Positive(w.t, w.provenReadCount.Load())
	require.Positive(w.t, w.lookupCount.Load())
	w.checkAnswerCounts()

	counts := map[string]int{}
	w.forEachPayment(func(payment *loadhistory.Payment) {
		counts[payment.Status+"/"+payment.Reason]++
		if payment.Status == string(client.StatusSent) || payment.Status == string(client.StatusUnknown) {
			assert.Equal(w.t, "outcome_unknown", payment.Reason, "payment %+v must have a final result after the faults end", *payment)
		}
		if payment.Reason == "outcome_unknown" {
			age := time.UnixMicro(payment.CompletedAt).Sub(payment.ID.Timestamp().Time())
			assert.GreaterOrEqual(w.t, age, w.Spec.OutcomeRetention, "the outcome of %+v was dropped early", *payment)
		}
	})
	w.t.Logf("results %v, %d proven GetChains calls, %d lookups", counts, w.provenReadCount.Load(), w.lookupCount.Load())
}

func (w *workload) forEachPayment(visit func(*loadhistory.Payment)) {
	require.NoError(w.t, loadhistory.ReadFile(w.historyPath, func(record loadhistory.Record) error {
		if record.Payment != nil {
			visit(record.Payment)
		}
		return nil
	}))
}

func (w *workload) scheduleRetriedPayments() {
	random := rand.New(rand.NewPCG(w.Spec.Seed, 2))
	for async.Sleep(w.schedule, retryInterval) == nil {
		leg := client.Leg{Recipient: client.ChainID(40 + random.IntN(5)), Amount: client.Amount(1 + random.IntN(100))}
		switch random.IntN(5) {
		case 0:
			leg.Amount = w.Directory.Genesis.Supply
		case 1:
			leg.Recipient = unopenedChain + client.ChainID(random.IntN(50))
		}
		if random.IntN(3) == 0 {
			leg.HasVia, leg.Via = true, relayChain
		}
		transfer := w.SignAsOwner(client.NewTransfer(client.ChainID(30+random.IntN(5)), leg))
		delay := time.Duration(random.Int64N(int64(2 * w.Spec.OutcomeRetention)))
		w.submitters.Go(func() { w.payRepeatedly(transfer, delay) })
	}
}

// payRepeatedly submits transfer through both clients at once, and again after delay,
// with the same and with other fields. Every final answer must be the same.
func (w *workload) payRepeatedly(transfer *client.Operation, delay time.Duration) {
	concurrent := make(chan *loadhistory.Payment)
	go func() { concurrent <- w.submitPayment(w.clients[0], transfer) }()
	results := []*loadhistory.Payment{w.submitPayment(w.clients[1], transfer), <-concurrent}
	_ = async.Sleep(w.schedule, delay) // The end of the schedule only shortens the delay.
	results = append(results, w.submitPayment(w.clients[0], transfer))

	var first *loadhistory.Payment
	for _, result := range results {
		switch {
		case result.Status == string(client.StatusUnknown) || result.Status == string(client.StatusRejected) || w.t.Context().Err() != nil:
		case first == nil:
			first = result
		default:
			assert.True(w.t, result.Status == first.Status && result.BlockHeight == first.BlockHeight, "one ID has the results %+v and %+v", *first, *result)
		}
	}
	if first != nil {
		changed := client.NewTransfer(transfer.Chain, client.Leg{Recipient: 50, Amount: 1})
		changed.ID = transfer.ID
		result := w.submitPayment(w.clients[1], w.SignAsOwner(changed))
		assert.Zero(w.t, result.BlockHeight, "ID %s was accepted with other fields: %+v", transfer.ID, *result)
	}
}

func (w *workload) submitPayment(connection *client.Client, transfer *client.Operation) *loadhistory.Payment {
	ctx, cancel := context.WithTimeout(w.t.Context(), harness.Timeout)
	defer cancel()
	leg, submittedAt := transfer.Legs[0], time.Now()
	result, err := connection.Submit(ctx, transfer, client.SubmitOptions{Wait: client.WaitCredited, SkipRecipientCheck: true})
	payment := &loadhistory.Payment{
		ID: transfer.ID, Sender: transfer.Chain, Recipient: leg.Recipient, Amount: leg.Amount,
		SubmittedAt: submittedAt.UnixMicro(), CompletedAt: time.Now().UnixMicro(),
		Status: string(result.Status), BlockHeight: result.BlockHeight, BatchHeight: result.BatchHeight,
	}
	if leg.HasVia {
		payment.Via = &leg.Via
	}
	switch {
	case errors.Is(err, client.ErrConflict):
		payment.Reason = "conflict"
	case errors.Is(err, client.ErrOutcomeUnknown):
		payment.Reason = "outcome_unknown"
	case err != nil && !errors.Is(err, client.ErrExpired):
		payment.Reason = err.Error()
	}
	w.history.Append(loadhistory.Record{Payment: payment})
	return payment
}
