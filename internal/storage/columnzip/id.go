package columnzip

import "encoding/binary"

// The number of a split ID holds, from its highest bit: the version and the variant as their difference from those
// of a UUIDv7, the zigzag-encoded age, and the random bits that share a byte with the version or the variant.
const (
	idTimeBits, sharedRandomBits = 48, 10
	versionByte, variantByte     = 6, 8
	uuidVersion, uuidVariant     = 7, 2
)

// SplitID returns the bytes of a UUIDv7 that are random, and the rest as a number that is small if the time of id is
// near baseTime, in milliseconds. It loses nothing of any other id either.
func SplitID(id [16]byte, baseTime int64) (number uint64, random [8]byte) {
	age := (baseTime<<(64-idTimeBits) - int64(binary.BigEndian.Uint64(id[:])&^0xffff)) >> (64 - idTimeBits)
	number = uint64(id[versionByte]>>4^uuidVersion)<<2 | uint64(id[variantByte]>>6^uuidVariant)
	number = number<<idTimeBits | uint64(age<<1^age>>63)
	number = number<<sharedRandomBits | uint64(id[versionByte]&0x0f)<<6 | uint64(id[variantByte]&0x3f)
	random = [8]byte(id[variantByte:])
	random[0] = id[versionByte+1]
	return number, random
}

// JoinID reverses SplitID.
func JoinID(number uint64, random [8]byte, baseTime int64) (id [16]byte) {
	zigzag, fixedBits := number>>sharedRandomBits&(1<<idTimeBits-1), byte(number>>(sharedRandomBits+idTimeBits))
	binary.BigEndian.PutUint64(id[:], (uint64(baseTime)-(zigzag>>1^-(zigzag&1)))<<(64-idTimeBits))
	copy(id[variantByte:], random[:])
	id[versionByte], id[versionByte+1] = (fixedBits>>2^uuidVersion)<<4|byte(number>>6&0x0f), random[0]
	id[variantByte] = (fixedBits&3^uuidVariant)<<6 | byte(number&0x3f)
	return id
}
