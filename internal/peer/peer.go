// Package peer carries messages between nodes, over mutual TLS that is bound to
// their Ed25519 keys. Protocol code sees only Sender and Receiver, which the
// simulator implements too. The package may import fault and protocol.
package peer

import (
	"strconv"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Lane names the subsystem that a message belongs to. Messages of one lane to one
// node keep their order while its connection lasts. Lower lanes are sent first.
type Lane uint8

// The lanes. The last two use a separate connection, so that they never delay a vote.
const (
	LaneConsensus Lane = iota
	// LaneReplica carries small replica messages and forwarded operations.
	LaneReplica
	LaneDelivery
	// LaneBatches carries batches to a node that is catching up.
	LaneBatches
	LaneSnapshots

	// LaneCount is the number of lanes.
	LaneCount = iota
)

// String returns the lane's name.
func (l Lane) String() string {
	if l >= LaneCount {
		return strconv.Itoa(int(l))
	}
	return [LaneCount]string{"consensus", "replica", "delivery", "batches", "snapshots"}[l]
}

// IsBulk reports whether the lane uses the bulk connection.
func (l Lane) IsBulk() bool { return l >= LaneBatches }

// Info identifies a validator or an archive.
type Info struct {
	Key     protocol.PublicKey
	Name    string
	Archive bool
}

// Sender sends messages. It is safe for concurrent use.
type Sender interface {
	// Send queues payload for the node of validator to that hosts partition,
	// which may be this node. It never blocks, and it may lose the message. The
	// caller must not modify payload afterwards, but may send it again.
	Send(to protocol.PublicKey, partition protocol.PartitionID, lane Lane, payload []byte)
	// ListPeers returns every known validator and archive except the node's own,
	// in a stable order. The caller must not modify the result.
	ListPeers() []Info
}

// DirectSender is a Sender that can also write on the caller's goroutine.
type DirectSender interface {
	// SendDirectly is Send on LaneConsensus, except that it writes a small payload to an idle connection itself. That
	// saves waking a thread, and takes the caller tens of microseconds, so it does not suit a message to many peers.
	SendDirectly(to protocol.PublicKey, partition protocol.PartitionID, payload []byte)
}

// SendDirectly calls the method of that name if sender has it, and otherwise Send.
func SendDirectly(sender Sender, to protocol.PublicKey, partition protocol.PartitionID, payload []byte) {
	if direct, isDirect := sender.(DirectSender); isDirect {
		direct.SendDirectly(to, partition, payload)
	} else {
		sender.Send(to, partition, LaneConsensus, payload)
	}
}

// Receiver accepts messages. Its methods are called concurrently.
type Receiver interface {
	// HandleMessage may retain payload but must not modify it. Blocking delays
	// further messages from that peer. It must not block if from is the own key.
	HandleMessage(from protocol.PublicKey, partition protocol.PartitionID, lane Lane, payload []byte)
	// HandleUnreachable reports that the node of peer that hosts partition has
	// refused a connection, so its process is not running.
	HandleUnreachable(peer protocol.PublicKey, partition protocol.PartitionID)
}
