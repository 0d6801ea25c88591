package v4

import (
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// This file holds the entries of PartitionState.Keys.

const timestampBytes = 8

// KeysLayout is the layout of PartitionState.Keys.
var KeysLayout = merkle.Layout{KeySize: uint8(timestampBytes + len(KeyID{})), PageBytes: 16 << 10}

// KeyID identifies an idempotency key of one chain. A collision with another chain's key needs a second preimage.
type KeyID [16]byte

// ComputeKeyID returns the ID of the idempotency key of operation, which must have one.
func ComputeKeyID(operation *protocol.Operation) KeyID {
	preimage := codec.AppendUvarint(append(make([]byte, 0, 128), tagKeyID), operation.Chain)
	hash := merkle.ComputeHash(append(preimage, operation.Idempotency.Key...))
	return KeyID(hash[:])
}

// KeyUse is the applied operation that has used an idempotency key.
type KeyUse struct {
	Chain       protocol.ChainID
	OperationID protocol.OperationID
	// FieldsDigest covers what a repeat must match: the kind, the legs, and the resolver of a hold. A
	// client without state cannot repeat the ID or a hold's deadline.
	FieldsDigest [ShortDigestBytes]byte
}

// NewKeyUse returns the use of an idempotency key by operation.
func NewKeyUse(operation *protocol.Operation) KeyUse {
	preimage := protocol.AppendLegs(append(make([]byte, 0, 128), tagKeyFields, byte(operation.Kind)), operation.Legs)
	if operation.Kind == protocol.OperationCreateHold {
		preimage = append(preimage, operation.Owner[:]...)
	}
	hash := merkle.ComputeHash(preimage)
	return KeyUse{operation.Chain, operation.ID, [ShortDigestBytes]byte(hash[:])}
}

// AppendTo implements codec.Encoder. The result is the value of a map entry.
func (u *KeyUse) AppendTo(buffer []byte) []byte {
	return append(append(codec.AppendUvarint(buffer, u.Chain), u.OperationID[:]...), u.FieldsDigest[:]...)
}

// Decode reads a value written by AppendTo.
func (u *KeyUse) Decode(reader *codec.Reader) {
	u.Chain = protocol.ChainID(reader.ReadUvarint())
	reader.ReadFixed(u.OperationID[:])
	reader.ReadFixed(u.FieldsDigest[:])
}

// KeyPosition is the key of a map entry. Its order keeps a batch's insertions and removals in a few pages.
type KeyPosition struct {
	// Expiry is the first batch time at which the key is free again.
	Expiry protocol.Timestamp
	ID     KeyID
}

// AppendTo implements codec.Encoder.
func (p *KeyPosition) AppendTo(buffer []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(p.Expiry)), p.ID[:]...)
}

// ParseKeyPosition reads a key of a map with KeysLayout.
func ParseKeyPosition(key []byte) KeyPosition {
	return KeyPosition{protocol.Timestamp(binary.BigEndian.Uint64(key)), KeyID(key[timestampBytes:])}
}
