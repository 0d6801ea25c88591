package access

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/deploy"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestDeployedTestNetworkNeedsNoExtraStep(t *testing.T) {
	t.Parallel()
	// On Linux, this host reaches the machine itself, but does not count as loopback.
	const host = "0.0.0.0"
	n := &testNetwork{Network: &localnet.Network{Path: t.TempDir()}, t: t, ctx: t.Context()}
	hostsPath, historyPath := filepath.Join(n.Path, "hosts.txt"), filepath.Join(n.Path, "history.jsonl")
	require.NoError(t, config.WriteFile(hostsPath, []byte(host), config.PublicFileMode))
	// The addresses of five nodes are one block of ports, which also covers the supervisor's.
	reserved, err := localnet.ReserveAddresses(t.TempDir(), 5)
	require.NoError(t, err)
	_, firstPort, _ := strings.Cut(reserved[0].Peer, ":")
	n.requireCommand(fmt.Sprintf("deploy generate --test-network --validators 4 --memory-limit 512MiB --hosts %s --first-port %s", hostsPath, firstPort))
	supervisor := exec.CommandContext(t.Context(), os.Args[0], "deploy", "run", "--network", n.Path, "--host", host)
	supervisor.Cancel = func() error { return supervisor.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, supervisor.Start())
	t.Cleanup(func() { _ = supervisor.Wait() })
	var nodes []testnet.Node
	require.NoError(t, config.ReadJSON(filepath.Join(n.Path, deploy.LayoutFile), &nodes))
	for _, node := range nodes {
		n.waitUntil(func() bool {
			status, _ := admin.Client{Address: node.Addresses.Admin}.GetStatus(n.ctx)
			return status.Ready
		})
	}
	require.Contains(t, n.requireCommand("load --rate 100 --duration 1s --history "+historyPath), " 0 failed")
	require.Contains(t, n.requireCommand("audit --history "+historyPath), "100 client payments")
	require.NotContains(t, n.requireCommand("status"), "authenticated")

	require.NoError(t, os.Remove(filepath.Join(n.Path, netdir.TokenFile)))
	stdout, stderr, _ := harness.RunCommand(n.ctx, strings.Fields("status --network "+n.Path)...)
	require.Contains(t, stdout+stderr, "not authenticated")
}
