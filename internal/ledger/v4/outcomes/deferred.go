package outcomes

import (
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// deferredIndex covers the oldest segments of a loaded log, whose operations can no longer execute. Only a query for such
// an operation needs it, so it is built after the start, or by an earlier such query.
type deferredIndex struct {
	// It covers the leading segments from before endTime, which end at endOffset. No ID in them is later than maxIDTime.
	endTime, maxIDTime protocol.Timestamp
	endOffset          uint64

	buildOnce sync.Once
	index     index
}

// DeferOldSegments leaves the old segments of the log to PrepareOldIndex. now is the timestamp of the
// log's last batch, and lifetime the largest distance between an operation's ID and its execution. It must precede AddPiece.
func (l *Loader) DeferOldSegments(now protocol.Timestamp, lifetime time.Duration) {
	log, maxIDTime := l.builder.log, now.Add(-lifetime)-1
	log.deferred = &deferredIndex{endTime: maxIDTime.Add(-lifetime), maxIDTime: maxIDTime, index: newIndex(log.index.seed)}
}

// PrepareOldIndex returns the work that indexes the segments which the Loader has deferred, or nil.
// That work may run concurrently with any use of l. Without it, the first query that needs them does it.
func (l *Log) PrepareOldIndex() func() {
	if l.deferred == nil {
		return nil
	}
	deferred, segments := l.deferred, slices.Clone(l.segments)
	return func() { deferred.getIndex(segments) }
}

// addSegment reports whether d covers added, the next segment of the log. d may be nil.
func (d *deferredIndex) addSegment(added *segment) bool {
	if d == nil || added.offset != d.endOffset || added.Timestamp >= d.endTime {
		return false
	}
	d.endOffset += uint64(len(added.data))
	return true
}

// getIndex is safe for concurrent use. segments is those of the log.
func (d *deferredIndex) getIndex(segments []segment) *index {
	d.buildOnce.Do(func() {
		builder := indexBuilder{index: &d.index}
		for position := 0; position < len(segments) && segments[position].offset < d.endOffset; position++ {
			if err := builder.addSegment(&segments[position]); err != nil {
				panic(err) // The segment has matched a certified hash.
			}
		}
		builder.flushEntries()
	})
	return &d.index
}
