package replica

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/ledger"
	"github.com/corvane-pay/cairn/internal/node/eventloop"
	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/batchlog"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
	"github.com/corvane-pay/cairn/internal/replica/proposer"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
)

// Replica is one partition on one node.
type Replica struct {
	config  Config
	options *Options
	network *protocol.Network
	self    protocol.PublicKey

	// The voting state: see loop.go.
	machine           *consensus.Machine
	log               *batchlog.Log
	requests          machineRequests
	wake              wakeTimer
	equivocationCount uint64

	// gate is config.Loop, and guards the fields below. ledgerReports holds the callbacks of its open execution.
	gate          *eventloop.Gate
	ledgerReports []func()
	stateSync     *statesync.Service

	// stage says which of failure, ledger and delivery are set.
	stage    stage
	failure  error
	ledger   *ledger.Ledger
	delivery *delivery.Service
	registry *delivery.Registry

	startup  startupState
	follower follower
	catchUp
	refiller    logRefiller
	policy      *proposer.Policy
	proposal    proposalState
	leader      leaderState
	mempool     *mempool.Pool
	admission   admissionCheck
	signatures  signatureStage
	candidates  candidateSet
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

	// servingLedger is ledger while the replica serves reads, and otherwise nil.
	servingLedger atomic.Pointer[ledger.Ledger]
	status        atomic.Pointer[Status]
	queue         messageQueue
}

// New returns a Replica that continues from config.Log. It does nothing until Start.
func New(config Config) (*Replica, error) {
	gate := eventloop.NewGate(config.Loop)
	config.Loop = gate
	r := &Replica{
		config: config, network: config.Verifier.Network(), self: config.Signer.PublicKey(),
		savedEpoch: config.Verifier.LatestEpoch().Epoch, gate: gate,
	}
	r.options = &r.config.Options
	r.registry = delivery.NewRegistry(config.Verifier, r.self, r.sendDeliveryMessage)
	r.startup.storeLoop.Loop = config.Loop
	r.policy = r.newPolicy()
	r.signatures = signatureStage{loop: gate, verifier: config.Verifier}
	r.mempool, r.queue.peerBytes = r.newMempool(), map[protocol.PublicKey]int{}
	r.catchUp = r.newCatchUp()
	r.refiller = newLogRefiller(r)
	r.retention.reports = map[protocol.PublicKey]archiveReport{}
	r.stateSync = statesync.New(statesync.Config{
		Partition: config.Partition, Verifier: config.Verifier, Loop: &r.startup.storeLoop, Store: config.Store,
		Sender: config.Sender, Budget: config.RestoreBudget, Logger: config.Logger,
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
	case *catchup.Request:
		r.server.HandleRequest(from, content)
	case *catchup.Response:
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
		r.fetcher.AbandonSource(key, r.config.Loop.Now())
	})
}

// HandleUnreachableSource reports that the node of a validator for another partition refused a connection.
func (r *Replica) HandleUnreachableSource(key protocol.PublicKey, source protocol.PartitionID) {
	if key == r.self && int(source) < r.network.PartitionCount {
		r.postTask(func() {
			if r.isParticipating() {
				r.delivery.HandleUnreachableProvider(source)
			}
		})
	}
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
		if r.delivery.TakeSuspicion() {
			r.machine.SuspectLeader(r.config.Loop.Now())
		}
		r.refuseBlockedCheckpointRequests()
		r.forwardCheckpointRequests()
		r.checkCheckpointAge()
	}
	r.pruneStorage()
	r.publishStatus()
	r.config.Loop.Schedule(r.options.MaintenanceInterval, func() { r.runTask(r.runMaintenance) })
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
