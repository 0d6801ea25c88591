package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// A statement that no other node confirms is derived again from the chain's certified blocks. They must
// link a batch before the period to a proven state after it, whose balance also proves the opening balance.

// errStreamComplete ends a stream that has delivered what its caller needs.
var errStreamComplete = errors.New("the stream is complete")

// selectProvenStatement returns the first of digests that the blocks of its source prove.
func (q *statementQuery) selectProvenStatement(ctx context.Context, digests []*statementDigest) (*statementDigest, error) {
	var failures []error
	for _, digest := range digests {
		err := q.proveStatement(ctx, digest)
		if err == nil {
			return digest, nil
		}
		failures = append(failures, fmt.Errorf("%s: %w", digest.source.Name, err))
	}
	return nil, newProofError("neither another node nor the blocks confirm the statement of chain %d: %v", q.chain, errors.Join(failures...))
}

// backgroundProver compares statements with the blocks while the client
// waits for another archive, which may send heartbeats or rows without end.
type backgroundProver struct {
	// startProof runs a proof after a delay, in a goroutine of proofs, with the context that cancel ends.
	startProof   func(*statementDigest, time.Duration)
	cancel       context.CancelFunc
	proofs       sync.WaitGroup
	startedCount int
	proven       atomic.Pointer[statementDigest]
}

// newBackgroundProver also returns a context that ends once a statement is proven, or with stopProofs.
func (q *statementQuery) newBackgroundProver(ctx context.Context) (context.Context, *backgroundProver) {
	ctx, cancel := context.WithCancel(ctx)
	prover := &backgroundProver{cancel: cancel}
	prover.startProof = func(digest *statementDigest, delay time.Duration) {
		prover.proofs.Go(func() {
			if async.Sleep(ctx, delay) == nil && q.proveStatement(ctx, digest) == nil {
				prover.proven.Store(digest)
				cancel()
			}
		})
	}
	return ctx, prover
}

// startProofs starts a proof for each of digests that the previous call lacked.
func (p *backgroundProver) startProofs(digests []*statementDigest, delay time.Duration) {
	for ; p.startedCount < len(digests); p.startedCount++ {
		p.startProof(digests[p.startedCount], delay)
	}
}

// stopProofs ends the proofs, and returns a proven statement or nil.
func (p *backgroundProver) stopProofs() *statementDigest {
	p.cancel()
	p.proofs.Wait()
	return p.proven.Load()
}

func (q *statementQuery) proveStatement(ctx context.Context, digest *statementDigest) error {
	source := &digest.source.Key
	state, endHeight, err := q.readStateAfterPeriod(ctx, source)
	if err != nil {
		return err
	}
	if err = q.compareBlocks(ctx, digest, 0, state); err == nil || ctx.Err() != nil {
		return err
	}
	// The last block before the period may be pruned, or precede the trust root. Any later batch before the period can replace it.
	cursor := q.searchCursor(ctx, source, endHeight)
	if cursor == 0 {
		return err
	}
	return q.compareBlocks(ctx, digest, cursor, state)
}

// readStateAfterPeriod returns a batch height that follows the period, and the chain's state at or after it, which source has too.
func (q *statementQuery) readStateAfterPeriod(ctx context.Context, source *PublicKey) (*cairnv1.Chain, BatchHeight, error) {
	c, local := q.client, ReadOptions{Validator: source, AllowStale: true}
	latest, err := c.GetPosition(ctx, q.partition, local)
	if err != nil {
		return nil, 0, err
	}
	if toMs := q.toMs.Load(); latest.TimestampMs < toMs {
		return nil, 0, newProofError("the latest batch is from %d ms, before the period's end at %d ms", latest.TimestampMs, toMs)
	}
	endHeight := BatchHeight(latest.BatchHeight)
	attestationContext, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	if attested, err := c.GetChain(attestationContext, q.chain, ReadOptions{MinBatchHeight: endHeight, skipsSurvey: true}); err == nil {
		if local.MinBatchHeight = BatchHeight(attested.Chain.BatchHeight); local.MinBatchHeight > endHeight {
			_, err = c.GetPosition(ctx, q.partition, local)
		}
		if err == nil {
			return attested.Chain, endHeight, nil
		}
	}
	// The validators are down, or source lacks the chain's latest block.
	local.MinBatchHeight = endHeight
	state, err := c.GetChain(ctx, q.chain, local)
	if err != nil {
		return nil, 0, err
	}
	page := &cairnv1.GetChainsResponse{Position: state.Position, Chains: []*cairnv1.ProvenChain{{Chain: state.Chain, Proof: state.Proof}}}
	return state.Chain, endHeight, c.checkLatestStates(ctx, q.partition, source, page)
}

// searchCursor returns the highest batch before the period that a binary search up to high finds, or 0.
// If a probe fails, source may lack that batch, so the search continues above it.
func (q *statementQuery) searchCursor(ctx context.Context, source *PublicKey, high BatchHeight) (cursor BatchHeight) {
	for low := BatchHeight(0); low < high && q.fromMs > 0 && ctx.Err() == nil; {
		middle := low + (high-low)/2
		var first *protocol.Header
		_ = q.client.StreamBatches(ctx, q.partition, StreamOptions{After: middle, Last: middle + 1, Validator: source}, func(batch *CertifiedBatch) error {
			first = &batch.Certificate.Header
			return errStreamComplete
		})
		switch {
		case first == nil:
			low = middle + 1
		case first.Timestamp.Time().Before(time.UnixMilli(q.fromMs)):
			low, cursor = first.Height, first.Height
		default:
			high = middle
		}
	}
	return cursor
}

// compareBlocks returns nil if the blocks from the batch after cursor to state give the rows and the opening balance of digest.
// With cursor 0, they start with the last block before the period.
func (q *statementQuery) compareBlocks(ctx context.Context, digest *statementDigest, cursor BatchHeight, state *cairnv1.Chain) error {
	var rows []*cairnv1.StatementRow
	var pageHashes []Hash
	balance, request := Amount(digest.period.OpeningBalance), q.buildRequest(0, 0)
	addBlock := func(proof *BlockProof) {
		timestamp := proof.Certificate.Header.Timestamp
		if int64(timestamp) < q.fromMs {
			return
		}
		for row, balanceChange := range apiconv.IterateStatementRows(proof.Block) {
			if balance += balanceChange; int64(timestamp) >= q.toMs.Load() || !apiconv.IsRowSelected(request, apiconv.IsEvent(row.Kind), row.Reference) {
				continue
			}
			row.TimestampMs, row.Balance = int64(timestamp), uint64(balance)
			if rows = append(rows, row); len(rows) == statementPageRows {
				rows, pageHashes = nil, append(pageHashes, hashRows(rows))
			}
		}
	}
	if uint64(cursor) < state.BatchHeight {
		options := StreamOptions{After: cursor, Validator: &digest.source.Key, fromMs: q.fromMs, allowStale: true}
		err := q.client.WatchChain(ctx, q.chain, options, func(update ChainUpdate) error {
			for index, proof := range update.proofs {
				if addBlock(proof); update.Blocks[index].Hash == state.BlockHash {
					return errStreamComplete
				}
			}
			return nil
		})
		if err == nil {
			return newProofError("the blocks end before height %d", state.Height)
		}
		if !errors.Is(err, errStreamComplete) {
			return err
		}
	}
	if uint64(balance) != state.Balance || !slices.Equal(append(pageHashes, hashRows(rows)), digest.pageHashes) {
		return newProofError("its rows or its opening balance differ from the certified blocks")
	}
	return nil
}
