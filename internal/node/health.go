package node

import (
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// equivocationWindow is how long an equivocation is a problem, as in its alert rule.
const equivocationWindow = 10 * time.Minute

// progressMarker changes whenever a partition advances.
type progressMarker struct {
	phase                      replica.Phase
	appliedHeight              protocol.BatchHeight
	downloadedBytes, doneBytes uint64
}

// partitionTimes records when a partition's status last changed.
type partitionTimes struct {
	marker                       progressMarker
	equivocations                uint64
	progressedAt, equivocationAt time.Time
	// wasReady ends with a restore. replayingSince is zero outside a replay that follows readiness.
	wasReady       bool
	replayingSince time.Time
	lateness       latenessMeter
}

// observePhase returns the value of PartitionStatus.LaggingMs.
func (t *partitionTimes) observePhase(phase replica.Phase, now time.Time) time.Duration {
	t.wasReady = phase == replica.PhaseReady || t.wasReady && phase != replica.PhaseRestoring
	if !t.wasReady || phase != replica.PhaseReplaying {
		t.replayingSince = time.Time{}
		return 0
	}
	if t.replayingSince.IsZero() {
		t.replayingSince = now
	}
	return now.Sub(t.replayingSince)
}

// changeTracker holds the partitionTimes of each hosted partition. It is safe for concurrent use.
type changeTracker struct {
	mutex      sync.Mutex
	partitions map[uint32]partitionTimes
}

// observeStatus records the changes in status, and sets its fields that depend on their times.
func (t *changeTracker) observeStatus(status *cairnv1.NodeStatus, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.partitions == nil {
		t.partitions = map[uint32]partitionTimes{}
	}
	var latestJoinProgress time.Time
	for _, partition := range status.Partitions {
		times := t.partitions[partition.Partition]
		marker := progressMarker{
			replica.Phase(partition.Phase), protocol.BatchHeight(partition.BatchHeight), partition.Restore.GetDownloadedBytes(), partition.Restore.GetDoneBytes(),
		}
		if marker != times.marker {
			times.marker, times.progressedAt = marker, now
		}
		if count := partition.Consensus.GetEquivocations(); count > times.equivocations {
			times.equivocations, times.equivocationAt = count, now
		}
		partition.LaggingMs = times.observePhase(marker.phase, now).Milliseconds()
		if partition.Traffic != nil {
			partition.Traffic.LateShare = times.lateness.observeTraffic(partition.Traffic, now)
		}
		t.partitions[partition.Partition] = times
		partition.HasRecentEquivocation = now.Sub(times.equivocationAt) < equivocationWindow
		if !partition.Ready && times.progressedAt.After(latestJoinProgress) {
			latestJoinProgress = times.progressedAt
		}
	}
	// Partitions restore in turn, so one that waits while another advances is not stalled.
	for _, partition := range status.Partitions {
		if !partition.Ready {
			partition.StalledMs = now.Sub(latestJoinProgress).Milliseconds()
		}
	}
}

// describeHost completes the API's status with what concerns the node as a whole.
func (n *node) describeHost(status *cairnv1.NodeStatus) {
	n.warnings.describeWarnings(status)
	n.changes.observeStatus(status, time.Now())
	status.StorageFailed, status.Draining, status.Reservations = n.hasStorageFailure(), n.reservations.IsDraining(), n.reservations.ListReservations()
	status.DiskFull = n.hasFullDisk()
	status.ExpiredReservations = n.reservations.ListExpiredReservations()
	status.Cpu, status.MaxLiveHeapBytes = n.describeCPU(), n.tuning.Runtime.MaxLiveHeapBytes
	if usage := n.diskUsage.Load(); usage != nil {
		status.DiskFreeBytes, status.DiskSizeBytes = usage.AvailBytes, usage.TotalBytes
	}
}

// listProblems returns the node's own problems, the most severe first.
func (n *node) listProblems() health.Problems {
	problems := health.Problems{}
	status := &cairnv1.NodeStatus{}
	if server := n.apiServer.Load(); server != nil && n.hasStarted() {
		status = server.GetNodeStatus()
	} else {
		n.describeHost(status)
		step := "starting the client API"
		if n.replicas.Load() == nil {
			step = "opening data_directory"
		}
		problems.AddCause(health.Joining, "", "%s", step)
	}
	problems.AddNode("", status, n.findPeerName)
	problems.SortByUrgency()
	return problems
}

func (n *node) findPeerName(key string) string {
	for _, entry := range n.addresses.listNodes() {
		if entry.Key.String() == key {
			return entry.Name
		}
	}
	for _, member := range n.verifier.LatestEpoch().Members {
		if member.Key.String() == key {
			return member.Name
		}
	}
	return key
}
