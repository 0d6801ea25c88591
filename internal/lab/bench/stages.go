package bench

import (
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Stages is the timeline of one partition's startup. Each time runs from the
// process start until a status first showed the end of that stage.
type Stages struct {
	Partition uint32 `json:"partition"`
	// FenceSeconds ends when enough peers have answered to set the signing fence.
	FenceSeconds float64 `json:"fence_seconds"`
	// PivotSeconds ends when the node has chosen the savepoint to download. It is 0 without a download.
	PivotSeconds float64 `json:"pivot_seconds"`
	// DownloadSeconds ends when the pivot is durable. It is 0 without a download.
	DownloadSeconds float64 `json:"download_seconds"`
	// OpenSeconds ends when the ledger is open and its outboxes are rebuilt.
	OpenSeconds float64 `json:"open_seconds"`
	// ReplaySeconds ends when the ledger has caught up with the certified batches.
	ReplaySeconds float64 `json:"replay_seconds"`
	// ReadySeconds ends when the partition serves reads and may vote.
	ReadySeconds float64 `json:"ready_seconds"`
	// ReplayedBatches counts the batches from OpenSeconds to ReplaySeconds.
	ReplayedBatches uint64 `json:"replayed_batches"`

	openHeight uint64
}

// recordStatus notes the stages that have ended in a status received at seconds.
func (s *Stages) recordStatus(status *cairnv1.PartitionStatus, seconds float64) {
	phase := replica.Phase(status.Phase)
	if phase == replica.PhaseRestoring && s.OpenSeconds > 0 {
		*s = Stages{FenceSeconds: s.FenceSeconds} // The node gave up its local savepoint.
	}
	recordEnd := func(end *float64, hasEnded bool) bool {
		isNew := hasEnded && *end == 0
		if isNew {
			*end = seconds
		}
		return isNew
	}
	s.Partition = status.Partition
	hasReplayed := phase == replica.PhaseFenced || phase == replica.PhaseReady
	recordEnd(&s.FenceSeconds, status.GetConsensus().GetFence() != string(consensus.FenceQuerying))
	recordEnd(&s.PivotSeconds, status.Restore.GetPivotBatchHeight() > 0 || status.Restore.GetTotalBytes() > 0)
	recordEnd(&s.DownloadSeconds, status.Restore != nil && !status.Restore.Active)
	if recordEnd(&s.OpenSeconds, hasReplayed || phase == replica.PhaseReplaying) {
		s.openHeight = status.BatchHeight
	}
	if recordEnd(&s.ReplaySeconds, hasReplayed) {
		s.ReplayedBatches = status.BatchHeight - s.openHeight
	}
	recordEnd(&s.ReadySeconds, phase == replica.PhaseReady)
}
