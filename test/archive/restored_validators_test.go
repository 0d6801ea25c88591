package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// waitForFailure returns when each of nodes reports a failure that contains text.
func (n *testNetwork) waitForFailure(nodes []localnet.Node, text string) {
	for _, node := range nodes {
		n.waitUntil(func() bool {
			status, err := n.client.GetNodeStatus(n.NewContext(), netclient.ConvertNode(node.BuildEntry()))
			return err == nil && slices.ContainsFunc(status.Partitions, func(partition *cairnv1.PartitionStatus) bool {
				return strings.Contains(partition.Failure, text)
			})
		})
	}
}

// saveArchiveLog restarts the only archive, and copies its log of partition meanwhile.
// restoreLog returns the stopped archive to that copy, as if it had lagged in partition.
func (n *testNetwork) saveArchiveLog(partition protocol.PartitionID) (restoreLog func()) {
	dataPath, copyPath := n.ListArchiveNodes()[0].GetPath(testnet.DataDirectory), n.t.TempDir()
	logPath := filepath.Join(dataPath, fmt.Sprint("log-", partition))
	n.WaitUntilDrained(n.ListNodes())
	require.NoError(n.t, n.Kill(n.NewContext(), n.ListArchiveNodes()))
	require.NoError(n.t, os.CopyFS(copyPath, os.DirFS(logPath)))
	require.NoError(n.t, n.Start(n.NewContext(), n.ListArchiveNodes()))
	return func() {
		for _, path := range []string{logPath, filepath.Join(dataPath, "store"), n.ListArchiveNodes()[0].GetPath("launched")} {
			require.NoError(n.t, os.RemoveAll(path))
		}
		require.NoError(n.t, os.CopyFS(logPath, os.DirFS(copyPath)))
	}
}

func TestValidatorsRestoredWithoutRecordsEndAnUnevenArchiveAtOneCut(t *testing.T) {
	for name, endsBeforeBackups := range map[string]bool{"both partitions are continued": false, "only one partition is continued": true} {
		t.Run(name, func(t *testing.T) {
			n := launchNetwork(t, func(spec *testnet.Spec) { spec.Archives, spec.Config.Testing.TraceFile = 1, "" })
			validators, payerPartition := n.ListValidatorNodes(), n.client.Network().PartitionOf(1)
			keptBalance := n.payAcrossPartitions()
			restoreLog := n.saveArchiveLog(payerPartition)
			require.NoError(t, n.BackUp(n.NewContext(), validators))
			if !endsBeforeBackups {
				keptBalance = n.payAcrossPartitions()
				restoreLog = n.saveArchiveLog(payerPartition)
			}
			n.payAcrossPartitions()
			n.WaitUntilDrained(n.ListNodes())
			require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
			restoreLog()
			for _, node := range validators {
				require.NoError(t, os.RemoveAll(node.GetPath("launched")))
			}

			require.NoError(t, n.RollBack(n.NewContext(), validators))
			require.NoError(t, n.Start(n.NewContext(), n.ListArchiveNodes()))

			n.waitForFailure(validators, "can end at different times")
			n.submitStatement("resume", n.proposeStatement("resume", ""), "", n.ListValidatorNodes(0)...)
			n.waitUntilRolledBack()
			n.requireConsistentLedger(keptBalance)
		})
	}
}

func TestRollbackSuspendsOtherPartitionsAlthoughAnArchiveHasTheLastCertificate(t *testing.T) {
	n := launchSplitNetwork(t)
	restored, intact := n.splitNodes(1)
	require.NoError(t, n.BackUp(n.NewContext(), restored))
	keptBalance := n.payAcrossPartitions()
	n.WaitUntilDrained(n.ListNodes())
	// The archive reads the certificates from its sockets later, when no peer has their bodies.
	require.NoError(t, n.Pause(n.NewContext(), n.ListArchiveNodes()))
	n.payAcrossPartitions()
	require.NoError(t, n.Kill(n.NewContext(), restored))
	require.NoError(t, n.Resume(n.NewContext(), n.ListArchiveNodes()))

	require.NoError(t, n.RollBack(n.NewContext(), restored))

	n.waitForFailure(intact, replica.ErrPartitionSuspended.Error())
	n.submitStatement("resume", n.proposeStatement("resume", ""), "", n.ListValidatorNodes(0)...)
	n.waitUntilRolledBack()
	n.requireConsistentLedger(keptBalance)
}
