package account

import (
	"math"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// This file changes a chain's holds. Only a block, and no operation, takes time in proportion to their number.

// holdTotals summarizes the holds of a Details.
type holdTotals struct {
	amount protocol.Amount
	bytes  uint64
	// earliestDeadline may be too early between the inputs of a block.
	earliestDeadline protocol.Timestamp
}

func sumHolds(holds v4.Holds) holdTotals {
	totals := holdTotals{earliestDeadline: math.MaxInt64}
	for _, hold := range holds {
		totals.addHold(hold)
	}
	return totals
}

func (t *holdTotals) addHold(hold *v4.Hold) {
	t.amount += hold.SumLegs()
	t.bytes += v4.CountHoldBytes(hold.Legs)
	t.earliestDeadline = min(t.earliestDeadline, hold.Deadline)
}

func (d *Details) hasExpiredHolds(now protocol.Timestamp) bool {
	return len(d.Holds) > 0 && d.holdTotals.earliestDeadline < now
}

// listOpenHolds returns, in new memory, the holds that have not expired at batch time now.
func (d *Details) listOpenHolds(now protocol.Timestamp) v4.Holds {
	return slices.DeleteFunc(slices.Clone(d.Holds), func(hold *v4.Hold) bool { return hold.Deadline < now })
}

// setHolds takes ownership of holds.
func (d *Draft) setHolds(source Source, holds v4.Holds) {
	details := d.editDetails(source)
	details.Holds, details.holdTotals = holds, sumHolds(holds)
	d.ownsHolds = true
}

// editHolds is editDetails for details whose Holds the draft can change in place.
func (d *Draft) editHolds(source Source) *Details {
	details := d.editDetails(source)
	if !d.ownsHolds {
		details.Holds, d.ownsHolds = slices.Clone(details.Holds), true
	}
	return details
}

func (d *Draft) addHold(source Source, hold *v4.Hold) {
	details := d.editHolds(source)
	index, _ := details.Holds.Search(hold.ID)
	details.Holds = slices.Insert(details.Holds, index, hold)
	details.holdTotals.addHold(hold)
}

// removeHold needs the ID of a hold that the chain has.
func (d *Draft) removeHold(source Source, id protocol.OperationID) {
	details := d.editHolds(source)
	index, _ := details.Holds.Search(id)
	details.holdTotals.amount -= details.Holds[index].SumLegs()
	details.holdTotals.bytes -= v4.CountHoldBytes(details.Holds[index].Legs)
	details.Holds = slices.Delete(details.Holds, index, index+1)
}
