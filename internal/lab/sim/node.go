package sim

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/node/host"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// logSegmentBytes is small, so that short runs rotate and prune segments.
const logSegmentBytes = 16 << 10

// writeBufferSizes alternate between nodes. The small one fills between two savepoints.
var writeBufferSizes = [...]int{storage.DefaultOptions().WriteBufferBytes, 2 << 10, 2 << 10}

var errResourceShortage = errors.New("the node is short of disk or memory")

// node is one machine of a validator or an archive: what outlives a process.
type node struct {
	peer.Info
	// partitions is consecutive, and holds those that the node hosts.
	partitions []protocol.PartitionID

	index     int
	disk      *disk
	faults    *fault.Injector
	process   *process // nil while the node is down
	clockSkew time.Duration
	adversary *adversary // nil for an honest node
	// progress outlasts the replacement of disk.
	progress map[protocol.PartitionID]consensus.ProgressRecord

	// isRecovering is set from a wipe or a rollback until the node is ready, and
	// isCorrupt from a corruption until a wipe. Both count against the fault limit.
	isRecovering, isCorrupt bool
	isRetired               bool
	// submittedStatement, which may be nil, is the resume statement that the operator has given to the node.
	submittedStatement *protocol.ResumeStatement
	// resourceShortage is the result of replica.Config.CheckResources.
	resourceShortage error
}

type disk struct {
	files  *vfs.MemFS
	engine *storage.MemoryEngine
	// restoreGapEnds holds, for each chain that a restore has refused, the first batch that the restore did not skip.
	restoreGapEnds map[protocol.ChainID]protocol.BatchHeight
	// ownSavepointHeights holds the latest savepoint of each partition that followed another, so that no restore wrote it.
	ownSavepointHeights map[protocol.PartitionID]protocol.BatchHeight
}

func newDisk(faults *fault.Injector) *disk {
	return &disk{vfs.NewCrashableMem(), storage.NewMemoryEngine(faults), map[protocol.ChainID]protocol.BatchHeight{}, map[protocol.PartitionID]protocol.BatchHeight{}}
}

// cloneAfterCrash keeps all or none of the unsynced file data, because a partial
// vfs clone depends on map order. Injected short writes produce torn records.
func (d *disk) cloneAfterCrash(random *rand.Rand) *disk {
	files := d.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: rand.New(rand.NewPCG(0, 0))})
	return &disk{files, d.engine.CloneAfterCrash(min(1, 1.5*random.Float64())), maps.Clone(d.restoreGapEnds), maps.Clone(d.ownSavepointHeights)}
}

func formatLogDirectory(partition protocol.PartitionID) string {
	return "/log-" + strconv.Itoa(int(partition))
}

// process is one incarnation of a node. stores and replicas follow node.partitions.
type process struct {
	simulation *simulation
	node       *node
	disk       *disk
	loop       *eventloop.VirtualLoop
	verifier   *protocol.Verifier
	directory  *storage.Directory
	host       *host.Host
	stores     []*storage.PartitionStore
	replicas   []*replica.Replica
	// draftedProposals holds the latest proposal of each partition that was sent without its body.
	draftedProposals map[protocol.PartitionID][]byte
	// unavailableChains holds the chains that the replicas report as not running.
	unavailableChains   map[protocol.ChainID]engine.ChainState
	hadUnavailableChain bool
	// hadStorageFault reports that the process has a legitimate reason to stop.
	hadStorageFault bool
	// savedStatementCount and hasDiscardedState belong to applyStatements.
	savedStatementCount int
	hasDiscardedState   bool
}

// addNode adds the nodes of a validator or an archive, and returns the first.
func (s *simulation) addNode(name string, isArchive bool) *node {
	var partitions []protocol.PartitionID
	for partition := range protocol.PartitionID(s.scenario.partitionCount) {
		partitions = append(partitions, partition)
	}
	hostedCount, key, firstIndex := len(partitions), newSigner(name).PublicKey(), len(s.nodes)
	if s.scenario.splitsValidators && !isArchive {
		hostedCount = 1
	}
	for hosted := range slices.Chunk(partitions, hostedCount) {
		n := &node{
			Info: peer.Info{Key: key, Name: name, Archive: isArchive}, partitions: hosted,
			index: len(s.nodes), faults: fault.NewInjector(s.random.Uint64()), isRecovering: !isArchive,
		}
		n.disk = newDisk(n.faults)
		s.nodes = append(s.nodes, n)
	}
	s.nodesByKey[key] = s.nodes[firstIndex]
	return s.nodes[firstIndex]
}

// findNode returns the node of key that hosts partition, or nil if key is unknown.
func (s *simulation) findNode(key protocol.PublicKey, partition protocol.PartitionID) *node {
	first := s.nodesByKey[key]
	if first == nil || len(first.partitions) == s.scenario.partitionCount || int(partition) >= s.scenario.partitionCount {
		return first
	}
	return s.nodes[first.index+int(partition)]
}

func (n *node) hostsPartition(partition protocol.PartitionID) bool {
	return slices.Contains(n.partitions, partition)
}

func (p *process) getReplica(partition protocol.PartitionID) *replica.Replica {
	return p.replicas[partition-p.node.partitions[0]]
}

func (p *process) listSavepoints(partition protocol.PartitionID) []*storage.Savepoint {
	return p.stores[partition-p.node.partitions[0]].ListSavepoints()
}

// startNode starts a node that is down. An operator repairs storage before a start.
func (s *simulation) startNode(n *node) {
	if n.process == nil && !n.isRetired {
		settings := n.faults.Settings()
		n.faults.Set(fault.Settings{HoldDelivery: settings.HoldDelivery, CorruptSnapshots: settings.CorruptSnapshots})
		s.recordEvent("start", "node", n.Name)
		n.process = s.startProcess(n, n.disk)
	}
}

// crashNode ends the node's process and loses some of its unsynced writes.
func (s *simulation) crashNode(n *node) {
	if n.process != nil {
		s.collectCounters(n.process)
		n.process.loop.Stop()
		n.process, n.disk = nil, n.disk.cloneAfterCrash(s.random)
	}
}

func (s *simulation) startProcess(n *node, d *disk) *process {
	p := &process{simulation: s, node: n, disk: d, loop: s.scheduler.NewLoop(), unavailableChains: map[protocol.ChainID]engine.ChainState{}}
	p.loop.ClockSkew, p.loop.MaxOffloadDelay = n.clockSkew, s.scenario.maxDiskDelay
	if err := p.openReplicas(d); err != nil {
		s.checker.reportViolation("%s cannot start: %w", n.Name, err)
		return nil
	}
	p.host.Start()
	return p
}

func (p *process) openReplicas(d *disk) (err error) {
	s, n := p.simulation, p.node
	if p.verifier, err = protocol.NewVerifier(s.genesis, scheme{}, nil); err != nil {
		return err
	}
	options := storage.Options{SegmentBytes: logSegmentBytes, WriteBufferBytes: writeBufferSizes[n.index%len(writeBufferSizes)], StoreEngine: d.engine}
	p.directory, err = storage.OpenDirectory(d.files, "/", storage.Identity{Network: s.network.ID, Archive: n.Archive}, options, n.faults, s.logger)
	if err != nil {
		return err
	}
	restoreSlots := 1 + n.index%2*len(n.partitions) // Every other node restores all its partitions at once.
	p.host, err = host.Open(host.Config{
		Genesis: s.genesis, Accounts: genesis.IterateSlice(s.accounts), Verifier: p.verifier, Partitions: n.partitions, Directory: p.directory,
		Sender: p, RestoreBudget: statesync.NewBudget(restoreSlots, 4, 2), Faults: n.faults, ConfigureReplica: p.configureReplica,
	})
	if err == nil {
		p.replicas = p.host.ListReplicas()
	}
	return err
}

func (p *process) configureReplica(config *replica.Config) error {
	s, n := p.simulation, p.node
	p.stores = append(p.stores, config.Store)
	config.Loop, config.GetRoundTrip, config.Observer = p.loop, p.getRoundTrip, p
	config.GetWireVersion = func(protocol.PublicKey) peer.WireVersion { return peer.WireVersion4 }
	config.Signer = observedSigner{signer(n.Key), func(digest protocol.Hash) { s.checker.observeSignature(p, digest) }}
	config.Archive, config.ListArchives = n.Archive, func() []protocol.PublicKey { return s.archives }
	config.ArchiveQuorum, config.PruneWithoutArchive = len(s.archives), len(s.archives) == 0
	if n.progress == nil {
		n.progress = map[protocol.PartitionID]consensus.ProgressRecord{}
	}
	partition := config.Partition
	config.Progress.Record, config.RecordProgress = n.progress[partition], func(record consensus.ProgressRecord) error {
		n.progress[partition] = record
		return nil
	}
	config.CheckResources = func() error { return n.resourceShortage }
	config.Logger = s.logger.With("node", n.Name, "partition", config.Partition)
	config.Rand, config.Options = rand.New(rand.NewPCG(s.random.Uint64(), 0)), n.adversary.alterOptions(s.scenario.options)
	return nil
}

// satisfies reports whether the process runs and condition holds in every partition.
func (p *process) satisfies(condition func(*replica.Status) bool) bool {
	return p != nil && !slices.ContainsFunc(p.replicas, func(r *replica.Replica) bool { return !condition(r.Status()) })
}

func isReady(status *replica.Status) bool {
	return status.Phase == replica.PhaseReady && len(status.UnavailableChains) == 0
}

// ObserveVote does nothing: the checker sees votes when they are sent.
func (p *process) ObserveVote(protocol.PartitionID, consensus.ObservedVote) {}

func (p *process) ObserveChainState(partition protocol.PartitionID, id protocol.ChainID, state engine.ChainState, cause error) {
	if p.unavailableChains[id] == engine.StateStopped && state != engine.StateStopped {
		p.simulation.checker.reportViolation("P3: stopped chain %d became %s on %s without a restart", id, state, p.node.Name)
	}
	p.recordRestoreGap(partition, id)
	if state == engine.StateRefused && !p.mayRefuseChain(partition, id) {
		p.simulation.checker.reportViolation("%s refused chain %d although its store is intact: %w", p.node.Name, id, cause)
	}
	p.simulation.counters["chain "+state.String()]++
	p.unavailableChains[id], p.hadUnavailableChain = state, true
	if state == engine.StateRunning {
		delete(p.unavailableChains, id)
	}
}

// recordOwnSavepoint notes the latest savepoint of partition before garbage collection can make it the only one.
func (p *process) recordOwnSavepoint(partition protocol.PartitionID) {
	if !p.node.hostsPartition(partition) || len(p.stores) < len(p.node.partitions) {
		return
	}
	if savepoints := p.listSavepoints(partition); len(savepoints) > 1 {
		p.disk.ownSavepointHeights[partition] = savepoints[len(savepoints)-1].Height()
	}
}

// recordRestoreGap notes a restore without chain id. It leaves a single savepoint above every one that the node has written itself.
func (p *process) recordRestoreGap(partition protocol.PartitionID, id protocol.ChainID) {
	savepoints := p.listSavepoints(partition)
	if len(savepoints) == 1 && savepoints[0].Height() > p.disk.ownSavepointHeights[partition] && savepoints[0].FindUnsaved(id) != nil {
		p.disk.restoreGapEnds[id] = savepoints[0].Certificate.Header.ReplayFrom
	}
}

// mayRefuseChain reports whether the store has failed, was corrupted, or was restored without chain id.
// Any other refusal means that the node has lost its own data, which a fetch from peers would hide.
func (p *process) mayRefuseChain(partition protocol.PartitionID, id protocol.ChainID) bool {
	savepoints := p.listSavepoints(partition)
	return p.hadStorageFault || p.node.isCorrupt || slices.ContainsFunc(savepoints[len(savepoints)-1].Unsaved, func(unsaved storage.UnsavedChain) bool {
		return unsaved.Chain == id && (unsaved.Stored == nil || unsaved.ReplayFrom == 0 || unsaved.ReplayFrom < p.disk.restoreGapEnds[id])
	})
}

func (p *process) ObserveFailure(partition protocol.PartitionID, cause error) {
	p.simulation.counters["partition stopped"]++
	if !p.hadStorageFault && p.node.adversary == nil {
		p.simulation.checker.reportViolation("%s stopped partition %d without a storage fault: %w", p.node.Name, partition, cause)
	}
}
