package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol/formats"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// GetBlock returns a block of chain id from the batch at batchHeight, from any node
// that has it. The caller must not modify the result.
func (c *Client) GetBlock(ctx context.Context, id ChainID, height BlockHeight, batchHeight BatchHeight) (*BlockProof, error) {
	invoke := func(ctx context.Context, endpoint *nodepool.Endpoint) (*BlockProof, error) {
		response, err := endpoint.Service.GetBlock(ctx, &cairnv1.GetBlockRequest{
			Chain: uint64(id), Height: uint64(height), BatchHeight: uint64(batchHeight),
			Encoding: cairnv1.Encoding_ENCODING_CANONICAL, Routing: endpoint.SelectRouting(),
		})
		if err != nil {
			endpoint.RecordPruning(c.network.PartitionOf(id), err)
			if errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
				endpoint.MarkFailed() // A paused node would otherwise be awaited for every pruned block.
			}
			return nil, err
		}
		proof, err := c.decodeBlockProof(ctx, response.Proof, id, batchHeight)
		if err == nil && proof.Block.Height != height {
			err = newProofError("proof is for height %d of chain %d, expected %d", proof.Block.Height, id, height)
		}
		if err == nil {
			c.observeHeight(c.network.PartitionOf(id), uint64(batchHeight))
		}
		return proof, err
	}
	return shareFetch(ctx, c, fmt.Sprintln("block", id, height, batchHeight), func(context.Context) (*BlockProof, error) {
		// On a slow link, a large block takes longer than metadataTimeout.
		ctx, cancel := context.WithCancelCause(c.ctx)
		defer cancel(nil)
		watchdog := time.AfterFunc(metadataTimeout, func() { cancel(context.DeadlineExceeded) })
		defer watchdog.Stop()
		ctx = nodepool.WithProgress(ctx, func() { watchdog.Reset(metadataTimeout) })
		proof, err := nodepool.Call(ctx, c.pool.ListCandidates(c.network.PartitionOf(id)), nodepool.ReadHedgeDelay, nodepool.LimitDownloads(1, invoke))
		return proof, markProofTimeout(ctx, err)
	})
}

// decodeBlockProof decodes and verifies the proof of a block of chain id in the batch at batchHeight.
func (c *Client) decodeBlockProof(ctx context.Context, encoded []byte, id ChainID, batchHeight BatchHeight) (*BlockProof, error) {
	proof, err := formats.DecodeBlockProof(encoded)
	if err != nil {
		return nil, newProofError("proof of a block of chain %d: %v", id, err)
	}
	if proof.Block.Chain != id || proof.Certificate.Header.Height != batchHeight {
		return nil, newProofError("proof is for chain %d in batch %d, expected chain %d in batch %d",
			proof.Block.Chain, proof.Certificate.Header.Height, id, batchHeight)
	}
	if c.config.TrustNodes {
		return proof, nil
	}
	return proof, c.verifyWithEpochs(ctx, proof.Certificate, func() error { return c.verifier.VerifyBlockProof(proof) })
}

// StreamOptions select a range of history.
type StreamOptions struct {
	// After is the cursor: the stream starts in the next batch. 0 is genesis.
	After BatchHeight
	// ResumeToken replaces After with a stored cursor, which is refused in another network, chain or
	// partition, and if a disaster recovery has discarded the history before it.
	ResumeToken string
	// Last, if positive, is the last batch that StreamBatches returns.
	Last BatchHeight
	// Follow waits for new batches, and retries through outages, until the context
	// ends. Otherwise the stream ends at Last or at the node's current height.
	Follow bool
	// Validator, if not nil, is the only validator or archive that is asked.
	Validator *PublicKey
	// PreferArchives asks archives before validators, which suits long ranges.
	PreferArchives bool
	// OnRetry, if not nil, receives the cause whenever a stream with Follow has failed on every node and waits for one.
	OnRetry func(error)

	// checkError, if not nil, replaces the result of each node's stream.
	checkError func(error) error
	// fromMs lets WatchChain without a cursor start with any block before that time.
	fromMs int64
	// allowStale lets a stale node serve WatchChain without Follow.
	allowStale bool
}

func (o *StreamOptions) resolveCursor(scope apiconv.CursorScope) (apiconv.Cursor, error) {
	cursor, err := scope.ResolveCursor(uint64(o.After), o.ResumeToken)
	o.After = BatchHeight(cursor.Height)
	return cursor, err
}

// getMinStreamHeight returns the height that a stream which ends at a node's current one must reach, to keep reads monotonic.
func (c *Client) getMinStreamHeight(ctx context.Context, partition PartitionID, options StreamOptions) (uint64, error) {
	if options.Follow || options.Validator != nil {
		return 0, nil
	}
	surveyed, err := c.findSurveyedHeight(ctx, partition)
	return max(surveyed, c.heights[partition].Load()), err
}

// FormatResumeToken returns the StreamOptions.ResumeToken with which StreamBatches continues after batch.
func FormatResumeToken(batch *CertifiedBatch) string {
	header := &batch.Certificate.Header
	return apiconv.NewPartitionScope(header.Network, header.Partition).FormatToken(newBatchCursor(batch))
}

func newBatchCursor(batch *CertifiedBatch) apiconv.Cursor {
	header := &batch.Certificate.Header
	return apiconv.NewCursor(uint64(header.Height), header.ComputeHash().String())
}

// StreamBatches calls visit for each batch of partition, in order and without gaps,
// changing nodes as needed. It returns ErrPruned if no node has the next batch,
// ErrInvalidProof if that batch precedes Config.TrustedEpoch, and
// the error of visit if that fails.
func (c *Client) StreamBatches(ctx context.Context, partition PartitionID, options StreamOptions, visit func(*CertifiedBatch) error) error {
	if err := c.checkPartition(partition); err != nil {
		return err
	}
	cursor, err := options.resolveCursor(apiconv.NewPartitionScope(c.network.ID, partition))
	if err != nil {
		return err
	}
	var minHeight uint64
	if options.Last == 0 {
		if minHeight, err = c.getMinStreamHeight(ctx, partition, options); err != nil {
			return err
		}
	}
	err = receiveStream(ctx, c, partition, options, visit, func() uint64 { return cursor.Height },
		func(ctx context.Context, endpoint *nodepool.Endpoint) (*batchStream, error) {
			return openBatchStream(ctx, endpoint, partition, options, minHeight)
		},
		func(response *cairnv1.StreamBatchesResponse) (*CertifiedBatch, error) {
			batch, err := c.decodeBatch(ctx, response, partition, options.After+1)
			if err == nil {
				err = cursor.CheckHash(batch.Certificate.Header.Parent.String())
			}
			if err == nil {
				options.After, cursor = options.After+1, newBatchCursor(batch)
				c.observeHeight(partition, uint64(options.After))
			}
			return batch, err
		})
	if last := max(options.Last, BatchHeight(minHeight)); err == nil && options.After < last {
		return newProofError("stream of partition %d ended at batch %d, before batch %d", partition, options.After, last)
	}
	return err
}

type batchStream = connect.ServerStreamForClient[cairnv1.StreamBatchesResponse]

func openBatchStream(ctx context.Context, endpoint *nodepool.Endpoint, partition PartitionID, options StreamOptions, minHeight uint64) (*batchStream, error) {
	return endpoint.Service.StreamBatches(ctx, &cairnv1.StreamBatchesRequest{
		Partition: uint32(partition), AfterBatchHeight: uint64(options.After), LastBatchHeight: uint64(options.Last), Follow: options.Follow,
		MinBatchHeight: minHeight, Encoding: cairnv1.Encoding_ENCODING_CANONICAL, Routing: endpoint.SelectRouting(),
	})
}

// decodeBatch decodes and verifies the batch at height.
func (c *Client) decodeBatch(ctx context.Context, response *cairnv1.StreamBatchesResponse, partition PartitionID, height BatchHeight) (*CertifiedBatch, error) {
	certificate, err := c.decodeCertificate(ctx, response.Certificate, partition, uint64(height))
	if err != nil {
		return nil, err
	}
	batch, err := formats.DecodeBatch(c.network, partition, certificate, response.Body)
	if err != nil {
		return nil, newProofError("body of batch %d of partition %d: %v", height, partition, err)
	}
	return batch, nil
}

// ChainUpdate is what one batch added to a watched chain.
type ChainUpdate struct {
	// Cursor is the value of StreamOptions.After that resumes after this update.
	Cursor BatchHeight
	// ResumeToken is Cursor with its network, chain and history. Store it for StreamOptions.ResumeToken.
	ResumeToken string
	// Blocks is empty if the update only advances the cursor. Payments and events
	// that arrived are in Consumed, and those that left are in Outgoing.
	Blocks []*cairnv1.Block
	// Timestamp is that of the batch that holds Blocks.
	Timestamp time.Time

	// proofs has one element for each of Blocks.
	proofs []*BlockProof
}

// WatchChain calls visit for the blocks of chain id, in order, with the failover
// and the errors of StreamBatches. Each block links to the batch of the previous one,
// so an omitted block is detected when the next one arrives. A node's claim that a
// chain has no new block has no proof, so only with Config.TrustNodes does an update
// without blocks advance the cursor.
func (c *Client) WatchChain(ctx context.Context, id ChainID, options StreamOptions, visit func(ChainUpdate) error) error {
	scope := apiconv.NewChainScope(c.network.ID, id)
	cursor, err := options.resolveCursor(scope)
	if err != nil {
		return err
	}
	partition := c.network.PartitionOf(id)
	minHeight, err := c.getMinStreamHeight(ctx, partition, options)
	if err != nil {
		return err
	}
	// One node may lag behind the opening of the chain, or deny it falsely.
	options.checkError = func(err error) error {
		if !cairnv1.ConvertError(err).Is(ErrUnknownChain) || options.Validator != nil {
			return err
		}
		state, readErr := c.GetChain(ctx, id, ReadOptions{})
		if readErr != nil {
			return readErr
		}
		minHeight = max(minHeight, state.Position.GetBatchHeight())
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_READY, "it denies chain %d, which exists at batch %d", id, minHeight)
	}
	// unchecked is the current node, until its history is known to continue that of cursor.
	var unchecked *nodepool.Endpoint
	return receiveStream(ctx, c, partition, options, visit, func() uint64 { return cursor.Height },
		func(ctx context.Context, endpoint *nodepool.Endpoint) (*connect.ServerStreamForClient[cairnv1.WatchChainResponse], error) {
			unchecked = endpoint
			return endpoint.Service.WatchChain(ctx, &cairnv1.WatchChainRequest{
				Chain: uint64(id), AfterBatchHeight: cursor.Height, Follow: options.Follow, MinBatchHeight: minHeight,
				Encoding: cairnv1.Encoding_ENCODING_CANONICAL, Routing: endpoint.SelectRouting(), FromMs: options.fromMs, AllowStale: options.allowStale,
			})
		},
		func(response *cairnv1.WatchChainResponse) (ChainUpdate, error) {
			update, next, err := c.decodeChainUpdate(ctx, id, cursor, options.fromMs, response)
			switch {
			case err != nil || len(update.Blocks) > 0:
				unchecked = nil
			case unchecked != nil && (response.TimestampMs > 0 || response.BatchHeight > cursor.Height): // The node's search has ended.
				err, unchecked = c.checkIdleChain(ctx, unchecked, id, cursor, options.Validator), nil
			}
			if err != nil {
				return update, err
			}
			if next.Height > cursor.Height { // The caller's own cursor is unverified.
				c.observeHeight(partition, next.Height)
			}
			cursor = next
			if reported, err := scope.ResolveCursor(0, response.ResumeToken); err == nil && next.HashPrefix == "" {
				next.HashPrefix = reported.HashPrefix // No block has arrived yet. A false hash can only cause a refusal.
			}
			update.Cursor, update.ResumeToken = BatchHeight(next.Height), scope.FormatToken(next)
			return update, nil
		})
}

// decodeChainUpdate returns the blocks of response, which must follow cursor, and the cursor after them.
// Any block before fromMs may follow cursor 0.
func (c *Client) decodeChainUpdate(ctx context.Context, id ChainID, cursor apiconv.Cursor, fromMs int64, response *cairnv1.WatchChainResponse,
) (update ChainUpdate, next apiconv.Cursor, err error) {
	next, height := cursor, response.BatchHeight
	for _, encoded := range response.Proofs {
		proof, err := c.decodeBlockProof(ctx, encoded, id, BatchHeight(height))
		if err != nil {
			return update, next, err
		}
		block, count := proof.Block, len(update.Blocks)
		isLinked := uint64(block.PreviousBatch) <= next.Height || next.Height == 0 && int64(proof.Certificate.Header.Timestamp) < fromMs
		if height <= cursor.Height || !isLinked || count > 0 && uint64(block.Height) != update.Blocks[count-1].Height+1 {
			return update, next, newProofError("block %d of chain %d in batch %d does not follow cursor %d", block.Height, id, height, cursor.Height)
		}
		if err := next.CheckHash(block.Previous.String()); err != nil {
			return update, next, err
		}
		described := apiconv.DescribeBlock(block, block.ComputeHash())
		update.Blocks, update.Timestamp = append(update.Blocks, described), proof.Certificate.Header.Timestamp.Time()
		update.proofs, next = append(update.proofs, proof), apiconv.NewCursor(height, described.Hash)
	}
	if c.config.TrustNodes {
		next.Height = height
	}
	return update, next, nil
}

// checkIdleChain checks cursor against the latest block of chain id, for which endpoint has sent no later one.
func (c *Client) checkIdleChain(ctx context.Context, endpoint *nodepool.Endpoint, id ChainID, cursor apiconv.Cursor, validator *PublicKey) error {
	if cursor.HashPrefix == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	checkState := func(state *cairnv1.Chain) error {
		if state.GetBatchHeight() > cursor.Height {
			return nil // The link of the next block decides.
		}
		return cursor.CheckHash(state.GetBlockHash())
	}
	response, err := endpoint.Service.GetChain(ctx, &cairnv1.GetChainRequest{
		Chain: uint64(id), Options: &cairnv1.ReadOptions{MinBatchHeight: cursor.Height, Routing: endpoint.SelectRouting()},
	})
	if err != nil || checkState(response.Chain) == nil {
		return err
	}
	// A refusal ends the stream, so it needs a verified state.
	if response, err = c.GetChain(ctx, id, ReadOptions{MinBatchHeight: BatchHeight(cursor.Height), Validator: validator}); err != nil {
		return err
	}
	return checkState(response.Chain)
}

// receiveStream passes each response through decode to visit. open must resume after
// the last response that decode accepted. getCursor returns a value that grows with the data received.
func receiveStream[Response, T any](ctx context.Context, c *Client, partition PartitionID, options StreamOptions, visit func(T) error, getCursor func() uint64,
	open func(context.Context, *nodepool.Endpoint) (*connect.ServerStreamForClient[Response], error), decode func(*Response) (T, error),
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stream := nodepool.Stream[Response]{Open: open, Handle: func(response *Response) error {
		value, err := decode(response)
		if err != nil {
			return err
		}
		if err = visit(value); err != nil {
			cancel(err)
		}
		return err
	}}
	failures := map[*nodepool.Endpoint]error{}
	stream.CheckError = func(endpoint *nodepool.Endpoint, err error) error {
		if options.checkError != nil {
			err = options.checkError(err)
		}
		failures[endpoint] = err
		return err
	}
	for hasNewNodes := false; ; clear(failures) {
		changeCount, cursor := c.pool.CountChanges(), getCursor()
		candidates := c.listCandidates(partition, options.Validator)
		if options.PreferArchives {
			nodepool.PreferArchives(candidates)
		}
		err := stream.Receive(ctx, candidates)
		switch {
		case err != nil && ctx.Err() != nil:
			return context.Cause(ctx)
		case !mayNeedOtherNodes(err) && !isCredentialError(err):
			return err
		case getCursor() != cursor: // The failures may be older than that progress.
			hasNewNodes = false
			continue
		}
		if hasNewNodes = !hasNewNodes && c.refreshNodes(ctx, changeCount); hasNewNodes {
			continue
		}
		if err = c.explainStreamFailures(ctx, failures, err); !options.Follow || !cairnv1.ConvertError(err).GetRetryable() {
			return err
		}
		if options.OnRetry != nil && ctx.Err() == nil {
			options.OnRetry(err)
		}
		async.Sleep(ctx, reconnectDelay)
	}
}
