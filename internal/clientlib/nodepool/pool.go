// Package nodepool chooses the node that receives a client API call, and fails
// over to the next one. The public client and the API server's forwarding share
// it. It may import apitls, protocol and the generated API code.
package nodepool

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// maxResponseBytes exceeds the largest batch in both of its encodings.
	maxResponseBytes = 256 << 20
	// failurePenalty is how long a failed node is ranked after the others.
	failurePenalty = 10 * time.Second
	// dialTimeout does not delay a failover: calls, streams and sessions have shorter limits.
	dialTimeout = 15 * time.Second
	// pingTimeout is the idle time before a connection is probed, and the time
	// allowed for the answer.
	pingTimeout = 10 * time.Second
)

// Node is one process of a validator or an archive.
type Node struct {
	// Name and Key identify the validator or archive. Key is zero for an address,
	// such as a load balancer's, that does not stand for one known node.
	Name string
	Key  protocol.PublicKey
	// Address is the client API address: host:port, which implies TLS unless it is on loopback,
	// or the same after https:// or http://.
	Address string
	// Partitions lists the hosted partitions. Empty means all.
	Partitions []protocol.PartitionID
	Archive    bool
}

// HostsPartition reports whether the node hosts partition.
func (n *Node) HostsPartition(partition protocol.PartitionID) bool {
	return len(n.Partitions) == 0 || slices.Contains(n.Partitions, partition)
}

// SelectRouting returns the routing for a call to the node. A caller that knows
// the node's partitions fails over by itself, so the node need not forward.
func (n *Node) SelectRouting() cairnv1.Routing {
	if n.Key.IsZero() {
		return cairnv1.Routing_ROUTING_UNSPECIFIED
	}
	return cairnv1.Routing_ROUTING_LOCAL
}

// Endpoint is a node, its RPC client and its recent health.
type Endpoint struct {
	Node
	Service cairnv1.CairnServiceClient
	// failedAt is the time of the latest failure in Unix nanoseconds.
	failedAt atomic.Int64
	// RefusesCredential reports that the node refused the credential of the latest SubmitStream.
	RefusesCredential atomic.Bool
	// logStarts maps a protocol.PartitionID to its logStart.
	logStarts sync.Map
}

// MarkFailed ranks the endpoint after the others for failurePenalty.
func (e *Endpoint) MarkFailed() { e.failedAt.Store(time.Now().UnixNano()) }

// HasRecentFailure reports whether the endpoint was marked as failed within failurePenalty.
func (e *Endpoint) HasRecentFailure() bool {
	return time.Since(time.Unix(0, e.failedAt.Load())) < failurePenalty
}

// Pool holds the known nodes and an HTTP/2 transport to each. It is safe for
// concurrent use.
type Pool struct {
	transports transportSet
	preferred  *protocol.PublicKey

	// changeCount counts the changes of nodes.
	changeCount atomic.Uint64

	mutex     sync.Mutex
	nodes     []Node
	endpoints []*Endpoint
	hosts     map[protocol.PartitionID][]*Endpoint
}

// New returns an empty Pool that presents credentials and ranks the nodes with the
// key preferred first. Both may be nil.
func New(credentials *apitls.Credentials, preferred *protocol.PublicKey) *Pool {
	return &Pool{
		preferred:  preferred,
		hosts:      map[protocol.PartitionID][]*Endpoint{},
		transports: transportSet{credentials: *cmp.Or(credentials, &apitls.Credentials{}), clients: map[server]*http.Client{}},
	}
}

// NewEndpoint returns an endpoint on the pool's transport without adding it to the pool.
func (p *Pool) NewEndpoint(node Node) *Endpoint {
	// Hashes and signatures do not compress, so gzip would only cost CPU.
	service := cairnv1.NewCairnServiceClient(p.transports.getClient(node), apitls.FormatURL(node.Address),
		connect.WithGRPC(), connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxResponseBytes),
		connect.WithInterceptors(newReservationSigner(p.transports.credentials.Token, node.Key)))
	return &Endpoint{Node: node, Service: positionFallback{service}}
}

// SetNodes replaces the known nodes. An unchanged list keeps its health and order.
func (p *Pool) SetNodes(nodes []Node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if reflect.DeepEqual(nodes, p.nodes) {
		return
	}
	p.nodes = slices.Clone(nodes)
	p.transports.keepOnly(nodes)
	p.endpoints = make([]*Endpoint, len(nodes))
	for index, node := range nodes {
		p.endpoints[index] = p.NewEndpoint(node)
	}
	clear(p.hosts)
	p.changeCount.Add(1)
}

// CountChanges returns the number of calls of SetNodes that have changed the nodes.
func (p *Pool) CountChanges() uint64 { return p.changeCount.Load() }

// ListEndpoints returns every known node in the order given to SetNodes.
func (p *Pool) ListEndpoints() []*Endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.endpoints)
}

// ListCandidates returns the nodes that host partition, best first: those without
// a recent failure, then the preferred key, then known validators. Ties
// are in an order that is random per pool and partition, which spreads clients
// over the validators while each keeps its connections.
func (p *Pool) ListCandidates(partition protocol.PartitionID) []*Endpoint {
	candidates := slices.Clone(p.listHosts(partition))
	penaltyStart := time.Now().Add(-failurePenalty).UnixNano()
	slices.SortStableFunc(candidates, func(a, b *Endpoint) int {
		return cmp.Compare(max(a.failedAt.Load(), penaltyStart), max(b.failedAt.Load(), penaltyStart))
	})
	return candidates
}

// PreferArchives moves the archives without a recent failure to the front of
// candidates. Validators prune at about the same height, so once one has pruned a
// batch, asking the others first would cost a round trip each.
func PreferArchives(candidates []*Endpoint) {
	var archives, others []*Endpoint
	for _, endpoint := range candidates {
		if endpoint.Archive && !endpoint.HasRecentFailure() {
			archives = append(archives, endpoint)
		} else {
			others = append(others, endpoint)
		}
	}
	copy(candidates, append(archives, others...))
}

func (p *Pool) listHosts(partition protocol.PartitionID) []*Endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	hosts, ok := p.hosts[partition]
	if !ok {
		hosts = slices.DeleteFunc(slices.Clone(p.endpoints), func(e *Endpoint) bool { return !e.HostsPartition(partition) })
		rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		slices.SortStableFunc(hosts, func(a, b *Endpoint) int { return p.computeRank(a) - p.computeRank(b) })
		p.hosts[partition] = hosts
	}
	return hosts
}

func (p *Pool) computeRank(endpoint *Endpoint) int {
	switch {
	case p.preferred != nil && endpoint.Key == *p.preferred:
		return 0
	case !endpoint.Archive && !endpoint.Key.IsZero():
		return 1
	default:
		return 2
	}
}

// Close closes the connections that no call is using.
func (p *Pool) Close() { p.transports.keepOnly(nil) }
