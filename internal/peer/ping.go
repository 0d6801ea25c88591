package peer

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A ping holds a random ID. Its pong repeats the ID, and adds the peer's time in Unix milliseconds.
const (
	pingBytes = 8
	pongBytes = pingBytes + 8
	// startClockPrefix, as the upper half of an ID, asks for Config.GetStartClock.
	startClockPrefix = 0x5354434b
	// agreedClockPrefix asks for Config.Now, plus agreedClockOffset if Config.IsClockAgreed, or else minus it.
	agreedClockPrefix = 0x4147434b
	agreedClockOffset = 100 * 365 * 24 * time.Hour
)

// exchangePing returns the time of the peer's clock.
func (c *connection) exchangePing(ctx context.Context) (time.Time, error) {
	return c.queryClock(ctx, 0)
}

func (c *connection) queryClock(ctx context.Context, idPrefix uint32) (time.Time, error) {
	id, answer := uint64(idPrefix)<<32|uint64(rand.Uint32()), make(chan time.Time, 1)
	c.pendingPings.Store(id, answer)
	defer c.pendingPings.Delete(id)
	c.sendControlFrame(kindPing, binary.BigEndian.AppendUint64(nil, id))
	select {
	case peerTime := <-answer:
		return peerTime, nil
	case <-c.ctx.Done():
		return time.Time{}, net.ErrClosed
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	}
}

func (c *connection) answerPing(payload []byte, now time.Time) {
	c.sendControlFrame(kindPong, binary.BigEndian.AppendUint64(payload, uint64(now.UnixMilli())))
}

func (c *connection) handlePong(payload []byte) {
	if answer, isPending := c.pendingPings.LoadAndDelete(binary.BigEndian.Uint64(payload)); isPending {
		answer.(chan time.Time) <- time.UnixMilli(int64(binary.BigEndian.Uint64(payload[pingBytes:])))
	}
}

// Process identifies one start of a peer's node.
type Process struct {
	Key         protocol.PublicKey
	Incarnation uint64
}

// MeasureClockOffsets returns how far the clock of each connected process that isSelected accepts is
// ahead of Config.Now. It omits the processes that do not answer before ctx ends.
func (t *Transport) MeasureClockOffsets(ctx context.Context, isSelected func(Process) bool) map[Process]time.Duration {
	return t.measureOffsets(ctx, isSelected, 0)
}

// MeasureStartClockOffsets is MeasureClockOffsets for the peers' Config.GetStartClock.
func (t *Transport) MeasureStartClockOffsets(ctx context.Context, isSelected func(Process) bool) map[Process]time.Duration {
	return t.measureOffsets(ctx, isSelected, startClockPrefix)
}

// MeasureAgreedClockOffsets is MeasureClockOffsets for the peers whose Config.IsClockAgreed is true.
func (t *Transport) MeasureAgreedClockOffsets(ctx context.Context, isSelected func(Process) bool) map[Process]time.Duration {
	offsets := map[Process]time.Duration{}
	for process, offset := range t.measureOffsets(ctx, isSelected, agreedClockPrefix) {
		if offset > agreedClockOffset/2 {
			offsets[process] = offset - agreedClockOffset
		}
	}
	return offsets
}

// readClock returns the time that answers ping.
func (t *Transport) readClock(ping []byte) time.Time {
	if t.getStartClock != nil && binary.BigEndian.Uint32(ping) == startClockPrefix {
		return t.getStartClock()
	}
	if t.isClockAgreed != nil && binary.BigEndian.Uint32(ping) == agreedClockPrefix {
		if t.isClockAgreed() {
			return t.now().Add(agreedClockOffset)
		}
		return t.now().Add(-agreedClockOffset)
	}
	return t.now()
}

func (t *Transport) measureOffsets(ctx context.Context, isSelected func(Process) bool, idPrefix uint32) map[Process]time.Duration {
	selected := map[Process]*connection{}
	t.mutex.RLock()
	for key, connections := range t.connections {
		for c, owner := range connections {
			if process := (Process{key, c.peer.incarnation}); key != t.self.key && !owner.bulk && isSelected(process) {
				selected[process] = c
			}
		}
	}
	t.mutex.RUnlock()

	offsets := map[Process]time.Duration{}
	var mutex sync.Mutex
	var pings sync.WaitGroup
	for process, c := range selected {
		pings.Go(func() {
			if peerTime, err := c.queryClock(ctx, idPrefix); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				offsets[process] = peerTime.Sub(t.now())
			}
		})
	}
	pings.Wait()
	return offsets
}
