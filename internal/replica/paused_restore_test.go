package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOwnPauseDoesNotLengthenTheWaitForSources(t *testing.T) {
	t.Parallel()
	const bitsPerSecond, byteCount = 20_000_000, 25_000_000
	for _, pause := range []time.Duration{3 * time.Second, 15 * time.Second} {
		t.Run(fmt.Sprint(pause), func(t *testing.T) {
			link := launchWithSlowLink(t, bitsPerSecond, 2*time.Millisecond, 1000, byteCount)
			c, joiner := link.cluster, link.node
			restartWithEmptyDisks([]*testNode{joiner})
			c.waitUntil("a third of the download", func() bool { return link.totalBytes > byteCount/3 })
			flow := joiner.config.RestoreBudget.GetFlowController()
			timeout, windowBytes := flow.ComputeTimeout(time.Second), flow.GetWindowBytes()

			joiner.loop.Pause()
			c.RunFor(pause)
			joiner.loop.Resume()

			c.waitUntil("end of the restore", func() bool {
				require.Less(t, flow.ComputeTimeout(time.Second), 2*timeout)
				require.Greater(t, flow.GetWindowBytes(), windowBytes/2)
				return joiner.Status().Serving
			})
			require.Less(t, link.totalBytes, byteCount*11/10, "repeated requests")
		})
	}
}
