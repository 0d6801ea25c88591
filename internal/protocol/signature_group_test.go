package protocol

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"
)

func signGroup(count int) []SignatureCheck {
	checks := make([]SignatureCheck, count)
	for index := range checks {
		seed := Hash{byte(index), byte(index >> 8), byte(index >> 16), 1}
		signer := NewSigner(seed)
		checks[index] = SignatureCheck{Key: signer.PublicKey(), Digest: seed, Signature: signer.Sign(seed)}
	}
	return checks
}

func verifyWithLibrary(check SignatureCheck) bool {
	return ed25519.VerifyWithOptions(check.Key[:], check.Digest[:], check.Signature[:], zip215Options)
}

func flipRandomBit(random *rand.Rand, check *SignatureCheck) {
	field := [][]byte{check.Key[:], check.Digest[:], check.Signature[:]}[random.IntN(3)]
	field[random.IntN(len(field))] ^= 1 << random.IntN(8)
}

func TestGroupFailsWithAnyAlteredBitWhileTheCacheEvicts(t *testing.T) {
	random, signed, keys := rand.New(rand.NewPCG(1, 0)), signGroup(2000), new(keyCache)
	const capacity = 512
	keys.setBudget(capacity * keyCacheEntryBytes)
	for range 500 {
		group := slices.Clone(signed[random.IntN(len(signed)-8):][:1+random.IntN(8)])
		require.True(t, verifyGroup(group, keys))
		flipRandomBit(random, &group[random.IntN(len(group))])
		require.False(t, verifyGroup(group, keys))
	}
	require.True(t, verifyGroup(signed, keys))
	require.Equal(t, capacity, keys.indexes.Len())
}

func TestPaddedGroupPassesUnlessABitIsAltered(t *testing.T) {
	random, signed := rand.New(rand.NewPCG(5, 0)), signGroup(pippengerTerms)
	for count := pippengerTerms/2 + 1; count >= minPaddedTerms/2-1; count-- { // Each group finds the terms of a larger one in its memory.
		group := slices.Clone(signed[:count])
		require.True(t, verifyGroup(group, new(keyCache)), "%d signatures", count)
		flipRandomBit(random, &group[count-1])
		require.False(t, verifyGroup(group, new(keyCache)), "%d signatures", count)
	}
}

func TestKeyWithTheCachedPrefixOfAnotherIsDecompressedItself(t *testing.T) {
	keys, original := new(keyCache), signGroup(1)[0].Key
	keys.setBudget(1 << 20)
	negated := original
	negated[31] ^= 0x80
	for _, key := range []PublicKey{original, negated, original, original} {
		point := curve.NewEdwardsPoint()
		require.True(t, keys.decompressKeys([]*curve.EdwardsPoint{point}, []PublicKey{key}))
		require.Equal(t, key, PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)))
	}
}

func TestGroupRejectsUnreducedAndCancellingResponses(t *testing.T) {
	addToResponse := func(check *SignatureCheck, addend *big.Int) {
		response := check.Signature[curve.CompressedPointSize:]
		slices.Reverse(response)
		new(big.Int).Add(new(big.Int).SetBytes(response), addend).FillBytes(response)
		slices.Reverse(response)
	}
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	unreduced, cancelling := signGroup(2), signGroup(2)
	addToResponse(&unreduced[0], order)
	require.False(t, verifyGroup(unreduced, new(keyCache)))
	addToResponse(&cancelling[0], big.NewInt(1))
	addToResponse(&cancelling[1], big.NewInt(-1))
	require.False(t, verifyGroup(cancelling, new(keyCache)))

	// Both errors would cancel if the signatures of one key shared a coefficient.
	signer := NewSigner(Hash{1})
	for _, secondDigest := range []Hash{{1}, {2}} {
		sameKey := []SignatureCheck{
			{Key: signer.PublicKey(), Digest: Hash{1}, Signature: signer.Sign(Hash{1})},
			{Key: signer.PublicKey(), Digest: secondDigest, Signature: signer.Sign(secondDigest)},
		}
		require.True(t, verifyGroup(sameKey, new(keyCache)))
		addToResponse(&sameKey[0], big.NewInt(1))
		addToResponse(&sameKey[1], big.NewInt(-1))
		require.False(t, verifyGroup(sameKey, new(keyCache)))
	}
}

func TestGroupWithRepeatedKeysFailsWithAnyAlteredBitOrExchangedSignatures(t *testing.T) {
	random, signed := rand.New(rand.NewPCG(3, 0)), make([]SignatureCheck, 240)
	for index := range signed {
		signer, digest := NewSigner(Hash{byte(index % 4)}), Hash{byte(index)}
		signed[index] = SignatureCheck{Key: signer.PublicKey(), Digest: digest, Signature: signer.Sign(digest)}
	}
	for range 40 {
		group := slices.Clone(signed[:5+random.IntN(len(signed)-4)])
		require.True(t, verifyGroup(group, new(keyCache)))
		exchanged, index := slices.Clone(group), random.IntN(len(group)-4)
		exchanged[index].Signature, exchanged[index+4].Signature = group[index+4].Signature, group[index].Signature
		require.False(t, verifyGroup(exchanged, new(keyCache)))
		flipRandomBit(random, &group[random.IntN(len(group))])
		require.False(t, verifyGroup(group, new(keyCache)))
	}
}

func listSmallOrderAndNonCanonicalEncodings() []PublicKey {
	var encodings []PublicKey
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)))
	}
	// These encode the field's modulus plus 0, 1 and 2.
	for _, lowByte := range []byte{0xed, 0xee, 0xef} {
		encodings = append(encodings, PublicKey(append([]byte{lowByte}, slices.Repeat([]byte{0xff}, 31)...)))
	}
	for _, encoding := range encodings {
		encoding[31] ^= 0x80
		encodings = append(encodings, encoding)
	}
	return encodings
}

func TestGroupAgreesWithTheLibraryOnSmallOrderAndNonCanonicalPoints(t *testing.T) {
	encodings, ordinary, results := listSmallOrderAndNonCanonicalEncodings(), signGroup(1)[0], map[bool]int{}
	for _, key := range encodings {
		for _, commitment := range encodings {
			check := SignatureCheck{Key: key, Digest: Hash{7}}
			copy(check.Signature[:], commitment[:])
			expected := verifyWithLibrary(check)
			require.Equal(t, expected, verifyGroup([]SignatureCheck{ordinary, check}, new(keyCache)), "key %s, commitment %s", key, commitment)
			results[expected]++
		}
	}
	require.Len(t, results, 2)
}

// signWithMixedOrderKey signs with the key [secret]B + torsion, so that only the cofactored equation holds.
func signWithMixedOrderKey(secret uint64, torsion *curve.EdwardsPoint, digest Hash) SignatureCheck {
	privateKey, nonce := scalar.NewFromUint64(secret), scalar.NewFromUint64(uint64(digest[0])+1)
	encodePoint := func(factor *scalar.Scalar) PublicKey {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor)
		return PublicKey(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point.Add(point, torsion)))
	}
	check, commitment := SignatureCheck{Key: encodePoint(privateKey), Digest: digest}, encodePoint(nonce)
	copy(check.Signature[:], commitment[:])
	challengeHash := computeChallenge(&check)
	response, _ := scalar.NewFromBytesModOrderWide(challengeHash[:])
	_ = response.Add(response.Mul(response, privateKey), nonce).ToBytes(check.Signature[curve.CompressedPointSize:])
	return check
}

func TestBatchAgreesWithSingleVerificationOnRepeatedIrregularKeys(t *testing.T) {
	signed, encodings := signGroup(3), listSmallOrderAndNonCanonicalEncodings()
	member := signed[0]
	for index := range 32 {
		check := signWithMixedOrderKey(uint64(5+index%2), curve.EIGHT_TORSION[index/4], Hash{byte(index)})
		require.True(t, verifyWithLibrary(check))
		signed = append(signed, check)
	}
	for _, key := range encodings {
		for _, commitment := range encodings[:3] {
			check := SignatureCheck{Key: key, Digest: Hash{7}}
			copy(check.Signature[:], commitment[:])
			signed = append(signed, check)
		}
	}
	random := rand.New(rand.NewPCG(4, 0))
	for _, rule := range []Scheme{Ed25519, ed25519Version1} {
		scheme := &ed25519Scheme{isKeyRejected: rule.(*ed25519Scheme).isKeyRejected}
		cacheMemberKeys(scheme, &EpochRecord{Members: []Member{{Key: member.Key}}})
		isValid := func(check SignatureCheck) bool { return scheme.Verify(check.Key, check.Digest, check.Signature) }
		accepted := slices.DeleteFunc(slices.Clone(signed), func(check SignatureCheck) bool { return !isValid(check) })
		// The sizes cover both sides of maxExpandedVotes, and each window width of the multiscalar multiplication.
		for _, size := range []int{8, maxExpandedVotes, maxExpandedVotes + 1, 250, 600, 900} {
			group := []SignatureCheck{member}
			for len(group) < size {
				group = append(group, accepted[random.IntN(len(accepted))])
			}
			require.True(t, scheme.verifyCombined(group), "size %d", size)
			addHints(group[:size/2])
			require.True(t, scheme.verifyCombined(group), "size %d", size)
			for range 8 {
				altered, index := slices.Clone(group), random.IntN(size)
				if altered[index] = signed[random.IntN(len(signed))]; random.IntN(2) == 0 {
					flipRandomBit(random, &altered[index])
				}
				require.Equal(t, isValid(altered[index]), scheme.verifyCombined(altered), "size %d, check %v", size, altered[index])
			}
		}
	}
}

func TestBatchNamesExactlyTheInvalidSignatures(t *testing.T) {
	random, signed := rand.New(rand.NewPCG(2, 0)), signGroup(70)
	for range 60 {
		group := slices.Clone(signed[:1+random.IntN(len(signed))])
		expected := slices.Repeat([]bool{true}, len(group))
		for _, index := range random.Perm(len(group))[:min(1+random.IntN(3), len(group))] {
			flipRandomBit(random, &group[index])
			expected[index] = false
		}
		allValid, valid := Ed25519.VerifyBatch(group)
		require.False(t, allValid)
		require.Equal(t, expected, valid)
	}
}

// BenchmarkOwnerSignatures cycles through 250,000 keys, so that the processor's caches hold few of them.
func BenchmarkOwnerSignatures(b *testing.B) {
	signed, scheme := signGroup(250_000), Ed25519.(*ed25519Scheme)
	hinted := addHints(slices.Clone(signed))
	SetKeyCacheBytes(96 << 20)
	for group := range slices.Chunk(signed, 1000) {
		require.True(b, verifyGroup(group, &ownerKeys))
	}
	for _, groupSize := range []int{64, 100, 256} {
		for _, variant := range []struct {
			name   string
			verify func([]SignatureCheck) bool
		}{
			{"cached", scheme.verifyCombined},
			{"hinted", func(group []SignatureCheck) bool {
				return scheme.verifyCombined(hinted[len(signed)-cap(group):][:len(group)])
			}},
			{"one invalid", func(group []SignatureCheck) bool {
				group = slices.Clone(group)
				group[rand.IntN(len(group))].Digest[0]++
				allValid, _ := scheme.VerifyBatch(group)
				return !allValid
			}},
		} {
			b.Run(fmt.Sprint(groupSize, "/", variant.name), func(b *testing.B) {
				for start := 0; b.Loop(); start = (start + groupSize) % (len(signed) - groupSize) {
					require.True(b, variant.verify(signed[start:start+groupSize]))
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*groupSize), "ns/signature")
			})
		}
	}
}
