package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeOperationEventuallyPassesASlowLink(t *testing.T) {
	const uploadTime, sessionCount = 6 * time.Second, 5
	p := &pipeline{window: maxWindow, inFlight: map[uint64]*request{}}
	p.enqueue(&request{submission: &submission{ctx: t.Context(), encoded: make([]byte, 750_000)}, leg: wholeOperation})
	for range sessionCount {
		var cause error
		p.session = &session{established: true, nodeIdle: time.Second, cancel: func(err error) { cause = err }}
		sendQueuedRequests(p)
		start, elapsed := p.session.responseAt, time.Duration(0)
		for ; cause == nil && elapsed < uploadTime; elapsed += timerInterval {
			p.checkTimers(start.Add(elapsed))
		}
		if cause == nil {
			return
		}
		p.session.responseAt = time.Now().Add(-elapsed)
		p.endSession(cause)
	}
	require.Fail(t, "every session ended before the upload")
}
