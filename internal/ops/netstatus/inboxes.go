package netstatus

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// From protocol version 4 on, a message leaves its sender's outbox once it is parked in its recipient's inbox.

// listOverdueInboxes returns the chains whose parked messages some voter reports as overdue.
func (s *Survey) listOverdueInboxes() map[protocol.ChainID]*cairnv1.ParkedChain {
	inboxes := map[protocol.ChainID]*cairnv1.ParkedChain{}
	for partition := range s.PartitionCount {
		for report, status := range s.iterateReplicas(partition) {
			if !s.IsVoter(report, status) {
				continue
			}
			for _, parked := range status.Ledger.GetOverdueInboxes() {
				inboxes[protocol.ChainID(parked.Chain)] = parked
			}
		}
	}
	return inboxes
}

// addParkedMessages adds to report the messages of its chain that wait in overdue inboxes.
func (s *Survey) addParkedMessages(ctx context.Context, network *client.Client, report *DeliveryReport) {
	inboxes := s.listOverdueInboxes()
	recipients := slices.Sorted(maps.Keys(inboxes))
	states := readIncomingStates(ctx, network, report.Chain, recipients)
	for _, recipient := range recipients {
		state, isReadable := states[recipient]
		if isReadable && state.ParkedFromSender == 0 {
			continue
		}
		channel := report.findOrAddChannel(recipient)
		channel.InboxMessages = inboxes[recipient].Messages
		ageMs := inboxes[recipient].OldestMs
		if isReadable {
			ageMs = max(1, time.Now().UnixMilli()-state.OldestParked.GetTimestampMs())
			channel.Parked, channel.UndeliveredID = state.ParkedFromSender, state.OldestParked.GetMessage().GetOperationId()
			channel.OldestID = channel.UndeliveredID // The inbox has earlier messages than the outbox.
		}
		channel.UndeliveredAgeMs, channel.OldestAgeMs = max(channel.UndeliveredAgeMs, ageMs), max(channel.OldestAgeMs, ageMs)
	}
}

func (r *DeliveryReport) findOrAddChannel(recipient protocol.ChainID) *ChannelReport {
	index := slices.IndexFunc(r.Channels, func(channel *ChannelReport) bool { return channel.Recipient == recipient })
	if index < 0 {
		index, r.Channels = len(r.Channels), append(r.Channels, &ChannelReport{Recipient: recipient})
	}
	return r.Channels[index]
}

// explainInbox is explainChannel for a recipient with an overdue inbox.
func (s *Survey) explainInbox(network *protocol.Network, channel *ChannelReport) (Cause, string) {
	prefix := fmt.Sprintf("%d are parked in the recipient's inbox of %d messages: ", channel.Parked, channel.InboxMessages)
	if channel.Parked == 0 {
		prefix = fmt.Sprintf("the recipient's inbox of %d messages cannot be read, and may hold messages of this chain: ", channel.InboxMessages)
	}
	if cause, explanation := s.explainChain(network, channel.Recipient); cause != "" {
		return cause, prefix + explanation
	}
	if channel.OldestAgeMs < stallAge.Milliseconds() {
		return CauseInTransit, prefix + "in transit"
	}
	return CauseParked, prefix + "the recipient consumes its senders' messages in rotation, and a relay waits while a stream that it feeds is full"
}
