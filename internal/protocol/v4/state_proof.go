package v4

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// This file holds the encodings with which a node proves a chain's state to a client.

// AppendProof appends the preimage of the state hash of chain, followed by extension unless s.ExtensionHash is zero.
func (s *State) AppendProof(buffer []byte, chain protocol.ChainID, extension *Extension) []byte {
	buffer = s.AppendHashPreimage(buffer, chain)
	if s.ExtensionHash.IsZero() {
		return buffer
	}
	return extension.AppendTo(buffer)
}

// DecodeStateProof reads the result of State.AppendProof for chain. The state's hash covers the extension.
func DecodeStateProof(chain protocol.ChainID, encoded []byte) (state State, extension Extension, err error) {
	reader := codec.NewReader(encoded)
	readPreimageStart(reader, tagState, chain)
	if state.decodeScalars(reader) {
		reader.ReadFixed(state.ExtensionHash[:])
		extension.Decode(reader)
		if state.ExtensionHash.IsZero() || extension.ComputeHash() != state.ExtensionHash {
			reader.Failf("the extension does not have the hash %s", state.ExtensionHash)
		}
	}
	if err := reader.Finish(); err != nil {
		return State{}, Extension{}, fmt.Errorf("state of chain %d: %w", chain, err)
	}
	return state, extension, nil
}

// DecodeLeafPreimage reads the result of Checkpoint.AppendLeafPreimage for chain.
func DecodeLeafPreimage(chain protocol.ChainID, encoded []byte) (Checkpoint, error) {
	reader := codec.NewReader(encoded)
	readPreimageStart(reader, tagCheckpoint, chain)
	checkpoint := Checkpoint{Chain: chain, Height: protocol.BlockHeight(reader.ReadUvarint())}
	checkpoint.BatchHeight = protocol.BatchHeight(reader.ReadUvarint())
	reader.ReadFixed(checkpoint.BlockHash[:])
	reader.ReadFixed(checkpoint.StateHash[:])
	checkpoint.Unfinished.Decode(reader)
	if err := reader.Finish(); err != nil {
		return Checkpoint{}, fmt.Errorf("checkpoint of chain %d: %w", chain, err)
	}
	return checkpoint, nil
}

func readPreimageStart(reader *codec.Reader, expectedTag byte, expectedChain protocol.ChainID) {
	tag := reader.ReadUint8()
	chain := protocol.ChainID(reader.ReadUvarint())
	if tag != expectedTag || chain != expectedChain {
		reader.Failf("it has tag %#x and chain %d, expected %#x and %d", tag, chain, expectedTag, expectedChain)
	}
}
