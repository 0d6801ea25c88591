package loadgen

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// holdNetwork is a fakeNetwork that pays a capture like a transfer, and only once its hold exists.
type holdNetwork struct {
	*fakeNetwork
	declinesHolds bool
	// The mutex of fakeNetwork guards these.
	holds                      map[client.OperationID]client.Leg
	keys                       map[string]bool
	captureCount, maxHoldCount int
}

func (n *holdNetwork) SubmitAsync(ctx context.Context, operation *client.Operation, options client.SubmitOptions, done func(client.Result, error)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if operation.Idempotency != nil {
		n.keys[string(operation.Idempotency.Key)] = true
	}
	switch {
	case operation.ValidateForVersion(protocol.Version4) != nil:
		done(client.Result{Status: client.StatusRejected}, client.ErrInvalidRequest)
	case operation.Kind == protocol.OperationTransfer:
		n.fakeNetwork.SubmitAsync(ctx, operation, options, done)
	case n.declinesHolds:
		done(client.Result{Status: client.StatusDeclined, DeclineReason: "quota_exceeded"}, nil)
	case operation.Kind == protocol.OperationCreateHold:
		time.AfterFunc(hopDelay, func() {
			n.mutex.Lock()
			n.holds[operation.ID] = operation.Legs[0]
			n.maxHoldCount = max(n.maxHoldCount, len(n.holds))
			n.mutex.Unlock()
			done(client.Result{Status: client.StatusSent}, nil)
		})
	case n.holds[operation.Hold.ID].Amount < operation.Hold.Amounts[0]:
		done(client.Result{Status: client.StatusRejected}, client.ErrHoldNotOpen)
	default:
		leg := client.Leg{Recipient: n.holds[operation.Hold.ID].Recipient, Amount: operation.Hold.Amounts[0]}
		delete(n.holds, operation.Hold.ID)
		n.captureCount++
		n.fakeNetwork.SubmitAsync(ctx, client.NewTransfer(operation.Chain, leg), options, done)
	}
}

// runMix submits 3,000 payments in 10 s, of which a third are held and a tenth keyed.
func runMix(t *testing.T, holdDuration time.Duration, declinesHolds bool) (*Report, *holdNetwork) {
	target, fake := newFakeTarget(1e6, 1e6)
	network := &holdNetwork{fakeNetwork: fake, declinesHolds: declinesHolds, holds: map[client.OperationID]client.Leg{}, keys: map[string]bool{}}
	target.clients[0] = network
	workload := newWorkload(t, 2, 0, func(p *Profile) {
		p.Seed, p.Rate, p.Duration = 1, 300, 10*time.Second
		p.HoldShare, p.HoldDuration, p.KeyedShare = 1.0/3, holdDuration, 0.1
	})
	return Start(t.Context(), target, workload, Options{Wait: client.WaitCredited}).Wait(), network
}

func TestEveryHoldIsCapturedAfterItsCreation(t *testing.T) {
	for holdDuration, expected := range map[time.Duration]struct{ p99, minHoldCount, maxHoldCount float64 }{
		0:               {30, 1, 10},
		2 * time.Second: {20, 170, 260},
	} {
		synctest.Test(t, func(t *testing.T) {
			report, network := runMix(t, holdDuration, false)
			require.Equal(t, Counts{Submitted: 3000, Sent: 3000, Credited: 3000}, report.Counts)
			require.Empty(t, network.holds)
			require.InEpsilon(t, 1000, network.captureCount, 0.1)
			require.InEpsilon(t, 300, len(network.keys), 0.2)
			require.InEpsilon(t, expected.p99, report.P99, 0.05)
			require.True(t, isWithin(float64(network.maxHoldCount), expected.minHoldCount, expected.maxHoldCount), "%d holds were open", network.maxHoldCount)
		})
	}
}

func TestDeclinedHoldFailsItsPayment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		report, _ := runMix(t, time.Second, true)
		require.Positive(t, report.Failed)
		require.Equal(t, map[string]int64{"declined: hold: quota_exceeded": report.Failed}, report.Failures)
	})
}
