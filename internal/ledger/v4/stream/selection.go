package stream

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/multihash"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// maxSelectionBytes bounds the contents of the messages of a Selection. A body needs up to 12 more bytes for each.
const maxSelectionBytes = protocol.MaxBodyBytes / 4

// Selection is the ranges and acks that a leader offers to one batch. It shares no
// mutable memory with its Receiver. It implements engine.Selection.
type Selection struct {
	// Acks and Arrivals are in partition order.
	Acks     []v4.Ack
	Arrivals []Arrival
	// StreamRoom and ServesOldest are the leader's fields of partition.Input.
	StreamRoom   []int
	ServesOldest bool
	sources      []selectedSource
}

// Arrival is a range with its messages.
type Arrival struct {
	v4.Range
	Messages []v4.Message
}

type selectedSource struct {
	sourceEvidence
	// consumed is the frontier before the range.
	consumed accumulator.Frontier
}

// Select returns every ack that has an effect, and up to maxMessages messages, in equal shares of the sources that have enough.
func (r *Receiver) Select(maxMessages int, position Position) *Selection {
	offers, order := make([]Offer, len(r.buffers)), make([]protocol.PartitionID, len(r.buffers))
	for index := range offers {
		// The rotation decides which sources get the remainder.
		order[index] = protocol.PartitionID((uint64(index) + uint64(position.Tip.Height)) % uint64(len(offers)))
		offers[index] = r.GetOffer(protocol.PartitionID(index), position)
	}
	limit := uint64(min(max(maxMessages, 0), v4.MaxBatchMessages))
	slices.SortStableFunc(order, func(a, b protocol.PartitionID) int {
		return cmp.Compare(min(offers[a].MessageCount, limit), min(offers[b].MessageCount, limit))
	})
	freeCount, freeBytes := limit, uint64(maxSelectionBytes)
	for index, source := range order {
		messages, sourceCount := &r.buffers[source].messages, uint64(len(order)-index)
		end := messages.findEnd(messages.start(), messages.start()+min(offers[source].MessageCount, freeCount/sourceCount), freeBytes/sourceCount)
		offers[source].MessageCount = end - messages.start()
		freeCount -= offers[source].MessageCount
		freeBytes -= uint64(len(messages.getContents(messages.start(), end)))
	}
	selection := new(Selection)
	for source, offer := range offers {
		if offer.HasInput() {
			r.addSource(selection, protocol.PartitionID(source), offer)
		}
	}
	return selection
}

func (r *Receiver) addSource(selection *Selection, partition protocol.PartitionID, offer Offer) {
	source, own := &r.buffers[partition], &r.set.peers[partition]
	latest := source.latest
	selected := selectedSource{sourceEvidence{StateProof: latest.StateProof}, own.consumed}
	if offer.AckHeight > 0 {
		acked := &latest.State.Consumed
		selected.ackCover = own.sent.AppendCover(nil, acked.Length, own.sent.Length())
		selection.Acks = append(selection.Acks, v4.Ack{
			Partition: partition, Height: offer.AckHeight, Length: acked.Length, Bytes: acked.Bytes,
			Peaks: latest.Consumed.AppendNewPeaks(nil, own.acked.Length()), Congestion: latest.Congestion,
		})
	}
	if offer.MessageCount > 0 {
		arrival := Arrival{v4.Range{Start: own.consumed.Length(), Count: offer.MessageCount, Partition: partition}, make([]v4.Message, offer.MessageCount)}
		contents := slices.Clone(source.messages.getContents(arrival.Start, arrival.End()))
		for index := range arrival.Messages {
			contents = decodeMessage(&arrival.Messages[index], arrival.Start+uint64(index)+1, contents)
		}
		selected.rangeCover = joinCover(&source.tree, arrival.End(), &latest.State.Sent, latest.Range.Cover)
		selection.Arrivals = append(selection.Arrivals, arrival)
	}
	selection.sources = append(selection.sources, selected)
}

// joinCover needs a tailCover that is known to extend tree to sent.
func joinCover(tree *accumulator.Tree, start uint64, sent *v4.Prefix, tailCover []v4.Hash) []v4.Hash {
	cover, err := tree.AppendJoinedCover(nil, start, sent.Length, tailCover)
	if err != nil {
		panic(fmt.Sprintf("stream: verified cover: %v", err))
	}
	return cover
}

// CutRange keeps at most the first count messages from source, for a batch that has no room for more.
func (s *Selection) CutRange(source protocol.PartitionID, count uint64) {
	index := slices.IndexFunc(s.Arrivals, func(arrival Arrival) bool { return arrival.Partition == source })
	if index < 0 || count >= s.Arrivals[index].Count {
		return
	}
	arrival, selected := &s.Arrivals[index], s.findSource(source)
	if count == 0 {
		s.Arrivals, selected.rangeCover = slices.Delete(s.Arrivals, index, index+1), nil
		s.dropUnusedSource(source)
		return
	}
	var leaves multihash.Queue[v4.Hash]
	for index := range arrival.Messages {
		leaves.AddMessage(arrival.Messages[index].AppendLeafPreimage(leaves.StartMessage()))
	}
	var tree accumulator.Tree
	tree.Reset(&selected.consumed)
	tree.AppendLeaves(leaves.Finish())
	arrival.Count, arrival.Messages = count, arrival.Messages[:count]
	selected.rangeCover = joinCover(&tree, arrival.End(), &selected.State.Sent, selected.rangeCover)
}

// DropAck removes the ack of source, if any, for a batch that has no room for it.
func (s *Selection) DropAck(source protocol.PartitionID) {
	if index := slices.IndexFunc(s.Acks, func(ack v4.Ack) bool { return ack.Partition == source }); index >= 0 {
		s.Acks, s.findSource(source).ackCover = slices.Delete(s.Acks, index, index+1), nil
		s.dropUnusedSource(source)
	}
}

func (s *Selection) findSource(partition protocol.PartitionID) *selectedSource {
	return &s.sources[slices.IndexFunc(s.sources, func(selected selectedSource) bool { return selected.Certificate.Header.Partition == partition })]
}

func (s *Selection) dropUnusedSource(partition protocol.PartitionID) {
	if !slices.ContainsFunc(s.Acks, func(ack v4.Ack) bool { return ack.Partition == partition }) &&
		!slices.ContainsFunc(s.Arrivals, func(arrival Arrival) bool { return arrival.Partition == partition }) {
		s.sources = slices.DeleteFunc(s.sources, func(selected selectedSource) bool { return selected.Certificate.Header.Partition == partition })
	}
}

// CountItems returns the number of messages and acks.
func (s *Selection) CountItems() int {
	count := len(s.Acks)
	for index := range s.Arrivals {
		count += len(s.Arrivals[index].Messages)
	}
	return count
}

// MinimumTimestamp returns the earliest timestamp that the batch may have.
func (s *Selection) MinimumTimestamp() (timestamp protocol.Timestamp) {
	for index := range s.sources {
		timestamp = max(timestamp, s.sources[index].Certificate.Header.Timestamp)
	}
	return timestamp
}

// EncodeEvidence returns the argument of Update.VerifyEvidence for a batch with exactly the acks and ranges of s.
// Only round 0 omits the votes, so progress never depends on how a voter learns that a header is certified.
func (s *Selection) EncodeEvidence(round protocol.Round) []byte {
	const typicalSourceBytes = 1536
	encoded := codec.AppendCount(make([]byte, 0, typicalSourceBytes*len(s.sources)), len(s.sources))
	for index := range s.sources {
		evidence := s.sources[index].sourceEvidence
		if round == 0 {
			evidence.Certificate.Votes = nil
		}
		encoded = evidence.AppendTo(encoded)
	}
	return encoded
}

// FindCertificate returns the certificate, with its votes, of a header that the evidence has, or nil.
func (s *Selection) FindCertificate(headerHash protocol.Hash) *protocol.Certificate {
	for index := range s.sources {
		if certificate := &s.sources[index].Certificate; certificate.Header.ComputeHash() == headerHash {
			return certificate
		}
	}
	return nil
}
