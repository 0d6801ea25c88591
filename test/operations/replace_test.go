package operations

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/test/harness"
)

func readBalance(t *testing.T, directory string, arguments ...string) string {
	t.Helper()
	var chain struct{ Balance json.Number }
	output := requireSuccess(t, "chain show --json --network", append([]string{directory}, arguments...)...)
	require.NoError(t, json.Unmarshal([]byte(output), &chain))
	return chain.Balance.String()
}

func TestEveryValidatorIsReplacedUnderLoad(t *testing.T) {
	spec := harness.DefaultSpec()
	spec.Validators, spec.Archives, spec.RelayChains = 7, 1, []client.ChainID{3}
	network := harness.Launch(t, spec)
	finishLoad := startLoad(t, network)
	require.NoError(t, network.Replace(network.NewContext(), network.ListValidatorNodes()))
	finishLoad()

	committee, err := network.NewClient().SyncEpochs(network.NewContext(), 7)
	require.NoError(t, err)
	for index, member := range committee.Members {
		require.Equal(t, network.ListValidatorNodes(index)[0].Key, member.Key)
		require.NotEqual(t, network.Directory.Genesis.Committee.Members[index].Key, member.Key)
	}
}

func TestHeldPaymentsAndDormantChainsOutliveTheirCommittee(t *testing.T) {
	spec := harness.DefaultSpec()
	spec.Config.History.PruneWithoutArchive, spec.EpochGrace = true, time.Second
	network := harness.Launch(t, spec)
	setDeliveryHeld := func(isHeld bool) {
		require.NoError(t, network.UpdateFaults(network.NewContext(), network.ListNodes(), func(settings *fault.Settings) { settings.HoldDelivery = isHeld }))
	}
	setDeliveryHeld(true)
	for _, recipient := range []string{"2", "3", "4", "5"} {
		requireSuccess(t, "pay --from 1 --amount 7 --wait sent --to "+recipient+" --network", network.Path)
	}
	require.NoError(t, network.Replace(network.NewContext(), network.ListValidatorNodes()))
	require.Equal(t, "1000000", readBalance(t, network.Path, "2"))
	setDeliveryHeld(false)
	network.WaitUntilDrained(network.ListNodes())

	// A node and a client that know only genesis and one current address.
	minimal, joiner := t.TempDir(), network.ListValidatorNodes(3)
	nodesFile := writeDirectory(t, network, minimal, network.ListValidatorNodes(0)...)
	editConfiguration(t, joiner[0], func(configuration *config.Node) { configuration.NodesFile = nodesFile })
	require.NoError(t, network.Wipe(network.NewContext(), joiner))
	network.WaitUntilReady(joiner)
	requireSuccess(t, "pay --from 50 --to 2 --amount 1 --wait credited --network", minimal)
	require.Equal(t, "1000008", readBalance(t, minimal, "2"))
	require.Equal(t, "1000007", readBalance(t, network.Path, "5", "--validator", "3"))
	network.RequireCleanAudit(audit.Options{})
}

// The retired validators restart from old backups and continue epoch 0 among
// themselves, so every one of their certificates and snapshots is correctly signed.
func TestHistorySignedByRetiredKeysIsRefused(t *testing.T) {
	network := harness.Launch(t, harness.DefaultSpec())
	retired := network.ListNodes()
	require.NoError(t, network.BackUp(network.NewContext(), retired))
	require.NoError(t, network.Replace(network.NewContext(), retired))

	fork, joiner := t.TempDir(), network.ListValidatorNodes(3)
	forkNodesFile := writeDirectory(t, network, fork, retired...)
	for _, node := range retired {
		// With their progress records, the nodes would refuse to fork.
		require.NoError(t, os.RemoveAll(node.GetPath("launched")))
		editConfiguration(t, node, func(configuration *config.Node) {
			configuration.NodesFile, configuration.Testing.TraceFile = forkNodesFile, ""
			// The fork outgrows the real history.
			configuration.Testing.InternalOptions.Set("replica.idle_interval", "10ms")
			configuration.Tuning.Set("replica.batch_interval", "10ms")
		})
	}
	require.NoError(t, network.RollBack(network.NewContext(), retired))
	network.WaitUntilReady(retired)
	requireSuccess(t, "pay --from 1 --to 2 --amount 500 --wait credited --network", fork)
	requireSuccess(t, "chain checkpoint --all --network", fork)
	waitUntil(t, func() bool {
		forked, forkErr := retired[0].Admin().GetStatus(t.Context())
		actual, actualErr := joiner[0].Admin().GetStatus(t.Context())
		return forkErr == nil && actualErr == nil && forked.Partitions[0].Height > actual.Partitions[0].Height+200
	})

	trustRoot := filepath.Join(fork, netdir.TrustedEpochFile)
	requireSuccess(t, "committee show --network", network.Path, "--output", trustRoot)
	requireFailure(t, "unknown epoch", "chain show 2 --network", fork)

	// A joiner that reaches only the fork follows it only without both its progress record and a current trust root.
	// It stops before the fork gets its address, or it would send the fork the committee changes.
	require.NoError(t, network.Isolate(network.NewContext(), joiner))
	require.NoError(t, network.Kill(network.NewContext(), joiner))
	writeDirectory(t, network, fork, slices.Concat(retired, joiner)...)
	editConfiguration(t, joiner[0], func(configuration *config.Node) { configuration.NodesFile = forkNodesFile })
	require.NoError(t, network.Wipe(network.NewContext(), joiner))
	waitUntil(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		err := localnet.WaitUntilReady(ctx, joiner)
		require.Error(t, err)
		return strings.Contains(err.Error(), "but its peers are in epoch 0")
	})
	requireFailure(t, "not ready", "chain show 2 --validator 3 --network", network.Path)
	require.NoError(t, network.Kill(network.NewContext(), joiner))
	require.NoError(t, os.RemoveAll(joiner[0].GetPath("launched")))
	require.NoError(t, network.Wipe(network.NewContext(), joiner))
	network.WaitUntilReady(joiner)
	editConfiguration(t, joiner[0], func(configuration *config.Node) { configuration.TrustedEpochFile = trustRoot })
	require.NoError(t, network.Wipe(network.NewContext(), joiner))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	require.ErrorContains(t, localnet.WaitUntilReady(ctx, joiner), "partition 0 is starting")
	requireFailure(t, "not ready", "chain show 2 --validator 3 --network", network.Path)

	// With the fork among their peers, the running validators and the joiner keep the real history.
	writeDirectory(t, network, network.Path, slices.Concat(network.ListNodes(), retired)...)
	writeDirectory(t, network, fork, slices.Concat(network.ListNodes(), retired)...)
	require.NoError(t, network.Reconnect(network.NewContext(), joiner))
	network.WaitUntilReady(network.ListNodes())
	actual := t.TempDir()
	writeDirectory(t, network, actual, network.ListNodes()...)
	for range 10 {
		requireSuccess(t, "pay --from 1 --to 2 --amount 1 --wait credited --network", actual)
	}
	writeDirectory(t, network, network.Path, network.ListNodes()...)
	network.WaitUntilDrained(network.ListNodes())
	require.Equal(t, "1000010", readBalance(t, actual, "2", "--validator", "3"))
	require.NoError(t, network.Kill(network.NewContext(), retired))
	network.RequireCleanAudit(audit.Options{})
}

// No node prunes, so the peers offer batches whose votes the trust root cannot verify.
func TestOldDiskCatchesUpFromACurrentTrustRoot(t *testing.T) {
	spec := harness.DefaultSpec()
	spec.Config.Testing.InternalOptions = config.Tuning{"replica": map[string]any{"fetch_bytes": 500}} // One batch per response.
	network := harness.Launch(t, spec)
	t.Setenv("CAIRN_NETWORK", network.Path)
	returning, trustRoot := network.ListValidatorNodes(0), filepath.Join(t.TempDir(), netdir.TrustedEpochFile)
	requireSuccess(t, "chain open 500")
	requireSuccess(t, "pay --from 1 --to 500 --amount 7 --wait credited")
	network.WaitUntilDrained(network.ListNodes())
	require.NoError(t, network.Kill(network.NewContext(), returning))
	for range 5 {
		requireSuccess(t, "pay --from 1 --to 500 --amount 1 --wait credited")
	}
	require.NoError(t, network.Replace(network.NewContext(), network.ListValidatorNodes(3)))
	requireSuccess(t, "committee show --output", trustRoot)
	editConfiguration(t, returning[0], func(configuration *config.Node) { configuration.TrustedEpochFile = trustRoot })

	require.NoError(t, network.Start(network.NewContext(), returning))

	network.WaitUntilReady(returning)
	require.Equal(t, "12", readBalance(t, network.Path, "500", "--validator", "0"))
	network.RequireCleanAudit(audit.Options{})
}
