package operations

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/test/harness"
)

func writeGovernanceKeys(t *testing.T, network *harness.Network) (paths []string) {
	for _, key := range network.Keyring.GovernanceKeys {
		paths = append(paths, filepath.Join(t.TempDir(), "governance.key"))
		require.NoError(t, netdir.WriteKeyFile(paths[len(paths)-1], key))
	}
	return paths
}

func waitForReason(t *testing.T, node localnet.Node, expected string) {
	t.Helper()
	waitUntil(t, func() bool {
		status, err := node.Admin().GetStatus(t.Context())
		return err == nil && strings.Contains(strings.Join(status.Reasons, "\n"), expected)
	})
}

func TestGovernanceRotatesKeysAndActivatesAVersion(t *testing.T) {
	spec := harness.DefaultSpec()
	spec.Validators = 5
	network, directory := harness.Launch(t, spec), t.TempDir()
	t.Setenv("CAIRN_NETWORK", network.Path)
	oldKeys, newKey := writeGovernanceKeys(t, network), filepath.Join(directory, "new.key")
	publicKey := requireSuccess(t, "keygen", newKey)
	proposal, secondCopy := filepath.Join(directory, "change.json"), filepath.Join(directory, "copy.json")

	requireFailure(t, "changes nothing", "committee propose --output", proposal)
	requireFailure(t, `no member named "absent"`, "committee propose --remove absent --output", proposal)
	requireSuccess(t, "committee propose --add absent="+publicKey+" --output", proposal)
	requireFailure(t, `new member "absent" is not ready`, "committee submit", proposal)

	requireSuccess(t, "committee propose --remove validator-4 --governance-threshold 1 --output", proposal,
		"--governance-keys", publicKey, "--registrar-key", publicKey)
	unsigned, err := os.ReadFile(proposal)
	require.NoError(t, err)
	for _, key := range []string{oldKeys[0], oldKeys[0], newKey} {
		requireSuccess(t, "committee sign", proposal, "--key", key)
	}
	requireFailure(t, "threshold not met", "committee submit", proposal)
	signed, err := os.ReadFile(proposal)
	require.NoError(t, err)
	writeUTF16(t, secondCopy, strings.Replace(string(signed), "validator-1", "validator-x", 1))
	requireFailure(t, "changed after it was signed", "committee sign", secondCopy, "--key", oldKeys[1])
	require.NoError(t, os.WriteFile(secondCopy, unsigned, config.PublicFileMode))
	requireSuccess(t, "committee sign", secondCopy, "--key", oldKeys[1])
	require.Contains(t, requireSuccess(t, "committee show", proposal, secondCopy), `remove member "validator-4"`)
	for range 2 {
		requireSuccess(t, "committee submit", proposal, secondCopy)
	}
	require.NoError(t, network.Kill(network.NewContext(), network.ListValidatorNodes(3, 4)))
	requireSuccess(t, "pay --from 1 --to 2 --amount 1 --wait credited")
	requireFailure(t, "signature", "chain open 500")

	unknownVersion := strconv.Itoa(int(protocol.Version) + 1)
	requireSuccess(t, "committee propose --output", proposal, "--protocol-version", unknownVersion)
	requireSuccess(t, "committee sign", proposal, "--key", oldKeys[0])
	requireFailure(t, "threshold not met", "committee submit --force", proposal)
	requireSuccess(t, "committee sign", proposal, "--key", newKey)
	requireFailure(t, "upgrade every node", "committee submit", proposal)
	requireFailure(t, "", "committee submit --force --timeout 5s", proposal)
	waitForReason(t, network.ListValidatorNodes(0)[0], "activates protocol version "+unknownVersion)
}

func TestLostDiskStatementCompletesAMassRecovery(t *testing.T) {
	network := harness.Launch(t, harness.DefaultSpec())
	t.Setenv("CAIRN_NETWORK", network.Path)
	requireSuccess(t, "pay --from 1 --to 2 --amount 5 --wait credited")
	network.WaitUntilDrained(network.ListNodes())
	require.NoError(t, network.EraseData(network.NewContext(), network.ListValidatorNodes(1, 2, 3)))
	remaining := network.ListValidatorNodes(0, 1, 2)
	require.NoError(t, network.Start(network.NewContext(), remaining))
	for _, node := range remaining[1:] {
		waitForReason(t, node, "has no answer from validator-3")
	}

	keys, statement := writeGovernanceKeys(t, network), filepath.Join(t.TempDir(), "lost.json")
	submitWords := "lost-disk submit"
	for _, node := range remaining {
		submitWords += " --admin " + node.Addresses.Admin
	}
	requireSuccess(t, "lost-disk propose --validator validator-3 --output", statement)
	requireSuccess(t, "lost-disk sign", statement, "--key", keys[0])
	requireFailure(t, "threshold not met", submitWords, statement)
	requireSuccess(t, "lost-disk sign", statement, "--key", keys[2])
	requireSuccess(t, submitWords, statement)
	network.WaitUntilReady(remaining)
	require.Equal(t, "1000005", readBalance(t, network.Path, "2", "--validator", "1"))
	requireSuccess(t, "pay --from 1 --to 2 --amount 5 --wait credited")
	require.NoError(t, network.DeclareLost(network.NewContext(), network.ListValidatorNodes(3)))
}
