package protocol

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// smallOrderKeys holds every encoding of a point of small order, without its sign bit.
var smallOrderKeys = listSmallOrderKeys()

func listSmallOrderKeys() (keys []PublicKey) {
	for _, point := range curve.EIGHT_TORSION {
		keys = append(keys, PublicKey(*new(curve.CompressedEdwardsY).SetEdwardsPoint(point)).clearSignBit())
	}
	// The coordinates 0 and 1 also have the unreduced encodings 2^255 - 19 and 2^255 - 18.
	for _, lowByte := range []byte{0xed, 0xee} {
		unreduced := PublicKey(slices.Repeat([]byte{0xff}, len(PublicKey{})))
		unreduced[0] = lowByte
		keys = append(keys, unreduced.clearSignBit())
	}
	return keys
}

func (k PublicKey) clearSignBit() PublicKey {
	k[len(k)-1] &= 0x7f
	return k
}

// hasSmallOrder reports whether ZIP-215 lets anyone sign for k. It does not decompress k.
func (k PublicKey) hasSmallOrder() bool { return slices.Contains(smallOrderKeys, k.clearSignBit()) }

// Validate reports why no Ed25519 private key has the public key k. That covers
// the keys for which anyone can sign, and 15 of 16 mistyped keys.
func (k PublicKey) Validate() error {
	point, err := new(curve.EdwardsPoint).SetCompressedY((*curve.CompressedEdwardsY)(&k))
	switch {
	case k.hasSmallOrder():
		return fmt.Errorf("key %s has small order, so anyone could sign for it", k)
	case err != nil:
		return fmt.Errorf("key %s is not a point on the Ed25519 curve; check it for a typing error", k)
	case !point.IsTorsionFree():
		return fmt.Errorf("key %s is outside the prime-order subgroup of Ed25519; check it for a typing error", k)
	}
	return nil
}

// ValidateKeys applies PublicKey.Validate to every key of r, whatever its protocol version.
func (r *EpochRecord) ValidateKeys() error {
	for _, member := range r.Members {
		if err := member.Key.Validate(); err != nil {
			return fmt.Errorf("member %q: %w", member.Name, err)
		}
	}
	for _, key := range r.GovernanceKeys {
		if err := key.Validate(); err != nil {
			return fmt.Errorf("governance %w", err)
		}
	}
	if err := r.RegistrarKey.Validate(); err != nil {
		return fmt.Errorf("registrar %w", err)
	}
	return nil
}

// validResolvers has recent keys that have passed Validate, by their first bits.
var validResolvers [1 << 15]atomic.Pointer[PublicKey]

// validateResolver is Validate for a key that many holds name, such as a merchant's.
func validateResolver(key PublicKey) error {
	slot := &validResolvers[int(binary.LittleEndian.Uint16(key[:]))%len(validResolvers)]
	if known := slot.Load(); known != nil && *known == key {
		return nil
	}
	err := key.Validate()
	if err == nil {
		slot.Store(new(key))
	}
	return err
}

// ValidateKeys checks the keys to which o gives authority. Each costs about as much as a signature check.
func (o *Operation) ValidateKeys() error {
	switch o.Kind {
	case OperationChangeOwner, OperationOpenChain, OperationRecoverOwner:
		if err := o.Owner.Validate(); err != nil {
			return fmt.Errorf("owner %w", err)
		}
	case OperationCreateHold:
		if err := validateResolver(o.Owner); err != nil {
			return fmt.Errorf("resolver %w", err)
		}
	case OperationChangeCommittee:
		return o.Change.Record.ValidateKeys()
	default:
	}
	return nil
}
