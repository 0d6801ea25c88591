package loadgen

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// hopDelay is the virtual time to certify a debit, and again to certify its credit.
const hopDelay = 10 * time.Millisecond

// fakeNetwork keeps balances. It executes small amounts first, to expose reordering.
type fakeNetwork struct {
	networkClient
	// blockedUntil makes SubmitAsync block, as the client does at its pending limit.
	blockedUntil time.Time
	holdsCredits bool

	mutex       sync.Mutex
	balances    map[client.ChainID]client.Amount
	expiryCount int
}

func (*fakeNetwork) Network() *client.Network                       { return &client.Network{} }
func (*fakeNetwork) ListNodes() []client.Node                       { return []client.Node{{Name: "validator-0"}} }
func (*fakeNetwork) SignOperation(*client.Operation, client.Signer) {}

func (f *fakeNetwork) GetChain(_ context.Context, id client.ChainID, _ client.ReadOptions) (*cairnv1.GetChainResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return &cairnv1.GetChainResponse{Chain: &cairnv1.Chain{Balance: uint64(f.balances[id])}}, nil
}

func (f *fakeNetwork) SubmitAsync(ctx context.Context, operation *client.Operation, options client.SubmitOptions, done func(client.Result, error)) {
	time.Sleep(time.Until(f.blockedUntil))
	time.AfterFunc(hopDelay+time.Duration(operation.Legs[0].Amount), func() {
		result := client.Result{Status: f.applyTransfer(operation.Chain, operation.Legs[0])}
		if result.Status == client.StatusSent && options.Wait == client.WaitCredited {
			options.OnSent(result)
			if f.holdsCredits {
				<-ctx.Done()
				done(result, ctx.Err())
				return
			}
			time.Sleep(hopDelay)
			result.Status = client.StatusCredited
		}
		done(result, nil)
	})
}

func (f *fakeNetwork) applyTransfer(sender client.ChainID, leg client.Leg) client.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.expiryCount > 0 {
		f.expiryCount--
		return client.StatusExpired
	}
	if f.balances[sender] < leg.Amount {
		return client.StatusDeclined
	}
	f.balances[sender] -= leg.Amount
	f.balances[leg.Recipient] += leg.Amount
	return client.StatusSent
}

// newFakeTarget returns a network whose chain i has balances[i].
func newFakeTarget(balances ...client.Amount) (*Target, *fakeNetwork) {
	network := &fakeNetwork{balances: map[client.ChainID]client.Amount{}}
	for id, balance := range balances {
		network.balances[client.ChainID(id)] = balance
	}
	keyring := &netdir.Keyring{Secrets: netdir.Secrets{OwnerSeed: &netdir.PrivateKey{1}}}
	return &Target{clients: []networkClient{network}, keyring: keyring}, network
}

func newPayment(offset time.Duration, sender, recipient client.ChainID, amount client.Amount) Payment {
	return Payment{Offset: offset, Sender: sender, Leg: client.Leg{Recipient: recipient, Amount: amount}}
}

func TestLatencyRunsFromScheduledTimeWhileSubmissionBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, network := newFakeTarget(1e6, 1e6)
		network.blockedUntil = time.Now().Add(2 * time.Second)
		workload := newWorkload(t, 2, 0, func(p *Profile) { p.Rate, p.Duration = 100, 2*time.Second })
		report := Start(t.Context(), target, workload, Options{Wait: client.WaitCredited}).Wait()
		require.Equal(t, Counts{Submitted: 200, Sent: 200, Credited: 200}, report.Counts)
		require.InEpsilon(t, 1020, report.P50, 0.02)
		require.InEpsilon(t, 2020, report.Max, 0.02)
	})
}

func TestStopEndsScheduleAndCompletesPendingPayments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, _ := newFakeTarget(1e6, 1e6)
		workload := newWorkload(t, 2, 0, func(p *Profile) { p.Rate, p.Duration = 100, time.Hour })
		run := Start(t.Context(), target, workload, Options{StartAt: time.Now().Add(time.Minute)})
		time.Sleep(time.Minute + 995*time.Millisecond)
		run.Stop()
		require.Equal(t, Counts{Submitted: 100, Sent: 100}, run.Wait().Counts)
	})
}

func TestPaymentWithoutCreditCountsAsSentAndFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, network := newFakeTarget(5)
		network.holdsCredits = true
		report := Start(t.Context(), target, Trace{newPayment(0, 0, 1, 5)}, Options{Wait: client.WaitCredited}).Wait()
		require.Equal(t, Counts{Submitted: 1, Sent: 1, Failed: 1}, report.Counts)
		require.ErrorContains(t, report.CheckFailures(), "1 sent: unavailable")
	})
}

func TestTraceHoldsLaterPaymentsBehindDeclinedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// If chain 0 paid 10 before 100, it could never pay the 100 that chain 2 returns.
		target, network := newFakeTarget(50, 50)
		trace := Trace{newPayment(0, 0, 2, 100), newPayment(0, 2, 0, 100), newPayment(0, 0, 3, 10), newPayment(time.Second, 1, 0, 50)}
		path := filepath.Join(t.TempDir(), "history.jsonl")
		history, err := loadhistory.OpenWriter(path)
		require.NoError(t, err)
		report := Start(t.Context(), target, trace, Options{Wait: client.WaitCredited, History: history, ReadInterval: DefaultReadInterval}).Wait()
		require.NoError(t, history.Close())
		require.NoError(t, report.CheckFailures())
		require.Equal(t, map[client.ChainID]client.Amount{0: 90, 1: 0, 2: 0, 3: 10}, network.balances)

		ids, counts := map[client.OperationID]bool{}, map[string]int64{}
		require.NoError(t, loadhistory.ReadFile(path, func(record loadhistory.Record) error {
			if payment := record.Payment; payment != nil {
				ids[payment.ID] = true
				counts[payment.Status]++
				require.Equal(t, payment.Status == "credited", payment.SentAt != 0)
			} else if record.Read != nil {
				counts["read"]++
			}
			return nil
		}))
		require.EqualValues(t, 4, counts["credited"])
		require.Equal(t, report.Retried, counts["declined"])
		require.Len(t, ids, int(4+report.Retried))
		require.Positive(t, counts["read"])
	})
}

func TestTraceOverlapsPaymentsThatBalanceCovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, _ := newFakeTarget(4000)
		trace := make(Trace, 4000)
		for index := range trace {
			trace[index] = newPayment(0, 0, 1, 1)
		}
		report := Start(t.Context(), target, trace, Options{}).Wait()
		require.Equal(t, Counts{Submitted: 4000, Sent: 4000}, report.Counts)
		require.Less(t, report.DurationSeconds, 3*hopDelay.Seconds())
	})
}

func TestTraceRetriesExpiryAndEndsPermanentDecline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, network := newFakeTarget(10)
		network.expiryCount = 2
		trace := Trace{newPayment(0, 0, 1, 5), newPayment(0, 0, 1, 99), newPayment(0, 0, 1, 5)}
		report := Start(t.Context(), target, trace, Options{}).Wait()
		require.Equal(t, map[string]int64{"declined": 1}, report.Failures)
		require.EqualValues(t, 10, network.balances[1])
	})
}

func TestReadTrace(t *testing.T) {
	target, _ := newFakeTarget()
	readTrace := func(text string) (Trace, error) {
		path := filepath.Join(t.TempDir(), "trace.csv")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		trace, _, err := target.ReadTrace(path)
		return trace, err
	}
	trace, err := readTrace("\ufeffMonday\r\nOffset_ms;Sender;Recipient;Amount;Via\r\n7;1;2;3;0\r\n\r\n5;4;5;6;\r\n")
	require.NoError(t, err)
	relayed := newPayment(7*time.Millisecond, 1, 2, 3)
	relayed.HasVia = true
	require.Equal(t, Trace{newPayment(5*time.Millisecond, 4, 5, 6), relayed}, trace)

	const header = "offset_ms,sender,recipient,amount,via\n"
	for rows, expected := range map[string]string{
		"": "no payments", "0,1,2,3,\n0,1,2,ten,": "line 3", "0,1,2,ten,": `"ten"`, "1800000000000,1,2,3,": "offset_ms",
	} {
		_, err := readTrace(header + rows)
		require.ErrorContains(t, err, expected)
	}
	target.keyring = &netdir.Keyring{}
	_, err = readTrace(header + "0,1,2,3,")
	require.ErrorContains(t, err, "owner of chain 1")
}

// ownedNetwork reports owner as the owner of every chain.
type ownedNetwork struct {
	networkClient
	owner client.PublicKey
}

func (n ownedNetwork) GetChain(context.Context, client.ChainID, client.ReadOptions) (*cairnv1.GetChainResponse, error) {
	return &cairnv1.GetChainResponse{Chain: &cairnv1.Chain{Owner: n.owner.String()}}, nil
}

func TestSenderSignsWithTheKeyThatOwnsItsChain(t *testing.T) {
	directory, owner, newer := t.TempDir(), netdir.PrivateKey{1}, netdir.PrivateKey{2}
	keyring, err := netdir.OpenKeyring(directory)
	require.NoError(t, err)
	for _, key := range []netdir.PrivateKey{owner, newer} {
		require.NoError(t, keyring.AddOwnerKeys(netdir.OwnerKey{Chain: 7, Key: key}))
	}
	target := &Target{clients: []networkClient{ownedNetwork{owner: owner.NewSigner().PublicKey()}}, keyring: keyring}
	signer, err := target.findSigner(7)
	require.NoError(t, err)
	require.Equal(t, owner.NewSigner().PublicKey(), signer.PublicKey())
}
