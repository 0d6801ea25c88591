package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The save of the first checkpoint ends between two steps of the repair.
func TestRepairInSeveralStepsReachesTheLatestCheckpointWithoutPeers(t *testing.T) {
	n, stopped := newTestNetwork(t, 2, DefaultOptions()), protocol.ChainID(1)
	n.isFetchFailing = true
	n.subject.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: &stopped}})
	for range 3 {
		n.submitPayment(stopped, 0)
		for range maxRepairStepBatches {
			n.certifyBatch(n.reference, time.Second, 10)
		}
	}
	require.ErrorIs(t, n.compareNodes(2*initialBalance), ErrChainStopped)

	n.subject.faults.Set(fault.Settings{})
	n.subject.restartNode(1)
	n.subject.loop.runUntilIdle()
	require.NoError(t, n.compareNodes(2*initialBalance))
}
