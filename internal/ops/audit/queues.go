package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// This file holds the start of an audit from state in protocol version 4.

// listedStreams is the state of a partition's streams after one batch, as a node has reported it.
type listedStreams struct {
	witness
	timestamp protocol.Timestamp
	states    []v4.StreamState
}

// queuePage is a parsed answer to ListQueue.
type queuePage struct {
	listedStreams
	messages  []timedMessage
	nextToken []byte
}

// listQueues finds the messages in flight at the start cut. One that no block consumes within the end cut
// is in its stream or in the inbox all the time between the cuts, or a batch between them parks it.
func (a *auditor) listQueues(ctx context.Context) error {
	inboxes := make([][]timedMessage, len(a.partitions))
	first, second := make([]listedStreams, len(a.partitions)), make([]listedStreams, len(a.partitions))
	unacked := make([][][]timedMessage, len(a.partitions))
	err := a.forEachPartition(func(p *partition) (err error) {
		inboxes[p.id], first[p.id], err = p.version4.listQueue(ctx, nil)
		return err
	})
	if err != nil {
		return err
	}
	err = a.forEachPartition(func(p *partition) error {
		unacked[p.id] = make([][]timedMessage, len(a.partitions))
		err := p.runCalls(len(a.partitions), func(destination int) (err error) {
			if state := first[p.id].states[destination]; state.Acked.Length < state.Sent.Length {
				unacked[p.id][destination], _, err = p.version4.listQueue(ctx, new(uint32(destination)))
			}
			return err
		})
		if err != nil {
			return err
		}
		page, err := p.version4.readQueuePage(ctx, &cairnv1.ListQueueRequest{Limit: 1})
		second[p.id] = page.listedStreams
		return err
	})
	if err != nil {
		return err
	}
	return a.forEachPartition(func(p *partition) error {
		for _, message := range inboxes[p.id] {
			p.inFlight[getMessageKey(message.Message)] = message
			p.version4.inbox.addMessage(getMessageKey(message.Message))
		}
		for source := range a.partitions {
			for _, message := range unacked[source][p.id] {
				if uint64(message.Sequence) > first[p.id].states[source].Consumed.Length {
					p.inFlight[getMessageKey(message.Message)] = message
				}
			}
			p.version4.streams[source].listed = second[p.id].states[source]
			a.compareStreamEnds(protocol.PartitionID(source), p.id, first[source], second[p.id])
			a.compareStreamEnds(protocol.PartitionID(source), p.id, second[source], first[p.id])
		}
		p.version4.checkConfirmedCounts(second[p.id].states)
		return nil
	})
}

// listQueue returns the stream to destination, or the inbox if that is nil, and the streams of the last page.
func (m *version4Model) listQueue(ctx context.Context, destination *uint32) (messages []timedMessage, streams listedStreams, err error) {
	var listedLength uint64
	for request := (&cairnv1.ListQueueRequest{Destination: destination}); ; {
		page, err := m.readQueuePage(ctx, request)
		if err != nil {
			return nil, streams, err
		}
		if destination != nil {
			listedLength = m.checkStreamPage(&page, protocol.PartitionID(*destination), listedLength)
		}
		if messages = append(messages, page.messages...); len(page.nextToken) == 0 {
			return messages, page.listedStreams, nil
		}
		request = &cairnv1.ListQueueRequest{Destination: destination, PageToken: page.nextToken}
	}
}

// checkStreamPage checks that page lacks no unacknowledged message after listedLength, and returns the length that it reaches.
func (m *version4Model) checkStreamPage(page *queuePage, destination protocol.PartitionID, listedLength uint64) uint64 {
	state := page.states[destination]
	listedLength = max(listedLength, state.Acked.Length)
	isComplete := true
	for _, message := range page.messages {
		isComplete = isComplete && uint64(message.Sequence) == listedLength+1
		listedLength = uint64(message.Sequence)
	}
	if !isComplete || len(page.nextToken) == 0 && listedLength < state.Sent.Length {
		m.addViolation(CheckOutboxes, "%s does not list each of the unacknowledged messages %d to %d from partition %d to partition %d at batch %d",
			page.name, state.Acked.Length+1, state.Sent.Length, m.id, destination, page.batchHeight)
	}
	return listedLength
}

func (m *version4Model) readQueuePage(ctx context.Context, request *cairnv1.ListQueueRequest) (queuePage, error) {
	request.Partition, request.Options = uint32(m.id), m.buildReadOptions()
	page, err := nodepool.Call(ctx, m.listCandidates(0), nodepool.WaitHedgeDelay, func(ctx context.Context, target *node) (queuePage, error) {
		response, err := target.Service.ListQueue(ctx, request)
		if err != nil {
			return queuePage{}, err
		}
		m.observePosition(response.Position)
		return m.parseQueuePage(target.Name, response)
	})
	if err != nil {
		return page, fmt.Errorf("list the streams and the inbox: %w", err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if listed := (listedRoot{page.name, v4.ComputeStreamsRoot(page.states)}); !slices.Contains(m.listedRoots[page.batchHeight], listed) {
		m.listedRoots[page.batchHeight] = append(m.listedRoots[page.batchHeight], listed)
	}
	return page, nil
}

func (m *version4Model) parseQueuePage(name string, response *cairnv1.ListQueueResponse) (page queuePage, err error) {
	if len(response.Streams) != len(m.streams) || len(response.Messages) == 0 && len(response.NextPageToken) > 0 {
		return page, fmt.Errorf("page has %d streams and %d messages, expected %d streams, and a message unless it is the last",
			len(response.Streams), len(response.Messages), len(m.streams))
	}
	page.witness = witness{name, protocol.BatchHeight(response.Position.GetBatchHeight())}
	page.timestamp, page.nextToken = protocol.Timestamp(response.Position.GetTimestampMs()), response.NextPageToken
	parsePrefix := func(described *cairnv1.StreamPrefix) v4.Prefix {
		prefix := v4.Prefix{Length: described.GetLength(), Bytes: described.GetBytes()}
		err = errors.Join(err, prefix.Root.UnmarshalText([]byte(described.GetRoot())))
		return prefix
	}
	for _, state := range response.Streams {
		page.states = append(page.states,
			v4.StreamState{Sent: parsePrefix(state.GetSent()), Acked: parsePrefix(state.GetAcked()), Consumed: parsePrefix(state.GetConsumed())})
	}
	for _, queued := range response.Messages {
		message, parseErr := parseMessage(queued.GetMessage())
		if parseErr != nil {
			return page, parseErr
		}
		page.messages = append(page.messages, timedMessage{Message: message, senderHeight: protocol.BlockHeight(queued.GetBlockHeight())})
	}
	return page, err
}

// compareStreamEnds checks that a stream's acked prefix is within its consumed prefix, and that within its sent prefix.
// A prefix may be the shorter one only because its batch is not the later one.
func (a *auditor) compareStreamEnds(source, destination protocol.PartitionID, atSource, atDestination listedStreams) {
	outgoing, consumed := atSource.states[destination], atDestination.states[source].Consumed
	isWithin := func(inner, outer v4.Prefix, isOuterLater bool) bool {
		return inner.Length < outer.Length || inner == outer || inner.Length > outer.Length && !isOuterLater
	}
	if !isWithin(outgoing.Acked, consumed, atDestination.timestamp > atSource.timestamp) ||
		!isWithin(consumed, outgoing.Sent, atSource.timestamp > atDestination.timestamp) || !isWithin(outgoing.Acked, outgoing.Sent, true) {
		a.addViolation(CheckOutboxes, "the stream from partition %d to partition %d has acked %+v and sent %+v at batch %d, but consumed %+v at batch %d",
			source, destination, outgoing.Acked, outgoing.Sent, atSource.batchHeight, consumed, atDestination.batchHeight)
	}
}

// checkConfirmedCounts checks that the listed streams and chains have room for the payments that clients saw applied.
func (m *version4Model) checkConfirmedCounts(states []v4.StreamState) {
	counts := make([]uint64, len(states))
	for key, results := range m.clientResults {
		applied := results.findApplied()
		if applied == nil {
			continue
		}
		if applied.firstHop == key.chain {
			counts[m.genesis.PartitionOf(applied.recipient)]++
		} else {
			counts[m.genesis.PartitionOf(applied.firstHop)]++
		}
		if chain, _ := m.fullListing.findChain(key.chain); chain == nil || chain.Height < max(applied.blockHeight, 1) {
			m.addViolation(CheckClientResults, "payment %s of chain %d was confirmed in block %d, which the chain does not have",
				key.id, key.chain, applied.blockHeight)
		}
	}
	for destination, count := range counts {
		if sent := states[destination].Sent.Length; sent < count {
			m.addViolation(CheckClientResults, "partition %d has sent %d messages to partition %d, but %d payments were confirmed",
				m.id, sent, destination, count)
		}
	}
}

// listedRoot is the messages root of the streams that a node has reported.
type listedRoot struct {
	name string
	root protocol.Hash
}

func (m *version4Model) compareListedRoots() {
	for _, listed := range m.listedRoots[m.header.Height] {
		if listed.root != m.header.MessagesRoot {
			m.addViolation(CheckEqualHashes, "%s lists other streams than batch %d of partition %d certifies", listed.name, m.header.Height, m.id)
		}
	}
}
