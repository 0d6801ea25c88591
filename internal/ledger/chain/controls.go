package chain

import (
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// flagControls, in the encoded kind of a State, means that Controls follow. A chain
// that has none keeps the encoding, and so the state hash, of protocol version 1.
const flagControls protocol.ChainKind = 0x40

// Controls is the state of a chain's quotas and of its consent to subscribers.
type Controls struct {
	// Quota holds the limits that the registrar has set.
	Quota protocol.Quota
	// ApprovedSubscribers is sorted, and shared between versions, so it must not be modified.
	ApprovedSubscribers []protocol.ChainID

	unpaidBytes, placeholders hourlyUsage
	subscriptionPolicy        protocol.SubscriptionPolicy // 0 for the default
}

func (c *Controls) isZero() bool {
	return c.Quota == protocol.Quota{} && len(c.ApprovedSubscribers) == 0 &&
		c.unpaidBytes == hourlyUsage{} && c.placeholders == hourlyUsage{} && c.subscriptionPolicy == 0
}

func (c *Controls) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarints(c.Quota.AppendTo(buffer), c.ApprovedSubscribers)
	for _, usage := range [...]hourlyUsage{c.unpaidBytes, c.placeholders} {
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, usage.amount), usage.hour)
	}
	return append(buffer, byte(c.subscriptionPolicy))
}

func (c *Controls) decode(reader *codec.Reader) {
	c.Quota = protocol.ReadQuota(reader)
	c.ApprovedSubscribers = codec.ReadUvarints[protocol.ChainID](reader, protocol.MaxSubscribers)
	c.unpaidBytes = hourlyUsage{reader.ReadUvarint(), reader.ReadUvarint()}
	c.placeholders = hourlyUsage{reader.ReadUvarint(), reader.ReadUvarint()}
	c.subscriptionPolicy = protocol.SubscriptionPolicy(reader.ReadUint8())
}

// hourlyUsage is a counter from which each new hour of certified time subtracts the hourly limit.
type hourlyUsage struct{ amount, hour uint64 }

// addAmount returns u at time now, increased by amount.
func (u hourlyUsage) addAmount(amount, hourlyLimit uint64, now protocol.Timestamp) hourlyUsage {
	hour := uint64(now) / uint64(time.Hour.Milliseconds())
	if elapsed := max(hour, u.hour) - u.hour; elapsed <= u.amount/hourlyLimit {
		amount += u.amount - elapsed*hourlyLimit
	}
	return hourlyUsage{amount, hour}
}

// GetSubscriptionPolicy returns the policy that applies from protocol.Version2 on. By
// default a relay needs approval, because its events copy the payments that it forwards.
func (s *State) GetSubscriptionPolicy() protocol.SubscriptionPolicy {
	switch {
	case s.Controls.subscriptionPolicy != 0:
		return s.Controls.subscriptionPolicy
	case s.Kind == protocol.ChainRelay:
		return protocol.SubscriptionsApproved
	}
	return protocol.SubscriptionsOpen
}

func (e *executor) acceptsSubscriber(id protocol.ChainID) bool {
	return !e.context.Epoch.HasVersion(protocol.Version2) || e.state.GetSubscriptionPolicy() == protocol.SubscriptionsOpen ||
		slices.Contains(e.state.Controls.ApprovedSubscribers, id)
}

// insertSubscriber returns a sorted copy of ids with id, unless ids has it or is full.
func insertSubscriber(ids []protocol.ChainID, id protocol.ChainID) []protocol.ChainID {
	if index, found := slices.BinarySearch(ids, id); !found && len(ids) < protocol.MaxSubscribers {
		return slices.Concat(ids[:index], []protocol.ChainID{id}, ids[index:])
	}
	return ids
}

// removeSubscriber returns ids without id, and does not modify ids.
func removeSubscriber(ids []protocol.ChainID, id protocol.ChainID) []protocol.ChainID {
	if index, found := slices.BinarySearch(ids, id); found {
		return slices.Concat(ids[:index], ids[index+1:])
	}
	return ids
}
