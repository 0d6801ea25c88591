package netstatus

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// errUnprovenGap reports that the available batches do not show that those of a gap have used no lost one.
var errUnprovenGap = errors.New("it may have used a lost batch")

// findCutAcrossGaps is protocol.FindCut for partitions whose tails can have a gap, because an archive has lost batches
// that the validators have pruned. If those may have used a lost batch, their partition must end before them.
func (s *ResumeSurvey) findCutAcrossGaps(sources []protocol.CutSource) (*protocol.Cut, error) {
	cut, err := protocol.FindCut(s.network.Network(), sources)
	gap, hasGap := errors.AsType[*protocol.CutReadError](err)
	if !hasGap || sources[gap.Partition].MinHeight > 0 || !s.isBatchAbsent(gap.Partition, gap.Height) {
		return cut, err
	}
	if cut, err = s.findCutAfterGap(slices.Clone(sources), gap); !errors.Is(err, gap) {
		return cut, err
	}
	heights := make([]protocol.BatchHeight, len(sources))
	for _, log := range s.logs[gap.Partition] {
		if held := log.listHeldRanges().Intersect(protocol.NewBatchRanges(1, gap.Height)); len(held) > 0 && log.canRebuildState(held[len(held)-1].Last) {
			heights[gap.Partition] = max(heights[gap.Partition], held[len(held)-1].Last)
		}
	}
	switch end := heights[gap.Partition]; {
	case end == 0:
		return nil, fmt.Errorf("%w: %s", err, rollbackRemedy)
	case !s.DiscardsGaps:
		return nil, fmt.Errorf("%w: bring back a disk with that batch, or pass --discard-gap, which gives up the batches of partition %d after %d",
			err, gap.Partition, end)
	case sources[gap.Partition].IsRunning:
		return nil, &protocol.RunningPartitionError{Partition: gap.Partition, Heights: heights}
	}
	sources = slices.Clone(sources)
	sources[gap.Partition].LastHeight = heights[gap.Partition]
	return s.findCutAcrossGaps(sources)
}

func (s *ResumeSurvey) isBatchAbsent(id protocol.PartitionID, height protocol.BatchHeight) bool {
	return !slices.ContainsFunc(s.logs[id], func(log *recoveryLog) bool { return log.listHeldRanges().Contains(height) })
}

// findCutAfterGap keeps the batches of gap, if the streams of the first savepoint after it show that they have used no lost one.
// Otherwise its error wraps gap, unless a read has failed that a retry may complete. It modifies sources.
func (s *ResumeSurvey) findCutAfterGap(sources []protocol.CutSource, gap *protocol.CutReadError) (*protocol.Cut, error) {
	source := &sources[gap.Partition]
	savepoints, err := s.listSavedStreams(gap.Partition, source)
	if err != nil {
		return nil, err
	}
	var base *partition.SavedStreams
	for _, saved := range savepoints {
		if saved.Header.Height > gap.Height && (base == nil || saved.Header.Height < base.Header.Height) {
			base = saved
		}
	}
	if base == nil {
		return nil, gap
	}
	source.MinHeight = base.Header.Height
	cut, err := s.findCutAcrossGaps(sources)
	if err != nil {
		return nil, err
	}
	for id := range cut.Headers {
		end := &cut.Headers[id]
		if end.Partition == gap.Partition || !sources[id].MayHaveLostBatches() {
			continue
		}
		if savepoints, err = s.listSavedStreams(end.Partition, &sources[id]); err == nil {
			err = checkUsesRetained(s.network.Network(), base, end, &sources[id], savepoints)
		}
		if unread, isUnread := errors.AsType[*protocol.CutReadError](err); errors.Is(err, errUnprovenGap) || isUnread && s.isBatchAbsent(unread.Partition, unread.Height) {
			return nil, fmt.Errorf("%w, and %w", gap, err)
		} else if err != nil {
			return nil, err
		}
	}
	return cut, nil
}

// listSavedStreams returns the savepoints of partition id that match the batches of source. It omits those whose batch no node holds.
func (s *ResumeSurvey) listSavedStreams(id protocol.PartitionID, source *protocol.CutSource) (listed []*partition.SavedStreams, _ error) {
	isListed := map[protocol.BatchHeight]bool{}
	for _, log := range s.logs[id] {
		for key, record := range log.description.GetSavepointRecords() {
			height := protocol.BatchHeight(key)
			if isListed[height] || height > source.LastHeight || s.isBatchAbsent(id, height) {
				continue
			}
			batch, err := source.ReadBatch(height)
			if err != nil {
				return nil, &protocol.CutReadError{Partition: id, Height: height, Err: err}
			}
			if saved, err := partition.VerifySavedStreams(s.network.Network(), &batch.Certificate.Header, record); err == nil {
				listed, isListed[height] = append(listed, saved), true
			}
		}
	}
	return listed, nil
}

// checkUsesRetained returns an error unless the batches of source up to end have every message and ack that base has used of them.
// savepoints are those of source. The error wraps errUnprovenGap, or is a *protocol.CutReadError.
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
		return fmt.Errorf("%w: partition %d has no savepoint up to batch %d, or ends in another epoch", errUnprovenGap, end.Partition, end.Height)
	}
	user, used := base.Header.Partition, &base.States[end.Partition]
	sent, consumedLength := start.SentFrontiers[user], start.States[user].Consumed.Length
	for height := start.Header.Height + 1; height <= end.Height; height++ {
		certified, err := source.ReadBatch(height)
		if err != nil {
			return &protocol.CutReadError{Partition: end.Partition, Height: height, Err: err}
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
		return fmt.Errorf("%w: the batches up to %d have used one of partition %d after %d", errUnprovenGap, base.Header.Height, end.Partition, end.Height)
	}
	return nil
}
