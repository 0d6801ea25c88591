package nodepool

import (
	"testing"

	"github.com/stretchr/testify/require"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestBatchIsPrunedOnlyIfNoNodeMaySupplyIt(t *testing.T) {
	pool := New(nil, nil)
	pool.SetNodes([]Node{{Name: "first"}, {Name: "second"}, {Name: "archive", Archive: true}})
	endpoints := pool.ListEndpoints()
	report := cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PRUNED, "scripted")
	report.FirstAvailableBatchHeight = 10

	endpoints[0].RecordPruning(0, report)
	endpoints[0].RecordPruning(1, report)
	endpoints[2].RecordPruning(0, report)
	require.False(t, pool.IsPruned(0, 9), "the second validator has not answered")

	endpoints[1].MarkFailed()
	endpoints[2].MarkFailed()
	require.True(t, pool.IsPruned(0, 9))
	require.False(t, pool.IsPruned(0, 10))
	require.False(t, pool.IsPruned(1, 9), "a failed archive may have the batch")
}
