// Package deploy spreads the nodes of a network over a list of hosts, supervises
// the processes of one host, and lets benchmarks control those of a test network.
// It may import testnet and the packages below it.
package deploy

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

// portsPerNode counts the peer, API and admin ports.
const portsPerNode = 3

// ReadHosts reads one host name or IP address per line. It ignores empty lines
// and text after a #.
func ReadHosts(input io.Reader) ([]string, error) {
	var hosts []string
	scanner := bufio.NewScanner(config.NewTextReader(input))
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line, _, _ := strings.Cut(scanner.Text(), "#")
		switch host := strings.ToLower(strings.TrimSpace(line)); {
		case host == "":
		case net.ParseIP(host) == nil && strings.ContainsAny(host, " \t\r,;:/@\"'"):
			return nil, fmt.Errorf("line %d: %q is not one host name or IP address without a port", lineNumber, host)
		case slices.Contains(hosts, host):
			return nil, fmt.Errorf("line %d: host %q is repeated", lineNumber, host)
		default:
			hosts = append(hosts, host)
		}
	}
	if err := scanner.Err(); err != nil || len(hosts) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("the list has no host"))
	}
	return hosts, nil
}

// AssignAddresses returns the addresses of each node. It assigns the nodes to the
// hosts shard by shard, so the nodes of one partition share a host only if there
// are fewer hosts than validators. Admin listeners stay on loopback.
func AssignAddresses(nodes []testnet.Node, hosts []string, firstPort int) ([]testnet.Addresses, error) {
	if lastPort := firstPort + portsPerNode*countNodesPerHost(len(nodes), len(hosts)) - 1; firstPort < 1 || lastPort > math.MaxUint16 {
		return nil, fmt.Errorf("the layout needs ports %d to %d, expected 1 to %d", firstPort, lastPort, math.MaxUint16)
	}
	order := make([]int, len(nodes))
	for index := range order {
		order[index] = index
	}
	getRank := func(index int) int {
		if nodes[index].Archive {
			return math.MaxInt32
		}
		return nodes[index].NodeIndex
	}
	slices.SortStableFunc(order, func(a, b int) int { return getRank(a) - getRank(b) })
	addresses := make([]testnet.Addresses, len(nodes))
	for position, index := range order {
		host, port := hosts[position%len(hosts)], firstPort+position/len(hosts)*portsPerNode
		addresses[index] = testnet.Addresses{
			Peer: net.JoinHostPort(host, strconv.Itoa(port)), API: net.JoinHostPort(host, strconv.Itoa(port+1)),
			Admin: formatAdminAddress(host, port+2),
		}
	}
	return addresses, nil
}

// countNodesPerHost returns the node count of the fullest host.
func countNodesPerHost(nodeCount, hostCount int) int { return (nodeCount-1)/hostCount + 1 }

// formatAdminAddress keeps a host that is itself a loopback address, so that one
// machine can rehearse a layout of several.
func formatAdminAddress(host string, port int) string {
	if net.ParseIP(host).IsLoopback() {
		return net.JoinHostPort(host, strconv.Itoa(port))
	}
	return config.FormatLoopbackAddress(port)
}

func getHost(node testnet.Node) string {
	host, _, _ := net.SplitHostPort(node.Addresses.Peer)
	return host
}

// CountToleratedFailures returns the largest number of hosts that can fail, in
// the worst case, while each partition loses at most faultLimit members.
func CountToleratedFailures(nodes []testnet.Node, faultLimit int) int {
	shards := map[int]map[string]int{}
	for _, node := range nodes {
		if node.Archive {
			continue
		}
		if shards[node.NodeIndex] == nil {
			shards[node.NodeIndex] = map[string]int{}
		}
		shards[node.NodeIndex][getHost(node)]++
	}
	tolerated := math.MaxInt
	for _, nodeCounts := range shards {
		lostMembers, failedHosts := 0, 0
		for _, count := range slices.Backward(slices.Sorted(maps.Values(nodeCounts))) {
			if lostMembers += count; lostMembers <= faultLimit {
				failedHosts++
			}
		}
		tolerated = min(tolerated, failedHosts)
	}
	return tolerated
}
