package account

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// This file holds the operations of the controller, and what they forbid.

// checkStatus returns the result with which the chain's status declines an operation, or protocol.ResultApplied.
// A freeze also declines a capture, because an owner can name its own key as the resolver.
func (d *Draft) checkStatus(kind protocol.OperationKind) protocol.Result {
	switch {
	case d.Status == v4.StatusActive || isSignedByRegistrar(kind) || kind == protocol.OperationCloseChain:
		return protocol.ResultApplied
	case d.Status == v4.StatusClosed:
		return protocol.ResultChainClosed
	case kind.IsSignedByController() || kind == protocol.OperationVoidHold:
		return protocol.ResultApplied
	}
	return protocol.ResultChainFrozen
}

// computeRecoveryTime returns the time from which a recovery in the current batch takes effect.
func (c *Context) computeRecoveryTime() protocol.Timestamp {
	if c.Certified != nil {
		return c.Certified.RecoveryTime
	}
	return c.Timestamp.Add(c.Epoch.GetRecoveryDelay())
}

func (d *Details) clearRecovery() { d.RecoveryTime, d.RecoveredOwner = 0, protocol.PublicKey{} }

// closeChain ends the holds too. Otherwise an owner could keep money from the sweep with a hold that nobody resolves.
func (d *Draft) closeChain(source Source) {
	d.Status, d.Balance = v4.StatusClosed, 0
	d.setHolds(source, nil)
	d.editDetails(source).clearRecovery()
}
