package api

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"

	"github.com/corvane-pay/cairn/internal/node/budget"
)

// rateLimiter keeps token buckets per client. A bucket holds one second's
// allowance, and at least one request of the largest size.
type rateLimiter struct {
	limits  Limits
	mutex   sync.Mutex
	clients map[netip.Prefix]*clientBuckets
}

type clientBuckets struct{ requests, operations *rate.Limiter }

func newRateLimiter(limits Limits) *rateLimiter {
	return &rateLimiter{limits: limits, clients: map[netip.Prefix]*clientBuckets{}}
}

// admitRequest charges one call to the client at address.
func (l *rateLimiter) admitRequest(address string, now time.Time) *cairnv1.Error {
	limit := l.limits.RequestsPerSecond
	if buckets := l.findBuckets(address); buckets == nil || limit == 0 || buckets.requests.AllowN(now, 1) {
		return nil
	}
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_RATE_LIMITED, "client %s exceeds the limit of %d requests per second", address, limit)
}

// admitOperations charges count submissions or credit queries to the client at address.
func (l *rateLimiter) admitOperations(address string, now time.Time, count int) *cairnv1.Error {
	limit := l.limits.OperationsPerSecond
	if buckets := l.findBuckets(address); buckets == nil || limit == 0 || buckets.operations.AllowN(now, count) {
		return nil
	}
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_RATE_LIMITED, "client %s exceeds the limit of %d operations per second", address, limit)
}

// findBuckets returns nil for an exempt client and for a call from this process.
func (l *rateLimiter) findBuckets(address string) *clientBuckets {
	key, ip := budget.IdentifyHost(address)
	if !ip.IsValid() || slices.ContainsFunc(l.limits.Exempt, func(prefix netip.Prefix) bool { return prefix.Contains(ip) }) {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	buckets := l.clients[key]
	if buckets == nil {
		evictIfFull(l.clients, maxTrackedClients)
		buckets = &clientBuckets{
			requests:   rate.NewLimiter(rate.Limit(l.limits.RequestsPerSecond), l.limits.RequestsPerSecond),
			operations: rate.NewLimiter(rate.Limit(l.limits.OperationsPerSecond), max(l.limits.OperationsPerSecond, maxRequestItems)),
		}
		l.clients[key] = buckets
	}
	return buckets
}

// evictIfFull deletes a random entry if entries has reached capacity.
func evictIfFull[K comparable, V any](entries map[K]V, capacity int) {
	if len(entries) < capacity {
		return
	}
	for key := range entries {
		delete(entries, key)
		return
	}
}
