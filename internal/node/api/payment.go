package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/protocol"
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
	to := s.locateChain(request.GetSender(), request.Routing)
	if err := s.checkNotStopped(to.partition, to.coversChain); err != nil {
		return nil, s.addOtherNodes(to, convertError(err))
	}
	response, err := s.lookUpPayment(ctx, request)
	if errors.Is(err, receipt.ErrNoLeg) {
		return nil, newRequestError("%v", err)
	}
	if request.Sender == nil {
		err = replaceFinalError(err, "sender")
	}
	return response, err
}

// lookUpPayment is GetPayment, except that it returns receipt.ErrNoLeg.
func (s *Server) lookUpPayment(ctx context.Context, request *cairnv1.GetPaymentRequest) (*cairnv1.GetPaymentResponse, error) {
	var id protocol.OperationID
	if err := id.UnmarshalText([]byte(request.Id)); err != nil || !id.IsValid() {
		return nil, newRequestError("id %.64q is not a UUIDv7", request.Id)
	}
	response := &cairnv1.GetPaymentResponse{}
	collector := &proofCollector{
		evidence: receipt.NewEvidence(protocol.ChainID(request.GetSender()), id), searched: map[receipt.Hop]bool{},
		keepsBlocks:     request.IncludeReceipt && request.DiscloseBlocks,
		minBatchHeights: request.MinBatchHeights, routing: request.Routing,
	}
	if err := collector.findOrigin(ctx, s, request, id); err != nil {
		return nil, err
	}
	for {
		payment, pending, err := collector.evidence.DerivePayment(request.Leg)
		if errors.Is(err, receipt.ErrNoLeg) {
			return nil, err
		}
		if err != nil {
			return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_NOT_FOUND, "%v yet; it can execute until %v", err, id.Timestamp().Add(s.network.OperationTTL).Time())
		}
		response.Payment = payment
		searches := collector.planSearches(pending)
		if len(searches) == 0 {
			break
		}
		if err := collector.runSearches(ctx, s, searches); err != nil {
			return nil, err
		}
	}
	if !request.IncludeReceipt {
		return response, nil
	}
	var err error
	response.Receipt = &cairnv1.Receipt{Version: receipt.VersionEntries, NetworkId: s.network.ID.String(), Sender: request.GetSender(), Id: id.String()}
	if request.DiscloseBlocks {
		response.Receipt.Version, response.Receipt.Blocks = receipt.VersionBlocks, collector.blocks
	} else {
		response.Receipt.Entries, err = collector.proveLeg(ctx, s, response.Payment)
	}
	if err == nil {
		response.Receipt.EpochChanges, err = s.encodeEpochChanges(ctx, protocol.Epoch(request.FirstEpoch), collector.latestEpoch)
	}
	return response, err
}

// proofCollector gathers the blocks of one payment.
type proofCollector struct {
	searched        map[receipt.Hop]bool
	minBatchHeights []uint64 // by partition
	keepsBlocks     bool
	routing         cairnv1.Routing

	mutex       sync.Mutex
	evidence    *receipt.Evidence
	answered    []*cairnv1.FindBlockRequest // the searches that found a block
	blocks      [][]byte                    // their encoded proofs, if keepsBlocks
	byteCount   int
	latestEpoch protocol.Epoch
	origin      *protocol.BlockProof // the block of the operation, if a search has found it
}

// findOrigin adds the block that executed operation id, if there is one. Only the receipt of one leg uses the
// originCache, because proveLeg then repeats the search, with its checks of the sender's chain.
func (c *proofCollector) findOrigin(ctx context.Context, s *Server, request *cairnv1.GetPaymentRequest, id protocol.OperationID) error {
	key, search := originKey{protocol.ChainID(request.GetSender()), id}, &cairnv1.FindBlockRequest{Chain: new(request.GetSender()), OperationId: id[:]}
	usesCache := request.IncludeReceipt && !request.DiscloseBlocks && request.GetLeg() >= minCachedLegIndex
	if cached := s.origins.findOrigin(key); usesCache && cached != nil {
		search.Routing, search.MinBatchHeight = c.routing, uint64(cached.height)
		c.evidence, c.answered, c.latestEpoch = cached.evidence.Clone(), []*cairnv1.FindBlockRequest{search}, cached.epoch
		c.evidence.LimitToLeg(request.Leg)
		return nil
	}
	c.evidence.LimitToLeg(request.Leg)
	err := c.runSearch(ctx, s, search)
	if err == nil && usesCache && c.origin != nil {
		s.origins.offerOrigin(key, c.origin)
	}
	return err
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
				Chain: new(uint64(hop.Recipient)), Sender: uint64(hop.Sender), Sequence: uint64(hop.Sequence), SentMs: int64(hop.SentAt),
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
	if err := ctx.Err(); err != nil {
		return err
	}
	if partition := int(s.network.PartitionOf(protocol.ChainID(search.GetChain()))); partition < len(c.minBatchHeights) {
		search.MinBatchHeight = c.minBatchHeights[partition]
	}
	search.Routing = c.routing
	var chargedBytes atomic.Int64
	charge := func(ctx context.Context, previousBytes, wireBytes int64) error {
		chargedBytes.Add(wireBytes - previousBytes)
		return reserveUnaryMessage(ctx, previousBytes, wireBytes)
	}
	proof, encoded, err := s.fetchChargedBlock(ctx, proto.CloneOf(search), c.keepsBlocks, charge) // It overwrites the routing option.
	// Of the blocks, the evidence retains only that of the operation.
	if err == nil && !c.keepsBlocks && len(search.OperationId) == 0 {
		defer discountResponseBytes(ctx, chargedBytes.Load())
	}
	if err != nil || proof == nil {
		return err
	}
	// restrictResponse would refuse this receipt too, but only after a search for each recipient.
	if remote, isRemote := ctx.Value(callKey{}).(*call); isRemote && c.keepsBlocks {
		if err := remote.caller.RequireChains(search.GetChain()); err != nil {
			return fmt.Errorf("the receipt consists of whole blocks: %w", err)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evidence.AddBlock(proof)
	if len(search.OperationId) > 0 {
		c.origin = proof
	}
	search.MinBatchHeight = uint64(proof.Certificate.Header.Height)
	c.answered, c.latestEpoch = append(c.answered, search), max(c.latestEpoch, proof.Certificate.Header.Epoch)
	if !c.keepsBlocks {
		return nil
	}
	if c.byteCount += len(encoded); c.byteCount > receipt.MaxBytes {
		return newRequestError("the payment's blocks exceed the limit of %d bytes; ask for one leg at a time", receipt.MaxBytes)
	}
	c.blocks = append(c.blocks, encoded)
	return nil
}
