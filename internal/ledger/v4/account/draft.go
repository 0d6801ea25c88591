package account

import (
	"cmp"
	"slices"

	"github.com/corvane-pay/cairn/internal/ledger/v4/idempotency"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// Details is a chain's extension with its open maps. It is immutable once a Draft has returned it.
type Details struct {
	v4.Extension
	// RecordMap has the root Extension.Records.
	RecordMap  merkle.Map
	holdTotals holdTotals
}

// NewDetails returns the details of a chain whose record pages are in pages.
func NewDetails(extension *v4.Extension, pages merkle.PageSource) *Details {
	return &Details{Extension: *extension, RecordMap: merkle.OpenMap(v4.RecordsLayout, extension.Records, pages), holdTotals: sumHolds(extension.Holds)}
}

// RestrictsPayments reports whether d has holds or a pending recovery.
func (d *Details) RestrictsPayments() bool { return len(d.Holds) > 0 || d.RecoveryTime != 0 }

// Source supplies what a row does not hold.
type Source interface {
	// GetDetails returns the details of a chain whose ExtensionHash is not zero. It may return nil if those are only stored records.
	GetDetails(chain protocol.ChainID) *Details
	// GetRecordsRoot returns the root of the records of a chain for which GetDetails returns nil.
	GetRecordsRoot(chain protocol.ChainID) merkle.Ref
	// OpenRecordPages returns the store of the record pages of a chain for which GetDetails returns nothing.
	OpenRecordPages(chain protocol.ChainID) merkle.PageSource
}

// Context is what the rules know about the batch and the partition.
type Context struct {
	Network *protocol.Network
	// Epoch is the record of the epoch that certifies the batch.
	Epoch     *protocol.EpochRecord
	Timestamp protocol.Timestamp
	Source    Source
	Keys      *idempotency.Checker
	// Certified, unless it is nil, is the current operation in its certified block. The rules then take from it what they
	// otherwise read from Keys and from the fields of Epoch other than its number, because a replay has neither.
	Certified *v4.Executed
}

// Draft is a working copy of one chain. A payment reads and writes only its row.
// The Kind of a chain that is not open is protocol.ChainPlaceholder.
type Draft struct {
	v4.Row
	// changed is nil until an input changes the details.
	changed *Details
	// ownsHolds reports that no other version shares the memory of changed.Holds.
	ownsHolds bool
	// IsUnrestricted may be set if RestrictsPayments is false for the details in the Source. That saves payments their lookup.
	IsUnrestricted bool
}

// NewAbsentRow returns the version of a chain that has no row. The admin chain is open before its first block.
func NewAbsentRow(chain protocol.ChainID) v4.Row {
	if chain == protocol.AdminChain {
		return v4.Row{Chain: chain, State: v4.State{Kind: protocol.ChainAdmin}}
	}
	return v4.Row{Chain: chain}
}

// noDetails is what an ordinary account reads.
var noDetails Details

// IsOpen reports whether the chain exists.
func (d *Draft) IsOpen() bool { return d.Kind != protocol.ChainPlaceholder }

func (d *Draft) hasOwner() bool {
	return d.Kind == protocol.ChainAccount || d.Kind == protocol.ChainRelay
}

// GetDetails returns the current details, which the caller must not modify. They may lack the records, which LoadDetails adds.
func (d *Draft) GetDetails(source Source) *Details {
	switch {
	case d.changed != nil:
		return d.changed
	case d.ExtensionHash.IsZero():
		return &noDetails
	}
	return cmp.Or(source.GetDetails(d.Chain), &noDetails)
}

// LoadDetails is GetDetails with the records. The result may be buffer.
func (d *Draft) LoadDetails(source Source, buffer *Details) *Details {
	if details := d.GetDetails(source); details != &noDetails || d.ExtensionHash.IsZero() {
		return details
	}
	*buffer = d.copyDetails(source)
	return buffer
}

// getRestrictions is GetDetails for a caller that reads only the holds and the pending recovery.
func (d *Draft) getRestrictions(source Source) *Details {
	if d.IsUnrestricted && d.changed == nil {
		return &noDetails
	}
	return d.GetDetails(source)
}

// copyDetails returns the current details as a value that the draft can change.
func (d *Draft) copyDetails(source Source) Details {
	if details := d.GetDetails(source); details != &noDetails {
		return *details
	}
	var extension v4.Extension
	if !d.ExtensionHash.IsZero() {
		extension.Records = source.GetRecordsRoot(d.Chain)
	}
	return Details{Extension: extension, RecordMap: merkle.OpenMap(v4.RecordsLayout, extension.Records, source.OpenRecordPages(d.Chain))}
}

func (d *Draft) editDetails(source Source) *Details {
	if d.changed == nil {
		d.changed = new(d.copyDetails(source))
	}
	return d.changed
}

// StartOperations must precede the first operation of a block. It applies what the time has changed since the chain's
// previous one: expired holds end, and a due recovery replaces the owner. So no timer exists, and an idle chain needs no block.
func (d *Draft) StartOperations(context *Context) {
	details := d.getRestrictions(context.Source)
	if details.hasExpiredHolds(context.Timestamp) {
		d.setHolds(context.Source, details.listOpenHolds(context.Timestamp))
	}
	if details.IsRecoveryDue(context.Timestamp) {
		d.Owner = details.RecoveredOwner
		d.editDetails(context.Source).clearRecovery()
	}
}

// FinishInputs updates ExtensionHash after the last input of a block.
func (d *Draft) FinishInputs() {
	if d.changed != nil {
		d.changed.Records = d.changed.RecordMap.Root()
		d.changed.holdTotals, d.ownsHolds = sumHolds(d.changed.Holds), false
		d.ExtensionHash = d.changed.ComputeHash()
	}
}

// GetChangedDetails returns the details after FinishInputs, or nil if no input has changed them.
func (d *Draft) GetChangedDetails() *Details { return d.changed }

// insertChain returns a sorted set with id, unless set is full, and does not modify set.
func insertChain(set []protocol.ChainID, id protocol.ChainID) []protocol.ChainID {
	if index, found := slices.BinarySearch(set, id); !found && len(set) < protocol.MaxSubscribers {
		return slices.Concat(set[:index], []protocol.ChainID{id}, set[index:])
	}
	return set
}

// removeChain returns a sorted set without id, and does not modify set.
func removeChain(set []protocol.ChainID, id protocol.ChainID) []protocol.ChainID {
	if index, found := slices.BinarySearch(set, id); found {
		return slices.Concat(set[:index], set[index+1:])
	}
	return set
}

// hasRoomFor reports whether insertChain returns a set with id.
func hasRoomFor(set []protocol.ChainID, id protocol.ChainID) bool {
	return len(set) < protocol.MaxSubscribers || slices.Contains(set, id)
}
