package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// channelAudit is what is known about one channel of a pruned network.
type channelAudit struct {
	channel
	// confirmedCount is the number of messages that client histories prove were sent.
	confirmedCount, sent, acknowledged, received protocol.Sequence
}

// checkChannels reads the counters of each channel that has a message in flight or in a
// client history. Senders are read first, so that every ack precedes the recipient's answer.
func (a *auditor) checkChannels(ctx context.Context) error {
	bySender, byRecipient := make([][]*channelAudit, len(a.partitions)), make([][]*channelAudit, len(a.partitions))
	err := a.forEachPartition(func(p *partition) error {
		bySender[p.id] = p.listKnownChannels()
		return p.queryChannels(ctx, bySender[p.id], true)
	})
	if err != nil {
		return err
	}
	for _, audited := range slices.Concat(bySender...) {
		id := a.genesis.PartitionOf(audited.recipient)
		byRecipient[id] = append(byRecipient[id], audited)
	}
	return a.forEachPartition(func(p *partition) error {
		if err := p.queryChannels(ctx, byRecipient[p.id], false); err != nil {
			return err
		}
		for _, audited := range byRecipient[p.id] {
			if audited.sent < audited.confirmedCount {
				a.addViolation(CheckClientResults, "chain %d has sent %d messages to chain %d, but %d payments were confirmed",
					audited.sender, audited.sent, audited.recipient, audited.confirmedCount)
			}
			if audited.received < audited.acknowledged {
				a.addViolation(CheckOutboxes, "message %d from chain %d left the outbox before chain %d consumed it", audited.received+1, audited.sender, audited.recipient)
			}
		}
		p.removeReceived(byRecipient[p.id])
		return nil
	})
}

// removeReceived removes from inFlight the listed messages that only wait for an ack.
func (p *partition) removeReceived(channels []*channelAudit) {
	received := map[channel]protocol.Sequence{}
	for key := range p.inFlight {
		received[key.channel] = 0
	}
	for _, audited := range channels {
		if _, found := received[audited.channel]; found {
			received[audited.channel] = audited.received
		}
	}
	for key := range p.inFlight {
		if key.sequence <= received[key.channel] {
			delete(p.inFlight, key)
		}
	}
}

// listKnownChannels returns the channels to check whose sender is in the partition.
func (p *partition) listKnownChannels() (channels []*channelAudit) {
	counts := map[channel]protocol.Sequence{}
	for _, destination := range p.partitions {
		for key := range destination.inFlight {
			if p.getPartition(key.sender) == p {
				counts[key.channel] = 0
			}
		}
	}
	for key, results := range p.clientResults {
		if applied := results.findApplied(); applied != nil {
			counts[channel{key.chain, applied.firstHop}]++
		}
	}
	for key, count := range counts {
		channels = append(channels, &channelAudit{channel: key, confirmedCount: count})
	}
	return channels
}

func (p *partition) queryChannels(ctx context.Context, channels []*channelAudit, atSender bool) error {
	chunks := slices.Collect(slices.Chunk(channels, cairnv1.MaxReadItems))
	return p.runCalls(len(chunks), func(chunkIndex int) error {
		request := &cairnv1.GetChannelsRequest{Partition: uint32(p.id), Options: p.buildReadOptions()}
		for _, audited := range chunks[chunkIndex] {
			query := &cairnv1.ChannelQuery{Chain: uint64(audited.recipient), Sender: (*uint64)(&audited.sender)}
			if atSender {
				query.Chain, query.Sender, query.Recipient = uint64(audited.sender), nil, (*uint64)(&audited.recipient)
			}
			request.Queries = append(request.Queries, query)
		}
		response, err := nodepool.Call(ctx, p.listCandidates(chunkIndex), DefaultNodeTimeout, func(ctx context.Context, target *node) (*cairnv1.GetChannelsResponse, error) {
			response, err := target.Service.GetChannels(ctx, request)
			if err == nil && (len(response.States) != len(request.Queries) || slices.ContainsFunc(response.States, hasError)) {
				err = cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE, "some chains are not available")
			}
			return response, err
		})
		if err != nil {
			return fmt.Errorf("read channel counters: %w", err)
		}
		p.observePosition(response.Position)
		for index, state := range response.States {
			audited := chunks[chunkIndex][index]
			if atSender {
				audited.sent, audited.acknowledged = protocol.Sequence(state.Sent), protocol.Sequence(state.Sent-state.Backlog)
			} else {
				audited.received = protocol.Sequence(state.Received)
			}
		}
		return nil
	})
}

func hasError(state *cairnv1.ChannelState) bool { return state.Error != nil }
