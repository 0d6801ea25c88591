package outcomes

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ErrInvalidData reports an outline or a piece that does not match the certified state.
var ErrInvalidData = errors.New("invalid outcome log data")

// pieceSegments is the number of segments in a full piece: about 2 MiB at 130 payments per batch, like the other units
// of a download. Peers must agree on it, but no hash depends on it.
const pieceSegments = 256

// indexBatchEntries is the number of outcomes that a Loader decodes before it indexes them: several buckets
// of a busy partition, so that most tables are allocated once, at their final size.
const indexBatchEntries = 1 << 17

// Piece is the segments with indexes from Start up to End, which a joiner verifies together.
type Piece struct{ Start, End uint64 }

// ListPieces returns the pieces of a log. A full piece is the same in every state that has it.
func ListPieces(state *v4.LogState) (pieces []Piece) {
	for start := state.ExpiredCount; start < state.Segments.Length; {
		end := min(start-start%pieceSegments+pieceSegments, state.Segments.Length)
		pieces = append(pieces, Piece{start, end})
		start = end
	}
	return pieces
}

// AppendOutline appends the hashes with which a Loader verifies each piece of the current state by itself.
func (l *Log) AppendOutline(buffer []byte) []byte {
	frontier := l.tree.GetFrontier(l.state.ExpiredCount)
	buffer = frontier.AppendTo(buffer)
	var cover []v4.Hash
	for _, piece := range ListPieces(&l.state) {
		cover = l.tree.AppendCover(cover[:0], piece.Start, piece.End)
		buffer = codec.AppendArrays(buffer, cover)
	}
	return buffer
}

// DescribeSegments returns a log that consists of segments, and supports only GetState and AppendOutline.
func DescribeSegments(segments [][]byte, coveredFrom protocol.Timestamp) *Log {
	log, leaves := NewLog(), make([]v4.Hash, len(segments))
	log.state.CoveredFrom = coveredFrom
	multihash.ComputeDigests(leaves, segments)
	log.tree.AppendLeaves(leaves)
	for _, data := range segments {
		log.state.Segments.Bytes += uint64(len(data))
	}
	frontier := log.tree.GetFrontier(uint64(len(segments)))
	log.state.Segments.Length, log.state.Segments.Root = frontier.Length(), frontier.ComputeRoot()
	return log
}

// Loader builds a Log from its pieces, in any order. It is safe for concurrent use.
type Loader struct {
	state  v4.LogState
	pieces []Piece
	// frontiers has the frontier at the start of each piece, and at the end of the last.
	frontiers []accumulator.Frontier

	mutex  sync.Mutex
	loaded []loadedPiece
	// takenCount is the number of leading pieces that builder has been given. The call that sets isBuilding owns builder.
	takenCount int
	isBuilding bool
	builder    logBuilder
}

// logBuilder indexes the pieces of a log in order.
type logBuilder struct {
	log *Log
	indexBuilder
	err error
}

type loadedPiece struct {
	segments [][]byte
	leaves   []v4.Hash
}

// NewLoader verifies the result of AppendOutline against a certified state. The error wraps ErrInvalidData.
func NewLoader(state v4.LogState, outline []byte) (*Loader, error) {
	loader := &Loader{state: state, pieces: ListPieces(&state)}
	loader.loaded = make([]loadedPiece, len(loader.pieces))
	reader := codec.NewReader(outline)
	var frontier accumulator.Frontier
	if frontier.Decode(reader); frontier.Length() != state.ExpiredCount {
		reader.Failf("outline starts at segment %d, expected %d", frontier.Length(), state.ExpiredCount)
	}
	loader.frontiers = append(loader.frontiers, frontier)
	loader.builder.log = NewLog()
	loader.builder.log.state = state
	loader.builder.index = &loader.builder.log.index
	loader.builder.log.tree.Reset(&frontier)
	for _, piece := range loader.pieces {
		if err := frontier.Extend(piece.End, codec.ReadArrays[v4.Hash](reader, accumulator.MaxCoverHashes)); err != nil {
			reader.Failf("%v", err)
		}
		loader.frontiers = append(loader.frontiers, frontier)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidData, err)
	}
	if root := frontier.ComputeRoot(); root != state.Segments.Root {
		return nil, fmt.Errorf("%w: outline has root %s, expected %s", ErrInvalidData, root, state.Segments.Root)
	}
	return loader, nil
}

// VerifyPiece checks that segments are those of the piece with the given index in ListPieces, and returns
// their hashes. The error wraps ErrInvalidData.
func (l *Loader) VerifyPiece(index int, segments [][]byte) ([]v4.Hash, error) {
	if index < 0 || index >= len(l.pieces) {
		return nil, fmt.Errorf("%w: piece index is %d, expected less than %d", ErrInvalidData, index, len(l.pieces))
	}
	leaves := make([]v4.Hash, len(segments))
	multihash.ComputeDigests(leaves, segments)
	frontier := l.frontiers[index]
	if frontier.AppendLeaves(leaves); frontier != l.frontiers[index+1] {
		return nil, fmt.Errorf("%w: segments %d to %d differ from the outline", ErrInvalidData, l.pieces[index].Start, l.pieces[index].End-1)
	}
	return leaves, nil
}

// AddPiece is VerifyPiece, and retains the bytes of valid segments. It indexes each piece as soon as all earlier ones
// are there, so that little is left for Finish.
func (l *Loader) AddPiece(index int, segments [][]byte) error {
	leaves, err := l.VerifyPiece(index, segments)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.loaded[index] = loadedPiece{slices.Clone(segments), leaves}
	for !l.isBuilding && l.takenCount < len(l.loaded) && l.loaded[l.takenCount].segments != nil {
		next := l.loaded[l.takenCount]
		l.isBuilding = true
		l.takenCount++
		l.mutex.Unlock()
		l.builder.addPiece(next)
		l.mutex.Lock()
		l.isBuilding = false
	}
	return nil
}

// Finish returns the log, or an error if a piece is missing. It must not run concurrently with AddPiece.
func (l *Loader) Finish() (*Log, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isBuilding {
		return nil, errors.New("outcome log is still being indexed: Finish has overlapped AddPiece")
	}
	if l.takenCount < len(l.pieces) {
		missing := l.pieces[l.takenCount]
		return nil, fmt.Errorf("outcome log lacks segments %d to %d", missing.Start, missing.End-1)
	}
	if l.builder.err != nil {
		return nil, l.builder.err
	}
	l.builder.flushEntries()
	log := l.builder.log
	if log.deferred != nil && log.deferred.endOffset == 0 {
		log.deferred = nil
	}
	return log, nil
}

func (b *logBuilder) addPiece(piece loadedPiece) {
	b.log.tree.AppendLeaves(piece.leaves)
	for _, data := range piece.segments {
		b.err = cmp.Or(b.err, b.appendSegment(data))
	}
}

func (b *logBuilder) appendSegment(data []byte) error {
	log, reader := b.log, codec.NewReader(data)
	added := segment{offset: log.endOffset, data: data}
	if added.Decode(reader); reader.Err() != nil {
		return fmt.Errorf("certified outcome segment: %w", reader.Err())
	}
	log.segments = append(log.segments, added)
	log.endOffset += uint64(len(data))
	if log.deferred.addSegment(&added) {
		return nil
	}
	return b.addSegment(&added)
}

// indexBuilder adds consecutive segments to an index.
type indexBuilder struct {
	index *index
	// entries has the outcomes that index lacks until flushEntries.
	entries []entry
}

func (b *indexBuilder) flushEntries() {
	b.index.insertEntries(b.entries)
	b.entries = b.entries[:0]
}

func (b *indexBuilder) addSegment(added *segment) error {
	data, reader := added.data, codec.NewReader(added.data)
	new(v4.SegmentHeader).Decode(reader)
	for start := reader.Offset(); start < len(data); {
		id, keyBytes, size := v4.MeasureOutcome(data[start:])
		if size == 0 {
			return fmt.Errorf("certified outcome segment of batch %d: %w at byte %d", added.Height, codec.ErrMalformed, start)
		}
		b.entries = append(b.entries, entry{getBucket(*id), b.index.hashKey(data[start : start+keyBytes]), added.offset + uint64(start)})
		start += size
	}
	if len(b.entries) >= indexBatchEntries {
		b.flushEntries()
	}
	return nil
}
