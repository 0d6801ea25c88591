package protocol

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// ErrBatchPruned tells FindCut that no source holds a batch. It then reads no earlier one.
var ErrBatchPruned = errors.New("no source holds the batch")

// CutSource is what remains of one partition after a disaster.
type CutSource struct {
	// The cut is not below MinHeight. The caller must check that the batches up to there use no lost one.
	MinHeight, LastHeight BatchHeight
	// IsRunning reports that the partition can discard no batch. It has lost none either, unless MayBeRolledBack.
	IsRunning, MayBeRolledBack bool
	// MayHaveContinued reports that the partition can have certified batches since a rollback, for up to one operation TTL.
	MayHaveContinued bool
	// ReadBatch returns a verified batch.
	ReadBatch func(BatchHeight) (*CertifiedBatch, error)
}

// MayHaveLostBatches reports whether other partitions can have used a batch that s lacks.
func (s *CutSource) MayHaveLostBatches() bool { return !s.IsRunning || s.MayBeRolledBack }

// Cut is one end for each partition, such that acknowledged <= received <= sent on every channel.
type Cut struct {
	// Headers holds the last retained header of each partition.
	Headers []Header
	// CompleteBefore is the lowest timestamp that a lost or discarded batch can have.
	CompleteBefore Timestamp
}

// channelEvent is the sending or the receipt of one message.
type channelEvent struct {
	message   Ack
	isReceipt bool
	// content is set from Version4 on, in which a partition can have sent another message with the same sequence after a rollback.
	content Hash
}

// newSendingEvent returns the event that message needs. It is in body, or has arrived with body.
func newSendingEvent(body *Body, message *Message) channelEvent {
	event := channelEvent{message: Ack{message.Sender, message.Recipient, message.Sequence}}
	if body.Original != nil {
		event.content = merkle.ComputeHash(message.AppendTo(nil))
	}
	return event
}

// cutDependency is a batch that needs an event of another partition.
type cutDependency struct {
	batch KnownBatch
	// earliestTimestamp is a lower bound for the timestamp of the event.
	earliestTimestamp Timestamp
}

// cutPartition is the state of one partition in FindCut. Its tail is the batches that the cut may discard.
type cutPartition struct {
	CutSource
	// lastTimestamp is not above that of any batch that the partition has lost.
	lastTimestamp Timestamp
	tailStart     BatchHeight
	// requiredHeights holds, for each batch of the tail, the height that it needs of each partition.
	requiredHeights [][]BatchHeight
}

type cutSearch struct {
	network    *Network
	partitions []cutPartition
	// unusedEvents holds the heights of the events that no batch has needed yet, and unresolved the reverse.
	unusedEvents map[channelEvent]BatchHeight
	unresolved   map[channelEvent]cutDependency
	acks         ackCheck
}

// FindCut returns the latest cut of sources, which are in partition order. It discards a batch only if that, or an earlier one,
// uses a message, an ack or a committee change from a batch that is lost or discarded. So a cut is its own latest cut.
func FindCut(network *Network, sources []CutSource) (*Cut, error) {
	s := &cutSearch{network: network, unusedEvents: map[channelEvent]BatchHeight{}, unresolved: map[channelEvent]cutDependency{}}
	s.acks.streams = map[[2]PartitionID]*streamTail{}
	for _, source := range sources {
		s.partitions = append(s.partitions, cutPartition{CutSource: source})
	}
	for _, step := range []func() error{s.locateTails, s.readTails, s.searchBeforeTails} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	s.requireAckedBatches()
	for event, dependency := range s.unresolved {
		s.requireHeight(dependency.batch, s.locateEvent(event), math.MaxInt64)
	}
	return s.describeCut(s.selectHeights())
}

func (s *cutSearch) readBatch(partition int, height BatchHeight) (*CertifiedBatch, error) {
	batch, err := s.partitions[partition].ReadBatch(height)
	if err != nil {
		return nil, &CutReadError{PartitionID(partition), height, err}
	}
	return batch, nil
}

// CutReadError reports a batch that FindCut needs and cannot read.
type CutReadError struct {
	Partition PartitionID
	Height    BatchHeight
	Err       error
}

func (e *CutReadError) Error() string {
	return fmt.Sprintf("partition %d: batch %d: %v", e.Partition, e.Height, e.Err)
}

func (e *CutReadError) Unwrap() error { return e.Err }

// tailBound separates the tails from the batches that are certainly in the cut.
type tailBound struct {
	// timestamp is not above that of any batch that is lost or in a tail.
	timestamp Timestamp
	// epoch is the latest one that every partition that can lose batches has reached before its tail.
	epoch Epoch
}

// locateTails relies on the rule that no batch uses a message or an ack with a later timestamp. A committee change and an epoch switch
// can cite a later batch if clocks differ, so a change that is in progress at the earliest end is in the tails as a whole.
func (s *cutSearch) locateTails() error {
	bound := tailBound{timestamp: math.MaxInt64, epoch: ^Epoch(0)}
	for id := range s.partitions {
		p := &s.partitions[id]
		last, err := s.readBatch(id, p.LastHeight)
		if err != nil {
			return err
		}
		p.lastTimestamp, p.tailStart = last.Certificate.Header.Timestamp, p.LastHeight+1
		if p.MayHaveContinued {
			p.lastTimestamp = p.lastTimestamp.Add(-s.network.OperationTTL)
		}
		if p.MayHaveLostBatches() {
			bound.timestamp = min(bound.timestamp, p.lastTimestamp)
		}
	}
	for previous := (tailBound{}); bound != previous; {
		previous = bound
		for id := range s.partitions {
			if err := s.extendTail(id, &bound); err != nil {
				return err
			}
		}
	}
	return nil
}

// extendTail adds the batches beyond bound to the tail of partition, and lowers bound to what they require of the other tails.
func (s *cutSearch) extendTail(partition int, bound *tailBound) error {
	p, epochBeforeTail := &s.partitions[partition], Epoch(0)
	for ; p.tailStart > 1; p.tailStart-- {
		batch, err := s.readBatch(partition, p.tailStart-1)
		if err != nil {
			return err
		}
		header := &batch.Certificate.Header
		if header.Height <= p.MinHeight || header.Timestamp < bound.timestamp && header.NextEpoch() <= bound.epoch && !hasCommitteeChange(batch.Body) {
			epochBeforeTail = header.NextEpoch()
			break
		}
		bound.timestamp = min(bound.timestamp, header.Timestamp)
		if change := batch.Body.EpochChange; change != nil && change.Certificate.Header.Partition == header.Partition {
			bound.timestamp = min(bound.timestamp, change.Certificate.Header.Timestamp)
		}
	}
	if p.MayHaveLostBatches() {
		bound.epoch = min(bound.epoch, epochBeforeTail)
	}
	return nil
}

func hasCommitteeChange(body *Body) bool {
	return slices.ContainsFunc(body.Blocks, func(block Block) bool { return block.FindCommitteeChange() != nil })
}

// readTails merges the tails by timestamp, so that few events are unused or unresolved at any time.
func (s *cutSearch) readTails() error {
	timestamps := make([]Timestamp, len(s.partitions))
	for {
		selected, height := -1, BatchHeight(0)
		for id := range s.partitions {
			p := &s.partitions[id]
			if next := p.tailStart + BatchHeight(len(p.requiredHeights)); next <= p.LastHeight && (selected < 0 || timestamps[id] < timestamps[selected]) {
				selected, height = id, next
			}
		}
		if selected < 0 {
			return nil
		}
		batch, err := s.readBatch(selected, height)
		if err != nil {
			return err
		}
		timestamps[selected] = batch.Certificate.Header.Timestamp
		s.addTailBatch(NewKnownBatch(&batch.Certificate.Header), batch.Body)
	}
}

func (s *cutSearch) addTailBatch(batch KnownBatch, body *Body) {
	p := &s.partitions[batch.Partition]
	p.requiredHeights = append(p.requiredHeights, make([]BatchHeight, len(s.partitions)))
	s.visitEvents(body, func(event channelEvent) {
		if !s.resolveEvent(event, batch.Height) {
			s.unusedEvents[event] = batch.Height
		}
	})
	for _, ack := range body.IncomingAcks {
		s.requireEvent(channelEvent{message: ack, isReceipt: true}, cutDependency{batch: batch})
	}
	requireMessages := func(messages []Message) {
		for index := range messages {
			// A message is not older than the execution of its operation.
			earliest := messages[index].OperationID.Timestamp().Add(-s.network.OperationTTL)
			s.requireEvent(newSendingEvent(body, &messages[index]), cutDependency{batch, earliest})
		}
	}
	if body.Original != nil {
		arrivals, acks := body.Original.ListSources(&s.network.Parameters)
		requireMessages(arrivals)
		s.acks.addBatch(s.network, batch, body, arrivals, acks)
	}
	for index := range body.Blocks {
		block := &body.Blocks[index]
		if body.Original == nil {
			requireMessages(block.Consumed)
		}
		if change := block.FindCommitteeChange(); change != nil {
			for _, readiness := range change.Readiness {
				s.requireHeight(batch, readiness.Header.Partition, readiness.Header.Height)
			}
		}
	}
	if change := body.EpochChange; change != nil {
		s.requireHeight(batch, change.Certificate.Header.Partition, change.Certificate.Header.Height)
	}
}

// isChannelAffected reports whether the channel of message connects two partitions, of which at least one can lose batches.
func (s *cutSearch) isChannelAffected(message Ack) bool {
	sender, recipient := s.network.PartitionOf(message.Sender), s.network.PartitionOf(message.Recipient)
	return sender != recipient && (s.partitions[sender].MayHaveLostBatches() || s.partitions[recipient].MayHaveLostBatches())
}

func (s *cutSearch) locateEvent(event channelEvent) PartitionID {
	if event.isReceipt {
		return s.network.PartitionOf(event.message.Recipient)
	}
	return s.network.PartitionOf(event.message.Sender)
}

func (s *cutSearch) visitEvents(body *Body, visit func(channelEvent)) {
	visitMessages := func(messages []Message, isReceipt bool) {
		for index := range messages {
			if message := &messages[index]; s.isChannelAffected(Ack{Sender: message.Sender, Recipient: message.Recipient}) {
				event := newSendingEvent(body, message)
				event.isReceipt = isReceipt
				visit(event)
			}
		}
	}
	for index := range body.Blocks {
		visitMessages(body.Blocks[index].Outgoing, false)
		if body.Original == nil { // From Version4 on, an ack names its batch.
			visitMessages(body.Blocks[index].Consumed, true)
		}
	}
}

func (s *cutSearch) requireHeight(batch KnownBatch, source PartitionID, height BatchHeight) {
	p := &s.partitions[batch.Partition]
	required := p.requiredHeights[batch.Height-p.tailStart]
	if s.partitions[source].MayHaveLostBatches() {
		required[source] = max(required[source], height)
	}
}

func (s *cutSearch) requireEvent(event channelEvent, dependency cutDependency) {
	if height, found := s.unusedEvents[event]; found {
		delete(s.unusedEvents, event)
		s.requireHeight(dependency.batch, s.locateEvent(event), height)
	} else if _, isRequired := s.unresolved[event]; !isRequired && s.isChannelAffected(event.message) {
		s.unresolved[event] = dependency
	}
}

// resolveEvent reports whether a batch needs event, which is in the batch at height.
func (s *cutSearch) resolveEvent(event channelEvent, height BatchHeight) bool {
	dependency, found := s.unresolved[event]
	if found {
		delete(s.unresolved, event)
		s.requireHeight(dependency.batch, s.locateEvent(event), height)
	}
	return found
}

// searchBeforeTails leaves only the lost events in s.unresolved.
func (s *cutSearch) searchBeforeTails() error {
	ackCounts := make([]int, len(s.partitions))
	for event, dependency := range s.unresolved {
		if source := &s.partitions[s.locateEvent(event)]; !source.MayHaveLostBatches() || dependency.batch.Timestamp < source.lastTimestamp {
			delete(s.unresolved, event) // No lost batch is old enough to hold it.
		} else if _, isSentInTail := s.unusedEvents[channelEvent{message: event.message}]; event.isReceipt && isSentInTail {
			// The receipt is not older than the sending, so it is not before the tails.
			s.unresolved[event] = cutDependency{dependency.batch, math.MaxInt64}
		} else if event.isReceipt {
			ackCounts[dependency.batch.Partition]++
		}
	}
	// An ack names no operation, so the sending of its message bounds the search for the receipt.
	for id := range s.partitions {
		err := s.visitEarlierEvents(id, func(Timestamp) bool { return ackCounts[id] > 0 }, func(event channelEvent, header *Header) {
			receipt := channelEvent{message: event.message, isReceipt: true}
			if dependency, found := s.unresolved[receipt]; found && !event.isReceipt {
				s.unresolved[receipt] = cutDependency{dependency.batch, header.Timestamp}
				ackCounts[id]--
			}
		})
		if err != nil {
			return err
		}
	}
	for id := range s.partitions {
		earliest, count := Timestamp(math.MaxInt64), 0
		for event, dependency := range s.unresolved {
			if int(s.locateEvent(event)) == id {
				earliest, count = min(earliest, dependency.earliestTimestamp), count+1
			}
		}
		err := s.visitEarlierEvents(id, func(reached Timestamp) bool { return count > 0 && reached >= earliest }, func(event channelEvent, header *Header) {
			if s.resolveEvent(event, header.Height) {
				count--
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitEarlierEvents reads backward from the tail of partition while shouldContinue accepts the timestamp of the batch read last.
func (s *cutSearch) visitEarlierEvents(partition int, shouldContinue func(Timestamp) bool, visit func(channelEvent, *Header)) error {
	reached := Timestamp(math.MaxInt64)
	for height := s.partitions[partition].tailStart - 1; height > 0 && shouldContinue(reached); height-- {
		batch, err := s.readBatch(partition, height)
		if errors.Is(err, ErrBatchPruned) {
			break // An event that nothing proves counts as lost.
		} else if err != nil {
			return err
		}
		reached = batch.Certificate.Header.Timestamp
		s.visitEvents(batch.Body, func(event channelEvent) { visit(event, &batch.Certificate.Header) })
	}
	return nil
}

// selectHeights discards batches until every remaining one has what it needs.
func (s *cutSearch) selectHeights() []BatchHeight {
	heights := make([]BatchHeight, len(s.partitions))
	for id := range s.partitions {
		p := &s.partitions[id]
		heights[id] = p.LastHeight
		for index := 1; index < len(p.requiredHeights); index++ {
			for source, inherited := range p.requiredHeights[index-1] {
				p.requiredHeights[index][source] = max(p.requiredHeights[index][source], inherited)
			}
		}
	}
	isSatisfied := func(required, height BatchHeight) bool { return required <= height }
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for id := range s.partitions {
			for p := &s.partitions[id]; heights[id] >= p.tailStart && !slices.EqualFunc(p.requiredHeights[heights[id]-p.tailStart], heights, isSatisfied); {
				heights[id], hasChanged = heights[id]-1, true
			}
		}
	}
	return heights
}

// FindGeneration returns the ResumeStatement.Previous of a statement that names c.
func (c *Cut) FindGeneration() (generation Generation) {
	for index := range c.Headers {
		generation = max(generation, c.Headers[index].Generation)
	}
	return generation
}

// RunningPartitionError reports a cut that would shorten a running partition.
type RunningPartitionError struct {
	Partition PartitionID
	// Heights holds the last batch of each partition in that cut.
	Heights []BatchHeight
}

func (e *RunningPartitionError) Error() string {
	return fmt.Sprintf("partition %d is running, but its batch %d uses a batch that another partition has lost", e.Partition, e.Heights[e.Partition]+1)
}

func (s *cutSearch) describeCut(heights []BatchHeight) (*Cut, error) {
	cut := &Cut{CompleteBefore: math.MaxInt64}
	for id, height := range heights {
		p := &s.partitions[id]
		if p.IsRunning && height < p.LastHeight {
			return nil, &RunningPartitionError{PartitionID(id), heights}
		} else if height == 0 {
			return nil, fmt.Errorf("the first batch of partition %d uses a batch that another partition has lost", id)
		}
		last, lastErr := s.readBatch(id, height)
		// A lost batch can have the timestamp of its parent.
		next, nextErr := s.readBatch(id, min(height+1, p.LastHeight))
		if err := errors.Join(lastErr, nextErr); err != nil {
			return nil, err
		}
		cut.Headers = append(cut.Headers, last.Certificate.Header)
		if p.MayHaveLostBatches() {
			cut.CompleteBefore = min(cut.CompleteBefore, next.Certificate.Header.Timestamp)
		}
	}
	return cut, nil
}
