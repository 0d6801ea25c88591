package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const tickInterval = 500 * time.Millisecond

// tickingFlow is a FlowController with a virtual clock.
type tickingFlow struct {
	*FlowController
	now time.Time
}

func newTickingFlow() *tickingFlow {
	flow := &tickingFlow{NewFlowController(nil), time.Unix(1e9, 0)}
	flow.RecordTick(flow.now, tickInterval)
	return flow
}

func (f *tickingFlow) runFor(duration time.Duration) {
	for range duration / tickInterval {
		f.now = f.now.Add(tickInterval)
		f.RecordTick(f.now, tickInterval)
	}
}

func TestOwnStallIsNoResponseTime(t *testing.T) {
	for _, isTickFirst := range []bool{false, true} {
		flow := newTickingFlow()
		transfer := flow.StartTransfer(protocol.PublicKey{1}, flow.now)
		flow.now = flow.now.Add(15 * time.Second)
		if isTickFirst {
			flow.runFor(tickInterval)
		}

		require.False(t, flow.RecordResponse(&transfer, flow.now, 1000))

		require.Equal(t, time.Second, flow.ComputeTimeout(time.Second))
		transfer = flow.StartTransfer(protocol.PublicKey{1}, flow.now)
		flow.runFor(2 * time.Second)
		require.True(t, flow.RecordResponse(&transfer, flow.now, 1000))
		require.Equal(t, 8*time.Second, flow.ComputeTimeout(time.Second))
	}
}

func TestOwnStallExtendsTheWaitForASilentSourceOnce(t *testing.T) {
	flow := newTickingFlow()
	transfer := flow.StartTransfer(protocol.PublicKey{1}, flow.now)

	require.True(t, flow.CheckProgress(&transfer, flow.now.Add(15*time.Second)))
	require.False(t, flow.CheckProgress(&transfer, flow.now.Add(30*time.Second)))
}

func TestSourceThatIsGoneStopsRaisingTheTimeout(t *testing.T) {
	source := protocol.PublicKey{1}
	for name, loseSource := range map[string]func(*tickingFlow){
		"unreachable": func(flow *tickingFlow) { flow.RecordUnreachable(source) },
		"silent":      func(flow *tickingFlow) { flow.runFor(sampleLifetime + tickInterval) },
	} {
		flow := newTickingFlow()
		transfer := flow.StartTransfer(source, flow.now)
		flow.runFor(10 * time.Second)
		flow.RecordResponse(&transfer, flow.now, 1000)
		require.Equal(t, 40*time.Second, flow.ComputeTimeout(time.Second), name)

		loseSource(flow)

		require.Equal(t, time.Second, flow.ComputeTimeout(time.Second), name)
	}
}
