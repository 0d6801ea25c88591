package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// This model enumerates what can happen to the four members and the archive of one partition, and gives the resulting
// answers to the real Answers and JudgeHistory. See journal/recovery-rule.md.

const (
	modelMemberCount, modelFaultLimit = 4, 1
	// The members' backups end at oldHeight, a lagging archive at middleHeight, and the partition at lastHeight.
	oldHeight, middleHeight, lastHeight protocol.BatchHeight = 10, 20, 30
)

// modelNode is a member or the archive after a disaster.
type modelNode struct {
	name                    string
	logHeight, recordHeight protocol.BatchHeight
	// certificateHeight is that of a certificate that the node has without its batch.
	certificateHeight             protocol.BatchHeight
	hasPassed, isDown, isStoreEnd bool
	// isFaulty marks a member that claims to be an intact witness of any batch.
	isFaulty bool
}

func (n modelNode) isIntact() bool {
	return n.isFaulty || n.logHeight > 0 && n.logHeight >= n.recordHeight
}

var (
	restartedMember  = modelNode{name: "restarted", logHeight: lastHeight, recordHeight: lastHeight}
	survivingMember  = modelNode{name: "survivor", logHeight: lastHeight, recordHeight: lastHeight, hasPassed: true}
	imageMember      = modelNode{name: "machine image", logHeight: oldHeight, recordHeight: oldHeight}
	rolledBackMember = modelNode{name: "rolled back", logHeight: oldHeight, recordHeight: lastHeight}
	wipedMember      = modelNode{name: "wiped", recordHeight: lastHeight}
	replacedMember   = modelNode{name: "new machine"}
	absentNode       = modelNode{name: "down", isDown: true}
	faultyMember     = modelNode{name: "faulty", isFaulty: true}
	memberKinds      = []modelNode{
		restartedMember, survivingMember, imageMember, rolledBackMember, wipedMember, replacedMember, absentNode, faultyMember,
		{name: "stopped earlier and rolled back", logHeight: oldHeight, recordHeight: middleHeight},
		{name: "cut off", logHeight: oldHeight, recordHeight: oldHeight, hasPassed: true},
	}

	currentArchive = modelNode{name: "current", logHeight: lastHeight, recordHeight: lastHeight}
	// An archive on a machine image knows nothing of an unreadable store.
	imageArchive = modelNode{name: "image with an unreadable store", logHeight: oldHeight, recordHeight: oldHeight}
	archiveKinds = []modelNode{
		currentArchive, imageArchive, absentNode,
		{name: "lagging", logHeight: middleHeight, recordHeight: middleHeight},
		{name: "continued from a store", logHeight: middleHeight, recordHeight: oldHeight, isStoreEnd: true},
		{name: "certificate without its batch", logHeight: middleHeight, recordHeight: middleHeight, certificateHeight: lastHeight},
	}
)

// modelPartition is one outcome of a disaster.
type modelPartition struct {
	members []modelNode
	archive modelNode
}

func (p modelPartition) listNodes() []modelNode { return append(slices.Clone(p.members), p.archive) }

func (p modelPartition) countMembers(condition func(modelNode) bool) (count int) {
	for _, member := range p.members {
		if condition(member) {
			count++
		}
	}
	return count
}

func (p modelPartition) findMaxHeight(getHeight func(modelNode) protocol.BatchHeight) (height protocol.BatchHeight) {
	for _, node := range p.listNodes() {
		height = max(height, getHeight(node))
	}
	return height
}

func (p modelPartition) findCertifiedHeight() protocol.BatchHeight {
	return p.findMaxHeight(func(n modelNode) protocol.BatchHeight { return max(n.logHeight, n.certificateHeight) })
}

func (p modelPartition) findLoggedHeight() protocol.BatchHeight {
	return p.findMaxHeight(func(n modelNode) protocol.BatchHeight { return n.logHeight })
}

func (p modelPartition) findRecordedHeight() protocol.BatchHeight {
	return p.findMaxHeight(func(n modelNode) protocol.BatchHeight { return n.recordHeight })
}

// judgeMember returns the judgement of self, once every running node has answered and it has fetched all that it can.
func (p modelPartition) judgeMember(self modelNode) Cause {
	answers := Answers{
		FaultLimit:   modelFaultLimit,
		MissingCount: p.countMembers(func(n modelNode) bool { return n.isDown }),
		IntactCount:  p.countMembers(modelNode.isIntact),
		PassedCount:  p.countMembers(func(n modelNode) bool { return n.hasPassed }),
	}
	if !answers.IsSufficient() || p.archive.isDown && (answers.HasFewIntact() || answers.PassedCount == 0) {
		return CauseMissingAnswers
	}
	height := p.findCertifiedHeight()
	history := History{
		Height: height, FaultLimit: modelFaultLimit,
		IsRunning: answers.IsRunning(), HasFewIntact: answers.HasFewIntact(), HasPassedMember: answers.PassedCount > 0,
		HasLog:              answers.IntactCount > 0 || self.logHeight > 0,
		IsNodeCurrent:       self.isIntact() || self.recordHeight > 0,
		IsRecordedBatchLost: p.findRecordedHeight() > height,
		IsStoredEnd:         p.archive.isStoreEnd && p.archive.logHeight == height && self.recordHeight < height,
		IsApplied:           p.findLoggedHeight() >= height,
	}
	for _, member := range p.members {
		witness := Witness{Height: member.recordHeight, IsIntact: member.isIntact()}
		if member.isFaulty {
			witness.Height = height
		}
		history.Witnesses = append(history.Witnesses, witness)
	}
	return JudgeHistory(&history)
}

// listCauses returns the judgement of each honest member that has restarted.
func (p modelPartition) listCauses() (causes []Cause) {
	for _, member := range p.members {
		if !member.isDown && !member.isFaulty && !member.hasPassed {
			causes = append(causes, p.judgeMember(member))
		}
	}
	return causes
}

func (p modelPartition) describeNodes() (names []string) {
	for _, node := range p.listNodes() {
		names = append(names, node.name)
	}
	return names
}

// listModelPartitions returns every multiset of memberKinds beside each of archiveKinds.
func listModelPartitions() (partitions []modelPartition) {
	var extendMembers func(members []modelNode, firstKind int)
	extendMembers = func(members []modelNode, firstKind int) {
		if len(members) == modelMemberCount {
			for _, archive := range archiveKinds {
				partitions = append(partitions, modelPartition{members, archive})
			}
			return
		}
		for kind := firstKind; kind < len(memberKinds); kind++ {
			extendMembers(append(slices.Clone(members), memberKinds[kind]), kind)
		}
	}
	extendMembers(nil, 0)
	return partitions
}

func TestEveryDisasterOfOnePartitionIsJudgedSafely(t *testing.T) {
	causeCounts, silentLossCount := map[Cause]int{}, 0
	partitions := listModelPartitions()
	for _, p := range partitions {
		names, height := p.describeNodes(), p.findCertifiedHeight()
		currentCount := p.countMembers(func(n modelNode) bool { return n.logHeight == lastHeight })
		absentCount := p.countMembers(func(n modelNode) bool { return n.isDown })
		hasFaultyMember := p.countMembers(func(n modelNode) bool { return n.isFaulty }) > 0
		isRunning := p.countMembers(func(n modelNode) bool { return n.hasPassed }) > modelFaultLimit
		causes := p.listCauses()
		for _, cause := range causes {
			causeCounts[cause]++
			if currentCount+absentCount >= modelMemberCount-modelFaultLimit {
				require.NotEqual(t, NeedsGovernance, cause.GetAction(), "%v is within the fault model, but has cause %s", names, cause)
			}
			if absentCount > modelFaultLimit {
				require.Equal(t, Wait, cause.GetAction(), "%v lacks answers", names)
			}
			if cause != CauseSettled {
				continue
			}
			require.LessOrEqual(t, p.findRecordedHeight(), height, "%v gives up a recorded batch", names)
			if hasFaultyMember || isRunning {
				continue
			}
			require.Equal(t, height, p.findLoggedHeight(), "%v continues after a batch that no node has", names)
			if p.countMembers(func(n modelNode) bool { return n.logHeight == height }) == 0 {
				recordCount := p.countMembers(func(n modelNode) bool { return n.recordHeight == height })
				require.Greater(t, recordCount, modelFaultLimit, "%v continues after an archive's end", names)
			}
		}
		if height < lastHeight && slices.Contains(causes, CauseSettled) {
			silentLossCount++
		}
	}
	t.Logf("%d disasters, of which %d lose batches without a trace; judgements: %v", len(partitions), silentLossCount, causeCounts)
	require.Positive(t, silentLossCount, "the cut check's model assumes that a partition can be settled on any of its batches")
}

func TestUnattendedCasesAreSettled(t *testing.T) {
	repeatMember := func(member modelNode, others ...modelNode) []modelNode {
		return append(slices.Repeat([]modelNode{member}, modelMemberCount-len(others)), others...)
	}
	for name, p := range map[string]modelPartition{
		"mass wipe":                           {repeatMember(wipedMember, survivingMember), currentArchive},
		"mass wipe with new machines":         {repeatMember(replacedMember, survivingMember), imageArchive},
		"mass wipe and a restart":             {repeatMember(wipedMember, restartedMember), currentArchive},
		"power loss":                          {repeatMember(restartedMember), currentArchive},
		"power loss with a dead member":       {repeatMember(restartedMember, absentNode), currentArchive},
		"power loss with an unreadable store": {repeatMember(restartedMember), imageArchive},
		"rollback beside a current archive":   {repeatMember(rolledBackMember), currentArchive},
	} {
		require.Equal(t, []Cause{CauseSettled}, slices.Compact(p.listCauses()), name)
	}
}
