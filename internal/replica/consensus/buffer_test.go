package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The driver bounds its unchecked bodies by their distance from the latest one, and replaces that of the same height.
func TestOvertakenBodiesAreOutputOnceAndInAscendingOrder(t *testing.T) {
	t.Parallel()
	c := launchCluster(t, 1, 4, 0)
	lagging, sender := c.listFollowers()[0], c.listFollowers()[1]
	lagging.side = 1
	proposals, commits := map[protocol.BatchHeight]message{}, map[protocol.BatchHeight]message{}
	c.filter = func(_, _ *node, sent message) bool {
		switch sent := sent.(type) {
		case *proposalMessage:
			proposals[sent.header.Height] = sent
		case *commitMessage:
			commits[sent.Header.Height] = sent
		}
		return true
	}
	require.True(t, c.runBatches(10, time.Minute))
	highest := c.certifiedHeight - 1
	replayed := []message{commits[highest]}
	for _, height := range []protocol.BatchHeight{highest - 3, highest - 3, highest - 4, highest - 5, highest - 1} {
		replayed = append(replayed, proposals[height], commits[height])
	}

	for _, sent := range replayed {
		require.NoError(t, lagging.machine.HandleMessage(lagging.getTime(), sender.signer.PublicKey(), encodeMessage(sent)))
	}

	var bodyHeights []protocol.BatchHeight
	for _, certified := range lagging.machine.TakeOutput().Certified {
		if certified.Body != nil {
			bodyHeights = append(bodyHeights, certified.Certificate.Header.Height)
		}
	}
	require.Equal(t, []protocol.BatchHeight{highest - 3, highest - 1}, bodyHeights)
}
