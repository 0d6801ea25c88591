package audit

import (
	"cmp"
	"encoding/binary"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// The tags and sizes of docs/internals/account-rules.md.
const (
	tagKeyID, tagKeyFields  = 0x4a, 0x4b
	expiryBytes, keyIDBytes = 8, 16
	keyPageBytes            = 16 << 10
)

type keyID [keyIDBytes]byte

// keyUse is an entry of the map of idempotency keys.
type keyUse struct {
	expiry protocol.Timestamp
	chain  protocol.ChainID
	id     protocol.OperationID
	fields [v4.ShortDigestBytes]byte
}

// keyModel is the idempotency keys of one partition. The entries of its map are those before the current batch.
type keyModel struct {
	mapModel
	// latest has the latest use of each key, and counts the number of entries of each chain. Both include the current batch's.
	latest map[keyID]keyUse
	counts map[protocol.ChainID]uint64
}

func newKeyModel() keyModel {
	entries := merkle.OpenMap(merkle.Layout{KeySize: expiryBytes + keyIDBytes, PageBytes: keyPageBytes}, merkle.Ref{}, nil)
	return keyModel{mapModel: mapModel{entries: entries}, latest: map[keyID]keyUse{}, counts: map[protocol.ChainID]uint64{}}
}

func computeKeyID(operation *protocol.Operation) keyID {
	hash := merkle.ComputeHash(append(codec.AppendUvarint([]byte{tagKeyID}, operation.Chain), operation.Idempotency.Key...))
	return keyID(hash[:])
}

func digestKeyFields(operation *protocol.Operation) [v4.ShortDigestBytes]byte {
	preimage := protocol.AppendLegs([]byte{tagKeyFields, byte(operation.Kind)}, operation.Legs)
	if operation.Hold != nil {
		preimage = append(preimage, operation.Owner[:]...)
	}
	hash := merkle.ComputeHash(preimage)
	return [v4.ShortDigestBytes]byte(hash[:])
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
	budget := uint64(v4.KeyBudget)
	if k.counts[chain] >= v4.MinKeyShare {
		budget -= v4.ReservedKeys
	}
	return k.counts[chain] < cmp.Or(quota.LiveKeys, protocol.DefaultLiveKeys) && k.entries.Count() < budget
}

// addKey records the key of an operation that was applied at time now.
func (k *keyModel) addKey(operation *protocol.Operation, now protocol.Timestamp) {
	id, use := computeKeyID(operation), keyUse{now.Add(operation.Idempotency.Lifetime), operation.Chain, operation.ID, digestKeyFields(operation)}
	value := append(append(codec.AppendUvarint(nil, use.chain), use.id[:]...), use.fields[:]...)
	k.edits.Set(append(binary.BigEndian.AppendUint64(nil, uint64(use.expiry)), id[:]...), value)
	k.indexUse(id, use)
}

func (k *keyModel) indexUse(id keyID, use keyUse) {
	k.latest[id] = use
	k.counts[use.chain]++
}

func parseKeyEntry(key, value []byte) (keyID, keyUse) {
	reader := codec.NewReader(value)
	use := keyUse{expiry: protocol.Timestamp(binary.BigEndian.Uint64(key)), chain: protocol.ChainID(reader.ReadUvarint())}
	reader.ReadFixed(use.id[:])
	reader.ReadFixed(use.fields[:])
	return keyID(key[expiryBytes:]), use
}

// finishBatch removes the oldest keys that have expired at time now, and adds those of the batch.
func (k *keyModel) finishBatch(now protocol.Timestamp) {
	removedCount := 0
	_ = k.entries.Iterate(nil, func(key, value []byte) bool { // Every page is in memory.
		id, use := parseKeyEntry(key, value)
		if now < use.expiry {
			return false
		}
		k.edits.Delete(key)
		if k.latest[id] == use {
			delete(k.latest, id)
		}
		if k.counts[use.chain]--; k.counts[use.chain] == 0 {
			delete(k.counts, use.chain)
		}
		removedCount++
		return removedCount < v4.MaxBatchKeyRemovals
	})
	k.applyEdits()
}

// decodeKeys reads a value written by appendTo.
func (k *keyModel) decodeKeys(reader *codec.Reader) {
	k.decode(reader, expiryBytes+keyIDBytes)
	_ = k.entries.Iterate(nil, func(key, value []byte) bool { // Every page is in memory.
		k.indexUse(parseKeyEntry(key, value))
		return true
	})
}
