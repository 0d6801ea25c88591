package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/storage"
)

// restoreAcrossReplacement returns a node that has the only copy of its batches up to last. It has been
// down while replacedCount of the four members were replaced. Each of those has voted for some of the batches.
func restoreAcrossReplacement(t *testing.T, replacedCount int) (holder *testNode, paymentHeight, last protocol.BatchHeight) {
	c := launchCluster(t, func(config *Config) {
		config.PruneWithoutArchive = config.Signer.PublicKey() != observerSigner.PublicKey()
	})
	n, record := c.nodes[0], c.committee.Record
	record.Epoch, record.Members = 1, slices.Clone(record.Members)
	for index := range replacedCount {
		signer := protocoltest.NewSigner(fmt.Sprint("successor ", index))
		record.Members[3-index].Key = signer.PublicKey()
		c.nodes = append(c.nodes, &testNode{cluster: c, signer: signer, files: vfs.NewMem(), engine: storage.NewMemoryEngine(nil)})
		c.nodes[len(c.nodes)-1].restartProcess()
	}
	others := c.nodes
	holder = c.addObserver()
	payment := n.submitOperation(c.newTransfer(2, 3, 0))
	require.NoError(t, payment.Err)
	for _, slow := range c.nodes[:4] {
		slow.sendDelay = 20 * time.Millisecond
		require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
		slow.sendDelay = 0
	}
	c.RunFor(time.Second)
	holder.loop.Stop()
	last = holder.log.DurableHeight()

	n.certifyEpochRecord(record)
	for _, other := range others {
		c.waitUntil("pruned log", func() bool { return other.Status().FirstLogHeight > last+2 })
	}
	holder.restartProcess()
	c.waitUntil("restored node", func() bool { return holder.Status().Serving && holder.follower.applied.Header.Epoch == 1 })
	require.NotEmpty(t, holder.config.Log.ListSkippedRanges())
	return holder, payment.Outcome.BatchHeight, last
}

func TestBatchBelowAGapIsServedOnlyIfAQuorumOfTheLatestCommitteeHasExtendedIt(t *testing.T) {
	t.Parallel()
	for replacedCount, isServed := range []bool{true, true, false} {
		t.Run(fmt.Sprint(replacedCount, " replaced members"), func(t *testing.T) {
			holder, paymentHeight, _ := restoreAcrossReplacement(t, replacedCount)
			for range 2 {
				_, batchErr := holder.ReadBatch(paymentHeight)
				_, blockErr := holder.readChainBlocks(paymentHeight, 2)
				for _, err := range []error{batchErr, blockErr} {
					if isServed {
						require.NoError(t, err)
					} else {
						require.ErrorContains(t, err, "is unverified")
					}
				}
				holder.restartProcess()
				holder.cluster.waitUntil("restarted node", func() bool { return holder.Status().Serving })
			}
		})
	}
}
