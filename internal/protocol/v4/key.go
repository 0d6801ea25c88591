package v4

import (
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// This file holds the entries of PartitionState.Keys. Each is a group of the keys that one batch has added with one lifetime.

const (
	// timestampBytes is the size of an expiry, and of the time at the start of an operation ID.
	timestampBytes = 6
	// keyHashBytes only has to tell the keys of one chain apart. A collision is a conflict, because the digest covers the key too.
	keyHashBytes = 8
	// keyDigestBytes must withstand a birthday search, because the chain's owner chooses both operations.
	keyDigestBytes = 20
	// keyRecordFixedBytes is what follows the two varints of an encoded KeyUse.
	keyRecordFixedBytes = keyHashBytes + len(protocol.OperationID{}) - timestampBytes + keyDigestBytes
)

// KeyGroupPosition is the key of a map entry. Its order keeps a batch's insertions and removals in a few pages.
type KeyGroupPosition [16]byte

// KeysLayout is the layout of PartitionState.Keys.
var KeysLayout = merkle.Layout{KeySize: uint8(len(KeyGroupPosition{})), PageBytes: 16 << 10}

// NewKeyGroupPosition returns the position of the group with index among those that the batch at height has added with expiry.
func NewKeyGroupPosition(expiry protocol.Timestamp, height protocol.BatchHeight, index uint16) (position KeyGroupPosition) {
	binary.BigEndian.PutUint64(position[:], uint64(expiry)<<16)
	binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(position[:timestampBytes], uint64(height)), index)
	return position
}

// Expiry returns the first batch time at which the keys of the group are free again.
func (p *KeyGroupPosition) Expiry() protocol.Timestamp {
	return protocol.Timestamp(binary.BigEndian.Uint64(p[:]) >> 16)
}

// KeyID identifies an idempotency key.
type KeyID struct {
	Chain protocol.ChainID
	Hash  [keyHashBytes]byte
}

// KeyUse is the applied operation that has used an idempotency key.
type KeyUse struct {
	KeyID
	OperationID protocol.OperationID
	// FieldsDigest covers what a repeat must match: the key, the kind, the legs, and the resolver of a hold. A
	// client without state cannot repeat the ID or a hold's deadline.
	FieldsDigest [keyDigestBytes]byte
}

// ComputeKeyID returns the ID of the idempotency key of operation, which must have one.
func ComputeKeyID(operation *protocol.Operation) KeyID {
	preimage := codec.AppendUvarint(append(make([]byte, 0, 128), tagKeyID), operation.Chain)
	hash := merkle.ComputeHash(append(preimage, operation.Idempotency.Key...))
	return KeyID{operation.Chain, [keyHashBytes]byte(hash[:])}
}

// NewKeyUse returns the use of an idempotency key by operation.
func NewKeyUse(operation *protocol.Operation) KeyUse {
	preimage := codec.AppendBytes(append(make([]byte, 0, 256), tagKeyFields), operation.Idempotency.Key)
	preimage = protocol.AppendLegs(append(preimage, byte(operation.Kind)), operation.Legs)
	if operation.Kind == protocol.OperationCreateHold {
		preimage = append(preimage, operation.Owner[:]...)
	}
	hash := merkle.ComputeHash(preimage)
	return KeyUse{ComputeKeyID(operation), operation.ID, [keyDigestBytes]byte(hash[:])}
}

// AppendTo appends u to the value of a group. previous is the time of the preceding use's operation ID, or else the group's expiry.
func (u *KeyUse) AppendTo(buffer []byte, previous protocol.Timestamp) []byte {
	buffer = binary.AppendVarint(codec.AppendUvarint(buffer, u.Chain), int64(u.OperationID.Timestamp()-previous))
	return append(append(append(buffer, u.Hash[:]...), u.OperationID[timestampBytes:]...), u.FieldsDigest[:]...)
}

// KeyGroup is a map entry whose page has been verified, or that this node has encoded.
type KeyGroup struct {
	Position KeyGroupPosition
	Value    []byte
}

// IterateUses yields the uses in the order of their batch. It overwrites the result for each.
func (g *KeyGroup) IterateUses(yield func(*KeyUse) bool) {
	var use KeyUse
	for rest, timestamp := g.Value, g.Position.Expiry(); len(rest) > 0; rest = rest[keyRecordFixedBytes:] {
		chain, chainBytes := binary.Uvarint(rest)
		distance, distanceBytes := binary.Varint(rest[chainBytes:])
		rest = rest[chainBytes+distanceBytes:]
		timestamp += protocol.Timestamp(distance)
		use.KeyID = KeyID{protocol.ChainID(chain), [keyHashBytes]byte(rest)}
		binary.BigEndian.PutUint64(use.OperationID[:], uint64(timestamp)<<16)
		copy(use.OperationID[timestampBytes:], rest[keyHashBytes:])
		use.FieldsDigest = [keyDigestBytes]byte(rest[keyRecordFixedBytes-keyDigestBytes:])
		if !yield(&use) {
			return
		}
	}
}
