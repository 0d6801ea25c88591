package protocol

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// coefficientBytes makes an invalid group pass with a probability of 2^-128.
const coefficientBytes = 16

// The library uses Pippenger's method from pippengerTerms terms on, and Straus's below. Half of the scalars here are short, and Straus's
// tables miss the cache, so an equation with minPaddedTerms is already faster with zero terms added. See journal/payment-cost.md.
const minPaddedTerms, pippengerTerms = 130, 190

var groupEquations = sync.Pool{New: func() any { return &groupEquation{keyTerms: map[PublicKey]int{}} }}

// groupEquation holds the terms of the cofactored batch equation of ZIP-215,
//
//	[8](sum [z]R + sum [z*k]A - [sum z*S]B) = 0,
//
// for signatures (R, S) with keys A, challenges k and secret random coefficients z. The library's
// batch verifier evaluates the same equation, but accepts a decompressed key only with a table of 1.5 KB,
// and has a term [z*k]A for each signature. Here the signatures of one key share that term.
type groupEquation struct {
	points       []*curve.EdwardsPoint
	scalars      []*scalar.Scalar
	coefficients []byte
	// keys lists the distinct keys in the order of their terms, and keyTerms maps each to the index of its term.
	keys     []PublicKey
	keyTerms map[PublicKey]int
}

// verifyGroup reports whether every check passes under the ZIP-215 rules.
func verifyGroup(checks []SignatureCheck, keys *keyCache) bool {
	equation := groupEquations.Get().(*groupEquation)
	defer groupEquations.Put(equation)
	equation.reserveTerms(max(1+2*len(checks), pippengerTerms))
	clear(equation.keyTerms)
	equation.keys = equation.keys[:0]
	points, scalars := equation.points, equation.scalars
	coefficients := equation.coefficients[:coefficientBytes*len(checks)]
	_, _ = rand.Read(coefficients) // It never returns an error.

	points[0].Neg(curve.ED25519_BASEPOINT_POINT)
	responseSum := scalars[0].Zero()
	termCount := 1 + len(checks)
	for index := range checks {
		check, commitmentTerm := &checks[index], 1+index
		keyTerm, hasKeyTerm := equation.keyTerms[check.Key]
		if !hasKeyTerm {
			keyTerm = termCount
			termCount++
			equation.keyTerms[check.Key] = keyTerm
			equation.keys = append(equation.keys, check.Key)
			scalars[keyTerm].Zero()
		}
		if !scalar.ScMinimalVartime(check.Signature[curve.CompressedPointSize:]) {
			return false
		}
		if _, err := points[commitmentTerm].SetCompressedY((*curve.CompressedEdwardsY)(check.Signature[:])); err != nil {
			return false
		}
		var coefficient [scalar.ScalarSize]byte
		copy(coefficient[:coefficientBytes], coefficients[coefficientBytes*index:])
		challengeHash := computeChallenge(check)
		var response, challenge scalar.Scalar
		// These setters fail only for an input of another length.
		_, _ = response.SetBits(check.Signature[curve.CompressedPointSize:])
		_, _ = scalars[commitmentTerm].SetBits(coefficient[:])
		_, _ = challenge.SetBytesModOrderWide(challengeHash[:])
		scalars[keyTerm].Add(scalars[keyTerm], challenge.Mul(&challenge, scalars[commitmentTerm]))
		responseSum.Add(responseSum, response.Mul(&response, scalars[commitmentTerm]))
	}
	if !keys.decompressKeys(points[1+len(checks):termCount], equation.keys) {
		return false
	}
	for ; termCount >= minPaddedTerms && termCount < pippengerTerms; termCount++ {
		scalars[termCount].Zero()
		points[termCount].Identity()
	}
	return curve.NewEdwardsPoint().MultiscalarMulVartime(scalars[:termCount], points[:termCount]).IsSmallOrder()
}

func (e *groupEquation) reserveTerms(termCount int) {
	if termCount <= len(e.points) {
		return
	}
	points, scalars := make([]curve.EdwardsPoint, termCount), make([]scalar.Scalar, termCount)
	for index := range termCount {
		e.points = append(e.points, &points[index])
		e.scalars = append(e.scalars, &scalars[index])
	}
	e.coefficients = make([]byte, coefficientBytes*len(e.points))
}

// computeChallenge returns SHA-512(R, A, message), as RFC 8032 defines it.
func computeChallenge(check *SignatureCheck) [sha512.Size]byte {
	input := append(make([]byte, 0, 3*curve.CompressedPointSize), check.Signature[:curve.CompressedPointSize]...)
	return sha512.Sum512(append(append(input, check.Key[:]...), check.Digest[:]...))
}
