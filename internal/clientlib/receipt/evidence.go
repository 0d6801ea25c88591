package receipt

import (
	"errors"
	"fmt"
	"iter"
	"maps"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// ErrNoOperation reports evidence without the block that executed the operation.
var ErrNoOperation = errors.New("no block contains the operation")

// ErrNoLeg reports a leg index that the operation does not have.
var ErrNoLeg = errors.New("there is no leg")

// Hop identifies a credit or refund by its position on its channel or in its stream.
type Hop struct {
	Sender, Recipient protocol.ChainID
	Sequence          protocol.Sequence
}

// PendingHop is a Hop whose consuming block the Evidence lacks.
type PendingHop struct {
	Hop
	SentAt protocol.Timestamp
}

// consumption is what a block did with a credit or refund. It does not retain the block.
type consumption struct {
	step     *cairnv1.PaymentStep
	sequence protocol.Sequence
	// next is the message in which the money left the chain again, or nil.
	next *route
}

// messageKey identifies one of the at most three messages of a leg: the credit to a relay, that to the recipient, and the
// refund. It has no sequence, because from protocol version 4 on, the proof of a block lacks those of its outgoing messages.
type messageKey struct {
	sender, recipient protocol.ChainID
	amount            protocol.Amount
	leg               uint16
	kind              protocol.MessageKind
	hasFinalRecipient bool
	finalRecipient    protocol.ChainID
}

func getMessageKey(message *protocol.Message) messageKey {
	return messageKey{
		message.Sender, message.Recipient, message.Amount, message.Leg, message.Kind, message.HasFinalRecipient, message.FinalRecipient,
	}
}

// route is what Evidence keeps of an outgoing message. Its Sequence is 0 if the proof lacks it.
type route struct {
	Hop
	key messageKey
}

// Evidence collects the blocks that concern one operation. It checks no certificates.
type Evidence struct {
	sender protocol.ChainID
	id     protocol.OperationID
	// onlyLeg is the argument of LimitToLeg.
	onlyLeg *uint32

	origin   *protocol.BlockProof
	executed *protocol.ExecutedOperation
	digest   protocol.Hash
	// credits holds the messages that the operation itself sent, by leg.
	credits      map[uint16]*protocol.Message
	consumptions map[messageKey]consumption
}

// NewEvidence returns empty evidence for operation id of chain sender.
func NewEvidence(sender protocol.ChainID, id protocol.OperationID) *Evidence {
	return &Evidence{sender: sender, id: id, consumptions: map[messageKey]consumption{}}
}

// LimitToLeg makes AddBlock ignore the messages of all other legs, unless index is nil. DerivePayment then needs the same index.
func (e *Evidence) LimitToLeg(index *uint32) { e.onlyLeg = index }

// Clone returns evidence to which blocks can be added without changing e.
func (e *Evidence) Clone() *Evidence {
	clone := *e
	clone.consumptions = maps.Clone(e.consumptions)
	return &clone
}

// AddBlock records what the block shows. Blocks may be added in any order.
func (e *Evidence) AddBlock(proof *protocol.BlockProof) {
	// A leg's money is in one message at a time, and a message is consumed in a later
	// block than it is sent in. So a block sends at most one message for each leg.
	outgoing := map[uint16]*protocol.Message{}
	for message := range e.iteratePayments(proof.Block.Outgoing) {
		outgoing[message.Leg] = message
	}
	for index := range proof.Block.Operations {
		if executed := &proof.Block.Operations[index]; proof.Block.Chain == e.sender && executed.Operation.ID == e.id {
			e.origin, e.executed, e.credits = proof, executed, outgoing
			e.digest = executed.Operation.ComputeDigest(proof.Certificate.Header.Network)
		}
	}
	for message := range e.iteratePayments(proof.Block.Consumed) {
		kind, next := cairnv1.EntryKind_ENTRY_KIND_FORWARDED, outgoing[message.Leg]
		switch {
		case message.Kind == protocol.MessageRefund:
			kind = cairnv1.EntryKind_ENTRY_KIND_REFUND_RECEIVED
		case next == nil:
			kind = cairnv1.EntryKind_ENTRY_KIND_RECEIVED
		case next.Kind == protocol.MessageRefund:
			kind = cairnv1.EntryKind_ENTRY_KIND_REFUND_SENT
		}
		header := &proof.Certificate.Header
		step := &cairnv1.PaymentStep{
			Chain: uint64(proof.Block.Chain), Kind: kind,
			BlockHeight: uint64(proof.Block.Height), BatchHeight: uint64(header.Height), TimestampMs: int64(header.Timestamp),
		}
		e.consumptions[getMessageKey(message)] = consumption{step: step, sequence: message.Sequence, next: getOptionalRoute(next)}
	}
}

// iteratePayments yields the operation's credits and refunds among messages.
func (e *Evidence) iteratePayments(messages []protocol.Message) iter.Seq[*protocol.Message] {
	return func(yield func(*protocol.Message) bool) {
		for index := range messages {
			message := &messages[index]
			if e.onlyLeg != nil && uint32(message.Leg) != *e.onlyLeg {
				continue
			}
			if message.IsPayment() && message.Payer == e.sender && message.OperationID == e.id && !yield(message) {
				return
			}
		}
	}
}

// GetHop returns the position of message.
func GetHop(message *protocol.Message) Hop {
	return Hop{message.Sender, message.Recipient, message.Sequence}
}

func getOptionalRoute(message *protocol.Message) *route {
	if message == nil {
		return nil
	}
	return &route{GetHop(message), getMessageKey(message)}
}

// DerivePayment returns what the blocks prove, and the messages whose fate they do not show.
// onlyLeg, unless it is nil, limits both results to the leg with that index.
func (e *Evidence) DerivePayment(onlyLeg *uint32) (*cairnv1.Payment, []PendingHop, error) {
	if e.origin == nil {
		return nil, nil, fmt.Errorf("%w %v of chain %d", ErrNoOperation, e.id, e.sender)
	}
	header, legs := &e.origin.Certificate.Header, e.executed.GetLegs()
	if onlyLeg != nil {
		if uint64(*onlyLeg) >= uint64(len(legs)) {
			return nil, nil, fmt.Errorf("%w %d: operation %v has %d legs, numbered from 0", ErrNoLeg, *onlyLeg, e.id, len(legs))
		}
		legs = legs[*onlyLeg:][:1]
	}
	payment := describePayment(e.executed, legs)
	payment.BlockHeight, payment.BatchHeight, payment.TimestampMs = uint64(e.origin.Block.Height), uint64(header.Height), int64(header.Timestamp)
	payment.Digest, payment.HasOtherLegs = e.digest.String(), len(legs) < len(e.executed.GetLegs())
	if onlyLeg != nil {
		payment.Legs[0].Index = *onlyLeg
	}
	var pending []PendingHop
	statusCounts := map[cairnv1.Status]int{}
	for _, leg := range payment.Legs {
		pending = append(pending, e.followLeg(leg, getOptionalRoute(e.credits[uint16(leg.Index)]))...)
		statusCounts[leg.Status]++
	}
	refundCount := statusCounts[cairnv1.Status_STATUS_REFUNDED]
	if legCount := len(payment.Legs); legCount > 0 && refundCount+statusCounts[cairnv1.Status_STATUS_CREDITED] == legCount {
		payment.Status = apiconv.GetSettledStatus(legCount, refundCount)
	}
	return payment, pending, nil
}

// followLeg adds the steps from hop onward to leg, and returns the pending hop, if any.
func (e *Evidence) followLeg(leg *cairnv1.PaymentLeg, hop *route) []PendingHop {
	for sentAt := e.origin.Certificate.Header.Timestamp; hop != nil; {
		consumed, ok := e.consumptions[hop.key]
		if !ok || hop.Sequence != 0 && hop.Sequence != consumed.sequence || len(leg.Steps) == maxSteps {
			return []PendingHop{{hop.Hop, sentAt}}
		}
		sentAt, hop = protocol.Timestamp(consumed.step.TimestampMs), consumed.next
		addStep(leg, consumed.step)
	}
	return nil
}
