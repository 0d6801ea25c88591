// Package harness runs networks of real processes for tests. The test binary is also
// the node executable, so a package that uses it must call Main from TestMain. It may
// import any package of the module.
package harness

import (
	"context"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/cli"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/audit"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// Timeout bounds each wait. It detects a hang, and is no requirement on speed.
const Timeout = 2 * time.Minute

// Main runs the tests or, if the first argument is not a flag, a cairn command.
func Main(m *testing.M) {
	if len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-") {
		m.Run()
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitCode := cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}

// Network is a running local network that ends with its test.
type Network struct {
	*localnet.Network
	Spec      testnet.Spec
	Directory *netdir.Directory
	Keyring   *netdir.Keyring
	t         testing.TB
}

// DefaultSpec returns a small network with frequent checkpoints, whose nodes write traces.
func DefaultSpec() testnet.Spec {
	spec := testnet.DefaultSpec()
	spec.CheckpointInterval, spec.SavepointInterval = 2*time.Second, time.Second
	spec.Config.Testing.TraceFile = testnet.TraceFile
	return spec
}

// CreateDirectory returns a directory for a network. If the test fails, it is kept with its logs.
func CreateDirectory(t testing.TB) string {
	t.Helper()
	path, err := os.MkdirTemp("", "cairn-test-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the network's files are in %s", path)
			return
		}
		require.NoError(t, os.RemoveAll(path))
	})
	return path
}

// Launch starts the network of spec and returns when it is ready.
func Launch(t testing.TB, spec testnet.Spec) *Network {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	network, err := localnet.Launch(ctx, CreateDirectory(t), localnet.Options{Spec: spec})
	require.NoError(t, err)
	return Attach(t, network, spec)
}

// Attach makes the running network of spec end with the test.
func Attach(t testing.TB, network *localnet.Network, spec testnet.Spec) *Network {
	t.Helper()
	n := &Network{Network: network, Spec: spec, t: t}
	t.Cleanup(func() { require.NoError(t, n.Close()) })
	var err error
	n.Directory, err = netdir.Open(n.Path)
	require.NoError(t, err)
	n.Keyring, err = netdir.OpenKeyring(n.Path)
	require.NoError(t, err)
	return n
}

// NewContext returns a context that ends after Timeout or with the test.
func (n *Network) NewContext() context.Context {
	ctx, cancel := context.WithTimeout(n.t.Context(), Timeout)
	n.t.Cleanup(cancel)
	return ctx
}

// NewClient returns a verifying client that closes with the test.
func (n *Network) NewClient() *client.Client {
	n.t.Helper()
	connection, err := netclient.Connect(n.NewContext(), n.Directory)
	require.NoError(n.t, err)
	n.t.Cleanup(connection.Close)
	return connection
}

// SignAsOwner signs operation with the genesis owner key of its chain, and returns it.
func (n *Network) SignAsOwner(operation *client.Operation) *client.Operation {
	signer := netdir.DeriveOwnerKey(*n.Keyring.OwnerSeed, operation.Chain).NewSigner()
	operation.Signature = signer.Sign(operation.ComputeDigest(n.Directory.Genesis.Network().ID))
	return operation
}

// WaitUntilReady returns when nodes are ready.
func (n *Network) WaitUntilReady(nodes []localnet.Node) {
	n.t.Helper()
	require.NoError(n.t, localnet.WaitUntilReady(n.NewContext(), nodes))
}

// WaitUntilDrained returns when nodes are ready and their outboxes are empty.
func (n *Network) WaitUntilDrained(nodes []localnet.Node) {
	n.t.Helper()
	require.NoError(n.t, localnet.WaitUntilDrained(n.NewContext(), nodes))
}

// RequireCleanAudit audits the network, with its nodes' traces, and fails the test on a violation.
func (n *Network) RequireCleanAudit(options audit.Options) *audit.Report {
	n.t.Helper()
	if name := n.Spec.Config.Testing.TraceFile; name != "" {
		for _, node := range append(n.ListNodes(), n.ListRetiredNodes()...) {
			options.TraceFiles = append(options.TraceFiles, node.GetPath(name))
		}
	}
	// A committee change rewrites the nodes file.
	directory, err := netdir.Open(n.Path)
	require.NoError(n.t, err)
	report, err := audit.Run(n.NewContext(), directory, options)
	require.NoError(n.t, err)
	require.NoError(n.t, report.Err())
	return report
}
