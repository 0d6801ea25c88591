package audit

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// The tags and sizes of docs/internals/account-rules.md.
const (
	tagKeyID, tagKeyFields       = 0x4a, 0x4b
	keyHashBytes, keyDigestBytes = 8, 20
	keyTimeBytes, groupKeyBytes  = 6, 16
	keyPageBytes                 = 16 << 10
)

type keyID struct {
	chain protocol.ChainID
	hash  [keyHashBytes]byte
}

// keyUse is one element of a group in the map of idempotency keys.
type keyUse struct {
	key    keyID
	expiry protocol.Timestamp
	id     protocol.OperationID
	fields [keyDigestBytes]byte
}

// keyModel is the idempotency keys of one partition. The entries of its map are those before the current batch.
type keyModel struct {
	mapModel
	// added has the uses of the current batch.
	added []keyUse
	// latest has the latest use of each key, and counts the number of uses of each chain. Both include the current batch's.
	latest map[keyID]keyUse
	counts map[protocol.ChainID]uint64
}

func newKeyModel() keyModel {
	entries := merkle.OpenMap(merkle.Layout{KeySize: groupKeyBytes, PageBytes: keyPageBytes}, merkle.Ref{}, nil)
	return keyModel{mapModel: mapModel{entries: entries}, latest: map[keyID]keyUse{}, counts: map[protocol.ChainID]uint64{}}
}

func computeKeyID(operation *protocol.Operation) keyID {
	hash := merkle.ComputeHash(append(codec.AppendUvarint([]byte{tagKeyID}, operation.Chain), operation.Idempotency.Key...))
	return keyID{operation.Chain, [keyHashBytes]byte(hash[:])}
}

func digestKeyFields(operation *protocol.Operation) [keyDigestBytes]byte {
	preimage := append(codec.AppendBytes([]byte{tagKeyFields}, operation.Idempotency.Key), byte(operation.Kind))
	preimage = protocol.AppendLegs(preimage, operation.Legs)
	if operation.Hold != nil {
		preimage = append(preimage, operation.Owner[:]...)
	}
	hash := merkle.ComputeHash(preimage)
	return [keyDigestBytes]byte(hash[:])
}

// findFirstUse returns the applied operation that has the key of operation at time now, if operation has a key.
func (k *keyModel) findFirstUse(operation *protocol.Operation, now protocol.Timestamp) (use keyUse, found bool) {
	if operation.Idempotency != nil {
		use = k.latest[computeKeyID(operation)]
	}
	return use, now < use.expiry
}

// hasRoom reports whether chain, which has quota, may use another key.
func (k *keyModel) hasRoom(chain protocol.ChainID, quota protocol.Quota) bool {
	budget := uint64(v4.KeyBudgetBytes)
	if k.counts[chain] >= v4.MinKeyShare {
		budget = v4.SharedKeyBytes
	}
	return k.counts[chain] < cmp.Or(quota.LiveKeys, protocol.DefaultLiveKeys) && k.entries.Bytes() < budget
}

// addKey records the key of an operation that was applied at time now.
func (k *keyModel) addKey(operation *protocol.Operation, now protocol.Timestamp) {
	use := keyUse{computeKeyID(operation), now.Add(operation.Idempotency.Lifetime), operation.ID, digestKeyFields(operation)}
	k.added = append(k.added, use)
	k.indexUse(use)
}

func (k *keyModel) indexUse(use keyUse) {
	k.latest[use.key] = use
	k.counts[use.key.chain]++
}

func appendKeyTime(buffer []byte, timestamp protocol.Timestamp) []byte {
	return append(buffer, binary.BigEndian.AppendUint64(nil, uint64(timestamp))[8-keyTimeBytes:]...)
}

// parseKeyGroup returns the uses of a map entry. Those of a malformed one, which only a damaged closing has, give another state hash.
func parseKeyGroup(key, value []byte) (uses []keyUse) {
	expiry := protocol.Timestamp(binary.BigEndian.Uint64(key) >> (64 - 8*keyTimeBytes))
	for reader, idTime := codec.NewReader(value), expiry; reader.Remaining() > 0 && reader.Err() == nil; {
		use := keyUse{key: keyID{chain: protocol.ChainID(reader.ReadUvarint())}, expiry: expiry}
		zigzag := reader.ReadUvarint()
		idTime += protocol.Timestamp(zigzag>>1 ^ -(zigzag & 1))
		appendKeyTime(use.id[:0], idTime)
		reader.ReadFixed(use.key.hash[:])
		reader.ReadFixed(use.id[keyTimeBytes:])
		reader.ReadFixed(use.fields[:])
		uses = append(uses, use)
	}
	return uses
}

// finishBatch removes the oldest keys that have expired at the time of header, and adds those of its batch.
func (k *keyModel) finishBatch(header *protocol.Header) {
	k.removeExpiredKeys(header.Timestamp)
	slices.SortStableFunc(k.added, func(a, b keyUse) int { return cmp.Compare(a.expiry, b.expiry) })
	var groups [][]keyUse
	for _, use := range k.added {
		if last := len(groups) - 1; last < 0 || groups[last][0].expiry != use.expiry || len(groups[last]) == v4.MaxGroupKeys {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], use)
	}
	for index, group := range groups {
		var value []byte
		idTime := group[0].expiry
		for _, use := range group {
			value = binary.AppendVarint(codec.AppendUvarint(value, use.key.chain), int64(use.id.Timestamp()-idTime))
			value, idTime = slices.Concat(value, use.key.hash[:], use.id[keyTimeBytes:], use.fields[:]), use.id.Timestamp()
		}
		key := binary.BigEndian.AppendUint64(appendKeyTime(nil, group[0].expiry), uint64(header.Height))
		k.edits.Set(binary.BigEndian.AppendUint16(key, uint16(index)), value)
	}
	k.added = k.added[:0]
	k.applyEdits()
}

func (k *keyModel) removeExpiredKeys(now protocol.Timestamp) {
	removedBytes := 0
	_ = k.entries.Iterate(nil, func(key, value []byte) bool { // Every page is in memory.
		for _, use := range parseKeyGroup(key, value) {
			if now < use.expiry {
				return false
			}
			if k.latest[use.key] == use {
				delete(k.latest, use.key)
			}
			if k.counts[use.key.chain]--; k.counts[use.key.chain] == 0 {
				delete(k.counts, use.key.chain)
			}
		}
		k.edits.Delete(key)
		removedBytes += len(value)
		return removedBytes < v4.BatchKeyRemovalBytes
	})
}

// decodeKeys reads a value written by appendTo.
func (k *keyModel) decodeKeys(reader *codec.Reader) {
	k.decode(reader, groupKeyBytes)
	_ = k.entries.Iterate(nil, func(key, value []byte) bool { // Every page is in memory.
		for _, use := range parseKeyGroup(key, value) {
			k.indexUse(use)
		}
		return true
	})
}
