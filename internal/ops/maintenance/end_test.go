package maintenance

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (n *mockNetwork) requireEnd(name string, waitsForRejoin bool, expected EndResult) {
	n.t.Helper()
	result, err := n.newOperator().End(n.t.Context(), name, waitsForRejoin)
	require.NoError(n.t, err)
	require.Equal(n.t, expected, result)
}

func TestLateEndKeepsTheReservationOfTheNextJob(t *testing.T) {
	for _, missesGrant := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n := newMockNetwork(t, 7, 1)
			require.NoError(t, n.beginOutage("member-0"))
			time.Sleep(2 * time.Hour)
			n.restartMember(0, false)
			n.members[0].isDeaf = missesGrant
			require.NoError(t, n.beginOutage("member-0"))
			n.members[0].isDeaf = false

			n.requireEnd("member-0", true, EndedExpiredOutage)
			requireUnsafe(t, n.beginOutage("member-1"), "member-0 is reserved")
			n.requireEnd("member-0", true, ReleasedReservation)
			require.NoError(t, n.beginOutage("member-1"))
		})
	}
}

func TestEndReleasesAnOutageThatFollowedThatOfADeadJob(t *testing.T) {
	for _, isStoppedAtGrant := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			n := newMockNetwork(t, 7, 1)
			require.NoError(t, n.beginOutage("member-0"))
			time.Sleep(2 * time.Hour)
			n.members[0].isDeaf = isStoppedAtGrant
			require.NoError(t, n.beginOutage("member-0"))
			n.members[0].isDeaf = false
			n.restartMember(0, false)
			n.requireEnd("member-0", true, ReleasedReservation)
			require.NoError(t, n.beginOutage("member-1"))
		})
	}
}

func TestEndEndsTheDrainOfANodeThatMissedItsRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newMockNetwork(t, 7, 1)
		require.NoError(t, n.beginOutage("member-0"))
		n.members[0].isDeaf = true
		n.requireEnd("member-0", false, ReleasedReservation)
		require.True(t, n.members[0].book.IsDraining())

		time.AfterFunc(10*time.Second, func() {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			n.members[0].isDeaf = false
		})
		n.requireEnd("member-0", true, NoReservation)
		require.False(t, n.members[0].book.IsDraining())
	})
}

// requireEndOfARepeatedJob lets firstJob die with one of a validator's two nodes stopped. Job "-second" repeats its begin, and endingJob ends it.
func requireEndOfARepeatedJob(t *testing.T, firstJob, endingJob string, expected EndResult) {
	synctest.Test(t, func(t *testing.T) {
		n := newMockNetwork(t, 7, 1)
		n.members = append(n.members, &mockMember{node: n.members[0].node})
		n.members[7].node.Address = "second"
		n.restartMember(7, true)
		newOperator := func(jobID string) *Operator {
			operator := n.newOperator()
			operator.jobID = jobID
			return operator
		}
		_, err := newOperator(firstJob).Begin(t.Context(), "member-0", time.Hour, 0)
		require.NoError(t, err)
		n.members[7].isDeaf = true
		time.Sleep(2 * time.Hour)
		_, err = newOperator("-second").Begin(t.Context(), "member-0", time.Hour, 0)
		require.NoError(t, err)
		n.members[7].isDeaf = false
		n.restartMember(7, false)

		result, err := newOperator(endingJob).End(t.Context(), "member-0", true)
		require.NoError(t, err)
		require.Equal(t, expected, result, "first job %s, ending job %s", firstJob, endingJob)
	})
}

func TestEndTellsARepeatedJobFromALateOneOnAValidatorWithTwoNodes(t *testing.T) {
	requireEndOfARepeatedJob(t, "-first", "-second", ReleasedReservation)
	requireEndOfARepeatedJob(t, "-first", "-first", EndedExpiredOutage)
}

// Once the bug is fixed, the result is ReleasedReservation.
func TestKnownBugRepeatedJobOfTheSameParentNeedsASecondEnd(t *testing.T) {
	requireEndOfARepeatedJob(t, "-second", "-second", EndedExpiredOutage)
}
