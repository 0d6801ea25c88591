package protocol

import (
	"unsafe"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// An encoded point has only its y coordinate and the sign of x, and finding x takes a square root: a fifth of a signature check.
// A hint is that x, from a node that has found it. It needs no trust, because the curve equation and the sign leave only one x,
// and a verifier takes the square root after all if the hint is another. See journal/point-hints.md.

// HintBytes is the size of the hint for one point.
const HintBytes = 32

// SignatureHints holds the hints for the commitment R of a signature, and then for its key.
type SignatureHints [2 * HintBytes]byte

// canConvertPoints reports that convertPoint is right on this platform, which is so on those with 64 bits.
// Only edwards25519 builds a point from coordinates, and only curve25519-voi has a vectorized multiplication.
var canConvertPoints = checkPointLayout()

// convertPoint needs both libraries to store X, Y, Z and T in five limbs of 51 bits.
func convertPoint(point *curve.EdwardsPoint, source *edwards25519.Point) {
	*point = *(*curve.EdwardsPoint)(unsafe.Pointer(source))
}

// checkPointLayout doubles a converted point whose coordinates all differ, which reads each of them.
func checkPointLayout() bool {
	if unsafe.Sizeof(edwards25519.Point{}) != unsafe.Sizeof(curve.EdwardsPoint{}) {
		return false
	}
	source := new(edwards25519.Point).Double(edwards25519.NewGeneratorPoint())
	var converted curve.EdwardsPoint
	convertPoint(&converted, source)
	actual := curve.NewCompressedEdwardsY().SetEdwardsPoint(converted.Add(&converted, &converted))
	return *actual == curve.CompressedEdwardsY(source.Double(source).Bytes())
}

// ComputeCommitmentHint returns the hint for the commitment of s, or zeros if that is no point.
func (s *Signature) ComputeCommitmentHint() [HintBytes]byte { return computeHint(s[:HintBytes]) }

// ComputeHint returns the hint for k, or zeros if that is no point.
func (k *PublicKey) ComputeHint() [HintBytes]byte { return computeHint(k[:]) }

func computeHint(encoding []byte) (hint [HintBytes]byte) {
	var point edwards25519.Point
	if _, err := point.SetBytes(encoding); err == nil {
		x, _, _, _ := point.ExtendedCoordinates() // SetBytes leaves Z at 1.
		copy(hint[:], x.Bytes())
	}
	return hint
}

// decodeWithHint sets point to that of encoding, and reports whether it could, which needs the hint for it at the start of hints.
func decodeWithHint(point *curve.EdwardsPoint, encoding *[curve.CompressedPointSize]byte, hints []byte) bool {
	if len(hints) < HintBytes || !canConvertPoints {
		return false
	}
	var x, y, z, t field.Element
	// These setters fail only for an input of another length. They ignore the sign bit, and accept the unreduced values of ZIP-215.
	_, _ = x.SetBytes(hints[:HintBytes])
	_, _ = y.SetBytes(encoding[:])
	if x.IsNegative() != int(encoding[len(encoding)-1]>>7) {
		return false
	}
	var decoded edwards25519.Point
	if _, err := decoded.SetExtendedCoordinates(&x, &y, z.One(), t.Multiply(&x, &y)); err != nil {
		return false
	}
	convertPoint(point, &decoded)
	return true
}
