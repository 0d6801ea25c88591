package operations

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/deploy"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

// startSupervisor runs "deploy run" for host until the end of the test.
func startSupervisor(t *testing.T, path, host string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), os.Args[0], "deploy", "run", "--network", path, "--host", host)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return command
}

func readProcessID(t *testing.T, path string, node testnet.Node) int {
	text, err := os.ReadFile(filepath.Join(path, node.Directory, deploy.ProcessIDFile))
	require.NoError(t, err)
	processID, err := strconv.Atoi(strings.TrimSpace(string(text)))
	require.NoError(t, err)
	return processID
}

func waitUntilClosed(t *testing.T, address string) {
	waitUntil(t, func() bool {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		return err != nil || socket.Close() != nil
	})
}

// deployedNetwork is four validators, each on its own loopback address.
type deployedNetwork struct {
	path, generateOutput string
	nodes                []testnet.Node
	supervisors          []*exec.Cmd
}

func startDeployedNetwork(t *testing.T, generateFlags string) deployedNetwork {
	// Linux routes all of 127.0.0.0/8 to loopback. The process ID keeps concurrent tests apart.
	var hosts []string
	for index := range byte(4) {
		hosts = append(hosts, net.IPv4(127, byte(os.Getpid()>>8), byte(os.Getpid()), 2+index).String())
	}
	path, dataRoot := t.TempDir(), t.TempDir()
	hostsPath := filepath.Join(path, "hosts.txt")
	require.NoError(t, os.WriteFile(hostsPath, []byte(strings.Join(hosts, "\n")), config.PublicFileMode))
	output := requireSuccess(t, "deploy generate --test-network --validators 4 --memory-limit 512MiB "+generateFlags,
		"--network", path, "--hosts", hostsPath, "--data-root", dataRoot)
	var nodes []testnet.Node
	require.NoError(t, config.ReadJSON(filepath.Join(path, deploy.LayoutFile), &nodes))
	var supervisors []*exec.Cmd
	for _, host := range hosts {
		supervisors = append(supervisors, startSupervisor(t, path, host))
	}
	waitUntil(t, func() bool {
		_, _, exitCode := runCommand(t, "status --can-wipe 0 --network", path)
		_, _, otherExitCode := runCommand(t, "status --can-wipe 3 --network", path)
		return exitCode == 0 && otherExitCode == 0
	})
	require.DirExists(t, filepath.Join(dataRoot, nodes[0].String()))
	return deployedNetwork{path, output, nodes, supervisors}
}

func TestDeployedNetworkSurvivesAKilledNodeAndAFailedHost(t *testing.T) {
	network := startDeployedNetwork(t, "--nodes-per-validator 2")
	path, nodes, supervisors := network.path, network.nodes, network.supervisors
	require.Contains(t, network.generateOutput, "8 nodes on 4 hosts, at most 2 on one, whose memory limits total 1.0 GiB")
	require.Contains(t, network.generateOutput, "if any 1 hosts fail")

	historyPath := filepath.Join(path, "history.jsonl")
	runShard := func(shard string) {
		require.Contains(t, requireSuccess(t, "load --rate 100 --duration 1s --seed 1 --shards 2",
			"--shard", shard, "--network", path, "--history", historyPath), " 0 failed")
	}
	runShard("0")

	killedID := readProcessID(t, path, nodes[0])
	require.NoError(t, syscall.Kill(killedID, syscall.SIGKILL))
	// The nodes of validator 3 exit with their supervisor, so every certificate needs the restarted node.
	require.NoError(t, supervisors[3].Process.Kill())
	for _, node := range nodes[6:] {
		waitUntilClosed(t, node.Addresses.Peer)
	}
	runShard("1")
	require.NotEqual(t, killedID, readProcessID(t, path, nodes[0]))
	require.Contains(t, requireSuccess(t, "audit --network", path, "--history", historyPath), "100 client payments")

	requireFailure(t, "assigns no node", "deploy run --host absent.test --network", path)
	require.NoError(t, supervisors[0].Process.Signal(syscall.SIGTERM))
	require.NoError(t, supervisors[0].Wait())
	require.ErrorIs(t, syscall.Kill(readProcessID(t, path, nodes[0]), 0), syscall.ESRCH)
}
