package replica

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// The own record is older than the sibling's, and the erased log cannot show whether the history contains it.
func TestAdoptionOfASiblingsRecordKeepsTheCheckOfTheOwnRecord(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isReplaced, isReadLate bool }{
		"in the history": {}, "replaced": {isReplaced: true},
		"in the history and read late": {isReadLate: true}, "replaced and read late": {isReplaced: true, isReadLate: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, siblings := launchWithSiblings(t)
			n := c.nodes[0]
			own := n.progress
			require.NotZero(t, own.Record.Height)
			if test.isReplaced {
				own.Record.HeaderHash[0] ^= 1
				own.Record.Certificate = nil
			}
			c.RunFor(5 * time.Second)
			siblings[n.self].record = new(n.progress.Record)
			n.eraseLogAndStore()
			n.progress = own
			if test.isReadLate {
				n.progress = consensus.Progress{IsDamaged: true, Err: os.ErrDeadlineExceeded}
			}
			for _, other := range c.nodes[1:] {
				other.sendDelay = 2 * time.Second // The sibling's report precedes the fence answers.
			}
			n.restartProcess()
			c.waitUntil("adopted record", func() bool { return n.recordCheck.record.HeaderHash == siblings[n.self].record.HeaderHash })
			if test.isReadLate {
				n.RestoreLateProgress(own)
			}
			for _, other := range c.nodes[1:] {
				other.sendDelay = 0
			}

			if !test.isReplaced {
				c.waitUntilReady()
				c.waitUntil("checked record", func() bool { return len(n.listUncheckedRecords()) == 0 })
				require.NoError(t, n.Status().Err)
				return
			}
			c.waitUntil("report", func() bool { return n.Status().Err != nil })
			require.ErrorContains(t, n.Status().Err, "which the other nodes have replaced")
		})
	}
}
