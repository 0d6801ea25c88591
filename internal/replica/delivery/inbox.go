package delivery

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// inbox is the subscriber's end of the streams from all partitions. Only a leader has lanes, and it
// accepts nothing outside them, so no member can take more of a batch than the turns of one lane.
type inbox struct {
	// sources is indexed by partition.
	sources []inboxSource
	// window is granted to each lane.
	window int64
	// firstSource has the first turn in the next selection.
	firstSource int
	// skippedRecipients ascends, and lists the chains that a selection has skipped.
	skippedRecipients []protocol.ChainID
}

type inboxSource struct {
	// own comes from this validator. substitute, if not nil, comes from another member.
	own, substitute *lane
	complaints      []complaint
	// isOwnDown is set from a refused connection to this validator's provider until its next message. It outlasts terms.
	isOwnDown bool
	// isProxy is set once this node has subscribed for the leader. proxiedCount counts that within a tick.
	isProxy      bool
	proxiedCount int
}

// lane is one session of a stream.
type lane struct {
	source   protocol.PartitionID
	provider protocol.PublicKey
	session  uint64
	// entries holds the verified deliveries from releasedOffset to receivedOffset. early holds, by offset, those after a gap.
	entries     []*inboxEntry
	early       map[int64]*inboxEntry
	earlyWeight int64
	// The provider has sent up to announcedOffset. It may send up to limitOffset.
	releasedOffset, receivedOffset, announcedOffset, limitOffset int64
	// The previous leader may have used the deliveries from batches up to startTime.
	startTime protocol.Timestamp
	status    streamStatus
	// silentTicks counts from the provider's latest message, and gapTicks from the latest progress during a gap.
	startTick, renewalTick, silentTicks, gapTicks int
}

type inboxEntry struct {
	*envelope
	// content has only the selected messages.
	content      protocol.Bundle
	weight       int64
	payloadBytes int
	// selectionCount is the number of certified batches that used the entry.
	selectionCount int
	// isFresh is set if the messages are most likely the next of their channels.
	isFresh, isDone bool
}

// setWindow divides windowBatches batches of batchWeight among laneCount lanes.
func (i *inbox) setWindow(batchWeight, laneCount int) {
	i.window = int64(min(max(windowBatches*batchWeight/laneCount, minWindow), maxWindow))
}

// getWindow is small for a new substitute, because the own provider may only have been slow.
func (s *Service) getWindow(of *lane) int64 {
	if of.provider != s.config.Self && !s.inbox.sources[of.source].isOwnDown && s.tickCount-of.startTick < probeTicks {
		return minWindow
	}
	return s.inbox.window
}

func (i *inbox) iterateLanes(yield func(*lane) bool) {
	for step := range i.sources {
		source := &i.sources[(i.firstSource+step)%len(i.sources)]
		if source.own != nil && !yield(source.own) || source.substitute != nil && !yield(source.substitute) {
			return
		}
	}
}

func (i *inbox) findLane(provider protocol.PublicKey, header *streamHeader) *lane {
	source := &i.sources[header.partition]
	for _, found := range [...]*lane{source.own, source.substitute} {
		if found != nil && found.provider == provider && found.session == header.session {
			return found
		}
	}
	return nil
}

// handleStreamMessage takes a delivery or a status. It decodes only the header of one that belongs to no lane.
func (s *Service) handleStreamMessage(from protocol.PublicKey, payload []byte) error {
	var header streamHeader
	header.Decode(codec.NewReader(payload[1:]))
	if from == s.config.Self {
		s.inbox.sources[header.partition].isOwnDown = false
	}
	found := s.inbox.findLane(from, &header)
	if found == nil {
		switch source := &s.inbox.sources[header.partition]; {
		case from != s.config.Self:
		case source.isProxy:
			s.config.Send(s.leader, s.config.Partition, payload)
		case source.own != nil && header.session == 0: // The provider has started.
			s.renewLane(source.own)
		}
		return nil
	}
	found.announcedOffset = max(found.announcedOffset, header.offset)
	var err error
	if messageKind(payload[0]) == kindStreamStatus {
		err = decodeAndApply(payload[1:], func(status *streamStatus) { found.status = *status })
	} else if header.offset >= found.receivedOffset && header.offset < found.limitOffset && found.hasSpaceFor(header.offset) {
		err = decodeAndHandle(payload[1:], func(received *envelope) error { return s.admitDelivery(found, received, len(payload)) })
	}
	if err == nil {
		found.silentTicks = 0
	} else if from != s.config.Self {
		// Its further deliveries would each cost a check. The next tick replaces it.
		found.limitOffset, found.silentTicks, found.session = 0, substituteSilenceTicks, 0
	}
	return err
}

// hasSpaceFor bounds the deliveries that arrive before their predecessors.
func (l *lane) hasSpaceFor(offset int64) bool {
	return offset == l.receivedOffset || l.early[offset] == nil && l.earlyWeight < l.limitOffset-l.receivedOffset
}

func (s *Service) admitDelivery(to *lane, received *envelope, payloadBytes int) error {
	certificate := &received.delivery.Certificate
	header, isOwn := &certificate.Header, to.provider == s.config.Self
	if header.Partition != to.source {
		return fmt.Errorf("%w: batch is from partition %d, expected %d", ErrInvalidDelivery, header.Partition, to.source)
	}
	content, err := received.delivery.Open(s.network, s.config.Partition)
	if err != nil {
		return err
	}
	// Voters may lack the header, so these exact votes must be valid. This validator's provider has verified them.
	if _, known := s.config.Verifier.FindEpoch(header.Epoch); isOwn && known {
		s.config.Verifier.MarkVerified(certificate)
	} else if err := s.config.Verifier.VerifyCertificate(certificate); err != nil {
		return err
	}
	content.Messages = filterMessages(content.Messages, received.maskBits)
	entry := &inboxEntry{
		envelope: received, content: content, payloadBytes: payloadBytes, weight: computeWeight(len(content.Messages)+len(content.Acks), payloadBytes),
		isFresh: isOwn && received.delivery.Checkpoint == nil && header.Timestamp > to.startTime,
	}
	// A new session repeats what the previous leader has consumed. That must not occupy the window until the next batch.
	if !entry.isFresh && !received.repeatsAcks {
		entry.content.Messages = slices.DeleteFunc(slices.Clone(content.Messages), func(message protocol.Message) bool {
			return message.Sequence <= s.readChannelPosition(channelID{message.Sender, message.Recipient}).consumed
		})
	}
	// Acks from before the tip are for messages that this node has indexed.
	entry.isDone = len(entry.content.Messages) == 0 && header.Timestamp < s.tip.Header.Timestamp &&
		!slices.ContainsFunc(content.Acks, func(ack protocol.Ack) bool { return !s.isAckApplied(ack) })
	to.addEntry(entry)
	s.releaseEntries(to)
	return nil
}

func (l *lane) addEntry(added *inboxEntry) {
	l.early[added.offset], l.earlyWeight = added, l.earlyWeight+added.weight
	for next := l.early[l.receivedOffset]; next != nil; next = l.early[l.receivedOffset] {
		delete(l.early, next.offset)
		l.entries, l.receivedOffset, l.earlyWeight, l.gapTicks = append(l.entries, next), next.offset+next.weight, l.earlyWeight-next.weight, 0
	}
}

// releaseEntries removes the leading entries that are done, and opens the window once that is worth a message.
func (s *Service) releaseEntries(from *lane) {
	const renewalDivisor = 4
	for len(from.entries) > 0 && from.entries[0].isDone {
		from.releasedOffset += from.entries[0].weight
		from.entries[0], from.entries = nil, from.entries[1:]
	}
	if window := s.getWindow(from); from.releasedOffset+window-from.limitOffset >= window/renewalDivisor {
		s.renewLane(from)
	}
}

// HasWork reports whether Select may return a message or an ack.
func (s *Service) HasWork() bool { return s.hasEntry(func(*inboxEntry) bool { return true }) }

// HasMessages is HasWork, except that it reports false if only acks wait.
func (s *Service) HasMessages() bool {
	return s.hasEntry(func(entry *inboxEntry) bool { return len(entry.content.Messages) > 0 })
}

func (s *Service) hasEntry(condition func(*inboxEntry) bool) bool {
	for lane := range s.inbox.iterateLanes {
		if slices.ContainsFunc(lane.entries, func(entry *inboxEntry) bool { return !entry.isDone && condition(entry) }) {
			return true
		}
	}
	return false
}
