package protocol

import "sync"

// recentHashes is a set of at least the last verifiedCacheEntries hashes that were added,
// and at most twice as many. The zero value is empty, and it is safe for concurrent use.
//
// It evicts a whole generation at once, because a Go map whose keys are deleted one by
// one keeps growing to hold its tombstones.
type recentHashes struct {
	mutex             sync.RWMutex
	current, previous map[Hash]bool
}

func (s *recentHashes) addHash(hash Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current == nil || len(s.current) == verifiedCacheEntries {
		s.current, s.previous = make(map[Hash]bool, len(s.current)), s.current
	}
	s.current[hash] = true
}

func (s *recentHashes) containsHash(hash Hash) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.current[hash] || s.previous[hash]
}
