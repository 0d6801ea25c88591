package hostdial

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"
)

type attemptResult struct {
	socket net.Conn
	err    error
}

// dialAddresses returns the first connection to one of addresses, or the first error. An attempt
// starts when the previous one has failed or run for attemptDelay, so a silent address blocks no other.
func dialAddresses(ctx context.Context, network string, addresses []netip.Addr, port string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan attemptResult)
	var established net.Conn
	var firstErr error
	for runningCount := 0; runningCount > 0 || len(addresses) > 0; {
		var nextAttempt <-chan time.Time
		if len(addresses) > 0 {
			address := net.JoinHostPort(addresses[0].Unmap().String(), port)
			addresses = addresses[1:]
			runningCount++
			go func() {
				socket, err := new(net.Dialer).DialContext(ctx, network, address)
				results <- attemptResult{socket, err}
			}()
			nextAttempt = time.After(attemptDelay)
		}
		select {
		case <-nextAttempt:
		case result := <-results:
			runningCount--
			switch {
			case result.err != nil:
				firstErr = cmp.Or(firstErr, result.err)
			case established != nil:
				_ = result.socket.Close() // Nothing was written.
			default:
				established = result.socket
				addresses = nil
				cancel()
			}
		}
	}
	if established == nil {
		return nil, firstErr
	}
	return established, nil
}
