package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// stallTimeout is the time without progress after which a start needs an operator.
	stallTimeout = 10 * time.Second
	// maxInactivity exceeds the default leader term, so that one faulty leader cannot make a member unready by omitting its votes.
	maxInactivity = 11 * time.Second
	// minEstimateTime is the time after which a restore's average rate is no longer dominated by its start.
	minEstimateTime = 3 * time.Second
	// MinOpenFiles is the open-files limit below which a node refuses clients that it could serve.
	MinOpenFiles = 8192
)

// The kinds of NodeStatus.WarningsByKind that this package tells apart.
const (
	WarningStorage       = "storage"
	WarningResources     = "resources"
	WarningDuplicateKey  = "duplicate_key"
	WarningOutdatedPeers = "outdated_peers"
	WarningCertifiedTime = "certified_time"
	WarningUnhostedData  = "unhosted_data"
)

// CheckOpenFileLimit returns an error if limit is below MinOpenFiles.
func CheckOpenFileLimit(limit int64) error {
	if limit < MinOpenFiles {
		return fmt.Errorf("the open-files limit is %d, expected at least %d: raise it (LimitNOFILE= or ulimit -n) and restart", limit, MinOpenFiles)
	}
	return nil
}

// IsReady reports whether a node with these problems serves every chain and, if it is a member, votes.
func (p *Problems) IsReady() bool {
	return !p.HasKind(StorageFailed, DiskFull, PartitionStopped, ChainsStopped, ChainsRefused, NodeBehind, JoinStalled, Joining, Draining)
}

// ListReasons returns why a node with these problems is not ready, or nil. The result is public,
// so it names one chain of each kind, and only the warnings that can keep a node from its peers.
func (p *Problems) ListReasons() (reasons []string) {
	if p.IsReady() {
		return nil
	}
	for _, problem := range *p {
		for index, cause := range problem.Causes {
			switch problem.Kind {
			case ChainsStopped, ChainsRefused:
				if index == 0 {
					reasons = append(reasons, cause)
				}
			case NodeWarning:
				if strings.HasPrefix(cause, WarningOutdatedPeers) {
					reasons = append(reasons, cause)
				}
			case AdmissionThrottled, HistoryMissing, Equivocation:
			default:
				reasons = append(reasons, cause)
			}
		}
	}
	return reasons
}

// AddNode adds the problems that status shows, under subject. findName converts a peer's key to its name.
func (p *Problems) AddNode(subject string, status *cairnv1.NodeStatus, findName func(key string) string) {
	for _, name := range slices.Sorted(maps.Keys(status.WarningsByKind)) {
		switch message := status.WarningsByKind[name]; name {
		case WarningStorage:
			p.addStorageFailure(subject, status, message)
		case WarningResources:
			p.AddCause(AdmissionThrottled, subject, "%s", message)
		case WarningDuplicateKey:
			p.AddCause(DuplicateKey, subject, "%s", message)
		default:
			p.AddCause(NodeWarning, subject, "%s: %s", name, message)
		}
	}
	if status.Draining {
		p.AddCause(Draining, subject, "the node leads no partition and refuses clients until it restarts")
	}
	for _, partition := range status.Partitions {
		addCause := func(kind Kind, format string, arguments ...any) {
			p.AddCause(kind, subject, "partition %d: %s", partition.Partition, fmt.Sprintf(format, arguments...))
		}
		reason := strings.Join(partition.Reasons, "; ")
		switch {
		case partition.Failure != "" && status.StorageFailed:
			p.addStorageFailure(subject, status, fmt.Sprintf("partition %d: %s", partition.Partition, cmp.Or(reason, partition.Failure)))
		case partition.Failure != "":
			addCause(PartitionStopped, "%s", cmp.Or(reason, partition.Failure))
		case partition.Phase == "stale":
			addCause(NodeBehind, "%s", reason)
		case partition.Consensus.GetInactiveMs() > maxInactivity.Milliseconds():
			addCause(NodeBehind, "no batch has recorded this member's votes for %v: check its clock and its links to the other validators",
				formatMilliseconds(partition.Consensus.InactiveMs))
		case !partition.Ready && IsStalled(partition):
			addCause(JoinStalled, "no progress for %v: %s", formatMilliseconds(partition.StalledMs), describeJoin(status, partition, findName))
		case partition.LaggingMs > maxLaggingTime.Milliseconds():
			addCause(NodeBehind, "it has not caught up for %v; %s", formatMilliseconds(partition.LaggingMs), explainLag(status.Cpu, partition))
		case !partition.Ready:
			p.AddCause(Joining, subject, "partition %d is %s: %s", partition.Partition, partition.Phase, describeJoin(status, partition, findName))
		}
		addLedgerCauses(partition, addCause)
	}
}

// IsStalled reports whether a partition that is not ready has stopped advancing.
func IsStalled(partition *cairnv1.PartitionStatus) bool {
	return partition.StalledMs >= stallTimeout.Milliseconds()
}

func (p *Problems) addStorageFailure(subject string, status *cairnv1.NodeStatus, message string) {
	if !status.DiskFull {
		p.AddCause(StorageFailed, subject, "%s", message)
		return
	}
	if status.DiskSizeBytes > 0 {
		message += fmt.Sprintf(" (%s of %s free now)", humanize.IBytes(status.DiskFreeBytes), humanize.IBytes(status.DiskSizeBytes))
	}
	p.AddCause(DiskFull, subject, "%s", message)
}

func addLedgerCauses(partition *cairnv1.PartitionStatus, addCause func(Kind, string, ...any)) {
	unavailable, hasStoppedChain := partition.Ledger.GetUnavailableChains(), false
	kind := Joining
	for _, entry := range unavailable {
		kind = cmp.Or(map[string]Kind{"stopped": ChainsStopped, "refused": ChainsRefused}[entry.State], Joining)
		hasStoppedChain = hasStoppedChain || kind == ChainsStopped
		addCause(kind, "chain %d is %s: %s", entry.Chain, entry.State, entry.Cause)
	}
	if count := partition.Ledger.GetUnavailableChainCount(); count > uint64(len(unavailable)) {
		addCause(kind, "%d more chains are unavailable", count-uint64(len(unavailable)))
	}
	if hasStoppedChain {
		addCause(ChainsStopped, "the log holds batches %d to %d, and keeps those that change a stopped chain until the node restarts or, unless it prunes without an archive, a quorum has run that chain for 2 minutes",
			partition.Log.GetFirstBatchHeight(), partition.Log.GetLastBatchHeight())
	}
	if count := partition.Ledger.GetStreamGapMessages(); count > 0 {
		addCause(Joining, "the node must still fetch %d unacknowledged messages: %s", count, partition.Ledger.GetFirstStreamGap())
	}
	if missing := partition.Log.GetMissingRanges(); len(missing) > 0 {
		addCause(HistoryMissing, "the node cannot read batches %d to %d (%d ranges in all)", missing[0].FirstBatchHeight, missing[0].LastBatchHeight, len(missing))
	}
	if partition.HasRecentEquivocation {
		addCause(Equivocation, "the node has received %d conflicting proposals or votes", partition.Consensus.GetEquivocations())
	}
}

func describeJoin(status *cairnv1.NodeStatus, partition *cairnv1.PartitionStatus, findName func(string) string) string {
	description := strings.Join(partition.Reasons, "; ")
	// The node's own key stands for another node of its validator, which the reasons name.
	waitingFor := slices.DeleteFunc(slices.Clone(partition.Consensus.GetWaitingFor()), func(key string) bool { return key == status.GetNode().GetKey() })
	if len(waitingFor) > 0 {
		for index, key := range waitingFor {
			waitingFor[index] = findName(key)
		}
		description += "; the node has no answer from " + strings.Join(waitingFor, ", ")
	}
	if partition.Restore.GetDoneBytes() < partition.Restore.GetTotalBytes() {
		var progress RestoreProgress
		progress.AddNode(status)
		description += "; " + progress.String()
	}
	return description
}

func formatMilliseconds(milliseconds int64) time.Duration {
	return (time.Duration(milliseconds) * time.Millisecond).Round(time.Second)
}

// RestoreProgress adds up the downloads of one or more nodes.
type RestoreProgress struct {
	DoneBytes  uint64 `json:"done_bytes"`
	TotalBytes uint64 `json:"total_bytes"`
	// EtaMs is 0 if it is unknown.
	EtaMs int64 `json:"eta_ms"`
}

// AddNode estimates the remaining time from the node's total rate, because its partitions share one download
// budget. It gives no estimate at the start of a restore, when that would be far too long, or during a stall.
func (r *RestoreProgress) AddNode(node *cairnv1.NodeStatus) {
	var remainingBytes, downloadedBytes, elapsedMs float64
	isAdvancing := false
	for _, status := range node.GetPartitions() {
		if restore := status.Restore; restore != nil {
			r.DoneBytes, r.TotalBytes = r.DoneBytes+restore.DoneBytes, r.TotalBytes+restore.TotalBytes
			remainingBytes += float64(restore.TotalBytes) - float64(restore.DoneBytes)
			downloadedBytes += float64(restore.DownloadedBytes)
			elapsedMs = max(elapsedMs, float64(node.TimeMs-restore.StartTimeMs))
			isAdvancing = isAdvancing || restore.DoneBytes < restore.TotalBytes && !IsStalled(status)
		}
	}
	if isAdvancing && downloadedBytes > 0 && (elapsedMs >= float64(minEstimateTime.Milliseconds()) || downloadedBytes >= remainingBytes) {
		r.EtaMs = max(r.EtaMs, int64(remainingBytes/downloadedBytes*elapsedMs))
	}
}

func (r *RestoreProgress) String() string {
	text := fmt.Sprintf("%d%% of %s restored", 100*r.DoneBytes/max(r.TotalBytes, 1), humanize.Bytes(r.TotalBytes))
	if r.EtaMs > 0 {
		text += fmt.Sprintf(", %v left", max(time.Second, formatMilliseconds(r.EtaMs)))
	}
	return text
}
