package api

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// relayCheckInterval is how long a relay with a small outbox is taken to stay uncongested.
	relayCheckInterval = time.Second
	// lookupSuspension is how long recipients go unchecked after a lookup in their
	// partition failed, so that its outage does not slow the senders' partitions.
	lookupSuspension = 5 * time.Second
)

// recipientCache remembers which admission checks need no lookup. An opened chain never changes
// its kind, so only a relay's backlog expires. A closed chain passes the check, and refunds the credit.
type recipientCache struct {
	mutex            sync.RWMutex
	opened           map[protocol.ChainID]bool
	uncongestedUntil map[protocol.ChainID]time.Time
	suspendedUntil   map[protocol.PartitionID]time.Time
}

func newRecipientCache() *recipientCache {
	return &recipientCache{
		opened:           map[protocol.ChainID]bool{},
		uncongestedUntil: map[protocol.ChainID]time.Time{},
		suspendedUntil:   map[protocol.PartitionID]time.Time{},
	}
}

// admissionCheck is a submission and the lookups that decide it. A lookup whose
// query has a recipient is about a relay.
type admissionCheck struct {
	submission *submission
	lookups    []*channelLookup
}

// admitSubmissions refuses transfers to unopened chains and through congested
// relays, and passes the rest to submit, in one or more calls. The checks are
// advisory: a transfer whose recipient cannot be looked up is admitted, and a
// refund protects its money.
func (s *Server) admitSubmissions(ctx context.Context, p *partition, submissions []*submission, submit func([]*submission)) {
	admitted := submissions[:0]
	var checks []admissionCheck
	now := time.Now()
	s.recipients.mutex.RLock()
	for _, entry := range submissions {
		if lookups := s.recipients.listLookups(s.network, entry, now); len(lookups) > 0 {
			checks = append(checks, admissionCheck{entry, lookups})
		} else {
			admitted = append(admitted, entry)
		}
	}
	s.recipients.mutex.RUnlock()
	if len(admitted) > 0 {
		submit(admitted)
	}
	if len(checks) > 0 {
		s.startTask(func() { s.runAdmissionChecks(ctx, p, checks, submit) })
	}
}

// listCheckedLegs returns the legs whose chains must have been opened: those of a transfer or a new hold, or the sweep of a closure.
func listCheckedLegs(operation *protocol.Operation) []protocol.Leg {
	if operation.Kind == protocol.OperationCloseChain {
		return []protocol.Leg{{Recipient: operation.Target}}
	}
	return operation.Legs
}

// listLookups returns what the cache cannot tell about entry. The caller holds the mutex.
func (c *recipientCache) listLookups(network *protocol.Network, entry *submission, now time.Time) (lookups []*channelLookup) {
	add := func(id protocol.ChainID, recipient *uint64) {
		if now.After(c.suspendedUntil[network.PartitionOf(id)]) {
			lookups = append(lookups, &channelLookup{query: &cairnv1.ChannelQuery{Chain: uint64(id), Recipient: recipient}})
		}
	}
	// A large transfer can congest a relay by itself, so the next one must not rely on the cache.
	var checkedRelays map[protocol.ChainID]bool
	if len(entry.operation.Legs) > engine.RelayShare {
		checkedRelays = map[protocol.ChainID]bool{}
	}
	for _, leg := range listCheckedLegs(entry.operation) {
		if !entry.request.SkipRecipientCheck && !c.opened[leg.Recipient] {
			add(leg.Recipient, nil)
		}
		if leg.HasVia && (now.After(c.uncongestedUntil[leg.Via]) || checkedRelays != nil && !checkedRelays[leg.Via]) {
			add(leg.Via, new(uint64(leg.Recipient)))
			if checkedRelays != nil {
				checkedRelays[leg.Via] = true
			}
		}
	}
	return lookups
}

func (s *Server) runAdmissionChecks(ctx context.Context, p *partition, checks []admissionCheck, submit func([]*submission)) {
	var lookups []*channelLookup
	for _, check := range checks {
		lookups = append(lookups, check.lookups...)
	}
	s.lookUpChannels(lookups)
	for _, lookup := range lookups {
		if lookup.isIndirect && lookup.deniesChain() { // A refusal would pass on an answer without a proof.
			lookup.state.Error = errUnproven
		}
	}
	s.recipients.recordLookups(s.network, lookups, s.config.Limits.RelayBacklog)

	var admitted []*submission
	refusals := map[*submission]*cairnv1.Error{}
	for _, check := range checks {
		if failure := check.findRefusal(s.config.Limits.RelayBacklog, s.recipients.hasUnknownRelayedRecipient(check.submission.operation)); failure != nil {
			refusals[check.submission] = failure
		} else {
			admitted = append(admitted, check.submission)
		}
	}
	if len(refusals) > 0 {
		admitted = append(admitted, s.refuseNewOperations(ctx, p, refusals)...)
	}
	submit(admitted)
}

// refuseNewOperations fails the refused submissions that could still execute. It
// returns the others, whose outcome, expiry or first operation the replica must report instead.
func (s *Server) refuseNewOperations(ctx context.Context, p *partition, refusals map[*submission]*cairnv1.Error) (decided []*submission) {
	isNew, _, err := readState(ctx, p, nil, func(view *replica.View) (map[*submission]bool, error) {
		isNew := map[*submission]bool{}
		streams, hasStreams := view.ChainReader.(engine.StreamReader)
		for entry, failure := range refusals {
			if sender, err := view.ReadChain(entry.operation.Chain); err == nil {
				_, executed, err := sender.FindOutcome(entry.operation.ID)
				age := view.Certificate().Header.Timestamp.Sub(entry.operation.ID.Timestamp())
				isNew[entry] = err == nil && !executed && age <= s.network.OperationTTL
			}
			if isNew[entry] && hasStreams && streams.IsKeyInUse(entry.operation) {
				isNew[entry] = false
				entry.waivedRefusal.Store(failure)
			}
		}
		return isNew, nil
	})
	for entry, failure := range refusals {
		if err == nil && isNew[entry] {
			entry.fail(failure)
		} else {
			decided = append(decided, entry)
		}
	}
	return decided
}

func (c *recipientCache) recordLookups(network *protocol.Network, lookups []*channelLookup, backlogLimit uint64) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, lookup := range lookups {
		id, state := protocol.ChainID(lookup.query.Chain), lookup.state
		if state == nil {
			c.suspendedUntil[network.PartitionOf(id)] = now.Add(lookupSuspension)
		}
		if !lookup.hasState() || state.Kind == cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER {
			continue
		}
		evictIfFull(c.opened, maxCachedChains)
		c.opened[id] = true
		if backlogLimit > 0 && max(state.CountRelayLoad(), state.SubscriberBacklog) >= backlogLimit {
			delete(c.uncongestedUntil, id)
		} else if state.Kind == cairnv1.ChainKind_CHAIN_KIND_RELAY {
			evictIfFull(c.uncongestedUntil, maxCachedChains)
			c.uncongestedUntil[id] = now.Add(relayCheckInterval)
		}
	}
}

// hasUnknownRelayedRecipient reports whether a leg through a relay may create a placeholder.
func (c *recipientCache) hasUnknownRelayedRecipient(operation *protocol.Operation) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return slices.ContainsFunc(operation.Legs, func(leg protocol.Leg) bool { return leg.HasVia && !c.opened[leg.Recipient] })
}

// findOutboxLimit returns the size of a relay's outbox at which it takes no transfer with legCount legs. A payer is
// charged for a placeholder only by its refund, and the relay's ack has emptied the payer's own outbox before that.
func findOutboxLimit(backlogLimit uint64, legCount int, mayCreatePlaceholders bool) uint64 {
	switch {
	case legCount > 1 && mayCreatePlaceholders:
		return protocol.MaxLegs
	case legCount > engine.RelayShare:
		return engine.ComputeRelayCongestionLimit(backlogLimit)
	}
	return engine.ComputeOutboxLimit(backlogLimit)
}

func (c admissionCheck) findRefusal(backlogLimit uint64, mayCreatePlaceholders bool) *cairnv1.Error {
	outboxLimit := findOutboxLimit(backlogLimit, len(c.submission.operation.Legs), mayCreatePlaceholders)
	for _, lookup := range c.lookups {
		id, state, isRelay := lookup.query.Chain, lookup.state, lookup.query.Recipient != nil
		switch {
		case !lookup.hasState():
		case isRelay && backlogLimit > 0 && state.Backlog >= backlogLimit:
			return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_BACKPRESSURE,
				"relay %d has %d undelivered messages for chain %d; the limit is %d", id, state.Backlog, *lookup.query.Recipient, backlogLimit)
		case isRelay && backlogLimit > 0 && state.SubscriberBacklog >= backlogLimit:
			return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_BACKPRESSURE,
				"relay %d has %d undelivered events for one of its subscribers; the limit is %d", id, state.SubscriberBacklog, backlogLimit)
		case isRelay && state.Kind == cairnv1.ChainKind_CHAIN_KIND_RELAY && state.CountRelayLoad() >= outboxLimit:
			return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_BACKPRESSURE,
				"relay %d has %d undelivered messages; the limit for this transfer is %d", id, state.CountRelayLoad(), outboxLimit)
		case c.submission.request.SkipRecipientCheck:
		case isRelay && state.Kind != cairnv1.ChainKind_CHAIN_KIND_RELAY:
			return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT, "via chain %d is not a relay", id)
		case state.Kind == cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER:
			return cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_RECIPIENT, "recipient chain %d has not been opened", id)
		}
	}
	return nil
}
