package streaming

import (
	"maps"

	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Timeouts, in ticks.
const (
	// A leader polls a provider at each tick from pollTicks of silence on. It adds a substitute for its own
	// provider after ownSilenceTicks, and replaces the substitute after substituteSilenceTicks.
	pollTicks, ownSilenceTicks, substituteSilenceTicks = 3, 5, 8
	// A voter polls its own provider every voterPollTicks, and relies on an answer for answerLifetimeTicks.
	voterPollTicks, answerLifetimeTicks = ticksPerInterval, 5 * ticksPerInterval / 2
	// A voter repeats a complaint every complaintTicks, and a leader forgets one after complaintLifetimeTicks.
	complaintTicks, complaintLifetimeTicks = 5, 10
)

// maxRelayedPerTick bounds the requests for one source that a substitute passes on for its leader.
const maxRelayedPerTick = 32

// subscriber fills the node's Receiver. Every validator holds every partition, so a leader asks its own validator's
// node for each source. That spreads the work over the committee, and needs no route to another partition's leader.
// While that node fails, another member substitutes for it, through its node for this partition, which knows who leads.
type subscriber struct {
	*node
	// subscriptions is indexed by source.
	subscriptions     []subscription
	substitutionCount uint64
}

type subscription struct {
	// ownTick is when the validator's own provider last gave a usable answer, or when this node's term began.
	ownTick int
	// ownRangeTick is when it last could deliver the next range, even under an old header.
	ownRangeTick int
	// latest is the request that a leader last sent to all its providers.
	latest stream.Request
	// substitute is nil unless this node leads.
	substitute *substitute
	// complaints holds the tick of each member's latest complaint.
	complaints   map[protocol.PublicKey]int
	relayedCount int
}

type substitute struct {
	key                   protocol.PublicKey
	startTick, answerTick int
}

func newSubscriber(shared *node) *subscriber {
	s := &subscriber{node: shared, subscriptions: make([]subscription, shared.countPartitions())}
	s.startTerm()
	return s
}

func (s *subscriber) startTerm() {
	for source := range s.countPartitions() {
		current := &s.subscriptions[source]
		// A provider that has missed a voter's polls is substituted at once.
		if s.isLeader() && s.isOwnProviderCurrent(source) {
			current.ownTick = s.tickCount
		}
		current.substitute, current.complaints = nil, map[protocol.PublicKey]int{}
		if s.isLeader() {
			s.sendRequests(source, true)
			s.chooseSubstitute(source)
		}
	}
}

// isOwnProviderCurrent reports whether the validator's node for source has lately shown that it can deliver.
func (s *subscriber) isOwnProviderCurrent(source protocol.PartitionID) bool {
	return s.tickCount-s.subscriptions[source].ownTick <= answerLifetimeTicks
}

// canOwnProviderDeliver is isOwnProviderCurrent for any header, because the source's leader may backdate them.
func (s *subscriber) canOwnProviderDeliver(source protocol.PartitionID) bool {
	return s.tickCount-s.subscriptions[source].ownRangeTick <= answerLifetimeTicks
}

func (s *subscriber) handleUnreachableProvider(source protocol.PartitionID) {
	s.subscriptions[source].ownTick = s.tickCount - answerLifetimeTicks - 1
	if s.isLeader() {
		s.chooseSubstitute(source)
	}
}

func (s *subscriber) runTick() {
	for source := range s.countPartitions() {
		current := &s.subscriptions[source]
		current.relayedCount = 0
		if s.isLeader() {
			s.chooseSubstitute(source)
			if s.tickCount-current.ownTick >= pollTicks || current.substitute != nil && s.tickCount-current.substitute.answerTick >= pollTicks {
				s.sendRequests(source, true)
			}
		} else if (s.tickCount+int(source))%voterPollTicks == 0 {
			// A voter wants only the header, for its watch and to find a mismatch.
			poll := &request{Request: s.receiver.BuildRequest(source), partition: s.Partition, isPoll: true}
			poll.MaxBytes = 0
			s.sendMessage(s.Self, source, kindRequest, poll)
		}
	}
}

// chooseSubstitute acts on complaints only from f+1 members, which is the number that can replace a leader.
func (s *subscriber) chooseSubstitute(source protocol.PartitionID) {
	current := &s.subscriptions[source]
	maps.DeleteFunc(current.complaints, func(_ protocol.PublicKey, tick int) bool { return s.tickCount-tick > complaintLifetimeTicks })
	var complainers map[protocol.PublicKey]int
	if len(current.complaints) > s.Verifier.LatestEpoch().FaultLimit() {
		complainers = current.complaints
	}
	if complainers == nil && s.tickCount-current.ownTick <= ownSilenceTicks {
		current.substitute = nil
		return
	}
	if previous := current.substitute; previous != nil && s.tickCount-previous.answerTick <= substituteSilenceTicks &&
		(complainers == nil || s.tickCount-previous.startTick < ticksPerInterval) {
		return
	}
	if key, found := s.drawMember(complainers); found {
		current.substitute = &substitute{key, s.tickCount, s.tickCount}
		s.substitutionCount++
		s.sendRequests(source, true)
	}
}

func (s *subscriber) sendRequests(source protocol.PartitionID, isPoll bool) {
	current := &s.subscriptions[source]
	current.latest = s.receiver.BuildRequest(source)
	s.sendMessage(s.Self, source, kindRequest, &request{Request: current.latest, partition: s.Partition, isPoll: isPoll, shouldWait: true})
	if current.substitute != nil {
		s.sendMessage(current.substitute.key, s.Partition, kindRequest, &request{Request: current.latest, partition: source, isPoll: isPoll})
	}
}

// renewRequests follows a batch. That may have made room in a window, or consumed what another leader had received.
func (s *subscriber) renewRequests() {
	if !s.isLeader() {
		return
	}
	for source := range s.countPartitions() {
		latest, next := &s.subscriptions[source].latest, s.receiver.BuildRequest(source)
		if next.Start != latest.Start || latest.MaxBytes < stream.MaxRangeBytes && next.MaxBytes > latest.MaxBytes {
			s.sendRequests(source, false)
		}
	}
}

func (s *subscriber) handleDelivery(from protocol.PublicKey, delivery *stream.Delivery) error {
	header := &delivery.Certificate.Header
	if err := s.checkPartition(header.Partition); err != nil {
		return err
	}
	current := &s.subscriptions[header.Partition]
	answerTick := &current.ownTick
	switch {
	case from == s.Self:
		s.Verifier.MarkVerified(&delivery.Certificate)
	case current.substitute != nil && from == current.substitute.key && !s.receiver.IsInDoubt(header):
		answerTick = &current.substitute.answerTick
	default:
		return nil
	}
	isNew, err := s.receiver.AddDelivery(delivery, s.getPosition())
	if err != nil {
		return err
	}
	next := s.receiver.BuildRequest(header.Partition)
	// A provider that lags, or that has a gap, counts as silent.
	hasRange := delivery.Range.Start.Length() <= next.Start
	if hasRange && s.isRecent(header) {
		*answerTick = s.tickCount
	}
	if hasRange && from == s.Self {
		current.ownRangeTick = s.tickCount
	}
	// A duplicate gets no new request, so that duplicates do not multiply.
	if s.isLeader() && (isNew || next.Start != current.latest.Start) {
		s.sendRequests(header.Partition, false)
	}
	return nil
}

func (s *subscriber) handleComplaint(from protocol.PublicKey, received *complaint) error {
	if err := s.checkPartition(received.source); err != nil {
		return err
	}
	if _, isMember := s.Verifier.LatestEpoch().FindMember(from); isMember && s.isLeader() {
		s.subscriptions[received.source].complaints[from] = s.tickCount
	}
	return nil
}

func (s *subscriber) relayRequest(from protocol.PublicKey, received *request) error {
	source := received.partition
	if err := s.checkPartition(source); err != nil {
		return err
	}
	if current := &s.subscriptions[source]; from == s.leader && current.relayedCount < maxRelayedPerTick {
		current.relayedCount++
		s.sendMessage(s.Self, source, kindRequest, &request{
			Request: received.Request, partition: s.Partition, isPoll: received.isPoll, shouldWait: true, isRelayed: true,
		})
	}
	return nil
}

func (s *subscriber) relayDelivery(payload []byte) {
	if !s.leader.IsZero() {
		s.Send(s.leader, s.Partition, append([]byte{byte(kindDelivery)}, payload[1:]...))
	}
}
