package protocol

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Bundle is a leaf of a header's MessagesRoot: consecutive messages and acks of
// one batch for one partition, in body order.
type Bundle struct {
	Destination PartitionID
	Messages    []Message
	Acks        []Ack
}

// AppendTo implements codec.Encoder.
func (b *Bundle) AppendTo(buffer []byte) []byte {
	return codec.AppendList(appendMessages(codec.AppendUvarint(buffer, b.Destination), b.Messages), b.Acks)
}

// Decode reads a value written by AppendTo.
func (b *Bundle) Decode(reader *codec.Reader) {
	b.Destination = codec.ReadUnsigned[PartitionID](reader)
	b.Messages = codec.ReadList[Message](reader, MaxBundleItems)
	b.Acks = codec.ReadList[Ack](reader, MaxBundleItems-len(b.Messages))
}

// ComputeBundleHashes returns the leaf hash of each bundle.
func ComputeBundleHashes(bundles []Bundle) []Hash {
	hashes := newHashQueue(len(bundles))
	for index := range bundles {
		hashes.AddMessage(bundles[index].AppendTo(hashes.startEncoding(domainBundle)))
	}
	return hashes.Finish()
}

// collectBundles groups the outgoing messages and emitted acks by destination.
func (b *Body) collectBundles(network *Network) []Bundle {
	messageCounts, ackCounts := make([]int, network.PartitionCount), make([]int, network.PartitionCount)
	for index := range b.Blocks {
		outgoing := b.Blocks[index].Outgoing
		for messageIndex := range outgoing {
			messageCounts[network.PartitionOf(outgoing[messageIndex].Recipient)]++
		}
	}
	for _, ack := range b.EmittedAcks {
		ackCounts[network.PartitionOf(ack.Sender)]++
	}
	groups := make([]Bundle, network.PartitionCount)
	for destination := range groups {
		group := &groups[destination]
		group.Messages, group.Acks = slices.Grow(group.Messages, messageCounts[destination]), slices.Grow(group.Acks, ackCounts[destination])
	}
	for index := range b.Blocks {
		for _, message := range b.Blocks[index].Outgoing {
			group := &groups[network.PartitionOf(message.Recipient)]
			group.Messages = append(group.Messages, message)
		}
	}
	for _, ack := range b.EmittedAcks {
		group := &groups[network.PartitionOf(ack.Sender)]
		group.Acks = append(group.Acks, ack)
	}
	var bundles []Bundle
	for destination, group := range groups {
		for len(group.Messages)+len(group.Acks) > 0 {
			messageCount := min(len(group.Messages), MaxBundleItems)
			ackCount := min(len(group.Acks), MaxBundleItems-messageCount)
			bundles = append(bundles, Bundle{PartitionID(destination), group.Messages[:messageCount], group.Acks[:ackCount]})
			group.Messages, group.Acks = group.Messages[messageCount:], group.Acks[ackCount:]
		}
	}
	return bundles
}
