package api

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/clientlib/receipt"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage/history"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// FindBlock implements cairnv1.CairnServiceHandler.
func (s *Server) FindBlock(ctx context.Context, request *cairnv1.FindBlockRequest) (*cairnv1.FindBlockResponse, error) {
	if size := len(request.OperationId); size != len(protocol.OperationID{}) && (size > 0 || request.Sequence == 0) {
		return nil, newRequestError("request needs an operation_id of 16 bytes or a positive sequence")
	}
	isChainOmitted := request.Chain == nil
	request.Chain = new(request.GetChain()) // The request may be forwarded.
	response, err := s.routeBlockSearch(ctx, s.locateChain(request.GetChain(), takeRouting(&request.Routing)), request)
	if isChainOmitted {
		err = replaceFinalError(err, "chain")
	}
	return response, err
}

// locateSearch returns the destination of a search that this server makes for another request.
func (s *Server) locateSearch(request *cairnv1.FindBlockRequest) destination {
	return destination{partition: s.network.PartitionOf(protocol.ChainID(request.GetChain())), routing: takeRouting(&request.Routing)}
}

func (s *Server) routeBlockSearch(ctx context.Context, to destination, request *cairnv1.FindBlockRequest) (*cairnv1.FindBlockResponse, error) {
	return routeProvableCall(ctx, s, to, request, (*partition).findBlock, cairnv1.CairnServiceClient.FindBlock,
		func(ctx context.Context, search *proofSearch, source *nodepool.Endpoint) (*cairnv1.FindBlockResponse, error) {
			found, err := search.findBlock(ctx, source, request)
			return &cairnv1.FindBlockResponse{Proof: found.encoded, PaymentSequences: listPaymentSequences(found.proof)}, err
		})
}

func (p *partition) findBlock(ctx context.Context, request *cairnv1.FindBlockRequest) (*cairnv1.FindBlockResponse, error) {
	response := &cairnv1.FindBlockResponse{}
	proof, err := p.searchBlock(ctx, request)
	switch {
	case err != nil || proof == nil:
	case request.Entry != nil:
		response.Proof, err = p.encodeEntryProof(proof, request.Entry)
	default:
		if err = reserveResponseBytes(ctx, estimateBlockBytes(proof.Block)); err == nil {
			response.Proof, err = p.encodeBlockProof(proof)
		}
		response.PaymentSequences = listPaymentSequences(proof)
	}
	return response, err
}

// fetchBlock is FindBlock for a valid request from this server. proof is nil if there is
// no such block yet. encoded may be nil too, unless needsEncoding is set.
func (s *Server) fetchBlock(ctx context.Context, request *cairnv1.FindBlockRequest, needsEncoding bool) (proof *protocol.BlockProof, encoded []byte, err error) {
	// The search is the node's own: an outcome depends on it, so a client must not be able to make it fail.
	return s.fetchChargedBlock(context.WithValue(ctx, callKey{}, nil), request, needsEncoding, reserveUnaryMessage)
}

// fetchChargedBlock is fetchBlock, within the budgets of the client of ctx. It passes the size of the block to charge.
func (s *Server) fetchChargedBlock(ctx context.Context, request *cairnv1.FindBlockRequest, needsEncoding bool, charge chargeFunc,
) (proof *protocol.BlockProof, encoded []byte, err error) {
	to := s.locateSearch(request)
	var found foundBlock
	err = s.routeRequest(to, route{
		serve: func(p *partition) (err error) {
			if found.proof, err = p.searchBlock(ctx, request); err == nil && found.proof != nil {
				err = charge(ctx, 0, estimateBlockBytes(found.proof.Block))
			}
			if err == nil && found.proof != nil && needsEncoding {
				found.encoded, err = p.encodeBlockProof(found.proof)
			}
			return err
		},
		forward: func(hosts []*nodepool.Endpoint) error {
			return runChargedForwarding(ctx, charge, true, func(ctx context.Context) error {
				response, err := forwardCall(ctx, s, hosts, request, cairnv1.CairnServiceClient.FindBlock)
				if found.encoded = response.GetProof(); err == nil && len(found.encoded) > 0 {
					found.proof, err = decodeFoundBlock(response)
				}
				return err
			})
		},
		askOthers: func(search *proofSearch) error {
			return runChargedForwarding(ctx, charge, true, func(ctx context.Context) (err error) {
				found, err = callSources(ctx, search, func(ctx context.Context, search *proofSearch, source *nodepool.Endpoint) (foundBlock, error) {
					return search.findBlock(ctx, source, request)
				})
				return err
			})
		},
	})
	if err != nil {
		return nil, nil, err
	}
	return found.proof, found.encoded, nil
}

// searchBlock returns nil if there is no such block yet. It does not check the votes.
// A block is the same at every later height, so only its absence waits for the minimum height.
func (p *partition) searchBlock(ctx context.Context, request *cairnv1.FindBlockRequest) (*protocol.BlockProof, error) {
	if uint64(p.replica.Status().AppliedHeight) < request.MinBatchHeight {
		if proof, _ := p.searchBlockAtHeight(ctx, request, 0); proof != nil {
			return proof, nil
		}
	}
	return p.searchBlockAtHeight(ctx, request, request.MinBatchHeight)
}

func (p *partition) searchBlockAtHeight(ctx context.Context, request *cairnv1.FindBlockRequest, minBatchHeight uint64) (*protocol.BlockProof, error) {
	current, position, err := p.readChainOrPlaceholder(ctx, protocol.ChainID(request.GetChain()), newHistoryOptions(minBatchHeight))
	if err != nil {
		return nil, err
	}
	slot := &lazyReadSlot{}
	defer slot.releaseSlot()
	search := blockSearch{
		reader: p.newHistoryReader(ctx, position, func() error { return slot.renewSlot(ctx) }), partition: p, current: current, slot: slot,
	}
	if len(request.OperationId) > 0 {
		err = search.findOperation(protocol.OperationID(request.OperationId), p.network, protocol.Timestamp(position.TimestampMs))
	} else {
		hop := receipt.PendingHop{
			Hop:    receipt.Hop{Sender: protocol.ChainID(request.Sender), Recipient: current.ID(), Sequence: protocol.Sequence(request.Sequence)},
			SentAt: protocol.Timestamp(request.SentMs),
		}
		search.reader.ReadBatch = p.readSearchedBatch
		err = search.findMessage(hop, &p.consumed)
		if err == nil && search.found != nil && hasPayrollLeg(search.found.Block) {
			p.provers.offerBatch(search.found.Certificate.Header.Height, p.readBatch)
		}
	}
	if err == nil && search.found == nil && position.Stale {
		err = cmp.Or(p.checkFreshness(nil), replica.ErrNotReady)
	}
	return search.found, err
}

// blockSearch locates one block of a chain. found stays nil if there is none yet.
type blockSearch struct {
	partition *partition
	reader    *history.Reader
	current   engine.Chain
	found     *protocol.BlockProof
	// slot is renewed after each batch or index file, so that a long search does not block the client's other reads.
	slot *lazyReadSlot
}

// prepareRead acquires the slot unless the batch at height is in memory.
func (b *blockSearch) prepareRead(height protocol.BatchHeight) error {
	if b.partition.findRecentBatch(height) != nil {
		return nil
	}
	return b.slot.renewSlot(b.reader.Context)
}

// scanPeriod looks for an entry that matches, in a block that confirms it, unless the block has been found.
func (b *blockSearch) scanPeriod(from, to protocol.Timestamp, matches func(*history.Entry) bool, confirms func(*protocol.Block) bool) error {
	if b.found != nil {
		return nil
	}
	if err := b.slot.renewSlot(b.reader.Context); err != nil {
		return err
	}
	var readErr error
	err := b.reader.VisitEntries(b.current.ID(), from, to, func(entry *history.Entry) bool {
		if !matches(entry) {
			return true
		}
		b.found, readErr = b.partition.readBlock(entry.BatchHeight, b.current.ID(), entry.BlockHeight)
		if readErr == nil && confirms != nil && !confirms(b.found.Block) {
			b.found = nil
			return true
		}
		return false
	})
	return cmp.Or(err, readErr)
}

func (b *blockSearch) findOperation(id protocol.OperationID, network *protocol.Network, now protocol.Timestamp) error {
	outcome, hasOutcome, err := b.current.FindOutcome(id)
	if hasOutcome {
		if err := b.prepareRead(outcome.BatchHeight); err != nil {
			return err
		}
		b.found, err = b.partition.readBlock(outcome.BatchHeight, b.current.ID(), outcome.BlockHeight)
	}
	expiry := id.Timestamp().Add(network.OperationTTL)
	if err == nil && b.current.IsOutcomeDropped(id) {
		matches := func(entry *history.Entry) bool {
			return entry.Direction.IsOrigin() && entry.Message.OperationID == id
		}
		// An operation executes before its ID's timestamp only if the caller's clock is ahead.
		if err = b.scanPeriod(id.Timestamp().Add(-usualClockSkew), expiry+1, matches, nil); err == nil {
			err = b.scanPeriod(id.Timestamp().Add(-network.OperationTTL), id.Timestamp(), matches, nil)
		}
	}
	if err == nil && b.found == nil && now > expiry {
		return newExpiryError(network, b.current.ID(), id)
	}
	return err
}

func newExpiryError(network *protocol.Network, sender protocol.ChainID, id protocol.OperationID) error {
	return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_EXPIRED,
		"chain %d did not execute operation %v, which expired at %v", sender, id, id.Timestamp().Add(network.OperationTTL).Time())
}

// readReceived returns the sequence up to which the chain has consumed the messages of sender, by b.reader.LastHeight,
// and engine.MessageState.ConvertedAt.
func (b *blockSearch) readReceived(sender protocol.ChainID) (received protocol.Sequence, convertedAt protocol.Timestamp, err error) {
	if channels, hasChannels := b.current.(engine.ChannelView); hasChannels {
		channel, err := channels.ReadChannel(sender)
		return channel.Received, 0, err
	}
	load, position, err := readStreams(b.reader.Context, b.partition, newHistoryOptions(uint64(b.reader.LastHeight)),
		func(streams engine.StreamReader) (func() (engine.MessageState, error), error) {
			return streams.ReadMessageState(engine.MessageQuery{Chain: b.current.ID(), Sender: &sender})
		})
	if err != nil {
		return 0, 0, err
	}
	b.reader.LastHeight, b.reader.Readable = protocol.BatchHeight(position.BatchHeight), b.partition.replica.ListReadableRanges()
	state, err := load()
	return state.Received, state.ConvertedAt, err
}

// findMessage tries the candidates of recent before it scans the history.
func (b *blockSearch) findMessage(hop receipt.PendingHop, recent *fingerprintRing) error {
	received, convertedAt, err := b.readReceived(hop.Sender)
	if err != nil {
		return err
	}
	end := protocol.Timestamp(math.MaxInt64)
	if received < hop.Sequence {
		if convertedAt == 0 || convertedAt < hop.SentAt {
			return nil
		}
		end = convertedAt + 1 // The sequence may be that of a channel, and every channel was drained.
	}
	hasConsumed := func(block *protocol.Block) bool {
		return slices.ContainsFunc(block.Consumed, func(message protocol.Message) bool { return message.IsPayment() && receipt.GetHop(&message) == hop.Hop })
	}
	for height := range recent.iterateCandidates(hop, b.reader.LastHeight) {
		if err := b.prepareRead(height); err != nil {
			return err
		}
		blocks, err := b.partition.readChainBlocks(height, hop.Recipient)
		if err != nil {
			return err
		}
		if len(blocks) > 0 && hasConsumed(blocks[0].Block) {
			b.found = blocks[0]
			return nil
		}
	}
	return b.scanPeriod(hop.SentAt, end, func(entry *history.Entry) bool {
		return entry.Direction == history.Incoming && entry.Message.Sender == hop.Sender && entry.Message.Sequence == history.TruncateSequence(hop.Sequence)
	}, hasConsumed)
}
