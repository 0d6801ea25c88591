package operations

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestPageGivesTheStepsThatEndARealFullDisk(t *testing.T) {
	page, network := openBrowser(t), harness.Launch(t, harness.DefaultSpec())
	nodes := network.ListValidatorNodes(3)
	path := nodes[0].GetPath(testnet.DataDirectory)
	require.NoError(t, network.EraseData(network.NewContext(), nodes))
	harness.MountFileSystem(t, path, 256<<20)
	require.NoError(t, network.Start(network.NewContext(), nodes))
	network.WaitUntilReady(nodes)
	finishLoad := startLoad(t, network)
	filler, err := os.Create(filepath.Join(path, "filler"))
	require.NoError(t, err)
	defer filler.Close()

	waitForAssertions(t, func(c *assert.CollectT) {
		var err error
		for block := make([]byte, 1<<20); err == nil; {
			_, err = filler.Write(block)
		}
		require.ErrorIs(c, err, syscall.ENOSPC)
		stdout, _, _ := runCommand(t, "status --network", network.Path)
		require.Contains(c, stdout, "validator-3: Disk full")
	})
	page.MustNavigate("http://" + nodes[0].Addresses.Admin)
	page.waitForText("#problems", `Disk full validator-3[\s\S]*no space left on device \(.* of 256 MiB free now\)[\s\S]*Free space first`)
	page.checkRendering("full-disk")
	requireFailure(t, "runbook.md#cairnstoragefailed", "doctor --network", network.Path)

	require.NoError(t, filler.Truncate(0))
	require.NoError(t, network.Kill(network.NewContext(), nodes))
	require.NoError(t, network.Start(network.NewContext(), nodes))
	page.waitForText("#problems", "None reported")
	finishLoad()
}

func TestReadOnlyDataDirectoryIsNamed(t *testing.T) {
	t.Parallel()
	network := harness.Launch(t, harness.DefaultSpec())
	nodes := network.ListValidatorNodes(3)
	path := nodes[0].GetPath(testnet.DataDirectory)
	require.NoError(t, network.EraseData(network.NewContext(), nodes))
	harness.MountFileSystem(t, path, 1<<20)
	require.NoError(t, syscall.Mount("", path, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))

	log := startNode(t, nodes[0].GetPath(testnet.ConfigFile))()

	require.Contains(t, log, "is not writable")
	require.NotContains(t, log, "another process")
}
