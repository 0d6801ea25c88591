package rejoin

import (
	"errors"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

const (
	// fullResponseBytes is the size from which a response gets no further answer or outcome segment.
	fullResponseBytes = 8 << 20
	// maxSubtreeBytes bounds the Ref.Bytes of an itemSubtree.
	maxSubtreeBytes = 4 << 20
	// searchedSavepoints is the number of latest savepoints in which a source also looks for a single checkpoint.
	searchedSavepoints = 4
)

var errNotServed = errors.New("the item is not served")

func (s *Service) handleRequest(from protocol.PublicKey, encoded []byte) error {
	return s.pivots.ServeRequest(from, encoded, func(encoded []byte) (func() []byte, error) {
		message, err := codec.Decode[request](encoded)
		if err != nil {
			return nil, err
		}
		reader := &itemReader{store: s.config.Store, parameters: s.getParameters(), downloadedBytes: s.countDownloadedBytes()}
		if leased := s.pivots.RenewLease(from, message.height); leased != nil {
			reader.pivot = &leased.Certificate.Header
		}
		if s.restore != nil && s.restore.getPivot().Height == message.height {
			reader.joiner = s.restore
		}
		return func() []byte {
			var decoded request
			decoded.Decode(codec.NewReader(encoded))
			reader.withheld = *s.withheld.Load()
			return reader.encodeResponse(&decoded, s.config.Options.ChunkBytes)
		}, nil
	})
}

// itemReader answers one request. It runs outside the loop.
type itemReader struct {
	store      *durable.Store
	parameters *protocol.Parameters
	withheld   []protocol.ChainID
	// downloadedBytes is that of the response.
	downloadedBytes uint64
	// pivot is the requested savepoint if the store has it. joiner is the node's own restore of it, if any.
	pivot  *protocol.Header
	joiner *restore
	// lease is that of pivot, or nil. searched has it, and those of the latest savepoints.
	lease    *savepoint.Lease
	searched []*savepoint.Lease
}

func (r *itemReader) isWithheld(chain protocol.ChainID) bool {
	_, found := slices.BinarySearch(r.withheld, chain)
	return found
}

func (r *itemReader) acquireLeases() {
	if r.pivot != nil {
		if r.lease = r.store.AcquireLease(r.pivot); r.lease != nil {
			r.searched = append(r.searched, r.lease)
		}
	}
	savepoints := r.store.Pages.ListSavepoints()
	for _, recent := range slices.Backward(savepoints[max(len(savepoints)-searchedSavepoints, 0):]) {
		if header := &recent.Certificate.Header; header != r.pivot {
			if lease := r.store.AcquireLease(header); lease != nil {
				r.searched = append(r.searched, lease)
			}
		}
	}
}

func (r *itemReader) encodeResponse(message *request, usualBytes int) []byte {
	r.acquireLeases()
	for _, lease := range r.searched {
		defer lease.Release()
	}
	payload := append(peer.NewSnapshotPayload(r.estimateBytes(message.items, usualBytes)), kindResponse)
	payload = codec.AppendBool(codec.AppendUvarint(payload, message.id), r.lease != nil || r.joiner != nil)
	payload = codec.AppendUvarint(payload, r.downloadedBytes)
	switch items := message.items; {
	case len(items) == 0:
	case items[0].isMapItem():
		// After a failure of the store, the answers end early.
		_ = r.store.Pages.UseCursor(func(cursor storage.Cursor) { payload = r.appendMapAnswers(payload, cursor, items) })
	case items[0].kind == itemChain:
		payload = r.appendChainAnswers(payload, items)
	default:
		for index := 0; index < len(items) && len(payload) < fullResponseBytes; index++ {
			payload = appendFramed(payload, func(buffer []byte) ([]byte, error) { return r.appendAnswer(buffer, &items[index]) })
			if items[index].kind != itemPart {
				break // One such item is a whole unit.
			}
		}
	}
	return payload
}

// estimateBytes returns the capacity for the response to items.
func (r *itemReader) estimateBytes(items []item, usualBytes int) (totalBytes int) {
	for index := range items {
		switch requested := &items[index]; requested.kind {
		case itemSubtree:
			totalBytes += int(min(requested.root.Ref.Bytes, maxSubtreeBytes))*17/16 + 256
		case itemPiece:
			totalBytes += usualBytes / 2
		case itemOutcomes:
			totalBytes += usualBytes
		default:
			totalBytes += chainBytes
		}
	}
	return min(totalBytes, fullResponseBytes)
}

func (r *itemReader) appendAnswer(buffer []byte, requested *item) ([]byte, error) {
	if requested.kind == itemPart {
		return r.appendPart(buffer, requested)
	}
	if r.lease == nil && r.joiner != nil {
		return r.joiner.appendReceived(buffer, requested)
	}
	if r.lease == nil {
		return nil, errNotServed
	}
	return appendSaved(buffer, r.parameters, r.lease, requested, r.isWithheld)
}

// appendSaved appends the answer for an item that belongs to the whole savepoint of lease.
func appendSaved(
	buffer []byte, parameters *protocol.Parameters, lease *savepoint.Lease, requested *item, isWithheld func(protocol.ChainID) bool,
) ([]byte, error) {
	switch requested.kind {
	case itemHeader:
		return codec.AppendBytes(codec.AppendBytes(buffer, lease.OutlineProof), lease.Record), nil
	case itemPiece:
		return lease.ReadPiece(buffer, int(requested.index), isWithheld)
	case itemLeaves:
		return lease.ReadLeaves(buffer, int(requested.index))
	case itemOutcomes:
		return appendSegments(buffer, parameters, requested, lease.VisitSegments)
	default:
		return nil, errNotServed
	}
}

// segmentVisitor is like Lease.VisitSegments.
type segmentVisitor func(first, end uint64, visit func(segment []byte) bool) error

// appendSegments appends the answer for an item of itemOutcomes: its packed segments, each with its length.
func appendSegments(buffer []byte, parameters *protocol.Parameters, requested *item, visitSegments segmentVisitor) ([]byte, error) {
	next, fullBytes := requested.index, len(buffer)+fullResponseBytes
	appendSegment := func(segment []byte) bool {
		buffer = appendFramed(buffer, func(buffer []byte) ([]byte, error) { return outcomes.AppendPacked(buffer, parameters, segment), nil })
		next++
		return len(buffer) < fullBytes
	}
	for next < requested.end && len(buffer) < fullBytes {
		if err := visitSegments(next, requested.end, appendSegment); err != nil {
			return nil, err
		}
	}
	return buffer, nil
}

func (r *itemReader) appendPart(buffer []byte, requested *item) ([]byte, error) {
	if !r.isWithheld(requested.leaf.Chain) {
		for _, lease := range r.searched {
			if part, err := lease.ReadPart(requested.leaf, int(requested.index)); err == nil {
				return append(buffer, part...), nil
			}
		}
	}
	return nil, errNotServed
}

// appendChainAnswers answers the first of items, and those that one read of a savepoint covers with it.
func (r *itemReader) appendChainAnswers(payload []byte, items []item) []byte {
	chains := make([]protocol.ChainID, len(items))
	for index := range items {
		chains[index] = items[index].leaf.Chain
	}
	searched := r.searched
	if len(items) > 1 {
		searched = searched[:min(len(searched), 1)] // Only a repair needs a checkpoint of an unknown savepoint.
	}
	found, answeredCount := map[protocol.Hash][]byte{}, len(items)
	for _, lease := range searched {
		data, coveredCount, err := lease.ReadChains(nil, chains)
		if err != nil {
			continue
		}
		answeredCount = coveredCount
		leaves, _ := pieces.ComputeLeaves(data) // Malformed entries are not served.
		for _, leaf := range leaves {
			_, size := pieces.MeasureEntry(data)
			if !r.isWithheld(leaf.Chain) {
				found[leaf.Hash] = data[:size]
			}
			data = data[size:]
		}
		if found[items[0].leaf.Hash] != nil {
			break
		}
	}
	for index := 0; index < answeredCount && len(payload) < fullResponseBytes; index++ {
		payload = appendFramed(payload, func(buffer []byte) ([]byte, error) { return append(buffer, found[items[index].leaf.Hash]...), nil })
	}
	return payload
}

// appendMapAnswers hashes only branches. The store's checksums cover the leaves, and the joiner verifies all.
func (r *itemReader) appendMapAnswers(payload []byte, cursor storage.Cursor, items []item) []byte {
	// Items that fail count too, so that a request cannot cause more reads than a response.
	readBytes := 0
	for index := 0; index < len(items) && readBytes < fullResponseBytes; index++ {
		requested := &items[index]
		payload = appendFramed(payload, func(buffer []byte) ([]byte, error) {
			chain, hasChain := requested.findChain()
			if !requested.isMapItem() || hasChain && r.isWithheld(chain) || requested.kind == itemSubtree && requested.root.Ref.Bytes > maxSubtreeBytes {
				return nil, errNotServed
			}
			_, err := walkPages(requested, func(ref merkle.Ref) ([]byte, error) {
				key := r.store.LocatePage(requested.root.ID, ref)
				data, err := cursor(key[:])
				buffer = codec.AppendBytes(buffer, data)
				readBytes += len(data)
				return data, err
			})
			return buffer, err
		})
	}
	return payload
}
