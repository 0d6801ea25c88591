package api

import (
	"sync"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/node/budget"
)

// streamMemory holds the reservation of each message of a SubmitStream until all of its
// results have been sent. It is safe for concurrent use.
type streamMemory struct {
	mutex      sync.Mutex
	unanswered map[*budget.Reservation]struct{}
	answered   []*budget.Reservation
}

// addMessage takes ownership of the reservation of a message with itemCount items. The
// caller calls countResult after it has queued each result.
func (m *streamMemory) addMessage(reservation *budget.Reservation, itemCount int) (countResult func()) {
	if itemCount == 0 {
		reservation.Release()
		return func() {}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.unanswered == nil {
		m.unanswered = map[*budget.Reservation]struct{}{}
	}
	m.unanswered[reservation] = struct{}{}
	var resultCount atomic.Int64
	return func() {
		if resultCount.Add(1) == int64(itemCount) {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			delete(m.unanswered, reservation)
			m.answered = append(m.answered, reservation)
		}
	}
}

// countAnswered returns the number of messages whose results are all queued or sent.
func (m *streamMemory) countAnswered() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return len(m.answered)
}

// releaseAnswered releases the first count of those messages.
func (m *streamMemory) releaseAnswered(count int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	count = min(count, len(m.answered)) // releaseAll can run while a response is being sent.
	for _, reservation := range m.answered[:count] {
		reservation.Release()
	}
	m.answered = m.answered[count:]
}

// releaseAll ends the stream.
func (m *streamMemory) releaseAll() {
	m.mutex.Lock()
	for reservation := range m.unanswered {
		reservation.Release()
	}
	m.mutex.Unlock()
	m.releaseAnswered(m.countAnswered())
}
