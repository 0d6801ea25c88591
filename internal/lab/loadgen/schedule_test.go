package loadgen

import (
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
