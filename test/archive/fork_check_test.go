package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
	"github.com/corvane-pay/cairn/test/s3server"
)

// disableScrub keeps a running archive from repairing a segment.
func disableScrub(spec *testnet.Spec) {
	spec.Config.Testing.InternalOptions = map[string]any{"replica": map[string]any{"log_scrub_interval": "1h"}}
}

// waitForStoredSegments returns when each partition has count more segments than now.
func (n *testNetwork) waitForStoredSegments(storePath string, count int) {
	initialCounts := []int{len(n.listStoredSegments(storePath, 0)), len(n.listStoredSegments(storePath, 1))}
	for addedCount := 1; addedCount <= count; addedCount++ {
		for partition, initialCount := range initialCounts {
			n.waitUntil(func() bool {
				return len(n.listStoredSegments(storePath, protocol.PartitionID(partition))) >= initialCount+addedCount
			})
		}
	}
}

// storeCommitteeChange changes the committee, and returns when each partition's last segment is of the new epoch.
func (n *testNetwork) storeCommitteeChange(storePath string) {
	path := n.proposeStatement("committee", "", "--leader-term", "20s")
	n.signProposal("committee", path)
	n.runCommand(0, nil, "committee", "submit", path, "--network", n.Path)
	n.payAcrossPartitions()
	n.waitForStoredSegments(storePath, 3)
}

// storeSegmentBeforeCommitteeChange returns the path of a new segment of partition 1 that the fork check of any current log must read.
func (n *testNetwork) storeSegmentBeforeCommitteeChange(storePath string) string {
	n.waitForStoredSegments(storePath, 3)
	segments := n.listStoredSegments(storePath, 1)
	n.storeCommitteeChange(storePath)
	return segments[len(segments)-1]
}

func TestUnreadableSegmentDoesNotBlockARestart(t *testing.T) {
	n, storePath := launchWithDirectoryStore(t, disableScrub)
	n.payAcrossPartitions()
	n.waitForSavepoints()
	require.NoError(t, n.Terminate(n.NewContext(), n.ListArchiveNodes(0)))
	segmentPath := n.storeSegmentBeforeCommitteeChange(storePath)
	balance := n.payAcrossPartitions()
	require.NoError(t, n.Kill(n.NewContext(), n.ListValidatorNodes()))
	startOutage(t, segmentPath)

	require.NoError(t, n.Start(n.NewContext(), append(n.ListValidatorNodes(), n.ListArchiveNodes(0)...)))

	n.WaitUntilReady(n.ListNodes())
	require.Equal(t, balance+1, n.payAcrossPartitions())
}

func TestUnreadableSegmentDoesNotHideARollbackOfEveryMachine(t *testing.T) {
	n, storePath := launchWithDirectoryStore(t, disableScrub)
	n.payAcrossPartitions()
	n.waitForSavepoints()
	restoreImages := n.saveMachineImages()
	segmentPath := n.storeSegmentBeforeCommitteeChange(storePath)
	storedBalance := n.payAcrossPartitions()
	n.waitUntilUploaded()
	restoreImages()
	startOutage(t, segmentPath)

	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))

	n.waitForFailure(n.ListValidatorNodes(), "which no node has now")
	n.proposeStatement("resume", "restart that archive")
	require.NoError(t, n.Terminate(n.NewContext(), n.ListArchiveNodes()))
	require.NoError(t, os.Rename(segmentPath+".down", segmentPath))
	require.NoError(t, n.Start(n.NewContext(), n.ListArchiveNodes()))
	n.resumeFromStore()
	n.requireConsistentLedger(storedBalance)
}

// One listing and one download for each missed segment of the first store would take over two minutes.
func TestSlowStoreDoesNotDelayPaymentsAfterAPowerLoss(t *testing.T) {
	const missedSegmentCount, maxPause = 95, 45 * time.Second
	server, directory := s3server.Start(t), filepath.Join(harness.CreateDirectory(t), "store")
	n := launchNetwork(t, func(spec *testnet.Spec) {
		spec.Archives, spec.Config.History.StoreURLs = 2, []string{server.URL, "file://" + directory}
		spec.CheckpointInterval = 250 * time.Millisecond
	})
	storePath := filepath.Join(directory, n.Directory.Genesis.Network().ID.String())
	n.payAcrossPartitions()
	n.waitForSavepoints()
	require.NoError(t, n.Terminate(n.NewContext(), n.ListArchiveNodes(0)))
	for goal := len(n.listStoredSegments(storePath, 1)) + missedSegmentCount; len(n.listStoredSegments(storePath, 1)) < goal; {
		n.runCommand(0, nil, "load", "--network", n.Path, "--rate", "50", "--duration", "5s")
	}
	n.storeCommitteeChange(storePath)
	require.NoError(t, n.Kill(n.NewContext(), n.ListNodes()))
	server.SetFault(s3server.FaultSlowRequests)
	startTime := time.Now()

	require.NoError(t, n.Start(n.NewContext(), n.ListNodes()))

	n.WaitUntilReady(n.ListValidatorNodes())
	n.sendPayments(1, "credited")
	pause := time.Since(startTime)
	t.Log("pause:", pause)
	require.LessOrEqual(t, pause, maxPause)
}
