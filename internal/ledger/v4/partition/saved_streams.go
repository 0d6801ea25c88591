package partition

import (
	"github.com/corvane-pay/cairn/internal/ledger/v4/stream"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/accumulator"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// SavedStreams is what the record of the savepoint at Header shows of the streams. Each slice is indexed by partition.
type SavedStreams struct {
	Header        *protocol.Header
	States        []v4.StreamState
	SentFrontiers []accumulator.Frontier
	Peers         []v4.Peer
}

// VerifySavedStreams is VerifySavepointRecord for a caller that needs only the streams.
func VerifySavedStreams(network *protocol.Network, header *protocol.Header, record []byte) (*SavedStreams, error) {
	verified, err := VerifySavepointRecord(network, header, record)
	if err != nil {
		return nil, err
	}
	saved := &SavedStreams{Header: header, Peers: verified.State.Peers}
	saved.States, saved.SentFrontiers, err = stream.DecodeSnapshot(&network.Parameters, header, verified.frontiers)
	return saved, err
}
