package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Config selects a network and how far its nodes are trusted.
type Config struct {
	// Genesis or NetworkID is the trust root. With only the ID, New downloads the
	// genesis file and checks its hash.
	Genesis   *Genesis
	NetworkID Hash
	// TrustedEpoch, if not nil, replaces the genesis committee as the trust root, so
	// that the keys of earlier committees authorize nothing.
	TrustedEpoch *EpochRecord

	// Nodes lists nodes whose identity the caller knows.
	Nodes []Node
	// Addresses lists nodes or load balancers from which the other nodes are discovered.
	Addresses []string
	// DisableDiscovery limits the client to Nodes and Addresses. If those are fewer than f+1, a read needs all of them.
	// A validator in Nodes that has left the committee attests nothing. A call that fails on one listed node goes to
	// the other listed ones, but to no further node of Error.OtherNodes. So list an archive for history that the validators have pruned.
	DisableDiscovery bool
	// Token is the secret from "cairn credential issue". Nodes beyond loopback require it.
	Token string
	// TLS has the roots for Addresses, and for a node that does not prove its own key, such as one
	// behind a proxy. Nil trusts the system roots.
	TLS *tls.Config

	// TrustNodes accepts every answer without verification. It saves two round trips
	// and about two thirds of the client's CPU (journal/client-api.md). It is off because a
	// faulty node could then lie; turn it on for the caller's own nodes or to generate load.
	TrustNodes bool
	// FlushInterval is the least time between two messages on a stream. The default is
	// a sixth of the time that recent results took, and at most 10 ms.
	FlushInterval time.Duration
	// MaxPending bounds the operations without a result. The default is 1,048,576.
	MaxPending int
}

// Client is a connection to a network.
type Client struct {
	config    Config
	network   *Network
	verifier  *protocol.Verifier
	pool      *nodepool.Pool
	pipelines []*pipeline
	// balanceQueues is indexed by partition.
	balanceQueues []*balanceQueue
	// heights holds the highest batch height seen in each partition.
	heights      []atomic.Uint64
	surveys      []heightSurvey
	resultCaches []resultCache
	// pending has one element for each operation without a result.
	pending chan struct{}
	// Each of these has one element for each verification of its kind that is in progress.
	proofSlots, lookupSlots, confirmationSlots chan struct{}
	// prunedLookupFailedAt holds, for each partition, when a lookup of a pruned block last failed, in Unix nanoseconds.
	prunedLookupFailedAt []atomic.Int64
	openGroups           []partitionGroups
	// confirmedArchives holds the keys of the discovered archives that f+1 members list.
	confirmedArchives sync.Map
	// refreshedAt is when refreshNodes last ran discovery, in Unix nanoseconds.
	refreshedAt atomic.Int64
	// epochsRefreshedAt is the same for refreshEpochs.
	epochsRefreshedAt atomic.Int64
	// fetches merges concurrent requests for one block proof or for new epochs.
	fetches singleflight.Group

	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

// New returns a Client, which the caller must close. It uses the network only if
// config lacks Genesis or Nodes. ctx bounds only this call.
func New(ctx context.Context, config Config) (*Client, error) {
	if config.Genesis == nil && config.NetworkID == (Hash{}) {
		return nil, errors.New("client configuration needs a trust root: set Genesis or NetworkID")
	}
	if len(config.Nodes)+len(config.Addresses) == 0 {
		return nil, errors.New("client configuration needs Nodes or Addresses")
	}
	c := &Client{config: config, pool: nodepool.New(&apitls.Credentials{Token: config.Token, TLS: config.TLS}, nil)}
	if err := c.joinNetwork(ctx); err != nil {
		c.pool.Close()
		return nil, err
	}
	c.heights = make([]atomic.Uint64, c.network.PartitionCount)
	c.surveys = make([]heightSurvey, c.network.PartitionCount)
	c.resultCaches = make([]resultCache, c.network.PartitionCount)
	c.pending = make(chan struct{}, cmp.Or(config.MaxPending, defaultMaxPending))
	c.proofSlots, c.lookupSlots = make(chan struct{}, maxProvedResults), make(chan struct{}, maxLookedUpResults)
	c.confirmationSlots = make(chan struct{}, maxConfirmationGroups)
	c.prunedLookupFailedAt = make([]atomic.Int64, c.network.PartitionCount)
	c.openGroups = make([]partitionGroups, c.network.PartitionCount)
	c.ctx, c.cancel = context.WithCancel(context.WithoutCancel(ctx))
	sessionFailed := make(chan struct{}, 1)
	for partition := range c.heights {
		newPipeline := func(overflow *pipeline) *pipeline {
			p := &pipeline{
				pool: c.pool, partition: PartitionID(partition), flushInterval: config.FlushInterval, overflow: overflow, isOverflow: overflow == nil,
				notify: make(chan struct{}, 1), inFlight: map[uint64]*request{}, window: maxWindow,
				reportFailure: func() { async.SendSignal(sessionFailed) },
			}
			c.tasks.Go(func() { p.runSessions(c.ctx) })
			return p
		}
		c.pipelines = append(c.pipelines, newPipeline(newPipeline(nil)))
		queue := &balanceQueue{client: c, partition: PartitionID(partition), notify: make(chan struct{}, 1)}
		c.balanceQueues = append(c.balanceQueues, queue)
		c.tasks.Go(func() { queue.sendReads(c.ctx) })
	}
	c.startTicker(timerInterval, (*pipeline).handleTick)
	c.startTicker(deadlineInterval, (*pipeline).checkDeadlines)
	if !config.DisableDiscovery {
		c.tasks.Go(func() { c.repeatDiscovery(sessionFailed) })
	}
	return c, nil
}

func (c *Client) startTicker(interval time.Duration, visit func(*pipeline, time.Time)) {
	c.tasks.Go(func() {
		for async.Sleep(c.ctx, interval) == nil {
			for _, p := range c.pipelines {
				visit(p, time.Now())
				visit(p.overflow, time.Now())
			}
		}
	})
}

// Close fails the pending operations and waits for their callbacks.
func (c *Client) Close() {
	c.cancel()
	c.tasks.Wait()
	c.pool.Close()
}

// Genesis returns the network's genesis file.
func (c *Client) Genesis() *Genesis { return c.config.Genesis }

// Network returns the network's parameters.
func (c *Client) Network() *Network { return c.network }

// LatestEpoch returns the latest committee that the client has verified.
func (c *Client) LatestEpoch() *EpochRecord { return c.verifier.LatestEpoch() }

// SignOperation sets the signature of operation for this network.
func (c *Client) SignOperation(operation *Operation, signer Signer) {
	operation.Signature = signer.Sign(operation.ComputeDigest(c.network.ID))
}

// observeHeight makes later reads of partition show at least the batch at height.
func (c *Client) observeHeight(partition PartitionID, height uint64) {
	highest := &c.heights[partition]
	for current := highest.Load(); current < height && !highest.CompareAndSwap(current, height); {
		current = highest.Load()
	}
}

// shareFetch runs fetch once for all concurrent callers with the same key.
func shareFetch[T any](ctx context.Context, c *Client, key string, fetch func(context.Context) (T, error)) (value T, err error) {
	results := c.fetches.DoChan(key, func() (any, error) {
		ctx, cancel := context.WithTimeout(c.ctx, metadataTimeout)
		defer cancel()
		return fetch(ctx)
	})
	select {
	case result := <-results:
		value, _ = result.Val.(T)
		return value, result.Err
	case <-ctx.Done():
		return value, cairnv1.ConvertError(ctx.Err())
	}
}
