package operations

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// launchFixture follows docs/operating/launch.md for four validators and two archives.
type launchFixture struct {
	root        string
	directories []string
	addresses   []testnet.Addresses
	ownerKey    string
	// arguments are those of the genesis command, without --total and --output.
	arguments []string
}

func newLaunchFixture(t *testing.T) *launchFixture {
	f := &launchFixture{root: t.TempDir()}
	var err error
	f.addresses, err = localnet.ReserveAddresses(f.root, 6)
	require.NoError(t, err)
	f.ownerKey, _, _ = strings.Cut(requireSuccess(t, "keygen", filepath.Join(f.root, "owner.key")), ".")
	f.arguments = []string{
		"--name", "corvane", "--currency", "EUR", "--partitions", "2", "--decimal", "--accounts", filepath.Join(f.root, "accounts.csv"),
		"--governance-threshold", "1", "--governance-keys", requireSuccess(t, "keygen", filepath.Join(f.root, "governance.key")),
		"--registrar-key", requireSuccess(t, "keygen", filepath.Join(f.root, "registrar.key")),
	}
	for index, name := range []string{"alpha", "beta", "gamma", "delta", "archive-1", "archive-2"} {
		directory, addresses := filepath.Join(f.root, name), f.addresses[index]
		requireSuccess(t, "init --name "+name, directory, fmt.Sprint("--archive=", strings.HasPrefix(name, "archive")))
		editor := strings.NewReplacer("\n", "\r\n", "127.0.0.1:7400", addresses.Peer, "127.0.0.1:7401", addresses.API, "127.0.0.1:7402", addresses.Admin)
		for _, file := range []string{"config.toml", "entry.toml"} {
			text, err := os.ReadFile(filepath.Join(directory, file))
			require.NoError(t, err)
			writeUTF16(t, filepath.Join(directory, file), editor.Replace(string(text)))
		}
		f.directories, f.arguments = append(f.directories, directory), append(f.arguments, filepath.Join(directory, "entry.toml"))
	}
	return f
}

func writeUTF16(t *testing.T, path, text string) {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte(text))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, encoded, config.PrivateFileMode))
}

// writeAccounts writes accounts of 12.50 each as a European spreadsheet does, and then extraRows.
func (f *launchFixture) writeAccounts(t *testing.T, count int, extraRows string) {
	text := []byte("\ufeffOpening balances;;;\r\n;;;\r\nID;Owner Key;Balance;Kind\r\n")
	for id := count; id > 0; id-- {
		text = fmt.Appendf(text, "%d;%s;12,5;Account\r\n", id, strings.ToUpper(f.ownerKey))
	}
	text = append(text, strings.ReplaceAll(extraRows, "KEY", f.ownerKey)...)
	require.NoError(t, os.WriteFile(filepath.Join(f.root, "accounts.csv"), text, config.PublicFileMode))
}

func (f *launchFixture) createGenesis(t *testing.T, total string) (networkDirectory string) {
	networkDirectory = t.TempDir()
	requireSuccess(t, "genesis --total "+total, append(f.arguments, "--output", networkDirectory)...)
	return networkDirectory
}

func TestNetworkLaunchesFromSeparateDirectories(t *testing.T) {
	f := newLaunchFixture(t)
	f.writeAccounts(t, 250_000, ";;;\r\n")
	network := f.createGenesis(t, "3125000.00")
	for _, directory := range f.directories {
		require.NoError(t, os.CopyFS(directory, os.DirFS(network)))
		startNode(t, filepath.Join(directory, "config.toml"))
	}
	for _, addresses := range f.addresses {
		waitUntil(t, func() bool {
			status, err := admin.Client{Address: addresses.Admin}.GetStatus(t.Context())
			return err == nil && status.Ready
		})
	}
	// The first batches can precede the last member's votes, and the lost margin is reported for a while.
	waitUntil(t, func() bool {
		report := requireSuccess(t, "doctor --config", filepath.Join(f.directories[0], "config.toml"))
		require.Equal(t, strings.Count(report, "No durability margin"), strings.Count(report, "fix:"), report)
		return !strings.Contains(report, "fix:")
	})
	_, err := admin.Client{Address: f.addresses[0].Admin}.GetFaults(t.Context())
	require.ErrorContains(t, err, "fault injection is disabled")

	privateKey, err := os.ReadFile(filepath.Join(f.root, "owner.key"))
	require.NoError(t, err)
	writeUTF16(t, filepath.Join(network, netdir.OwnerKeysFile), "250000,"+string(privateKey))
	requireSuccess(t, "pay --from 250000 --to 1 --amount 250 --wait credited --network", network)
	waitUntil(t, func() bool { return readBalance(t, network, "1") == "1500" })

	writeUTF16(t, filepath.Join(network, netdir.KeyringFile), "registrar_key = '"+readTrimmedFile(t, filepath.Join(f.root, "registrar.key"))+"'")
	requireSuccess(t, "chain open 250001 --network", network, "--owner", requireSuccess(t, "keygen", filepath.Join(f.root, "customer.key")))

	requireFailure(t, "the network has no controller key", "chain freeze 250001 --network", network)
	controllerPath, proposal := filepath.Join(f.root, "controller.key"), filepath.Join(f.root, "controller.json")
	controller := requireSuccess(t, "keygen", controllerPath)
	writeUTF16(t, filepath.Join(network, netdir.KeyringFile), "controller_key = '"+readTrimmedFile(t, controllerPath)+"'")
	requireFailure(t, "no controller key", "chain freeze 250001 --network", network)
	requireSuccess(t, "committee propose --recovery-delay 72h --controller-key "+controller+" --network", network, "--output", proposal)
	require.Contains(t, requireSuccess(t, "committee sign", proposal, "--key", filepath.Join(f.root, "governance.key")), "freeze, recover and close any chain")
	requireSuccess(t, "committee submit --force --network", network, proposal)
	requireSuccess(t, "chain freeze 250001 --network", network)
}

func TestGenesisSetsAProvenControllerKey(t *testing.T) {
	f, output := newLaunchFixture(t), filepath.Join(t.TempDir(), "network")
	f.writeAccounts(t, 2, "")
	arguments := slices.Concat(f.arguments, []string{"--output", output})
	controller := requireSuccess(t, "keygen", filepath.Join(f.root, "controller.key"))
	unproven, _, _ := strings.Cut(controller, ".")
	requireFailure(t, "the controller key has no proof of possession", "genesis --total 25 --controller-key "+unproven, arguments...)
	requireSuccess(t, "genesis --total 25 --recovery-delay 72h --controller-key "+controller, arguments...)
	genesis, err := netdir.ReadGenesis(filepath.Join(output, netdir.GenesisFile))
	require.NoError(t, err)
	require.Equal(t, unproven, genesis.Committee.ControllerKey.FormatWithPrefix())
	require.Equal(t, 72*time.Hour, genesis.Committee.RecoveryDelay)
}

func TestGenesisNamesBadInputAndWritesNothing(t *testing.T) {
	f, output := newLaunchFixture(t), filepath.Join(t.TempDir(), "network")
	for extraRows, expected := range map[string]string{
		"2;KEY;0;":                    "line 6: chain 2 is also on line 4",
		"3;abc;0;":                    "line 6: owner",
		"3;KEY;1.250;":                "line 6: balance",
		"3;KEY;-1;":                   "line 6: balance",
		"1,23457E+17;KEY;0;":          "line 6",
		"3;KEY;0;merchant":            "line 6: kind",
		"18446744073709551615;KEY;0;": "line 6",
		"3;KEY;0,01;":                 "add up to 25.01, but --total is 25",
		"3;KEY;1.250,00;":             "add up to 1275.00, but --total is 25",
	} {
		f.writeAccounts(t, 2, extraRows)
		requireFailure(t, expected, "genesis --total 25", append(f.arguments, "--output", output)...)
	}
	f.writeAccounts(t, 2, "")
	partial := filepath.Join(f.root, "partial")
	requireSuccess(t, "init --name partial --partitions 0", partial)
	requireFailure(t, `"partial" has no node for partitions [1]`, "genesis --total 25 --dry-run", append(f.arguments, filepath.Join(partial, "entry.toml"))...)
	requireFailure(t, "already exists", "init --name partial", partial)
	requireFailure(t, "file exists", "keygen", filepath.Join(f.root, "owner.key"))
	requireSuccess(t, "genesis --total 25 --dry-run", append(f.arguments, "--output", output)...)
	require.NoDirExists(t, output)
}

func TestDoctorNamesTheMistake(t *testing.T) {
	f := newLaunchFixture(t)
	f.writeAccounts(t, 2, "")
	network := f.createGenesis(t, "25")
	f.writeAccounts(t, 4, "")
	otherNetwork := f.createGenesis(t, "50")
	configPath := filepath.Join(f.directories[0], "config.toml")
	requireFailure(t, "copy the network's genesis.json", "doctor --config", configPath)
	require.NoError(t, os.CopyFS(f.directories[0], os.DirFS(network)))
	require.Contains(t, requireSuccess(t, "doctor --config", configPath), "start the node")

	listener, err := net.Listen("tcp", f.addresses[0].Peer)
	require.NoError(t, err)
	requireFailure(t, "stop the program that uses the port", "doctor --config", configPath)
	require.Contains(t, startNode(t, configPath)(), "peer.listen")
	require.NoError(t, listener.Close())

	require.NoError(t, os.CopyFS(f.directories[1], os.DirFS(otherNetwork)))
	startNode(t, filepath.Join(f.directories[1], "config.toml"))
	waitUntil(t, func() bool {
		stdout, _, exitCode := runCommand(t, "doctor --network", network)
		return exitCode != 0 && strings.Contains(stdout, "the same genesis.json")
	})
	require.NoError(t, os.Rename(filepath.Join(otherNetwork, netdir.AccountsFile), filepath.Join(f.directories[0], netdir.AccountsFile)))
	requireFailure(t, "belongs to another genesis file", "doctor --config", configPath)
}
