// Package node assembles one process of a validator or an archive from its
// configuration: storage, the peer transport, one replica per hosted partition,
// the client API and the admin listener. It owns their lifecycle and their
// metrics. It may import every package but the tools and cli.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/node/api"
	"github.com/corvane-pay/cairn/internal/node/clock"
	"github.com/corvane-pay/cairn/internal/node/resources"
	"github.com/corvane-pay/cairn/internal/node/sysmon"
	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/maintenance"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/ops/trace"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/history"
	"github.com/corvane-pay/cairn/internal/version"
)

const (
	maintenanceInterval = 250 * time.Millisecond
	// shutdownTimeout bounds a clean shutdown. Exiting without one loses nothing that was confirmed.
	shutdownTimeout = 5 * time.Second
	// loopTimeout is how long an admin request waits for a partition's event loop.
	loopTimeout = 10 * time.Second
)

type node struct {
	config       config.Node
	tuning       Tuning
	logger       *slog.Logger
	clock        *clock.Clock
	witnesses    clockWitnesses
	privateKey   netdir.PrivateKey
	signer       protocol.Signer
	genesis      *protocol.Genesis
	verifier     *protocol.Verifier
	partitionIDs []protocol.PartitionID
	// faults and traceWriter are nil unless the configuration enables them.
	faults      *fault.Injector
	faultMutex  sync.Mutex
	traceWriter *trace.Writer

	// guard protects the listeners, and credentials identify the node to other nodes' APIs.
	guard       *access.Guard
	credentials apitls.Credentials
	apiServer   atomic.Pointer[api.Server]

	addresses    addressBook
	warnings     warningSet
	changes      changeTracker
	diskUsage    atomic.Pointer[vfs.DiskUsage]
	reservations *maintenance.Book
	submitted    *submittedStatements
	// savedStatementCount is the number of the verifier's resume statements that are durable.
	savedStatementCount int
	hasDiscardedBatch   atomic.Bool
	// forkHeights passes the result of findForks to the next start of the services.
	forkHeights map[protocol.PartitionID]protocol.BatchHeight
	// launchCalls runs the calls on launchDirectory that precede the start of the replicas.
	launchCalls callSlot
	// directoryTime is when data_directory was created.
	directoryTime protocol.Timestamp
	// initialWriteTimeout replaces progressTimeout for the first write of a progress file, unless it is 0.
	initialWriteTimeout time.Duration
	// hasWithdrawn is the latest value of reservations.IsDraining that the replicas were told.
	hasWithdrawn bool
	// replicas is nil while the data directory is being opened, and if that failed.
	replicas atomic.Pointer[replicaSet]
	// historyIndexes is nil unless the node is an archive and has opened them.
	historyIndexes map[protocol.PartitionID]*history.Index
	// history is nil unless the node is an archive with a history store.
	history *historyService
	// repairCount is the number of times that this process has restarted its services.
	repairCount  int
	storeScrub   storeScrubCounters
	sampler      *resources.Sampler
	cpuMeter     cpuMeter
	gcForecaster gcForecaster

	// started is closed when the attempt to start the services has ended.
	started chan struct{}

	tasks *errgroup.Group
	// closers run in reverse order at shutdown.
	closers []func() error
}

// Run runs a node until ctx ends. It returns an error at once if the
// configuration is unusable. After a failed write it keeps running, without
// voting or answering for the affected chains, to report the cause. After a
// checksum error in its store it restarts its services, which rebuilds the store.
func Run(ctx context.Context, configuration config.Node, logger *slog.Logger) error {
	container := resources.OpenContainer()
	var err error
	if configuration.MemoryLimit, err = fitMemoryLimit(configuration.MemoryLimit, container.ReadMemoryLimit()); err != nil {
		return err
	}
	sampler := resources.NewSampler(container)
	var storageFailure error
	// The clock outlasts a repair, which must not make the node accept a step of the wall clock.
	var processClock *clock.Clock
	witnesses := clockWitnesses{}
	submitted := &submittedStatements{startTime: protocol.NewTimestamp(time.Now()), lostDisk: map[protocol.PublicKey]*protocol.LostDiskStatement{}}
	forkHeights := map[protocol.PartitionID]protocol.BatchHeight{}
	for repairCount := 0; ; {
		n := &node{config: configuration, logger: logger, warnings: warningSet{logger: logger}, started: make(chan struct{}), repairCount: repairCount}
		if err := n.loadFiles(); err != nil {
			return err
		}
		if processClock == nil {
			n.tuning.Runtime.configureGoRuntime()
			processClock = clock.New(n.faults.Settings().WallClockOffset)
		}
		n.clock, n.witnesses, n.submitted, n.forkHeights = processClock, witnesses, submitted, forkHeights
		n.sampler = sampler
		sampler.TakeSample(processClock.Now())
		n.warnings.setWarning(warningStorage, storageFailure)
		if err := n.runServices(ctx); errors.Is(err, errRepairNeeded) {
			repairCount++
		} else if !errors.Is(err, errRollbackNeeded) && !errors.Is(err, errClockSetBack) {
			return err
		}
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The caller requested a shutdown. The next start repairs the store.
		}
		if n.replicas.Load().directory.HasFailedWrite() {
			storageFailure = errWriteFailedDuringRepair
		}
	}
}

func (n *node) runServices(parent context.Context) error {
	ctx, cancel := context.WithCancel(parent)
	n.tasks, ctx = errgroup.WithContext(ctx)
	defer cancel()
	result := make(chan error, 1)
	// A hung disk can block the start as well as the stop, so shutdownTimeout covers both.
	go func() {
		err := n.startServices(ctx)
		close(n.started)
		if err == nil {
			<-ctx.Done()
			n.logger.Info("shutting down")
		}
		cancel()
		result <- errors.Join(err, n.stopServices())
	}()
	<-ctx.Done()
	return waitForStop(parent, context.Cause(ctx), result)
}

// waitForStop returns the result of services that are stopping for cause. A restart of the services
// does not end the process, so it has no timeout until parent ends.
func waitForStop(parent context.Context, cause error, result <-chan error) error {
	if errors.Is(cause, errRepairNeeded) || errors.Is(cause, errRollbackNeeded) || errors.Is(cause, errClockSetBack) {
		select {
		case err := <-result:
			return err
		case <-parent.Done():
		}
	}
	select {
	case err := <-result:
		return err
	case <-time.After(shutdownTimeout):
		return fmt.Errorf("shutdown did not finish within %s; the next start recovers from the batch log", shutdownTimeout)
	}
}

func (n *node) loadFiles() (err error) {
	if n.privateKey, err = netdir.ReadKeyFile(n.config.KeyFile); err != nil {
		return fmt.Errorf("read key_file: %w", err)
	}
	n.signer = n.privateKey.NewSigner()
	if n.genesis, n.verifier, err = netdir.LoadTrustRoot(n.config.GenesisFile, n.config.TrustedEpochFile); err != nil {
		return err
	}
	if n.partitionIDs, err = netdir.ResolvePartitions(n.config.Partitions, n.genesis.PartitionCount); err != nil {
		return err
	}
	if n.tuning, err = ResolveTuning(n.config, len(n.partitionIDs)); err != nil {
		return err
	}
	return errors.Join(n.loadFaults(), n.ReloadNodes())
}

func (n *node) startServices(ctx context.Context) error {
	n.logger.Info("starting", "version", version.Get(), "name", n.findOwnEntry().Name, "key", n.signer.PublicKey(),
		"network", n.verifier.Network().ID, "partitions", n.partitionIDs, "cores", maxCores, "memory_limit", n.config.MemoryLimit,
		"peer", n.config.Peer.Listen, "api", n.config.API.Listen, "admin", n.config.Admin.Listen)
	if err := n.loadAccess(); err != nil {
		return err
	}
	n.openReservations()
	if err := n.startAdmin(); err != nil {
		return err
	}
	if err := n.checkAssignment(ctx); err != nil {
		return err
	}
	if err := n.openTrace(); err != nil {
		return err
	}
	if err := n.openHistoryStores(ctx); err != nil {
		return err
	}
	if n.warnings.getWarning(warningStorage) == nil {
		if err := n.startPartitions(); err != nil {
			return err
		}
	}
	if err := n.startAPI(); err != nil {
		return err
	}
	n.startHistoryTasks()
	n.repeatSubmissions()
	n.startResubmission(ctx)
	n.tasks.Go(func() error { return n.runMaintenance(ctx) })
	n.tasks.Go(func() error { return n.populateHeap(ctx) })
	n.tasks.Go(func() error { return n.watchAccessFiles(ctx) })
	n.tasks.Go(func() error { return n.watchWarnings(ctx) })
	n.tasks.Go(func() error { return n.scrubStore(ctx) })
	n.tasks.Go(func() error { return n.watchSetAside(ctx) })
	n.tasks.Go(func() error { return n.watchClock(ctx) })
	n.tasks.Go(func() error { return n.syncProgressFiles(ctx) })
	return nil
}

// startPartitions raises warningStorage if the disk fails, and returns any other error.
func (n *node) startPartitions() error {
	serviceCount := len(n.closers)
	replicas, err := n.openReplicas()
	// A store that was found corrupt is discarded when it is next opened. No replica has
	// started yet, so that needs no second restart.
	if errors.Is(err, storage.ErrCorrupt) {
		n.logger.Error("reopening data_directory", "error", errors.Join(err, n.closeServices(serviceCount)))
		replicas, err = n.openReplicas()
	}
	switch {
	case errors.Is(err, storage.ErrIncompatible):
		return err
	case err != nil:
		n.warnings.setWarning(warningStorage, fmt.Errorf("every chain is stopped until restart: open data_directory: %w", err))
		return nil
	}
	return n.startReplicas(replicas)
}

func (n *node) stopServices() error {
	if err := n.closeServices(0); err != nil {
		n.logger.Warn("shutdown was not clean; the next start recovers from the batch log", "error", err)
	}
	return n.tasks.Wait()
}

// closeServices closes all but the first keptCount services, in reverse order.
func (n *node) closeServices(keptCount int) (err error) {
	for _, closeService := range slices.Backward(n.closers[keptCount:]) {
		err = errors.Join(err, closeService())
	}
	n.closers = n.closers[:keptCount]
	return err
}

func (n *node) addCloser(closeService func() error) { n.closers = append(n.closers, closeService) }

func (n *node) addStopper(stopService func()) {
	n.addCloser(func() error {
		stopService()
		return nil
	})
}

func (n *node) runMaintenance(ctx context.Context) error {
	var heap heapGrowth
	throttle := sysmon.Throttle{ProcessorCount: n.tuning.Runtime.Threads, WriterCount: len(n.partitionIDs)}
	defer throttle.Release()
	for async.Sleep(ctx, maintenanceInterval) == nil {
		if err := n.applyResumeStatements(); err != nil {
			return err
		}
		if n.findForks() {
			return errRollbackNeeded
		}
		if cause := n.findRepairableCorruption(); cause != nil {
			n.logger.Error("restarting to rebuild a corrupt store", "error", cause, "repair", n.repairCount+1, "max_repairs", maxRepairs)
			return errRepairNeeded
		}
		if set := n.replicas.Load(); set != nil {
			n.tuning.Runtime.setGoMemoryLimit(set.directory.Store.PageCache.MeasureBytes())
			heap.updateGCPercent(set.Host, n.tuning.Runtime.GCPercent)
		}
		n.cpuMeter.recordSample(n.sampler.TakeSample(n.clock.Now()), maxCores)
		n.gcForecaster.recordSample(readGCSample())
		n.updateLeadership()
		throttle.Update()
	}
	return nil
}

// watchAccessFiles has its own goroutine, so that a hung data directory delays no revocation.
func (n *node) watchAccessFiles(ctx context.Context) error {
	for async.Sleep(ctx, maintenanceInterval) == nil {
		if err := n.reloadNodesIfChanged(); err != nil {
			return err
		}
		n.refreshAccess()
	}
	return nil
}

// watchWarnings has its own goroutine, because it probes the disk.
func (n *node) watchWarnings(ctx context.Context) error {
	for async.Sleep(ctx, maintenanceInterval) == nil {
		n.updateWarnings()
	}
	return nil
}
