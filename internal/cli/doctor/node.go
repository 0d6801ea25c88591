package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/node"
	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

// CheckNode checks the node of the configuration file at path, running or not,
// and then the network as that node sees it.
func CheckNode(ctx context.Context, path string) *Report {
	r := &Report{}
	var tuning node.Tuning
	configuration, err := config.LoadNode(path)
	if err == nil {
		tuning, err = node.ResolveTuning(configuration, 1)
	}
	if r.addProblem("configuration", LevelError, err, "correct the file; \"cairn init\" writes a commented one") {
		return r
	}
	r.addSuccess("configuration", "%s is valid", path)
	privateKey, err := netdir.ReadKeyFile(configuration.KeyFile)
	if r.addProblem("key", LevelError, err, "put the node's private key at key_file, with mode 0600") {
		return r
	}
	key, directory := privateKey.NewSigner().PublicKey(), &netdir.Directory{}
	directory.Credentials, err = apitls.NewNodeCredentials(privateKey)
	r.addProblem("key", LevelError, err, "put the node's private key at key_file")
	r.addSuccess("key", "%s", key)
	r.addProblem("key", LevelWarning, node.CheckLaunchDirectory(configuration.KeyFile),
		"create that directory for the node's user; without it the node refuses a launch, and cannot recognize old data")
	directory.Genesis, err = netdir.ReadGenesis(configuration.GenesisFile)
	if r.addProblem("genesis", LevelError, err, "copy the network's genesis.json to genesis_file") {
		return r
	}
	_, verifier, err := netdir.LoadTrustRoot(configuration.GenesisFile, configuration.TrustedEpochFile)
	if r.addProblem("committee", LevelError, err, "write trusted_epoch_file with \"cairn committee show --output\"") {
		return r
	}
	directory.TrustedEpoch = verifier.LatestEpoch()
	directory.Nodes, err = netdir.ReadNodes(configuration.NodesFile, directory.Genesis.PartitionCount)
	if r.addProblem("coverage", LevelError, err, "copy the network's nodes.toml to nodes_file, or correct it") {
		return r
	}
	partitions, err := netdir.ResolvePartitions(configuration.Partitions, directory.Genesis.PartitionCount)
	if err == nil {
		err = node.CheckOwnEntries(directory.Nodes, key, partitions)
	}
	r.addProblem("coverage", LevelError, err, "give the node the same partitions in its configuration and in nodes_file")
	r.addProblem("coverage", LevelError, node.CheckOwnRole(directory.Nodes, key, configuration.Archive),
		"give the node the same archive setting in its configuration and in nodes_file")
	identity := storage.Identity{Network: verifier.Network().ID, Archive: configuration.Archive}
	if !configuration.Archive {
		identity.Validator = key
	}
	r.addProblem("disk", LevelError, storage.CheckIdentity(vfs.Default, configuration.DataDirectory, identity),
		"correct archive, genesis_file, key_file or data_directory")
	r.checkAccounts(&configuration, directory.Genesis)
	if !configuration.Archive {
		r.checkHistory(configuration.History, directory, partitions)
	} else {
		r.checkHistoryStores(ctx, configuration.History, verifier, configuration.ListMarkerRecordDirectories()...)
	}
	r.checkDisk(configuration.DataDirectory, tuning.Runtime.MinFreeDiskBytes)
	r.checkListeners(ctx, &configuration, admin.Client{Address: configuration.Admin.Listen, Key: key, Credentials: directory.Credentials})
	r.checkAccess(&configuration)
	r.addProblem("limits", LevelWarning, health.CheckOpenFileLimit(node.GetOpenFileLimit()), "this is the limit of the current shell; a node that starts from it inherits it")
	r.checkNetwork(ctx, directory, node.HasLaunchRecord(configuration.KeyFile, verifier.Network()))
	return r
}

func (r *Report) checkAccess(configuration *config.Node) {
	guard, err := access.NewGuard(access.ListNodeFiles(configuration), nil)
	if r.addProblem("access", LevelError, err, "correct credentials_file, api.tls_certificate_file or api.tls_key_file") {
		return
	}
	r.addProblem("access", LevelWarning, guard.ReloadCertificate(time.Now()), "replace both PEM files; the node needs no restart")
	credentials, _ := access.ReadCredentials(configuration.CredentialsFile) // NewGuard has read it.
	if len(credentials) == 0 && configuration.API.Authentication.IsRequired(configuration.API.Listen) {
		r.addProblem("access", LevelWarning, fmt.Errorf("%s has no credential, so the API refuses every client", configuration.CredentialsFile),
			"run \"cairn credential issue\", or copy the network's credentials.toml")
	}
	r.addSuccess("access", "%d credentials", len(credentials))
}

func (r *Report) checkAccounts(configuration *config.Node, expected *protocol.Genesis) {
	actual := *expected
	err := versions.CommitAccounts(&actual, genesis.IterateFile(configuration.AccountsFile))
	if err == nil && actual.Network().ID != expected.Network().ID {
		err = fmt.Errorf("%s belongs to another genesis file", configuration.AccountsFile)
	}
	level := LevelError
	if errors.Is(err, fs.ErrNotExist) && !configuration.Archive {
		level = LevelWarning
	}
	r.addProblem("accounts", level, err, "copy the network's accounts.bin to accounts_file; a first launch and a new archive need it")
	r.addSuccess("accounts", "%d accounts match the genesis file", expected.ChainCount)
}

func (r *Report) checkDisk(path string, minFreeBytes uint64) {
	// The node creates a missing data directory in its nearest existing ancestor.
	for _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist); _, err = os.Stat(path) {
		path = filepath.Dir(path)
	}
	if err := unix.Access(path, unix.W_OK); err != nil {
		r.addProblem("disk", LevelError, fmt.Errorf("%s is not writable: %w", path, err), "make data_directory writable for the node's user")
		return
	}
	usage, err := vfs.Default.GetDiskUsage(path)
	if err == nil && usage.AvailBytes < minFreeBytes {
		err = fmt.Errorf("%s has %s free, expected at least %s", path, humanize.IBytes(usage.AvailBytes), humanize.IBytes(minFreeBytes))
	}
	r.addProblem("disk", LevelError, err, "free space, or move data_directory to a larger disk")
	r.addSuccess("disk", "%s free in %s", humanize.IBytes(usage.AvailBytes), path)
}

func (r *Report) checkListeners(ctx context.Context, configuration *config.Node, adminClient admin.Client) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if status, err := adminClient.GetStatus(ctx); err == nil && status.Key == adminClient.Key {
		r.addSuccess("listeners", "the node is running")
		return
	}
	for _, address := range []string{configuration.Peer.Listen, configuration.API.Listen, configuration.Admin.Listen} {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			err = listener.Close()
		}
		r.addProblem("listeners", LevelError, err, "stop the program that uses the port, or listen on another local address")
	}
	r.addSuccess("listeners", "the node is not running, and its ports are free")
}
