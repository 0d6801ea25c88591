package netstatus

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

const (
	// maxExplainedMessages bounds the outbox entries that ExplainDelivery reads.
	maxExplainedMessages = 100_000
	// stallAge is the age above which a message is no longer taken to be in transit.
	stallAge          = 5 * time.Second
	channelsPerLookup = 1000
	lookupTimeout     = 3 * time.Second
)

// Cause is why a channel has undelivered messages.
type Cause string

// The causes. Only CauseInTransit needs no action.
const (
	CauseInTransit        Cause = "in_transit"
	CauseNoQuorum         Cause = "no_quorum"
	CauseChainUnavailable Cause = "chain_unavailable"
	CauseNotArriving      Cause = "not_arriving"
	CauseParked           Cause = "parked"
)

// ChannelReport explains the backlog from one chain to one recipient.
type ChannelReport struct {
	Recipient protocol.ChainID `json:"recipient"`
	Messages  uint64           `json:"messages"`
	// Consumed counts the Messages that have arrived and lack only their ack.
	Consumed uint64 `json:"consumed"`
	// Parked counts the messages of the sender in the recipient's inbox, which has InboxMessages in all. Messages has
	// only those of them that lack an ack. Parked is 0 if the inbox cannot be read, and both are unless it is overdue.
	Parked        uint64 `json:"parked,omitempty"`
	InboxMessages uint64 `json:"inbox_messages,omitempty"`
	// OldestID is the operation that sent the oldest of them.
	OldestID    string `json:"oldest_id"`
	OldestAgeMs int64  `json:"oldest_age_ms"`
	// UndeliveredID is the operation of the oldest message that is not known to have arrived, or empty.
	UndeliveredID    string `json:"undelivered_id,omitempty"`
	UndeliveredAgeMs int64  `json:"undelivered_age_ms,omitempty"`
	Cause            Cause  `json:"cause"`
	Explanation      string `json:"explanation"`

	entries []*cairnv1.OutboxEntry
}

// DeliveryReport explains the outbox of one chain.
type DeliveryReport struct {
	Chain    protocol.ChainID `json:"chain"`
	Messages int              `json:"messages"`
	// Truncated reports that the outbox has more than Messages entries.
	Truncated bool `json:"truncated"`
	// Channels is sorted by age, oldest first. Those that lack only acks are last.
	Channels []*ChannelReport `json:"channels"`
}

// ExplainDelivery names what keeps each message of chain sender in its outbox or in an inbox.
func (s *Survey) ExplainDelivery(ctx context.Context, network *client.Client, sender protocol.ChainID) (*DeliveryReport, error) {
	report, err := s.summarizeOutbox(ctx, network, sender)
	if err != nil {
		if cause, explanation := s.explainChain(network.Network(), sender); cause != "" {
			err = fmt.Errorf("%s: %w", explanation, err)
		}
		return nil, fmt.Errorf("read the outbox of chain %d: %w", sender, err)
	}
	recipients := make([]protocol.ChainID, len(report.Channels))
	for index, channel := range report.Channels {
		recipients[index] = channel.Recipient
	}
	received := ReadReceivedSequences(ctx, network, sender, recipients)
	for _, channel := range report.Channels {
		channel.setReceived(received[channel.Recipient])
	}
	s.addParkedMessages(ctx, network, report)
	for _, channel := range report.Channels {
		channel.Cause, channel.Explanation = s.explainChannel(network.Network(), sender, channel)
	}
	slices.SortStableFunc(report.Channels, func(a, b *ChannelReport) int {
		return cmp.Or(cmp.Compare(b.UndeliveredAgeMs, a.UndeliveredAgeMs), cmp.Compare(b.OldestAgeMs, a.OldestAgeMs))
	})
	return report, nil
}

// readOutboxPage accepts a stale page only if no surveyed node has applied a later batch.
func (s *Survey) readOutboxPage(ctx context.Context, network *client.Client, sender protocol.ChainID, after *cairnv1.Message) (*cairnv1.ListOutboxResponse, error) {
	options := client.ReadOptions{AllowStale: true}
	page, err := network.ListOutbox(ctx, sender, after, options)
	for _, status := range s.iterateReplicas(int(network.Network().PartitionOf(sender))) {
		options.MinBatchHeight = max(options.MinBatchHeight, protocol.BatchHeight(status.BatchHeight))
	}
	if position := page.GetPosition(); position.GetStale() && position.BatchHeight < uint64(options.MinBatchHeight) {
		return network.ListOutbox(ctx, sender, after, options)
	}
	return page, err
}

func (s *Survey) summarizeOutbox(ctx context.Context, network *client.Client, sender protocol.ChainID) (*DeliveryReport, error) {
	report := &DeliveryReport{Chain: sender, Truncated: true, Channels: []*ChannelReport{}}
	for last := (*cairnv1.Message)(nil); report.Truncated && report.Messages < maxExplainedMessages; {
		page, err := s.readOutboxPage(ctx, network, sender, last)
		if err != nil {
			return nil, err
		}
		for _, entry := range page.Entries {
			if message := entry.Message; last == nil || message.Recipient != last.Recipient {
				report.Channels = append(report.Channels, &ChannelReport{
					Recipient: protocol.ChainID(message.Recipient), OldestID: message.OperationId,
					OldestAgeMs: time.Now().UnixMilli() - entry.TimestampMs,
				})
			}
			channel := report.Channels[len(report.Channels)-1]
			channel.Messages, channel.entries = channel.Messages+1, append(channel.entries, entry)
			last = entry.Message
		}
		report.Messages, report.Truncated = report.Messages+len(page.Entries), page.HasMore
	}
	return report, nil
}

// setReceived divides the messages at the last sequence that the recipient has consumed.
func (c *ChannelReport) setReceived(sequence uint64) {
	for _, entry := range c.entries {
		if entry.Message.Sequence > sequence {
			c.UndeliveredID, c.UndeliveredAgeMs = entry.Message.OperationId, max(1, time.Now().UnixMilli()-entry.TimestampMs)
			return
		}
		c.Consumed++
	}
}

// ReadReceivedSequences returns the last sequence from sender that each of recipients has consumed.
// It omits a recipient that cannot be read within lookupTimeout.
func ReadReceivedSequences(ctx context.Context, network *client.Client, sender protocol.ChainID, recipients []protocol.ChainID) map[protocol.ChainID]uint64 {
	received := map[protocol.ChainID]uint64{}
	for recipient, state := range readIncomingStates(ctx, network, sender, recipients) {
		received[recipient] = state.Received
	}
	return received
}

// readIncomingStates is ReadReceivedSequences with the whole answers.
func readIncomingStates(ctx context.Context, network *client.Client, sender protocol.ChainID, recipients []protocol.ChainID,
) map[protocol.ChainID]*cairnv1.ChannelState {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	groups := map[protocol.PartitionID][]*cairnv1.ChannelQuery{}
	for _, recipient := range recipients {
		partition := network.Network().PartitionOf(recipient)
		groups[partition] = append(groups[partition], &cairnv1.ChannelQuery{Chain: uint64(recipient), Sender: new(uint64(sender))})
	}
	var lookups sync.WaitGroup
	var mutex sync.Mutex
	states := map[protocol.ChainID]*cairnv1.ChannelState{}
	for partition, group := range groups {
		for queries := range slices.Chunk(group, channelsPerLookup) {
			lookups.Go(func() {
				response, _ := network.GetChannels(ctx, partition, queries, client.ReadOptions{AllowStale: true})
				mutex.Lock()
				defer mutex.Unlock()
				for index, query := range queries[:min(len(queries), len(response.GetStates()))] {
					if state := response.States[index]; state.Error == nil {
						states[protocol.ChainID(query.Chain)] = state
					}
				}
			})
		}
	}
	lookups.Wait()
	return states
}

func (s *Survey) explainChannel(network *protocol.Network, sender protocol.ChainID, channel *ChannelReport) (Cause, string) {
	if channel.InboxMessages > 0 {
		return s.explainInbox(network, channel)
	}
	source, destination, prefix := sender, channel.Recipient, ""
	if channel.Consumed == channel.Messages {
		source, destination, prefix = destination, source, "delivered, and only the ack is missing: "
	}
	if cause, explanation := s.explainChain(network, destination); cause != "" {
		return cause, prefix + explanation
	}
	if channel.OldestAgeMs < stallAge.Milliseconds() {
		return CauseInTransit, prefix + "in transit"
	}
	return CauseNotArriving, prefix + fmt.Sprintf(
		"partition %d has a quorum but includes no delivery from partition %d; check the peer links between their nodes, overload, and held delivery",
		network.PartitionOf(destination), network.PartitionOf(source))
}

// explainChain returns why no block of chain id can be certified, or empty strings.
func (s *Survey) explainChain(network *protocol.Network, id protocol.ChainID) (Cause, string) {
	partition := network.PartitionOf(id)
	voters := map[protocol.PublicKey]bool{}
	var exclusions []string
	for report, status := range s.iterateReplicas(int(partition)) {
		if !s.IsVoter(report, status) {
			continue
		}
		voters[report.Node.Key] = true
		for _, unavailable := range status.Ledger.GetUnavailableChains() {
			if unavailable.Chain == uint64(id) {
				exclusions = append(exclusions, fmt.Sprintf("%s on %s (%s)", unavailable.State, report.Node.Name, unavailable.Cause))
			}
		}
	}
	quorum := s.Committee.Quorum()
	if len(voters)-len(exclusions) >= quorum {
		return "", ""
	}
	if len(voters) >= quorum {
		return CauseChainUnavailable, fmt.Sprintf("fewer than %d validators run chain %d: it is %s", quorum, id, strings.Join(exclusions, ", "))
	}
	return CauseNoQuorum, s.explainNoQuorum(int(partition))
}

// ListChainFailures describes each node on which chain id is stopped, refused or being restored.
func (s *Survey) ListChainFailures(network *protocol.Network, id protocol.ChainID) (failures []string) {
	for report, status := range s.iterateReplicas(int(network.PartitionOf(id))) {
		for _, unavailable := range status.Ledger.GetUnavailableChains() {
			if unavailable.Chain == uint64(id) {
				failures = append(failures, fmt.Sprintf("%s on %s: %s", unavailable.State, report.Node.Name, unavailable.Cause))
			}
		}
	}
	return failures
}
