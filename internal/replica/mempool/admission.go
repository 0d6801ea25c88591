package mempool

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Submit admits the operations of a client, and calls done once for each. The pool must be open.
// It retains the operations, and forwards an admitted one to each proposer until it is certified or expires.
func (p *Pool) Submit(operations []*protocol.Operation, done func(index int, result Result)) {
	for index, operation := range operations {
		if result, isDecided := p.admitOperation(operation, p.clients, []resultWaiter{{done, index}}, nil); isDecided {
			done(index, result)
		}
	}
}

// AddForwarded admits the operations of a peer, and retains copies of them. The pool must be open.
// claims is empty, or has one element for each operation.
func (p *Pool) AddForwarded(peer protocol.PublicKey, operations []protocol.Operation, claims ...Claim) {
	from := p.getSource(peer)
	isRestricted := p.config.Now().Before(from.restrictedUntil)
	for index := range operations {
		if isRestricted && p.fillsRestrictedShare(from.usage) {
			return
		}
		var claim *Claim
		if len(claims) > 0 {
			claim = &claims[index]
		}
		p.admitOperation(&operations[index], from, nil, claim)
	}
}

// admitOperation queues operation for its signature check, unless its result is already known. claim may be nil.
func (p *Pool) admitOperation(
	operation *protocol.Operation, from *source, waiters []resultWaiter, claim *Claim,
) (result Result, isDecided bool) {
	if err := operation.ValidateFields(); err != nil {
		return Result{Err: fmt.Errorf("%w: %w", ErrInvalidOperation, err)}, true
	}
	if p.network.PartitionOf(operation.Chain) != p.header.Partition {
		return Result{Err: fmt.Errorf("%w: chain %d is not in partition %d", ErrInvalidOperation, operation.Chain, p.header.Partition)}, true
	}
	request := engine.Request{Operation: operation, Digest: operation.ComputeDigest(p.network.ID)}
	original := p.findCopy(&request)
	if original != nil && (!original.isVouched || from != p.clients) {
		original.addWaiters(waiters)
		// The first source must not be able to keep the operation behind its own backlog.
		if original.checkTime.IsZero() && original.source != from && from.queuedCount < p.config.MaxOperations {
			from.enqueueEntry(original)
		}
		return Result{}, false
	}
	share := p.chooseShare(operation)
	pending := p.shares[share]
	isExcess := pending.count >= chainShareOperations || pending.bytes >= chainShareBytes
	if err := p.checkCapacity(from, isExcess); err != nil {
		return Result{Err: err}, true
	}
	sender, result, isDecided := p.findResult(&request)
	if isDecided {
		return result, true
	}
	offered := &entry{Request: request, share: share, source: from, waiters: waiters, arrivalTime: p.config.Now(), isExcess: isExcess}
	offered.isOfSelfRoutingRelay = isSelfRoutingRelay(sender)
	if p.header.HasVersion(protocol.Version4) {
		offered.Hints = &offered.hints
	}
	if claim != nil && claim.Key == request.Key {
		offered.hints, offered.hasVoucher = claim.Hints, operation.Kind == protocol.OperationTransfer
	}
	if err := p.checkAdmission(offered, sender, pending); err != nil {
		return Result{Err: err}, true
	}
	if from != p.clients {
		// The operation aliases its message, and the other operations of that are not charged to the pool.
		copied, err := codec.Decode[protocol.Operation](operation.AppendTo(make([]byte, 0, operation.EncodedSize())))
		if err != nil {
			return Result{Err: fmt.Errorf("%w: %w", ErrInvalidOperation, err)}, true
		}
		offered.Operation = copied
	}
	if original != nil {
		p.finishEntry(original, Result{}) // The client's copy replaces a vouched entry, which takes no waiters.
	}
	from.enqueueEntry(offered)
	p.unverified[offered.Digest] = offered
	p.updateUsage(offered, 1)
	return Result{}, false
}

// checkCapacity limits clients to half of the pool, so that a leader can take all that they submit to one node.
// What exceeds the shares of other chains does not count against a chain within its own.
func (p *Pool) checkCapacity(from *source, isExcess bool) error {
	count, bytes := from.count, from.bytes
	if !isExcess {
		count, bytes = count-from.excessCount, bytes-from.excessBytes
	}
	switch {
	case count >= freeSpaceFactor*(p.config.MaxOperations-p.count) || bytes >= freeSpaceFactor*(p.config.MaxBytes-p.bytes),
		isExcess && (p.excessCount >= p.config.MaxOperations-p.config.MaxOperations/reservedShareDivisor ||
			p.excessBytes >= p.config.MaxBytes-p.config.MaxBytes/reservedShareDivisor):
		return ErrOverloaded
	case from != p.clients:
		return nil
	case from.count-from.excessCount >= p.config.MaxOperations/2,
		isExcess && (from.count >= p.config.MaxOperations/2 || from.bytes >= p.config.MaxBytes/2):
		return ErrOverloaded
	case p.config.CheckResources != nil:
		if err := p.config.CheckResources(); err != nil {
			return fmt.Errorf("%w: %w", ErrOverloaded, err)
		}
	}
	return nil
}

func (p *Pool) fillsRestrictedShare(used usage) bool {
	return used.count >= p.config.MaxOperations/restrictedShareDivisor || used.bytes >= p.config.MaxBytes/restrictedShareDivisor
}

// checkAdmission sets offered.messageCount. pending describes the other entries of its share.
func (p *Pool) checkAdmission(offered *entry, sender engine.Sender, pending chainUsage) error {
	operation := offered.Operation
	// Certified time does not advance without a quorum, and the node's clock may be slow.
	now := max(p.header.Timestamp, protocol.NewTimestamp(offered.arrivalTime))
	if lead := operation.ID.Timestamp().Sub(now); lead > p.network.OperationTTL/2 {
		return fmt.Errorf("%w: the timestamp of ID %s is %s ahead of the network's time", ErrInvalidOperation, operation.ID, lead)
	}
	if p.fillsRestrictedShare(p.usage) && p.config.IsChainBlocked(operation.Chain) {
		return fmt.Errorf("%w: too few validators run chain %d for a quorum", ErrOverloaded, operation.Chain)
	}
	var buffer [4]protocol.ChainID
	recipients := engine.AppendRecipients(buffer[:0], operation, sender)
	offered.messageCount = len(recipients)
	backlog := sender.CountUndelivered() + uint64(pending.messageCount)
	var refusal error
	if offered.source == p.clients {
		if err := p.checkQueueDelay(offered); err != nil {
			return err
		}
		refusal = p.checkDestinations(offered, recipients, int(backlog)+len(recipients))
	}
	if refusal == nil {
		refusal = p.ledger.CheckBackpressure(sender, operation, uint64(pending.messageCount))
	}
	if refusal != nil && isKeyInUse(sender, operation) {
		offered.waivedRefusal, refusal = refusal, nil
	}
	return refusal
}

func isKeyInUse(sender engine.Sender, operation *protocol.Operation) bool {
	keyed, hasKeys := sender.(engine.KeyedSender)
	return hasKeys && keyed.IsKeyInUse(operation)
}

// isBackpressured reports whether the certified state makes a leader refuse operation, if it is forwarded now.
func (p *Pool) isBackpressured(operation *protocol.Operation) bool {
	sender, err := p.ledger.ReadSender(operation.Chain)
	return err == nil && errors.Is(p.ledger.CheckBackpressure(sender, operation, 0), ErrBackpressure) && !isKeyInUse(sender, operation)
}
