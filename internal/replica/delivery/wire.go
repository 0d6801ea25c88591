package delivery

import (
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/sources"
)

// messageKind is the first byte of a payload.
type messageKind uint8

const (
	kindSubscription messageKind = iota + 1
	// kindProxiedSubscription asks a member to subscribe to its own provider for the leader.
	kindProxiedSubscription
	kindDelivery
	kindStreamStatus
	// A source reports an overdue message to its validator's node for the destination,
	// which answers that the recipient is blocked, or that a batch has emitted the ack.
	kindOverdueReport
	kindRecipientBlocked
	kindAckEmitted
	// kindComplaint tells the leader that a voter misses a message or an ack from a partition.
	kindComplaint

	// kindQueuedReport is kindOverdueReport for a message that may only wait behind others. It has no answer.
	// Package sources has the kinds before it.
	kindQueuedReport messageKind = 14
)

// IsStreamMessage reports whether payload carries, requests or reports messages between
// chains. Any other payload concerns the evidence of a proposal.
func IsStreamMessage(payload []byte) bool {
	return len(payload) > 0 && !sources.IsMessage(payload)
}

func readOffset(reader *codec.Reader) int64 {
	offset := reader.ReadUvarint()
	if offset > math.MaxInt64/4 {
		reader.Failf("stream offset is %d, expected at most %d", offset, math.MaxInt64/4)
	}
	return int64(offset)
}

// streamHeader starts every message of a stream.
type streamHeader struct {
	// partition is the other end of the stream, as the recipient of the message sees it.
	partition protocol.PartitionID
	// session is random, and 0 in a subscription that ends the stream, or in the status of a provider that has started.
	session uint64
	// offset is the weight that the sender has sent, or received in order, before this message.
	offset int64
}

func (h *streamHeader) AppendTo(buffer []byte) []byte {
	return codec.AppendUvarint(codec.AppendUvarint(codec.AppendUvarint(buffer, h.partition), h.session), uint64(h.offset))
}

func (h *streamHeader) Decode(reader *codec.Reader) {
	h.partition, h.session, h.offset = codec.ReadUnsigned[protocol.PartitionID](reader), reader.ReadUvarint(), readOffset(reader)
}

// subscription starts, renews or ends a stream. A new session sends every pending message again.
type subscription struct {
	streamHeader
	// The leader has finished with the deliveries below releasedOffset, and takes those that start below limitOffset.
	releasedOffset, limitOffset int64
	// ackCursor is the earliest timestamp of a batch whose acks the leader may lack.
	ackCursor protocol.Timestamp
	// skippedRecipients ascends, and lists the chains that can consume nothing now.
	skippedRecipients []protocol.ChainID
}

func (m *subscription) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(codec.AppendUvarint(m.streamHeader.AppendTo(buffer), uint64(m.releasedOffset)), uint64(m.limitOffset))
	return codec.AppendUvarints(codec.AppendInt64(buffer, m.ackCursor), m.skippedRecipients)
}

func (m *subscription) Decode(reader *codec.Reader) {
	m.streamHeader.Decode(reader)
	m.releasedOffset, m.limitOffset, m.ackCursor = readOffset(reader), readOffset(reader), protocol.Timestamp(reader.ReadInt64())
	m.skippedRecipients = codec.ReadUvarints[protocol.ChainID](reader, protocol.MaxExcludedChains)
	if !slices.IsSorted(m.skippedRecipients) {
		reader.Failf("the skipped recipients do not ascend")
	}
}

// streamStatus answers a subscription.
type streamStatus struct {
	streamHeader
	// isStale reports a provider that does not vote in its partition, or has no recent batch.
	// hasBacklog reports that it waits for a larger window or for its log.
	isStale, hasBacklog bool
}

func (m *streamStatus) AppendTo(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendBool(m.streamHeader.AppendTo(buffer), m.isStale), m.hasBacklog)
}

func (m *streamStatus) Decode(reader *codec.Reader) {
	m.streamHeader.Decode(reader)
	m.isStale, m.hasBacklog = reader.ReadBool(), reader.ReadBool()
}

// messageMask selects, from the messages that a Delivery proves, those that are due. A proof
// usually covers others, which have an ack, were sent before, or must wait for earlier ones.
type messageMask struct {
	bits                      []byte
	totalCount, selectedCount int
}

func (m *messageMask) appendBit(isSelected bool) {
	if m.totalCount%8 == 0 {
		m.bits = append(m.bits, 0)
	}
	if isSelected {
		m.bits[m.totalCount/8] |= 1 << (m.totalCount % 8)
		m.selectedCount++
	}
	m.totalCount++
}

// filterMessages returns the messages that bits selects. It does not modify messages, which the evidence needs.
func filterMessages(messages []protocol.Message, bits []byte) []protocol.Message {
	isSelected := func(index int) bool { return index < 8*len(bits) && bits[index/8]&(1<<(index%8)) != 0 }
	prefixCount := 0
	for prefixCount < len(messages) && isSelected(prefixCount) {
		prefixCount++
	}
	selected := slices.Clip(messages[:prefixCount])
	for index := prefixCount; index < len(messages); index++ {
		if isSelected(index) {
			selected = append(selected, messages[index])
		}
	}
	return selected
}

// envelope is a Delivery in a stream.
type envelope struct {
	streamHeader
	// repeatsAcks asks for the acks of consumed messages to be emitted again, because they seem lost.
	repeatsAcks bool
	maskBits    []byte
	delivery    Delivery
}

func (m *envelope) AppendTo(buffer []byte) []byte {
	return m.delivery.AppendTo(codec.AppendBytes(codec.AppendBool(m.streamHeader.AppendTo(buffer), m.repeatsAcks), m.maskBits))
}

func (m *envelope) Decode(reader *codec.Reader) {
	m.streamHeader.Decode(reader)
	m.repeatsAcks = reader.ReadBool()
	m.maskBits = reader.ReadBytes(max(maxDeliveryBundles*protocol.MaxBundleItems, maxProvenEntries) / 8)
	m.delivery.Decode(reader)
}

// computeWeight returns the length in its stream of a payload with itemCount selected messages and acks.
func computeWeight(itemCount, payloadBytes int) int64 {
	return int64(max(itemCount, payloadBytes/bytesPerWeight, minDeliveryWeight))
}

// overdueNotice names a message without an ack, and the other partition that it concerns.
type overdueNotice struct {
	partition protocol.PartitionID
	identity  protocol.Ack
}

func (m *overdueNotice) AppendTo(buffer []byte) []byte {
	return m.identity.AppendTo(codec.AppendUvarint(buffer, m.partition))
}

func (m *overdueNotice) Decode(reader *codec.Reader) {
	m.partition = codec.ReadUnsigned[protocol.PartitionID](reader)
	m.identity.Decode(reader)
}
