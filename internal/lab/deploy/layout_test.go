package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

func makeHosts(count int) (hosts []string) {
	for index := range count {
		hosts = append(hosts, fmt.Sprintf("host-%d.test", index))
	}
	return hosts
}

func TestLayoutToleratesHostFailures(t *testing.T) {
	for _, test := range []struct{ hostCount, expected int }{{1000, 13}, {160, 13}, {47, 13}, {40, 13}, {20, 6}, {4, 1}, {3, 0}, {1, 0}} {
		spec := testnet.Spec{Validators: 40, NodesPerValidator: 32}
		nodes := spec.ListNodes()
		addresses, err := AssignAddresses(nodes, makeHosts(test.hostCount), 7000)
		require.NoError(t, err)
		distinct := map[string]bool{}
		for index := range nodes {
			nodes[index].Addresses = addresses[index]
			distinct[addresses[index].Peer], distinct[addresses[index].API] = true, true
		}
		require.Len(t, distinct, 2*len(nodes))
		require.Equal(t, test.expected, CountToleratedFailures(nodes, 13), "%d hosts", test.hostCount)
	}
}

func TestReadHosts(t *testing.T) {
	hosts, err := ReadHosts(strings.NewReader("\ufeff# rack 1\r\nAlpha.test \r\n\r\n::1 # local\r\n"))
	require.NoError(t, err)
	require.Equal(t, []string{"alpha.test", "::1"}, hosts)
	for input, expected := range map[string]string{"a\nA\n": "line 2", "a:80": "without a port", "a b": "line 1", "# none": "no host"} {
		_, err := ReadHosts(strings.NewReader(input))
		require.ErrorContains(t, err, expected)
	}
}

func TestGenerateForGenesisWritesNoKeys(t *testing.T) {
	source, target := t.TempDir(), t.TempDir()
	options := Options{Hosts: makeHosts(8), FirstPort: 7000, Spec: testnet.DefaultSpec(), IsTestNetwork: true}
	_, err := Generate(source, options)
	require.NoError(t, err)
	require.NoError(t, os.Rename(filepath.Join(source, netdir.GenesisFile), filepath.Join(target, netdir.GenesisFile)))

	options.IsTestNetwork, options.Spec.Seed, options.Spec.NodesPerValidator = false, 99, 2
	options.Spec.Config.DataDirectory = "/var/lib/cairn"
	report, err := Generate(target, options)
	require.NoError(t, err)
	require.Equal(t, Report{Hosts: 8, Nodes: 8, MaxNodesPerHost: 1, ToleratedHostFailures: 1}, report)
	directory, err := netdir.Open(target)
	require.NoError(t, err)
	for _, node := range directory.Nodes {
		_, isMember := directory.Genesis.Committee.FindMember(node.Key)
		require.True(t, isMember)
	}
	nodeDirectory := filepath.Join(target, testnet.NodesDirectory, "validator-1-node-1")
	require.NoFileExists(t, filepath.Join(nodeDirectory, testnet.KeyFile))
	configuration, err := config.LoadNode(filepath.Join(nodeDirectory, testnet.ConfigFile))
	require.NoError(t, err)
	require.False(t, configuration.Testing.FaultInjection)
	require.Equal(t, "/var/lib/cairn/validator-1-node-1", configuration.DataDirectory)

	_, err = Generate(target, options)
	require.ErrorContains(t, err, "already holds")
}
