package protocol

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"time"

	"github.com/google/uuid"

	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

type (
	// ChainID identifies one account.
	ChainID uint64
	// BlockHeight counts the blocks of a chain.
	BlockHeight uint64
	// BatchHeight counts the batches of a partition.
	BatchHeight uint64
	// Epoch counts committee changes.
	Epoch uint64
	// Sequence numbers the messages of a channel, from 1.
	Sequence uint64
	// Amount is money in the currency's smallest unit.
	Amount uint64
	// Round counts the attempts to certify one batch height.
	Round uint32
	// PartitionID identifies one consensus instance.
	PartitionID uint16
	// MemberIndex is an index into EpochRecord.Members.
	MemberIndex uint16
	// Timestamp is a Unix time in milliseconds.
	Timestamp int64
	// Hash is a SHA-256 digest.
	Hash = merkle.Hash
	// PublicKey is an Ed25519 public key.
	PublicKey [32]byte
	// Signature is an Ed25519 signature.
	Signature [64]byte
	// OperationID is a caller-chosen UUIDv7.
	OperationID [16]byte
)

// AdminChain records committee changes.
const AdminChain ChainID = math.MaxUint64

// NewTimestamp truncates moment to milliseconds.
func NewTimestamp(moment time.Time) Timestamp { return Timestamp(moment.UnixMilli()) }

// Time returns t in UTC.
func (t Timestamp) Time() time.Time { return time.UnixMilli(int64(t)).UTC() }

// Add returns t plus duration.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	return t + Timestamp(duration.Milliseconds())
}

// Sub returns t minus earlier, saturating at the limits of time.Duration.
func (t Timestamp) Sub(earlier Timestamp) time.Duration { return t.Time().Sub(earlier.Time()) }

// NewOperationID returns a random UUIDv7 with the timestamp now.
func NewOperationID(now time.Time) OperationID {
	var entropy [16]byte
	_, _ = rand.Read(entropy[:]) // crypto/rand.Read never returns an error.
	return ComposeOperationID(NewTimestamp(now), entropy)
}

// ComposeOperationID returns the UUIDv7 with timestamp whose random bits come from entropy.
func ComposeOperationID(timestamp Timestamp, entropy [16]byte) OperationID {
	id := OperationID(entropy)
	binary.BigEndian.PutUint16(id[0:], uint16(timestamp>>32))
	binary.BigEndian.PutUint32(id[2:], uint32(timestamp))
	id[6] = 0x70 | id[6]&0x0f
	id[8] = 0x80 | id[8]&0x3f
	return id
}

// Timestamp returns the time that id embeds.
func (id OperationID) Timestamp() Timestamp { return Timestamp(binary.BigEndian.Uint64(id[:]) >> 16) }

// IsValid reports whether id has the version and variant of a UUIDv7.
func (id OperationID) IsValid() bool { return id[6]>>4 == 7 && id[8]>>6 == 2 }

func (id OperationID) String() string { return uuid.UUID(id).String() }

// MarshalText encodes id in the usual UUID form.
func (id OperationID) MarshalText() ([]byte, error) { return uuid.UUID(id).MarshalText() }

// UnmarshalText decodes a UUID.
func (id *OperationID) UnmarshalText(text []byte) error { return (*uuid.UUID)(id).UnmarshalText(text) }

// IsZero reports whether k is unset.
func (k PublicKey) IsZero() bool { return k == PublicKey{} }

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText encodes k in hexadecimal.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText decodes 64 hexadecimal digits, which PublicKeyPrefix may precede.
func (k *PublicKey) UnmarshalText(text []byte) error {
	if bytes.Contains(text, []byte(PrivateKeyPrefix)) {
		return ErrPrivateKey
	}
	digits, _ := cutPublicKeyPrefix(string(text))
	return decodeHex("public key", k[:], []byte(digits))
}

func (s Signature) String() string { return hex.EncodeToString(s[:]) }

// MarshalText encodes s in hexadecimal.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText decodes 128 hexadecimal digits.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex("signature", s[:], text) }

func decodeHex(name string, destination, text []byte) error {
	if expected := hex.EncodedLen(len(destination)); len(text) != expected {
		return fmt.Errorf("%s has %d characters, expected %d hexadecimal digits", name, len(text), expected)
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("%s is not hexadecimal: %w", name, err)
	}
	return nil
}

func formatEnum[T ~uint8](names []string, value T) string {
	if int(value) < len(names) && names[value] != "" {
		return names[value]
	}
	return fmt.Sprintf("unknown(%d)", uint8(value))
}
