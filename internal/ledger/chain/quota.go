package chain

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// This file holds the quota rules of protocol.Version2. See docs/using/payments.md#quotas.

var (
	// ErrQuotaExceeded reports an operation that cannot execute, even as declined, before a later hour.
	ErrQuotaExceeded = engine.ErrQuotaExceeded
	// ErrAwaitingRefunds reports a transfer to new recipients that must wait for earlier messages.
	ErrAwaitingRefunds = errors.New("too many undelivered messages to pay several new recipients")
)

// CheckQuota reports why BuildBlock would skip operation in the batch after that of header.
func (c *Chain) CheckQuota(operation *protocol.Operation, header *protocol.Header) error {
	controls := &c.state.Controls
	isNearQuota := controls.unpaidBytes.amount+protocol.MaxUnmeteredBytes > controls.Quota.FillDefaults().UnpaidBytesPerHour
	if len(operation.Legs) <= 1 && operation.Kind != protocol.OperationSetRecord && !isNearQuota {
		return nil
	}
	e := NewDraft(c).acquireExecutor(&Context{Epoch: &protocol.EpochRecord{ProtocolVersion: header.GetVersion()}, Timestamp: header.Timestamp})
	defer e.release()
	_, _, err := e.decideOperation(operation)
	return err
}

// applyQuotaRules returns result, or protocol.ResultQuotaExceeded if a quota declines operation.
func (e *executor) applyQuotaRules(operation *protocol.Operation, result protocol.Result) (_ protocol.Result, err error) {
	isExceeded := false
	switch {
	case result != protocol.ResultApplied:
	case operation.Kind == protocol.OperationSetRecord || operation.Kind == protocol.OperationDeleteRecord:
		isExceeded, err = e.exceedsRecordQuota(operation)
	default:
		isExceeded, err = e.exceedsPlaceholderQuota(operation)
	}
	if isExceeded {
		return protocol.ResultQuotaExceeded, err
	}
	return result, err
}

// meterUnpaidBytes returns the usage after operation has executed with result.
func (e *executor) meterUnpaidBytes(operation *protocol.Operation, result protocol.Result) (hourlyUsage, error) {
	controls := &e.state.Controls
	switch operation.Kind {
	case protocol.OperationOpenChain, protocol.OperationSetQuota, protocol.OperationChangeCommittee:
		return controls.unpaidBytes, nil
	case protocol.OperationTransfer:
		if result == protocol.ResultApplied {
			return controls.unpaidBytes, nil
		}
	}
	limit, size := controls.Quota.FillDefaults().UnpaidBytesPerHour, uint64(operation.EncodedSize())
	// Large operations cannot use up the allowance, so small ones still execute after those are refused.
	allowance := uint64(0)
	if size <= protocol.MaxUnmeteredBytes {
		if !e.context.Epoch.HasVersion(protocol.Version3) {
			return controls.unpaidBytes, nil
		}
		size, allowance = size/protocol.SmallOperationDivisor, max(limit, protocol.DefaultUnpaidBytesPerHour)
	}
	usage := controls.unpaidBytes.addAmount(size, limit, e.context.Timestamp)
	if usage.amount > limit && usage.amount-limit > allowance {
		return usage, fmt.Errorf("%w: this %s (result: %s) moves no money and would take chain %d to %d unpaid bytes, above its quota of %d per hour",
			ErrQuotaExceeded, operation.Kind, result, e.previous.id, usage.amount, limit)
	}
	return usage, nil
}

// exceedsRecordQuota permits a write that does not grow the records, so a chain keeps what it holds.
func (e *executor) exceedsRecordQuota(operation *protocol.Operation) (bool, error) {
	key := ComputeRecordKey(operation.Key)
	if _, isKnown := e.recordSizes[key]; !isKnown {
		value, found, err := e.previous.openMap(MapRecords).Get(key[:])
		if err != nil {
			return false, e.previous.wrapMapError(MapRecords, err)
		}
		if e.recordSizes == nil {
			e.recordSizes = map[merkle.Hash]int{}
		}
		if found {
			e.recordSizes[key] = merkle.HashSize + addLengthPrefix(len(value))
		}
	}
	growth := computeRecordSize(operation) - e.recordSizes[key]
	total := e.previous.roots[MapRecords].Bytes() + uint64(e.recordGrowth+growth)
	return growth > 0 && total > e.state.Controls.Quota.FillDefaults().RecordBytes, nil
}

// computeRecordSize returns the size of the map entry that a record operation leaves.
func computeRecordSize(operation *protocol.Operation) int {
	if operation.Kind == protocol.OperationDeleteRecord {
		return 0
	}
	return merkle.HashSize + addLengthPrefix(addLengthPrefix(len(operation.Key))+len(operation.Value))
}

func addLengthPrefix(size int) int {
	var prefix [binary.MaxVarintLen64]byte
	return size + binary.PutUvarint(prefix[:], uint64(size))
}

// HasExhaustedPlaceholders reports whether the quota declines an operation with a new peer at time now.
func (c *Controls) HasExhaustedPlaceholders(now protocol.Timestamp) bool {
	if c.placeholders.amount == 0 {
		return false
	}
	limit := c.Quota.FillDefaults().PlaceholdersPerHour
	return c.placeholders.addAmount(0, limit, now).amount >= limit
}

// exceedsPlaceholderQuota also makes a leader, but no voter, defer a transfer with several legs while
// many messages are in flight: the payer learns of a placeholder only from its refund.
func (e *executor) exceedsPlaceholderQuota(operation *protocol.Operation) (bool, error) {
	isExhausted := e.state.Controls.HasExhaustedPlaceholders(e.context.Timestamp)
	pendingCount := e.previous.OutboxCount() + uint64(len(e.outgoing))
	mustWait := !e.derivesKeys && len(operation.Legs) > 1 && pendingCount >= protocol.MaxLegs
	if !isExhausted && !mustWait {
		return false, nil
	}
	hasNewPeer, err := e.hasNewPeer(operation)
	if hasNewPeer && !isExhausted {
		return false, fmt.Errorf("%w: chain %d has %d", ErrAwaitingRefunds, e.previous.id, pendingCount)
	}
	return hasNewPeer, err
}

// hasNewPeer reports whether operation sends through a relay, or to a chain to which this one has never sent.
func (e *executor) hasNewPeer(operation *protocol.Operation) (bool, error) {
	var peers []protocol.ChainID
	if isSubscriptionChange(operation) {
		peers = append(peers, operation.Target)
	}
	for index := range operation.Legs {
		if operation.Legs[index].HasVia {
			return true, nil
		}
		peers = append(peers, operation.Legs[index].Recipient)
	}
	if e.trusted != nil {
		return len(peers) > 0 && e.trusted.Operations[len(e.executed)].Result == protocol.ResultQuotaExceeded, nil
	}
	for _, peer := range peers {
		channel, err := e.loadChannel(peer)
		if err == nil && channel.recent.Sent == 0 {
			err = e.loadColdChannel(channel)
		}
		if err != nil || channel.getKnown().Sent == 0 {
			return err == nil, err
		}
	}
	return false, nil
}

func isSubscriptionChange(operation *protocol.Operation) bool {
	return operation.Kind == protocol.OperationSubscribe || operation.Kind == protocol.OperationUnsubscribe
}

// chargeOperation accounts for an applied operation, whose messages have their sequences.
func (e *executor) chargeOperation(operation *protocol.Operation) {
	switch {
	case operation.Kind == protocol.OperationSetRecord || operation.Kind == protocol.OperationDeleteRecord:
		key, size := ComputeRecordKey(operation.Key), computeRecordSize(operation)
		e.recordGrowth += size - e.recordSizes[key]
		e.recordSizes[key] = size
	case isSubscriptionChange(operation):
		e.chargeFirstMessage(&e.outgoing[len(e.outgoing)-1])
	}
}

// chargeFirstMessage counts a placeholder if message is the first of its channel.
func (e *executor) chargeFirstMessage(message *protocol.Message) {
	controls := &e.state.Controls
	if message.Sequence == 1 {
		controls.placeholders = controls.placeholders.addAmount(1, controls.Quota.FillDefaults().PlaceholdersPerHour, e.context.Timestamp)
	}
}
