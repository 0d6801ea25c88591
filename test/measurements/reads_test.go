package measurements

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// BenchmarkReads reports the latency of balance reads and payment lookups. The
// interfaces take turns, so that all meet the same load. Each call is about a random
// payment of the load history in CAIRN_HISTORY, so no cache of answers can help.
func BenchmarkReads(b *testing.B) {
	f := newFixture(b)
	var payments []loadhistory.Payment
	require.NoError(b, loadhistory.ReadFile(os.Getenv("CAIRN_HISTORY"), func(record loadhistory.Record) error {
		// A sample keeps this process's garbage collection out of the results.
		if record.Payment != nil && record.Payment.Status == "credited" && rand.N(10) == 0 {
			payments = append(payments, *record.Payment)
		}
		return nil
	}))
	b.Run("API", func(b *testing.B) { measureReads(b, f.listAPIReads(), payments) })
	b.Run("CLI", func(b *testing.B) { measureReads(b, f.listCommandReads(), payments) })
}

func measureReads(b *testing.B, calls map[string]readCall, payments []loadhistory.Payment) {
	samples := map[string][]time.Duration{}
	for b.Loop() {
		for name, call := range calls {
			drawn := payments[rand.N(len(payments))]
			samples[name] = append(samples[name], timeCall(b, func() (any, error) { return call(drawn) }))
		}
	}
	for name, durations := range samples {
		reportPercentiles(b, name+"-", durations)
	}
}

type readCall func(loadhistory.Payment) (any, error)

func (f *fixture) listCommandReads() map[string]readCall {
	runCommand := func(arguments ...string) (any, error) {
		return exec.CommandContext(f.ctx, "cairn", arguments...).Output()
	}
	return map[string]readCall{
		// This one makes no call, and shows the cost of starting the process.
		"CLI-version": func(loadhistory.Payment) (any, error) { return runCommand("version") },
		"CLI-balance": func(p loadhistory.Payment) (any, error) { return runCommand("chain", "show", fmt.Sprint(p.Sender)) },
		"CLI-lookup": func(p loadhistory.Payment) (any, error) {
			return runCommand("receipt", "--from", fmt.Sprint(p.Sender), "--id", p.ID.String())
		},
	}
}

func (f *fixture) listAPIReads() map[string]readCall {
	calls := map[string]readCall{
		"Go-balance": func(p loadhistory.Payment) (any, error) {
			return f.client.GetChain(f.ctx, p.Sender, client.ReadOptions{})
		},
		"Go-lookup": func(p loadhistory.Payment) (any, error) {
			return checkCredited(f.client.GetPayment(f.ctx, p.Sender, p.ID))
		},
	}
	for name, service := range f.services {
		// This one reads no chain, and shows the delays of scheduling and transport.
		calls[name+"-empty"] = func(loadhistory.Payment) (any, error) {
			return service.ListEpochChanges(f.ctx, &cairnv1.ListEpochChangesRequest{})
		}
		calls[name+"-balance"] = func(p loadhistory.Payment) (any, error) {
			return service.GetChain(f.ctx, &cairnv1.GetChainRequest{Chain: uint64(p.Sender)})
		}
		calls[name+"-lookup"] = func(p loadhistory.Payment) (any, error) {
			return checkCredited(service.GetPayment(f.ctx, &cairnv1.GetPaymentRequest{Sender: new(uint64(p.Sender)), Id: p.ID.String()}))
		}
	}
	return calls
}

func checkCredited(response *cairnv1.GetPaymentResponse, err error) (any, error) {
	if status := response.GetPayment().GetStatus(); status != cairnv1.Status_STATUS_CREDITED {
		err = errors.Join(err, fmt.Errorf("status is %v, expected credited", status))
	}
	return response, err
}
