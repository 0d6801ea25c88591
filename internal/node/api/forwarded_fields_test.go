package api

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// uncheckedFieldStub gives the same chain and channel as every other one, with its own values in the remaining fields.
type uncheckedFieldStub struct {
	stubNode
	timestampMs       int64
	provenState       string
	subscriberBacklog uint64
	// isUnavailableAsSource refuses the reads with proofs, which a forwarder sends only to the source of its answer.
	isUnavailableAsSource bool
}

func (n uncheckedFieldStub) GetChain(_ context.Context, request *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	if n.isUnavailableAsSource && request.Options.IncludeProof {
		return nil, newStatus(cairnv1.ErrorReason_ERROR_REASON_NOT_READY)
	}
	return &cairnv1.GetChainResponse{
		Position: &cairnv1.Position{BatchHeight: request.Options.MinBatchHeight, TimestampMs: n.timestampMs},
		Chain:    &cairnv1.Chain{Balance: 750}, Proof: &cairnv1.ChainProof{State: []byte(n.provenState)},
	}, nil
}

func (n uncheckedFieldStub) GetChannels(ctx context.Context, request *cairnv1.GetChannelsRequest) (*cairnv1.GetChannelsResponse, error) {
	response, err := n.stubNode.GetChannels(ctx, request)
	if len(request.Queries) == 0 {
		return response, err
	}
	if n.isUnavailableAsSource && request.Options.IncludeProof {
		return nil, newStatus(cairnv1.ErrorReason_ERROR_REASON_NOT_READY)
	}
	response.States = []*cairnv1.ChannelState{{SubscriberBacklog: n.subscriberBacklog}}
	return response, err
}

// This test passes while its bug shows. See journal/bug-one-member-altered-a-forwarded-read.md.
func TestKnownBugOneMemberSetsTheTimestampProofAndSubscriberBacklogOfAForwardedRead(t *testing.T) {
	f := newForwardingFixture(4)
	faulty := uncheckedFieldStub{stubNode: stubNode{fixture: f}, timestampMs: 1, provenState: "forged", subscriberBacklog: 50_000}
	// The honest members only confirm, so the order of the candidates does not matter.
	honest := uncheckedFieldStub{stubNode: stubNode{fixture: f}, timestampMs: 2, isUnavailableAsSource: true}
	_, service := f.startWithFaultyMember(t, faulty, honest)
	options := &cairnv1.ReadOptions{IncludeProof: true}

	state, err := service.GetChain(t.Context(), &cairnv1.GetChainRequest{Options: options})
	require.NoError(t, err, "the bug is fixed: require this error")
	require.Equal(t, faulty.timestampMs, state.Position.TimestampMs, "the bug is fixed: require the honest timestamp")
	require.Equal(t, faulty.provenState, string(state.Proof.GetState()), "the bug is fixed: require a valid proof")

	channels, err := service.GetChannels(t.Context(), &cairnv1.GetChannelsRequest{Queries: []*cairnv1.ChannelQuery{{}}, Options: options})
	require.NoError(t, err, "the bug is fixed: require this error")
	require.Equal(t, faulty.subscriberBacklog, channels.States[0].SubscriberBacklog, "the bug is fixed: require the honest backlog")
}

// partlyPrunedLedgerStub serves WatchChain only after the batch at prunedHeight.
type partlyPrunedLedgerStub struct {
	ledgerStub
	prunedHeight uint64
}

func (n partlyPrunedLedgerStub) WatchChain(ctx context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) error {
	if request.AfterBatchHeight < n.prunedHeight {
		return newStatus(cairnv1.ErrorReason_ERROR_REASON_PRUNED)
	}
	return n.ledgerStub.WatchChain(ctx, request, stream)
}

// This test passes while its bug shows. See journal/bug-one-member-altered-forwarded-history.md.
func TestKnownBugOneMemberOmitsACheckpointFromAForwardedWatch(t *testing.T) {
	const checkpointHeight = 6
	f := newForwardingFixture(4)
	faulty := newLedgerStub(f) // It sends only the first block of each batch.
	batch, next := faulty.batches[checkpointHeight-1], faulty.batches[checkpointHeight]
	block := &batch.Body.Blocks[0]
	batch.Body.Checkpoints = []protocol.Block{{
		Chain: payerID, Height: block.Height + 1, Previous: block.ComputeHash(), PreviousBatch: checkpointHeight, Checkpoint: &protocol.Checkpoint{},
	}}
	*batch = *f.committee.CertifyBatch(batch.Certificate.Header, batch.Body)
	next.Certificate.Header.Parent = batch.Certificate.Header.ComputeHash()
	*next = *f.committee.CertifyBatch(next.Certificate.Header, next.Body)
	// The honest members have pruned that batch, so the order of the candidates does not matter.
	_, service := f.startWithFaultyMember(t, faulty, partlyPrunedLedgerStub{faulty, checkpointHeight})

	require.Equal(t, []uint64{1, 2, 3}, listWatchedHeights(t, service), "the bug is fixed: require block 4 or an error")
}
