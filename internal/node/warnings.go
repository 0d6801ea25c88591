package node

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/storage"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// warningKind is a problem of the node as a whole.
type warningKind int

const (
	warningStorage warningKind = iota
	warningResources
	warningDuplicateKey
	warningOutdatedPeers
	warningClockStep
	warningCertifiedTime
	warningNodesFile
	warningCredentials
	warningTLS
	warningHistoryIndex
	warningHistoryStore
	warningTrace
	warningUnhostedData
	warningSetAside
	warningOpenFiles
	warningProgressRecord
	warningScrub
	warningKeyBudget
	warningKindCount
)

var warningNames = [warningKindCount]string{
	health.WarningStorage, health.WarningResources, health.WarningDuplicateKey, health.WarningOutdatedPeers, "clock_step", health.WarningCertifiedTime, "nodes_file",
	"credentials_file", "tls", "history_index", "history_store", "trace", "unhosted_data", "set_aside", "open_files", "progress_record", "scrub",
	"key_budget",
}

// warningSet holds the current cause of each kind of warning. It is safe for concurrent use.
type warningSet struct {
	logger *slog.Logger
	causes [warningKindCount]atomic.Pointer[error]
}

// setWarning sets a warning, or clears it if cause is nil, and logs each transition.
func (s *warningSet) setWarning(kind warningKind, cause error) {
	if cause == nil {
		if s.causes[kind].Swap(nil) != nil {
			s.logger.Info("warning cleared", "kind", warningNames[kind])
		}
	} else if s.causes[kind].Swap(&cause) == nil {
		s.logger.Error("warning raised", "kind", warningNames[kind], "error", cause)
	}
}

func (s *warningSet) getWarning(kind warningKind) error {
	if cause := s.causes[kind].Load(); cause != nil {
		return *cause
	}
	return nil
}

func (s *warningSet) describeWarnings(status *cairnv1.NodeStatus) {
	status.WarningsByKind = map[string]string{}
	for kind := range warningKindCount {
		if cause := s.getWarning(kind); cause != nil {
			status.Warnings, status.WarningsByKind[warningNames[kind]] = append(status.Warnings, cause.Error()), cause.Error()
		}
	}
}

func (n *node) updateWarnings() {
	n.warnings.setWarning(warningOpenFiles, health.CheckOpenFileLimit(GetOpenFileLimit()))
	// Taking the status records its changes, so that a stall is timed from its start.
	n.apiServer.Load().GetNodeStatus()
	if usage, err := storage.MeasureUsage(vfs.Default, n.config.DataDirectory); err == nil {
		n.diskUsage.Store(&usage)
	}
	if n.traceWriter != nil {
		n.warnings.setWarning(warningTrace, n.traceWriter.Flush())
	}
	set := n.replicas.Load()
	if set == nil {
		return
	}
	// A corruption that arose since the maintenance checked for one is repaired in the next interval.
	if err := set.directory.Store.Err(); err != nil && n.findRepairableCorruption() == nil {
		n.warnings.setWarning(warningStorage, fmt.Errorf("every chain is stopped until restart: %w", err))
	}
	if err := set.directory.AllocateReserve(); err != nil {
		n.logger.Debug("cannot extend the disk reserve", "error", err)
	}
	n.warnings.setWarning(warningResources, checkResources(set.directory, &n.tuning.Runtime))
	var budgetErr error
	for index, hosted := range n.listPartitions() {
		budgetErr = errors.Join(budgetErr, health.CheckKeyBudget(n.partitionIDs[index], hosted.replica.Status().Ledger.KeyBudgetShare))
	}
	n.warnings.setWarning(warningKeyBudget, budgetErr)
	peers := set.transport.Status()
	n.warnings.setWarning(warningDuplicateKey, newPeerError("duplicate key: two live processes use the key of", peers.DuplicateKeys))
	n.warnings.setWarning(warningOutdatedPeers, newPeerError(
		"version mix: this node cannot exchange messages with an earlier release; upgrade and restart", peers.OutdatedPeers))
}

// newPeerError returns message followed by names, or nil if there are none.
func newPeerError(message string, names []string) error {
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("%s %s", message, strings.Join(names, ", "))
}

// checkResources returns an error while the node must not admit operations.
func checkResources(directory *storage.Directory, limits *RuntimeOptions) error {
	// A disk that cannot be measured is left to the write path, which stops on a failure.
	systems, _ := directory.ListFileSystems()
	for _, system := range systems {
		if required := min(limits.MinFreeDiskBytes, system.TotalBytes/minFreeDiskDivisor); system.AvailBytes < required {
			return fmt.Errorf("admitting no operations: the disk has %s free, expected at least %s, in directory %s",
				humanize.IBytes(system.AvailBytes), humanize.IBytes(required), filepath.Base(system.Path))
		}
	}
	if liveBytes := readGCSample().liveBytes + directory.Store.PageCache.MeasureBytes(); liveBytes > limits.MaxLiveHeapBytes {
		return fmt.Errorf("admitting no operations: the live heap with the page cache is %s, expected at most %s",
			humanize.IBytes(liveBytes), humanize.IBytes(limits.MaxLiveHeapBytes))
	}
	return nil
}
