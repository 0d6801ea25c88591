package chain

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// tagState is the domain and version of the state hash.
const tagState byte = 0xF9

// State is the part of a chain's execution state that is not in a map.
type State struct {
	// Owner signs the chain's operations. A placeholder and the admin chain have none.
	Owner   protocol.PublicKey
	Kind    protocol.ChainKind
	Balance protocol.Amount
	// Subscribers receive the chain's events. The slice is sorted, and shared
	// between versions, so it must not be modified.
	Subscribers []protocol.ChainID
	// HighestExecutedID lets a new operation ID skip the outcome lookup.
	HighestExecutedID protocol.OperationID
	// HighestDroppedID is the highest ID whose outcome a checkpoint has dropped.
	HighestDroppedID protocol.OperationID
	// NextMovedPeer is the peer from which a checkpoint next moves recent channels.
	NextMovedPeer protocol.ChainID
	// Epoch is the latest epoch that the admin chain has decided; zero elsewhere.
	Epoch protocol.Epoch
	// Controls is zero before protocol.Version2.
	Controls Controls
}

// Describe returns s in the form that all protocol versions share.
func (s *State) Describe() engine.AccountState {
	return engine.AccountState{
		Owner: s.Owner, Kind: s.Kind, Balance: s.Balance, Quota: s.Controls.Quota, Epoch: s.Epoch,
		SubscriptionPolicy: s.GetSubscriptionPolicy(), Subscribers: s.Subscribers, ApprovedSubscribers: s.Controls.ApprovedSubscribers,
	}
}

func (s *State) hasOwner() bool {
	return s.Kind == protocol.ChainAccount || s.Kind == protocol.ChainRelay
}

func (s *State) appendTo(buffer []byte) []byte {
	buffer = append(buffer, s.Owner[:]...)
	kind, hasControls := s.Kind, !s.Controls.isZero()
	if hasControls {
		kind |= flagControls
	}
	buffer = codec.AppendUvarint(buffer, kind)
	buffer = codec.AppendUvarint(buffer, s.Balance)
	buffer = codec.AppendUvarints(buffer, s.Subscribers)
	buffer = append(buffer, s.HighestExecutedID[:]...)
	buffer = append(buffer, s.HighestDroppedID[:]...)
	buffer = codec.AppendUvarint(buffer, s.NextMovedPeer)
	buffer = codec.AppendUvarint(buffer, s.Epoch)
	if hasControls {
		return s.Controls.appendTo(buffer)
	}
	return buffer
}

func (s *State) decode(reader *codec.Reader) {
	reader.ReadFixed(s.Owner[:])
	kind := codec.ReadUnsigned[protocol.ChainKind](reader)
	s.Kind, s.Controls = kind&^flagControls, Controls{}
	if s.Kind > protocol.ChainAdmin {
		reader.Failf("unknown chain kind %d", s.Kind)
	}
	s.Balance = codec.ReadUnsigned[protocol.Amount](reader)
	s.Subscribers = codec.ReadUvarints[protocol.ChainID](reader, protocol.MaxSubscribers)
	reader.ReadFixed(s.HighestExecutedID[:])
	reader.ReadFixed(s.HighestDroppedID[:])
	s.NextMovedPeer = codec.ReadUnsigned[protocol.ChainID](reader)
	s.Epoch = codec.ReadUnsigned[protocol.Epoch](reader)
	if kind&flagControls != 0 {
		s.Controls.decode(reader)
	}
}

// stateCommitment is everything that a state hash covers.
type stateCommitment struct {
	id                 protocol.ChainID
	state              State
	roots              [MapOutbox]merkle.Ref // of every map except the outbox
	recentOutcomesRoot merkle.Ref
}

func (s *stateCommitment) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, tagState), s.id)
	buffer = s.state.appendTo(buffer)
	for kind := range s.roots {
		buffer = s.roots[kind].AppendTo(buffer)
	}
	return s.recentOutcomesRoot.AppendTo(buffer)
}

func (s *stateCommitment) Decode(reader *codec.Reader) {
	if tag := reader.ReadUint8(); tag != tagState {
		reader.Failf("state has format %#x, expected %#x", tag, tagState)
	}
	s.id = codec.ReadUnsigned[protocol.ChainID](reader)
	s.state.decode(reader)
	for kind := range s.roots {
		s.roots[kind].Decode(reader)
	}
	s.recentOutcomesRoot.Decode(reader)
}

func (c *Chain) appendState(buffer []byte) []byte {
	commitment := stateCommitment{id: c.id, state: c.state, recentOutcomesRoot: c.openRecentOutcomes().Root()}
	for kind := range commitment.roots {
		commitment.roots[kind] = c.openMap(MapKind(kind)).Root()
	}
	return commitment.AppendTo(buffer)
}

// EncodeState returns the preimage of the state hash. Together with a proof of
// the chain's latest block, it proves State to a client.
func (c *Chain) EncodeState() []byte { return c.appendState(nil) }

// ComputeStateHash returns the hash of the execution state: State, channels,
// outcomes and records.
func (c *Chain) ComputeStateHash() protocol.Hash {
	var buffer [typicalStateBytes]byte
	return merkle.ComputeHash(c.appendState(buffer[:0]))
}

// DecodeState decodes the result of EncodeState for chain id. The caller must
// compare the returned hash with the state hash of a certified block.
func DecodeState(id protocol.ChainID, data []byte) (State, protocol.Hash, error) {
	commitment, err := codec.Decode[stateCommitment](data)
	if err != nil {
		return State{}, protocol.Hash{}, fmt.Errorf("decode state of chain %d: %w", id, err)
	}
	if commitment.id != id {
		return State{}, protocol.Hash{}, fmt.Errorf("state belongs to chain %d, expected chain %d", commitment.id, id)
	}
	return commitment.state, merkle.ComputeHash(data), nil
}
