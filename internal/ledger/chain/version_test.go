package chain

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestOrdinaryPaymentsGiveTheSameStateHashesInBothVersions(t *testing.T) {
	var blocks [2][]*protocol.Block
	for index := range blocks {
		l := newTestLedger(t)
		l.context.Epoch.ProtocolVersion = uint32(1 + index)
		l.executeBlock(payerChain, nil, l.newTransfer(payerChain, protocol.Leg{Recipient: merchantChain, Amount: 5, HasVia: true, Via: relayChain}))
		l.executeOperation(protocol.Operation{Chain: payerChain, Kind: protocol.OperationSetRecord, Key: []byte("key")})
		l.drainOutboxes()
		blocks[index] = l.blocks
	}
	require.Equal(t, blocks[0], blocks[1])
}

func TestChainsKeepTheirRecordsAndRecoverFromUnsafeOwnersAfterTheSwitch(t *testing.T) {
	l := newTestLedger(t)
	setRecord := func(index int) protocol.Result {
		record := protocol.Operation{Chain: payerChain, Kind: protocol.OperationSetRecord, Key: fmt.Append(nil, index), Value: make([]byte, 64<<10)}
		return l.executeOperation(record).Block.Operations[0].Result
	}
	for index := range 20 {
		require.Equal(t, protocol.ResultApplied, setRecord(index))
	}
	unsafeChange := protocol.Operation{Chain: merchantChain, Kind: protocol.OperationChangeOwner, Owner: protocol.PublicKey{2}}
	require.NotNil(t, l.executeOperation(unsafeChange).Block)

	l.context.Epoch = &protocol.EpochRecord{RegistrarKey: registrarKey, ProtocolVersion: protocol.Version2}
	require.Equal(t, protocol.ResultApplied, setRecord(19))
	require.Equal(t, protocol.ResultQuotaExceeded, setRecord(20))
	require.Nil(t, l.executeOperation(unsafeChange).Block)
	opening := protocol.Operation{Chain: merchantChain, Kind: protocol.OperationOpenChain, ChainKind: protocol.ChainAccount, Owner: otherKey}
	for _, expected := range []protocol.Result{protocol.ResultApplied, protocol.ResultAlreadyOpen} {
		require.Equal(t, expected, l.executeOperation(opening).Block.Operations[0].Result)
	}
}

func TestEachHourSubtractsTheHourlyLimit(t *testing.T) {
	for hour, expected := range []uint64{250, 150, 50, 0} {
		require.Equal(t, expected, hourlyUsage{amount: 250}.addAmount(0, 100, protocol.Timestamp(hour*3_600_000)).amount)
	}
}
