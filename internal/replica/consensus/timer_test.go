package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundTimeoutReturnsToNormalSoonAfterOutages(t *testing.T) {
	timing, now := DefaultTiming(), time.Unix(0, 0)
	timer := roundTimer{timing: timing, timeout: timing.RoundTimeout}
	for timer.timeout < timing.MaxRoundTimeout {
		timer.recordExpiry(now)
	}
	const step = 50 * time.Millisecond
	for range 2 * time.Second / step {
		timer.startRound(now)
		now = now.Add(step)
		timer.recordProgress(now)
		timer.decayTimeout(now)
	}
	require.Equal(t, timing.RoundTimeout, timer.timeout)
}
