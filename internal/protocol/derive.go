package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// DeriveSeed returns the seed with the given index in the family that purpose names.
func DeriveSeed(parent [32]byte, purpose string, index uint64) [32]byte {
	mac := hmac.New(sha256.New, parent[:])
	mac.Write(binary.BigEndian.AppendUint64([]byte(purpose), index))
	return [32]byte(mac.Sum(nil))
}

// DeriveOwnerSeed returns the seed of the owner key that a test network assigns to chain.
// Unless keyCount is 0, its chains share that many keys.
func DeriveOwnerSeed(parent [32]byte, chain ChainID, keyCount uint64) [32]byte {
	index := uint64(chain)
	if keyCount > 0 {
		index %= keyCount
	}
	return DeriveSeed(parent, "owner", index)
}
