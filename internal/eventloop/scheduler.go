package eventloop

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

// Scheduler runs any number of VirtualLoops on the calling goroutine, in virtual
// time. A run depends only on the seed. It is not safe for concurrent use.
type Scheduler struct {
	start    time.Time
	elapsed  time.Duration
	random   *rand.Rand
	events   eventHeap
	sequence uint64
}

type event struct {
	dueAt    time.Duration
	sequence uint64
	task     func() // nil once canceled
	// loop is nil for an event that belongs to no process.
	loop *VirtualLoop
}

// NewScheduler returns a Scheduler whose clock reads start.
func NewScheduler(seed uint64, start time.Time) *Scheduler {
	return &Scheduler{start: start, random: rand.New(rand.NewPCG(seed, 0))}
}

// Now returns the virtual time, without any loop's clock skew.
func (s *Scheduler) Now() time.Time { return s.start.Add(s.elapsed) }

// Schedule runs task after delay, outside every loop.
func (s *Scheduler) Schedule(delay time.Duration, task func()) { s.addEvent(nil, delay, task) }

// RunFor runs the events that are due within duration and advances the clock by it.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until isDone returns true, and reports whether that
// happened within timeout. It calls isDone before the first event and after each.
func (s *Scheduler) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.elapsed + timeout
	for !isDone() {
		if len(s.events) == 0 || s.events[0].dueAt > deadline {
			s.elapsed = deadline
			return false
		}
		next := heap.Pop(&s.events).(*event)
		s.elapsed = max(s.elapsed, next.dueAt)
		switch loop := next.loop; {
		case next.task == nil, loop != nil && loop.stopped:
		case loop != nil && loop.paused:
			loop.deferred = append(loop.deferred, next)
		default:
			next.task()
		}
	}
	return true
}

func (s *Scheduler) addEvent(loop *VirtualLoop, delay time.Duration, task func()) *event {
	s.sequence++
	added := &event{dueAt: s.elapsed + max(delay, 0), sequence: s.sequence, task: task, loop: loop}
	heap.Push(&s.events, added)
	return added
}

// VirtualLoop is a Loop that a Scheduler runs.
type VirtualLoop struct {
	// ClockSkew is added to the result of Now. It does not affect timers.
	ClockSkew time.Duration
	// MaxOffloadDelay bounds the random delay before offloaded work runs, and
	// that between the work and its completion. A Stop can fall in either.
	MaxOffloadDelay time.Duration

	scheduler       *Scheduler
	stopped, paused bool
	// deferred holds the events that became due during a pause.
	deferred []*event
}

// NewLoop returns a running loop with an exact clock and a MaxOffloadDelay of 1 ms.
func (s *Scheduler) NewLoop() *VirtualLoop {
	return &VirtualLoop{scheduler: s, MaxOffloadDelay: time.Millisecond}
}

// Stop discards all present and future tasks and offloaded work, as a crash does.
func (l *VirtualLoop) Stop() { l.stopped, l.deferred = true, nil }

// Pause defers all tasks and offloaded work until Resume.
func (l *VirtualLoop) Pause() { l.paused = true }

// Resume lets the deferred tasks run, in their original order and before any newer one.
func (l *VirtualLoop) Resume() {
	for _, deferred := range l.deferred {
		heap.Push(&l.scheduler.events, deferred)
	}
	l.paused, l.deferred = false, nil
}

// Now implements Loop.
func (l *VirtualLoop) Now() time.Time { return l.scheduler.Now().Add(l.ClockSkew) }

// Post implements Loop.
func (l *VirtualLoop) Post(task func()) { l.scheduler.addEvent(l, 0, task) }

// Schedule implements Loop.
func (l *VirtualLoop) Schedule(delay time.Duration, task func()) (cancel func()) {
	scheduled := l.scheduler.addEvent(l, delay, task)
	return func() { scheduled.task = nil }
}

// Offload implements Loop.
func (l *VirtualLoop) Offload(work, done func()) {
	l.scheduler.addEvent(l, l.drawOffloadDelay(), func() {
		work()
		l.scheduler.addEvent(l, l.drawOffloadDelay(), done)
	})
}

// RunParallel implements Loop. It makes the calls one at a time, in random order.
func (l *VirtualLoop) RunParallel(count int, work func(index int)) {
	for _, index := range l.scheduler.random.Perm(count) {
		work(index)
	}
}

func (l *VirtualLoop) drawOffloadDelay() time.Duration {
	return time.Duration(l.scheduler.random.Int64N(int64(l.MaxOffloadDelay) + 1))
}

// eventHeap implements heap.Interface. Events that are due together keep their order.
type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	if h[i].dueAt != h[j].dueAt {
		return h[i].dueAt < h[j].dueAt
	}
	return h[i].sequence < h[j].sequence
}

func (h *eventHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return last
}
