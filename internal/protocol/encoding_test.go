package protocol_test

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

var (
	sampleID  = protocol.ComposeOperationID(protocoltest.GenesisTime, [16]byte{15: 1})
	sampleRef = merkle.Ref{Hash: protocol.Hash{1}, Bytes: 2, Count: 3, Locator: 4}
)

// newSampleOperations returns a valid operation of each kind.
func newSampleOperations() []*protocol.Operation {
	_, change := protocoltest.NewCommittee(1, 1).ProposeSuccessor()
	const large = math.MaxUint64 - 1
	return []*protocol.Operation{
		{Chain: large, ID: sampleID, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{
			{Recipient: large, Amount: large, HasVia: true, Via: large, Reference: make([]byte, protocol.MaxReferenceBytes)},
		}},
		{ID: sampleID, Kind: protocol.OperationSetRecord, Key: []byte("key"), Value: []byte("value")},
		{ID: sampleID, Kind: protocol.OperationDeleteRecord, Key: []byte("key")},
		{ID: sampleID, Kind: protocol.OperationPublish, Value: []byte("event")},
		{ID: sampleID, Kind: protocol.OperationSubscribe, Target: 5},
		{ID: sampleID, Kind: protocol.OperationUnsubscribe, Target: 5},
		{ID: sampleID, Kind: protocol.OperationChangeOwner, Owner: protocoltest.DeriveKey(9)},
		{Chain: large, ID: sampleID, Kind: protocol.OperationOpenChain, Owner: protocoltest.DeriveKey(9), ChainKind: protocol.ChainRelay},
		{Chain: protocol.AdminChain, ID: sampleID, Kind: protocol.OperationChangeCommittee, Change: change},
		{ID: sampleID, Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{RecordBytes: large, UnpaidBytesPerHour: large, PlaceholdersPerHour: large}},
		{ID: sampleID, Kind: protocol.OperationApproveSubscriber, Target: 5},
		{ID: sampleID, Kind: protocol.OperationRemoveSubscriber, Target: 5},
		{ID: sampleID, Kind: protocol.OperationSetSubscriptionPolicy, Policy: protocol.SubscriptionsOpen},
	}
}

func newLargestMessage() protocol.Message {
	const large = 1 << 63
	return protocol.Message{
		Sender: large, Recipient: large + 1, Sequence: large + 2, Payer: large + 3, Amount: large + 4, FinalRecipient: large + 5,
		Kind: protocol.MessageEvent, OperationID: sampleID, Leg: math.MaxUint16, HasFinalRecipient: true,
		Data: make([]byte, protocol.MaxEventBytes),
	}
}

// forEachAlteration changes one scalar under value at a time, calls check, and
// restores it. Of a byte string it changes only the last byte.
func forEachAlteration(value reflect.Value, path string, check func(path string)) {
	switch {
	case value.Kind() == reflect.Pointer && !value.IsNil():
		forEachAlteration(value.Elem(), path, check)
	case value.Kind() == reflect.Struct:
		for index := range value.NumField() {
			forEachAlteration(value.Field(index), path+"."+value.Type().Field(index).Name, check)
		}
	case value.Kind() == reflect.Slice || value.Kind() == reflect.Array:
		for index := range value.Len() {
			if value.Index(index).Kind() != reflect.Uint8 || index == value.Len()-1 {
				forEachAlteration(value.Index(index), path, check)
			}
		}
	case value.Kind() == reflect.Interface: // An Original is nil in versions 1 to 3.
	case value.Kind() != reflect.Pointer:
		original := reflect.ValueOf(value.Interface())
		alterScalar(value)
		check(path)
		value.Set(original)
	}
}

func alterScalar(value reflect.Value) {
	switch {
	case value.CanUint():
		value.SetUint(value.Uint() ^ 1)
	case value.CanInt():
		value.SetInt(value.Int() ^ 1)
	case value.Kind() == reflect.Bool:
		value.SetBool(!value.Bool())
	default:
		value.SetString(value.String() + "x")
	}
}

// listUnhashedFields returns the fields under value that do not affect computeHash.
func listUnhashedFields(value any, computeHash func() protocol.Hash) (paths []string) {
	original := computeHash()
	forEachAlteration(reflect.ValueOf(value), "", func(path string) {
		if computeHash() == original {
			paths = append(paths, path)
		}
	})
	return paths
}

func TestHashesCoverEveryField(t *testing.T) {
	header := &protocol.Header{ManifestRoot: sampleRef}
	version2Fields := []string{".Leadership.PastLeaders", ".ProtocolVersion", ".Nonce", ".PaymentsRoot"}
	version4Fields := []string{".Generation", ".StateHash", ".CongestionHash"}
	require.Equal(t, slices.Concat(version2Fields, version4Fields), slices.Compact(listUnhashedFields(header, header.ComputeHash)))
	header.ProtocolVersion = protocol.Version2
	require.Equal(t, version4Fields, listUnhashedFields(header, header.ComputeHash))
	header.ProtocolVersion = protocol.Version4
	require.Empty(t, listUnhashedFields(header, header.ComputeHash))

	block := &protocol.Block{Consumed: []protocol.Message{newLargestMessage()}, Outgoing: []protocol.Message{newLargestMessage()}}
	require.Empty(t, listUnhashedFields(block, block.ComputeHash))

	checkpoint := &protocol.Block{Checkpoint: &protocol.Checkpoint{Unfinished: sampleRef}}
	require.Empty(t, listUnhashedFields(checkpoint, checkpoint.ComputeHash))

	genesis := protocoltest.NewCommittee(2, 1).Genesis
	genesis.ManifestRoots[0] = sampleRef
	require.Empty(t, listUnhashedFields(genesis, func() protocol.Hash { return genesis.Network().ID }))

	transfer := newSampleOperations()[0]
	require.ElementsMatch(t, []string{".ChainKind", ".Policy", ".Target", ".Owner", ".Signature"},
		listUnhashedFields(transfer, func() protocol.Hash { return transfer.ComputeDigest(protocol.Hash{}) }))
	require.NotEqual(t, transfer.ComputeDigest(protocol.Hash{1}), transfer.ComputeDigest(protocol.Hash{2}))
}

func TestMessageEqualComparesEveryField(t *testing.T) {
	message, altered := newLargestMessage(), newLargestMessage()
	require.True(t, message.Equal(&altered))
	forEachAlteration(reflect.ValueOf(&altered), "", func(path string) { require.False(t, message.Equal(&altered), path) })
}

func TestValuesRoundTripWithinTheirSizeBounds(t *testing.T) {
	for _, operation := range newSampleOperations() {
		require.NoError(t, operation.Validate())
		decoded, err := codec.Decode[protocol.Operation](codec.Encode(operation))
		require.NoError(t, err)
		require.Equal(t, operation, decoded)
		require.LessOrEqual(t, len(codec.Encode(operation)), operation.EncodedSize())
	}
	message := newLargestMessage()
	decoded, err := codec.Decode[protocol.Message](codec.Encode(&message))
	require.NoError(t, err)
	require.Equal(t, &message, decoded)
	require.Len(t, codec.Encode(&message), message.EncodedSize())
}

func FuzzOperation(f *testing.F) { protocoltest.FuzzDecoder(f, newSampleOperations()...) }

func FuzzBlock(f *testing.F) {
	protocoltest.FuzzDecoder(f, &newPaymentBody(&protocol.Parameters{PartitionCount: 1}, 1).Blocks[0],
		&protocol.Block{Chain: 1, Height: 2, PreviousBatch: 3, Checkpoint: &protocol.Checkpoint{Unfinished: sampleRef, SnapshotBytes: 4}})
}

func FuzzOutboxEntry(f *testing.F) {
	protocoltest.FuzzDecoder(f, &protocol.OutboxEntry{Message: newLargestMessage(), BlockHeight: 1, BatchHeight: 2, Timestamp: -3})
}

func FuzzManifestEntry(f *testing.F) {
	protocoltest.FuzzDecoder(f, &protocol.ManifestEntry{Height: 1, BatchHeight: 2, SnapshotBytes: 3, UnfinishedMessages: 4})
}

func FuzzLostDiskStatement(f *testing.F) {
	protocoltest.FuzzDecoder(f, &protocol.LostDiskStatement{NotBefore: 1, NotAfter: 2, Signatures: make([]protocol.GovernanceSignature, 2)})
}

func FuzzCertificate(f *testing.F) {
	protocoltest.FuzzDecoder(f, &protocol.Certificate{
		Header: protocol.Header{
			Epoch: 1, Partition: 2, Height: 3, Timestamp: 4, ReplayFrom: 5, EpochStart: 6, ManifestRoot: sampleRef,
			Leadership: protocol.Leadership{Leader: 7, TermStart: 8, Active: protocol.MemberSet{9, 10}},
		},
		Round: 11, Phase: protocol.PhaseCommit, Votes: []protocol.Vote{{Member: 12, Excluded: []protocol.ChainID{13, 14}}},
	})
}

// FuzzEpochChange covers the certificate, block proof and governance verifiers:
// no input but the authentic one may verify.
func FuzzEpochChange(f *testing.F) {
	committee := protocoltest.NewCommittee(1, 1)
	_, change := committee.ProposeSuccessor()
	authentic, verifier := codec.Encode(committee.CertifyChange(change, protocol.ResultApplied)), committee.NewVerifier(f)
	f.Add(authentic)
	f.Fuzz(func(t *testing.T, data []byte) {
		if proof, err := codec.Decode[protocol.EpochChange](data); err == nil {
			isAuthentic := string(data) == string(authentic)
			require.Equal(t, isAuthentic, verifier.VerifyBlockProof(proof) == nil)
			require.Equal(t, isAuthentic, verifier.AddEpochChange(proof) == nil)
		}
	})
}
