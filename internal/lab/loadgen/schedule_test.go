package loadgen

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
)

func TestBlockedGeneratorCountsAndSubmitsEveryDuePayment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, network := newFakeTarget(1e6, 1e6)
		network.blockedUntil = time.Now().Add(5 * time.Second)
		workload := newWorkload(t, 2, 0, func(p *Profile) { p.Rate, p.Duration = 100, time.Hour })
		run := Start(t.Context(), target, workload, Options{Wait: client.WaitCredited})
		time.Sleep(1995 * time.Millisecond)
		run.Stop()
		time.Sleep(time.Second)
		pendingCount := run.GetProgress().Pending

		require.Equal(t, Counts{Submitted: 200, Sent: 200, Credited: 200}, run.Wait().Counts)
		require.EqualValues(t, 200, pendingCount)
		require.Zero(t, run.GetProgress().Pending)
	})
}

func TestReportHasTheLatenessOfEachSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, network := newFakeTarget(1e6, 1e6)
		network.blockedUntil = time.Now().Add(1500 * time.Millisecond)
		workload := newWorkload(t, 2, 0, func(p *Profile) { p.Rate, p.Duration = 100, 3*time.Second })
		report := Start(t.Context(), target, workload, Options{}).Wait()
		for second, expected := range []float64{1490, 500, 0} {
			require.InDelta(t, expected, report.Seconds[second].MaxLatenessMs, 1)
		}
		require.InDelta(t, 1490, report.MaxLatenessMs, 1)
	})
}

func TestBurstMultipliesTheRateForItsDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, _ := newFakeTarget(1e6, 1e6)
		workload := newWorkload(t, 2, 0, func(p *Profile) {
			p.Rate, p.Duration = 100, 5*time.Second
			p.BurstStart, p.BurstDuration = time.Second, 2*time.Second
		})
		report := Start(t.Context(), target, workload, Options{}).Wait()
		require.EqualValues(t, 900, report.Sent)
		for second, expected := range []int64{100, 300, 300, 100, 100} {
			require.InDelta(t, expected, report.Seconds[second].Scheduled, 1)
		}
	})
}

func TestOtherPaymentsOmitThoseOfTheTopSender(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, _ := newFakeTarget(slices.Repeat([]client.Amount{1e6}, 200)...)
		workload := newWorkload(t, 200, 0, func(p *Profile) { p.Rate, p.Duration, p.TopSenderShare = 2000, time.Second, 0.25 })
		topCount := 0
		for index := range workload.CountPayments() {
			if workload.GeneratePayment(index).Sender == workload.senders[0] {
				topCount++
			}
		}
		require.InDelta(t, 500, topCount, 100)
		report := Start(t.Context(), target, workload, Options{}).Wait()
		merged, err := MergeReports([]*Report{report, report})
		require.NoError(t, err)
		require.EqualValues(t, 2*(2000-topCount), merged.Others.Latencies.TotalCount())
		require.Equal(t, report.Others.Latency, merged.Others.Latency)
	})
}
