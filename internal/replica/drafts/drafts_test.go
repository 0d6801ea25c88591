package drafts

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

const testHeight = 7

// inputRecorder is an engine.Drafter that builds nothing.
type inputRecorder struct {
	engine.Drafter
	input      []byte
	operations []engine.Request
}

func (r *inputRecorder) RebuildBatch(input []byte, operations []engine.Request) (engine.RebuiltBatch, error) {
	r.input, r.operations = input, operations
	return r, nil
}

func (*inputRecorder) GetExecution() engine.Execution      { return nil }
func (*inputRecorder) MatchesHeader(*protocol.Header) bool { return true }
func (*inputRecorder) VerifyEvidence(*protocol.Header, []byte) ([]protocol.Hash, error) {
	return nil, nil
}

type partList []consensus.DraftPart

func (l *partList) sendPart(height protocol.BatchHeight, index int, content []byte, _ bool) bool {
	*l = append(*l, consensus.DraftPart{Height: height, Index: index, Content: content})
	return true
}

func (l partList) assembleDraft() *Draft {
	var store Store
	for index, part := range l {
		part.IsComplete = index == len(l)-1
		store.AddPart(&part, testHeight).ListChecks(protocol.Hash{}, func(protocol.Hash) bool { return true })
	}
	return store.FindDraft(testHeight)
}

func newRequests(count int) (requests []engine.Request) {
	for index := range count {
		operation := &protocol.Operation{
			Chain: protocol.ChainID(index), ID: protocol.ComposeOperationID(protocoltest.GenesisTime, [16]byte{}),
			Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Recipient: 1, Amount: 1}},
		}
		requests = append(requests, engine.Request{Operation: operation, Digest: operation.ComputeDigest(protocol.Hash{}), Key: protocol.PublicKey{byte(index)}})
	}
	return requests
}

// writeDraft follows a batch of the first 100 requests. It sends 60 and then 40 more ahead, and takes taken.
func writeDraft(t *testing.T, requests, taken []engine.Request) (parts partList) {
	var writer Writer
	writer.StartHeight(testHeight, requests[:100])
	require.Equal(t, 60, writer.CountUnsent(testHeight, 160))
	writer.SendAhead(requests[:160], parts.sendPart)
	require.Equal(t, 40, writer.CountUnsent(testHeight, 300), "a draft runs ahead by at most one batch")
	writer.SendAhead(requests, parts.sendPart)
	require.Zero(t, writer.CountUnsent(testHeight, 300))
	require.True(t, writer.SendLast(testHeight, taken, []byte("input"), []byte("evidence"), parts.sendPart))
	return parts
}

func TestVoterGetsTheOperationsInTheLeadersOrderFromPartsInAnyOrder(t *testing.T) {
	requests := newRequests(300)
	resigned := requests[120]
	resigned.Operation = new(*resigned.Operation)
	resigned.Operation.Signature[0]++
	taken := slices.Concat(requests[90:120], []engine.Request{resigned}, requests[150:220], requests[130:135])
	parts := writeDraft(t, requests, taken)
	require.Less(t, len(parts[2].Content), len(parts[0].Content), "the last part repeats no operation")
	slices.Reverse(parts)
	draft, recorder := parts.assembleDraft(), new(inputRecorder)

	require.NoError(t, draft.BuildBatch(recorder))

	require.Equal(t, "input", string(recorder.input))
	require.Equal(t, "evidence", string(draft.Evidence))
	require.Len(t, recorder.operations, len(taken))
	for index, expected := range taken {
		require.Equal(t, expected.Key, recorder.operations[index].Key)
		require.Equal(t, codec.Encode(expected.Operation), codec.Encode(recorder.operations[index].Operation))
	}
}

func TestDamagedDraftGivesAnErrorOrBoundedInput(t *testing.T) {
	requests, random := newRequests(300), rand.New(rand.NewPCG(1, 0))
	original, errorCount := writeDraft(t, requests, requests[100:202]), 0
	for range 2000 {
		parts, recorder := slices.Clone(original), new(inputRecorder)
		damaged := &parts[max(random.IntN(5)-2, random.IntN(3))].Content
		*damaged = slices.Clone((*damaged)[:len(*damaged)-random.IntN(2)*random.IntN(len(*damaged))])
		(*damaged)[random.IntN(len(*damaged))] = byte(random.Uint32())
		if parts.assembleDraft().BuildBatch(recorder) != nil {
			errorCount++
		}
		require.LessOrEqual(t, len(recorder.operations), MaxOperations)
		require.False(t, slices.ContainsFunc(recorder.operations, func(request engine.Request) bool { return request.Operation == nil }))
	}
	require.Positive(t, errorCount)
}

func TestNextDraftReusesMemoryWithoutItsContent(t *testing.T) {
	var store Store
	buildDraft := func(height protocol.BatchHeight, requests []engine.Request) []engine.Request {
		var parts partList
		require.True(t, new(Writer).SendLast(height, requests, nil, nil, parts.sendPart))
		parts[0].IsComplete = true
		store.AddPart(&parts[0], height)
		draft, recorder := store.FindDraft(height), new(inputRecorder)
		require.NoError(t, draft.BuildBatch(recorder))
		draft.Stage = StageBuilt
		return recorder.operations
	}
	first := buildDraft(testHeight, newRequests(3))
	second := buildDraft(testHeight+1, newRequests(3))
	require.NotSame(t, first[0].Operation, second[0].Operation, "the first draft is not deleted yet")

	store.DeleteThrough(testHeight)
	freeze := &protocol.Operation{ID: first[0].Operation.ID, Kind: protocol.OperationFreeze}
	third := buildDraft(testHeight+2, []engine.Request{{Operation: freeze}})
	require.Same(t, first[0].Operation, third[0].Operation)
	require.Equal(t, freeze, third[0].Operation)
}

func TestRunsCannotRepeatAnOperation(t *testing.T) {
	const operationCount, runCount = 100, 2
	content := codec.AppendCount(new(Writer).appendRequests(nil, newRequests(operationCount)), runCount)
	for range runCount {
		content = codec.AppendCount(codec.AppendCount(content, 0), operationCount)
	}
	parts := partList{{Height: testHeight, Content: append(content, 0, 0)}}

	require.ErrorContains(t, parts.assembleDraft().BuildBatch(new(inputRecorder)), "draft takes 100 operations")
}

func TestStoreKeepsOnlyNearHeightsAndTheLatestSender(t *testing.T) {
	var store Store
	for _, height := range []protocol.BatchHeight{testHeight - 1, testHeight + MaxLagBatches} {
		require.Nil(t, store.AddPart(&consensus.DraftPart{Height: height}, testHeight))
	}
	require.NotNil(t, store.AddPart(&consensus.DraftPart{Height: testHeight, IsComplete: true}, testHeight))
	require.NotNil(t, store.FindDraft(testHeight))

	store.AddPart(&consensus.DraftPart{Height: testHeight, Sender: protocol.PublicKey{1}}, testHeight)
	require.Nil(t, store.FindDraft(testHeight))

	store.DeleteThrough(testHeight)
	require.Empty(t, store.drafts)
}
