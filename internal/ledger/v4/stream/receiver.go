package stream

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/recovery"
)

// WindowBytes bounds the unconsumed messages that a Receiver holds of one source, apart from one more delivery.
const WindowBytes = 2 * MaxRangeBytes

// Position describes the batch for which a Receiver collects inputs.
type Position struct {
	// Tip is the header at which the Set is, and Peers is its v4.PartitionState.Peers.
	Tip   *protocol.Header
	Peers []v4.Peer
	// Next has the Epoch, SwitchesEpoch and EpochStart of the next header, and the latest Timestamp that it may have.
	Next *protocol.Header
}

// Receiver holds the proven messages and acks that wait for a batch. It follows the commits of its Set by itself.
type Receiver struct {
	set      *Set
	verifier *protocol.Verifier
	// buffers is indexed by source partition.
	buffers []buffer
	opened  openedRange
}

// buffer holds what one source has delivered.
type buffer struct {
	// messages and tree start at the consumed length.
	messages queue
	tree     accumulator.Tree
	// latest is nil or a delivery without its Range.Contents, and is never modified. While there
	// is a message, its Range.Cover extends tree to its State.Sent.
	latest *Delivery
}

// NewReceiver returns an empty Receiver for the partition of set.
func NewReceiver(set *Set, verifier *protocol.Verifier) *Receiver {
	return &Receiver{set: set, verifier: verifier, buffers: make([]buffer, len(set.peers))}
}

// getBuffer returns the buffer of source, without the messages that are consumed by now.
func (r *Receiver) getBuffer(source protocol.PartitionID) *buffer {
	target, consumed := &r.buffers[source], &r.set.peers[source].consumed
	switch length := consumed.Length(); {
	case length == target.tree.Start():
	case length > target.tree.Length():
		target.reset(consumed)
	case target.tree.GetFrontier(length) != *consumed:
		r.discardBuffer(source)
	default:
		target.tree.DropBefore(length)
		target.messages.dropBefore(length)
	}
	return target
}

func (r *Receiver) discardBuffer(source protocol.PartitionID) {
	r.buffers[source].reset(&r.set.peers[source].consumed)
	r.buffers[source].latest = nil
}

// SetHeaderFilter implements that method of engine.TipProvider, for r and for the evidence of every Update of its Set.
func (r *Receiver) SetHeaderFilter(source protocol.PartitionID, filter recovery.HeaderFilter) {
	target, latest := &r.set.peers[source], r.buffers[source].latest
	isNewStart := filter.ColdStart != target.filter.ColdStart
	target.filter = filter
	if latest != nil && (isNewStart || filter.IsRejected(&latest.Certificate.Header)) {
		r.discardBuffer(source)
	}
}

// IsInDoubt reports whether header needs a retention notice. Its partition must be valid.
func (r *Receiver) IsInDoubt(header *protocol.Header) bool {
	return r.set.peers[header.Partition].filter.IsInDoubt(header)
}

func (b *buffer) reset(consumed *accumulator.Frontier) {
	b.tree.Reset(consumed)
	b.messages.reset(consumed.Length())
}

func (b *buffer) countMessages() uint64 { return b.messages.end() - b.messages.start() }

func (b *buffer) countFreeBytes() uint64 {
	return WindowBytes - min(uint64(len(b.messages.getContents(b.messages.start(), b.messages.end()))), WindowBytes)
}

// CountMessages returns the number of unconsumed messages that r has of source.
func (r *Receiver) CountMessages(source protocol.PartitionID) uint64 {
	return r.getBuffer(source).countMessages()
}

// BuildRequest returns the request for what r lacks of source.
func (r *Receiver) BuildRequest(source protocol.PartitionID) Request {
	target := r.getBuffer(source)
	request := Request{Start: target.tree.Length(), MaxBytes: target.countFreeBytes()}
	if target.latest != nil {
		request.ConsumedLength = target.latest.State.Consumed.Length
		request.CongestionHash = target.latest.Certificate.Header.CongestionHash
	}
	return request
}

// AddDelivery verifies delivery and keeps a copy of what is new. It reports whether that is a message or a later header.
// The error is a *MismatchError, or wraps ErrInvalidProof. A delivery that does not reach the end of the received
// messages, or starts beyond it, is valid. It gives only its ack, and only while no message waits.
func (r *Receiver) AddDelivery(delivery *Delivery, position Position) (isNew bool, err error) {
	if err := r.verifyDelivery(delivery, position); err != nil {
		return false, err
	}
	header, opened := &delivery.Certificate.Header, &r.opened
	if r.set.peers[header.Partition].gap != nil {
		r.set.shortenGap(header.Partition, &delivery.Consumed)
	}
	target := r.getBuffer(header.Partition)
	if err := r.findMismatch(delivery, position.Tip); err != nil {
		return false, err
	}
	if target.latest != nil && target.latest.checkAuthority(r.verifier, position.Next) != nil {
		r.discardBuffer(header.Partition)
	}
	if header.Timestamp > position.Next.Timestamp && r.computeOffer(header.Partition, position).HasInput() {
		// If each header replaced an earlier one before its time had come, no batch could use any.
		return false, nil
	}
	receivedLength := target.tree.Length()
	isContiguous := opened.tree.Contains(receivedLength)
	isLater := target.latest == nil || header.Height > target.latest.Certificate.Header.Height
	switch {
	case isContiguous && opened.tree.GetFrontier(receivedLength) != target.tree.GetFrontier(receivedLength):
		// The source has certified two streams. The next request, from the consumed length, shows whether that matters.
		r.discardBuffer(header.Partition)
		return false, nil
	case isContiguous && opened.tree.Length() > receivedLength:
		if target.countFreeBytes() == 0 {
			return false, nil
		}
		target.tree.AppendTree(&opened.tree)
		for index := receivedLength; index < opened.messages.end(); index++ {
			target.messages.appendContent(opened.messages.getContents(index, index+1), entry{})
		}
	case !isLater || !isContiguous && target.countMessages() > 0:
		return false, nil
	}
	target.latest = new(*delivery)
	target.latest.Range.Contents = nil
	return true, nil
}

// verifyDelivery opens the range of delivery into r.opened.
func (r *Receiver) verifyDelivery(delivery *Delivery, position Position) error {
	if err := delivery.verifyPath(r.set); err != nil {
		return err
	}
	if err := delivery.checkAuthority(r.verifier, position.Next); err != nil {
		return err
	}
	// The votes must be valid even if the header is known to be certified, because evidence passes them on.
	if err := r.verifier.VerifyCertificate(&delivery.Certificate); err != nil {
		return delivery.newError("%w", err)
	}
	state := &delivery.State
	if delivery.Consumed.ComputeRoot() != state.Consumed.Root ||
		delivery.Congestion.ComputeHash() != delivery.Certificate.Header.CongestionHash {
		return delivery.newError("the consumed frontier or the congested chains differ from the header")
	}
	if err := r.opened.open(&delivery.Range, state.Sent.Length, state.Sent.Root); err != nil {
		return delivery.newError("%w", err)
	}
	return nil
}

func (r *Receiver) findMismatch(delivery *Delivery, tip *protocol.Header) error {
	if mismatch := r.set.findMismatch(&delivery.StateProof, tip); mismatch != nil {
		return mismatch
	}
	header := &delivery.Certificate.Header
	if consumed := &r.set.peers[header.Partition].consumed; r.opened.tree.Contains(consumed.Length()) {
		if sent := r.opened.tree.GetFrontier(consumed.Length()); sent != *consumed {
			return r.set.newIncomingMismatch(header, tip, v4.Prefix{Length: sent.Length(), Root: sent.ComputeRoot()})
		}
	}
	return nil
}

// Offer is what a leader with the same deliveries as a Receiver could take from one source.
type Offer struct {
	// SentLength is the certified length of the stream, and MessageCount the number of its unconsumed messages that have arrived.
	SentLength, MessageCount uint64
	// AckHeight is the height of an ack that would acknowledge a message or change the congested chains, or 0.
	AckHeight protocol.BatchHeight
}

// HasInput reports whether o has a message or an ack.
func (o Offer) HasInput() bool { return o.MessageCount > 0 || o.AckHeight > 0 }

// GetOffer returns the zero Offer if r has no header of source that the next batch can use.
func (r *Receiver) GetOffer(source protocol.PartitionID, position Position) Offer {
	if latest := r.getBuffer(source).latest; latest != nil && latest.checkSource(r.verifier, position.Next) != nil {
		return Offer{}
	}
	return r.computeOffer(source, position)
}

// computeOffer is GetOffer for a batch that can use any header.
func (r *Receiver) computeOffer(source protocol.PartitionID, position Position) Offer {
	target := r.getBuffer(source)
	if target.latest == nil {
		return Offer{}
	}
	latest, known := target.latest, &position.Peers[source]
	offer := Offer{SentLength: latest.State.Sent.Length, MessageCount: target.countMessages()}
	height, length := latest.Certificate.Header.Height, latest.State.Consumed.Length
	if tree := &r.set.peers[source].sent; height > known.Height && tree.Contains(length) &&
		(length > r.set.states[source].Acked.Length || !latest.Congestion.Equal(&known.Congestion)) &&
		// A header that was ahead of this node when it arrived has not been compared with the stream yet.
		tree.GetFrontier(length) == latest.Consumed {
		offer.AckHeight = height
	}
	return offer
}
