package protocol

import (
	"cmp"
	"math"
	"slices"
)

// StreamAck says that a batch of Partition at Height had consumed Length messages of the stream to it.
type StreamAck struct {
	Partition PartitionID
	Height    BatchHeight
	Length    Sequence
}

// ackCheck finds the acks in the tails whose batch is lost although its height exists, because a partition
// that has continued after a rollback has certified another one there. It applies from Version4 on.
type ackCheck struct {
	// streams is keyed by source and destination.
	streams map[[2]PartitionID]*streamTail
	acks    []usedAck
}

type usedAck struct {
	StreamAck
	batch KnownBatch
}

// streamTail is what the tails show of one stream.
type streamTail struct {
	// firstSent is the lowest sequence that the source has sent in its tail, or 0.
	firstSent Sequence
	// consumptions ascends by height.
	consumptions []consumption
}

// consumption says that the batch at height has extended the consumed length from start to end.
type consumption struct {
	height     BatchHeight
	start, end Sequence
}

func (c *ackCheck) getStream(source, destination PartitionID) *streamTail {
	key := [2]PartitionID{source, destination}
	if c.streams[key] == nil {
		c.streams[key] = &streamTail{}
	}
	return c.streams[key]
}

// addBatch must get the batches of each partition in order.
func (c *ackCheck) addBatch(network *Network, batch KnownBatch, body *Body, arrivals []Message, acks []StreamAck) {
	for index := range body.Blocks {
		for _, sent := range body.Blocks[index].Outgoing {
			stream := c.getStream(batch.Partition, network.PartitionOf(sent.Recipient))
			stream.firstSent = min(cmp.Or(stream.firstSent, sent.Sequence), sent.Sequence)
		}
	}
	for index := range arrivals {
		stream, sequence := c.getStream(network.PartitionOf(arrivals[index].Sender), batch.Partition), arrivals[index].Sequence
		if count := len(stream.consumptions); count == 0 || stream.consumptions[count-1].height < batch.Height {
			stream.consumptions = append(stream.consumptions, consumption{height: batch.Height, start: math.MaxInt64})
		}
		last := &stream.consumptions[len(stream.consumptions)-1]
		last.start, last.end = min(last.start, sequence-1), max(last.end, sequence)
	}
	for _, ack := range acks {
		c.acks = append(c.acks, usedAck{ack, batch})
	}
}

// isContradicted reports whether the tails show another consumed length at the height of ack, which must be in a tail.
func (c *ackCheck) isContradicted(ack usedAck) bool {
	stream := c.getStream(ack.batch.Partition, ack.Partition)
	laterIndex, _ := slices.BinarySearchFunc(stream.consumptions, ack.Height+1, func(each consumption, height BatchHeight) int {
		return cmp.Compare(each.height, height)
	})
	switch {
	case laterIndex > 0:
		return stream.consumptions[laterIndex-1].end != ack.Length
	case len(stream.consumptions) > 0:
		return stream.consumptions[0].start != ack.Length
	default: // A message is not consumed before it is sent.
		return stream.firstSent != 0 && ack.Length >= stream.firstSent
	}
}

// requireAckedBatches makes each ack depend on the batch that it names, which is lost if the ack is contradicted.
func (s *cutSearch) requireAckedBatches() {
	for _, ack := range s.acks.acks {
		height := ack.Height
		if destination := &s.partitions[ack.Partition]; destination.MayHaveContinued && height >= destination.tailStart && s.acks.isContradicted(ack) {
			height = math.MaxInt64
		}
		s.requireHeight(ack.batch, ack.Partition, height)
	}
}
