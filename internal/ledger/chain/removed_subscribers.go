package chain

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// RemovedSubscriberCounter counts a relay's outbox entries that are events for chains that no longer subscribe. No
// payment adds to those, and a stopped chain never acknowledges them, so they must not count as congestion.
// The zero value is ready, and safe for concurrent use.
type RemovedSubscriberCounter struct {
	mutex sync.Mutex
	// counts caches the results since resetTime, because each takes a scan of the outbox.
	counts    map[protocol.ChainID]uint64
	resetTime time.Time
}

// CountEvents returns a count that is at most a second old. It returns 0 for an outbox that is below every limit.
func (r *RemovedSubscriberCounter) CountEvents(relay *Chain, now time.Time) (uint64, error) {
	if relay.OutboxCount() < protocol.MaxLegs {
		return 0, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.counts == nil || now.Sub(r.resetTime).Abs() >= time.Second {
		r.counts, r.resetTime = map[protocol.ChainID]uint64{}, now
	}
	count, isCached := r.counts[relay.id]
	if !isCached {
		var err error
		if count, err = relay.countRemovedSubscriberEvents(); err != nil {
			return 0, err
		}
		r.counts[relay.id] = count
	}
	return min(count, relay.OutboxCount()), nil
}

func (c *Chain) countRemovedSubscriberEvents() (count uint64, err error) {
	subscribers := c.State().Subscribers
	for start, hasMore := protocol.ChainID(0), true; hasMore && err == nil; {
		hasMore = false
		err = c.IterateOutbox(start, 0, func(entry *protocol.OutboxEntry) bool {
			if recipient := entry.Message.Recipient; slices.Contains(subscribers, recipient) {
				start = recipient + 1 // Seek past its channel.
				hasMore = start != 0
				return false
			}
			if entry.Message.Kind == protocol.MessageEvent {
				count++
			}
			return true
		})
	}
	return count, err
}
