package sim

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
)

const (
	eventOperationMisrouted = "operation forwarded to another partition"
	eventFalsePruningClaim  = "false claim of a pruned batch"
)

// The first bytes of the replicas' payloads, and of those on peer.LaneSnapshots.
const (
	wireBatchRequest  = 3
	wireBatchResponse = 4

	wireOfferRequest  = 1
	wireOffer         = 2
	wireChunkResponse = 4
	// wirePieceResponse is the wireChunkResponse of protocol version 4.
	wirePieceResponse = 17
)

func (a *adversary) misrouteNewOperations() {
	s := a.simulation
	for _, operation := range s.operations[a.misroutedCount:] {
		payload := codec.AppendList([]byte{wireOperations}, []protocol.Operation{*operation})
		for partition := range protocol.PartitionID(s.network.PartitionCount) {
			if partition == s.network.PartitionOf(operation.Chain) {
				continue
			}
			s.counters[eventOperationMisrouted]++
			for _, n := range s.listNodes((*node).isHonest) {
				s.transmitMessage(envelope{a.node, n, partition, peer.LaneReplica, payload})
			}
		}
	}
	a.misroutedCount = len(s.operations)
}

// isWithheldForPruningClaim leaves the first honest node with certificates whose batches it lacks, and which no other honest node has.
func (a *adversary) isWithheldForPruningClaim(message envelope) bool {
	kind, isVictim := message.getConsensusKind(), message.to == a.simulation.listNodes((*node).isHonest)[0]
	if kind == wireCommit {
		if a.latestCommits == nil {
			a.latestCommits = map[protocol.PartitionID][]byte{}
		}
		if certificate, err := decodeCommit(message.payload[wireHeaderBytes:]); err == nil {
			a.latestCommits[message.partition] = codec.Encode(certificate)
		}
	}
	return message.to.isHonest() && (kind == wireCommit && !isVictim || (isProposing(kind) || kind == wireLock) && isVictim)
}

// answerAsPruned reports whether message asks for batches or snapshots, and is therefore handled.
func (a *adversary) answerAsPruned(message envelope) bool {
	s := a.simulation
	if len(message.payload) == 0 {
		return false
	}
	switch kind, commit := message.payload[0], a.latestCommits[message.partition]; {
	case message.lane == peer.LaneReplica && kind == wireBatchRequest:
		if request, err := codec.Decode[catchup.Request](message.payload[1:]); err == nil {
			s.counters[eventFalsePruningClaim]++
			response := catchup.Response{From: request.From, Pruned: true}
			s.transmitMessage(envelope{a.node, message.from, message.partition, peer.LaneBatches, response.AppendTo([]byte{wireBatchResponse})})
		}
		return true
	case message.lane == peer.LaneSnapshots && kind == wireOfferRequest && commit != nil:
		offer := slices.Concat(codec.AppendCount([]byte{wireOffer}, 1), commit)
		s.transmitMessage(envelope{a.node, message.from, message.partition, peer.LaneSnapshots, offer})
		return true
	}
	return message.lane == peer.LaneSnapshots && !slices.Contains([]byte{wireOffer, wireChunkResponse, wirePieceResponse}, message.payload[0])
}
