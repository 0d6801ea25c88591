package api

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// maxConcurrentSearches bounds the blocks that one payment lookup searches for at a time.
	maxConcurrentSearches = 8
	// usualClockSkew is how far before an ID's timestamp the search for its operation starts.
	usualClockSkew = 250 * time.Millisecond
)

// GetPayment implements cairnv1.CairnServiceHandler.
func (s *Server) GetPayment(ctx context.Context, request *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	var id protocol.OperationID
	if err := id.UnmarshalText([]byte(request.Id)); err != nil || !id.IsValid() {
		return nil, newRequestError("id %.64q is not a UUIDv7", request.Id)
	}
	response := &cairnv1.GetPaymentResponse{}
	if request.IncludeReceipt {
		response.Receipt = &cairnv1.Receipt{Version: receipt.Version, NetworkId: s.network.ID.String(), Sender: request.Sender, Id: id.String()}
	}
	collector := &proofCollector{
		evidence: receipt.NewEvidence(protocol.ChainID(request.Sender), id), receipt: response.Receipt, searched: map[receipt.Hop]bool{},
		minBatchHeights: request.MinBatchHeights,
	}
	for searches := []*cairnv1.FindBlockRequest{{Chain: request.Sender, OperationId: id[:]}}; len(searches) > 0; {
		if err := collector.runSearches(ctx, s, searches); err != nil {
			return nil, err
		}
		payment, pending, err := collector.evidence.DerivePayment()
		if err != nil {
			return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND, "%v yet; it can execute until %v", err, id.Timestamp().Add(s.network.OperationTTL).Time())
		}
		response.Payment, searches = payment, collector.planSearches(pending)
	}
	if request.IncludeReceipt {
		for _, change := range s.config.Verifier.ListEpochChanges(0) {
			if change.Certificate.Header.Epoch < collector.latestEpoch {
				response.Receipt.EpochChanges = append(response.Receipt.EpochChanges, codec.Encode(change))
			}
		}
	}
	return response, nil
}

// proofCollector gathers the blocks of one payment.
type proofCollector struct {
	searched        map[receipt.Hop]bool
	minBatchHeights []uint64 // by partition

	mutex       sync.Mutex
	evidence    *receipt.Evidence
	receipt     *cairnv1.Receipt // nil unless the client asked for one
	byteCount   int
	latestEpoch protocol.Epoch
}

// planSearches returns a search for the first pending message of each channel,
// unless one has already failed to find it. Its block often holds the later ones.
func (c *proofCollector) planSearches(pending []receipt.PendingHop) (searches []*cairnv1.FindBlockRequest) {
	slices.SortFunc(pending, func(a, b receipt.PendingHop) int { return cmp.Compare(a.Sequence, b.Sequence) })
	channels := map[[2]protocol.ChainID]bool{}
	for _, hop := range pending {
		channel := [2]protocol.ChainID{hop.Sender, hop.Recipient}
		if !channels[channel] && !c.searched[hop.Hop] {
			c.searched[hop.Hop] = true
			searches = append(searches, &cairnv1.FindBlockRequest{
				Chain: uint64(hop.Recipient), Sender: uint64(hop.Sender), Sequence: uint64(hop.Sequence), SentMs: int64(hop.SentAt),
			})
		}
		channels[channel] = true
	}
	return searches
}

func (c *proofCollector) runSearches(ctx context.Context, s *Server, searches []*cairnv1.FindBlockRequest) error {
	if len(searches) == 1 {
		return c.runSearch(ctx, s, searches[0]) // On a busy node, each new goroutine waits for a core.
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSearches)
	for _, search := range searches {
		group.Go(func() error { return c.runSearch(ctx, s, search) })
	}
	return group.Wait()
}

func (c *proofCollector) runSearch(ctx context.Context, s *Server, search *cairnv1.FindBlockRequest) error {
	if partition := int(s.network.PartitionOf(protocol.ChainID(search.Chain))); partition < len(c.minBatchHeights) {
		search.MinBatchHeight = c.minBatchHeights[partition]
	}
	proof, encoded, err := s.fetchBlock(ctx, search, c.receipt != nil)
	if err != nil || proof == nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.evidence.AddBlock(proof); c.receipt == nil {
		return nil
	}
	if c.byteCount += len(encoded); c.byteCount > receipt.MaxBytes {
		return newRequestError("the payment's blocks exceed the limit of %d bytes; use FindBlock for single legs", receipt.MaxBytes)
	}
	c.receipt.Blocks, c.latestEpoch = append(c.receipt.Blocks, encoded), max(c.latestEpoch, proof.Certificate.Header.Epoch)
	return nil
}
