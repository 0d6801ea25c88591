package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
)

func TestBatchWithACheckpointOfAStoppedChainIsRefused(t *testing.T) {
	f := newReadFixture(t)
	f.faults.Set(fault.Settings{FailWrites: fault.Rule{Probability: 1, Chain: new(payerID)}})
	f.saveChannels(t, 1)
	checkCheckpoint := func(id protocol.ChainID) error {
		return f.partition.checkBatchNotStopped(v3.WrapBatch(&protocol.CertifiedBatch{Body: &protocol.Body{Checkpoints: []protocol.Block{{Chain: id}}}}))
	}

	require.ErrorIs(t, checkCheckpoint(payerID), engine.ErrChainStopped)
	require.NoError(t, checkCheckpoint(payerID+1))
}
