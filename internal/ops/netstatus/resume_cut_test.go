package netstatus

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestWipeIsAdvisedOnlyIfAnArchiveCanResumeThePartition(t *testing.T) {
	log := &recoveryLog{
		status:      &cairnv1.PartitionStatus{Log: &cairnv1.LogStatus{LastBatchHeight: 20}},
		description: &cairnv1.GetRecoveryLogResponse{EarliestStateHeight: new(uint64(5))},
	}
	survey := &ResumeSurvey{logs: [][]*recoveryLog{{log}}}
	getAdvice := func(height protocol.BatchHeight) string {
		return survey.addWipeAdvice(&protocol.RunningPartitionError{Heights: []protocol.BatchHeight{height}}).Error()
	}
	require.Contains(t, getAdvice(10), "wipe nothing", "only a member has the log")
	log.node.Archive = true
	require.Contains(t, getAdvice(10), "wipe every member")
	require.Contains(t, getAdvice(21), "wipe nothing", "the archive is behind")
}

func newLockedBatch(round protocol.Round, timestamp protocol.Timestamp) *protocol.CertifiedBatch {
	return &protocol.CertifiedBatch{Certificate: &protocol.Certificate{Round: round, Header: protocol.Header{Height: 101, Timestamp: timestamp}}}
}

// newSuspendedSurvey returns a survey of one suspended partition that has applied batch 100.
func newSuspendedSurvey(base *Survey) *ResumeSurvey {
	survey := &ResumeSurvey{Survey: base, logs: make([][]*recoveryLog, 1)}
	for report, status := range survey.iterateReplicas(0) {
		status.BatchHeight, status.BatchTimestampMs, status.Consensus.CertifiedHeight = 100, 1, 100
		status.Failure, status.RecoveryCause = "suspended", string(recovery.CausePartitionRefused)
		survey.logs[0] = append(survey.logs[0], &recoveryLog{node: report.Node, status: status, description: &cairnv1.GetRecoveryLogResponse{}})
	}
	return survey
}

// TestMembersContinueFromTheLockedBatchThatAStatementNames, in package consensus, covers what follows the statement.
func TestSuspendedPartitionIsNamedOnceNoNodeCanHoldALaterBatch(t *testing.T) {
	for name, test := range map[string]struct {
		hasLock, lacksBody, hasLaterLog bool
		isMemberDown, isDiskLost        bool
		hasNoLog, isWiped               bool
		hasUnreadableLock               bool
		expectedError                   string
	}{
		"a lock":                                     {hasLock: true},
		"a lock without its body":                    {hasLock: true, lacksBody: true, expectedError: "has not returned that batch"},
		"a lock, and an unreadable one":              {hasLock: true, hasUnreadableLock: true, expectedError: "has not returned that batch"},
		"a lock, an unreadable one, and a lost disk": {hasLock: true, hasUnreadableLock: true, isDiskLost: true},
		"an unreadable lock on a lost disk":          {hasUnreadableLock: true, isDiskLost: true},
		"a member is down":                           {isMemberDown: true},
		"a lock, and a member is down":               {hasLock: true, isMemberDown: true, expectedError: "has not answered"},
		"a lock, and a lost disk":                    {hasLock: true, isMemberDown: true, isDiskLost: true},
		"a member has no log":                        {hasNoLog: true},
		"a lock, and a member has no log":            {hasLock: true, hasNoLog: true, expectedError: "has not reported its log"},
		"a lock, no log, and a lost disk":            {hasLock: true, hasNoLog: true, isDiskLost: true},
		"a member is wiped":                          {isWiped: true},
		"a lock, and a member is wiped":              {hasLock: true, isWiped: true},
		"a lock, a wipe, and a lost disk":            {hasLock: true, isWiped: true, isDiskLost: true},
		"a batch that is only in a log":              {hasLaterLog: true, expectedError: ErrUnappliedBatch.Error()},
	} {
		base := newHealthySurvey(4)
		if report := &base.Nodes[3]; test.isMemberDown {
			report.Status, report.Err = nil, context.DeadlineExceeded
		} else if test.hasNoLog {
			report.Status.Partitions = nil
		} else if test.isWiped {
			report.Status.Partitions[0].Consensus.Intact = false
		}
		survey, expected := newSuspendedSurvey(base), protocol.KnownBatch{Height: 100, Timestamp: 1}
		log := survey.logs[0][0]
		if test.hasLock {
			log.description.LockedBatchHeight, expected = 101, protocol.KnownBatch{Height: 101, Timestamp: 2}
		}
		if test.hasLock && !test.lacksBody {
			log.locked = newLockedBatch(0, 2)
		}
		if test.hasUnreadableLock {
			survey.logs[0][3].description.LockedBatchHeight = 101
		}
		if test.hasLaterLog {
			log.status.Log.LastBatchHeight = 101
		}
		if test.isDiskLost {
			log.description.LostDiskKeys = []string{survey.Nodes[3].Node.Key.String()}
		}
		batches, err := survey.addSuspendedBatches(nil, 3)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, []protocol.KnownBatch{expected}, batches, name)
	}

	certified, locked := protocol.KnownBatch{Height: 100, Timestamp: 1}, protocol.KnownBatch{Height: 101, Timestamp: 2}
	requireNamedBatch := func(survey *ResumeSurvey, expected protocol.KnownBatch, name string) {
		batches, err := survey.addSuspendedBatches(nil, 6)
		require.NoError(t, err, name)
		require.Equal(t, []protocol.KnownBatch{expected}, batches, name)
		sources, err := survey.listCutSources(t.Context(), nil)
		require.NoError(t, err, name)
		require.Equal(t, expected.Height, sources[0].LastHeight, name)
	}
	requireNamedBatch(newWipedSurvey(2), locked, "fewer wiped members than a quorum")

	survey := newWipedSurvey(3)
	for lostDiskCount := range 3 {
		addLostDisks(survey, lostDiskCount)
		_, err := survey.addSuspendedBatches(nil, 6)
		require.ErrorContains(t, err, "may have lost the certificate of batch 101", "a wiped quorum, %d lost disks", lostDiskCount)
	}
	addLostDisks(survey, 3)
	requireNamedBatch(survey, certified, "a wiped quorum with lost disks")

	survey = newWipedSurvey(0)
	addLostDisks(survey, 3)
	survey.logs[0][1].status.Consensus.Intact, survey.logs[0][2].description.LockedBatchHeight = false, 101
	survey.logs[0] = slices.Delete(survey.logs[0], 3, 4)
	requireNamedBatch(survey, certified, "a wipe, an unreadable lock, and no log")

	survey = newWipedSurvey(3)
	survey.Accepted = []*protocol.ResumeStatement{{Batches: []protocol.KnownBatch{locked}, NotBefore: 5}}
	requireNamedBatch(survey, locked, "a wiped quorum, and a lock that an accepted statement names")
}

// newWipedSurvey returns a suspended partition whose first member holds a lock on batch 101, and whose last wipedCount members have lost their logs.
func newWipedSurvey(wipedCount int) *ResumeSurvey {
	survey := newSuspendedSurvey(newHealthySurvey(4))
	logs := survey.logs[0]
	logs[0].locked, logs[0].description.LockedBatchHeight = newLockedBatch(0, 2), 101
	for _, log := range logs[4-wipedCount : 4] {
		log.status.Consensus.Intact = false
	}
	return survey
}

// addLostDisks adds a lost-disk statement for each of the last count members.
func addLostDisks(survey *ResumeSurvey, count int) {
	description := survey.logs[0][0].description
	for _, report := range survey.Nodes[4-count : 4] {
		description.LostDiskKeys = append(description.LostDiskKeys, report.Node.Key.String())
	}
}

func TestCutChecksTheHighestLockThatNoStatementExcludes(t *testing.T) {
	survey := newSuspendedSurvey(newHealthySurvey(4))
	logs := survey.logs[0]
	logs[0].locked, logs[1].locked, logs[2].locked = newLockedBatch(0, 2), newLockedBatch(2, 4), newLockedBatch(1, 3)
	requireLastBatch := func(expected *protocol.CertifiedBatch) {
		sources, err := survey.listCutSources(t.Context(), nil)
		require.NoError(t, err)
		batch, err := sources[0].ReadBatch(sources[0].LastHeight)
		require.NoError(t, err)
		require.Same(t, expected, batch)
	}
	requireLastBatch(logs[1].locked)
	survey.Accepted = []*protocol.ResumeStatement{{Batches: []protocol.KnownBatch{{Height: 101, Timestamp: 3}}, NotBefore: 5}}
	requireLastBatch(logs[2].locked)
}

func TestValidatorOutsideTheCommitteeMustReportItsLogOfALostPartition(t *testing.T) {
	survey, last := newSuspendedSurvey(newHealthySurvey(4)), protocol.KnownBatch{Height: 100, Timestamp: 1}
	outsider := client.Node{Name: "outsider", Key: protocol.PublicKey{99}}
	survey.Nodes = append(survey.Nodes, NodeReport{Node: outsider, Err: context.DeadlineExceeded})
	require.NoError(t, survey.checkNoLaterBatch(last), "the partition is only suspended")
	for _, log := range survey.logs[0] {
		log.status.RecoveryCause = string(recovery.CauseNoIntactLog)
	}
	require.ErrorContains(t, survey.checkNoLaterBatch(last), "outsider has not answered")
	survey.logs[0][0].description.LostDiskKeys = []string{outsider.Key.String()}
	require.NoError(t, survey.checkNoLaterBatch(last))
}

func TestAcceptedStatementIsRefusedOnceAQuorumHasLostItsDisksAgain(t *testing.T) {
	survey := newSuspendedSurvey(newHealthySurvey(4))
	statement := &protocol.ResumeStatement{Batches: []protocol.KnownBatch{{Height: 100, Timestamp: 1}}, NotBefore: 5}
	survey.Accepted = append(survey.Accepted, statement)
	for _, log := range survey.logs[0] {
		log.status.Consensus.Fence = queryingFence
	}
	for _, log := range survey.logs[0][:3] {
		require.NoError(t, survey.CheckStatement(t.Context(), statement))
		log.description.DataDirectoryTimeMs = 6
	}
	require.ErrorContains(t, survey.CheckStatement(t.Context(), statement), "3 members of partition 0 have lost their data directories")
}

// newWaitingSurvey returns a survey of one partition that waits for a statement after batch 100.
func newWaitingSurvey() *ResumeSurvey {
	survey := newSuspendedSurvey(newHealthySurvey(4))
	for _, log := range survey.logs[0] {
		log.status.Consensus.Fence, log.status.RecoveryCause = queryingFence, string(recovery.CauseRecordedBatchLost)
	}
	return survey
}

func getCutSourceHeight(t *testing.T, survey *ResumeSurvey) protocol.BatchHeight {
	sources, err := survey.listCutSources(t.Context(), []protocol.KnownBatch{{Height: 100, Timestamp: 1}})
	require.NoError(t, err)
	return sources[0].LastHeight
}

func TestSecondStatementKeepsTheLockedBatchThatTheFirstNames(t *testing.T) {
	survey := newWaitingSurvey()
	survey.logs[0][0].locked = newLockedBatch(0, 2)
	survey.Accepted = []*protocol.ResumeStatement{{Batches: []protocol.KnownBatch{{Height: 101, Timestamp: 2}}, NotBefore: 5}}
	require.EqualValues(t, 101, getCutSourceHeight(t, survey))
	survey.Accepted = append(survey.Accepted, &protocol.ResumeStatement{Batches: []protocol.KnownBatch{{Height: 100, Timestamp: 1}}, NotBefore: 6})
	require.EqualValues(t, 100, getCutSourceHeight(t, survey), "a later statement has discarded it")
}

// No rule can prevent this. See journal/recovery-limits.md.
func TestLimitStatementDiscardsTheLockedBatchOfAWaitingPartition(t *testing.T) {
	survey := newWaitingSurvey()
	survey.logs[0][0].locked = newLockedBatch(0, 2)
	require.EqualValues(t, 100, getCutSourceHeight(t, survey))

	survey = newWipedSurvey(3)
	addLostDisks(survey, 3)
	batches, err := survey.addSuspendedBatches(nil, 3)
	require.NoError(t, err)
	require.EqualValues(t, 100, batches[0].Height)
}

func TestStatementIsRefusedWhileAQuorumMayHaveLostItsDisksAgain(t *testing.T) {
	survey := newWaitingSurvey()
	statement := &protocol.ResumeStatement{Batches: []protocol.KnownBatch{{Height: 100, Timestamp: 1}}, NotBefore: 5}
	survey.Accepted = append(survey.Accepted, statement)
	survey.logs[0][0].description.DataDirectoryTimeMs = 6
	survey.logs[0] = survey.logs[0][:3]
	require.NoError(t, survey.CheckStatement(t.Context(), statement))
	survey.logs[0][2].description = nil
	require.ErrorContains(t, survey.CheckStatement(t.Context(), statement), "2 members of partition 0 have not reported their logs")
}

func TestNoNodeOfAValidatorAcceptsAStatementThatAnotherWouldRefuse(t *testing.T) {
	survey := newWaitingSurvey()
	statement, logs := &protocol.ResumeStatement{Batches: []protocol.KnownBatch{{Height: 100, Timestamp: 1}}, NotBefore: 5}, survey.logs[0]
	logs[0].description.DataDirectoryTimeMs = 6
	require.ErrorContains(t, survey.CheckRecipient(logs[0].node.Key, statement), "data directory is newer")
	require.NoError(t, survey.CheckRecipient(logs[1].node.Key, statement))
	logs[0].status.Consensus.Fence = "waiting"
	require.ErrorContains(t, survey.CheckRecipient(logs[0].node.Key, statement), "data directory is newer")
}
