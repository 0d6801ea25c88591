package netstatus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// ResumeTimeout bounds the search for a cut, which can read minutes of every partition's batches.
	ResumeTimeout = 30 * time.Minute
	// recoveryLogTimeout bounds one call to a node, which may read a segment from each of its history stores.
	recoveryLogTimeout = 2 * time.Minute
	// recoveryLogBatchCount is the number of batches that are requested, and kept in memory, for one partition.
	recoveryLogBatchCount     = 16
	maxConcurrentDescriptions = 64

	rollbackRemedy = `bring back a disk with the lost batch, or rebuild the network with "cairn archive recover"`
)

// recoveryLog is what one reachable node holds of one partition.
type recoveryLog struct {
	node        client.Node
	status      *cairnv1.PartitionStatus
	description *cairnv1.GetRecoveryLogResponse
	err         error
	// locked is the verified batch of the node's lock, or nil.
	locked *protocol.CertifiedBatch
}

// ResumeSurvey is a Survey together with what its nodes could contribute to a recovery.
type ResumeSurvey struct {
	*Survey
	network *client.Client
	// logs holds, for each partition, its archives and then its other nodes.
	logs [][]*recoveryLog
	// Accepted holds the signed resume statements that some node has accepted.
	Accepted []*protocol.ResumeStatement
	// Generation is the protocol.ResumeStatement.Previous for the latest result of FindCut.
	Generation protocol.Generation
	// DiscardsGaps lets FindCut end a partition before batches that no node holds, and that may have used a lost one.
	DiscardsGaps bool
}

// CollectResumeSurvey asks each reachable node of survey about each partition that it hosts.
// It updates the stored heights of survey, because a status can precede the archive's first listing.
func CollectResumeSurvey(ctx context.Context, network *client.Client, survey *Survey) *ResumeSurvey {
	s := &ResumeSurvey{Survey: survey, network: network, logs: make([][]*recoveryLog, survey.PartitionCount)}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentDescriptions)
	for partition := range s.logs {
		for report, status := range s.iterateReplicas(partition) {
			log, index := &recoveryLog{node: report.Node, status: status}, len(s.logs[partition])
			if report.Node.Archive {
				index = 0
			}
			s.logs[partition] = slices.Insert(s.logs[partition], index, log)
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, recoveryLogTimeout)
				defer cancel()
				log.description, log.err = network.ConnectNode(log.node).GetRecoveryLog(ctx, &cairnv1.GetRecoveryLogRequest{Partition: uint32(partition)})
				if len(log.description.GetLock()) > 0 {
					log.locked, log.err = network.DecodeLockedBatch(ctx, protocol.PartitionID(partition), log.description)
				}
				return nil
			})
		}
	}
	_ = calls.Wait() // Each log has its own error.
	for _, log := range slices.Concat(s.logs...) {
		if stored := log.description.GetStoredBatchHeight(); log.status.Log != nil && stored > log.status.Log.GetStoredBatchHeight() {
			log.status.Log.StoredBatchHeight = &stored
		}
		for _, encoded := range log.description.GetResumeStatements() {
			if statement, err := network.DecodeResumeStatement(encoded); err == nil && !slices.ContainsFunc(s.Accepted, statement.HasEqualContent) {
				s.Accepted = append(s.Accepted, statement)
			}
		}
	}
	return s
}

// FindCut returns the batches that a resume statement with notBefore must name: the latest consistent cut of lastBatches, which
// are the result of ListResumeBatches. It adds each suspended partition, at its last certified or locked batch unless it has used one beyond that cut.
// It fails if a disk or a history store may hold a later batch than those.
func (s *ResumeSurvey) FindCut(ctx context.Context, lastBatches []protocol.KnownBatch, notBefore protocol.Timestamp) ([]protocol.KnownBatch, error) {
	if err := checkStatementTime(notBefore, lastBatches); err != nil {
		return nil, err
	}
	sources, err := s.listCutSources(ctx, lastBatches)
	if err != nil {
		return nil, err
	}
	cut, err := s.findCutAcrossGaps(sources)
	if running, isRunning := errors.AsType[*protocol.RunningPartitionError](err); isRunning {
		if last, isSuspended := s.findSuspendedBatch(running.Partition); isSuspended {
			// If only the locked batch has a lost dependency, a higher lock can be on a batch without one.
			if running.Heights[running.Partition] >= last.Height {
				if err := s.checkLocksReadable(last); err != nil {
					return nil, fmt.Errorf("the last batch of partition %d is not known: %w", last.Partition, err)
				}
			}
			lastBatches = append(slices.Clone(lastBatches), last)
			slices.SortFunc(lastBatches, func(a, b protocol.KnownBatch) int { return cmp.Compare(a.Partition, b.Partition) })
			return s.FindCut(ctx, lastBatches, notBefore)
		}
		err = s.addWipeAdvice(running)
	}
	if err != nil {
		return nil, fmt.Errorf("find a consistent end of all partitions: %w", err)
	}
	s.Generation = cut.FindGeneration()
	batches := make([]protocol.KnownBatch, len(lastBatches))
	for index, last := range lastBatches {
		batches[index] = protocol.NewKnownBatch(&cut.Headers[last.Partition])
		end := batches[index].Height
		if end < min(last.Height, sources[last.Partition].LastHeight) && !slices.ContainsFunc(s.logs[last.Partition], func(log *recoveryLog) bool { return log.canRebuildState(end) }) {
			return nil, fmt.Errorf("partition %d must end at batch %s, because it has used a batch that another partition has lost, "+
				"but no node can rebuild that state: %s", last.Partition, batches[index], rollbackRemedy)
		}
	}
	return s.addSuspendedBatches(batches, notBefore)
}

// addSuspendedBatches adds the last batch of each suspended partition that batches lacks. That is the result of findLockedBatch,
// if any, which FindCut has checked and which may have been confirmed. The statement excludes every other uncertified batch. Those
// can use a lost batch too, and voters accept a locked batch without checking its sources.
func (s *ResumeSurvey) addSuspendedBatches(batches []protocol.KnownBatch, notBefore protocol.Timestamp) ([]protocol.KnownBatch, error) {
	for partition := range protocol.PartitionID(len(s.logs)) {
		index, isNamed := slices.BinarySearchFunc(batches, partition, func(batch protocol.KnownBatch, target protocol.PartitionID) int {
			return cmp.Compare(batch.Partition, target)
		})
		last, isSuspended := s.findSuspendedBatch(partition)
		if isNamed || !isSuspended {
			continue
		}
		err := s.checkNoLaterBatch(last)
		if err == nil {
			err = s.checkLocksReadable(last)
		}
		if locked := s.findLockedBatch(last); locked != nil {
			last = protocol.NewKnownBatch(&locked.Certificate.Header)
		} else if err == nil && s.mayLocksBeStale(last) {
			err = s.checkNoLostCertificate(last)
		}
		if err != nil {
			return nil, fmt.Errorf("the last batch of partition %d is not known: %w", partition, err)
		}
		batches = slices.Insert(batches, index, last)
	}
	return batches, checkStatementTime(notBefore, batches)
}

// listCutSources returns what remains of each partition. Those without an entry in lastBatches count as running.
func (s *ResumeSurvey) listCutSources(ctx context.Context, lastBatches []protocol.KnownBatch) ([]protocol.CutSource, error) {
	sources := make([]protocol.CutSource, s.PartitionCount)
	for partition, logs := range s.logs {
		sources[partition].IsRunning = true
		for _, log := range logs {
			sources[partition].LastHeight = max(sources[partition].LastHeight, protocol.BatchHeight(log.status.BatchHeight))
		}
	}
	for _, last := range lastBatches {
		if err := s.checkNoLaterBatch(last); err != nil {
			return nil, fmt.Errorf("the last batch of partition %d is not known: %w", last.Partition, err)
		}
		// Other partitions may have resumed on a statement that did not reach this one.
		for _, statement := range s.Accepted {
			if statement.DiscardsBatch(last) {
				last, _ = statement.FindBatch(last.Partition)
			}
		}
		sources[last.Partition] = protocol.CutSource{LastHeight: last.Height}
	}
	for partition := range sources {
		source := &sources[partition]
		source.ReadBatch = s.newBatchReader(ctx, protocol.PartitionID(partition))
		source.MayHaveContinued = s.hasInconsistentCut()
		if last, isSuspended := s.findSuspendedBatch(protocol.PartitionID(partition)); isSuspended && source.IsRunning {
			appendLockedBatch(source, s.findLockedBatch(last))
			// Machine images look intact, so any partition that has not stayed up may run on them.
			isCold := s.countFences(partition, passedFence) <= s.Committee.FaultLimit()
			source.MayBeRolledBack = isCold || source.MayHaveContinued || slices.ContainsFunc(lastBatches, s.IsFromHistoryStore)
		}
	}
	// A waiting partition may have certified another batch than its locked one, unless a statement has chosen that.
	for _, last := range lastBatches {
		if locked := s.findLockedBatch(last); locked != nil && sources[last.Partition].LastHeight == last.Height && s.isBatchNamed(locked) {
			appendLockedBatch(&sources[last.Partition], locked)
		}
	}
	return sources, nil
}

// appendLockedBatch makes locked, unless it is nil, the last batch of source.
func appendLockedBatch(source *protocol.CutSource, locked *protocol.CertifiedBatch) {
	if locked == nil {
		return
	}
	readCertified := source.ReadBatch
	source.LastHeight = locked.Certificate.Header.Height
	source.ReadBatch = func(height protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
		if height == locked.Certificate.Header.Height {
			return locked, nil
		}
		return readCertified(height)
	}
}

// findLockedBatch returns the successor of last that has the highest lock, or nil. If a successor has been certified, it is that one.
// It ignores a lock that may be stale, unless an accepted statement names its batch: a statement discards no certified batch at the named height.
func (s *ResumeSurvey) findLockedBatch(last protocol.KnownBatch) (highest *protocol.CertifiedBatch) {
	mayBeStale := s.mayLocksBeStale(last)
	for _, log := range s.logs[last.Partition] {
		if log.locked == nil || log.locked.Certificate.Header.Height != last.Height+1 || s.isLockExcluded(log) {
			continue
		}
		if mayBeStale && !s.isBatchNamed(log.locked) {
			continue
		}
		if highest == nil || log.locked.Certificate.Round > highest.Certificate.Round {
			highest = log.locked
		}
	}
	return highest
}

// mayLocksBeStale reports whether the members whose logs or locks are unknown form a quorum.
// They can have certified a successor of last on which no other member holds a lock.
func (s *ResumeSurvey) mayLocksBeStale(last protocol.KnownBatch) bool {
	unknownCount := 0
	for _, member := range s.Committee.Members {
		if !slices.ContainsFunc(s.logs[last.Partition], func(log *recoveryLog) bool {
			isLockKnown := log.locked != nil || log.description.GetLockedBatchHeight() <= uint64(last.Height)
			return log.node.Key == member.Key && log.err == nil && log.status.Consensus.GetIntact() && isLockKnown
		}) {
			unknownCount++
		}
	}
	return unknownCount >= s.Committee.Quorum()
}

// isBatchNamed reports whether an accepted statement names batch.
func (s *ResumeSurvey) isBatchNamed(batch *protocol.CertifiedBatch) bool {
	return slices.ContainsFunc(s.Accepted, func(statement *protocol.ResumeStatement) bool {
		return slices.Contains(statement.Batches, protocol.NewKnownBatch(&batch.Certificate.Header))
	})
}

func (s *ResumeSurvey) isLockExcluded(log *recoveryLog) bool {
	return log.locked != nil && slices.ContainsFunc(s.Accepted, func(statement *protocol.ResumeStatement) bool {
		return statement.ExcludesBatch(protocol.NewKnownBatch(&log.locked.Certificate.Header))
	})
}

// findSuspendedBatch returns the last batch of partition, if so many members have suspended their votes that it can certify no other.
func (s *ResumeSurvey) findSuspendedBatch(partition protocol.PartitionID) (last protocol.KnownBatch, isSuspended bool) {
	for _, log := range s.logs[partition] {
		if height := protocol.BatchHeight(log.status.BatchHeight); height > last.Height && log.status.BatchTimestampMs != 0 {
			last = protocol.KnownBatch{Partition: partition, Height: height, Timestamp: protocol.Timestamp(log.status.BatchTimestampMs)}
		}
	}
	return last, last.Height > 0 && s.countCauses(int(partition), recovery.Cause.IsSuspension) > s.Committee.FaultLimit()
}

// checkNoLaterBatch returns an error if a history store, a log, or a node that has not reported its log, can hold a batch after last.
func (s *ResumeSurvey) checkNoLaterBatch(last protocol.KnownBatch) error {
	for _, log := range s.logs[last.Partition] {
		if log.err != nil && log.node.Archive {
			return fmt.Errorf("%s: %w; repair that, or remove an unreachable store from history.store_urls, which gives up its batches", log.node.Name, log.err)
		}
		if stored := log.description.GetStoredBatchHeight(); stored > uint64(last.Height) {
			return fmt.Errorf("the nodes end at batch %d, but a history store of %s reaches batch %d: restart that archive, so that it continues from the store",
				last.Height, log.node.Name, stored)
		}
		if logged := log.status.Log.GetLastBatchHeight(); logged > uint64(last.Height) {
			return fmt.Errorf("%s has logged batch %d, but %w", log.node.Name, logged, ErrUnappliedBatch)
		}
	}
	_, isSuspended := s.findSuspendedBatch(last.Partition)
	for _, report := range s.Nodes {
		// A validator outside the committee logs batches too, and may be a member of a committee whose change is lost.
		// The signing fence does not wait for it. In a suspended partition, the members hold a lock on any batch that it has.
		_, isMember := s.Committee.FindMember(report.Node.Key)
		isNeeded := report.Node.Archive || isMember && s.mayHaveLaterCertificate(last) || !isMember && !isSuspended
		if !isNeeded || !report.Node.HostsPartition(last.Partition) || s.isDiskLost(report.Node, last.Partition) {
			continue
		}
		if report.Err != nil {
			return fmt.Errorf("%s has not answered, and no lost-disk statement names it: %w", report.Node.Name, report.Err)
		}
		// A node that cannot open its data directory answers without any partition.
		if !slices.ContainsFunc(s.logs[last.Partition], func(log *recoveryLog) bool { return log.node.Key == report.Node.Key && log.err == nil }) {
			return fmt.Errorf("%s has not reported its log, and no lost-disk statement names it", report.Node.Name)
		}
	}
	return nil
}

// checkLocksReadable returns an error if a node holds a lock after last, but has not returned that batch. An intact log does
// not show that its node has never confirmed the batch, because a machine image looks intact.
// It applies to a partition that keeps every batch. For the others, the statement itself gives up the later ones.
func (s *ResumeSurvey) checkLocksReadable(last protocol.KnownBatch) error {
	for _, log := range s.logs[last.Partition] {
		if log.locked != nil && log.locked.Certificate.Header.Height == last.Height+1 {
			continue
		}
		if log.description.GetLockedBatchHeight() > uint64(last.Height) && !s.isLockExcluded(log) && !s.isDiskLost(log.node, last.Partition) {
			return fmt.Errorf("%s holds a lock on batch %d, which may have been confirmed, but has not returned that batch", log.node.Name, last.Height+1)
		}
	}
	return nil
}

// checkNoLostCertificate returns an error if a node may have confirmed the batch after last, and lost its certificate with its log.
func (s *ResumeSurvey) checkNoLostCertificate(last protocol.KnownBatch) error {
	for _, log := range s.logs[last.Partition] {
		_, isMember := s.Committee.FindMember(log.node.Key)
		if (isMember || log.node.Archive) && !log.status.Consensus.GetIntact() && s.mayHaveLaterCertificate(last) && !s.isDiskLost(log.node, last.Partition) {
			return fmt.Errorf("%s may have lost the certificate of batch %d with its log, and no lost-disk statement names it", log.node.Name, last.Height+1)
		}
	}
	return nil
}

// mayHaveLaterCertificate reports whether the batch after last may have been confirmed. A client
// hears of a batch only from a node that has logged its certificate, for which a quorum has locked the batch.
func (s *ResumeSurvey) mayHaveLaterCertificate(last protocol.KnownBatch) bool {
	return slices.ContainsFunc(s.logs[last.Partition], func(log *recoveryLog) bool {
		return log.err != nil || max(log.status.Consensus.GetCertifiedHeight(), log.description.GetLockedBatchHeight()) > uint64(last.Height)
	})
}

// isDiskLost reports whether a replica of partition holds a lost-disk statement for node.
func (s *ResumeSurvey) isDiskLost(node client.Node, partition protocol.PartitionID) bool {
	return slices.ContainsFunc(s.logs[partition], func(log *recoveryLog) bool {
		return slices.Contains(log.description.GetLostDiskKeys(), node.Key.String())
	})
}

// listHeldRanges returns the batches of the node's log that it does not know to be missing.
func (l *recoveryLog) listHeldRanges() protocol.BatchRanges {
	first, last := protocol.BatchHeight(l.status.Log.GetFirstBatchHeight()), protocol.BatchHeight(l.status.Log.GetLastBatchHeight())
	return protocol.NewBatchRanges(max(first, 1), last).Subtract(apiconv.ParseBatchRanges(l.status.Log.GetMissingRanges()))
}

func (l *recoveryLog) canRebuildState(height protocol.BatchHeight) bool {
	if l.err != nil || l.description.EarliestStateHeight == nil || l.status.Log.GetLastBatchHeight() < uint64(height) {
		return false
	}
	// An archive that has restored a state after a gap can still execute the batches before that from genesis.
	return *l.description.EarliestStateHeight <= uint64(height) || l.node.Archive && l.listHeldRanges().FindFirstAbsent(1) > height
}

// addWipeAdvice names a wipe of the running partition as a remedy only if the network could resume after it.
func (s *ResumeSurvey) addWipeAdvice(running *protocol.RunningPartitionError) error {
	isCopy := func(log *recoveryLog) bool {
		return log.node.Archive && log.canRebuildState(running.Heights[running.Partition])
	}
	if !slices.ContainsFunc(s.logs[running.Partition], isCopy) {
		return fmt.Errorf("%w: bring back a disk with that batch, and wipe nothing, because no archive could resume partition %d", running, running.Partition)
	}
	return fmt.Errorf("%w: bring back a disk with that batch, or wipe every member of partition %d so that it is cut too", running, running.Partition)
}

// newBatchReader returns a protocol.CutSource.ReadBatch that tries each node whose log covers the batch.
func (s *ResumeSurvey) newBatchReader(ctx context.Context, partition protocol.PartitionID) func(protocol.BatchHeight) (*protocol.CertifiedBatch, error) {
	var cached []*protocol.CertifiedBatch
	var cachedFirst protocol.BatchHeight
	return func(height protocol.BatchHeight) (_ *protocol.CertifiedBatch, failures error) {
		if height >= cachedFirst && height < cachedFirst+protocol.BatchHeight(len(cached)) {
			return cached[height-cachedFirst], nil
		}
		start := height - height%recoveryLogBatchCount
		for _, log := range s.logs[partition] {
			if uint64(height) < log.status.Log.GetFirstBatchHeight() || uint64(height) > log.status.Log.GetLastBatchHeight() {
				continue
			}
			// A batch that the node reports as missing is still requested, because it may be refilled and so is not pruned.
			first, last := height, height
			for _, held := range log.listHeldRanges() {
				if held.First <= height && height <= held.Last {
					first, last = max(start, held.First), min(start+recoveryLogBatchCount-1, held.Last)
				}
			}
			ctx, cancel := context.WithTimeout(ctx, recoveryLogTimeout)
			batches, err := s.network.ReadRecoveryLog(ctx, log.node, partition, first, last)
			cancel()
			if err == nil {
				cached, cachedFirst = batches, first
				return batches[height-first], nil
			}
			failures = errors.Join(failures, fmt.Errorf("%s: %w", log.node.Name, err))
		}
		if failures == nil {
			return nil, protocol.ErrBatchPruned
		}
		return nil, failures
	}
}

// checkNoLaterLoss returns an error if a partition that statement names waits, and a quorum of it has lost its disks since.
// Those members may have certified batches that statement is too old to discard.
func (s *ResumeSurvey) checkNoLaterLoss(statement *protocol.ResumeStatement) error {
	for partition, logs := range s.logs {
		if _, isNamed := statement.FindBatch(protocol.PartitionID(partition)); !isNamed || s.isRunning(partition) {
			continue
		}
		lostCount, unknownCount := 0, 0
		for _, member := range s.Committee.Members {
			if s.isDiskLost(client.Node{Key: member.Key}, protocol.PartitionID(partition)) || slices.ContainsFunc(logs, func(log *recoveryLog) bool {
				return log.node.Key == member.Key && log.description.GetDataDirectoryTimeMs() > int64(statement.NotBefore)
			}) {
				lostCount++
			} else if !slices.ContainsFunc(logs, func(log *recoveryLog) bool { return log.node.Key == member.Key && log.description != nil }) {
				unknownCount++
			}
		}
		if lostCount >= s.Committee.Quorum() {
			return fmt.Errorf(`%d members of partition %d have lost their data directories since it was proposed: run "cairn resume propose" again`, lostCount, partition)
		}
		if lostCount+unknownCount >= s.Committee.Quorum() {
			return fmt.Errorf("%d members of partition %d have not reported their logs, and may have lost them since it was proposed: start them, and submit again",
				unknownCount, partition)
		}
	}
	return nil
}

// CheckRecipient returns an error if a node of validator would refuse statement because of its data directory.
// The others must not accept it first, because one acceptance takes effect in every partition.
func (s *ResumeSurvey) CheckRecipient(validator protocol.PublicKey, statement *protocol.ResumeStatement) error {
	if slices.ContainsFunc(s.Accepted, statement.HasEqualContent) {
		return nil
	}
	for partition, logs := range s.logs {
		_, isNamed := statement.FindBatch(protocol.PartitionID(partition))
		for _, log := range logs {
			fence := log.status.Consensus.GetFence()
			if isNamed && log.node.Key == validator && (fence == queryingFence || fence == waitingFence) &&
				log.description.GetDataDirectoryTimeMs() > int64(statement.NotBefore) {
				return fmt.Errorf(`%s: its data directory is newer than the resume statement: run "cairn resume propose" again`, log.node.Name)
			}
		}
	}
	return nil
}

// CheckStatement returns an error unless statement names the result of FindCut, or some node has accepted it already.
// In both cases it must be later than the loss.
func (s *ResumeSurvey) CheckStatement(ctx context.Context, statement *protocol.ResumeStatement) error {
	if err := s.checkNoLaterLoss(statement); err != nil {
		return err
	}
	if slices.ContainsFunc(s.Accepted, statement.HasEqualContent) {
		return nil
	}
	lastBatches, err := s.ListResumeBatches()
	if err != nil {
		return err
	}
	s.DiscardsGaps = true // Governance has signed the heights.
	expected, err := s.FindCut(ctx, lastBatches, statement.NotBefore)
	if err != nil {
		return err
	}
	if !slices.Equal(statement.Batches, expected) {
		return fmt.Errorf(`it names batches %v, but the latest consistent end is %v: run "cairn resume propose" again`, statement.Batches, expected)
	}
	if statement.Previous != s.Generation {
		return fmt.Errorf(`it follows the recovery of %s, but the latest one at that end is of %s: run "cairn resume propose" again`, statement.Previous, s.Generation)
	}
	if err := s.network.VerifyResumeSigners(statement); err != nil {
		return fmt.Errorf("it needs the signatures of the governance before and after a committee change that it undoes, or else of the latest: %w", err)
	}
	return nil
}

// checkStatementTime returns an error unless notBefore follows lastBatches, so that it separates the two histories.
func checkStatementTime(notBefore protocol.Timestamp, lastBatches []protocol.KnownBatch) error {
	for _, last := range lastBatches {
		if last.Timestamp >= notBefore {
			return fmt.Errorf(`batch %s of partition %d is not older than the statement: check the clock, and run "cairn resume propose" again`, last, last.Partition)
		}
	}
	return nil
}
