package scenarios

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

const smallDiskBytes = 512 << 20

// F2.
func TestRealFullDiskStopsNodeUntilRestart(t *testing.T) {
	s, nodes, filler := startOnFullDisk(t)

	require.NoError(t, filler.Truncate(0))

	s.requireStoppedNode(nodes[0])
	s.requireRestartWithoutFullDownload(nodes)
	s.finishWithAudit()
}

func TestNodeOpensAndPrunesWithAThousandthOfItsDiskFree(t *testing.T) {
	s, nodes, filler := startOnFullDisk(t)
	info, err := filler.Stat()
	require.NoError(t, err)

	require.NoError(t, filler.Truncate(info.Size()-smallDiskBytes/1000))

	s.restartNodes(nodes)
	s.WaitUntilReady(nodes)
	s.waitUntilPruned(nodes)
	s.finishWithAudit()
}

func TestLogOfAStoppedChainFillsTheDiskAndARestartPrunesIt(t *testing.T) {
	const freeBytes = 8 << 20
	s, nodes, filler := startOnSmallDisk(t)
	chains := s.listQuietChains(0)
	stoppedChain, payer, recipient := chains[0], chains[1], chains[2]
	s.stopChain(nodes, stoppedChain)
	stopHeight := s.getStatus(t, nodes[0]).Partitions[0].BatchHeight
	waitForStatusText := func(expected string) {
		s.waitUntil("the status command reports the problem", func(c *assert.CollectT) {
			stdout, _, _ := harness.RunCommand(t.Context(), "status", "--network", s.Path)
			require.Contains(c, stdout, expected)
		})
	}
	waitForStatusText("keeps those that change a stopped chain until the node restarts or, unless it prunes without an archive, a quorum has run that chain for 2 minutes")
	usage, err := vfs.Default.GetDiskUsage(filler.Name())
	require.NoError(t, err)

	require.NoError(t, syscall.Fallocate(int(filler.Fd()), 0, 0, int64(usage.AvailBytes)-freeBytes))

	waitForStatusText("admitting no operations: the disk has")
	// The rate of the load depends on the cores, so large transfers supply the bytes.
	legs := slices.Repeat([]client.Leg{{Recipient: recipient, Amount: 1, Reference: make([]byte, protocol.MaxReferenceBytes)}}, 200)
	for sentBytes := 0; !s.getStatus(t, nodes[0]).DiskFull; sentBytes += len(legs) * protocol.MaxReferenceBytes {
		require.Less(t, sentBytes, 4*freeBytes, "the log of the stopped chain has not filled the disk")
		s.submitOperation(client.NewTransfer(payer, legs...), client.WaitCredited)
	}
	waitForStatusText(syscall.ENOSPC.Error())
	require.LessOrEqual(t, s.getStatus(t, nodes[0]).Partitions[0].Log.FirstBatchHeight, stopHeight)

	s.restartNodes(nodes) // Only the reserve is free.
	s.WaitUntilReady(nodes)
	s.waitUntilPruned(nodes)
	s.finishWithAudit()
}

// An archive with a history store reports a batch only after a later one has sealed its segment, and that one needs the node's vote.
func TestNodeWithLittleFreeSpaceKeepsVotingBesideAHistoryStore(t *testing.T) {
	const diskBytes, checkpointCount = 30 << 20, 3 // diskBytes is below half of the default storage.reserve_bytes.
	spec := newSpec()
	spec.Chains, spec.StateBytes, spec.CheckpointInterval = 40, 0, 8*time.Second
	spec.Config.History.StoreURLs = []string{"file://" + t.TempDir()}
	s := startIdleScenario(t, spec)
	nodes := s.ListValidatorNodes(3)
	s.applyAction(s.EraseData, nodes)
	harness.MountFileSystem(t, nodes[0].GetPath(testnet.DataDirectory), diskBytes)
	s.applyAction(s.Start, nodes)
	s.WaitUntilReady(nodes)

	s.applyAction(s.Kill, s.ListValidatorNodes(2))

	for start := time.Now(); time.Since(start) < checkpointCount*spec.CheckpointInterval; time.Sleep(time.Second) {
		s.submitOperation(client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1}), client.WaitCredited)
	}
}

// startOnSmallDisk moves one validator to a small file system that also holds the empty file filler.
func startOnSmallDisk(t *testing.T) (s *scenario, nodes []localnet.Node, filler *os.File) {
	s = startScenario(t, newFullDiskSpec())
	nodes = s.ListValidatorNodes(3)
	path := nodes[0].GetPath(testnet.DataDirectory)
	s.applyAction(s.EraseData, nodes)
	harness.MountFileSystem(t, path, smallDiskBytes)
	s.applyAction(s.Start, nodes)
	s.WaitUntilReady(nodes)
	s.waitForSettlement()

	filler, err := os.CreateTemp(path, "filler")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, filler.Close()) })
	return s, nodes, filler
}

// startOnFullDisk returns once the validator has stopped because filler occupies all free space.
func startOnFullDisk(t *testing.T) (s *scenario, nodes []localnet.Node, filler *os.File) {
	s, nodes, filler = startOnSmallDisk(t)
	block := make([]byte, 1<<20)
	// Pruning frees space, so the disk may need filling more than once.
	s.waitUntil("the node reports its full disk", func(c *assert.CollectT) {
		var err error
		for err == nil {
			_, err = filler.Write(block)
		}
		require.ErrorIs(c, err, syscall.ENOSPC)
		s.requireFullDiskReport(c, nodes[0])
	})
	s.requireStoppedNode(nodes[0])
	return s, nodes, filler
}
