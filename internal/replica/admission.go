package replica

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/ledger"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Result is the answer to a submitted operation.
type Result struct {
	// Outcome is certified and durable, if Err is nil.
	Outcome chain.Outcome
	// Repeated reports that the operation had executed before it was submitted.
	Repeated bool
	Err      error
}

// Submit calls done once for each operation. The replica retains the operations,
// and forwards an admitted one to each leader until it is certified or expires.
func (r *Replica) Submit(operations []*protocol.Operation, done func(index int, result Result)) {
	r.config.Loop.Post(func() {
		for index, operation := range operations {
			if result, isDecided := r.admitOperation(operation, r.mempool.clients, []resultWaiter{{done, index}}); isDecided {
				done(index, result)
			}
		}
		r.runTask(r.verifyAdmitted)
	})
}

// handleForwardedOperations only restricts a peer that has forwarded an invalid signature.
// A correct one does that too, if the chain's owner changes meanwhile.
func (r *Replica) handleForwardedOperations(from protocol.PublicKey, message *forwardedOperations) {
	source := r.mempool.getSource(from)
	isRestricted := r.config.Loop.Now().Before(source.restrictedUntil)
	for index := range message.operations {
		if isRestricted && r.fillsRestrictedShare(source.mempoolUsage) {
			break
		}
		r.admitOperation(&message.operations[index], source, nil)
	}
}

// admitOperation queues operation for its signature check, unless its result is already known.
func (r *Replica) admitOperation(operation *protocol.Operation, source *operationSource, waiters []resultWaiter) (result Result, isDecided bool) {
	if err := r.checkServing(); err != nil {
		return Result{Err: err}, true
	}
	if err := operation.Validate(); err != nil {
		return Result{Err: fmt.Errorf("%w: %w", ErrInvalidOperation, err)}, true
	}
	request := chain.Request{Operation: operation, Digest: operation.ComputeDigest(r.network.ID)}
	if entry := r.mempool.findCopy(&request); entry != nil {
		entry.addWaiters(waiters)
		// The first source must not be able to keep the operation behind its own backlog.
		if entry.checkTime.IsZero() && entry.source != source && len(source.unverified) < r.options.MaxPendingOperations {
			source.unverified = append(source.unverified, entry)
		}
		return Result{}, false
	}
	if err := r.checkCapacity(source); err != nil {
		return Result{Err: err}, true
	}
	sender, result, isDecided := r.findResult(&request)
	if isDecided {
		return result, true
	}
	if waiters != nil {
		if err := r.checkQueueDelay(operation); err != nil {
			return Result{Err: err}, true
		}
	}
	if err := r.checkAdmission(sender, operation); err != nil {
		return Result{Err: err}, true
	}
	r.mempool.addUnverified(&mempoolEntry{Request: request, source: source, waiters: waiters, arrivalTime: r.config.Loop.Now()})
	return Result{}, false
}

// findResult decides request from the certified state if it can. Otherwise it
// returns the sender and sets request.Key, which must be zero or still current.
func (r *Replica) findResult(request *chain.Request) (sender *chain.Chain, result Result, isDecided bool) {
	operation, header := request.Operation, &r.follower.applied.Header
	sender, err := r.ledger.ReadChainOrPlaceholder(operation.Chain)
	if err != nil {
		return nil, Result{Err: err}, true
	}
	outcome, hasOutcome, err := sender.FindOutcome(operation.ID)
	epoch := r.config.Verifier.LatestEpoch()
	key, hasKey := sender.FindSigningKey(operation, epoch)
	switch {
	case err != nil:
		err = fmt.Errorf("%w: chain %d: %w", ledger.ErrChainRefused, operation.Chain, err)
	case hasOutcome && outcome.MatchesDigest(request.Digest):
		return nil, Result{Outcome: outcome, Repeated: true}, true
	case hasOutcome:
		err = fmt.Errorf("%w: %s in block %d of chain %d", ErrConflict, operation.ID, outcome.BlockHeight, operation.Chain)
	case sender.IsOutcomeDropped(operation.ID):
		err = ErrOutcomeUnknown
	case header.Timestamp > operation.ID.Timestamp().Add(r.network.OperationTTL):
		err = ErrExpired
	case operation.Change != nil && operation.Change.Record.Epoch <= sender.State().Epoch:
		err = fmt.Errorf("%w: the committee of epoch %d is already decided", ErrInvalidOperation, operation.Change.Record.Epoch)
	case !hasKey:
		err = fmt.Errorf("%w: chain %d is not open", ledger.ErrUnknownChain, operation.Chain)
	case !request.Key.IsZero() && request.Key != key:
		err = fmt.Errorf("%w: chain %d now requires key %s", ErrInvalidSignature, operation.Chain, key)
	case operation.Kind.GetFirstVersion() > epoch.ProtocolVersion:
		err = fmt.Errorf("%w: a %s operation needs protocol version %d", ErrInvalidOperation, operation.Kind, operation.Kind.GetFirstVersion())
	default:
		if err = checkQuota(sender, operation, header); err != nil {
			break
		}
		request.Key = key
		return sender, Result{}, false
	}
	return nil, Result{Err: err}, true
}

// checkQuota is chain.Chain.CheckQuota, with an unreadable page reported as a fault of this node.
func checkQuota(sender *chain.Chain, operation *protocol.Operation, header *protocol.Header) error {
	switch err := sender.CheckQuota(operation, header); {
	case err == nil || errors.Is(err, chain.ErrQuotaExceeded):
		return err
	case errors.Is(err, chain.ErrAwaitingRefunds):
		return fmt.Errorf("%w: %w", ErrBackpressure, err)
	default:
		return fmt.Errorf("%w: chain %d: %w", ledger.ErrChainRefused, operation.Chain, err)
	}
}

// checkCapacity limits clients to half of the mempool, so that a leader can take all that they submit to one node.
func (r *Replica) checkCapacity(source *operationSource) error {
	isFromClient := source == r.mempool.clients
	if !r.hasCapacity(source) || isFromClient && source.count >= r.options.MaxPendingOperations/2 {
		return ErrOverloaded
	}
	if r.config.CheckResources != nil && isFromClient {
		if err := r.config.CheckResources(); err != nil {
			return fmt.Errorf("%w: %w", ErrOverloaded, err)
		}
	}
	return nil
}

func (r *Replica) fillsRestrictedShare(usage mempoolUsage) bool {
	return usage.count >= r.options.MaxPendingOperations/restrictedShareDivisor || usage.bytes >= r.options.MaxPendingBytes/restrictedShareDivisor
}

func (r *Replica) checkAdmission(sender *chain.Chain, operation *protocol.Operation) error {
	// Certified time does not advance without a quorum, and the node's clock may be slow.
	now := max(r.follower.applied.Header.Timestamp, protocol.NewTimestamp(r.config.Loop.Now()))
	if lead := operation.ID.Timestamp().Sub(now); lead > r.network.OperationTTL/2 {
		return fmt.Errorf("%w: the timestamp of ID %s is %s ahead of the network's time", ErrInvalidOperation, operation.ID, lead)
	}
	if r.fillsRestrictedShare(r.mempool.mempoolUsage) && r.machine.IsChainBlocked(operation.Chain) {
		return fmt.Errorf("%w: too few validators run chain %d for a quorum", ErrOverloaded, operation.Chain)
	}
	if sender.OutboxCount() < r.options.MaxChannelBacklog {
		return nil
	}
	var recipients []protocol.ChainID
	switch operation.Kind {
	case protocol.OperationPublish:
		recipients = sender.State().Subscribers
	case protocol.OperationSubscribe, protocol.OperationUnsubscribe:
		recipients = append(recipients, operation.Target)
	case protocol.OperationTransfer:
		for index := range operation.Legs {
			recipients = append(recipients, operation.Legs[index].FirstHop())
		}
	}
	for _, recipient := range recipients {
		if err := r.checkBacklog(sender, recipient); err != nil {
			return err
		}
	}
	return nil
}

func (r *Replica) checkBacklog(sender *chain.Chain, recipient protocol.ChainID) error {
	backlog, err := sender.CountBacklog(recipient)
	if err == nil && backlog >= r.options.MaxChannelBacklog {
		return fmt.Errorf("%w: %d from chain %d to chain %d", ErrBackpressure, backlog, sender.ID(), recipient)
	}
	return err
}

// canDeferVerification reports whether the unverified entries can wait for a larger, and so
// cheaper, signature group. They can while the leader's own proposal lacks its certificate.
func (r *Replica) canDeferVerification() bool {
	return r.isProposalOpen() && r.proposer.nextProposer == r.self && r.mempool.countUnverified() <= maxSmallGroupSignatures &&
		r.config.Loop.Now().Sub(r.proposer.lastProposalTime) < r.options.MaintenanceInterval
}

// verifyAdmitted checks, as one batch, the signatures that arrived since the previous check began.
func (r *Replica) verifyAdmitted() {
	pool := &r.mempool
	if pool.verifying != nil || pool.countUnverified() == 0 {
		return
	}
	pool.checkPrecedesProposal = pool.isCheckDeferred && !r.isProposalOpen()
	if pool.isCheckDeferred = r.canDeferVerification(); pool.isCheckDeferred {
		return
	}
	entries := r.takeUnverified()
	if pool.verifying = entries; entries == nil {
		return
	}
	requests := make([]chain.Request, len(entries))
	for index, entry := range entries {
		requests[index] = entry.Request
	}
	var results []error
	r.offloadTask(func() { results = r.verifyAuthorizations(requests) }, func() {
		pool.verifying = nil
		added := entries[:0]
		for index, entry := range entries {
			switch {
			case entry.isFinished:
			case results[index] != nil:
				if entry.source != pool.clients {
					entry.source.restrictedUntil = r.config.Loop.Now().Add(forwarderRestriction)
				}
				pool.finishEntry(entry, Result{Err: results[index]})
			case pool.addVerified(entry):
				if added = append(added, entry); r.machine.IsChainBlocked(entry.Operation.Chain) {
					pool.blockedCount++
				}
			}
		}
		r.forwardOperations(added, r.proposer.nextProposer)
	})
}

// resolveOperations answers the operations of execution, which the ledger has committed.
func (r *Replica) resolveOperations(execution *ledger.Execution) {
	pool, now := &r.mempool, r.config.Loop.Now()
	if pool.count == 0 {
		return
	}
	verified, previousCount, clientCount, clientDelay := pool.listEntries(), pool.count, 0, time.Duration(0)
	for request, outcome := range execution.IterateOutcomes {
		entry := cmp.Or(pool.entries[request.Digest], pool.unverifiedByDigest[request.Digest])
		switch {
		case entry == nil:
			continue
		case r.ledger.IsRunning(request.Operation.Chain):
			pool.finishEntry(entry, Result{Outcome: outcome})
		case !r.finishIfDecided(entry):
			continue
		}
		if entry.source == pool.clients {
			clientCount, clientDelay = clientCount+1, clientDelay+now.Sub(entry.arrivalTime)
		}
		if entry.checkTime.After(pool.servedTime) {
			pool.servedTime = entry.checkTime
		}
	}
	if pool.count == previousCount {
		return
	}
	if len(verified) > 0 && verified[0].isFinished {
		r.proposer.progressTime = now
	}
	targetDelay := operationDelayBatches * r.proposer.sizer.getTargetDuration(r.options)
	pool.limiter.recordCompletions(now, clientCount, clientDelay/time.Duration(max(clientCount, 1)), targetDelay)
}

// finishIfDecided ends an admitted operation that the certified state decides,
// or that this node can no longer follow.
func (r *Replica) finishIfDecided(entry *mempoolEntry) bool {
	_, result, isDecided := r.findResult(&entry.Request)
	if !isDecided {
		return false
	}
	if err := result.Err; err != nil && !errors.Is(err, ErrExpired) && !errors.Is(err, ErrConflict) {
		result.Err = newInterruption(err)
	}
	result.Repeated = false
	r.mempool.finishEntry(entry, result)
	return true
}

func newInterruption(cause error) error { return fmt.Errorf("%w: %s", ErrInterrupted, cause.Error()) }
