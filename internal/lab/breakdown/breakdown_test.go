package breakdown

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/timing"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var startTime = time.Unix(1e9, 0)

// testNetwork has one partition. The clock of node i is i hours ahead.
type testNetwork struct {
	*Collector
	records []cairnv1.TimingRecords
}

func newTestNetwork(nodeCount int) *testNetwork {
	nodes := make([]netdir.Node, nodeCount)
	for index := range nodes {
		nodes[index] = netdir.Node{Name: fmt.Sprint("node-", index), APIAddress: fmt.Sprint(index), Key: protocol.PublicKey{byte(index + 1)}}
	}
	n := &testNetwork{NewCollector(&protocol.Parameters{PartitionCount: 1}, nodes), make([]cairnv1.TimingRecords, nodeCount)}
	n.StartRecording(startTime)
	return n
}

func readClock(node int, offsetMs int64) int64 {
	return startTime.Add(time.Duration(node)*time.Hour).UnixMicro() + 1000*offsetMs
}

func (n *testNetwork) addRecord(node int, height uint64, offsetsMs map[timing.Kind]int64) *cairnv1.BatchTiming {
	record := &cairnv1.BatchTiming{Height: height, EventTimesUs: make([]int64, timing.KindCount)}
	for kind, offsetMs := range offsetsMs {
		record.EventTimesUs[kind] = readClock(node, offsetMs)
	}
	n.records[node].Batches = append(n.records[node].Batches, record)
	return record
}

// addBatch adds a batch of node 0, which takes 20 ms and the time for which voter executes it. It returns its end.
func (n *testNetwork) addBatch(height uint64, startMs int64, voter int, executionMs int64) (endMs int64) {
	executedMs := startMs + 5 + executionMs
	n.addRecord(voter, height, map[timing.Kind]int64{
		timing.ProposalReceived: startMs + 5, timing.ExecutionStarted: startMs + 5, timing.Executed: executedMs, timing.Validated: executedMs,
		timing.PrepareSent: executedMs + 3, timing.CommitSigned: executedMs + 5, timing.CommitSent: executedMs + 8, timing.Applied: executedMs + 15,
	})
	leader := n.addRecord(0, height, map[timing.Kind]int64{
		timing.BuildStarted: startMs + 2, timing.Proposed: startMs + 4, timing.Locked: executedMs + 4, timing.CommitQuorumReached: executedMs + 9,
		timing.Certified: executedMs + 9, timing.Logged: executedMs + 12, timing.Applied: executedMs + 15,
	})
	leader.LastPrepareVoter, leader.LastCommitVoter = n.nodes[voter].Key.String(), n.nodes[voter].Key.String()
	return executedMs + 15
}

func (n *testNetwork) buildReport(joiners []Joiner) *Report {
	const endMs = 60_000
	endTime := startTime.Add(endMs * time.Millisecond)
	for range 2 { // The second response repeats the records.
		for index, node := range n.nodes {
			records := &n.records[index]
			records.TimeUs = readClock(index, endMs)
			response := &cairnv1.GetStatusResponse{Timing: records}
			n.AddResponse(node, n.NewRequest(node), response, endTime.Add(-time.Millisecond), endTime.Add(time.Millisecond))
		}
	}
	return n.StopRecording(endTime).BuildReport(joiners)
}

// listNonzeroSteps returns "MS MEMBER" by the name of each step.
func listNonzeroSteps(group Group) map[string]string {
	steps := map[string]string{}
	for _, step := range group.Steps {
		if step.Ms > 0 {
			steps[step.Name] = strings.TrimSpace(fmt.Sprintf("%.4g %s", step.Ms, step.Member))
		}
	}
	return steps
}

func TestSlowestBatchesNameTheirStepAndVoterDespiteClockOffsets(t *testing.T) {
	n := newTestNetwork(3)
	endMs := n.addBatch(1, 0, 1, 10)
	for height := range uint64(100) {
		if height == 50 {
			endMs = n.addBatch(height+2, endMs, 2, 500)
		} else {
			endMs = n.addBatch(height+2, endMs, 1, 10)
		}
	}
	report := n.buildReport(nil)

	require.Equal(t, 100, report.Batches.Count)
	require.Equal(t, 1, report.UntracedBatches, "the first batch has no parent")
	require.Equal(t, map[string]string{
		"batch interval": "2 node-0", "build": "2 node-0", "proposal transfer": "1 node-1", "execution": "10 node-1",
		"prepare vote write": "3 node-1", "prepare vote transfer": "1 node-1", "lock transfer": "1 node-1", "commit vote write": "3 node-1",
		"commit vote transfer": "1 node-1", "certificate write": "3 node-0", "apply": "3 node-0",
	}, listNonzeroSteps(report.Batches.Median))
	require.InDelta(t, 30, report.Batches.Median.TotalMs, 1e-6)
	require.Equal(t, "500 node-2", listNonzeroSteps(report.Batches.Slowest)["execution"])
	require.InDelta(t, 2*2+3*3, report.Batches.LimitMs, 1e-6)
	require.InDelta(t, 1, report.ClockErrorMs, 1e-6)
}

func TestIdleTimeBeforeALoadIsNoBatchInterval(t *testing.T) {
	n := newTestNetwork(2)
	n.addBatch(1, -900, 1, 10)
	n.addBatch(3, n.addBatch(2, 0, 1, 10), 1, 10)
	batches := n.buildReport(nil).Batches
	require.Equal(t, 1, batches.Count)
	require.InDelta(t, 30, batches.Slowest.TotalMs, 1e-6)
}

func TestPaymentThatMissesABatchNamesItsEntryNode(t *testing.T) {
	n := newTestNetwork(2)
	for height := range uint64(6) {
		n.addBatch(height+1, int64(height)*30, 1, 10)
	}
	paid := loadhistory.Payment{
		ScheduledAt: readClock(0, 40), SubmittedAt: readClock(0, 41), SentAt: readClock(0, 150), CompletedAt: readClock(0, 152),
		BatchHeight: 4, CreditBatchHeight: 5, Validator: "entry",
	}
	n.AddPayment(&paid)
	paid.CreditBatchHeight = 7
	n.AddPayment(&paid)
	report := n.buildReport(nil)

	require.Equal(t, map[string]string{
		"load generator": "1", "wait for a batch": "21 node-1", "admission and forwarding": "30 entry", "debit batch": "22 node-1",
		"wait for a second batch": "8 node-1", "credit batch": "22 node-1", "late debit result": "6 entry", "credit result": "2",
	}, listNonzeroSteps(report.Payments.Median))
	require.Equal(t, 1, report.UntracedPayments)
}

func TestLastJoinerIsExplainedByWhatItNeededMoreOf(t *testing.T) {
	// Each joiner has one CPU, and needs 10 s. The last one needs 10 s more.
	for name, test := range map[string]struct {
		extraSecond     *cairnv1.HostCounters
		downloadedBytes uint64
		invalidItems    uint64
		expected        string
	}{
		"stolen time":    {&cairnv1.HostCounters{StolenSeconds: 1}, 1e9, 0, CauseSlowerMachine},
		"the same work":  {&cairnv1.HostCounters{ProcessSeconds: 1}, 1e9, 0, CauseSlowerMachine},
		"twice the data": {&cairnv1.HostCounters{ProcessSeconds: 1}, 2e9, 0, CauseMoreWork},
		"idle":           {&cairnv1.HostCounters{IdleSeconds: 1}, 1e9, 0, CauseWaiting},
		"corrupt source": {&cairnv1.HostCounters{IdleSeconds: 1}, 1e9, 1, CauseFault},
	} {
		n := newTestNetwork(10)
		var joiners []Joiner
		for index, node := range n.nodes {
			joiners = append(joiners, Joiner{
				Name: node.Name, Address: node.APIAddress, StartedAt: startTime, DownloadedBytes: 1e9,
				EndSeconds: [phaseCount]float64{PhaseDownload: 8, PhaseReady: 10},
			})
			for second := range int64(21) {
				extra := float64(max(second-10, 0))
				n.records[index].HostCounters = append(n.records[index].HostCounters, &cairnv1.HostCounters{
					TimeUs: readClock(index, 1000*second), ReceivedBytes: uint64(min(second, 5)) * 2e8,
					ProcessSeconds: float64(min(second, 10)) + extra*test.extraSecond.ProcessSeconds,
					StolenSeconds:  extra * test.extraSecond.StolenSeconds, IdleSeconds: extra * test.extraSecond.IdleSeconds,
				})
			}
		}
		joiners[3].EndSeconds = [phaseCount]float64{PhaseDownload: 18, PhaseReady: 20}
		joiners[3].DownloadedBytes, joiners[3].InvalidItems = test.downloadedBytes, test.invalidItems
		report := n.buildReport(joiners)

		rejoin := report.Rejoin
		require.Equal(t, []PhaseEnd{{"state stored", 8, 8, 18}, {"ready", 10, 10, 20}}, rejoin.Phases, name)
		require.Len(t, rejoin.Last, 1, name)
		require.Equal(t, []string{"node-3", "state stored", test.expected}, []string{rejoin.Last[0].Name, rejoin.Last[0].Phase, rejoin.Last[0].Cause}, name)
		require.InDelta(t, 9*8+10, rejoin.Download.NodeSeconds, 1e-6, name)
		require.InDelta(t, 10, report.Hosts[3].Seconds, 1e-6, "the hosts' time ends when 90%% are ready")
		require.InDelta(t, float64(test.downloadedBytes)/2e8, rejoin.LimitSeconds, 1e-6, name)
		rejoin.LowerLimit(1e8, "a slower copy")
		require.Contains(t, rejoin.LimitBasis, "200 MB/s", name)
	}
}

func TestClockEstimateKeepsItsBestBoundsUntilTheClockSteps(t *testing.T) {
	precise := clockEstimate{}.narrow(1000, 1510, 1020)
	require.EqualValues(t, 500, precise.getLead())
	require.EqualValues(t, 500, precise.narrow(2000, 9000, 9000).getLead())
	require.EqualValues(t, -1010, precise.narrow(2000, 1000, 2020).getLead())
}

func TestEarlierReleaseGivesAReportWithoutSteps(t *testing.T) {
	n := newTestNetwork(1)
	n.AddResponse(n.nodes[0], n.NewRequest(n.nodes[0]), &cairnv1.GetStatusResponse{}, startTime, startTime)
	joiner := Joiner{Address: "0", StartedAt: startTime, DownloadedBytes: 1, EndSeconds: [phaseCount]float64{PhaseReady: 2}}
	var text strings.Builder
	n.StopRecording(startTime).BuildReport([]Joiner{joiner}).WriteTables(&text)
	require.Contains(t, text.String(), "The rejoin took 2.00 s, no limit")
	require.Contains(t, text.String(), CauseUnknown)
	require.NotContains(t, text.String(), "median")
}
