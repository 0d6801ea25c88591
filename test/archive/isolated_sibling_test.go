package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestIsolatedWipedNodeAndOneCrashHaltNoOtherPartition(t *testing.T) {
	n := launchSplitNetwork(t)
	n.payAcrossPartitions()
	hosts, others := n.splitNodes(1)
	wiped, sibling := hosts[3:], others[3]
	require.Equal(t, sibling.Key, wiped[0].Key)
	waitForStatus := func(node localnet.Node, condition func(*cairnv1.PartitionStatus) bool) {
		n.waitUntil(func() bool {
			status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
			return err == nil && len(status.Partitions) > 0 && condition(status.Partitions[0])
		})
	}
	require.NoError(t, n.Kill(n.NewContext(), wiped))
	require.NoError(t, n.EraseData(n.NewContext(), wiped))
	require.NoError(t, n.Isolate(n.NewContext(), wiped))
	require.NoError(t, n.Kill(n.NewContext(), others[2:3]))
	require.NoError(t, n.Start(n.NewContext(), wiped))
	waitForStatus(wiped[0], func(status *cairnv1.PartitionStatus) bool { return len(status.Consensus.GetWaitingFor()) > 0 })

	// The sibling has received the wiped node's report long before this time.
	minTimestampMs := time.Now().Add(5 * time.Second).UnixMilli()
	waitForStatus(sibling, func(status *cairnv1.PartitionStatus) bool { return status.BatchTimestampMs >= minTimestampMs })
}
