package client

import (
	"context"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// ReadOptions apply to one read.
type ReadOptions struct {
	// MinBatchHeight raises the minimum above the highest batch that the client has seen.
	MinBatchHeight BatchHeight
	// MinHeight is the least block height that GetChain accepts.
	MinHeight BlockHeight
	// Validator, if not nil, is the only validator or archive that is asked. The read
	// then shows that validator's state, even if the client has seen a later one.
	Validator *PublicKey
	// AllowStale accepts the state of a single node that is cut off or behind, if the read fails
	// otherwise. The response's Position says whether that happened, and has the state's age.
	AllowStale bool
	// skipsSurvey marks an internal read that needs only MinBatchHeight, and so need not show the batches of observeUnnamedBatch.
	skipsSurvey bool
}

// listCandidates returns the nodes that may answer for partition.
func (c *Client) listCandidates(partition PartitionID, validator *PublicKey) []*nodepool.Endpoint {
	return slices.DeleteFunc(c.pool.ListCandidates(partition), func(e *nodepool.Endpoint) bool { return validator != nil && e.Key != *validator })
}

func (c *Client) checkPartition(partition PartitionID) error {
	if int(partition) >= len(c.heights) {
		return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST, "partition %d does not exist: the network has %d", partition, len(c.heights))
	}
	return nil
}

type positionedResponse interface{ GetPosition() *cairnv1.Position }

// readState calls invoke on nodes until one returns a response whose position is
// certified and recent enough.
func readState[T positionedResponse](ctx context.Context, c *Client, partition PartitionID, options ReadOptions,
	invoke func(context.Context, cairnv1.CairnServiceClient, *cairnv1.ReadOptions) (T, error),
) (response T, err error) {
	return runRead(ctx, c, partition, options, func(ctx context.Context, options ReadOptions) (T, error) {
		return readOneNode(ctx, c, partition, options, invoke)
	})
}

func readOneNode[T positionedResponse](ctx context.Context, c *Client, partition PartitionID, options ReadOptions,
	invoke func(context.Context, cairnv1.CairnServiceClient, *cairnv1.ReadOptions) (T, error),
) (T, error) {
	return nodepool.Call(ctx, c.listCandidates(partition, options.Validator), nodepool.ReadHedgeDelay,
		func(ctx context.Context, endpoint *nodepool.Endpoint) (T, error) {
			response, err := invoke(ctx, endpoint.Service, c.buildReadOptions(endpoint, options))
			if err == nil && !c.config.TrustNodes {
				_, err = c.verifyPosition(ctx, response.GetPosition(), partition, uint64(options.MinBatchHeight))
			}
			return response, err
		})
}

// runRead calls read with options whose MinBatchHeight keeps the client's reads monotonic.
// It passes AllowStale only after a read without it has failed.
func runRead[T positionedResponse](ctx context.Context, c *Client, partition PartitionID, options ReadOptions, read func(context.Context, ReadOptions) (T, error),
) (response T, err error) {
	if err := c.checkPartition(partition); err != nil {
		return response, err
	}
	return callWithEpochs(ctx, c, func() (T, error) { return attemptRead(ctx, c, partition, options, read) })
}

// callWithEpochs repeats call once if it has failed and the committee has changed, as it does when a resume undoes a change.
func callWithEpochs[T any](ctx context.Context, c *Client, call func() (T, error)) (T, error) {
	committee := c.LatestEpoch()
	value, err := call()
	if cairnv1.ConvertError(err).GetRetryable() && ctx.Err() == nil && c.refreshEpochs(ctx, committee) {
		return call()
	}
	return value, err
}

func attemptRead[T positionedResponse](ctx context.Context, c *Client, partition PartitionID, options ReadOptions, read func(context.Context, ReadOptions) (T, error),
) (response T, err error) {
	if options.Validator == nil {
		options.MinBatchHeight = max(options.MinBatchHeight, BatchHeight(c.heights[partition].Load()))
	}
	current := options
	current.AllowStale = false
	if options.Validator == nil && !options.skipsSurvey {
		var surveyed uint64
		surveyed, err = c.findSurveyedHeight(ctx, partition)
		current.MinBatchHeight = max(current.MinBatchHeight, BatchHeight(surveyed))
	}
	if err == nil {
		response, err = callWithDiscovery(ctx, c, func(ctx context.Context) (T, error) { return read(ctx, current) })
	}
	if options.AllowStale && cairnv1.ConvertError(err).GetRetryable() {
		response, err = read(ctx, options)
	}
	c.observeHeight(partition, response.GetPosition().GetBatchHeight())
	return response, err
}

func (c *Client) buildReadOptions(endpoint *nodepool.Endpoint, options ReadOptions) *cairnv1.ReadOptions {
	return &cairnv1.ReadOptions{
		MinBatchHeight: uint64(options.MinBatchHeight), Routing: endpoint.SelectRouting(), IncludeProof: !c.config.TrustNodes, AllowStale: options.AllowStale,
	}
}

func (c *Client) verifyPosition(ctx context.Context, position *cairnv1.Position, partition PartitionID, minimum uint64) (*protocol.Certificate, error) {
	certificate, err := c.decodeCertificate(ctx, position.GetCertificate(), partition, position.GetBatchHeight())
	if err == nil && (position.BatchHeight < minimum || position.TimestampMs != int64(certificate.Header.Timestamp)) {
		err = newProofError("position at batch %d is below the minimum %d or has the wrong timestamp", position.BatchHeight, minimum)
	}
	return certificate, err
}

// decodeCertificate decodes and verifies the certificate of the batch at height.
func (c *Client) decodeCertificate(ctx context.Context, encoded []byte, partition PartitionID, height uint64) (*protocol.Certificate, error) {
	certificate, err := codec.Decode[protocol.Certificate](encoded)
	if err != nil {
		return nil, newProofError("certificate of batch %d of partition %d: %v", height, partition, err)
	}
	if header := &certificate.Header; header.Partition != partition || uint64(header.Height) != height {
		return nil, newProofError("certificate is for batch %d of partition %d, expected batch %d of partition %d",
			header.Height, header.Partition, height, partition)
	}
	if c.config.TrustNodes {
		return certificate, nil
	}
	return certificate, c.verifyWithEpochs(ctx, certificate, func() error { return c.verifier.VerifyCertificate(certificate) })
}

// GetPosition returns the latest certified batch of partition on one node.
func (c *Client) GetPosition(ctx context.Context, partition PartitionID, options ReadOptions) (*cairnv1.Position, error) {
	return c.readPosition(ctx, partition, options, false)
}

// readPosition asks for the certificate if needsCertificate is set or the client verifies it.
func (c *Client) readPosition(ctx context.Context, partition PartitionID, options ReadOptions, needsCertificate bool) (*cairnv1.Position, error) {
	response, err := readState(ctx, c, partition, options,
		func(ctx context.Context, service cairnv1.CairnServiceClient, common *cairnv1.ReadOptions) (*cairnv1.GetPositionResponse, error) {
			common.IncludeProof = common.IncludeProof || needsCertificate
			return service.GetPosition(ctx, &cairnv1.GetPositionRequest{Partition: uint32(partition), Options: common})
		})
	return response.GetPosition(), err
}

// GetBatchHeight returns the current batch height of partition, such as for the
// cursor of a stream that starts now.
func (c *Client) GetBatchHeight(ctx context.Context, partition PartitionID, options ReadOptions) (BatchHeight, error) {
	position, err := c.GetPosition(ctx, partition, options)
	return BatchHeight(position.GetBatchHeight()), err
}

// ListChains calls visit for each page of the chains of partition, in ID order. Pages
// may be from different batch heights. f+1 members must agree on each.
func (c *Client) ListChains(ctx context.Context, partition PartitionID, options ReadOptions, visit func(*cairnv1.ListChainsResponse) error) error {
	for start := new(uint64); start != nil; {
		page, err := readAgreedState(ctx, c, partition, options, cairnv1.CairnServiceClient.ListChains,
			func(common *cairnv1.ReadOptions) *cairnv1.ListChainsRequest {
				return &cairnv1.ListChainsRequest{Partition: uint32(partition), StartChain: *start, Options: common}
			})
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
		start = page.NextChain
	}
	return nil
}

// GetRecord returns a record of chain id, or ErrNotFound. f+1 members must agree on either.
func (c *Client) GetRecord(ctx context.Context, id ChainID, key []byte, options ReadOptions) (*cairnv1.GetRecordResponse, error) {
	return readAgreedState(ctx, c, c.network.PartitionOf(id), options, cairnv1.CairnServiceClient.GetRecord,
		func(common *cairnv1.ReadOptions) *cairnv1.GetRecordRequest {
			return &cairnv1.GetRecordRequest{Chain: uint64(id), Key: key, Options: common}
		})
}

// ListRecords returns the page of records at pageToken, which is nil for the first.
// f+1 members must agree on it.
func (c *Client) ListRecords(ctx context.Context, id ChainID, pageToken []byte, options ReadOptions) (*cairnv1.ListRecordsResponse, error) {
	return readAgreedState(ctx, c, c.network.PartitionOf(id), options, cairnv1.CairnServiceClient.ListRecords,
		func(common *cairnv1.ReadOptions) *cairnv1.ListRecordsRequest {
			return &cairnv1.ListRecordsRequest{Chain: uint64(id), PageToken: pageToken, Options: common}
		})
}

// ListOutbox returns the page of outbox entries that follows the message after,
// which is nil for the first page. f+1 members must agree on it.
func (c *Client) ListOutbox(ctx context.Context, id ChainID, after *cairnv1.Message, options ReadOptions) (*cairnv1.ListOutboxResponse, error) {
	return readAgreedState(ctx, c, c.network.PartitionOf(id), options, cairnv1.CairnServiceClient.ListOutbox,
		func(common *cairnv1.ReadOptions) *cairnv1.ListOutboxRequest {
			return &cairnv1.ListOutboxRequest{Chain: uint64(id), StartRecipient: after.GetRecipient(), StartSequence: after.GetSequence() + 1, Options: common}
		})
}

// GetCertificate returns the certificate of a recent batch of partition.
func (c *Client) GetCertificate(ctx context.Context, partition PartitionID, options ReadOptions) (*Certificate, error) {
	position, err := c.readPosition(ctx, partition, options, true)
	if err != nil {
		return nil, err
	}
	return c.decodeCertificate(ctx, position.GetCertificate(), partition, position.GetBatchHeight())
}
