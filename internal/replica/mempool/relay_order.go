package mempool

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// relayOrder keeps a relay's direct payment from overtaking its earlier payment via itself to the same
// recipient, which an engine.SelfRoutingSender forwards only in a later block. Pending operations may execute
// in any order, so the leader leaves the direct one in the pool until then. It serves one pass over the queue.
type relayOrder struct {
	ledger engine.Admission
	relays map[protocol.ChainID]*selfRoutedPayments
}

// selfRoutedPayments holds the final recipients of one relay's payments via itself.
type selfRoutedPayments struct {
	// sent are those of certified blocks that the relay has not forwarded, and selected those of this pass.
	sent, selected map[protocol.ChainID]bool
	// isDraining is set once a direct payment waits for sent. Later payments via the relay then wait too, or it could starve.
	isDraining   bool
	isUnreadable bool
}

func isSelfRoutingRelay(sender engine.Sender) bool {
	_, isSelfRouting := sender.(engine.SelfRoutingSender)
	return isSelfRouting && sender.State().Kind == protocol.ChainRelay
}

func isSelfRouted(transfer *protocol.Operation, leg protocol.Leg) bool {
	return leg.HasVia && leg.Via == transfer.Chain
}

// mustWait reports whether waiting must stay out of the next batch. The calls must follow the order of the queue.
func (o *relayOrder) mustWait(waiting *entry) bool {
	if !waiting.isOfSelfRoutingRelay || len(waiting.Operation.Legs) == 0 {
		return false
	}
	transfer := waiting.Operation
	payments := o.loadPayments(transfer.Chain)
	paysDirectly := func(recipients map[protocol.ChainID]bool) bool {
		return slices.ContainsFunc(transfer.Legs, func(leg protocol.Leg) bool { return !leg.HasVia && recipients[leg.Recipient] })
	}
	if payments.isUnreadable || paysDirectly(payments.sent) {
		payments.isDraining = true
		return true
	}
	hasSelfRoutedLeg := slices.ContainsFunc(transfer.Legs, func(leg protocol.Leg) bool { return isSelfRouted(transfer, leg) })
	return payments.isDraining && hasSelfRoutedLeg || paysDirectly(payments.selected)
}

// recordSelection must follow mustWait for each entry that the batch takes.
func (o *relayOrder) recordSelection(selected *entry) {
	if !selected.isOfSelfRoutingRelay {
		return
	}
	transfer := selected.Operation
	for _, leg := range transfer.Legs {
		if isSelfRouted(transfer, leg) {
			o.relays[transfer.Chain].selected[leg.Recipient] = true
		}
	}
}

func (o *relayOrder) loadPayments(relay protocol.ChainID) *selfRoutedPayments {
	if payments := o.relays[relay]; payments != nil {
		return payments
	}
	payments := &selfRoutedPayments{selected: map[protocol.ChainID]bool{}}
	sender, err := o.ledger.ReadSender(relay)
	if selfRouting, isSelfRouting := sender.(engine.SelfRoutingSender); isSelfRouting {
		payments.sent, err = selfRouting.ListSelfRoutedRecipients()
	}
	payments.isUnreadable = err != nil
	if o.relays == nil {
		o.relays = map[protocol.ChainID]*selfRoutedPayments{}
	}
	o.relays[relay] = payments
	return payments
}
