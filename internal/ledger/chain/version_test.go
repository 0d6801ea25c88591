package chain

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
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

func TestOutcomeOfVersion3DoesNotMatchADigestWithTheSameFirstBytes(t *testing.T) {
	l := newTestLedger(t)
	requests := map[uint32]Request{}
	for _, version := range []uint32{protocol.Version2, protocol.Version3} {
		l.context.Epoch = &protocol.EpochRecord{RegistrarKey: registrarKey, ProtocolVersion: version}
		requests[version] = l.newTransfer(payerChain, protocol.Leg{Recipient: merchantChain, Amount: 1})
		l.executeBlock(payerChain, nil, requests[version])
	}
	l.checkpointAndRestore(payerChain)
	for version, request := range requests {
		outcome, found, err := l.getChain(payerChain).voter.FindOutcome(request.Operation.ID)
		require.NoError(t, err)
		require.True(t, found && outcome.Describe().MatchesDigest(request.Digest), "version %d", version)
		request.Digest[19]++
		require.Equal(t, version == protocol.Version2, outcome.Describe().MatchesDigest(request.Digest), "version %d", version)
		require.Equal(t, version == protocol.Version2, outcome.HasWeakDigest, "version %d", version)
	}
}

func TestCommitteeChangeExecutesOnlyUntilItsDeadline(t *testing.T) {
	for _, test := range []struct {
		version         uint32
		remainingTime   time.Duration
		expectExecution bool
	}{{protocol.Version3, 0, true}, {protocol.Version3, -time.Millisecond, false}, {protocol.Version2, time.Hour, false}} {
		l := newTestLedger(t)
		l.context.Epoch.ProtocolVersion = test.version
		_, change := protocoltest.NewCommittee(1, 1).ProposeSuccessor()
		change.Record.NotAfter = l.context.Timestamp.Add(test.remainingTime)
		decoded, err := codec.Decode[protocol.CommitteeChange](codec.Encode(change))
		require.NoError(t, err)
		require.Equal(t, change.Record, decoded.Record)
		block := l.executeOperation(protocol.Operation{Chain: protocol.AdminChain, Kind: protocol.OperationChangeCommittee, Change: decoded}).Block
		require.Equal(t, test.expectExecution, block != nil, "%+v", test)
	}
}

func TestVersion3MetersSmallOperationsThatMoveNoMoney(t *testing.T) {
	const blockCount, blockOperationCount = 16, 2500
	l := newTestLedger(t)
	l.context.Epoch = &protocol.EpochRecord{RegistrarKey: registrarKey, ProtocolVersion: protocol.Version3}
	l.executeOperation(protocol.Operation{Chain: payerChain, Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{UnpaidBytesPerHour: 1}})
	overwrite := protocol.Operation{Chain: payerChain, Kind: protocol.OperationSetRecord, Key: []byte{0}, Value: make([]byte, 1900)}
	executedCount := 0
	for range blockCount {
		requests := make([]Request, blockOperationCount)
		for index := range requests {
			requests[index] = l.newRequest(overwrite)
		}
		executedCount += len(l.executeBlock(payerChain, nil, requests...).Authorizations)
	}
	require.InEpsilon(t, protocol.SmallOperationDivisor*protocol.DefaultUnpaidBytesPerHour, executedCount*overwrite.EncodedSize(), 0.01)

	event := protocol.Operation{Chain: payerChain, Kind: protocol.OperationPublish, Value: make([]byte, protocol.MaxEventBytes)}
	l.executeOperation(event) // It may fit the rest of the allowance.
	require.Nil(t, l.executeOperation(event).Block)
	header := &protocol.Header{ProtocolVersion: protocol.Version3, Timestamp: l.context.Timestamp}
	require.ErrorIs(t, l.getChain(payerChain).leader.CheckQuota(&event, header), ErrQuotaExceeded)
	require.NotNil(t, l.executeBlock(payerChain, nil, l.newTransfer(payerChain, protocol.Leg{Recipient: merchantChain, Amount: 1})).Block)
	l.executeOperation(protocol.Operation{Chain: payerChain, Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{UnpaidBytesPerHour: 1 << 30}})
	require.NotNil(t, l.executeOperation(event).Block)
}
