package genesis

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Everything in this file affects the manifest roots, so it must give equal results on every
// architecture. It uses only correctly rounded operations, and no product that could be fused with a sum.

const (
	// maxChannelPast and maxOutcomePast bound the length of an account's past, before and from protocol version 4.
	maxChannelPast, maxOutcomePast = 24 * time.Hour, 5 * 366 * 24 * time.Hour
	// maxDailySent bounds the payments that one chain has sent in each day of its past, and so its outcomes.
	maxDailySent = 1 << 28
	// maxPastCheckpoints bounds the work for a network with a short checkpoint interval.
	maxPastCheckpoints = 4096
)

// Traffic is, in test networks, what a chain has sent and received before genesis.
// Its channels and outcomes derive from that, so a small file defines an aged state.
type Traffic struct {
	SentCount, ReceivedCount uint64
	// The payments are spread evenly from Start to End.
	Start, End protocol.Timestamp
}

// GetMaxPastDuration returns the longest past of an account under a protocol version. Before version 4, state grows with it.
func GetMaxPastDuration(version uint32) time.Duration {
	if version < protocol.Version4 {
		return maxChannelPast
	}
	return maxOutcomePast
}

func (t *Traffic) validate(version uint32) error {
	maxDuration := GetMaxPastDuration(version)
	switch maxSent := max(uint64(t.End.Sub(t.Start)/maxChannelPast), 1) * maxDailySent; {
	case *t == Traffic{}:
	case t.Start < 0 || t.End <= t.Start || int64(t.End-t.Start) > maxDuration.Milliseconds():
		return fmt.Errorf("its past is from %d to %d ms, expected a length of 1ms to %s", t.Start, t.End, maxDuration)
	case t.SentCount > maxSent:
		return fmt.Errorf("it has sent %d payments before genesis, expected at most %d", t.SentCount, maxSent)
	}
	return nil
}

// PastChannels defines the channels that exist at genesis. The expected number of payments
// between two chains is proportional to the SentCount of one and the ReceivedCount of the other.
// A hash of their IDs decides the rest, so each end is computed without the other.
type PastChannels struct {
	// The weights of senders sum to 1, and that of a recipient is its ReceivedCount. Both are in ID order.
	senders, recipients []endpoint
}

type endpoint struct {
	id     protocol.ChainID
	weight float64
}

// LoadPastChannels returns the channels that accounts define.
func LoadPastChannels(accounts Accounts) (channels PastChannels, _ error) {
	var totalSent float64
	for account, err := range accounts.IterateAll() {
		if err != nil {
			return PastChannels{}, err
		}
		if count := float64(account.Past.SentCount); count > 0 {
			channels.senders, totalSent = append(channels.senders, endpoint{account.ID, count}), totalSent+count
		}
		if count := float64(account.Past.ReceivedCount); count > 0 {
			channels.recipients = append(channels.recipients, endpoint{account.ID, count})
		}
	}
	for index := range channels.senders {
		channels.senders[index].weight /= totalSent
	}
	return channels, nil
}

// IsEmpty reports that no channel has a message at genesis.
func (p *PastChannels) IsEmpty() bool { return len(p.senders) == 0 }

// CountMessages returns the last sequence that senderID has sent, and recipientID has consumed, at genesis.
func (p *PastChannels) CountMessages(senderID, recipientID protocol.ChainID) protocol.Sequence {
	sender, recipient := findEndpoint(p.senders, senderID), findEndpoint(p.recipients, recipientID)
	count, _, _ := drawUses(hashChannel(senderID, recipientID), sender.weight*recipient.weight)
	return count
}

func findEndpoint(endpoints []endpoint, id protocol.ChainID) endpoint {
	if index, found := slices.BinarySearchFunc(endpoints, id, func(e endpoint, id protocol.ChainID) int { return cmp.Compare(e.id, id) }); found {
		return endpoints[index]
	}
	return endpoint{id: id}
}

func hashChannel(sender, recipient protocol.ChainID) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	mixed := (uint64(sender)*multiplier ^ uint64(recipient)) * multiplier
	mixed = (mixed ^ mixed>>32) * multiplier
	return mixed ^ mixed>>32
}

// drawUses returns the message count of a channel with Poisson arrivals, and the ages of its first
// and last use as fractions of the past.
func drawUses(hash uint64, expectedCount float64) (count protocol.Sequence, firstAge, lastAge float64) {
	lastAge = drawExponential(uint32(hash>>32)) / expectedCount
	if expectedCount == 0 || lastAge >= 1 {
		return 0, 0, 0
	}
	return 1 + protocol.Sequence(expectedCount*(1-lastAge)), max(1-drawExponential(uint32(hash))/expectedCount, 0), lastAge
}

// drawExponential approximates -ln(1-u) for u = uniform/2^32, and is never below u.
func drawExponential(uniform uint32) float64 {
	u := float64(float64(uniform) / (1 << 32))
	root := math.Sqrt(1 - u)
	return max(2*(1-root)/math.Sqrt(root), u)
}

// generatePast overwrites past with that of account.
func (p *PastChannels) generatePast(past *chain.Past, account *Account, parameters *protocol.Parameters) {
	past.CheckpointCount = int(min(max(account.Past.End.Sub(account.Past.Start)/parameters.CheckpointInterval, 1), maxPastCheckpoints))
	past.Channels = past.Channels[:0]
	addChannels(past, findEndpoint(p.senders, account.ID), p.recipients, true)
	outgoingCount := len(past.Channels)
	addChannels(past, findEndpoint(p.recipients, account.ID), p.senders, false)
	if outgoingCount > 0 && outgoingCount < len(past.Channels) {
		past.Channels = mergeDirections(past.Channels)
	}
	past.OperationIDs = appendOperationIDs(past.OperationIDs[:0], account, parameters.OutcomeRetention)
}

func addChannels(past *chain.Past, own endpoint, peers []endpoint, isOutgoing bool) {
	if own.weight == 0 {
		return
	}
	countIntervals := func(age float64) int { return min(int(age*float64(past.CheckpointCount)), past.CheckpointCount-1) }
	for _, peer := range peers {
		sender, recipient := peer.id, own.id
		if isOutgoing {
			sender, recipient = own.id, peer.id
		}
		hash, expectedCount := hashChannel(sender, recipient), own.weight*peer.weight
		if float64(uint32(hash>>32)) > expectedCount*(1<<32) { // This excludes most pairs without a square root.
			continue
		}
		if count, firstAge, lastAge := drawUses(hash, expectedCount); count > 0 {
			channel := chain.Channel{Received: count}
			if isOutgoing {
				channel = chain.Channel{Sent: count}
			}
			past.Channels = append(past.Channels, chain.PastChannel{
				Peer: peer.id, Channel: channel, FirstUseAge: countIntervals(firstAge), LastUseAge: countIntervals(lastAge),
			})
		}
	}
}

// mergeDirections sorts channels, in which the outgoing precede the incoming, and joins those with one peer.
func mergeDirections(channels []chain.PastChannel) []chain.PastChannel {
	slices.SortStableFunc(channels, func(a, b chain.PastChannel) int { return cmp.Compare(a.Peer, b.Peer) })
	for index := 1; index < len(channels); index++ {
		if channels[index-1].Peer == channels[index].Peer {
			channels[index-1].Received = channels[index].Received
		}
	}
	return slices.CompactFunc(channels, func(a, b chain.PastChannel) bool { return a.Peer == b.Peer })
}

// appendOperationIDs appends the IDs of the payments that account has sent within retention of the end of its past.
func appendOperationIDs(ids []protocol.OperationID, account *Account, retention time.Duration) []protocol.OperationID {
	if account.Kind == protocol.ChainRelay { // It forwards without operations.
		return ids
	}
	traffic, random := &account.Past, rand.NewPCG(uint64(account.ID), binary.BigEndian.Uint64(account.Owner[:]))
	pastMilliseconds := uint64(traffic.End - traffic.Start)
	retainedMilliseconds := min(pastMilliseconds, uint64(retention.Milliseconds()))
	for range (traffic.SentCount*retainedMilliseconds + random.Uint64()%pastMilliseconds) / pastMilliseconds {
		var entropy [16]byte
		binary.BigEndian.PutUint64(entropy[:], random.Uint64())
		binary.BigEndian.PutUint64(entropy[8:], random.Uint64())
		ids = append(ids, protocol.ComposeOperationID(traffic.End-protocol.Timestamp(random.Uint64()%retainedMilliseconds), entropy))
	}
	slices.SortFunc(ids, func(a, b protocol.OperationID) int { return slices.Compare(a[:], b[:]) })
	return ids
}
