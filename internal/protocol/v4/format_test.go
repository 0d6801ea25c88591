package v4_test

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

var (
	sampleID   = protocol.ComposeOperationID(protocoltest.GenesisTime, [16]byte{15: 1})
	sampleRef  = merkle.Ref{Hash: v4.Hash{9}, Bytes: 100, Count: 2, Locator: 3}
	parameters = &protocol.Parameters{PartitionCount: 1}
)

func newLargestMessage() v4.Message {
	const large = math.MaxUint64 - 9
	return v4.Message{BlockHeight: large, Message: protocol.Message{
		Sender: large, Recipient: large + 1, Sequence: large + 2, Payer: large + 3, Amount: large + 4, FinalRecipient: large + 5,
		Kind: protocol.MessageCredit, OperationID: sampleID, Leg: math.MaxUint16, HasFinalRecipient: true,
		Data: make([]byte, protocol.MaxEventBytes),
	}}
}

func newCredit(recipient protocol.ChainID, sequence protocol.Sequence) v4.Message {
	return v4.Message{BlockHeight: 1, Message: protocol.Message{
		Sender: 7, Payer: 7, Recipient: recipient, Sequence: sequence, Kind: protocol.MessageCredit, OperationID: sampleID, Amount: 1250,
	}}
}

// newAccountOperations returns a valid operation of chain for each field that version 4 adds.
func newAccountOperations(chain protocol.ChainID) []protocol.Operation {
	legs, key := []protocol.Leg{{Recipient: 300, Amount: 5}}, protocoltest.DeriveKey(1)
	idempotency := &protocol.Idempotency{Key: []byte("order-1"), Lifetime: time.Hour}
	operations := []protocol.Operation{
		{Kind: protocol.OperationTransfer, Legs: legs, Idempotency: idempotency},
		{Kind: protocol.OperationFreeze},
		{Kind: protocol.OperationUnfreeze},
		{Kind: protocol.OperationRecoverOwner, Owner: key},
		{Kind: protocol.OperationCancelRecovery},
		{Kind: protocol.OperationCloseChain, Target: 300},
		{Kind: protocol.OperationCreateHold, Legs: legs, Owner: key, Hold: &protocol.HoldTerms{Deadline: protocoltest.GenesisTime + 1}},
		{Kind: protocol.OperationCaptureHold, Hold: &protocol.HoldTerms{ID: sampleID, Amounts: []protocol.Amount{4}}},
		{Kind: protocol.OperationVoidHold, Hold: &protocol.HoldTerms{ID: sampleID}},
		{Kind: protocol.OperationSetQuota, Quota: &protocol.Quota{RecordBytes: 1, LiveKeys: 2, HoldBytes: 3}},
	}
	for index := range operations {
		operations[index].Chain, operations[index].ID = chain, sampleID
	}
	return operations
}

// newSampleBatch returns an encoded batch with every optional field.
func newSampleBatch() *v4.Batch {
	relayed := newCredit(3, 2)
	relayed.HasFinalRecipient, relayed.FinalRecipient = true, 300
	relayed.Leg, relayed.Data = 1, []byte("order-1")
	operations := []v4.Executed{{
		Operation: protocol.Operation{Chain: 3, ID: sampleID, Kind: protocol.OperationPublish, Value: []byte("event")},
		Result:    protocol.ResultApplied, Subscribers: []protocol.ChainID{4, 5},
	}}
	for _, operation := range newAccountOperations(3) {
		executed := v4.Executed{Operation: operation, Result: protocol.ResultChainFrozen}
		switch {
		case operation.Kind == protocol.OperationCaptureHold:
			executed.Result, executed.Payout = protocol.ResultApplied, []protocol.Leg{{Recipient: 300, Amount: 4}}
		case operation.Kind == protocol.OperationRecoverOwner:
			executed.Result, executed.RecoveryTime = protocol.ResultApplied, 9
		case operation.Idempotency != nil:
			executed.Result, executed.FirstID = protocol.ResultRepeated, sampleID
		}
		operations = append(operations, executed)
	}
	batch := &v4.Batch{Body: v4.Body{
		Acks:     []v4.Ack{{Height: 5, Length: 3, Bytes: 70, Peaks: []v4.Hash{{1}}, Congestion: v4.Congestion{Recipients: []protocol.ChainID{5}}}},
		Incoming: []v4.Range{{Start: 1, Count: 3}},
		Blocks: []v4.Block{
			{
				Chain: 3, Height: 2, PreviousBatch: 1, Previous: v4.Hash{2}, StateHash: v4.Hash{3},
				Consumed:   []v4.Consumed{{Message: relayed, Action: v4.ActionForward, Subscribers: []protocol.ChainID{4, 5}}},
				Operations: operations, HasCongestedSubscriber: true, CongestedSubscriber: 5,
				Checkpoint: v4.CheckpointWithRecord, Unfinished: v4.UnfinishedRef{Count: 9, Root: v4.Hash{4}},
			},
			{Chain: 8, Consumed: []v4.Consumed{{Message: newCredit(8, 3), Action: v4.ActionRefund}}},
			{Chain: protocol.AdminChain, Height: 1, Checkpoint: v4.CheckpointFlag},
		},
		Parked:   []v4.Message{newCredit(5, 4)},
		Outgoing: []v4.Range{{Start: 10, Count: 7}},
	}}
	batch.Encode(nil)
	return batch
}

func newSampleSnapshot() *v4.Snapshot {
	extension := &v4.Extension{
		Subscribers: []protocol.ChainID{1, 2}, ApprovedSubscribers: []protocol.ChainID{2}, Records: sampleRef,
		Holds: v4.Holds{{ID: sampleID, Deadline: 4, Resolver: protocol.PublicKey{4}, Legs: []protocol.Leg{{Recipient: 300, Amount: 1, Reference: []byte("order-1")}}}},
		Quota: protocol.Quota{RecordBytes: 5, LiveKeys: 6, HoldBytes: 7}, Epoch: 8,
		RecoveryTime: 9, RecoveredOwner: protocol.PublicKey{10}, Policy: protocol.SubscriptionsOpen,
	}
	state := v4.State{
		Owner: protocol.PublicKey{1}, ExtensionHash: extension.ComputeHash(), HighestID: sampleID, Balance: 2,
		UnpaidBytes: v4.HourlyUsage{Amount: 3, Hour: 4}, Kind: protocol.ChainRelay, Status: v4.StatusClosed,
	}
	row := v4.Row{State: state, Chain: 7, Height: 1, BatchHeight: 2, BlockHash: v4.Hash{3}}
	return &v4.Snapshot{Row: row, Extension: extension, Unfinished: []v4.Message{newCredit(5, 4)}}
}

func newSampleState() *v4.PartitionState {
	return &v4.PartitionState{
		Peers:      []v4.Peer{{Height: 1, Congestion: v4.Congestion{Recipients: []protocol.ChainID{5}, Publishers: []protocol.ChainID{3}, FullStreams: []protocol.PartitionID{0, 2}}}},
		Publishers: []v4.CongestedPublisher{{Chain: 3, Subscriber: 5}}, Inbox: sampleRef, Keys: sampleRef,
		Outcomes: v4.LogState{Segments: v4.Prefix{Length: 2, Bytes: 3, Root: v4.Hash{4}}, ExpiredCount: 1, CoveredFrom: 10_000},
	}
}

func newSampleOutcome() *v4.Outcome {
	return &v4.Outcome{
		OutcomeKey: v4.OutcomeKey{Kind: v4.OutcomeForwarded, Payer: 7, ID: sampleID, Leg: 1}, Chain: 3, BlockHeight: 2,
		Targets: []v4.Target{{Recipient: 300, First: 11, Count: 1}},
	}
}

func requireRoundTrip[T any, P interface {
	codec.DecoderPointer[T]
	codec.Encoder
}](t *testing.T, value P) {
	decoded, err := codec.Decode[T, P](codec.Encode(value))
	require.NoError(t, err)
	require.Equal(t, value, P(decoded))
}

func TestValuesRoundTrip(t *testing.T) {
	message := newLargestMessage()
	requireRoundTrip(t, &message)
	require.LessOrEqual(t, len(codec.Encode(&message)), message.EncodedSize())
	requireRoundTrip(t, newSampleSnapshot())
	requireRoundTrip(t, newSampleState())
	requireRoundTrip(t, newSampleOutcome())
	requireRoundTrip(t, &v4.StreamState{Sent: newSampleState().Outcomes.Segments})
	requireRoundTrip(t, &protocol.Header{ProtocolVersion: protocol.Version4, Generation: 1, StateHash: v4.Hash{2}, CongestionHash: v4.Hash{3}})

	sample := newSampleBatch()
	var decoded v4.Batch
	for range 2 { // The second pass reuses the memory.
		require.NoError(t, decoded.Decode(parameters, 0, sample.Encoded))
		require.Equal(t, sample.Body, decoded.Body)
		require.Equal(t, sample.BlocksRoot, decoded.BlocksRoot)
	}
	for index := range sample.Blocks {
		require.Equal(t, sample.Blocks[index].ComputeHash(), decoded.BlockHashes[index])
	}
}

func TestAccountOperationsNeedVersion4(t *testing.T) {
	for _, operation := range newAccountOperations(7) {
		requireRoundTrip(t, &operation)
		require.LessOrEqual(t, len(codec.Encode(&operation)), operation.EncodedSize())
		require.NoError(t, operation.ValidateForVersion(protocol.Version4), operation.Kind)
		require.Error(t, operation.ValidateForVersion(protocol.Version3), operation.Kind)
	}
}

func TestEpochExtensionNeedsVersion4(t *testing.T) {
	current, change := protocoltest.NewCommittee(4, 1).ProposeSuccessor()
	previous := current.Genesis.Committee
	change.Record.ProtocolVersion = protocol.Version4
	previous.DrainSeconds = 30
	require.NoError(t, previous.CheckSuccessor(&change.Record), "a drain of version 3 can start version 4")

	change.Record.EpochExtension = protocol.EpochExtension{PartitionCount: 1, ControllerKey: protocoltest.DeriveKey(1), RecoveryDelay: time.Hour}
	change.Record.NotAfter = protocoltest.GenesisTime
	requireRoundTrip(t, &change.Record)
	operation := protocol.Operation{Chain: protocol.AdminChain, ID: sampleID, Kind: protocol.OperationChangeCommittee, Change: change}
	require.Error(t, previous.CheckSuccessor(&change.Record))
	require.Error(t, operation.ValidateForVersion(protocol.Version3))
	previous.ProtocolVersion = protocol.Version4
	require.NoError(t, previous.CheckSuccessor(&change.Record))
	require.NoError(t, operation.ValidateForVersion(protocol.Version4))
}

func TestBodyNumbersItsOutgoingMessages(t *testing.T) {
	var summaries []string
	for _, m := range newSampleBatch().AppendOutgoing(nil, parameters) {
		summaries = append(summaries, fmt.Sprintf("%d: %s of %d from %d/%d to %d", m.Sequence, m.Kind, m.Amount, m.Sender, m.BlockHeight, m.Recipient))
	}
	require.Equal(t, []string{
		"11: credit of 1250 from 3/2 to 300", "12: event of 1250 from 3/2 to 4", "13: event of 1250 from 3/2 to 5",
		"14: event of 0 from 3/2 to 4", "15: event of 0 from 3/2 to 5", "16: credit of 4 from 3/2 to 300", "17: refund of 1250 from 8/0 to 7",
	}, summaries)
}

// A voter that excludes a chain trusts its block, so the decoder alone must reject these.
func TestDecoderRejectsAMalformedBody(t *testing.T) {
	for name, alterBody := range map[string]func(*v4.Body){
		"ignored credit":        func(b *v4.Body) { b.Blocks[1].Consumed[0].Action = v4.ActionIgnore },
		"deposit without a row": func(b *v4.Body) { b.Blocks[1].Consumed[0].Action = v4.ActionAccept },
		"deposit of a relayed leg": func(b *v4.Body) {
			b.Blocks[0].Consumed[0].Action, b.Blocks[0].Consumed[0].Subscribers = v4.ActionAccept, nil
		},
		"forward of a direct leg":    func(b *v4.Body) { b.Blocks[0].Consumed[0].HasFinalRecipient = false },
		"refund of a refund":         func(b *v4.Body) { b.Blocks[1].Consumed[0].Kind = protocol.MessageRefund },
		"events of a refund":         func(b *v4.Body) { b.Blocks[0].Consumed[0].Action = v4.ActionRefund },
		"unsorted subscribers":       func(b *v4.Body) { slices.Reverse(b.Blocks[0].Consumed[0].Subscribers) },
		"payout of a freeze":         func(b *v4.Body) { b.Blocks[0].Operations[8].Operation.Kind = protocol.OperationFreeze },
		"events of a decline":        func(b *v4.Body) { b.Blocks[0].Operations[0].Result = protocol.ResultChainFrozen },
		"checkpoint without a row":   func(b *v4.Body) { b.Blocks[1].Checkpoint = v4.CheckpointFlag },
		"empty block":                func(b *v4.Body) { b.Blocks[2].Checkpoint = v4.NoCheckpoint },
		"empty record":               func(b *v4.Body) { b.Blocks[0].Unfinished.Count = 0 },
		"unhashed field of admin":    func(b *v4.Body) { b.Blocks[2].HasCongestedSubscriber = true },
		"repeated chain":             func(b *v4.Body) { b.Blocks[1].Chain = 3 },
		"repeated parked message":    func(b *v4.Body) { b.Parked = append(b.Parked, b.Parked[0]) },
		"sequence 0":                 func(b *v4.Body) { b.Parked[0].Sequence = 0 },
		"empty range":                func(b *v4.Body) { b.Incoming[0].Count = 0 },
		"range that overflows":       func(b *v4.Body) { b.Incoming[0].Start = math.MaxUint64 },
		"ack of unknown partition":   func(b *v4.Body) { b.Acks[0].Partition = 1 },
		"range to unknown partition": func(b *v4.Body) { b.Outgoing[0].Partition = 1 },
	} {
		batch := newSampleBatch()
		alterBody(&batch.Body)
		batch.Encode(nil)
		require.ErrorIs(t, new(v4.Batch).Decode(parameters, 0, batch.Encoded), protocol.ErrInvalidBody, name)
	}
	require.ErrorIs(t, new(v4.Batch).Decode(&protocol.Parameters{PartitionCount: 8}, 0, newSampleBatch().Encoded), protocol.ErrInvalidBody)
}

func TestRecordRootCoversEveryChunk(t *testing.T) {
	var record []v4.Message
	for sequence := range protocol.Sequence(2*v4.UnfinishedChunkMessages + 1) {
		record = append(record, newCredit(5, sequence+1))
	}
	var chunks []v4.Hash
	for chunk := range slices.Chunk(record, v4.UnfinishedChunkMessages) {
		chunks = append(chunks, v4.ComputeUnfinishedRef(chunk).Root)
	}
	require.Equal(t, v4.UnfinishedRef{Count: uint64(len(record)), Root: merkle.ComputeListRoot(chunks)}, v4.ComputeUnfinishedRef(record))
}

func FuzzBatch(f *testing.F) {
	f.Add(newSampleBatch().Encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var batch v4.Batch
		if batch.Decode(parameters, 0, encoded) == nil {
			batch.AppendOutgoing(nil, parameters)
			batch.Encode(nil)
			require.Equal(t, encoded, batch.Encoded)
		}
	})
}

func FuzzSnapshot(f *testing.F)       { protocoltest.FuzzDecoder(f, newSampleSnapshot()) }
func FuzzPartitionState(f *testing.F) { protocoltest.FuzzDecoder(f, newSampleState()) }
func FuzzOutcome(f *testing.F)        { protocoltest.FuzzDecoder(f, newSampleOutcome()) }

// A failure here means that a certified format has changed.
func TestDocumentedVectors(t *testing.T) {
	networkID, signer := v4.Hash(bytes.Repeat([]byte{0x11}, 32)), protocol.NewSigner([32]byte(bytes.Repeat([]byte{0x22}, 32)))
	operation := protocol.Operation{Chain: 7, ID: sampleID, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{
		{Recipient: 300, Amount: 1250, HasVia: true, Via: 3, Reference: []byte("order-1")},
	}}
	digest := operation.ComputeDigest(networkID)
	operation.Signature = signer.Sign(digest)
	state := v4.State{Kind: protocol.ChainAccount, Owner: signer.PublicKey(), Balance: 8750, HighestID: sampleID}
	batch := v4.Batch{Body: v4.Body{Outgoing: []v4.Range{{Count: 1}}, Blocks: []v4.Block{{
		Chain: 7, Height: 1, StateHash: state.ComputeHash(7), Checkpoint: v4.CheckpointFlag,
		Operations: []v4.Executed{{Operation: operation, Result: protocol.ResultApplied}},
	}}}}
	batch.Encode(nil)
	record := batch.AppendOutgoing(nil, parameters)
	snapshot := v4.Snapshot{Row: v4.Row{State: state, Chain: 7, Height: 1, BatchHeight: 1, BlockHash: batch.BlockHashes[0]}, Unfinished: record}
	outcome := v4.Outcome{
		OutcomeKey: v4.OutcomeKey{Kind: v4.OutcomeExecuted, Payer: 7, ID: sampleID}, Result: protocol.ResultApplied, BlockHeight: 1,
		ShortDigest: [v4.ShortDigestBytes]byte(digest[:]), Targets: []v4.Target{{Recipient: 3, First: 1, Count: 1}},
	}
	segment := outcome.AppendTo(codec.Encode(&v4.SegmentHeader{Height: 1, Timestamp: protocoltest.GenesisTime}))

	document, err := os.ReadFile("../../../docs/internals/version-4.md")
	require.NoError(t, err)
	var missing []string
	for name, value := range map[string]any{
		"State hash":                        batch.Blocks[0].StateHash,
		"Block hash":                        batch.BlockHashes[0],
		"Body hash":                         batch.BodyHash,
		"Content of the credit":             fmt.Sprintf("%x", record[0].AppendContent(nil)),
		"Leaf of the credit":                merkle.ComputeHash(record[0].AppendLeafPreimage(nil)),
		"Root of the record":                v4.ComputeUnfinishedRef(record).Root,
		"Manifest leaf":                     new(snapshot.ComputeCheckpoint()).ComputeLeaf(),
		"Leaf of the segment":               merkle.ComputeHash(segment),
		"Root of one empty stream":          v4.ComputeStreamsRoot(make([]v4.StreamState, 1)),
		"Hash of the empty partition state": (&v4.PartitionState{Peers: make([]v4.Peer, 1)}).ComputeHash(),
	} {
		if row := fmt.Sprintf("| %s | `%s` |", name, value); !bytes.Contains(document, []byte(row)) {
			missing = append(missing, row)
		}
	}
	slices.Sort(missing)
	require.Empty(t, missing, "version-4.md lacks these rows")
}
