package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

func newPrefix(length uint64) Prefix { return Prefix{length, protocol.Hash{byte(length)}} }

func newCommittee(epoch protocol.Epoch) Committee {
	return Committee{epoch, protocol.Hash{byte(epoch)}}
}

// newConsistentEvidence returns two cold partitions. The admin partition 0 has switched to epoch 2, and has sent 9 messages.
func newConsistentEvidence() *Evidence {
	source := &Tip{
		Height: 50, IsFinal: true, Committee: newCommittee(2), Consumed: make([]Prefix, 2),
		Outgoing: []Outgoing{1: {Acknowledged: newPrefix(3), Sent: newPrefix(9), AckHeight: 30, Proven: []Prefix{newPrefix(5)}}},
		Change:   &CommitteeChange{Previous: newCommittee(1), Next: newCommittee(2), ReadinessHeights: []protocol.BatchHeight{40, 40}},
	}
	destination := &Tip{Height: 40, IsFinal: true, Committee: newCommittee(1), Outgoing: make([]Outgoing, 2), Consumed: []Prefix{newPrefix(5), {}}}
	return &Evidence{FaultLimit: 1, ChecksCut: true, Partitions: []Partition{{Own: StateSettled, Tip: source}, {Own: StateSettled, Tip: destination}}}
}

func TestCutCheckNamesThePartitionThatHasLostSomething(t *testing.T) {
	for name, test := range map[string]struct {
		alterTips func(source, destination *Tip)
		expected  Decision
	}{
		"consistent":            {func(_, _ *Tip) {}, Decision{Cause: CauseSettled}},
		"everything consumed":   {func(_, d *Tip) { d.Consumed[0] = newPrefix(9) }, Decision{Cause: CauseSettled}},
		"everything acked":      {func(_, d *Tip) { d.Consumed[0] = newPrefix(3) }, Decision{Cause: CauseSettled}},
		"lost debit":            {func(_, d *Tip) { d.Consumed[0] = newPrefix(10) }, Decision{CauseInconsistentStream, 0}},
		"lost credit":           {func(_, d *Tip) { d.Consumed[0] = newPrefix(2) }, Decision{CauseInconsistentStream, 1}},
		"lost header of an ack": {func(s, _ *Tip) { s.Outgoing[1].AckHeight = 41 }, Decision{CauseInconsistentStream, 1}},
		"replaced messages":     {func(_, d *Tip) { d.Consumed[0].Accumulator[1] = 1 }, Decision{CauseInconsistentStream, 0}},
		"unproven prefix":       {func(s, _ *Tip) { s.Outgoing[1].Proven = nil }, Decision{CauseMissingTip, 1}},
		"gap in the source": {func(s, _ *Tip) {
			s.Outgoing[1].Proven, s.Outgoing[1].HasGap = nil, true
		}, Decision{Cause: CauseSettled}},
		"short tip that may be old": {func(_, d *Tip) {
			d.Consumed[0], d.IsFinal = newPrefix(2), false
		}, Decision{CauseMissingTip, 1}},
		"lost change":       {func(_, d *Tip) { d.Committee = newCommittee(3) }, Decision{CauseInconsistentCommittee, 0}},
		"replaced change":   {func(_, d *Tip) { d.Committee.Hash[1] = 1 }, Decision{CauseInconsistentCommittee, 0}},
		"lost epoch switch": {func(_, d *Tip) { d.Committee = newCommittee(0) }, Decision{CauseInconsistentCommittee, 1}},
		"lost readiness":    {func(_, d *Tip) { d.Height-- }, Decision{CauseInconsistentCommittee, 1}},
		"malformed tip":     {func(_, d *Tip) { d.Consumed = nil }, Decision{CauseMissingTip, 1}},
	} {
		evidence := newConsistentEvidence()
		test.alterTips(evidence.Partitions[0].Tip, evidence.Partitions[1].Tip)
		require.Equal(t, test.expected, Decide(evidence), name)
	}
}

func TestOldTipOfARunningPartitionProvesNoLoss(t *testing.T) {
	evidence := newConsistentEvidence()
	evidence.Partitions[1].Tip.Consumed[0] = newPrefix(2)
	evidence.Partitions[1].Members[StatePassed] = 2
	require.Equal(t, Decision{CauseMissingTip, 1}, Decide(evidence))

	evidence.IsRunning = true
	require.Equal(t, Continue, Decide(evidence).GetAction())
}

func TestTipCountsOnlyIfItConfirmsTheOwn(t *testing.T) {
	for _, isFinal := range []bool{false, true} {
		evidence := newConsistentEvidence()
		own, other := &evidence.Partitions[0], &evidence.Partitions[1]
		own.Tip.HeaderHash, other.Tip.IsFinal = protocol.Hash{1}, isFinal
		require.Equal(t, Decision{CauseMissingTip, 1}, Decide(evidence))

		other.ConfirmedHash = own.Tip.HeaderHash
		require.Equal(t, Continue, Decide(evidence).GetAction())
	}
}

func TestMoreThanFMembersReplaceAMissingTipButOutweighNoContradiction(t *testing.T) {
	evidence := newConsistentEvidence()
	require.Equal(t, []protocol.PartitionID{0, 1}, ListCheckedPartitions(evidence))
	own, other := &evidence.Partitions[0], &evidence.Partitions[1]
	own.CheckedCount, other.CheckedCount = 2, 2

	other.Tip.Consumed[0] = newPrefix(10)
	require.Equal(t, Decision{CauseInconsistentStream, 0}, Decide(evidence))
	require.Equal(t, []protocol.PartitionID{0}, ListCheckedPartitions(evidence))
	other.Tip = nil
	require.Equal(t, Continue, Decide(evidence).GetAction())
	other.CheckedCount = 1
	require.Equal(t, Decision{CauseMissingTip, 1}, Decide(evidence))
	own.Tip, other.CheckedCount = nil, 2
	require.Equal(t, Decision{CauseMissingTip, 0}, Decide(evidence))
	evidence.HasCheckedCut = true
	require.Equal(t, Continue, Decide(evidence).GetAction())
}

func TestMemberBelievesItsOwnValidatorOrMoreThanFMembers(t *testing.T) {
	for name, test := range map[string]struct {
		other                      Partition
		expectedCold, expectedWarm Cause
	}{
		"silence":              {Partition{}, CausePartitionUnknown, CauseSettled},
		"own node":             {Partition{Own: StateSettled}, CauseSettled, CauseSettled},
		"f settled":            {Partition{Members: Reports{StatePassed: 1}}, CausePartitionUnknown, CauseSettled},
		"f+1 settled":          {Partition{Members: Reports{StateSettled: 1, StatePassed: 1}}, CauseSettled, CauseSettled},
		"f refuse":             {Partition{Own: StateSettled, Members: Reports{StateRefused: 1}}, CauseSettled, CauseSettled},
		"f+1 refuse":           {Partition{Own: StatePassed, Members: Reports{StateRefused: 2}}, CausePartitionRefused, CausePartitionRefused},
		"f+1 unsettled":        {Partition{Members: Reports{StateRefused: 1, StateInDoubt: 1}}, CausePartitionInDoubt, CausePartitionInDoubt},
		"own node refuses":     {Partition{Own: StateRefused, Members: Reports{StateSettled: 3}}, CausePartitionRefused, CausePartitionRefused},
		"own node is isolated": {Partition{Own: StateInDoubt, Members: Reports{StatePassed: 2}}, CauseSettled, CauseSettled},
	} {
		evidence := &Evidence{FaultLimit: 1, Partitions: []Partition{{Own: StateSettled}, test.other}}
		require.Equal(t, test.expectedCold, Decide(evidence).Cause, name)
		evidence.Partitions[0].Members[StatePassed] = 2
		require.Equal(t, test.expectedWarm, Decide(evidence).Cause, name)
	}
}

func TestTipSurvivesItsEncoding(t *testing.T) {
	tip := newConsistentEvidence().Partitions[0].Tip
	tip.Timestamp, tip.HeaderHash, tip.Outgoing[1].HasGap = 7, protocol.Hash{8}, true

	decoded, err := codec.Decode[Tip](codec.Encode(tip))

	require.NoError(t, err)
	require.Equal(t, tip, decoded)
}
