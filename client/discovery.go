package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// joinNetwork sets the node list, the genesis file and the verifier.
func (c *Client) joinNetwork(ctx context.Context) (err error) {
	config := &c.config
	c.mergeNodes(nil)
	if config.Genesis == nil {
		if config.Genesis, err = c.fetchGenesis(ctx); err != nil {
			return fmt.Errorf("download the genesis file: %w", err)
		}
	}
	if c.verifier, err = protocol.NewVerifier(config.Genesis, protocol.Ed25519, config.TrustedEpoch); err != nil {
		return err
	}
	if c.network = c.verifier.Network(); config.NetworkID != (Hash{}) && config.NetworkID != c.network.ID {
		return fmt.Errorf("genesis file is that of network %v, but NetworkID is %v", c.network.ID, config.NetworkID)
	}
	if len(config.Nodes) == 0 && !config.DisableDiscovery {
		return c.DiscoverNodes(ctx)
	}
	return nil
}

func (c *Client) fetchGenesis(ctx context.Context) (*Genesis, error) {
	return callAnyNode(ctx, c, func(ctx context.Context, endpoint *nodepool.Endpoint) (*Genesis, error) {
		response, err := endpoint.Service.GetNetwork(ctx, &cairnv1.GetNetworkRequest{})
		if err != nil {
			return nil, err
		}
		genesis := &Genesis{}
		if err := json.Unmarshal([]byte(response.GenesisJson), genesis); err != nil {
			return nil, err
		}
		if actual := genesis.Network().ID; actual != c.config.NetworkID {
			return nil, newProofError("node is in network %v, expected %v", actual, c.config.NetworkID)
		}
		return genesis, nil
	})
}

// callAnyNode makes a call that does not depend on a partition. It asks the configured nodes first:
// a discovered one could replace the list of nodes with its own addresses.
func callAnyNode[T any](ctx context.Context, c *Client, invoke func(context.Context, *nodepool.Endpoint) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	endpoints := c.pool.ListEndpoints()
	rand.Shuffle(len(endpoints), reflect.Swapper(endpoints))
	var configured, discovered []*nodepool.Endpoint
	for _, endpoint := range endpoints {
		hasAddress := func(node Node) bool { return node.Address == endpoint.Address }
		if slices.Contains(c.config.Addresses, endpoint.Address) || slices.ContainsFunc(c.config.Nodes, hasAddress) {
			configured = append(configured, endpoint)
		} else {
			discovered = append(discovered, endpoint)
		}
	}
	return nodepool.CallWidely(ctx, append(configured, discovered...), nodepool.ReadHedgeDelay, invoke)
}

// DiscoverNodes replaces the discovered nodes with those that a random node lists.
// The client does this periodically unless Config.DisableDiscovery is set.
func (c *Client) DiscoverNodes(ctx context.Context) error {
	nodes, err := callAnyNode(ctx, c, func(ctx context.Context, endpoint *nodepool.Endpoint) ([]Node, error) {
		response, err := endpoint.Service.GetNetwork(ctx, &cairnv1.GetNetworkRequest{})
		if err != nil {
			return nil, err
		}
		if response.NetworkId != c.network.ID.String() {
			return nil, newProofError("node is in network %s, expected %v", response.NetworkId, c.network.ID)
		}
		nodes := make([]Node, len(response.Nodes))
		for index, described := range response.Nodes {
			if nodes[index], err = apiconv.ParseNode(described); err != nil {
				return nil, err
			}
		}
		return nodes, nil
	})
	if err != nil {
		return fmt.Errorf("discover nodes: %w", err)
	}
	c.mergeNodes(nodes)
	return nil
}

// refreshNodes runs discovery unless it has just done so, and reports whether the nodes differ from those at changeCount.
func (c *Client) refreshNodes(ctx context.Context, changeCount uint64) bool {
	if !c.config.DisableDiscovery && c.pool.CountChanges() == changeCount && time.Since(time.Unix(0, c.refreshedAt.Load())) >= minDiscoveryInterval {
		_, _ = shareFetch(ctx, c, "nodes", func(ctx context.Context) (struct{}, error) { // After a failure, the known nodes stay in use.
			defer func() { c.refreshedAt.Store(time.Now().UnixNano()) }()
			return struct{}{}, c.DiscoverNodes(ctx)
		})
	}
	return c.pool.CountChanges() != changeCount
}

// mayNeedOtherNodes reports whether a node that the client does not know could answer a call that has failed with err.
func mayNeedOtherNodes(err error) bool {
	return cairnv1.ConvertError(err).GetRetryable() || errors.Is(err, ErrPruned)
}

// callWithDiscovery runs discovery if call fails or is slow, as it is with nodes that have
// been replaced. If that changes the known nodes, it starts call again, once.
func callWithDiscovery[T any](ctx context.Context, c *Client, call func(context.Context) (T, error)) (T, error) {
	changeCount := c.pool.CountChanges()
	attemptContext, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(discoveryDelay, func() {
		if c.refreshNodes(attemptContext, changeCount) {
			cancel()
		}
	})
	value, err := call(attemptContext)
	timer.Stop()
	if err == nil || ctx.Err() != nil || attemptContext.Err() == nil && (!mayNeedOtherNodes(err) || !c.refreshNodes(ctx, changeCount)) {
		return value, err
	}
	return call(ctx)
}

// repeatDiscovery calls DiscoverNodes periodically and after a failed session, until Close.
func (c *Client) repeatDiscovery(sessionFailed <-chan struct{}) {
	for ; ; async.Sleep(c.ctx, minDiscoveryInterval) {
		select {
		case <-c.ctx.Done():
			return
		case <-sessionFailed:
		case <-time.After(discoveryInterval):
		}
		_ = c.DiscoverNodes(c.ctx)              // The known nodes stay in use until the next attempt.
		c.refreshEpochs(c.ctx, c.LatestEpoch()) // A read of a discarded height can time out before it fails.
	}
}

// mergeNodes sets the pool to the configured nodes, the discovered nodes of other
// validators, and the configured addresses that neither list has. Discovery is not
// authenticated, so it never adds an address for a configured validator. It can add
// a validator that has taken over a configured address.
func (c *Client) mergeNodes(discovered []Node) {
	nodes := slices.Clone(c.config.Nodes)
	configuredKeys, addresses, discoveredAddresses := map[PublicKey]bool{}, map[string]bool{}, map[string]bool{}
	for _, node := range nodes {
		configuredKeys[node.Key], addresses[node.Address] = true, true
	}
	for _, node := range discovered {
		if !configuredKeys[node.Key] && !discoveredAddresses[node.Address] {
			nodes, addresses[node.Address], discoveredAddresses[node.Address] = append(nodes, node), true, true
		}
	}
	for _, address := range c.config.Addresses {
		if !addresses[address] {
			nodes = append(nodes, Node{Name: "node", Address: address})
		}
	}
	c.pool.SetNodes(nodes)
}

// ListNodes returns the configured and the discovered nodes.
func (c *Client) ListNodes() []Node {
	var nodes []Node
	for _, endpoint := range c.pool.ListEndpoints() {
		nodes = append(nodes, endpoint.Node)
	}
	return nodes
}

// ConnectNode returns the plain RPC client of node: no failover and no verification.
func (c *Client) ConnectNode(node Node) cairnv1.CairnServiceClient {
	return c.pool.NewEndpoint(node).Service
}

// GetNodeStatus returns what node reports about itself.
func (c *Client) GetNodeStatus(ctx context.Context, node Node) (*cairnv1.NodeStatus, error) {
	response, err := c.QueryNodeStatus(ctx, node, &cairnv1.GetStatusRequest{})
	return response.GetStatus(), err
}

// QueryNodeStatus is GetNodeStatus for a request that also asks for the node's timing records.
func (c *Client) QueryNodeStatus(ctx context.Context, node Node, request *cairnv1.GetStatusRequest) (*cairnv1.GetStatusResponse, error) {
	response, err := c.ConnectNode(node).GetStatus(ctx, request)
	if err != nil {
		return nil, cairnv1.ConvertError(err)
	}
	if actual := response.Status.GetNetworkId(); actual != c.network.ID.String() {
		return nil, newProofError("node at %s is in network %s, expected %v", node.Address, actual, c.network.ID)
	}
	if actual := response.Status.Node.GetKey(); !node.Key.IsZero() && actual != node.Key.String() {
		return nil, newProofError("node at %s has key %s, expected %v", node.Address, actual, node.Key)
	}
	return response, nil
}
