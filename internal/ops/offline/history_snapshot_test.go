package offline

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
	"github.com/corvane-pay/cairn/test/s3server"
)

func TestForkedLogOfARetiredEpochIsNotContinuedWithAnotherHistory(t *testing.T) {
	for name, test := range map[string]struct {
		loggedIntervals []int
		// storedFork is the history of a second store.
		storedFork     []int
		expectedHeight protocol.BatchHeight
	}{
		"fork below a gap":       {[]int{1, 3}, nil, 2},
		"longer fork in a store": {[]int{1, 3}, []int{1, 3, 4, 5, 6}, 2},
		"fork without a gap":     {[]int{1, 3, 4, 5, 6}, nil, 5},
		"no fork":                {[]int{1, 2}, nil, 6},
	} {
		t.Run(name, func(t *testing.T) {
			node := createGenesisNode(t, 1)
			stored := executeIdleHistory(t, node, 0, 1, 2, 3, 4, 5, 6, 7)
			stores := []*historystore.Store{stored.uploadSegments(t, "file://"+t.TempDir())}
			if test.storedFork != nil {
				stores = append(stores, executeIdleHistory(t, node, 0, test.storedFork...).uploadSegments(t, "file://"+t.TempDir()))
			}
			logged := executeIdleHistory(t, node, 0, test.loggedIntervals...)
			laterNode := stored.recertifyInNextEpoch(t, 7).node

			loadPartitionHistory(t, laterNode, stores, logged.store, logged.log)

			_, last := logged.log.Bounds()
			require.Equal(t, test.expectedHeight, last)
		})
	}
}

func TestForkedLogIsExtendedOnlyWithItsStoredDescendants(t *testing.T) {
	node := createGenesisNode(t, 1)
	stores := []*historystore.Store{
		executeIdleHistory(t, node, 0, 1, 3, 4, 5, 6, 7, 8).uploadSegments(t, "file://"+t.TempDir()),
		executeIdleHistory(t, node, 0, 1, 2, 3, 4, 5).uploadSegments(t, "file://"+t.TempDir()),
	}
	log := executeIdleHistory(t, node, 0, 1, 2).log

	for _, expected := range []bool{true, false} {
		isExtended, err := ExtendForkedLog(t.Context(), stores, log, 1)

		require.NoError(t, err)
		require.Equal(t, expected, isExtended)
		_, last := log.Bounds()
		require.EqualValues(t, 4, last)
	}
}

// An archive that presented its old log as its latest state could let one partition continue from a backup, and another from the store.
func TestLogOfARetiredEpochIsContinuedFromASlowStore(t *testing.T) {
	s3server.SetEnvironment()
	node, server := createGenesisNode(t, 1), s3server.Start(t)
	stored, logged := executeIdleHistory(t, node, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9), executeIdleHistory(t, node, 0, 1, 2)
	stores := []*historystore.Store{stored.uploadSegments(t, server.URL)}
	laterNode := stored.recertifyInNextEpoch(t, 9).node
	server.SetFault(s3server.FaultSlowSegments)

	loadPartitionHistory(t, laterNode, stores, logged.store, logged.log)

	_, last := logged.log.Bounds()
	require.EqualValues(t, 8, last)
}

func TestForkCheckDoesNotAskTheFirstStoreForEachSegment(t *testing.T) {
	const segmentCount = 30
	var requestCount atomic.Int64
	empty := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Query().Get("prefix"), "segments") {
			requestCount.Add(1)
		}
		_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
	}))
	defer empty.Close()
	s3server.SetEnvironment()
	node, address := createGenesisNode(t, 1), "file://"+t.TempDir()
	var intervals []int
	for index := range segmentCount + 1 {
		intervals = append(intervals, index+1)
	}
	stored, logged := executeIdleHistory(t, node, 0, intervals...), executeIdleHistory(t, node, 0, 1, 2)
	last, err := historystore.FindLastSegment(t.Context(), []*historystore.Store{stored.uploadSegments(t, address)}, 0)
	require.NoError(t, err)
	laterNode := stored.recertifyInNextEpoch(t, segmentCount+1).node
	stores, err := historystore.OpenStores([]string{"s3://history?region=us-east-1&use_path_style=true&endpoint=" + empty.URL, address}, laterNode.Verifier)
	require.NoError(t, err)

	require.NoError(t, laterNode.checkContinuation(t.Context(), stores, logged.log, last))

	require.LessOrEqual(t, requestCount.Load(), int64(1))
}
