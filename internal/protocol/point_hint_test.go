package protocol

import (
	"math/big"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/require"
)

func addHints(checks []SignatureCheck) []SignatureCheck {
	for index := range checks {
		check := &checks[index]
		commitmentHint, keyHint := check.Signature.ComputeCommitmentHint(), check.Key.ComputeHint()
		check.Hints = slices.Concat(commitmentHint[:], keyHint[:])
	}
	return checks
}

// listHintVariants returns hint, its negation, both with the modulus added or with the unused bit set, and the values 0 and 1.
func listHintVariants(hint [HintBytes]byte) (variants [][]byte) {
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	slices.Reverse(hint[:])
	x := new(big.Int).SetBytes(hint[:])
	for _, value := range []*big.Int{x, new(big.Int).Sub(modulus, x), big.NewInt(0), big.NewInt(1)} {
		for _, variant := range []*big.Int{value, new(big.Int).Add(value, modulus), new(big.Int).SetBit(value, 255, 1)} {
			variants = append(variants, variant.FillBytes(make([]byte, HintBytes)))
			slices.Reverse(variants[len(variants)-1])
		}
	}
	return variants
}

func TestEveryAcceptedHintGivesTheDecompressedPoint(t *testing.T) {
	require.Equal(t, bits.UintSize == 64, canConvertPoints)
	random, encodings := rand.NewChaCha8([32]byte{}), listSmallOrderAndNonCanonicalEncodings()
	irregularCount := len(encodings)
	for range 2000 {
		var encoding PublicKey
		_, _ = random.Read(encoding[:])
		encodings = append(encodings, encoding)
	}
	for index, encoding := range encodings {
		expected, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoding))
		for variantIndex, hint := range listHintVariants(encoding.ComputeHint()) {
			var actual curve.EdwardsPoint
			isAccepted := decodeWithHint(&actual, (*[HintBytes]byte)(&encoding), hint)
			if variantIndex == 0 && index >= irregularCount {
				require.Equal(t, err == nil && canConvertPoints, isAccepted, "encoding %s", encoding)
			}
			if isAccepted {
				require.NoError(t, err, "encoding %s, hint %x", encoding, hint)
				// The sum also reads the T coordinate.
				require.Equal(t, 1, actual.Add(&actual, expected).Equal(curve.NewEdwardsPoint().Add(expected, expected)), "encoding %s, hint %x", encoding, hint)
			}
		}
	}
}

func TestHintsChangeNoResult(t *testing.T) {
	random, signed := rand.New(rand.NewPCG(6, 0)), signGroup(120)
	owners, members := &ed25519Scheme{isKeyRejected: PublicKey.hasSmallOrder}, &ed25519Scheme{isKeyRejected: PublicKey.hasSmallOrder}
	for _, check := range signed {
		cacheMemberKeys(members, &EpochRecord{Members: []Member{{Key: check.Key}}})
	}
	for iteration := range 80 {
		scheme := []*ed25519Scheme{owners, members}[iteration%2]
		group := addHints(slices.Clone(signed[:2+random.IntN(len(signed)-1)]))
		group[0].Hints, group[1].Hints = group[1].Hints, group[0].Hints[:random.IntN(2*HintBytes)]
		require.True(t, scheme.verifyCombined(group))

		// The altered check keeps the hints of the valid one, or gets its own.
		index := random.IntN(len(group))
		flipRandomBit(random, &group[index])
		if iteration%4 < 2 {
			addHints(group[index : index+1])
		}
		require.False(t, scheme.verifyCombined(group))
	}
}

func TestHintOfAValidSignatureDoesNotValidateItsNegatedCommitment(t *testing.T) {
	group := addHints(signGroup(2))
	group[1].Signature[HintBytes-1] ^= 0x80

	require.False(t, verifyGroup(group, new(keyCache)))
}

func TestHintedKeysAreNotDecompressed(t *testing.T) {
	keys := new(keyCache)
	keys.setBudget(1 << 20)

	require.True(t, verifyGroup(addHints(signGroup(10)), keys))

	require.Equal(t, canConvertPoints, keys.indexes.Len() == 0)
}
