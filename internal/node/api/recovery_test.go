package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestStoppedPartitionReturnsNoRecoveryLog(t *testing.T) {
	f := newReadFixture(t)
	f.scheduler.RunFor(2 * time.Second)
	server := &Server{partitions: map[protocol.PartitionID]*partition{0: f.partition}}
	request := &cairnv1.GetRecoveryLogRequest{FirstBatchHeight: 1, LastBatchHeight: 1}
	_, err := server.GetRecoveryLog(t.Context(), request)
	require.NoError(t, err)
	f.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1}})
	require.True(t, f.scheduler.RunUntil(time.Minute, func() bool { return f.partition.replica.Status().Phase == replica.PhaseStopped }))
	_, err = server.GetRecoveryLog(t.Context(), request)
	requireReason(t, cairnv1.ErrorReason_ERROR_REASON_STOPPED, err)
}
