package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/ledger"
	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
)

// Replica is one partition on one node.
type Replica struct {
	config  Config
	options *Options
	network *protocol.Network
	self    protocol.PublicKey

	machine   *consensus.Machine
	stateSync *statesync.Service
	// ledger is nil until a savepoint is open. delivery is nil until the replica serves.
	ledger   *ledger.Ledger
	delivery *delivery.Service

	writer      logWriter
	startup     startupState
	follower    follower
	fetcher     batchFetcher
	refiller    logRefiller
	server      batchServer
	proposer    proposer
	mempool     *mempool.Pool
	signatures  signatureStage
	checkpoints checkpointRequests
	retention   retentionState
	traffic     Traffic
	subscribers []*subscriber
	// savedEpoch is the latest epoch whose change is durable in the store.
	savedEpoch     protocol.Epoch
	isSavingEpochs bool
	// unavailableChains is the list that was last announced to the committee.
	unavailableChains    []ledger.UnavailableChain
	isAnnouncementPosted bool

	wakeTime   time.Time
	cancelWake func()
	failure    error

	// servingLedger is ledger while the replica serves reads, and otherwise nil.
	servingLedger atomic.Pointer[ledger.Ledger]
	status        atomic.Pointer[Status]
	queue         messageQueue
}

// New returns a Replica that continues from config.Log. It does nothing until Start.
func New(config Config) (*Replica, error) {
	r := &Replica{
		config: config, network: config.Verifier.Network(), self: config.Signer.PublicKey(),
		savedEpoch: config.Verifier.LatestEpoch().Epoch, cancelWake: func() {},
	}
	r.options = &r.config.Options
	r.startup.storeLoop.Loop = config.Loop
	r.proposer.candidates = map[protocol.Hash]*candidate{}
	r.mempool, r.queue.peerBytes = r.newMempool(), map[protocol.PublicKey]int{}
	r.fetcher = r.newFetcher()
	r.refiller = newLogRefiller(r)
	r.retention.reports = map[protocol.PublicKey]archiveReport{}
	r.stateSync = statesync.New(statesync.Config{
		Partition: config.Partition, Verifier: config.Verifier, Loop: &r.startup.storeLoop, Store: config.Store,
		Sender: config.Sender, Budget: config.RestoreBudget, Faults: config.Faults, Logger: config.Logger,
		Rand: config.Rand, Options: r.options.StateSync,
	})
	if err := r.recoverLog(); err != nil {
		return nil, fmt.Errorf("recover partition %d: %w", config.Partition, err)
	}
	r.publishStatus()
	return r, nil
}

// Start begins the signing fence and the restore.
func (r *Replica) Start() {
	r.postTask(func() {
		startLogScrubber(&r.config)
		r.openLocalSavepoint()
		r.runMaintenance()
	})
}

func (r *Replica) reportInvalidMessage(from protocol.PublicKey, err error) {
	if errors.Is(err, protocol.ErrUnknownEpoch) {
		r.requestEpochs(from, r.config.Partition)
	}
	r.config.Logger.Debug("ignoring a peer's message", "peer", from, "error", err)
}

func (r *Replica) dispatchMessage(from protocol.PublicKey, lane peer.Lane, payload []byte) error {
	switch lane {
	case peer.LaneConsensus:
		return r.machine.HandleMessage(r.config.Loop.Now(), from, payload)
	case peer.LaneSnapshots:
		return r.stateSync.HandleMessage(from, payload)
	case peer.LaneDelivery:
		if !r.isParticipating() {
			return nil
		}
		return r.delivery.HandleMessage(from, payload)
	}
	content, err := decodeMessage(payload)
	if err != nil {
		return err
	}
	switch content := content.(type) {
	case *forwardedOperations:
		r.handleForwardedOperations(from, content)
	case *checkpointRequest:
		r.handleCheckpointRequest(content)
	case *batchRequest:
		r.handleBatchRequest(from, content)
	case *batchResponse:
		r.handleBatchResponse(from, content, payload)
	case *epochRequest:
		r.handleEpochRequest(from, content)
	case *epochResponse:
		r.handleEpochResponse(from, content)
	case *rangeRequest:
		r.handleRangeRequest(from, content.heights)
	case *rangeResponse:
		r.refiller.handleResponse(peerSource{r, from}, content.last, content.batches)
	case *archivedNotice:
		r.handleArchivedNotice(from, content)
	}
	return nil
}

// HandleUnreachable reports that the node of a peer refused a connection.
func (r *Replica) HandleUnreachable(key protocol.PublicKey) {
	r.postTask(func() {
		r.machine.HandleUnreachable(r.config.Loop.Now(), key)
		r.stateSync.HandleUnreachable(key)
		r.abandonFetchSource(key)
	})
}

func (r *Replica) postTask(task func()) { r.config.Loop.Post(func() { r.runTask(task) }) }

func (r *Replica) offloadTask(work, done func()) {
	r.config.Loop.Offload(work, func() { r.runTask(done) })
}

// runTask is how every event enters the replica. It runs task unless the
// partition has stopped, and then does all the work that has become possible.
func (r *Replica) runTask(task func()) {
	if r.failure != nil {
		return
	}
	task()
	for r.failure == nil && (r.processOutput() || r.proposeIfDue()) {
		continue
	}
	if r.failure == nil {
		r.followLeader()
		r.verifyAdmitted()
		if r.config.SetUrgent != nil {
			r.config.SetUrgent(r.proposer.leader == r.self || !r.isParticipating())
		}
		r.continueStartup()
		r.reportFence()
		r.fetchMissingBatches()
		r.flushLog()
		r.scheduleWake()
	}
	r.publishLedger()
}

// scheduleWake arranges a task at the earliest deadline, unless one comes sooner.
func (r *Replica) scheduleWake() {
	deadline := r.machine.NextDeadline()
	for _, other := range []time.Time{r.proposer.deadline, r.fetcher.deadline} {
		if !other.IsZero() && other.Before(deadline) {
			deadline = other
		}
	}
	if !r.wakeTime.IsZero() && !deadline.Before(r.wakeTime) {
		return
	}
	r.cancelWake()
	r.wakeTime = deadline
	r.cancelWake = r.config.Loop.Schedule(deadline.Sub(r.config.Loop.Now()), func() {
		r.wakeTime = time.Time{}
		r.runTask(func() { r.machine.Tick(r.config.Loop.Now()) })
	})
}

func (r *Replica) runMaintenance() {
	if err := r.config.Store.Err(); err != nil {
		r.stopPartition(err)
		return
	}
	r.pollEpochs()
	r.announceIntactRanges()
	r.expireArchiveReports()
	r.refiller.continueRefill()
	if r.isParticipating() {
		r.sweepMempool()
		r.refuseBlockedCheckpointRequests()
		r.forwardCheckpointRequests()
		r.checkCheckpointAge()
	}
	r.pruneStorage()
	r.publishStatus()
	r.config.Loop.Schedule(r.options.MaintenanceInterval, func() { r.runTask(r.runMaintenance) })
}

// stopPartition makes the replica sign, send and answer nothing until restart (P3).
func (r *Replica) stopPartition(cause error) {
	if r.failure != nil {
		return
	}
	r.failure = fmt.Errorf("%w until restart: partition %d: %w", ErrStopped, r.config.Partition, cause)
	r.publishLedger()
	r.config.Logger.Error("every chain of the partition is stopped until restart", "error", cause)
	if r.config.Observer != nil {
		r.config.Observer.ObserveFailure(r.config.Partition, cause)
	}
	r.stateSync.Close()
	r.closeLedger(r.failure)
}

// isParticipating reports whether the ledger has replayed the log, so that the replica can deliver and propose.
func (r *Replica) isParticipating() bool { return r.delivery != nil }

// isServing reports whether the ledger has also reached the height of the signing fence (P5).
func (r *Replica) isServing() bool { return r.isParticipating() && r.machine.CanServeReads() }

func (r *Replica) checkServing() error {
	if r.failure == nil && !r.isServing() {
		return fmt.Errorf("%w: partition %d is %s", ErrNotReady, r.config.Partition, r.getPhase())
	}
	return r.failure
}

func (r *Replica) sendMessage(to protocol.PublicKey, lane peer.Lane, payload []byte) {
	r.config.Sender.Send(to, r.config.Partition, lane, payload)
}

func (r *Replica) broadcastMessage(lane peer.Lane, payload []byte) {
	for _, key := range r.listPeerKeys() {
		r.sendMessage(key, lane, payload)
	}
}

// listPeerKeys returns every known validator and archive but this one.
func (r *Replica) listPeerKeys() []protocol.PublicKey {
	var keys []protocol.PublicKey
	for _, info := range r.config.Sender.ListPeers() {
		keys = append(keys, info.Key)
	}
	return keys
}
