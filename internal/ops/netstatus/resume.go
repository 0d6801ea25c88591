package netstatus

import (
	"errors"
	"fmt"
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// ErrUnappliedBatch reports that the height of a partition's last batch is known, but not yet its timestamp.
var ErrUnappliedBatch = errors.New("no node has applied it yet")

// ListResumeBatches returns the last known batch of each partition in which no member is intact,
// or a member waits for a resume statement. It fails if there is no such partition, or if one of those batches is in doubt.
// With ErrUnappliedBatch it still returns every height.
func (s *Survey) ListResumeBatches() ([]protocol.KnownBatch, error) {
	var batches []protocol.KnownBatch
	var unappliedErr error
	for partition := range s.PartitionCount {
		if s.hasIntactMember(partition) && !s.awaitsResumeStatement(partition) {
			continue
		}
		batch, err := s.findLastBatch(partition)
		if err != nil {
			err = fmt.Errorf(`the last batch of partition %d is not known: %w; see "cairn status"`, partition, err)
			if !errors.Is(err, ErrUnappliedBatch) {
				return nil, err
			}
			unappliedErr = err
		}
		batches = append(batches, batch)
	}
	if len(batches) == 0 {
		return nil, errors.New("every partition has an intact member, and no node waits for a resume statement")
	}
	return batches, unappliedErr
}

// IsFromHistoryStore reports whether batch, the last of its partition, may be known only from a history store.
// An archive that followed the committee to the end is intact, and has a batch that no sealed segment holds.
func (s *Survey) IsFromHistoryStore(batch protocol.KnownBatch) bool {
	hasStore, hasIntactHolder := false, false
	for _, status := range s.iterateReplicas(int(batch.Partition)) {
		if status.Log.GetStoredBatchHeight() >= uint64(batch.Height) {
			return true
		}
		hasStore = hasStore || status.Log != nil && status.Log.StoredBatchHeight != nil
		hasIntactHolder = hasIntactHolder || status.Consensus.GetIntact() && status.Log.GetLastBatchHeight() >= uint64(batch.Height)
	}
	return hasStore && !hasIntactHolder
}

func (s *Survey) hasIntactMember(partition int) bool {
	for report, status := range s.iterateReplicas(partition) {
		if _, isMember := s.Committee.FindMember(report.Node.Key); isMember && status.Consensus.GetIntact() {
			return true
		}
	}
	return false
}

// awaitsResumeStatement reports whether a member cannot rule out a later batch. Its failure then names the command.
func (s *Survey) awaitsResumeStatement(partition int) bool {
	for report, status := range s.iterateReplicas(partition) {
		if _, isMember := s.Committee.FindMember(report.Node.Key); isMember && strings.Contains(status.Failure, `"cairn resume"`) {
			return true
		}
	}
	return false
}

// findLastBatch returns the batch of the highest certificate that any node knows. Some
// node must have applied it, and some node must have every fence answer.
func (s *Survey) findLastBatch(partition int) (protocol.KnownBatch, error) {
	applied := protocol.KnownBatch{Partition: protocol.PartitionID(partition)}
	certifiedHeight, hasEveryAnswer := uint64(0), false
	for _, status := range s.iterateReplicas(partition) {
		certifiedHeight = max(certifiedHeight, status.Consensus.GetCertifiedHeight())
		hasEveryAnswer = hasEveryAnswer || status.Failure != "" && len(status.Consensus.GetWaitingFor()) == 0
		if status.BatchHeight > uint64(applied.Height) && status.BatchTimestampMs != 0 {
			applied.Height, applied.Timestamp = protocol.BatchHeight(status.BatchHeight), protocol.Timestamp(status.BatchTimestampMs)
		}
	}
	switch {
	case !hasEveryAnswer:
		return applied, errors.New("a member or an archive has not answered")
	case certifiedHeight == 0:
		return applied, errors.New("no node has any batch")
	case uint64(applied.Height) < certifiedHeight:
		certified := protocol.KnownBatch{Partition: applied.Partition, Height: protocol.BatchHeight(certifiedHeight)}
		return certified, fmt.Errorf("batch %d is certified, but %w", certifiedHeight, ErrUnappliedBatch)
	}
	return applied, nil
}
