package operations

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/harness"
)

func TestOldSurvivorResumesOnlyOnAStatement(t *testing.T) {
	t.Parallel()
	spec := harness.DefaultSpec()
	spec.Archives, spec.Partitions = 0, 1
	network := harness.Launch(t, spec)
	validators := network.ListValidatorNodes()
	survivor, wiped := validators[3:], validators[:3]
	settlePayment(t, network)
	require.NoError(t, network.Kill(network.NewContext(), survivor))
	requireSuccess(t, "pay --from 1 --to 2 --amount 7 --wait credited --network", network.Path)
	require.NoError(t, network.Wipe(network.NewContext(), wiped))
	require.NoError(t, network.Start(network.NewContext(), survivor))
	for _, node := range wiped {
		waitForReason(t, node, "the state may be old")
	}
	waitUntil(t, func() bool {
		status, err := survivor[0].Admin().GetStatus(t.Context())
		return err == nil && strings.Contains(strings.Join(status.Reasons, "\n"), "fenced")
	})

	statement := filepath.Join(t.TempDir(), "resume.json")
	requireSuccess(t, "resume propose --network", network.Path, "--output", statement)
	for _, key := range writeGovernanceKeys(t, network) {
		requireSuccess(t, "resume sign", statement, "--key", key)
	}
	requireSuccess(t, "resume submit"+formatAdminFlags(survivor), statement)

	network.WaitUntilReady(validators)
	require.Equal(t, "1000005", readBalance(t, network.Path, "2", "--validator", "1"))
}
