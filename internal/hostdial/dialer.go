// Package hostdial opens TCP connections to a host name without depending on the speed of its lookup.
// It imports no other package of this module.
//
// A net.Dialer counts the lookup toward its timeout and keeps no result. A resolver waits 5 s for a
// silent name server before it asks the next, so every dial with a shorter timeout fails.
package hostdial

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookupTimeout allows for a silent name server in each of several search domains.
	lookupTimeout = time.Minute
	// maxLookupWait is how long after the start of a lookup a dial waits for it although it has earlier addresses.
	maxLookupWait = 100 * time.Millisecond
	// attemptDelay separates the starts of the connection attempts to the addresses of one host.
	attemptDelay = 300 * time.Millisecond
)

// Dialer keeps the IP addresses of each host name that it dials. Its zero value is ready for concurrent use.
type Dialer struct {
	// lookUpHost is that of the default resolver from the first lookup on, unless a test has set it.
	lookUpHost func(ctx context.Context, network, name string) ([]netip.Addr, error)

	mutex sync.Mutex
	hosts map[string]*host
}

type host struct {
	addresses []netip.Addr
	// pending is the running lookup, or nil.
	pending *lookup
}

// lookup outlasts the dial that starts it, so that a later dial has its result. err is set before done is closed.
type lookup struct {
	startedAt time.Time
	done      chan struct{}
	err       error
}

// DialContext is that of net.Dialer. It looks a host name up for each dial, but uses
// the earlier addresses if that lookup is slow, or fails without denying the name.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	name, port, isName := splitHostName(address)
	if !isName {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	addresses, err := d.resolveHost(ctx, name)
	if err != nil {
		return nil, err
	}
	return dialAddresses(ctx, network, addresses, port)
}

// SetFallback gives the host name in address the IP address of remote, unless it has addresses.
// A process that has never reached a name server can then dial those that have connected to it.
func (d *Dialer) SetFallback(address string, remote net.Addr) {
	name, _, isName := splitHostName(address)
	tcpAddress, isTCP := remote.(*net.TCPAddr)
	if !isName || !isTCP {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if entry := d.getHost(name); len(entry.addresses) == 0 {
		entry.addresses = []netip.Addr{tcpAddress.AddrPort().Addr()}
	}
}

func splitHostName(address string) (name, port string, isName bool) {
	name, port, err := net.SplitHostPort(address)
	if err != nil || name == "" {
		return "", "", false
	}
	_, err = netip.ParseAddr(name)
	return name, port, err != nil
}

// getHost needs the mutex.
func (d *Dialer) getHost(name string) *host {
	if d.hosts == nil {
		d.hosts = map[string]*host{}
	}
	if d.hosts[name] == nil {
		d.hosts[name] = &host{}
	}
	return d.hosts[name]
}

// resolveHost returns at least one address, or an error.
func (d *Dialer) resolveHost(ctx context.Context, name string) ([]netip.Addr, error) {
	d.mutex.Lock()
	if d.lookUpHost == nil {
		d.lookUpHost = net.DefaultResolver.LookupNetIP
	}
	entry := d.getHost(name)
	if entry.pending == nil {
		entry.pending = &lookup{startedAt: time.Now(), done: make(chan struct{})}
		go d.runLookup(context.WithoutCancel(ctx), name, entry, entry.pending)
	}
	pending := entry.pending
	var waitEnd <-chan time.Time
	if len(entry.addresses) > 0 {
		waitEnd = time.After(maxLookupWait - time.Since(pending.startedAt))
	}
	d.mutex.Unlock()

	var err error
	select {
	case <-pending.done:
		err = pending.err
	case <-waitEnd:
	case <-ctx.Done():
		return nil, fmt.Errorf("the lookup of host name %s has not finished: %w", name, ctx.Err())
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(entry.addresses) == 0 {
		return nil, cmp.Or[error](err, &net.DNSError{Err: "no address", Name: name, IsNotFound: true})
	}
	return entry.addresses, nil
}

// runLookup ends within lookupTimeout, and nothing waits for it: the system's resolver cannot be interrupted.
func (d *Dialer) runLookup(ctx context.Context, name string, entry *host, pending *lookup) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, err := d.lookUpHost(ctx, "ip", name)

	d.mutex.Lock()
	defer d.mutex.Unlock()
	if failure, isDNSError := errors.AsType[*net.DNSError](err); err == nil || isDNSError && failure.IsNotFound {
		entry.addresses = addresses
	}
	entry.pending = nil
	pending.err = err
	close(pending.done)
}
