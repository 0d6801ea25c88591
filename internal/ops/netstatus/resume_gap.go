package netstatus

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// findCutAcrossGaps is protocol.FindCut for partitions whose tails can have a gap, because an archive has lost batches that
// the validators have pruned. The streams of the first savepoint after the gap then show what those batches have used.
func (s *ResumeSurvey) findCutAcrossGaps(sources []protocol.CutSource) (*protocol.Cut, error) {
	cut, err := protocol.FindCut(s.network.Network(), sources)
	gap, hasGap := errors.AsType[*protocol.CutReadError](err)
	if !hasGap || sources[gap.Partition].MinHeight > 0 {
		return cut, err
	}
	source := &sources[gap.Partition]
	var base *partition.SavedStreams
	for _, saved := range s.listSavedStreams(gap.Partition, source) {
		if saved.Header.Height > gap.Height && (base == nil || saved.Header.Height < base.Header.Height) {
			base = saved
		}
	}
	if base == nil {
		return nil, gap
	}
	source.MinHeight = base.Header.Height
	if cut, err = s.findCutAcrossGaps(sources); err != nil {
		return nil, err
	}
	for id := range cut.Headers {
		if end := &cut.Headers[id]; end.Partition != gap.Partition && sources[id].MayHaveLostBatches() {
			if err := checkUsesRetained(s.network.Network(), base, end, &sources[id], s.listSavedStreams(end.Partition, &sources[id])); err != nil {
				return nil, fmt.Errorf("%w, and %w", gap, err)
			}
		}
	}
	return cut, nil
}

// listSavedStreams returns the savepoints of partition id that match the batches of source.
func (s *ResumeSurvey) listSavedStreams(id protocol.PartitionID, source *protocol.CutSource) (listed []*partition.SavedStreams) {
	isListed := map[uint64]bool{}
	for _, log := range s.logs[id] {
		for height, record := range log.description.GetSavepointRecords() {
			if isListed[height] || protocol.BatchHeight(height) > source.LastHeight {
				continue
			}
			if batch, err := source.ReadBatch(protocol.BatchHeight(height)); err == nil {
				if saved, err := partition.VerifySavedStreams(s.network.Network(), &batch.Certificate.Header, record); err == nil {
					listed, isListed[height] = append(listed, saved), true
				}
			}
		}
	}
	return listed
}

// checkUsesRetained returns an error unless the batches of source up to end have every message and ack that base has used of them.
// savepoints are those of source.
func checkUsesRetained(
	network *protocol.Network, base *partition.SavedStreams, end *protocol.Header, source *protocol.CutSource, savepoints []*partition.SavedStreams,
) error {
	var start *partition.SavedStreams
	for _, saved := range savepoints {
		if saved.Header.Height <= end.Height && (start == nil || saved.Header.Height > start.Header.Height) {
			start = saved
		}
	}
	if start == nil || base.Header.NextEpoch() != end.NextEpoch() {
		return fmt.Errorf("partition %d has no savepoint up to batch %d, or ends in another epoch", end.Partition, end.Height)
	}
	user, used := base.Header.Partition, &base.States[end.Partition]
	sent, consumedLength := start.SentFrontiers[user], start.States[user].Consumed.Length
	for height := start.Header.Height + 1; height <= end.Height; height++ {
		certified, err := source.ReadBatch(height)
		if err != nil {
			return err
		}
		batch := v4.FindOriginal(certified.Body)
		for _, incoming := range batch.Incoming {
			if incoming.Partition == user {
				consumedLength = incoming.End()
			}
		}
		for _, messages := range batch.IterateOutgoing(&network.Parameters) {
			for index := range messages {
				if sent.Length() < used.Consumed.Length && network.PartitionOf(messages[index].Recipient) == user {
					sent.AppendLeaf(sha256.Sum256(messages[index].AppendLeafPreimage(nil)))
				}
			}
		}
	}
	hasMessages := sent.ComputeRoot() == used.Consumed.Root
	if sent.Length() > used.Consumed.Length {
		// Only a partition that has continued after a rollback can have sent other messages, and it accepts no ack of those.
		hasMessages = !source.MayHaveContinued || start.States[user].Acked.Length >= used.Consumed.Length
	}
	if !hasMessages || used.Acked.Length > consumedLength || base.Peers[end.Partition].Height > end.Height {
		return fmt.Errorf("the batches up to %d have used one of partition %d after %d", base.Header.Height, end.Partition, end.Height)
	}
	return nil
}
