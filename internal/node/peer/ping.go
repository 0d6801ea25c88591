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
)

// exchangePing returns the time of the peer's clock.
func (c *connection) exchangePing(ctx context.Context) (time.Time, error) {
	id, answer := rand.Uint64(), make(chan time.Time, 1)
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

// MeasureClockOffsets returns how far the clock of each connected peer is ahead of
// Config.Now. It omits the peers that do not answer before ctx ends.
func (t *Transport) MeasureClockOffsets(ctx context.Context) map[protocol.PublicKey]time.Duration {
	selected := map[protocol.PublicKey]*connection{}
	t.mutex.RLock()
	for key, connections := range t.connections {
		for c, owner := range connections {
			if key != t.self.key && !owner.bulk {
				selected[key] = c
			}
		}
	}
	t.mutex.RUnlock()

	offsets := map[protocol.PublicKey]time.Duration{}
	var mutex sync.Mutex
	var pings sync.WaitGroup
	for key, c := range selected {
		pings.Go(func() {
			if peerTime, err := c.exchangePing(ctx); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				offsets[key] = peerTime.Sub(t.now())
			}
		})
	}
	pings.Wait()
	return offsets
}
