package rejoin

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
)

// minPieceFailures is the number of sources that must have failed before a piece that is mostly leaves is
// accepted. Its chains must be fetched one by one, which a single faulty source could otherwise force.
const minPieceFailures = 2

// savepointHeader is the verified answer for itemHeader.
type savepointHeader struct {
	encoded, record []byte
	outline         *manifest.Outline
	state           v4.PartitionState
}

func decodeHeader(network *protocol.Network, pivot *protocol.Header, answer []byte) (header *savepointHeader, err error) {
	header = &savepointHeader{encoded: slices.Clone(answer)}
	reader := codec.NewReader(header.encoded)
	proof := manifest.Proof(reader.ReadBytes(len(answer)))
	header.record = reader.ReadBytes(len(answer))
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if header.outline, err = proof.VerifyOutline(pivot.ManifestRoot); err != nil {
		return nil, err
	}
	record, err := partition.VerifySavepointRecord(network, pivot, header.record)
	header.state = record.State
	return header, err
}

// startLoader returns the units of all pieces.
func (r *restore) startLoader() (result outcome) {
	config := &r.service.config
	partitionConfig := partition.Config{Network: config.Verifier.Network(), Partition: config.Partition, Pages: config.Store}
	loader, err := durable.NewLoader(partitionConfig, r.attempt.Pivot, r.header.outline, r.header.record)
	if err != nil {
		return outcome{err: err}
	}
	r.mutex.Lock()
	r.loader = loader
	r.mutex.Unlock()
	for index, piece := range r.header.outline.Pieces {
		added := newUnit(item{kind: itemPiece, index: uint64(index), estimatedBytes: int(piece.Root.Count) * chainBytes})
		added.isLocal = r.findLocalPiece(&piece) >= 0
		result.units = append(result.units, added)
	}
	log := &r.header.state.Outcomes.Segments
	for _, piece := range loader.OutcomePieces {
		estimatedBytes := int(log.Bytes / log.Length * (piece.End - piece.Start))
		added := newUnit(item{kind: itemOutcomes, index: piece.Start, end: piece.End, estimatedBytes: estimatedBytes})
		added.isLocal = r.local != nil
		result.units = append(result.units, added)
	}
	for _, added := range result.units {
		result.newBytes += uint64(added.estimatedBytes)
	}
	return result
}

// findLocalPiece returns the index of piece in the node's earlier savepoint, or -1.
func (r *restore) findLocalPiece(piece *manifest.Piece) int {
	if r.local != nil {
		if index, _ := r.local.Outline.FindPiece(piece.Chains.First); index < len(r.local.Outline.Pieces) && r.local.Outline.Pieces[index].Root == piece.Root {
			return index
		}
	}
	return -1
}

func (r *restore) loadLocalItems(items []item) outcome {
	if items[0].isMapItem() {
		return r.pages.loadLocalItems(items)
	}
	local := items[0]
	if local.kind == itemPiece {
		local.index = uint64(r.findLocalPiece(&r.header.outline.Pieces[local.index]))
	}
	if answer, err := appendSaved(nil, r.service.getParameters(), r.local, &local, nil); err == nil {
		if result := r.storeAnswers(items, [][]byte{answer}, 0); result.failures[0] == nil {
			return result
		}
	}
	return outcome{units: []*unit{newUnit(items...)}}
}

func (r *restore) storeAnswers(items []item, answers [][]byte, failureCount int) (result outcome) {
	requested, answer := &items[0], answers[0]
	switch {
	case requested.isMapItem():
		return r.pages.storeAnswers(items, answers)
	case requested.kind == itemChain || requested.kind == itemPart:
		result = storeChainAnswers(r.loader.Chains, r.files, items, answers, r.pages.unitBytes)
		r.planMaps(&result, r.loader.TakeRoots(spanChains(items)))
		return result
	case len(answer) == 0 || requested.kind == itemPiece && failureCount < minPieceFailures && isMostlyLeaves(answer):
		return outcome{failures: []error{errItemMissing}}
	}
	var failure error
	switch requested.kind {
	case itemHeader:
		failure = r.storeHeader(answer, &result)
	case itemOutcomes:
		failure = r.storeOutcomes(requested, answer, &result)
	default:
		failure = r.storePiece(int(requested.index), answer, &result)
	}
	if result.failures = []error{failure}; failure == nil && requested.kind != itemHeader {
		result.doneBytes += uint64(requested.estimatedBytes)
	}
	return result
}

func (r *restore) planMaps(result *outcome, roots []durable.MapRoot) {
	for index := range roots {
		result.newBytes += roots[index].Ref.Bytes
	}
	result.units = append(result.units, r.pages.planUnits(roots, true)...)
}

// storeHeader, storePiece and storeOutcomes return why an answer is invalid, and otherwise add to result.
func (r *restore) storeHeader(answer []byte, result *outcome) error {
	header, err := decodeHeader(r.service.config.Verifier.Network(), r.getPivot(), answer)
	if err != nil {
		return err
	}
	r.planMaps(result, durable.ListPartitionMaps(&header.state))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.header = header
	return nil
}

func (r *restore) storePiece(index int, answer []byte, result *outcome) error {
	err := r.loader.Chains.AddPiece(index, answer, r.files)
	if errors.Is(err, pieces.ErrInvalid) {
		return err
	}
	result.err = err
	chains := r.header.outline.Pieces[index].Chains
	result.units = planMissingChains(r.loader.Chains.ListMissing(chains), r.pages.unitBytes)
	r.planMaps(result, r.loader.TakeRoots(chains))
	return nil
}

func (r *restore) storeOutcomes(requested *item, answer []byte, result *outcome) error {
	packed := splitSegments(answer, requested.end-requested.index)
	if packed == nil {
		return fmt.Errorf("%w: the segments are malformed", outcomes.ErrInvalidData)
	}
	segments, err := outcomes.Unpack(r.service.getParameters(), packed)
	if err != nil {
		return err
	}
	all := r.loader.OutcomePieces
	pieceIndex := sort.Search(len(all), func(index int) bool { return all[index].Start >= requested.index })
	if err := r.loader.Outcomes.AddPiece(pieceIndex, segments); err != nil {
		return err
	}
	for offset := 0; offset < len(segments) && result.err == nil; offset++ {
		result.err = r.files.AddSegment(requested.index+uint64(offset), segments[offset])
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for offset, segment := range segments {
		r.segments[requested.index+uint64(offset)] = segment
	}
	return nil
}

func isServedByJoiners(kind itemKind) bool {
	return kind != itemLeaves && kind != itemChain && kind != itemPart
}

// appendReceived is appendSaved for what r has verified so far. Any goroutine may call it.
func (r *restore) appendReceived(buffer []byte, requested *item) ([]byte, error) {
	r.mutex.Lock()
	files, header := r.files, r.header
	r.mutex.Unlock()
	switch {
	case header == nil:
	case requested.kind == itemHeader:
		return append(buffer, header.encoded...), nil
	case requested.kind == itemPiece && requested.index < uint64(len(header.outline.Pieces)):
		return files.ReadPiece(buffer, &header.outline.Pieces[requested.index])
	case requested.kind == itemOutcomes:
		return appendSegments(buffer, r.service.getParameters(), requested, r.visitSegment)
	}
	return nil, errNotServed
}

// visitSegment is a segmentVisitor.
func (r *restore) visitSegment(first, _ uint64, visit func([]byte) bool) error {
	r.mutex.Lock()
	segment := r.segments[first]
	r.mutex.Unlock()
	if segment == nil {
		return errNotServed
	}
	visit(segment)
	return nil
}
