package mempool

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

// emptyLedger has no opened chain.
type emptyLedger struct{}

func (emptyLedger) IsRunning(protocol.ChainID) bool { return true }

func (emptyLedger) ReadChainOrPlaceholder(id protocol.ChainID) (*chain.Chain, error) {
	return chain.NewPlaceholder(id, nil), nil
}

func TestPoolAdmitsOnlyOperationsOfItsPartition(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 2)
	opening := protocol.Operation{
		Chain: 5000, ID: protocol.ComposeOperationID(protocoltest.GenesisTime, [16]byte{}),
		Kind: protocol.OperationOpenChain, ChainKind: protocol.ChainAccount, Owner: protocoltest.DeriveKey(1),
	}
	var admittingPartitions []protocol.PartitionID
	for partition := range protocol.PartitionID(2) {
		pool := New(Config{
			Verifier: committee.NewVerifier(t), MaxOperations: 100, MaxBytes: 1 << 20, MaxChannelBacklog: 1, Now: protocoltest.GenesisTime.Time,
		})
		pool.Open(emptyLedger{}, &protocol.Header{Partition: partition, Timestamp: protocoltest.GenesisTime})
		pool.AddForwarded(protocoltest.DeriveKey(2), []protocol.Operation{opening})
		if pool.CountOperations() > 0 {
			admittingPartitions = append(admittingPartitions, partition)
		}
	}
	require.Equal(t, []protocol.PartitionID{committee.Network.PartitionOf(opening.Chain)}, admittingPartitions)
}
