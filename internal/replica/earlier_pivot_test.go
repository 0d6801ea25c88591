package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// The faulty member offers a certificate that is no savepoint, and then stops. A newer savepoint needs the joiner's vote.
func TestJoinerRestoresAnEarlierPivotThanTheOneThatResetItsLog(t *testing.T) {
	t.Parallel()
	const kindOffer = 2
	for _, hasOldLog := range []bool{false, true} {
		for _, isRestarted := range []bool{false, true} {
			for _, isOfferHighest := range []bool{false, true} {
				t.Run(fmt.Sprintf("hasOldLog=%t,isRestarted=%t,isOfferHighest=%t", hasOldLog, isRestarted, isOfferHighest), func(t *testing.T) {
					c := launchCluster(t, nil, func(c *testCluster) { c.committee.Genesis.SavepointInterval = 2 * time.Second })
					joiner, correct, faulty := c.nodes[0], c.nodes[1], c.nodes[3]
					require.NoError(t, correct.submitOperation(c.newTransfer(0, 1, 0)).Err)
					joiner.loop.Stop()
					c.RunFor(10 * time.Second)
					savepointHeight := correct.ledger.Status().SavepointHeight
					c.waitUntil("savepoint", func() bool { return correct.ledger.Status().SavepointHeight > savepointHeight })
					savepoints := correct.config.Store.ListSavepoints()
					savepoint := savepoints[len(savepoints)-1].Certificate
					c.waitUntil("later replay_from", func() bool { return correct.log.Tip().Header.ReplayFrom > savepoint.Header.ReplayFrom })
					offered := correct.log.Tip()
					if !isOfferHighest {
						require.NoError(t, correct.submitOperation(c.newTransfer(0, 1, 0)).Err)
					}
					faulty.loop.Stop()
					c.RunFor(time.Second)
					require.Equal(t, savepoint.Header.Height, correct.ledger.Status().SavepointHeight)

					c.oneWayDelay = 100 * time.Millisecond
					if hasOldLog {
						joiner.engine = storage.NewMemoryEngine(nil)
						joiner.restartProcess()
					} else {
						restartWithEmptyDisks([]*testNode{joiner})
					}
					c.waitUntil("search", func() bool { return joiner.Replica.engine.IsSearching() && !joiner.Replica.engine.IsAwaitingSlot() })
					joiner.HandleMessage(faulty.self, peer.LaneSnapshots, codec.AppendList([]byte{kindOffer}, []protocol.Certificate{*offered}))
					c.waitUntil("filled log", func() bool {
						return joiner.log.FirstHeight() == offered.Header.ReplayFrom && joiner.log.DurableHeight() >= offered.Header.Height
					})
					c.oneWayDelay = 0
					if isRestarted {
						joiner.restartProcess()
					}
					c.waitUntil("ready joiner", func() bool { return joiner.Status().Phase == PhaseReady })
					require.NoError(t, joiner.submitOperation(c.newTransfer(0, 1, 0)).Err)

					joiner.restartProcess()
					c.waitUntil("ready joiner", func() bool { return joiner.Status().Phase == PhaseReady })
					require.Zero(t, joiner.Status().Restore.StartTime)
				})
			}
		}
	}
}
