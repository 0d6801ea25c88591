package chain

import (
	"math"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// consumeMessage applies message if it is the next of its channel (P1) and fits
// the block. No state of the recipient can reject a certified message, because
// that would stall the channel forever.
func (e *executor) consumeMessage(message *protocol.Message) error {
	if message.Recipient != e.previous.id || message.Sequence == 0 {
		return nil
	}
	channel, err := e.loadChannel(message.Sender)
	if err != nil {
		return err
	}
	received, err := e.findReceived(channel, message)
	if err != nil {
		return err
	}
	if message.Sequence <= received {
		channel.needsAck = true
		return nil
	}
	// The supply fits an Amount, so only a forged message can overflow.
	overflows := message.IsPayment() && message.Amount > math.MaxUint64-e.state.Balance
	if message.Sequence != received+1 || overflows {
		return nil
	}
	action := e.chooseAction(message)
	e.appendReplies(message, action)
	if isAdmitted, err := e.admitInput(message.EncodedSize()); !isAdmitted {
		return err
	}
	if channel, err = e.loadChannel(message.Sender); err != nil {
		return err
	}
	channel.recent.Received, channel.needsAck = message.Sequence, true
	e.consumed = append(e.consumed, message)
	switch action {
	case actionDeposit:
		e.state.Balance += message.Amount
		if message.Kind == protocol.MessageRefund && e.context.Epoch.HasVersion(protocol.Version2) {
			e.chargeFirstMessage(message)
		}
	case actionRefund:
		channel.recent.RefundedAt = e.context.Timestamp
	case actionUpdateSubscribers:
		e.updateSubscribers(message)
	case actionNone, actionForward:
	}
	return nil
}

// messageAction is what a chain does with a message that it consumes.
type messageAction uint8

const (
	actionNone messageAction = iota
	actionDeposit
	actionForward
	actionRefund
	actionUpdateSubscribers
)

func (e *executor) chooseAction(message *protocol.Message) messageAction {
	switch message.Kind {
	case protocol.MessageCredit:
		switch {
		case message.HasFinalRecipient && e.state.Kind == protocol.ChainRelay:
			return actionForward
		case message.HasFinalRecipient || !e.state.hasOwner():
			return actionRefund
		}
		return actionDeposit
	case protocol.MessageRefund:
		return actionDeposit // never refunded again, so money cannot circulate forever
	case protocol.MessageSubscribe, protocol.MessageUnsubscribe:
		if e.state.hasOwner() {
			return actionUpdateSubscribers
		}
	case protocol.MessageEvent:
	}
	return actionNone
}

// appendReplies appends the outgoing messages of action. They keep the operation
// ID, payer, leg, amount and reference of credit.
func (e *executor) appendReplies(credit *protocol.Message, action messageAction) {
	if action != actionRefund && action != actionForward {
		return
	}
	reply := *credit
	reply.HasFinalRecipient, reply.FinalRecipient = false, 0
	if action == actionRefund {
		reply.Kind, reply.Recipient = protocol.MessageRefund, credit.Payer
		e.outgoing = append(e.outgoing, reply)
		return
	}
	reply.Recipient = credit.FinalRecipient
	e.outgoing = append(e.outgoing, reply)
	e.appendEvents(*credit)
}

// appendEvents appends a copy of event for each subscriber.
func (e *executor) appendEvents(event protocol.Message) {
	event.Kind = protocol.MessageEvent
	for _, event.Recipient = range e.state.Subscribers {
		e.outgoing = append(e.outgoing, event)
	}
}

// updateSubscribers applies a subscription change. A subscription beyond
// protocol.MaxSubscribers, or against the policy, has no effect.
func (e *executor) updateSubscribers(message *protocol.Message) {
	if message.Kind == protocol.MessageUnsubscribe {
		e.state.Subscribers = removeSubscriber(e.state.Subscribers, message.Sender)
	} else if e.acceptsSubscriber(message.Sender) {
		e.state.Subscribers = insertSubscriber(e.state.Subscribers, message.Sender)
	}
}
