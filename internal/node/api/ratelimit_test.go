package api

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateLimitsApplyPerClient(t *testing.T) {
	limiter := newRateLimiter(Limits{RequestsPerSecond: 1, OperationsPerSecond: 10, Exempt: []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")}})
	now := time.Now()
	for _, step := range []struct {
		address  string
		admitted bool
	}{
		{"192.0.2.1:1", true},
		{"192.0.2.1:2", false},
		{"[::ffff:192.0.2.1]:3", false},
		{"192.0.2.2:1", true},
		{"[2001:db8::1]:1", true},
		{"[2001:db8::2]:1", false},
		{"198.51.100.7:1", true},
		{"198.51.100.7:1", true},
	} {
		require.Equal(t, step.admitted, limiter.admitRequest(step.address, now) == nil, step.address)
	}
	require.Nil(t, limiter.admitRequest("192.0.2.1:1", now.Add(time.Second)))

	require.Nil(t, limiter.admitOperations("192.0.2.1:1", now, maxRequestItems))
	require.True(t, limiter.admitOperations("192.0.2.1:1", now.Add(time.Second), 11).Retryable)
	require.Nil(t, limiter.admitOperations("192.0.2.1:1", now.Add(time.Second), 10))
}
