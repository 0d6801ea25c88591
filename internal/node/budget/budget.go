// Package budget divides a node's connections, calls and memory among its clients, so
// that no client can exhaust them or take them all from the others. It imports no other
// package of the module.
package budget

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxWaitersPerClient bounds the memory that is allocated while its reservation waits.
	maxWaitersPerClient = 32
	// A reservation is large above 1/largeDivisor of the capacity.
	largeDivisor = 64
	// A reservation counts for at most 1/maxChargeDivisor of the capacity, so that the largest valid
	// request fits a small node. A client has one such reservation at a time, and all clients together two.
	maxChargeDivisor = 3
	// Growing reservations fit in growingTwelfths/12 of what the other clients leave, which is
	// three quarters less the largest charge. So one of them can always reach its full size.
	growingTwelfths = 5
	// ipv6ClientBits is the prefix length that one IPv6 host commonly controls.
	ipv6ClientBits = 64
)

// ErrExhausted reports that a client has used up its share of a Budget.
var ErrExhausted = errors.New("budget exhausted")

// IdentifyHost returns the IPv4 address or the IPv6 /64 prefix of the host:port address, and the whole IP address.
// Both are invalid if address has another form.
func IdentifyHost(address string) (netip.Prefix, netip.Addr) {
	addressPort, _ := netip.ParseAddrPort(address)
	ip := addressPort.Addr().Unmap().WithZone("")
	return netip.PrefixFrom(ip, min(ip.BitLen(), ipv6ClientBits)).Masked(), ip
}

// Usage describes a Budget or a Listener.
type Usage struct {
	Name           string
	Used, Capacity int64
	RefusalCount   uint64
}

// Budget is an amount of one resource. A client may hold three quarters of what the other
// clients leave, so a newcomer finds room. Its large reservations must fit in half, so they
// leave room for its own small ones. A Budget is safe for concurrent use.
type Budget struct {
	mutex sync.Mutex
	usage Usage
	// held and waiterCounts have an entry for each client whose value is not 0.
	held, waiterCounts map[string]int64
	// finishers holds, by client, the one growing reservation that may use the whole share, until it is released.
	finishers map[string]*Reservation
	// released, if not nil, is closed by the next release.
	released chan struct{}
}

// New returns an unused Budget. name appears in errors and metrics.
func New(name string, capacity int64) *Budget {
	return &Budget{
		usage: Usage{Name: name, Capacity: capacity}, held: map[string]int64{}, waiterCounts: map[string]int64{}, finishers: map[string]*Reservation{},
	}
}

// GetUsage returns the current use of the budget.
func (b *Budget) GetUsage() Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usage
}

// Reservation is a part of a Budget that one client holds. It is safe for concurrent use.
type Reservation struct {
	budget *Budget
	client string
	amount int64
	// minGrowingAmount is the argument of ExpectGrowth, or 0.
	minGrowingAmount int64
}

// NewReservation returns an empty reservation for client.
func (b *Budget) NewReservation(client string) *Reservation {
	return &Reservation{budget: b, client: client}
}

// ExpectGrowth declares that an amount of at least minAmount, which must be positive, may be held while the caller waits for more.
// Without it, such reservations could fill the client's share, and all wait for each other.
func (r *Reservation) ExpectGrowth(minAmount int64) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.minGrowingAmount = minAmount
}

// Resize sets the reserved amount, or returns ErrExhausted and leaves it unchanged.
func (r *Reservation) Resize(amount int64) error {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if r.tryResize(amount) {
		return nil
	}
	return r.recordRefusal(amount)
}

// ResizeOrWait is Resize, except that it waits for room for at most timeout, or until ctx ends.
func (r *Reservation) ResizeOrWait(ctx context.Context, amount int64, timeout time.Duration) error {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if r.tryResize(amount) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !r.tryResize(amount) {
		if ctx.Err() != nil || b.waiterCounts[r.client] >= maxWaitersPerClient {
			return r.recordRefusal(amount)
		}
		if b.released == nil {
			b.released = make(chan struct{})
		}
		released := b.released
		addToEntry(b.waiterCounts, r.client, 1)
		b.mutex.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
		}
		b.mutex.Lock()
		addToEntry(b.waiterCounts, r.client, -1)
	}
	return nil
}

// Release empties the reservation. It can be resized again.
func (r *Reservation) Release() {
	_ = r.Resize(0) // Shrinking cannot fail.
}

func (r *Reservation) tryResize(amount int64) bool {
	b := r.budget
	amount = min(amount, max(b.usage.Capacity/maxChargeDivisor, 1))
	growth, held := amount-r.amount, b.held[r.client]
	available := b.usage.Capacity - (b.usage.Used - held)
	share, isGrowing := available*3/4, r.minGrowingAmount > 0 && amount >= r.minGrowingAmount
	switch finisher := b.finishers[r.client]; {
	case finisher == r:
	case isGrowing && growth > 0 && held+growth > available*growingTwelfths/12:
		// A first charge can wait without holding anything, unless it is the client's only one.
		if finisher != nil || r.amount == 0 && held > 0 || held+growth > share {
			return false
		}
		b.finishers[r.client] = r
	case amount > max(b.usage.Capacity/largeDivisor, 1):
		share = available / 2
	}
	if growth > 0 && held+growth > share {
		return false
	}
	if amount == 0 && b.finishers[r.client] == r {
		delete(b.finishers, r.client)
	}
	r.amount = amount
	b.usage.Used += growth
	addToEntry(b.held, r.client, growth)
	if growth < 0 && b.released != nil {
		close(b.released)
		b.released = nil
	}
	return true
}

func (r *Reservation) recordRefusal(amount int64) error {
	usage := &r.budget.usage
	usage.RefusalCount++
	return fmt.Errorf("%w: the call needs %d of the node's %d %s, of which this client holds %d and all clients %d",
		ErrExhausted, amount, usage.Capacity, usage.Name, r.budget.held[r.client], usage.Used)
}

func addToEntry(entries map[string]int64, client string, delta int64) {
	if sum := entries[client] + delta; sum != 0 {
		entries[client] = sum
	} else {
		delete(entries, client)
	}
}
