package mempool

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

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

func TestOneCallCannotFillASignatureCheckWithCommitteeChanges(t *testing.T) {
	pool := newTestPool(t, 16384, 32<<20)
	_, change := pool.committee.ProposeSuccessor()
	unsigned := &protocol.Operation{Chain: protocol.AdminChain, ID: pool.newID(), Kind: protocol.OperationChangeCommittee, Change: change}
	pool.Submit(slices.Repeat([]*protocol.Operation{unsigned}, 1000), func(int, Result) {})
	for range 2 {
		require.Len(t, pool.StartCheck(1000).Requests, 32)
		pool.FinishCheck(slices.Repeat([]error{ErrInvalidSignature}, 32))
	}
}

// testPool is an open Pool on emptyLedger, in a network with one partition.
type testPool struct {
	*Pool
	committee *protocoltest.Committee
	idCount   uint64
}

func newTestPool(t *testing.T, maxOperations, maxBytes int) *testPool {
	committee := protocoltest.NewCommittee(4, 1)
	pool := New(Config{
		Verifier: committee.NewVerifier(t), MaxOperations: maxOperations, MaxBytes: maxBytes, MaxChannelBacklog: 10_000,
		Now: protocoltest.GenesisTime.Time, SweepInterval: time.Second, IsChainBlocked: func(protocol.ChainID) bool { return false },
	})
	pool.Open(emptyLedger{}, &protocol.Header{Timestamp: protocoltest.GenesisTime})
	return &testPool{Pool: pool, committee: committee}
}

func (p *testPool) newID() protocol.OperationID {
	var entropy [16]byte
	p.idCount++
	binary.BigEndian.PutUint64(entropy[8:], p.idCount)
	return protocol.ComposeOperationID(protocoltest.GenesisTime, entropy)
}
