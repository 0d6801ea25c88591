package netstatus

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const testTimeMs = 1_000_000

// newHealthySurvey returns one partition with memberCount validators that hold
// batches 50 to 100, followed by an archive that holds all.
func newHealthySurvey(memberCount int) *Survey {
	survey := &Survey{Committee: &protocol.EpochRecord{}, PartitionCount: 1}
	for index := range memberCount + 1 {
		node := client.Node{Name: fmt.Sprint("node-", index), Key: protocol.PublicKey{byte(index + 1)}, Archive: index == memberCount}
		status := &cairnv1.PartitionStatus{
			Ready: true, BatchHeight: 100, BatchTimestampMs: testTimeMs, Log: newIntactLog(1, 100),
			Consensus: &cairnv1.ConsensusStatus{Voting: !node.Archive, Intact: true},
		}
		if !node.Archive {
			status.Log = newIntactLog(50, 100)
			survey.Committee.Members = append(survey.Committee.Members, protocol.Member{Name: node.Name, Key: node.Key})
		}
		survey.Nodes = append(survey.Nodes,
			NodeReport{Node: node, Status: &cairnv1.NodeStatus{TimeMs: testTimeMs, Partitions: []*cairnv1.PartitionStatus{status}}})
	}
	return survey
}

func newIntactLog(first, last uint64) *cairnv1.LogStatus {
	return &cairnv1.LogStatus{
		FirstBatchHeight: first, LastBatchHeight: last, IntactRanges: []*cairnv1.BatchRange{{FirstBatchHeight: first, LastBatchHeight: last}},
	}
}

func getPartition(survey *Survey, nodeIndex int) *cairnv1.PartitionStatus {
	return survey.Nodes[nodeIndex].Status.Partitions[0]
}

func stopChain(survey *Survey, nodeIndex int, id uint64) {
	getPartition(survey, nodeIndex).Ledger = &cairnv1.LedgerStatus{UnavailableChainCount: 1, UnavailableChains: []*cairnv1.UnavailableChain{{Chain: id}}}
}

var unhostedWarning = map[string]string{"unhosted_data": "data_directory keeps partitions [0]"}

// omitArchive removes the archive from survey, although reporterCount members know it.
func omitArchive(survey *Survey, reporterCount int) {
	survey.Nodes = survey.Nodes[:len(survey.Nodes)-1]
	for index := range reporterCount {
		getPartition(survey, index).Log.ArchiveCount = 1
	}
}

func TestWipeKeepsTheLogOfAMovedPartition(t *testing.T) {
	otherPartition := []*cairnv1.PartitionStatus{{Partition: 1}}
	for _, status := range []*cairnv1.NodeStatus{{WarningsByKind: unhostedWarning, Partitions: otherPartition}, {}, nil} {
		survey := newHealthySurvey(4)
		key := survey.Nodes[0].Node.Key
		survey.Nodes = append(survey.Nodes, NodeReport{Node: survey.Nodes[0].Node, Status: status})
		require.True(t, survey.AssessWipe(key).Safe)
		getPartition(survey, 4).Log = newIntactLog(50, 100)
		require.Regexp(t, "no longer hosts.* batches 1-49 ", survey.AssessWipe(key).Reasons)
		survey.Nodes[5].Status = &cairnv1.NodeStatus{Partitions: otherPartition}
		require.True(t, survey.AssessWipe(key).Safe)
	}
}

func TestArchivedHeightEndsAtTheLastBatchOfEveryStore(t *testing.T) {
	survey := newHealthySurvey(4)
	log := getPartition(survey, 4).Log
	log.StoredBatchHeight, log.ConfirmedRanges = new(uint64(90)), newIntactLog(1, 30).IntactRanges
	height, err := survey.FindArchivedHeight(0, 1, 1)
	require.NoError(t, err)
	require.EqualValues(t, 30, height)

	survey.Committee.Epoch++
	_, err = survey.FindArchivedHeight(0, 1, 1)
	require.ErrorContains(t, err, "0 archives reported history")
}

func TestAssessWipe(t *testing.T) {
	const archiveIndex = 7 // A committee of 7 has quorum 5 and margin 6.
	safe := WipeAssessment{Safe: true, KeepsQuorum: true, KeepsMargin: true, KeepsHistory: true}
	losesMargin := WipeAssessment{KeepsQuorum: true, KeepsHistory: true}
	losesQuorum := WipeAssessment{KeepsHistory: true}
	losesHistory := WipeAssessment{KeepsQuorum: true, KeepsMargin: true}
	for name, test := range map[string]struct {
		change   func(*Survey)
		expected WipeAssessment
	}{
		"healthy":                             {func(*Survey) {}, safe},
		"asked after the others":              {func(s *Survey) { getPartition(s, 0).Log.LastBatchHeight++ }, safe},
		"another is unreachable":              {func(s *Survey) { s.Nodes[1].Status = nil }, losesMargin},
		"another is not intact":               {func(s *Survey) { getPartition(s, 1).Consensus.Intact = false }, losesMargin},
		"two others are cut off":              {func(s *Survey) { s.Nodes[1].Status.TimeMs *= 2; s.Nodes[2].Status.TimeMs *= 2 }, losesQuorum},
		"two others stopped different chains": {func(s *Survey) { stopChain(s, 1, 8); stopChain(s, 2, 9) }, losesMargin},
		"two others stopped the same chain":   {func(s *Survey) { stopChain(s, 1, 9); stopChain(s, 2, 9) }, losesQuorum},
		"longest log is archived":             {func(s *Survey) { getPartition(s, 0).Log.FirstBatchHeight = 10 }, safe},
		"longest log has one unarchived batch": {func(s *Survey) {
			getPartition(s, 0).Log.FirstBatchHeight, getPartition(s, archiveIndex).Log = 10, newIntactLog(1, 48)
		}, losesHistory},
		"longest log and an unverified archive": {func(s *Survey) {
			getPartition(s, 0).Log.FirstBatchHeight, getPartition(s, archiveIndex).Log.IntactRanges[0].FirstBatchHeight = 10, 11
		}, losesHistory},
		"stopped": {func(s *Survey) { s.Nodes[0].Status = nil }, safe},
		"stopped and the archive has a gap": {func(s *Survey) {
			s.Nodes[0].Status, getPartition(s, archiveIndex).Log.IntactRanges[0].FirstBatchHeight = nil, 2
		}, losesHistory},
		"unhosted data is archived":        {func(s *Survey) { s.Nodes[0].Status.WarningsByKind = unhostedWarning }, safe},
		"the nodes file lacks the archive": {func(s *Survey) { omitArchive(s, 3) }, losesHistory},
		"f members claim an archive":       {func(s *Survey) { omitArchive(s, 2) }, safe},
		"the archive is stopped":           {func(s *Survey) { s.Nodes[archiveIndex].Status = nil }, losesHistory},
		"the archive is cut off":           {func(s *Survey) { s.Nodes[archiveIndex].Status.TimeMs *= 2 }, losesHistory},
		"votes are late": {func(s *Survey) {
			for index := range archiveIndex {
				getPartition(s, index).Consensus.MarginMissed = true
			}
		}, losesMargin},
		"one member claims late votes": {func(s *Survey) { getPartition(s, 1).Consensus.MarginMissed = true }, safe},
		"longest log and no archive":   {func(s *Survey) { getPartition(s, 0).Log.FirstBatchHeight, s.Nodes[archiveIndex].Status = 10, nil }, losesHistory},
	} {
		t.Run(name, func(t *testing.T) {
			survey := newHealthySurvey(archiveIndex)
			test.change(survey)
			actual := survey.AssessWipe(survey.Nodes[0].Node.Key)
			require.Equal(t, actual.Safe, len(actual.Reasons) == 0)
			actual.Reasons = nil
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestWipeOfAnArchiveCountsNoCopyThatValidatorsMayPrune(t *testing.T) {
	const first, second = 4, 5
	for name, test := range map[string]struct {
		change         func(*Survey)
		wiped          []int
		expectedReason string
	}{
		"the other archive has every batch":   {func(*Survey) {}, []int{first}, ""},
		"the other archive was asked earlier": {func(s *Survey) { getPartition(s, second).Log = newIntactLog(1, 98) }, []int{first}, ""},
		"both archives":                       {func(*Survey) {}, []int{first, second}, "node-4 holds batches 1-100"},
		"the only archive":                    {func(s *Survey) { s.Nodes = s.Nodes[:second] }, []int{first}, "node-4 holds batches 1-100"},
		"the other archive is stopped":        {func(s *Survey) { s.Nodes[second].Status = nil }, []int{first}, "node-4 holds batches 1-100"},
		"the other archive is cut off": {func(s *Survey) {
			getPartition(s, second).Log = newIntactLog(1, 60)
			s.Nodes[second].Status.TimeMs *= 2
		}, []int{first}, "node-4 holds batches 61-100"},
		"the other archive has followed a retired committee": {func(s *Survey) {
			s.Committee.Epoch = 1
			for index := range second {
				getPartition(s, index).Consensus.Epoch = 1
			}
		}, []int{first}, "node-4 holds batches 1-100"},
		"the other archive follows a forged committee of the current epoch": {func(s *Survey) {
			getPartition(s, second).CommitteeFingerprint = new(protocol.EpochRecord).ComputeFingerprint().String()
		}, []int{first}, "node-4 holds batches 1-100"},
		"the other archive names the current committee": {func(s *Survey) {
			getPartition(s, second).CommitteeFingerprint = s.Committee.ComputeFingerprint().String()
		}, []int{first}, ""},
		"the other archive has unverified batches": {func(s *Survey) {
			getPartition(s, second).Log.IntactRanges[0].FirstBatchHeight = 21
		}, []int{first}, "node-4 holds batches 1-20"},
		"validators may prune batches that the other archive lacks": {func(s *Survey) {
			getPartition(s, second).Log = newIntactLog(1, 90)
			for index := range first {
				getPartition(s, index).Log.ArchivedBatchHeight = 95
			}
		}, []int{first}, "node-4 holds batches 91-95"},
		"neither archive has reported its log": {func(s *Survey) {
			*getPartition(s, first), *getPartition(s, second) = cairnv1.PartitionStatus{}, cairnv1.PartitionStatus{}
		}, []int{first, second}, "node-4 gave no status and may hold batches 1-100"},
	} {
		t.Run(name, func(t *testing.T) {
			// As after a restart, validator 0 holds every batch and reports none as archived.
			survey, archive := newHealthySurvey(first), newHealthySurvey(second).Nodes[second]
			survey.Nodes = append(survey.Nodes, archive)
			getPartition(survey, 0).Log = newIntactLog(1, 100)
			test.change(survey)
			var keys []protocol.PublicKey
			for _, index := range test.wiped {
				keys = append(keys, survey.Nodes[index].Node.Key)
			}
			assessment := survey.AssessWipe(keys...)
			require.Equal(t, test.expectedReason == "", assessment.Safe)
			require.Contains(t, strings.Join(assessment.Reasons, "; "), test.expectedReason)
		})
	}
}

func TestWipeIsRefusedIfNoNodeReportsALog(t *testing.T) {
	survey := newHealthySurvey(4)
	survey.Nodes = survey.Nodes[:4]
	for index := range survey.Nodes {
		getPartition(survey, index).Log = nil
	}
	assessment := survey.AssessWipe(survey.Nodes[0].Node.Key)
	require.False(t, assessment.Safe)
	require.Contains(t, strings.Join(assessment.Reasons, "; "), "node-0 gave no status and may hold batches 1 ")
}

func TestArchivedHeightEndsAtTheFirstUnverifiedBatch(t *testing.T) {
	survey := newHealthySurvey(4)
	getPartition(survey, 4).Log.IntactRanges = slices.Concat(newIntactLog(1, 30).IntactRanges, newIntactLog(40, 100).IntactRanges)
	height, err := survey.FindArchivedHeight(0, 1, 1)
	require.NoError(t, err)
	require.EqualValues(t, 30, height)
}

func TestArchivedHeightIgnoresBatchesBelowTheLog(t *testing.T) {
	survey := newHealthySurvey(4)
	getPartition(survey, 4).Log.IntactRanges = newIntactLog(40, 100).IntactRanges
	for first, expected := range map[protocol.BatchHeight]protocol.BatchHeight{39: 38, 40: 100, 70: 100} {
		height, err := survey.FindArchivedHeight(0, first, 1)
		require.NoError(t, err)
		require.Equal(t, expected, height)
	}
}

func TestOneOfFourCanBeWipedButNotTwo(t *testing.T) {
	survey := newHealthySurvey(4)
	require.True(t, survey.AssessWipe(survey.Nodes[0].Node.Key).Safe)
	require.False(t, survey.AssessWipe(survey.Nodes[0].Node.Key, survey.Nodes[1].Node.Key).Safe)
}

func TestSummariesNameWhomAStartingNodeWaitsFor(t *testing.T) {
	survey := newHealthySurvey(4)
	starting := getPartition(survey, 0)
	starting.Ready, starting.Phase, starting.Reasons = false, "starting", []string{"querying the fence"}
	starting.Consensus.WaitingFor = []string{survey.Nodes[2].Node.Key.String(), survey.Nodes[4].Node.Key.String()}
	survey.Nodes[2].Status, survey.Nodes[2].Err = nil, errors.New("connection refused")

	validators := survey.SummarizeValidators()
	require.Equal(t, []string{"node-2", "node-4"}, validators[0].WaitingFor)
	require.Equal(t, []string{"partition 0 is starting: querying the fence; the node has no answer from node-2, node-4"}, validators[0].Problems)
	require.True(t, validators[1].Ready)
	require.Contains(t, validators[2].Problems[0], "connection refused")
	require.Equal(t, []PartitionSummary{{BatchHeight: 100, VoterCount: 2, IsKnown: true}}, survey.SummarizePartitions())
}

func TestArchiveOfAForgedCommitteeIsNotCurrent(t *testing.T) {
	const archiveIndex = 4
	survey := newHealthySurvey(archiveIndex)
	require.NoError(t, survey.checkArchivesAreCurrent(0, nil))

	getPartition(survey, archiveIndex).CommitteeFingerprint = new(protocol.EpochRecord).ComputeFingerprint().String()

	require.ErrorContains(t, survey.checkArchivesAreCurrent(0, nil), "would have 0 current archives")
}
