package account

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ErrForgedMessage reports a message that no correct partition sends.
var ErrForgedMessage = errors.New("message cannot be genuine")

// DecideMessage returns what the chain does with message, and the subscribers that a forward
// notifies. No state of the chain refuses a genuine message. The error wraps ErrForgedMessage.
func (d *Draft) DecideMessage(context *Context, message *v4.Message) (v4.Action, []protocol.ChainID, error) {
	isCredit := message.Kind == protocol.MessageCredit
	switch {
	case isCredit && d.Status == v4.StatusClosed:
		return v4.ActionRefund, nil, nil
	case isCredit && message.HasFinalRecipient && d.Kind == protocol.ChainRelay:
		return v4.ActionForward, d.GetDetails(context.Source).Subscribers, nil
	case isCredit && (message.HasFinalRecipient || !d.hasOwner()):
		return v4.ActionRefund, nil, nil
	case message.IsPayment() && (!d.hasOwner() || message.Amount > math.MaxUint64-d.Balance):
		// A refund returns to an open payer, and the supply fits an Amount.
		return 0, nil, fmt.Errorf("%w: chain %d cannot deposit a %s of %d", ErrForgedMessage, d.Chain, message.Kind, message.Amount)
	case !d.hasOwner() || message.Kind == protocol.MessageSubscribe && !d.acceptsSubscriber(context, message.Sender):
		return v4.ActionIgnore, nil, nil
	}
	return v4.ActionAccept, nil, nil
}

func (d *Draft) acceptsSubscriber(context *Context, subscriber protocol.ChainID) bool {
	details := d.GetDetails(context.Source)
	isPermitted := GetSubscriptionPolicy(d.Kind, &details.Extension) == protocol.SubscriptionsOpen ||
		slices.Contains(details.ApprovedSubscribers, subscriber)
	return isPermitted && hasRoomFor(details.Subscribers, subscriber)
}

// GetSubscriptionPolicy returns the policy of a chain. By default a relay needs
// approval, because its events copy the payments that it forwards.
func GetSubscriptionPolicy(kind protocol.ChainKind, extension *v4.Extension) protocol.SubscriptionPolicy {
	switch {
	case extension.Policy != 0:
		return extension.Policy
	case kind == protocol.ChainRelay:
		return protocol.SubscriptionsApproved
	}
	return protocol.SubscriptionsOpen
}

// ApplyMessage applies a message with the action that DecideMessage has just returned.
func (d *Draft) ApplyMessage(context *Context, consumed *v4.Consumed) {
	if consumed.Action != v4.ActionAccept {
		return
	}
	switch consumed.Kind {
	case protocol.MessageCredit, protocol.MessageRefund:
		d.Balance += consumed.Amount
	case protocol.MessageSubscribe:
		details := d.editDetails(context.Source)
		details.Subscribers = insertChain(details.Subscribers, consumed.Sender)
	case protocol.MessageUnsubscribe:
		details := d.editDetails(context.Source)
		details.Subscribers = removeChain(details.Subscribers, consumed.Sender)
	case protocol.MessageEvent:
	}
}
