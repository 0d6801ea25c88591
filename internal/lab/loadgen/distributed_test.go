package loadgen

import (
	"context"
	"net"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

const workerAccountCount = 8

func (*fakeNetwork) OpenStreams(context.Context) error { return nil }

func newWorkerTarget() (*Target, *fakeNetwork) {
	return newFakeTarget(1e6, 1e6, 1e6, 1e6, 1e6, 1e6, 1e6, 1e6)
}

// startWorker serves target until the test ends or stopWorker is called.
func startWorker(t *testing.T, target *Target) (address string, stopWorker func()) {
	worker, err := NewWorker(target, newAccounts(workerAccountCount, 1))
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- worker.Serve(ctx, listener, func(error) {}) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return listener.Addr().String(), cancel
}

// balanceObserver sums the credited attempts by chain.
type balanceObserver struct {
	mutex           sync.Mutex
	changes         map[client.ChainID]client.Amount
	submissionCount int
	// firstResult is closed by the first result.
	firstResult chan struct{}
}

func newBalanceObserver() *balanceObserver {
	return &balanceObserver{changes: map[client.ChainID]client.Amount{}, firstResult: make(chan struct{})}
}

func (o *balanceObserver) ObserveSubmission(*Payment) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.submissionCount++
}

func (o *balanceObserver) ObserveResult(result *loadhistory.Payment) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.changes) == 0 {
		close(o.firstResult)
	}
	o.changes[result.Sender] -= result.Amount
	o.changes[result.Recipient] += result.Amount
}

func TestWorkersTogetherSubmitAndReportTheWholeWorkload(t *testing.T) {
	workload := newWorkload(t, workerAccountCount, 1, func(p *Profile) { p.Rate, p.Duration = 2000, time.Second/10 })
	localTarget, localNetwork := newWorkerTarget()
	Start(t.Context(), localTarget, workload, Options{}).Wait()

	target, network := newWorkerTarget()
	first, _ := startWorker(t, target)
	second, _ := startWorker(t, target)
	observer := newBalanceObserver()
	run, err := StartOnWorkers(t.Context(), target, workload, []string{first, second}, Options{Wait: client.WaitCredited, Observer: observer})
	require.NoError(t, err)
	report := run.Wait()

	require.Equal(t, Counts{Submitted: 200, Sent: 200, Credited: 200}, report.Counts)
	require.GreaterOrEqual(t, report.P50, 2*hopDelay.Seconds()*1000)
	require.Equal(t, 200, observer.submissionCount)
	require.Equal(t, localNetwork.balances, network.balances)
	for chain, balance := range network.balances {
		require.Equal(t, balance-1e6, observer.changes[chain])
	}
}

func TestStopEndsTheScheduleOfAWorkerAndItsLossIsAFailure(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		target, _ := newWorkerTarget()
		address, stopWorker := startWorker(t, target)
		workload := newWorkload(t, workerAccountCount, 1, func(p *Profile) { p.Rate, p.Duration = 100, time.Hour })
		observer := newBalanceObserver()
		run, err := StartOnWorkers(t.Context(), target, workload, []string{address}, Options{Observer: observer})
		require.NoError(t, err)
		<-observer.firstResult
		if isLost {
			stopWorker()
			require.ErrorContains(t, run.Wait().CheckFailures(), "lost with load worker "+address)
		} else {
			run.Stop()
			require.NoError(t, run.Wait().CheckFailures())
		}
		require.Zero(t, run.Wait().Pending)
	}
}

func TestWorkerRefusesAnotherKeyringAndOtherAccounts(t *testing.T) {
	target, _ := newWorkerTarget()
	address, _ := startWorker(t, target)
	other, _ := newWorkerTarget()
	other.keyring.OwnerSeed = &netdir.PrivateKey{2}
	_, err := StartOnWorkers(t.Context(), other, newWorkload(t, workerAccountCount, 1, func(*Profile) {}), []string{address}, Options{})
	require.ErrorContains(t, err, "different networks or keyrings")
	_, err = StartOnWorkers(t.Context(), target, newWorkload(t, workerAccountCount+1, 1, func(*Profile) {}), []string{address}, Options{})
	require.ErrorContains(t, err, "lists other chains")
}

func TestEveryFieldOfAnAttemptReachesTheCoordinator(t *testing.T) {
	result := loadhistory.Payment{
		ID: client.OperationID{1}, Sender: 2, Recipient: 3, Amount: 4, Via: new(client.ChainID(0)), ScheduledAt: 5, SubmittedAt: 6, SentAt: 7, CompletedAt: 8,
		Status: "sent", Reason: "unavailable", Validator: "validator-0", ValidatorKey: client.PublicKey{9},
		BlockHeight: 10, BatchHeight: 11, CreditBlockHeight: 12, CreditBatchHeight: 13,
	}
	for field, value := range reflect.ValueOf(result).Fields() {
		require.False(t, value.IsZero(), field.Name)
	}
	expected := result
	expected.ScheduledAt, expected.SubmittedAt, expected.SentAt, expected.CompletedAt = 105, 106, 107, 108
	require.Equal(t, &expected, decodeAttempt(new(encodeAttempt(&result)), 100))
}
