package client

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Every tenth batch below lastBatchHeight has a block of chain 1, which receives trueAmount and refunds it.
const blockInterval, lastBatchHeight = 10, 100

const testReference = "order-1"

// certifiedNode serves certified batches. Its other fields make it deviate from them.
type certifiedNode struct {
	discoverableNode
	// batches is indexed by height.
	batches []*CertifiedBatch
	// The node lacks the batches below firstHeight, and hides the block in omittedHeight.
	firstHeight, omittedHeight uint64
	// stateHeight is the batch of the block that it presents as the latest.
	stateHeight    uint64
	alterStatement func(*cairnv1.StreamStatementResponse)
	// isStale refuses WatchChain without allow_stale. ignoresFromMs is the behaviour of earlier releases.
	isStale, ignoresFromMs bool
	// deniesBatches refuses StreamBatches, as a node does for a token without read-all.
	deniesBatches bool
	// epochHeight, if not 0, is the first batch of epoch 1.
	epochHeight BatchHeight
	// lag is the number of batches that it has yet to apply.
	lag uint64
	// referenceHeight is the batch whose messages have testReference.
	referenceHeight BatchHeight
	// fromMsOffset is added to the from_ms of WatchChain.
	fromMsOffset int64
	// readBlockCount is the number of blocks from each cursor of WatchChain to the latest.
	readBlockCount atomic.Int64
}

// certifyBatches gives each batch its height, in milliseconds after start, as its timestamp.
func (n *certifiedNode) certifyBatches(genesis *Genesis, start protocol.Timestamp) {
	committee, previous := newScriptedCommittee(genesis), protocol.Block{Chain: 1, StateHash: chain.NewPlaceholder(1, nil).ComputeStateHash()}
	header, previousBatch := protocol.Header{Partition: committee.Network.PartitionOf(1), ReplayFrom: 1}, BatchHeight(0)
	for ; header.Height <= lastBatchHeight; header.Height++ {
		body := &protocol.Body{}
		if height := header.Height; height%blockInterval == 0 && height > 0 && height < lastBatchHeight {
			previous = protocol.Block{
				Chain: 1, Height: previous.Height + 1, Previous: previous.ComputeHash(), PreviousBatch: previousBatch, StateHash: previous.StateHash,
				Consumed: []protocol.Message{{Sender: 2, Recipient: 1, Sequence: 1, Kind: protocol.MessageCredit, Payer: 2, Amount: trueAmount}},
				Outgoing: []protocol.Message{{Sender: 1, Recipient: 2, Sequence: 1, Kind: protocol.MessageRefund, Payer: 2, Amount: trueAmount}},
			}
			if height == n.referenceHeight {
				previous.Consumed[0].Data, previous.Outgoing[0].Data = []byte(testReference), []byte(testReference)
			}
			body.Blocks, previousBatch = []protocol.Block{previous}, height
		}
		if n.epochHeight > 0 && header.Height == n.epochHeight {
			committee.Record.Epoch, header.Epoch = 1, 1
		}
		header.Timestamp = start + protocol.Timestamp(header.Height)
		n.batches = append(n.batches, committee.CertifyBatch(header, body))
		header.Parent = n.batches[header.Height].Certificate.Header.ComputeHash()
	}
	if n.stateHeight == 0 {
		n.stateHeight = uint64(previousBatch)
	}
}

func (n *certifiedNode) getPosition() *cairnv1.Position {
	certificate := n.batches[lastBatchHeight-n.lag].Certificate
	return &cairnv1.Position{BatchHeight: lastBatchHeight - n.lag, TimestampMs: int64(certificate.Header.Timestamp), Certificate: codec.Encode(certificate)}
}

func (n *certifiedNode) GetPosition(context.Context, *cairnv1.GetPositionRequest) (*cairnv1.GetPositionResponse, error) {
	return &cairnv1.GetPositionResponse{Position: n.getPosition()}, nil
}

func (n *certifiedNode) GetChain(context.Context, *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	placeholder, proof := chain.NewPlaceholder(1, nil), n.batches[n.stateHeight].ProveBlock(0)
	state, stateHash, err := chain.DecodeState(1, placeholder.EncodeState())
	described := apiconv.DescribeState(1, state, stateHash)
	described.Height, described.BlockHash, described.BatchHeight = uint64(proof.Block.Height), proof.Block.ComputeHash().String(), n.stateHeight
	return &cairnv1.GetChainResponse{
		Position: n.getPosition(), Chain: described, Proof: &cairnv1.ChainProof{State: placeholder.EncodeState(), BlockProof: codec.Encode(proof)},
	}, err
}

func (n *certifiedNode) StreamBatches(_ context.Context, request *cairnv1.StreamBatchesRequest, stream *connect.ServerStream[cairnv1.StreamBatchesResponse]) (err error) {
	if n.deniesBatches {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_PERMISSION_DENIED, "scripted").BuildStatus()
	}
	if request.AfterBatchHeight+1 < n.firstHeight {
		return newPrunedError()
	}
	for height := request.AfterBatchHeight + 1; height <= request.LastBatchHeight && err == nil; height++ {
		err = stream.Send(&cairnv1.StreamBatchesResponse{Certificate: codec.Encode(n.batches[height].Certificate), Body: n.batches[height].Summary.Encoded})
	}
	return err
}

func (n *certifiedNode) WatchChain(_ context.Context, request *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) (err error) {
	if n.isStale && !request.AllowStale {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "partition 0 is stale").BuildStatus()
	}
	first := request.AfterBatchHeight + 1
	if first == 1 && request.FromMs > blockInterval && !n.ignoresFromMs {
		first = min(uint64(request.FromMs+n.fromMsOffset-1)/blockInterval*blockInterval, n.stateHeight)
	}
	n.readBlockCount.Add(int64(n.stateHeight/blockInterval) - int64((first-1)/blockInterval))
	for height := first; height <= n.stateHeight && err == nil; height++ {
		switch {
		case height%blockInterval != 0 || height == n.omittedHeight:
		case height < n.firstHeight:
			return newPrunedError()
		default:
			err = stream.Send(&cairnv1.WatchChainResponse{BatchHeight: height, Proofs: [][]byte{codec.Encode(n.batches[height].ProveBlock(0))}})
		}
	}
	return err
}

func (n *certifiedNode) StreamStatement(_ context.Context, request *cairnv1.StreamStatementRequest, stream *connect.ServerStream[cairnv1.StreamStatementResponse]) error {
	response := &cairnv1.StreamStatementResponse{Period: &cairnv1.StatementPeriod{ToMs: request.ToMs}}
	for timeMs := max(request.FromMs, 1); timeMs < min(request.ToMs, int64(n.stateHeight)+1); timeMs++ {
		if timeMs%blockInterval == 0 && uint64(timeMs) != n.omittedHeight {
			for _, row := range []*cairnv1.StatementRow{{Kind: cairnv1.EntryKind_ENTRY_KIND_RECEIVED, Balance: trueAmount}, {Kind: cairnv1.EntryKind_ENTRY_KIND_REFUND_SENT}} {
				row.TimestampMs, row.BlockHeight, row.Counterparty, row.Amount, row.OperationId = timeMs, uint64(timeMs/blockInterval), 2, trueAmount, OperationID{}.String()
				response.Rows = append(response.Rows, row)
			}
		}
	}
	if n.alterStatement != nil {
		n.alterStatement(response)
	}
	return stream.Send(response)
}

// newSoleArchiveConfig has a dead member, two that serve validator, and archive.
func newSoleArchiveConfig(t *testing.T, validator cairnv1.CairnServiceHandler, archive *certifiedNode) Config {
	t.Helper()
	config := newScriptedConfig(t, validator)
	addScriptedMember(t, &config, archive)
	config.TrustNodes, config.Genesis.Committee.Members, config.Nodes[3].Archive = false, config.Genesis.Committee.Members[:3], true
	archive.certifyBatches(config.Genesis, 0)
	return config
}

func countStatementRows(t *testing.T, config Config, fromMs, toMs int64) (rowCount int, err error) {
	t.Helper()
	_, err = newTestClient(t, config).StreamStatement(t.Context(), 1, time.UnixMilli(fromMs), time.UnixMilli(toMs), func(rows []*cairnv1.StatementRow) error {
		rowCount += len(rows)
		return nil
	})
	return rowCount, err
}

func TestProofOfAStatementReadsOneBlockBeforeThePeriod(t *testing.T) {
	archive := &certifiedNode{}
	rowCount, err := countStatementRows(t, newSoleArchiveConfig(t, &statementNode{refusal: cairnv1.ErrorReason_ERROR_REASON_PRUNED}, archive), 85, 95)
	require.NoError(t, err)
	require.Equal(t, 2, rowCount)
	require.EqualValues(t, 2, archive.readBlockCount.Load())
}

func TestSoleArchiveCannotOmitAPaymentWithTheReference(t *testing.T) {
	const referenceHeight = 50
	for name, test := range map[string]struct {
		isListed func(*cairnv1.StatementRow) bool
		isValid  bool
	}{
		"complete":         {func(row *cairnv1.StatementRow) bool { return row.TimestampMs == referenceHeight }, true},
		"empty":            {func(*cairnv1.StatementRow) bool { return false }, false},
		"without a refund": {func(row *cairnv1.StatementRow) bool { return row.TimestampMs == referenceHeight && row.Balance > 0 }, false},
		"unfiltered":       {func(*cairnv1.StatementRow) bool { return true }, false},
	} {
		archive := &certifiedNode{referenceHeight: referenceHeight, alterStatement: func(response *cairnv1.StreamStatementResponse) {
			response.Rows = slices.DeleteFunc(response.Rows, func(row *cairnv1.StatementRow) bool {
				if row.TimestampMs == referenceHeight {
					row.Reference = []byte(testReference)
				}
				return !test.isListed(row)
			})
		}}
		c := newTestClient(t, newSoleArchiveConfig(t, &statementNode{refusal: cairnv1.ErrorReason_ERROR_REASON_PRUNED}, archive))
		rowCount, options := 0, StatementOptions{From: time.UnixMilli(15), To: time.UnixMilli(95), Reference: []byte(testReference)}
		_, err := c.StreamStatementRows(t.Context(), 1, options, func(rows []*cairnv1.StatementRow) error {
			rowCount += len(rows)
			return nil
		})
		require.Equal(t, test.isValid, err == nil, "%s: %v", name, err)
		require.Equal(t, test.isValid, rowCount == 2, name)
	}
}

// silentArchive never ends a statement, but sends heartbeats, so no timeout ends the call.
type silentArchive struct{ discoverableNode }

func (*silentArchive) StreamStatement(ctx context.Context, _ *cairnv1.StreamStatementRequest, stream *connect.ServerStream[cairnv1.StreamStatementResponse]) (err error) {
	for err == nil {
		err = cmp.Or(stream.Send(&cairnv1.StreamStatementResponse{}), async.Sleep(ctx, timerInterval))
	}
	return err
}

func TestStatementDoesNotWaitForAnArchiveThatHasFailedBefore(t *testing.T) {
	archive := &certifiedNode{}
	config := newSoleArchiveConfig(t, &statementNode{refusal: cairnv1.ErrorReason_ERROR_REASON_PRUNED}, archive)
	members := config.Genesis.Committee.Members
	config.Genesis.Committee.Members = append(slices.Clone(members), protocol.Member{}) // The next key is the fifth.
	addScriptedMember(t, &config, &silentArchive{})
	config.Genesis.Committee.Members, config.Nodes[4].Archive = members, true
	requireStatementAfterFailure(t, config, config.Nodes[4].Key)
}

// longHistoryArchive never finishes the blocks of a proof.
type longHistoryArchive struct{ *certifiedNode }

func (longHistoryArchive) WatchChain(ctx context.Context, _ *cairnv1.WatchChainRequest, stream *connect.ServerStream[cairnv1.WatchChainResponse]) (err error) {
	for err == nil {
		err = cmp.Or(stream.Send(&cairnv1.WatchChainResponse{}), async.Sleep(ctx, timerInterval))
	}
	return err
}

func TestArchiveThatHasRecoveredConfirmsAStatementDuringItsProof(t *testing.T) {
	archive := &certifiedNode{}
	config := newScriptedConfig(t, &statementNode{refusal: cairnv1.ErrorReason_ERROR_REASON_PRUNED})
	addScriptedMember(t, &config, longHistoryArchive{archive})
	addScriptedMember(t, &config, archive)
	config.TrustNodes, config.Genesis.Committee.Members = false, config.Genesis.Committee.Members[:3]
	config.Nodes[3].Archive, config.Nodes[4].Archive = true, true
	archive.certifyBatches(config.Genesis, 0)
	requireStatementAfterFailure(t, config, config.Nodes[4].Key)
}

// requireStatementAfterFailure reads a statement with a client whose latest call to failedNode has failed.
func requireStatementAfterFailure(t *testing.T, config Config, failedNode PublicKey) {
	t.Helper()
	c := newTestClient(t, config)
	for _, endpoint := range c.listCandidates(c.network.PartitionOf(1), &failedNode) {
		endpoint.MarkFailed()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	rowCount := 0
	_, err := c.StreamStatement(ctx, 1, time.UnixMilli(30), time.UnixMilli(60), func(rows []*cairnv1.StatementRow) error {
		rowCount += len(rows)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 6, rowCount)
}

func TestStatementIsProvenIfThePreviousBlockPrecedesTheTrustRoot(t *testing.T) {
	config := newSoleArchiveConfig(t, &statementNode{refusal: cairnv1.ErrorReason_ERROR_REASON_PRUNED}, &certifiedNode{epochHeight: 22})
	trusted := config.Genesis.Committee
	trusted.Epoch, config.TrustedEpoch = 1, &trusted
	rowCount, err := countStatementRows(t, config, 25, 60)
	require.NoError(t, err)
	require.Equal(t, 6, rowCount)
	_, err = countStatementRows(t, config, 15, 60)
	require.ErrorContains(t, err, "before the trusted epoch 1")
}

func TestKnownBugNarrowTokenCannotProveAStatementWhosePreviousBlockPrecedesTheTrustRoot(t *testing.T) {
	validator := &prunedValidator{certifiedNode{epochHeight: 22, deniesBatches: true}}
	config := newSoleArchiveConfig(t, validator, &certifiedNode{epochHeight: 22, deniesBatches: true})
	validator.certifyBatches(config.Genesis, 0)
	trusted := config.Genesis.Committee
	trusted.Epoch, config.TrustedEpoch = 1, &trusted
	rowCount, err := countStatementRows(t, config, 35, 60)
	require.NoError(t, err, "the previous block follows the trust root")
	require.Equal(t, 4, rowCount)
	_, err = countStatementRows(t, config, 25, 60)
	require.ErrorContains(t, err, "before the trusted epoch 1", "the bug is fixed: require 6 rows")
}

// prunedValidator attests the chain's latest state, and has no statement.
type prunedValidator struct{ certifiedNode }

func (*prunedValidator) StreamStatement(context.Context, *cairnv1.StreamStatementRequest, *connect.ServerStream[cairnv1.StreamStatementResponse]) error {
	return newPrunedError()
}

func TestArchiveThatLacksTheLatestBlockProvesAClosedPeriod(t *testing.T) {
	validator := &prunedValidator{}
	config := newSoleArchiveConfig(t, validator, &certifiedNode{isStale: true, lag: 25, stateHeight: 70})
	validator.certifyBatches(config.Genesis, 0)
	rowCount, err := countStatementRows(t, config, 30, 60)
	require.NoError(t, err)
	require.Equal(t, 6, rowCount)
}

func TestStatementOfTheOnlyReachableArchiveIsComparedWithTheBlocks(t *testing.T) {
	for name, test := range map[string]struct {
		archive      *certifiedNode
		fromMs, toMs int64
		// expectedRowCount is -1 if the statement must be refused.
		expectedRowCount int
	}{
		"whole history":            {&certifiedNode{}, 0, 100, 18},
		"period":                   {&certifiedNode{}, 30, 60, 6},
		"period without blocks":    {&certifiedNode{}, 91, 100, 0},
		"previous block is pruned": {&certifiedNode{firstHeight: 23}, 25, 60, 6},
		"stale archive":            {&certifiedNode{isStale: true}, 30, 60, 6},
		"earlier release":          {&certifiedNode{ignoresFromMs: true}, 30, 60, 6},
		"start inside the period":  {&certifiedNode{omittedHeight: 30, fromMsOffset: 20}, 25, 60, -1},
		"omitted first block":      {&certifiedNode{omittedHeight: 30}, 25, 60, -1},
		"omitted last block":       {&certifiedNode{omittedHeight: 50}, 25, 60, -1},
		"old state":                {&certifiedNode{stateHeight: 40}, 25, 60, -1},
		"period has not ended":     {&certifiedNode{}, 25, 200, -1},
		"false amount":             {&certifiedNode{alterStatement: func(r *cairnv1.StreamStatementResponse) { r.Rows[0].Amount = falseAmount }}, 25, 60, -1},
		"false balances": {&certifiedNode{alterStatement: func(r *cairnv1.StreamStatementResponse) {
			r.Period.OpeningBalance++
			for _, row := range r.Rows {
				row.Balance++
			}
		}}, 25, 60, -1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newSoleArchiveConfig(t, &statementNode{refusal: cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE}, test.archive)
			rowCount, err := countStatementRows(t, config, test.fromMs, test.toMs)
			require.Equal(t, test.expectedRowCount < 0, err != nil, "error: %v", err)
			require.Equal(t, max(test.expectedRowCount, 0), rowCount)
		})
	}
}
