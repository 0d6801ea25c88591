package measurements

import (
	"flag"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
)

const (
	maxPendingTransfers = 64
	// pastPaymentStream is above the streams of any later load.
	pastPaymentStream = 1000
)

var (
	workloadSeed     = flag.Uint64("seed", 0, "seed of the later \"cairn load\", which selects the merchants")
	pastPaymentCount = flag.Int("past-payments", 1200, "payments per sender whose channels BenchmarkOpenChannels opens")
)

// BenchmarkOpenChannels gives the network in CAIRN_NETWORK the channels that hours of
// the synthetic workload would open. Each sender pays its merchants in one transfer.
func BenchmarkOpenChannels(b *testing.B) {
	f, workload := newFixture(b, func(config *client.Config) { config.TrustNodes = true }), newWorkload(b)
	var channelCount atomic.Int64
	transfers, ctx := errgroup.WithContext(f.ctx)
	transfers.SetLimit(maxPendingTransfers)
	for sender := client.ChainID(recordChain); uint64(sender) < f.chainCount && ctx.Err() == nil; sender++ {
		transfers.Go(func() error {
			legs := listPastLegs(workload, sender)
			channelCount.Add(int64(len(legs)))
			options := client.SubmitOptions{Wait: client.WaitCredited, SkipRecipientCheck: true}
			_, err := f.client.Submit(ctx, f.signOperation(client.NewTransfer(sender, legs...)), options)
			return err
		})
	}
	require.NoError(b, transfers.Wait())
	b.ReportMetric(float64(channelCount.Load()), "channels")
}

func newWorkload(b *testing.B) *loadgen.Synthetic {
	target, err := loadgen.OpenTarget(b.Context(), os.Getenv("CAIRN_NETWORK"), loadgen.TargetOptions{})
	require.NoError(b, err)
	defer target.Close()
	accounts, err := target.ListAccounts(b.Context())
	require.NoError(b, err)
	profile := loadgen.DefaultProfile()
	profile.Seed, profile.Stream, profile.Rate, profile.Duration = *workloadSeed, pastPaymentStream, 1, time.Second
	workload, err := loadgen.NewSynthetic(profile, accounts)
	require.NoError(b, err)
	return workload
}

// listPastLegs returns one leg for each distinct recipient of the past payments of sender.
func listPastLegs(workload *loadgen.Synthetic, sender client.ChainID) (legs []client.Leg) {
	recipients := make([]client.ChainID, *pastPaymentCount)
	for index := range recipients {
		recipients[index] = workload.GeneratePayment(int(sender)*len(recipients) + index).Recipient
	}
	slices.Sort(recipients)
	for _, recipient := range slices.Compact(recipients) {
		if recipient != sender {
			legs = append(legs, client.Leg{Recipient: recipient, Amount: 1})
		}
	}
	return legs
}
