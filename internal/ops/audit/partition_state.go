package audit

import (
	"encoding/binary"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// The key sizes and the page size of docs/internals/streams.md.
const inboxKeyBytes, refundKeyBytes, mapPageBytes = 24, 10, 4096

// mapModel is an authenticated map in memory, with the edits of the current batch.
type mapModel struct {
	entries merkle.Map
	edits   merkle.Batch
}

func newMapModel(keyBytes uint8) mapModel {
	return mapModel{entries: merkle.OpenMap(merkle.Layout{KeySize: keyBytes, PageBytes: mapPageBytes}, merkle.Ref{}, nil)}
}

func (m *mapModel) applyEdits() {
	if m.edits.Len() > 0 {
		m.entries, _ = m.entries.Apply(&m.edits) // Every page is in memory, and every key has the layout's size.
	}
}

// outcomeBucket counts the segments of the outcome log that expire together.
type outcomeBucket struct {
	start        protocol.Timestamp
	segmentCount uint64
}

// stateModel derives a header's state hash. Of the outcome log it keeps only the accumulator. A nil stateModel ignores every change.
type stateModel struct {
	inbox, refunds mapModel
	segments       prefixModel
	expiredCount   uint64
	coveredFrom    protocol.Timestamp
	convertedAt    protocol.Timestamp
	// buckets holds the segments that have not expired, oldest first.
	buckets []outcomeBucket

	// keysRoot is that after the latest finishBatch.
	keysRoot      merkle.Ref
	segmentHeader v4.SegmentHeader
	segment       []byte
}

func newStateModel() *stateModel {
	return &stateModel{inbox: newMapModel(inboxKeyBytes), refunds: newMapModel(refundKeyBytes)}
}

func encodeInboxKey(key messageKey) []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, inboxKeyBytes), uint64(key.recipient))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, uint64(key.sender)), uint64(key.sequence))
}

func encodeRefundKey(destination protocol.PartitionID, sequence protocol.Sequence) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(nil, uint16(destination)), uint64(sequence))
}

func (s *stateModel) addParked(message *v4.Message, timestamp protocol.Timestamp) {
	if s != nil {
		s.inbox.edits.Set(encodeInboxKey(getMessageKey(&message.Message)), message.AppendContent(codec.AppendInt64(nil, timestamp)))
	}
}

func (s *stateModel) removeParked(key messageKey) {
	if s != nil {
		s.inbox.edits.Delete(encodeInboxKey(key))
	}
}

func (s *stateModel) addRefund(destination protocol.PartitionID, message *v4.Message) {
	if s != nil {
		s.refunds.edits.Set(encodeRefundKey(destination, message.Sequence), message.AppendContent(nil))
	}
}

func (s *stateModel) removeRefund(destination protocol.PartitionID, sequence protocol.Sequence) {
	if s != nil {
		s.refunds.edits.Delete(encodeRefundKey(destination, sequence))
	}
}

func roundToBucket(timestamp protocol.Timestamp) protocol.Timestamp {
	return timestamp - timestamp%protocol.Timestamp(v4.OutcomeBucketInterval/time.Millisecond)
}

func (s *stateModel) startBatch(header *protocol.Header, parameters *protocol.Parameters) {
	if s == nil {
		return
	}
	s.coveredFrom = max(s.coveredFrom, roundToBucket(header.Timestamp.Add(-max(parameters.OutcomeRetention, 2*parameters.OperationTTL))))
	for ; len(s.buckets) > 0 && s.buckets[0].start < s.coveredFrom; s.buckets = s.buckets[1:] {
		s.expiredCount += s.buckets[0].segmentCount
	}
	s.segmentHeader, s.segment = v4.SegmentHeader{Height: header.Height, Timestamp: header.Timestamp}, s.segment[:0]
}

func (s *stateModel) addOutcome(outcome *v4.Outcome) {
	if s == nil {
		return
	}
	if len(s.segment) == 0 {
		s.segment = s.segmentHeader.AppendTo(s.segment)
	}
	s.segment = outcome.AppendTo(s.segment)
}

func (s *stateModel) finishBatch(keysRoot merkle.Ref) {
	s.keysRoot = keysRoot
	s.inbox.applyEdits()
	s.refunds.applyEdits()
	if len(s.segment) == 0 {
		return
	}
	s.segments.appendLeaf(merkle.ComputeHash(s.segment), uint64(len(s.segment)))
	if start := roundToBucket(s.segmentHeader.Timestamp); len(s.buckets) == 0 || s.buckets[len(s.buckets)-1].start != start {
		s.buckets = append(s.buckets, outcomeBucket{start: start})
	}
	s.buckets[len(s.buckets)-1].segmentCount++
}

func (s *stateModel) computeHash(congestion *congestionModel) protocol.Hash {
	state := v4.PartitionState{
		Peers: congestion.peers, Publishers: congestion.listPublishers(), Inbox: s.inbox.entries.Root(), Refunds: s.refunds.entries.Root(),
		Outcomes: v4.LogState{Segments: s.segments.computePrefix(), ExpiredCount: s.expiredCount, CoveredFrom: s.coveredFrom},
		Keys:     s.keysRoot, ConvertedAt: s.convertedAt,
	}
	return state.ComputeHash()
}
