package web

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/health"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// newSurvey returns a survey of one partition with one member for each status. A nil status is an unreachable node.
func newSurvey(timeMs int64, statuses ...*cairnv1.PartitionStatus) *netstatus.Survey {
	survey := &netstatus.Survey{Committee: &protocol.EpochRecord{}, PartitionCount: 1}
	for index, status := range statuses {
		report := netstatus.NodeReport{Node: client.Node{Key: protocol.PublicKey{byte(index + 1)}, Address: string(rune('a' + index))}}
		if status == nil {
			report.Err = errors.New("connection refused")
		} else {
			report.Status = &cairnv1.NodeStatus{TimeMs: timeMs, StartTimeMs: 1, Ready: status.Ready, Partitions: []*cairnv1.PartitionStatus{status}}
		}
		survey.Nodes = append(survey.Nodes, report)
		survey.Committee.Members = append(survey.Committee.Members, protocol.Member{Key: report.Node.Key})
	}
	return survey
}

func newVotingStatus(fastCount, slowCount uint64) *cairnv1.PartitionStatus {
	return &cairnv1.PartitionStatus{
		Ready: true, Consensus: &cairnv1.ConsensusStatus{Voting: true, Intact: true},
		Traffic: &cairnv1.TrafficStatus{Credits: fastCount + slowCount, LatencyBoundsMs: []uint64{100, 200}, LatencyCounts: []uint64{fastCount, slowCount, 0}},
	}
}

func TestSampleUsesTheMedianReplica(t *testing.T) {
	var actual sample
	actual.measureTraffic(
		newSurvey(1000, newVotingStatus(0, 0), newVotingStatus(500, 500), newVotingStatus(7, 7)),
		newSurvey(3000, newVotingStatus(1e9, 0), newVotingStatus(580, 520), newVotingStatus(7, 7)))
	require.InDelta(t, 50, *actual.PaymentsPerSecond, 1e-9)
	require.InDelta(t, 62.5, *actual.P50Ms, 1e-9)
	require.InDelta(t, 195, *actual.P99Ms, 1e-9)
}

func TestLatencyAboveTheLastBoundIsMarked(t *testing.T) {
	later := newVotingStatus(10, 10)
	later.Traffic.LatencyCounts[2] = 5
	var actual sample
	actual.measureTraffic(newSurvey(1000, newVotingStatus(0, 0)), newSurvey(2000, later))
	require.Less(t, *actual.P50Ms, float64(actual.MaxLatencyMs))
	require.InDelta(t, actual.MaxLatencyMs, *actual.P99Ms, 0)
}

func TestSlowSurveyDelaysNoPageThatHasData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared observer
		defer shared.waitUntilIdle()
		surveyCount := 0
		collectSurvey := func() (*netstatus.Survey, error) {
			surveyCount++
			time.Sleep(nodeTimeout)
			return newSurvey(0, nil), nil
		}
		var pages sync.WaitGroup
		for range 9 {
			pages.Go(func() {
				for request := range 10 {
					start := time.Now()
					observed, err := shared.getObservation(t.Context(), collectSurvey)
					assert.NoError(t, err)
					assert.True(t, request == 0 || time.Since(start) <= refreshTimeout)
					assert.Less(t, time.Since(observed.startTime), 3*nodeTimeout)
					time.Sleep(time.Second)
				}
			})
		}
		pages.Wait()
		shared.waitUntilIdle()
		require.LessOrEqual(t, surveyCount, 7)
	})
}

func TestSampleIgnoresIncomparableCounters(t *testing.T) {
	for name, modifyReport := range map[string]func(*netstatus.NodeReport){
		"unreachable":       func(r *netstatus.NodeReport) { r.Status = nil },
		"restarted":         func(r *netstatus.NodeReport) { r.Status.StartTimeMs++ },
		"clock unchanged":   func(r *netstatus.NodeReport) { r.Status.TimeMs = 1000 },
		"counter decreased": func(r *netstatus.NodeReport) { r.Status.Partitions[0].Traffic.Credits = 1 },
		"no counters":       func(r *netstatus.NodeReport) { r.Status.Partitions[0].Traffic = nil },
		"no buckets":        func(r *netstatus.NodeReport) { r.Status.Partitions[0].Traffic.LatencyCounts = nil },
		"unknown partition": func(r *netstatus.NodeReport) { r.Status.Partitions[0].Partition = 9 },
	} {
		current := newSurvey(2000, newVotingStatus(20, 20))
		modifyReport(&current.Nodes[0])
		var actual sample
		actual.measureTraffic(newSurvey(1000, newVotingStatus(10, 10)), current)
		require.Zero(t, actual, name)
	}
}

func TestOverviewClassifiesReplicas(t *testing.T) {
	current, lagging := newVotingStatus(0, 0), newVotingStatus(0, 0)
	current.BatchHeight, current.BatchTimestampMs, current.Ledger = 9, 60_000, &cairnv1.LedgerStatus{OldestUndeliveredMs: 6000, OldestSender: 5}
	lagging.Ledger = &cairnv1.LedgerStatus{OldestUndeliveredMs: 50_000, OldestSender: 6}
	restoring := &cairnv1.PartitionStatus{Restore: &cairnv1.RestoreStatus{StartTimeMs: 56_000, TotalBytes: 400, DoneBytes: 100, DownloadedBytes: 100}}

	document := buildOverview(newSurvey(60_000, current, lagging, restoring, &cairnv1.PartitionStatus{Failure: "ENOSPC"}, nil))

	for index, expected := range []string{"voting", "degraded", "joining", "stopped", "unreachable"} {
		require.Equal(t, expected, document.Validators[index].Replicas[0].State)
	}
	require.Equal(t, health.RestoreProgress{DoneBytes: 100, TotalBytes: 400, EtaMs: 12_000}, document.Validators[2].Restore)
	require.EqualValues(t, 5, document.OldestSender)
}

func TestServerIsReadOnlyAndLimitsRequests(t *testing.T) {
	server := NewServer(nil)
	for range maxConcurrentRequests {
		server.activeRequests <- struct{}{}
	}
	for _, test := range []struct {
		method, path string
		expectedCode int
	}{
		{http.MethodGet, "/", http.StatusOK},
		{http.MethodGet, "/static/main.js", http.StatusOK},
		{http.MethodGet, "/static/", http.StatusNotFound},
		{http.MethodPost, "/data/overview", http.StatusMethodNotAllowed},
		{http.MethodGet, "/data/overview", http.StatusTooManyRequests},
	} {
		response := httptest.NewRecorder()
		server.ServeHTTP(response, httptest.NewRequest(test.method, test.path, nil))
		require.Equal(t, test.expectedCode, response.Code, test.path)
		require.Equal(t, contentSecurityPolicy, response.Header().Get("Content-Security-Policy"))
	}
}
