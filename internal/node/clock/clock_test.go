package clock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWallClockStepNeedsAPeerNearTheNewTime(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, test := range map[string]struct{ step, peerOffset, expectedStep time.Duration }{
		"small correction":           {step: 50 * time.Millisecond, expectedStep: 50 * time.Millisecond},
		"forward, away from peers":   {step: year, peerOffset: time.Second},
		"backward, away from peers":  {step: -time.Minute, peerOffset: -time.Second},
		"opposite to the peers":      {step: time.Minute, peerOffset: -time.Minute},
		"resumed virtual machine":    {step: time.Hour, peerOffset: time.Hour, expectedStep: time.Hour},
		"correction of a fast clock": {step: -45 * time.Second, peerOffset: -44 * time.Second, expectedStep: -45 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := New(0)
				time.Sleep(time.Minute)
				ignoredStep := c.FollowWallClock(test.step, func(step time.Duration) bool { return ConfirmsStep(test.peerOffset, step) })
				require.Equal(t, test.step-test.expectedStep, ignoredStep)
				time.Sleep(time.Minute)
				require.Equal(t, test.expectedStep, time.Until(c.Now()))
			})
		})
	}
}

func TestSuspensionNeedsNoConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(0)
		c.base.Load().suspended -= time.Hour
		require.Zero(t, c.FollowWallClock(time.Hour, func(time.Duration) bool { return false }))
		require.Equal(t, time.Hour, time.Until(c.Now()))
	})
}

func TestPreemptionDuringAReadingIsNoSuspension(t *testing.T) {
	const delay = 2 * maxUnconfirmedStep
	for name, test := range map[string]struct {
		preemptionCount int
		expected        time.Duration
	}{
		"one attempt":   {preemptionCount: 1},
		"every attempt": {preemptionCount: maxReadAttempts, expected: delay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				readCount := 0
				result := readClocks(0, func() time.Duration {
					if readCount++; readCount > test.preemptionCount {
						return 0
					}
					time.Sleep(delay)
					return delay
				})
				require.Equal(t, test.expected, result.suspended)
			})
		})
	}
}
