package mempool

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
)

// emptyLedger has no opened chain.
type emptyLedger struct{}

func (emptyLedger) IsRunning(protocol.ChainID) bool { return true }

func (emptyLedger) CheckBackpressure(engine.Sender, *protocol.Operation, uint64) error { return nil }

func (emptyLedger) ReadSender(id protocol.ChainID) (engine.Sender, error) {
	return v3.WrapSender(chain.NewPlaceholder(id, nil)), nil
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
			Verifier: committee.NewVerifier(t), MaxOperations: 100, MaxBytes: 1 << 20, Now: protocoltest.GenesisTime.Time,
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

// testPool is an open Pool on accountLedger, in a network with one partition.
type testPool struct {
	*Pool
	committee *protocoltest.Committee
	idCount   uint64
}

func newTestPool(t *testing.T, maxOperations, maxBytes int) *testPool {
	committee := protocoltest.NewCommittee(4, 1)
	pool := New(Config{
		Verifier: committee.NewVerifier(t), MaxOperations: maxOperations, MaxBytes: maxBytes,
		Now: protocoltest.GenesisTime.Time, SweepInterval: time.Second, IsChainBlocked: func(protocol.ChainID) bool { return false },
	})
	pool.Open(accountLedger{}, &protocol.Header{Timestamp: protocoltest.GenesisTime})
	return &testPool{Pool: pool, committee: committee}
}

func (p *testPool) newID() protocol.OperationID {
	var entropy [16]byte
	p.idCount++
	binary.BigEndian.PutUint64(entropy[8:], p.idCount)
	return protocol.ComposeOperationID(protocoltest.GenesisTime, entropy)
}

// accountLedger has an account for every ID.
type accountLedger struct{ emptyLedger }

func (accountLedger) ReadSender(id protocol.ChainID) (engine.Sender, error) {
	if id == protocol.AdminChain {
		return v3.WrapSender(chain.NewPlaceholder(id, nil)), nil
	}
	account, _ := chain.NewGenesis(chain.Account{ID: id, Owner: protocoltest.DeriveKey(1), Kind: protocol.ChainAccount}, merkle.Ref{}, nil)
	return v3.WrapSender(account), nil
}

func (p *testPool) newTransfer(sender protocol.ChainID, legCount int) *protocol.Operation {
	return &protocol.Operation{Chain: sender, ID: p.newID(), Kind: protocol.OperationTransfer, Legs: slices.Repeat([]protocol.Leg{{Amount: 1}}, legCount)}
}

func TestFloodFromManySourcesLeavesSpaceForOtherChains(t *testing.T) {
	const maxOperations, peerCount = 1024, 39
	for name, valueBytes := range map[string]int{"count": 0, "bytes": protocol.MaxRecordValueBytes} {
		t.Run(name, func(t *testing.T) {
			pool := newTestPool(t, maxOperations, 8<<20)
			newRecordWrite := func() protocol.Operation {
				return protocol.Operation{Chain: 1, ID: pool.newID(), Kind: protocol.OperationSetRecord, Key: []byte{1}, Value: make([]byte, valueBytes)}
			}
			for range maxOperations / peerCount * 2 {
				pool.Submit([]*protocol.Operation{new(newRecordWrite()), new(newRecordWrite())}, func(int, Result) {})
				for peer := range peerCount {
					pool.AddForwarded(protocol.PublicKey{byte(peer + 1)}, []protocol.Operation{newRecordWrite()})
				}
			}
			floodCount := pool.CountOperations()
			pool.Submit([]*protocol.Operation{pool.newTransfer(2, 1)}, func(_ int, result Result) { require.NoError(t, result.Err) })
			pool.AddForwarded(protocol.PublicKey{1}, []protocol.Operation{*pool.newTransfer(3, 1)})
			require.Equal(t, floodCount+2, pool.CountOperations())
		})
	}
}

func TestForwardedOperationDoesNotRetainItsMessage(t *testing.T) {
	pool := newTestPool(t, 1024, 8<<20)
	payload, operations := []byte("reference"), []protocol.Operation{*pool.newTransfer(1, 1)}
	operations[0].Legs[0].Reference = payload
	expected := codec.Encode(&operations[0])
	pool.AddForwarded(protocol.PublicKey{1}, operations)
	clear(payload)
	clear(operations)
	require.Equal(t, expected, codec.Encode(pool.StartCheck(1).Requests[0].Operation))
}

func TestPoolLimitsTheMemoryOfDecodedLegs(t *testing.T) {
	const maxBytes, decodedLegBytes = 8 << 20, 56
	pool := newTestPool(t, 1024, maxBytes)
	for sender := range protocol.ChainID(100) {
		pool.AddForwarded(protocol.PublicKey{1}, []protocol.Operation{*pool.newTransfer(sender, protocol.MaxLegs)})
	}
	require.Positive(t, pool.CountOperations())
	require.Less(t, pool.CountOperations()*protocol.MaxLegs*decodedLegBytes, maxBytes)
}

func TestOnlyAConfirmedBlockExcusesALeaderThatLeavesOutAnOperation(t *testing.T) {
	const censorshipTimeout = 3 * time.Second
	pool := newTestPool(t, 100, 1<<20)
	start, isConfirmed := protocoltest.GenesisTime.Time(), true
	pool.config.Forward = func(protocol.PublicKey, []engine.Request) {}
	pool.config.IsChainBlocked = func(protocol.ChainID) bool { return true }
	pool.config.IsChainConfirmedBlocked = func(protocol.ChainID) bool { return isConfirmed }
	transfer := &protocol.Operation{Chain: 1, ID: pool.newID(), Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: 2, Amount: 1}}}
	pool.Submit([]*protocol.Operation{transfer}, func(int, Result) {})
	require.Len(t, pool.StartCheck(1).Requests, 1)
	pool.FinishCheck([]error{nil})
	pool.config.Now = func() time.Time { return start.Add(censorshipTimeout) }

	require.Zero(t, pool.Sweep(100, start, censorshipTimeout))
	isConfirmed = false
	require.NotZero(t, pool.Sweep(100, start, censorshipTimeout))
}
