package statesync

import (
	"testing"
	"time"

	"github.com/corvane-pay/cairn/internal/eventloop"
)

// offsetLoop adds offset to the time of Loop.
type offsetLoop struct {
	eventloop.Loop
	offset time.Duration
}

func (l *offsetLoop) Now() time.Time { return l.Loop.Now().Add(l.offset) }

func TestRestoreSurvivesPauseWhileSendingRequest(t *testing.T) {
	network := newSmallNetwork(t)
	network.addSources(3)
	joiner := network.addJoiner()
	loop := &offsetLoop{Loop: joiner.loop}
	joiner.services[0].config.Loop = loop
	joiner.filterPayload = func(payload []byte) []byte {
		if payload[0] == kindChunkRequest {
			loop.offset = 2 * minChunkTimeout
		}
		return payload
	}
	joiner.requireExactCopy()
}
