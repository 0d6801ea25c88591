package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Transport is the production Sender.
type Transport struct {
	self               hello
	verifier           *protocol.Verifier
	now, getStartClock func() time.Time
	isClockAgreed      func() bool
	receiver           Receiver
	faults             *fault.Injector
	logger             *slog.Logger
	options            Options
	tlsConfig          *tls.Config
	peers              atomic.Pointer[peerSet]
	// lacksRoute records that a message had no route since the last maintenance.
	lacksRoute atomic.Bool
	// hasFailedRoute records that a dial has failed since addressRequestTime, which only maintenance uses.
	hasFailedRoute     atomic.Bool
	addressRequestTime time.Time

	// mutex is taken before a link's.
	mutex          sync.RWMutex
	addresses      addressBook
	connections    map[protocol.PublicKey]map[*connection]*link
	receiveBudgets map[protocol.PublicKey]receiveBudget
	// duplicates and outdated hold the time of the last refusal of each key.
	duplicates, outdated map[protocol.PublicKey]time.Time
	// duplicateReports holds the time at which each peer last refused this node as a duplicate.
	duplicateReports map[protocol.PublicKey]time.Time

	counters          [LaneCount]laneCounters
	dialFailures      atomic.Uint64
	handshakeFailures atomic.Uint64

	ctx    context.Context
	cancel context.CancelFunc
	// taskMutex orders the start of a task before or after cancel.
	taskMutex sync.Mutex
	tasks     sync.WaitGroup
}

// NewTransport returns a Transport that knows no address. It delivers nothing
// before the first call of Start or Send. The caller must call Close.
func NewTransport(config Config) (*Transport, error) {
	privateKey := ed25519.NewKeyFromSeed(config.PrivateKey[:])
	key := protocol.PublicKey(privateKey.Public().(ed25519.PublicKey))
	t := &Transport{
		self: hello{
			endpoint: endpoint{key, config.Partitions, config.Address},
			network:  config.Verifier.Network().ID, incarnation: rand.Uint64(),
		},
		verifier: config.Verifier, receiver: config.Receiver, faults: config.Faults, logger: config.Logger, options: config.Options,
		addresses:        addressBook{announced: routeTable{}, hinted: routeTable{}},
		connections:      map[protocol.PublicKey]map[*connection]*link{},
		duplicates:       map[protocol.PublicKey]time.Time{},
		duplicateReports: map[protocol.PublicKey]time.Time{},
		outdated:         map[protocol.PublicKey]time.Time{},
		receiveBudgets:   map[protocol.PublicKey]receiveBudget{},
		now:              config.Now,
		getStartClock:    config.GetStartClock,
		isClockAgreed:    config.IsClockAgreed,
	}
	var err error
	mayConnect := func(key protocol.PublicKey) bool { return t.isAuthorized(key) || t.acceptsSuccessors() }
	if t.tlsConfig, err = newTLSConfig(privateKey, mayConnect); err != nil {
		return nil, err
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.SetNodes(nil)
	return t, nil
}

// Start accepts connections from listener, which Close closes.
func (t *Transport) Start(listener net.Listener) {
	t.startTask(func() { t.acceptConnections(listener) })
	t.startTask(func() {
		defer listener.Close()
		for ticks := time.Tick(maintenanceInterval); ; {
			select {
			case <-t.ctx.Done():
				return
			case now := <-ticks:
				t.maintainConnections(now)
			}
		}
	})
}

// Close closes every connection and waits for the Receiver's calls to return.
func (t *Transport) Close() {
	t.taskMutex.Lock()
	t.cancel()
	t.taskMutex.Unlock()
	t.tasks.Wait()
}

// Send implements Sender.
func (t *Transport) Send(to protocol.PublicKey, partition protocol.PartitionID, lane Lane, payload []byte) {
	if selected := t.routeMessage(to, partition, lane, payload); selected != nil {
		selected.enqueueFrame(frame{frameKind(lane), partition, payload})
	}
}

// SendDirectly implements DirectSender.
func (t *Transport) SendDirectly(to protocol.PublicKey, partition protocol.PartitionID, payload []byte) {
	sent := frame{frameKind(LaneConsensus), partition, payload}
	if selected := t.routeMessage(to, partition, LaneConsensus, payload); selected != nil && !selected.writeDirectly(sent) {
		selected.enqueueFrame(sent)
	}
}

// routeMessage returns the link for a message, or nil if it has delivered it to this node or dropped it.
func (t *Transport) routeMessage(to protocol.PublicKey, partition protocol.PartitionID, lane Lane, payload []byte) *link {
	if to == t.self.key && t.self.hostsPartition(partition) {
		t.receiver.HandleMessage(to, partition, lane, payload)
		return nil
	}
	destination := t.findRemote(route{to, partition})
	if destination == nil {
		t.lacksRoute.Store(true)
	}
	if destination == nil || len(payload) > MaxMessageBytes || t.faults.IsPeerCut(to) {
		t.counters[lane].dropped.Add(1)
		return nil
	}
	// A node without an address cannot be dialed, and opens no bulk connection to receive batches.
	return destination.selectLink(lane.IsBulk() && destination.address != "")
}

// GetRoundTrip returns the network's round trip time to the node of peer that hosts
// partition. It is 0 before the first connection, and on systems other than Linux.
func (t *Transport) GetRoundTrip(peer protocol.PublicKey, partition protocol.PartitionID) time.Duration {
	if destination := t.findRemote(route{peer, partition}); destination != nil {
		return time.Duration(destination.control.roundTrip.Load())
	}
	return 0
}

// startTask runs task in a goroutine that Close waits for. It returns false if Close has begun.
func (t *Transport) startTask(task func()) bool {
	t.taskMutex.Lock()
	defer t.taskMutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.tasks.Go(task)
	return true
}

func (t *Transport) acceptConnections(listener net.Listener) {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	reportFailure := func(err error) {
		if err != nil && t.ctx.Err() == nil {
			t.handshakeFailures.Add(1)
			failureLog.Do(func() { t.logger.Warn("inbound peer connection failed", "error", err) })
		}
	}
	var handshakes errgroup.Group
	handshakes.SetLimit(maxPendingHandshakes)
	for t.ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			reportFailure(err)
			time.Sleep(minRedialDelay)
			continue
		}
		handshakes.Go(func() error {
			reportFailure(t.acceptConnection(socket))
			return nil
		})
	}
	reportFailure(handshakes.Wait())
}

func (t *Transport) acceptConnection(socket net.Conn) error {
	c, err := t.performHandshake(socket, nil)
	if err != nil {
		return err
	}
	return t.addConnection(c, t.resolveInboundRemote(c.peer.endpoint).selectLink(c.peer.bulk))
}

// addConnection makes c the connection of owner and serves it. It closes c on failure.
func (t *Transport) addConnection(c *connection, owner *link) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := c.peer.key
	if limit := maxConnectionsPerPartition * t.verifier.Network().PartitionCount; len(t.connections[key]) >= limit {
		c.close()
		return fmt.Errorf("peer %s already has %d connections", t.describePeer(key), limit)
	}
	// Two processes can finish their handshakes at the same time.
	if len(t.listConflictingConnections(c)) > 0 {
		c.close()
		return fmt.Errorf("peer %s: %w", t.describePeer(key), errDuplicateKey)
	}
	budget := t.getReceiveBudget(key)
	if !t.startTask(func() { t.serveConnection(c, owner, budget) }) {
		c.close()
		return net.ErrClosed
	}
	if t.connections[key] == nil {
		t.connections[key] = map[*connection]*link{}
	}
	t.connections[key][c] = owner
	owner.updateRoundTrip(c)
	owner.attachConnection(c)
	return nil
}

func (t *Transport) serveConnection(c *connection, owner *link, budget receiveBudget) {
	defer context.AfterFunc(t.ctx, c.close)()
	t.startTask(func() { c.runWriter(owner) })
	err := t.receiveFrames(c, budget)
	c.close()
	t.logger.Debug("peer connection closed", "peer", t.describePeer(c.peer.key), "cause", err)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.connections[c.peer.key], c)
	owner.detachConnection(c)
}

func (t *Transport) handleControlFrame(c *connection, received frame) error {
	switch {
	case received.kind == kindPing && len(received.payload) == pingBytes:
		c.answerPing(received.payload, t.readClock(received.payload))
	case received.kind == kindPong && len(received.payload) == pongBytes:
		c.handlePong(received.payload)
	case received.kind == kindAddressRequest:
		c.sendControlFrame(kindAddresses, t.encodeAddresses())
	case received.kind == kindAddresses && c.pendingAddressRequests.Add(-1) >= 0:
		return t.addAddressHints(received.payload)
	default:
		return fmt.Errorf("unexpected frame of kind %#x", received.kind)
	}
	return nil
}

// maintainConnections closes the connections that are idle, stalled or no longer
// authorized, and asks for the addresses that are missing or fail.
func (t *Transport) maintainConnections(now time.Time) {
	if t.lacksRoute.Swap(false) || now.Sub(t.addressRequestTime) >= addressRefreshInterval && t.hasFailedRoute.Swap(false) {
		t.addressRequestTime = now
		t.requestAddresses()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, connections := range t.connections {
		for c, owner := range connections {
			isActive := c.isActive.Swap(false)
			if isActive {
				owner.updateRoundTrip(c)
			}
			if owner.carriesVotes && !hasBulkTraffic(connections, owner.remote, now) && countLostSegments(c.socket.Conn) < congestedLossCount {
				c.continueWarmUp(time.Duration(owner.roundTrip.Load()), t.options.WarmUpBytes)
			}
			if isActive || owner.isPersistent(c) {
				c.lastActiveAt = now
			}
			if now.Sub(c.lastActiveAt) > t.options.IdleTimeout || c.isPayloadStalled() || !t.isAuthorized(key) {
				c.close()
			}
		}
	}
}
