package merkle

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
)

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

// The first byte of every input that this package hashes. A new format
// version takes a new tag. Other packages must not use 0xF0 to 0xF7.
const (
	tagListNode           byte = 0xF0
	tagListRoot           byte = 0xF1
	tagLeafPage           byte = 0xF2
	tagBranchPage         byte = 0xF3
	tagCompressedLeafPage byte = 0xF4
)

var (
	// ErrInvalidProof reports a proof that does not match its root.
	ErrInvalidProof = errors.New("invalid Merkle proof")
	// ErrInvalidPage reports page data that does not match its Ref.
	ErrInvalidPage = errors.New("invalid page")
)

// Hash is a SHA-256 digest.
type Hash [HashSize]byte

// ComputeHash returns the SHA-256 digest of data.
func ComputeHash(data []byte) Hash { return sha256.Sum256(data) }

// IsZero reports whether every byte of h is zero.
func (h Hash) IsZero() bool { return h == Hash{} }

// String returns h in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText encodes h in hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText decodes 64 hexadecimal digits.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*HashSize {
		return fmt.Errorf("hash has %d characters, expected %d hexadecimal digits", len(text), 2*HashSize)
	}
	if _, err := hex.Decode(h[:], text); err != nil {
		return fmt.Errorf("decode hash: %w", err)
	}
	return nil
}
