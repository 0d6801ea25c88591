package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// newStaleServer returns a Server whose only replica has received no message for 10 s.
func newStaleServer(t *testing.T) *Server {
	f := newReadFixture(t)
	f.loop.interceptTask = func(func()) {}
	f.scheduler.RunFor(10 * time.Second)
	require.Error(t, f.partition.checkFreshness(nil))
	f.runLoopInline()
	return &Server{network: f.partition.network, partitions: map[protocol.PartitionID]*partition{0: f.partition}, pool: nodepool.New(nil, nil)}
}

func TestStaleNodeDeniesNoChainOrRecord(t *testing.T) {
	server := newStaleServer(t)
	statementErr := server.StreamStatement(t.Context(), &cairnv1.StreamStatementRequest{Chain: 5000}, nil)
	closedErr := server.StreamStatement(t.Context(), &cairnv1.StreamStatementRequest{Chain: 5000, ToMs: 1}, nil)
	_, chainErr := server.GetChain(t.Context(), &cairnv1.GetChainRequest{Chain: 5000, Options: newHistoryOptions(0)})
	_, recordErr := server.GetRecord(t.Context(), &cairnv1.GetRecordRequest{Chain: uint64(payerID), Key: []byte("key"), Options: newHistoryOptions(0)})
	for _, err := range []error{statementErr, closedErr, chainErr, recordErr} {
		require.Equal(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, convertError(err).GetReason(), "%v", err)
	}
}

func TestStaleArchiveDoesNotReportPrunedHistory(t *testing.T) {
	server := newStaleServer(t)
	server.config.Self.Archive = true
	server.pool.SetNodes([]nodepool.Node{{Key: protocoltest.DeriveKey(1)}})
	err := server.routeRequest(destination{}, route{
		serve: (*partition).checkServing,
		askOthers: func(search *proofSearch) error {
			return search.explainError(newStatus(cairnv1.ErrorReason_ERROR_REASON_PRUNED))
		},
	})
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_NOT_READY, err)
}
