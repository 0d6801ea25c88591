package maintenance

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// mockMember always reports that it is healthy, so only reservations can make an outage unsafe.
type mockMember struct {
	node      client.Node
	book      *Book
	startTime time.Time
	// isFaulty members acknowledge every reservation, and report only claims.
	isFaulty bool
	claims   []*cairnv1.Reservation
	// isDeaf members receive no reservation.
	isDeaf bool
}

// mockNetwork delays each call at random, and loses a fraction of the writes.
type mockNetwork struct {
	t            *testing.T
	committee    *protocol.EpochRecord
	mutex        sync.Mutex
	random       *rand.Rand
	members      []*mockMember
	lossFraction float64
}

func newMockNetwork(t *testing.T, memberCount int, seed uint64) *mockNetwork {
	n := &mockNetwork{t: t, committee: &protocol.EpochRecord{}, random: rand.New(rand.NewPCG(seed, 0))}
	for index := range memberCount {
		node := client.Node{Name: fmt.Sprint("member-", index), Key: protocol.PublicKey{byte(index + 1)}}
		n.members = append(n.members, &mockMember{node: node})
		n.committee.Members = append(n.committee.Members, protocol.Member{Name: node.Name, Key: node.Key})
		n.restartMember(index, true)
	}
	return n
}

func (n *mockNetwork) restartMember(index int, losesFile bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	member, path := n.members[index], filepath.Join(n.t.TempDir(), "reservations.json")
	if !losesFile {
		path = member.book.path
	}
	member.startTime = time.Now()
	var err error
	member.book, err = OpenBook(path, member.node.Key)
	assert.NoError(n.t, err)
}

func (n *mockNetwork) drawFraction() float64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.random.Float64()
}

func (n *mockNetwork) delayMessage() {
	time.Sleep(time.Duration(n.drawFraction() * float64(400*time.Millisecond)))
}

func (n *mockNetwork) describeMember(member *mockMember) *cairnv1.NodeStatus {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := time.Now().UnixMilli()
	status := &cairnv1.NodeStatus{TimeMs: now, StartTimeMs: member.startTime.UnixMilli(), Reservations: member.book.ListReservations(), Draining: member.book.IsDraining(), Partitions: []*cairnv1.PartitionStatus{{
		Ready: true, BatchTimestampMs: now, Consensus: &cairnv1.ConsensusStatus{Voting: true, Intact: true, HasWithdrawn: true},
		Log: &cairnv1.LogStatus{FirstBatchHeight: 1, LastBatchHeight: 1, IntactRanges: []*cairnv1.BatchRange{{FirstBatchHeight: 1, LastBatchHeight: 1}}},
	}}}
	status.ExpiredReservations = member.book.ListExpiredReservations()
	if member.isFaulty {
		status.Draining = true
		status.Reservations = member.claims
	}
	return status
}

func (n *mockNetwork) newOperator() *Operator {
	return &Operator{
		printProgress: func(string) {},
		collectSurvey: func(context.Context) (*netstatus.Survey, error) {
			survey := &netstatus.Survey{Committee: n.committee, PartitionCount: 1, Nodes: make([]netstatus.NodeReport, len(n.members))}
			var calls sync.WaitGroup
			for index, member := range n.members {
				calls.Go(func() {
					n.delayMessage()
					survey.Nodes[index] = netstatus.NodeReport{Node: member.node, Status: n.describeMember(member)}
				})
			}
			calls.Wait()
			return survey, nil
		},
		callNode: func(_ context.Context, node client.Node, reservations []*cairnv1.Reservation) ([]*cairnv1.Reservation, error) {
			n.delayMessage()
			if n.drawFraction() < n.lossFraction {
				return nil, errors.New("connection reset")
			}
			n.mutex.Lock()
			defer n.mutex.Unlock()
			member := n.members[slices.IndexFunc(n.members, func(each *mockMember) bool { return each.node.Key == node.Key && each.node.Address == node.Address })]
			if member.isDeaf {
				return nil, errors.New("deadline exceeded")
			}
			if member.isFaulty {
				return reservations, nil
			}
			err := member.book.StoreReservations(reservations)
			return member.book.ListReservations(), err
		},
	}
}

func (n *mockNetwork) beginOutage(name string) error {
	_, err := n.newOperator().Begin(n.t.Context(), name, time.Hour, 0)
	return err
}

func requireUnsafe(t *testing.T, err error, expectedText string) {
	t.Helper()
	require.ErrorAs(t, err, new(*UnsafeError))
	require.ErrorContains(t, err, expectedText)
}

func TestConcurrentJobsNeverExceedTheMargin(t *testing.T) {
	const memberCount, jobCount, faultyCount, maxOutages = 10, 12, 3, 2
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			n := newMockNetwork(t, memberCount, seed)
			n.lossFraction = 0.1
			for _, member := range n.members[:faultyCount] {
				member.isFaulty = true
			}
			var jobs sync.WaitGroup
			var mutex sync.Mutex
			outages, mostOutages := map[int]bool{}, 0
			for job := range jobCount {
				index := job % memberCount
				name := n.members[index].node.Name
				jobs.Go(func() {
					if _, err := n.newOperator().Begin(t.Context(), name, time.Minute, time.Hour); !assert.NoError(t, err, "seed %d", seed) {
						return
					}
					mutex.Lock()
					assert.False(t, outages[index], "seed %d: two jobs hold %s", seed, name)
					outages[index] = true
					mostOutages = max(mostOutages, len(outages))
					mutex.Unlock()
					n.restartMember(index, false)
					assert.NoError(t, async.Sleep(t.Context(), 10*time.Second))
					mutex.Lock()
					delete(outages, index)
					mutex.Unlock()
					_, _ = n.newOperator().End(t.Context(), name, true) // After lost writes, the reservation expires.
				})
			}
			jobs.Wait()
			require.Equal(t, maxOutages, mostOutages, "seed %d", seed)
		})
	}
}

func TestSimultaneousRequestsGrantExactlyOneWithoutWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newMockNetwork(t, 7, 1)
		results := make(chan error)
		for _, member := range n.members {
			go func() { results <- n.beginOutage(member.node.Name) }()
		}
		grantCount := 0
		for range n.members {
			if err := <-results; err == nil {
				grantCount++
			} else {
				requireUnsafe(t, err, "is reserved for another")
			}
		}
		require.Equal(t, 1, grantCount)
	})
}

func TestReservationOutlastsRestartsAndTheReplacementOfEveryOtherMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newMockNetwork(t, 10, 1)
		require.NoError(t, n.beginOutage("member-0"))
		for index := 1; index < len(n.members); index++ {
			require.NoError(t, n.beginOutage(n.members[index].node.Name))
			n.restartMember(index, true)
			_, err := n.newOperator().End(t.Context(), n.members[index].node.Name, true)
			require.NoError(t, err)
		}
		for index := range n.members {
			n.restartMember(index, false)
		}
		require.NoError(t, n.beginOutage("member-1"))
		requireUnsafe(t, n.beginOutage("member-2"), "member-0 is reserved")
	})
}

func TestRequestWaitsForTheDecisionOfALaterOne(t *testing.T) {
	for _, decision := range []cairnv1.ReservationState{stateGranted, stateReleased} {
		synctest.Test(t, func(t *testing.T) {
			n := newMockNetwork(t, 7, 1)
			storeLaterRequest := func(state cairnv1.ReservationState) {
				for _, member := range n.members {
					require.NoError(t, member.book.StoreReservations([]*cairnv1.Reservation{{Id: "z", Key: n.members[1].node.Key.String(), State: state, RemainingMs: 60_000}}))
				}
			}
			storeLaterRequest(stateRequested)
			result := make(chan error, 1)
			go func() { result <- n.beginOutage("member-0") }()
			time.Sleep(10 * time.Second)
			require.Empty(t, result)
			storeLaterRequest(decision)
			require.Equal(t, decision == stateGranted, errors.As(<-result, new(*UnsafeError)))
		})
	}
}

func TestReservationExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newMockNetwork(t, 7, 1)
		require.NoError(t, n.beginOutage("member-0"))
		time.Sleep(59 * time.Minute)
		require.True(t, n.members[0].book.IsDraining())
		requireUnsafe(t, n.beginOutage("member-0"), "by another job")
		time.Sleep(time.Minute)
		require.False(t, n.members[0].book.IsDraining())
		require.NoError(t, n.beginOutage("member-1"))
	})
}

func TestFaultyMembersCannotInventAReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newMockNetwork(t, 7, 1)
		for _, member := range n.members[:2] {
			member.isFaulty = true
			member.claims = []*cairnv1.Reservation{{Id: "0", Key: n.members[6].node.Key.String(), State: stateGranted, RemainingMs: 1 << 62}, {Key: "?"}}
		}
		require.NoError(t, n.beginOutage("member-3"))
	})
}

func TestOutageIsRefusedUnlessAQuorumStoresIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newMockNetwork(t, 7, 1)
		n.lossFraction = 1
		requireUnsafe(t, n.beginOutage("member-0"), "0 members stored")
	})
}

func TestBookKeepsTheLatestStateAndRefusesInvalidReservations(t *testing.T) {
	self := protocol.PublicKey{1}
	book, err := OpenBook(filepath.Join(t.TempDir(), "reservations.json"), self)
	require.NoError(t, err)
	store := func(id, key string, state cairnv1.ReservationState, remaining time.Duration) error {
		return book.StoreReservations([]*cairnv1.Reservation{{Id: id, Key: key, State: state, RemainingMs: remaining.Milliseconds()}})
	}
	require.ErrorContains(t, store("", self.String(), stateGranted, time.Hour), "id has 0 bytes")
	require.ErrorContains(t, store("id", "alpha", stateGranted, time.Hour), "reservation key")
	require.ErrorContains(t, store("id", self.String(), 0, time.Hour), "state is")
	require.ErrorContains(t, store("id", self.String(), stateGranted, 2*MaxDuration), "remaining_ms")

	require.NoError(t, store("id", self.String(), stateGranted, time.Hour))
	require.True(t, book.IsDraining())
	restarted, err := OpenBook(book.path, self)
	require.NoError(t, err)
	require.Len(t, restarted.ListReservations(), 1)
	require.False(t, restarted.IsDraining())

	require.NoError(t, store("id", self.String(), stateReleased, time.Hour))
	require.NoError(t, store("id", self.String(), stateGranted, time.Hour))
	require.Empty(t, book.ListReservations())
	require.False(t, book.IsDraining())
}
