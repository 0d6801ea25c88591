package v4

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// This file holds the two kinds of input of a block. The messages that an input sends
// follow from its fields alone, so a node derives them without the chain's state.

// Action is what a chain did with a message that it consumed.
type Action uint8

// The actions.
const (
	// ActionAccept deposits a credit or a refund, takes an event, or applies a change of subscription.
	ActionAccept Action = iota + 1
	// ActionForward passes a credit on to its final recipient, and sends each subscriber an event.
	ActionForward
	// ActionRefund returns a credit to its payer.
	ActionRefund
	// ActionIgnore leaves an event or a change of subscription without effect.
	ActionIgnore
)

func (a Action) String() string {
	if a < ActionAccept || a > ActionIgnore {
		return fmt.Sprintf("unknown(%d)", uint8(a))
	}
	return [...]string{"accept", "forward", "refund", "ignore"}[a-ActionAccept]
}

// The bits beside an encoded action or result. A field without its bit is zero and omitted.
const (
	FlagSubscribers  = 0x80
	FlagPayout       = 0x40
	FlagRecoveryTime = 0x20
)

// Consumed is a message in its recipient's block.
type Consumed struct {
	Message
	// Subscribers lists, in ascending order, the recipients of the events of ActionForward.
	Subscribers []protocol.ChainID
	Action      Action
}

// isActionValid excludes every action that could create or destroy money.
func (c *Consumed) isActionValid() bool {
	switch c.Action {
	case ActionAccept:
		return c.Kind != protocol.MessageCredit || !c.HasFinalRecipient
	case ActionForward:
		return c.Kind == protocol.MessageCredit && c.HasFinalRecipient
	case ActionRefund:
		return c.Kind == protocol.MessageCredit
	case ActionIgnore:
		return !c.IsPayment()
	}
	return false
}

// AppendOutgoing appends the messages that c sends from its recipient's block at height. A forwarded or
// refunded credit is first. They have no Sequence yet.
func (c *Consumed) AppendOutgoing(messages []Message, height protocol.BlockHeight) []Message {
	if c.Action != ActionForward && c.Action != ActionRefund {
		return messages
	}
	event := c.Message
	event.Sender, event.BlockHeight = c.Recipient, height
	event.Sequence = 0
	reply := event
	reply.HasFinalRecipient, reply.FinalRecipient = false, 0
	if c.Action == ActionRefund {
		reply.Kind, reply.Recipient = protocol.MessageRefund, c.Payer
		return append(messages, reply)
	}
	reply.Recipient = c.FinalRecipient
	return appendEvents(append(messages, reply), &event, c.Subscribers)
}

func appendEvents(messages []Message, event *Message, subscribers []protocol.ChainID) []Message {
	event.Kind = protocol.MessageEvent
	for _, event.Recipient = range subscribers {
		messages = append(messages, *event)
	}
	return messages
}

func (c *Consumed) appendInBlock(buffer []byte) []byte {
	buffer = c.appendFields(codec.AppendUvarint(buffer, c.Sequence))
	if len(c.Subscribers) == 0 {
		return append(buffer, byte(c.Action))
	}
	return codec.AppendUvarints(append(buffer, byte(c.Action)|FlagSubscribers), c.Subscribers)
}

func (c *Consumed) decodeInBlock(reader *codec.Reader, chain protocol.ChainID, memory *blockMemory) {
	c.Recipient = chain
	c.decodeSequence(reader)
	c.decodeFields(reader)
	action := reader.ReadUint8()
	c.Action = Action(action &^ FlagSubscribers)
	if action&FlagSubscribers != 0 {
		c.Subscribers = memory.readSubscribers(reader)
	}
	if !c.isActionValid() || len(c.Subscribers) > 0 && c.Action != ActionForward {
		reader.Failf("chain %d has action %s and %d subscribers for a %s", chain, c.Action, len(c.Subscribers), c.Kind)
	}
}

// Executed is an operation in its chain's block.
type Executed struct {
	Operation protocol.Operation
	// Subscribers lists, in ascending order, the recipients of a published event.
	Subscribers []protocol.ChainID
	// Payout holds the legs that a capture or a closure pays, which its signed fields do not determine.
	Payout []protocol.Leg
	// RecoveryTime is when an applied recovery takes effect. A replay needs it, because it may lack the epoch's record.
	RecoveryTime protocol.Timestamp
	// FirstID, if Result.NamesFirstOperation, is the ID of the operation that has used the idempotency key.
	FirstID protocol.OperationID
	Result  protocol.Result
}

// GetLegs returns the legs that the operation has paid, or that a declined transfer has not.
func (e *Executed) GetLegs() []protocol.Leg {
	if e.Operation.Kind == protocol.OperationTransfer {
		return e.Operation.Legs
	}
	return e.Payout
}

// AppendOutgoing appends the messages that e sends from its chain's block at height. They have no Sequence yet.
func (e *Executed) AppendOutgoing(messages []Message, height protocol.BlockHeight) []Message {
	if e.Result != protocol.ResultApplied {
		return messages
	}
	operation := &e.Operation
	message := Message{protocol.Message{Sender: operation.Chain, Payer: operation.Chain, OperationID: operation.ID}, height}
	switch operation.Kind {
	case protocol.OperationPublish:
		message.Data = operation.Value
		return appendEvents(messages, &message, e.Subscribers)
	case protocol.OperationSubscribe:
		message.Kind, message.Recipient = protocol.MessageSubscribe, operation.Target
		return append(messages, message)
	case protocol.OperationUnsubscribe:
		message.Kind, message.Recipient = protocol.MessageUnsubscribe, operation.Target
		return append(messages, message)
	default:
		return appendCredits(messages, &message, e.GetLegs())
	}
}

// IsRelayed reports whether the credit of leg goes to a relay. A payer is not its own relay,
// because a later direct payment would overtake that credit.
func IsRelayed(leg *protocol.Leg, payer protocol.ChainID) bool { return leg.HasVia && leg.Via != payer }

func appendCredits(messages []Message, template *Message, legs []protocol.Leg) []Message {
	template.Kind = protocol.MessageCredit
	for index := range legs {
		messages = append(messages, *template)
		credit, leg := &messages[len(messages)-1], &legs[index]
		credit.Leg = uint16(index)
		credit.Amount, credit.Data = leg.Amount, leg.Reference
		credit.Recipient = leg.Recipient
		if IsRelayed(leg, credit.Payer) {
			credit.Recipient = leg.Via
			credit.HasFinalRecipient, credit.FinalRecipient = true, leg.Recipient
		}
	}
	return messages
}

func (e *Executed) appendInBlock(buffer []byte) []byte {
	buffer = e.Operation.AppendWithoutChain(buffer)
	switch {
	case len(e.Subscribers) > 0:
		return codec.AppendUvarints(append(buffer, byte(e.Result)|FlagSubscribers), e.Subscribers)
	case len(e.Payout) > 0:
		return protocol.AppendLegs(append(buffer, byte(e.Result)|FlagPayout), e.Payout)
	case e.RecoveryTime != 0:
		return codec.AppendInt64(append(buffer, byte(e.Result)|FlagRecoveryTime), e.RecoveryTime)
	case e.Result.NamesFirstOperation():
		return append(append(buffer, byte(e.Result)), e.FirstID[:]...)
	}
	return append(buffer, byte(e.Result))
}

func (e *Executed) decodeInBlock(reader *codec.Reader, chain protocol.ChainID, memory *blockMemory) {
	e.Operation.Chain = chain
	e.Operation.DecodeWithoutChain(reader, &memory.legs)
	result, kind := reader.ReadUint8(), e.Operation.Kind
	isValid := true
	switch result {
	case byte(protocol.ResultApplied) | FlagSubscribers:
		e.Result, e.Subscribers = protocol.ResultApplied, memory.readSubscribers(reader)
		isValid = kind == protocol.OperationPublish
	case byte(protocol.ResultApplied) | FlagPayout:
		e.Result, e.Payout = protocol.ResultApplied, protocol.ReadLegs(reader, &memory.legs)
		isValid = len(e.Payout) > 0 && (kind == protocol.OperationCaptureHold || kind == protocol.OperationCloseChain)
	case byte(protocol.ResultApplied) | FlagRecoveryTime:
		e.Result, e.RecoveryTime = protocol.ResultApplied, protocol.Timestamp(reader.ReadInt64())
		isValid = e.RecoveryTime != 0 && kind == protocol.OperationRecoverOwner
	case byte(protocol.ResultRepeated), byte(protocol.ResultKeyConflict):
		e.Result = protocol.Result(result)
		reader.ReadFixed(e.FirstID[:])
		isValid = e.Operation.Idempotency != nil
	default:
		e.Result = protocol.Result(result)
	}
	if !isValid || !e.Result.IsValid() {
		reader.Failf("a %s operation of chain %d has the result byte %#x", kind, chain, result)
	}
}
