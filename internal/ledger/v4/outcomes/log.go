package outcomes

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// maxKeyBytes bounds an encoded v4.OutcomeKey.
const maxKeyBytes = 32

// Log holds the segments that have not expired. Commit must not run concurrently with
// any other use of the log. All other methods, and those of an Update, only read it.
type Log struct {
	state v4.LogState
	// segments[0] is the one after the expired segments.
	segments []segment
	tree     accumulator.Tree
	// index has the outcomes that deferred, which may be nil, does not cover.
	index    index
	deferred *deferredIndex
	// endOffset is the offset of the next segment.
	endOffset uint64
}

type segment struct {
	v4.SegmentHeader
	// offset is the total size of the earlier segments that this Log has had.
	offset uint64
	data   []byte
}

// NewLog returns the log of genesis.
func NewLog() *Log { return &Log{index: newIndex(maphash.MakeSeed())} }

// GetState returns what the latest header certifies about l.
func (l *Log) GetState() v4.LogState { return l.state }

// FindOutcome sets outcome to the one with key, and returns the position of its batch.
func (l *Log) FindOutcome(key v4.OutcomeKey, outcome *v4.Outcome) (batch v4.SegmentHeader, found bool) {
	encodedKey := key.AppendTo(make([]byte, 0, maxKeyBytes))
	hash := l.index.hashKey(encodedKey)
	isMatch := func(offset uint64) bool {
		holder := l.findSegment(offset)
		if holder == nil || !bytes.HasPrefix(holder.data[offset-holder.offset:], encodedKey) {
			return false
		}
		batch = holder.SegmentHeader
		outcome.Decode(codec.NewReader(holder.data[offset-holder.offset:]))
		return true
	}
	found = l.index.hasMatch(getBucket(key.ID), hash, isMatch)
	if !found && l.deferred != nil && key.ID.Timestamp() <= l.deferred.maxIDTime {
		found = l.deferred.getIndex(l.segments).hasMatch(getBucket(key.ID), hash, isMatch)
	}
	return batch, found
}

// PrefetchOutcome starts to load what FindOutcome reads first for key.
func (l *Log) PrefetchOutcome(key v4.OutcomeKey) {
	l.index.prefetchSlot(getBucket(key.ID), l.index.hashKey(key.AppendTo(make([]byte, 0, maxKeyBytes))))
}

// findSegment returns the segment that has the byte at offset, or nil if it has expired.
func (l *Log) findSegment(offset uint64) *segment {
	next, _ := slices.BinarySearchFunc(l.segments, offset+1, func(s segment, end uint64) int { return cmp.Compare(s.offset, end) })
	if next == 0 {
		return nil
	}
	return &l.segments[next-1]
}

// CoversTime reports whether l has the outcomes of every batch from time on.
func (l *Log) CoversTime(time protocol.Timestamp) bool { return l.state.CoveredFrom <= max(time, 0) }

// Update is the speculative change of a Log by one batch. It can be reused after Start.
type Update struct {
	log   *Log
	base  v4.LogState
	state v4.LogState
	// data is the new segment, which exists only if it has entries.
	data    []byte
	header  v4.SegmentHeader
	entries []entry
	leaf    v4.Hash
}

// Start begins the change of log by the batch at header, after which the segments before coveredFrom have expired.
func (u *Update) Start(log *Log, header v4.SegmentHeader, coveredFrom protocol.Timestamp) {
	u.log, u.header = log, header
	u.base, u.state = log.state, log.state
	u.data, u.entries = header.AppendTo(u.data[:0]), u.entries[:0]
	u.state.CoveredFrom = max(u.state.CoveredFrom, coveredFrom)
	for index := 0; index < len(log.segments) && log.segments[index].Timestamp < u.state.CoveredFrom; index++ {
		u.state.ExpiredCount++
	}
}

// AddOutcome appends a copy of outcome to the batch's segment.
func (u *Update) AddOutcome(outcome *v4.Outcome) {
	start := len(u.data)
	u.data = outcome.OutcomeKey.AppendTo(u.data)
	hash := u.log.index.hashKey(u.data[start:])
	u.data = outcome.AppendValue(u.data)
	u.entries = append(u.entries, entry{getBucket(outcome.ID), hash, u.log.endOffset + uint64(start)})
}

// Finish returns the state of the log after the batch.
func (u *Update) Finish() v4.LogState {
	if len(u.entries) == 0 {
		return u.state
	}
	u.leaf = merkle.ComputeHash(u.data)
	frontier := u.log.tree.GetFrontier(u.base.Segments.Length)
	frontier.AppendLeaf(u.leaf)
	u.state.Segments = v4.Prefix{
		Length: frontier.Length(), Bytes: u.base.Segments.Bytes + uint64(len(u.data)), Root: frontier.ComputeRoot(),
	}
	return u.state
}

// Commit applies a finished update, and returns the new segment, which is immutable, or nil.
// It panics unless update was started from the current version of l.
func (l *Log) Commit(update *Update) (data []byte) {
	if update.log != l || update.base != l.state {
		panic("outcomes: the update is of another version of the log")
	}
	if len(update.entries) > 0 {
		data = slices.Clone(update.data)
		l.segments = append(l.segments, segment{update.header, l.endOffset, data})
		l.endOffset += uint64(len(data))
		l.tree.AppendLeaves([]v4.Hash{update.leaf})
		l.index.insertEntries(update.entries)
	}
	expiredCount := int(update.state.ExpiredCount - l.state.ExpiredCount)
	l.state = update.state
	if expiredCount > 0 {
		last := &l.segments[expiredCount-1]
		expiredEnd := last.offset + uint64(len(last.data))
		l.index.dropBefore(expiredEnd)
		if l.deferred != nil && l.deferred.endOffset <= expiredEnd {
			l.deferred = nil
		}
		l.segments = slices.Delete(l.segments, 0, expiredCount)
		l.tree.DropBefore(l.state.ExpiredCount)
	}
	return data
}

// GetSegment returns the immutable segment with the given index since genesis, or nil if l does not have it.
func (l *Log) GetSegment(index uint64) []byte {
	if index < l.state.ExpiredCount || index >= l.state.Segments.Length {
		return nil
	}
	return l.segments[index-l.state.ExpiredCount].data
}
