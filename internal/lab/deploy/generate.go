package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// LayoutFile is the file in a network directory that lists every node with its addresses.
const LayoutFile = "layout.json"

// Options describes a deployment.
type Options struct {
	Hosts     []string
	FirstPort int
	// Spec gives the number of nodes per validator and their configuration.
	Spec testnet.Spec
	// IsTestNetwork also creates genesis, accounts and keys from Spec. Otherwise the
	// directory must hold a genesis file, and each operator adds the node's key file.
	IsTestNetwork bool
	// Committee is the epoch that the running network reports, or nil if no certificate confirms one.
	Committee *protocol.EpochRecord
	// UnconfirmedCommittee, if not nil, is the latest epoch that any node proves. A later one may exist.
	UnconfirmedCommittee *protocol.EpochRecord
}

// Report summarizes a layout.
type Report struct {
	Hosts           int `json:"hosts"`
	Nodes           int `json:"nodes"`
	MaxNodesPerHost int `json:"max_nodes_per_host"`
	// ToleratedHostFailures holds for the worst choice of hosts.
	ToleratedHostFailures int `json:"tolerated_host_failures"`
}

// Generate writes the nodes file, the layout and each node's configuration to directory.
func Generate(directory string, options Options) (Report, error) {
	generate := generateForGenesis
	if options.IsTestNetwork {
		generate = generateTestNetwork
	}
	nodes, err := generate(directory, options)
	if err != nil {
		return Report{}, err
	}
	var committee protocol.EpochRecord
	for _, node := range nodes {
		if !node.Archive && node.NodeIndex == 0 {
			committee.Members = append(committee.Members, protocol.Member{Name: node.Name, Key: node.Key})
		}
	}
	return Report{
		Hosts: min(len(options.Hosts), len(nodes)), Nodes: len(nodes), MaxNodesPerHost: countNodesPerHost(len(nodes), len(options.Hosts)),
		ToleratedHostFailures: CountToleratedFailures(nodes, committee.FaultLimit()),
	}, config.WriteJSON(filepath.Join(directory, LayoutFile), nodes, config.PublicFileMode)
}

func generateTestNetwork(directory string, options Options) ([]testnet.Node, error) {
	addresses, err := AssignAddresses(options.Spec.ListNodes(), options.Hosts, options.FirstPort)
	if err != nil {
		return nil, err
	}
	settings, err := newControlSettings(options)
	if err != nil {
		return nil, err
	}
	nodes, err := testnet.Generate(directory, options.Spec, addresses)
	if err != nil {
		return nil, err
	}
	if err := issueTestCredential(directory); err != nil {
		return nil, err
	}
	return nodes, config.WriteJSON(filepath.Join(directory, ControlFile), settings, config.PrivateFileMode)
}

// issueTestCredential gives every command that uses directory the full scope.
func issueTestCredential(directory string) error {
	token := access.GenerateScopedToken(access.FullScope())
	if err := netdir.WriteTokenFile(filepath.Join(directory, netdir.TokenFile), token); err != nil {
		return err
	}
	return access.AddCredential(filepath.Join(directory, netdir.CredentialsFile), "test-network", access.FullScope(), token)
}

func readLayout(directory string) (nodes []testnet.Node, err error) {
	err = config.ReadJSON(filepath.Join(directory, LayoutFile), &nodes)
	return nodes, err
}

func generateForGenesis(directory string, options Options) ([]testnet.Node, error) {
	genesis, err := netdir.ReadGenesis(filepath.Join(directory, netdir.GenesisFile))
	if err != nil {
		return nil, fmt.Errorf("%w; create it with \"cairn genesis\", or pass --test-network", err)
	}
	nodesPath := filepath.Join(directory, netdir.NodesFile)
	entries, err := netdir.ReadNodes(nodesPath, genesis.PartitionCount)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	committee, err := selectCommittee(directory, genesis, entries, options.Committee, options.UnconfirmedCommittee)
	if err != nil {
		return nil, err
	}
	spec := options.Spec
	spec.Validators, spec.Partitions, spec.Archives = len(committee.Members), genesis.PartitionCount, 0
	spec.Config.Testing.FaultInjection = false
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	if existing, _ := filepath.Glob(filepath.Join(directory, testnet.NodesDirectory, "*")); len(existing) > 0 {
		return nil, fmt.Errorf("%s already holds node directories, such as %s", directory, existing[0])
	}
	nodes := spec.ListNodes()
	addresses, err := AssignAddresses(nodes, options.Hosts, options.FirstPort)
	if err != nil {
		return nil, err
	}
	// Archives are not part of the committee, so those in an existing nodes file stay.
	entries = slices.DeleteFunc(entries, func(entry netdir.Node) bool { return !entry.Archive })
	for index := range nodes {
		node, member := &nodes[index], committee.Members[nodes[index].Index]
		node.Name, node.Key, node.Addresses = member.Name, member.Key, addresses[index]
		entries = append(entries, node.BuildEntry())
		if err := testnet.WriteNodeConfig(directory, *node, spec.BuildNodeConfig()); err != nil {
			return nil, err
		}
	}
	return nodes, netdir.WriteNodes(nodesPath, entries)
}
