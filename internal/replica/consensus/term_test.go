package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// newTermView returns a voter's view after a batch that names member 0, with every member active.
func newTermView(memberCount int, version uint32) *view {
	f := newFixture(memberCount, 0)
	f.changeEpochs(func(record *protocol.EpochRecord) { record.ProtocolVersion = version })
	v := &view{tip: hashCertificate(&protocol.Certificate{Header: protocol.Header{Height: 1}})}
	v.config.Verifier, v.network = f.newVerifier(nil, 0), f.genesis.Network()
	v.committee = v.newCommittee(0)
	v.tip.Header.Leadership.Active = newMemberSet(memberCount, nil)
	return v
}

func newMemberSet(memberCount int, omitted []protocol.MemberIndex) (set protocol.MemberSet) {
	for member := range protocol.MemberIndex(memberCount) {
		if !slices.Contains(omitted, member) {
			set.Add(member)
		}
	}
	return set
}

// listAcceptedTerms returns the new terms that v accepts in header, by trial.
func listAcceptedTerms(v *view, header protocol.Header, round protocol.Round) (accepted []protocol.Leadership) {
	parent := v.tip.Header.Leadership
	withProposer := parent.PastLeaders
	withProposer.Add(v.committee.findLeader(&v.tip.Header, round))
	var onlyProposer protocol.MemberSet
	onlyProposer.Add(v.committee.findLeader(&v.tip.Header, round))
	for leader := range protocol.MemberIndex(len(v.committee.keys)) {
		for _, past := range []protocol.MemberSet{{}, onlyProposer, parent.PastLeaders, withProposer} {
			if v.committee.record.HasVersion(protocol.Version2) {
				past.Add(leader)
			}
			header.Leadership = protocol.Leadership{Leader: leader, TermStart: header.Timestamp, Active: header.Leadership.Active, PastLeaders: past}
			if v.checkLeadership(&header, round) == nil && !slices.Contains(accepted, header.Leadership) {
				accepted = append(accepted, header.Leadership)
			}
		}
	}
	return accepted
}

// countCapturedTerms returns the longest run of terms, of termCount, that colluders get. Each proposer names a colluder if
// voters accept any header that does. It leaves the first correct members of the schedule out of the active set, and any term may end by a timeout.
func countCapturedTerms(v *view, colluders []protocol.MemberIndex, termCount int, random *rand.Rand) (longest int) {
	memberCount, record := len(v.committee.keys), v.committee.record
	isCorrect := func(member protocol.MemberIndex) bool { return !slices.Contains(colluders, member) }
	runLength := 0
	for range termCount {
		header := protocol.Header{Height: v.tip.Header.Height + 1, Timestamp: v.tip.Header.Timestamp + 1}
		var round protocol.Round
		if record.HasVersion(protocol.Version2) && random.IntN(3) == 0 {
			round = 1
			runLength++
			if isCorrect(v.committee.findLeader(&v.tip.Header, round)) {
				runLength = 0
			}
			longest = max(longest, runLength)
		}
		omitted := newRotation(memberCount).listMembers(v.committee.findLeader(&v.tip.Header, round), isCorrect)[:record.FaultLimit()]
		header.Leadership.Active = newMemberSet(memberCount, omitted)
		proposer := v.committee.findLeader(&v.tip.Header, round)
		accepted := slices.DeleteFunc(listAcceptedTerms(v, header, round), func(term protocol.Leadership) bool {
			return round > 0 && term.Leader == proposer
		})
		index := slices.IndexFunc(accepted, func(term protocol.Leadership) bool { return !isCorrect(term.Leader) })
		runLength++
		if index < 0 {
			index, runLength = random.IntN(len(accepted)), 0
		}
		header.Leadership = accepted[index]
		v.tip, longest = hashCertificate(&protocol.Certificate{Header: header}), max(longest, runLength)
	}
	return longest
}

func TestThreeOfFortyKeepTheLeadershipOnlyInVersion1(t *testing.T) {
	t.Parallel()
	const termCount = 200
	order := newRotation(40)
	colluders := []protocol.MemberIndex{0, order.getSuccessor(0, 13), order.getSuccessor(0, 26)}
	require.Equal(t, termCount, countCapturedTerms(newTermView(40, protocol.Version1), colluders, termCount, rand.New(rand.NewPCG(1, 0))))
	require.Equal(t, len(colluders), countCapturedTerms(newTermView(40, protocol.Version2), colluders, termCount, rand.New(rand.NewPCG(1, 0))))
}

func TestColludersGetAtMostTwoConsecutiveTermsEach(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		memberCount := rapid.IntRange(4, 13).Draw(t, "memberCount")
		var colluders []protocol.MemberIndex
		for _, member := range rapid.SliceOfNDistinct(rapid.IntRange(0, memberCount-1), 1, (memberCount-1)/3, rapid.ID).Draw(t, "colluders") {
			colluders = append(colluders, protocol.MemberIndex(member))
		}
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		require.LessOrEqual(t, countCapturedTerms(newTermView(memberCount, protocol.Version2), colluders, 30, random), 2*len(colluders))
	})
}

func TestVersion1AcceptsOnlyTheFirstActiveMembersOfTheSchedule(t *testing.T) {
	t.Parallel()
	v, order := newTermView(40, protocol.Version1), newRotation(40)
	for slot := uint64(1); slot <= 40; slot++ {
		header := protocol.Header{Height: 2, Timestamp: protocol.Timestamp(slot * uint64(protocol.DefaultLeaderTerm.Milliseconds()))}
		header.Leadership.Active = newMemberSet(40, []protocol.MemberIndex{order.getSuccessor(0, slot+1)})
		var expected []protocol.Leadership
		for _, step := range []uint64{0, 2, 3, 4, 5} {
			expected = append(expected, protocol.Leadership{Leader: order.getSuccessor(0, slot+step), TermStart: header.Timestamp, Active: header.Leadership.Active})
		}
		require.ElementsMatch(t, expected, listAcceptedTerms(v, header, 0))
	}
}

func TestEveryMemberLeadsOneOfAnyConsecutiveRounds(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		memberCount := rapid.IntRange(1, 100).Draw(t, "memberCount")
		members := &committee{keys: make([]protocol.PublicKey, memberCount), record: &protocol.EpochRecord{Members: make([]protocol.Member, memberCount)}}
		drawMember := rapid.Uint16Range(0, uint16(memberCount-1))
		parent := &protocol.Header{Height: 1}
		parent.Leadership.Leader = protocol.MemberIndex(drawMember.Draw(t, "leader"))
		for _, member := range rapid.SliceOf(drawMember).Draw(t, "active") {
			parent.Leadership.Active.Add(protocol.MemberIndex(member))
		}
		for _, member := range rapid.SliceOf(drawMember).Draw(t, "pastLeaders") {
			parent.Leadership.PastLeaders.Add(protocol.MemberIndex(member))
		}
		firstRound, leaders := rapid.IntRange(0, 1000).Draw(t, "firstRound"), map[protocol.MemberIndex]bool{}
		for offset := range memberCount {
			leaders[members.findLeader(parent, protocol.Round(firstRound+offset))] = true
		}
		require.Len(t, leaders, memberCount)
	})
}

func TestScheduleSpreadsPartitionsEvenly(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		memberCount, partitionCount := rapid.IntRange(1, 100).Draw(t, "memberCount"), rapid.IntRange(1, 64).Draw(t, "partitionCount")
		v := &view{tip: hashCertificate(&protocol.Certificate{})}
		v.committee = &committee{record: &protocol.EpochRecord{Members: make([]protocol.Member, memberCount), ProtocolVersion: protocol.Version2}}
		v.network = &protocol.Network{Parameters: protocol.Parameters{PartitionCount: partitionCount}}
		header := &protocol.Header{Timestamp: protocol.Timestamp(rapid.Int64Range(0, 1<<42).Draw(t, "timestamp"))}
		ledCounts := make([]int, memberCount)
		for header.Partition = range protocol.PartitionID(partitionCount) {
			leader := v.newTermRules(header, v.committee.record, 0).scheduled
			ledCounts[leader]++
			require.LessOrEqual(t, ledCounts[leader], (partitionCount+memberCount-1)/memberCount)
		}
	})
}

// This test is expected to fail: it passes while the bug shows. See journal/bugs/colluders-outlast-an-operation.md.
func TestKnownBugColludersHoldTermsForLongerThanAnOperationLives(t *testing.T) {
	t.Parallel()
	const depositionTime = 6 * time.Second
	v := newTermView(40, protocol.Version3)
	termCount := 1 // Member 0 leads, and members 0 to f-1 collude.
	for ; termCount < 40; termCount++ {
		header := protocol.Header{Height: v.tip.Header.Height + 1, Timestamp: v.tip.Header.Timestamp + 1, Leadership: v.tip.Header.Leadership}
		accepted := listAcceptedTerms(v, header, 0)
		index := slices.IndexFunc(accepted, func(term protocol.Leadership) bool { return int(term.Leader) < v.committee.record.FaultLimit() })
		if index < 0 {
			break
		}
		header.Leadership = accepted[index]
		v.tip = hashCertificate(&protocol.Certificate{Header: header})
	}
	require.Greater(t, time.Duration(termCount)*depositionTime, protocol.DefaultParameters().OperationTTL,
		"the bug is fixed: require that a correct member leads within an operation's lifetime")
}
