package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A log that was reset for a later pivot starts above the chosen one, so no parent authenticates its first batch.
func TestFirstBatchOfALogFromAnEarlierEpochNeedsParentHashes(t *testing.T) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	var certificates []*protocol.Certificate
	for range 2 {
		require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
		certificates = append(certificates, n.follower.applied)
	}
	pivot, first := certificates[0], certificates[1]
	n.startNextEpoch()
	n.startNextEpoch()
	n.loop.Stop()
	highest := n.machine.HighestCertificate()
	forged, current := *first, *first
	forged.Header.Timestamp++
	current.Header.Epoch = highest.Header.Epoch
	countSelected := func(certificate *protocol.Certificate) int {
		return len(n.selectLinkedBatches([]*protocol.Certificate{certificate}))
	}
	n.startup.pivot = pivot

	laterPivot := *highest
	laterPivot.Header.ReplayFrom = first.Header.Height
	n.log.Reset(&laterPivot, highest, highest.Header.Epoch)
	require.Equal(t, 1, countSelected(&current), "the current committee's votes suffice")
	require.Zero(t, countSelected(&forged))
	require.Zero(t, countSelected(first))
	require.Equal(t, &highest.Header, n.ancestry.Anchor, "the pivot is too low to be the anchor")
	require.True(t, n.isNextBatchUnlinked())

	n.ancestry.SetAnchor(&first.Header) // This stands for a chain of ancestors that has reached the batch.
	require.Equal(t, 1, countSelected(first))
	require.Zero(t, countSelected(&forged))

	parent := *pivot
	parent.Header.Height, parent.Header.ReplayFrom = first.Header.Height-1, first.Header.Height
	n.log.Reset(&parent, highest, highest.Header.Epoch)
	require.Equal(t, 1, countSelected(first), "a log with a tip needs no chain of ancestors")
}
