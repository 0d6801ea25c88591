package statesync

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/storage"
)

// lease keeps a savepoint and its log tail for one joiner.
type lease struct {
	height protocol.BatchHeight
	expiry time.Time
}

// FindLeasedHeight returns the height of the oldest leased savepoint, or the maximum height.
func (s *Service) FindLeasedHeight() protocol.BatchHeight {
	height, now := protocol.BatchHeight(math.MaxUint64), s.config.Loop.Now()
	for _, held := range s.leases {
		if now.Before(held.expiry) {
			height = min(height, held.height)
		}
	}
	return height
}

func (s *Service) handleOfferRequest(from protocol.PublicKey, request *leaseRequest) {
	s.sendPayload(from, s.encodeOffer(s.renewLease(from, *request)))
}

// encodeOffer lists the latest savepoints and leased, which may be nil.
func (s *Service) encodeOffer(leased *storage.Savepoint) []byte {
	var response offer
	savepoints := s.config.Store.ListSavepoints()
	for index, savepoint := range savepoints {
		if savepoint == leased || index > len(savepoints)-maxOfferedPivots {
			response.pivots = append(response.pivots, *savepoint.Certificate)
		}
	}
	return response.AppendTo([]byte{kindOffer})
}

// renewLease returns the savepoint that request names, or nil if the store does not hold it.
func (s *Service) renewLease(holder protocol.PublicKey, request leaseRequest) *storage.Savepoint {
	savepoints := s.config.Store.ListSavepoints()
	index := slices.IndexFunc(savepoints, func(savepoint *storage.Savepoint) bool { return savepoint.Height() == request.height })
	if !request.isSet || index < 0 {
		return nil
	}
	age := savepoints[len(savepoints)-1].Certificate.Header.Timestamp.Sub(savepoints[index].Certificate.Header.Timestamp)
	if age <= maxLeaseAge {
		s.leases[holder] = lease{request.height, s.config.Loop.Now().Add(s.config.Options.leaseDuration)}
	}
	return savepoints[index]
}

func (s *Service) handleChunkRequest(from protocol.PublicKey, encoded []byte) error {
	return s.ServeRequest(from, encoded, func(encoded []byte) (func() []byte, error) {
		request, err := codec.Decode[chunkRequest](encoded)
		if err != nil {
			return nil, err
		}
		holdsPivot := s.renewLease(from, request.lease) != nil
		return func() []byte {
			var decoded chunkRequest
			decoded.Decode(codec.NewReader(encoded))
			return s.readChunk(&decoded, holdsPivot)
		}, nil
	})
}

// ServeRequest drops a request if too many of that peer wait. Otherwise it passes a copy to admit, and later sends the
// payload that admit's result, which runs outside the loop, returns. It returns the error of admit.
//
// It serves requests in order of arrival, except that those of a peer with more than maxSourceRequests come last, so
// that it cannot starve the others. A request should wait in its encoded form, which can be a sixtieth of the decoded one.
func (s *Service) ServeRequest(from protocol.PublicKey, encoded []byte, admit func(encoded []byte) (func() []byte, error)) error {
	queued, requestBytes := &s.config.Budget.queuedRequests, len(encoded)
	if s.closed || s.servedChunks[from] >= maxQueuedRequests || !queued.reserveBytes(from, requestBytes) {
		return nil
	}
	readResponse, err := admit(slices.Clone(encoded)) // The transport's buffer can be larger.
	if err != nil {
		queued.releaseBytes(from, requestBytes)
		return err
	}
	s.servedChunks[from]++
	loop, uploads := s.config.Loop, &s.config.Budget.uploads
	uploads.acquireSlot(max(s.servedChunks[from], maxSourceRequests), func() {
		loop.Post(func() {
			start := loop.Now()
			var payload []byte
			loop.Offload(func() { payload = readResponse() }, func() {
				queued.releaseBytes(from, requestBytes)
				s.servedChunks[from]--
				s.sendPayload(from, payload)
				loop.Schedule(start.Add(s.computeServeInterval(len(payload))).Sub(loop.Now()), uploads.releaseSlot)
			})
		})
	})
	return nil
}

// readChunk returns an encoded chunkResponse. It runs outside the loop.
func (s *Service) readChunk(request *chunkRequest, holdsPivot bool) []byte {
	const itemOverheadBytes = 256
	capacity := 0
	for index := range request.items {
		capacity += min(max(request.items[index].estimateBytes(), 0), maxResponseBytes) + itemOverheadBytes
	}
	payload := codec.AppendUvarint(append(peer.NewSnapshotPayload(min(capacity+capacity/16, 2*s.config.Options.ChunkBytes, maxResponseBytes)), kindChunkResponse), request.id)
	payload = codec.AppendBool(payload, holdsPivot)
	err := s.config.Store.UseCursor(func(cursor storage.Cursor) {
		payload = s.appendAnswers(payload, cursor, request.items)
	})
	if err != nil {
		s.config.Logger.Debug("cannot serve a snapshot chunk", "error", err)
	}
	return payload
}

// appendAnswers leaves an answer empty unless the store has every page of its item.
func (s *Service) appendAnswers(payload []byte, cursor storage.Cursor, items []item) []byte {
	unavailable := *s.unavailable.Load()
	var key storage.Key
	walker := pageWalker{isTrusted: true, readData: func(page *item) ([]byte, error) {
		key = page.locateKey(s.config.Store)
		data, err := cursor(key[:])
		if err == nil && page.kind == itemSummary {
			data, err = chain.ExtractSummary(data)
		}
		payload = codec.AppendBytes(payload, data)
		return data, err
	}}
	for index := 0; index < len(items) && len(payload) < maxResponseBytes; index++ {
		requested, start := &items[index], len(payload)
		_, isUnavailable := slices.BinarySearch(unavailable, requested.chain)
		if (!isUnavailable || requested.kind == itemManifestPage) && (!requested.isSubtree || requested.ref.Bytes <= maxResponseBytes) {
			if _, err := walker.walkPages(requested); err != nil {
				payload = payload[:start]
			}
		}
		var lengthPrefix [binary.MaxVarintLen64]byte
		payload = slices.Insert(payload, start, codec.AppendCount(lengthPrefix[:0], len(payload)-start)...)
	}
	return payload
}

// SetUnavailableChains names, in ascending order, the chains whose snapshots are not served (P3).
func (s *Service) SetUnavailableChains(ids []protocol.ChainID) { s.unavailable.Store(&ids) }
