package replica

import (
	"fmt"
	"sync/atomic"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/batchlog"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/replica/mempool"
	"github.com/corvane-pay/cairn/internal/replica/proposer"
	"github.com/corvane-pay/cairn/internal/replica/timing"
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
	pauses            proposalPauses
	wake              wakeTimer
	equivocationCount uint64

	// gate is config.Loop, and guards the fields below. ledgerReports holds the callbacks of its open execution.
	gate          *eventloop.Gate
	ledgerReports []func()
	engine        engine.ConvertingEngine

	// stage says which of failure, ledger and delivery are set.
	stage    stage
	failure  error
	ledger   engine.Executor
	delivery engine.StreamProvider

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
	shedder     checkShedder
	vouchers    voucherMonitor
	draftSender draftSender
	rebuilder   rebuilder
	checkpoints checkpointRequests
	retention   retentionState
	space       spaceState
	recovery    *recoveryMonitor
	recordCheck recordCheck
	drain       drainMonitor
	traffic     Traffic
	subscribers []*subscriber
	// savedEpoch is the latest epoch whose change is durable in the store.
	savedEpoch     protocol.Epoch
	isSavingEpochs bool
	earlierEpochs  earlierEpochs
	outgoingEpoch  outgoingEpoch
	committeeCheck committeeCheck
	// epochPollIndex selects the peer of the latest pollEpochs. It is 0 before the first.
	epochPollIndex int
	// unavailableChains is the list that was last announced to the committee.
	unavailableChains    []engine.UnavailableChain
	isAnnouncementPosted bool

	// servingLedger is ledger while the replica serves reads, and otherwise nil.
	servingLedger atomic.Pointer[engine.Executor]
	status        atomic.Pointer[Status]
	queue         messageQueue
	timing        *timing.Recorder
	endorsements  endorsementCache
}

// New returns a Replica that continues from config.Log. It does nothing until Start.
func New(config Config) (*Replica, error) {
	gate := eventloop.NewGate(config.Loop)
	config.Loop = gate
	r := &Replica{
		config: config, network: config.Verifier.Network(), self: config.Signer.PublicKey(),
		savedEpoch: config.Verifier.LatestEpoch().Epoch, gate: gate, timing: timing.NewRecorder(gate.Now),
	}
	r.options = &r.config.Options
	r.drain.config, r.committeeCheck.config = &r.config, &r.config
	r.shedder.config = &r.config
	r.draftSender.replica, r.rebuilder.replica = r, r
	r.startup.storeLoop.Loop = config.Loop
	r.startup.standby = r.newStandby()
	r.policy = r.newPolicy()
	r.recovery = newRecoveryMonitor(&r.config, &r.candidates, func() []*protocol.Certificate {
		return []*protocol.Certificate{r.machine.HighestCertificate(), r.follower.machineTip, r.log.Tip(), r.startup.pivot}
	})
	r.signatures = signatureStage{loop: gate, verifier: config.Verifier, onJobDone: func() { r.runTask(func() {}) }}
	r.mempool, r.queue.peerBytes = r.newMempool(), map[protocol.PublicKey]int{}
	r.vouchers = voucherMonitor{config: &r.config, pool: r.mempool, signatures: &r.signatures}
	r.catchUp = r.newCatchUp()
	r.refiller = newLogRefiller(r)
	r.retention.reports = map[protocol.PublicKey]archiveReport{}
	var err error
	r.engine, err = versions.NewEngine(versions.Config{
		Partition: config.Partition, Self: r.self, Archive: config.Archive, Verifier: config.Verifier,
		Loop: gate, StoreLoop: &r.startup.storeLoop, Store: config.Store, ReadBatch: r.readBatch, IsCoreContended: config.IsCoreContended,
		Sender: config.Sender, Budget: config.RestoreBudget, Rand: config.Rand, Logger: config.Logger, Options: &r.options.Options,
	})
	if err != nil {
		return nil, err
	}
	r.loadEarlierEpochs()
	if err := r.recoverLog(); err != nil {
		return nil, fmt.Errorf("recover partition %d: %w", config.Partition, err)
	}
	r.recovery.attachMachine(r.machine)
	r.space.isPruningPending.Store(true)
	r.publishStatus()
	return r, nil
}

// Start begins the signing fence and the restore.
func (r *Replica) Start() {
	if r.config.SetUrgent != nil {
		r.config.SetUrgent(true) // A partition that waited to load its savepoint would compete with the votes of the others.
	}
	r.postTask(func() {
		startLogScrubber(&r.config)
		r.space.isAwaitingPruning = r.config.Store.IsLowOnSpace()
		r.openLocalSavepoint()
		r.runMaintenance()
	})
}

// Timing returns the record of the steps of recent batches.
func (r *Replica) Timing() *timing.Recorder { return r.timing }

func (r *Replica) runMaintenance() {
	r.config.RestoreBudget.GetFlowController().RecordTick(r.config.Loop.Now(), r.options.MaintenanceInterval)
	r.acceptOutgoingEpoch()
	r.pollEpochs()
	r.recovery.setMismatch(r.Status().Delivery.Mismatch)
	r.recovery.pollPartitions()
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
		r.drain.repeatAnnouncements(r.follower.applied, r.hasSavedEveryChain)
		if dueTime, isDue := r.drain.findDueTime(&r.follower.applied.Header); isDue {
			r.suspectLeaderOfDelay(dueTime)
		}
	}
	r.trackStoppedChains()
	r.pruneStorage()
	r.updatePruningWait()
	r.publishStatus()
	r.config.Loop.Schedule(r.options.MaintenanceInterval, func() { r.runTask(r.runMaintenance) })
}
