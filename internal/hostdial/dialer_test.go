package hostdial

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var loopback = netip.MustParseAddr("127.0.0.1")

type lookupResult struct {
	addresses []netip.Addr
	err       error
}

// newScriptedDialer returns a dialer each of whose lookups waits for one element of
// results, and the address, with a host name, of a listener on 127.0.0.1.
func newScriptedDialer(t *testing.T) (dialer *Dialer, results chan lookupResult, listener net.Listener, address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	results = make(chan lookupResult, 1)
	t.Cleanup(func() {
		close(results)
		_ = listener.Close() // The test may have closed it.
	})
	dialer = &Dialer{lookUpHost: func(context.Context, string, string) ([]netip.Addr, error) {
		result := <-results
		return result.addresses, result.err
	}}
	return dialer, results, listener, strings.Replace(listener.Addr().String(), "127.0.0.1", "node.test", 1)
}

func dialAndClose(ctx context.Context, dialer *Dialer, address string) error {
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return socket.Close()
}

func TestLookupOutlastsItsDial(t *testing.T) {
	dialer, results, _, address := newScriptedDialer(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	require.ErrorContains(t, dialAndClose(ctx, dialer, address), "lookup of host name node.test has not finished")
	results <- lookupResult{addresses: []netip.Addr{loopback}}
	for range 3 { // No further lookup is answered.
		require.NoError(t, dialAndClose(t.Context(), dialer, address))
	}
}

func TestAddressesSurviveAFailedLookupButNotADeniedName(t *testing.T) {
	dialer, results, _, address := newScriptedDialer(t)
	results <- lookupResult{addresses: []netip.Addr{loopback}}
	require.NoError(t, dialAndClose(t.Context(), dialer, address))
	results <- lookupResult{err: &net.DNSError{IsTimeout: true}}
	require.NoError(t, dialAndClose(t.Context(), dialer, address))

	results <- lookupResult{err: &net.DNSError{Err: "no such host", IsNotFound: true}}
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return dialAndClose(ctx, dialer, address) != nil
	}, time.Minute, time.Millisecond)
}

func TestLookupReplacesTheFallback(t *testing.T) {
	dialer, results, _, address := newScriptedDialer(t)
	dialer.SetFallback(address, &net.TCPAddr{IP: net.IPv6loopback})
	require.Error(t, dialAndClose(t.Context(), dialer, address))
	results <- lookupResult{addresses: []netip.Addr{loopback}}
	require.Eventually(t, func() bool { return dialAndClose(t.Context(), dialer, address) == nil }, time.Minute, time.Millisecond)
	dialer.SetFallback(address, &net.TCPAddr{IP: net.IPv6loopback})
	require.NoError(t, dialAndClose(t.Context(), dialer, address))
}

func TestEveryAddressIsTried(t *testing.T) {
	dialer, results, listener, address := newScriptedDialer(t)
	results <- lookupResult{addresses: []netip.Addr{loopback, netip.IPv6Loopback()}}
	require.NoError(t, dialAndClose(t.Context(), dialer, address))
	_, port, _ := splitHostName(address)
	socket, err := dialAddresses(t.Context(), "tcp", []netip.Addr{netip.IPv6Loopback(), loopback}, port)
	require.NoError(t, err)
	require.NoError(t, socket.Close())

	require.NoError(t, listener.Close())
	require.ErrorIs(t, dialAndClose(t.Context(), dialer, address), syscall.ECONNREFUSED)
}
