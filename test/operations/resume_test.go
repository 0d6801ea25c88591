package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/test/harness"
)

func launchWithArchives(t *testing.T, archiveCount int) *harness.Network {
	spec := harness.DefaultSpec()
	spec.Archives = archiveCount
	return harness.Launch(t, spec)
}

// settlePayment pays 5 to chain 2, and returns when every node has applied the ack.
func settlePayment(t *testing.T, network *harness.Network) {
	t.Helper()
	requireSuccess(t, "pay --from 1 --to 2 --amount 5 --wait credited --network", network.Path)
	network.WaitUntilDrained(network.ListNodes())
}

func formatAdminFlags(nodes []localnet.Node) (flags string) {
	for _, node := range nodes {
		flags += " --admin " + node.Addresses.Admin
	}
	return flags
}

func waitForLogText(t *testing.T, node localnet.Node, expected string) {
	t.Helper()
	waitUntil(t, func() bool {
		content, err := os.ReadFile(node.GetPath(localnet.LogFile))
		return err == nil && strings.Contains(string(content), expected)
	})
}

// killAfterArchiveHasEveryBatch first ends the quorum. A batch that only the validators had logged would need a resume statement.
func killAfterArchiveHasEveryBatch(t *testing.T, network *harness.Network) {
	validators := network.ListValidatorNodes()
	require.NoError(t, network.UpdateFaults(network.NewContext(), validators, func(settings *fault.Settings) {
		for _, node := range validators {
			settings.CutPeers = append(settings.CutPeers, node.Key)
		}
	}))
	for _, node := range validators {
		waitForReason(t, node, "stale")
	}
	waitUntil(t, func() bool {
		archive, err := network.ListArchiveNodes()[0].Admin().GetStatus(t.Context())
		return err == nil && !slices.ContainsFunc(validators, func(node localnet.Node) bool {
			status, err := node.Admin().GetStatus(t.Context())
			return err != nil || !slices.EqualFunc(archive.Partitions, status.Partitions, func(archived, logged admin.PartitionStatus) bool {
				return archived.Height >= logged.Height
			})
		})
	})
	require.NoError(t, network.Kill(network.NewContext(), network.ListNodes()))
	require.NoError(t, network.Reconnect(network.NewContext(), validators))
}

func TestValidatorsRestoredFromBackupsWaitForTheArchive(t *testing.T) {
	t.Parallel()
	network := launchWithArchives(t, 1)
	validators := network.ListValidatorNodes()
	require.NoError(t, network.BackUp(network.NewContext(), validators))
	settlePayment(t, network)
	killAfterArchiveHasEveryBatch(t, network)

	require.NoError(t, network.RollBack(network.NewContext(), validators))
	for _, node := range validators {
		waitForReason(t, node, "has no answer from archive-0")
	}
	waitForLogText(t, validators[0], "no member has stayed up")
	require.Contains(t, requireSuccess(t, "status --network", network.Path), "waiting for archive-0")

	require.NoError(t, network.Start(network.NewContext(), network.ListArchiveNodes()))
	network.WaitUntilReady(network.ListNodes())
	require.Equal(t, "1000005", readBalance(t, network.Path, "2", "--validator", "1"))
	settlePayment(t, network)
}

func TestLostDiskStatementReplacesAnArchive(t *testing.T) {
	t.Parallel()
	network := launchWithArchives(t, 1)
	validators := network.ListValidatorNodes()
	settlePayment(t, network)
	require.NoError(t, network.Kill(network.NewContext(), network.ListNodes()))
	require.NoError(t, network.Start(network.NewContext(), validators))
	for _, node := range validators {
		waitForReason(t, node, "has no answer from archive-0")
	}

	statement := filepath.Join(t.TempDir(), "lost.json")
	requireFailure(t, "no archive", "lost-disk propose --archive validator-0 --network", network.Path, "--output", statement)
	requireSuccess(t, "lost-disk propose --archive archive-0 --network", network.Path, "--output", statement)
	for _, key := range writeGovernanceKeys(t, network) {
		requireSuccess(t, "lost-disk sign", statement, "--key", key)
	}
	requireSuccess(t, "lost-disk submit"+formatAdminFlags(validators), statement)

	network.WaitUntilReady(validators)
	require.Equal(t, "1000005", readBalance(t, network.Path, "2", "--validator", "1"))
}

func TestWipedCommitteeResumesOnlyOnAStatement(t *testing.T) {
	t.Parallel()
	network := launchWithArchives(t, 1)
	validators := network.ListValidatorNodes()
	statement := filepath.Join(t.TempDir(), "resume.json")
	settlePayment(t, network)
	requireFailure(t, "no node waits for a resume statement", "resume propose --network", network.Path, "--output", statement)

	require.NoError(t, network.Wipe(network.NewContext(), validators))
	for _, node := range validators {
		waitUntil(t, func() bool {
			status, err := node.Admin().GetStatus(t.Context())
			return err == nil && strings.Count(strings.Join(status.Reasons, "\n"), "no member's log is intact") == network.Directory.Genesis.PartitionCount
		})
	}
	waitForLogText(t, validators[0], "cairn resume")
	require.Contains(t, requireSuccess(t, "status --network", network.Path), "the last known batch is")

	keys, submitWords := writeGovernanceKeys(t, network), "resume submit"+formatAdminFlags(validators[:1])
	require.Contains(t, requireSuccess(t, "resume propose --network", network.Path, "--output", statement), "resumes after batch")
	requireSuccess(t, "resume sign", statement, "--key", keys[0])
	requireFailure(t, "threshold not met", submitWords, statement)
	requireSuccess(t, "resume sign", statement, "--key", keys[1])
	requireFailure(t, "cairn resume submit", "lost-disk submit"+formatAdminFlags(validators), statement)
	requireSuccess(t, submitWords, statement)

	network.WaitUntilReady(network.ListNodes())
	require.Equal(t, "1000005", readBalance(t, network.Path, "2", "--validator", "1"))
	settlePayment(t, network)
}

func TestNetworkWipedWithinItsLaunchWindowDoesNotLaunchAgain(t *testing.T) {
	t.Parallel()
	network := launchWithArchives(t, 0)
	settlePayment(t, network)

	require.NoError(t, network.Wipe(network.NewContext(), network.ListNodes()))

	for _, node := range network.ListNodes() {
		waitForReason(t, node, "the network has launched before")
	}
}
