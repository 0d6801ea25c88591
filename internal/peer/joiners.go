package peer

import (
	"maps"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// joinerTimeout is how long a peer counts as a joiner after it has said so.
const joinerTimeout = 1200 * time.Millisecond

// JoinerSet holds the peers that restore or catch up in any partition. Their CPU time is scarce, so a node
// prefers other sources. A faulty peer can only add itself. The zero value is empty. It is safe for concurrent use.
type JoinerSet struct {
	mutex       sync.Mutex
	noticeTimes map[protocol.PublicKey]time.Time
}

// RecordNotice adds key for joinerTimeout.
func (s *JoinerSet) RecordNotice(key protocol.PublicKey, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.noticeTimes == nil {
		s.noticeTimes = map[protocol.PublicKey]time.Time{}
	}
	s.noticeTimes[key] = now
}

// ContainsPeer reports whether key is a joiner at now.
func (s *JoinerSet) ContainsPeer(key protocol.PublicKey, now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	noticeTime, found := s.noticeTimes[key]
	return found && now.Sub(noticeTime).Abs() < joinerTimeout
}

// CountPeers returns the number of joiners at now.
func (s *JoinerSet) CountPeers(now time.Time) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.noticeTimes, func(_ protocol.PublicKey, noticeTime time.Time) bool {
		return now.Sub(noticeTime).Abs() >= joinerTimeout
	})
	return len(s.noticeTimes)
}
