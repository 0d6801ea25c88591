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
	// keyTerms maps each distinct key to the index of its term, and firstChecks has the index of its first check, in the order of the terms.
	keyTerms    map[PublicKey]int
	firstChecks []int

	// The other fields are scratch memory, for the keys without a hint and for the members' tables.
	unhintedKeys   []PublicKey
	unhintedPoints []*curve.EdwardsPoint
	tables         []*curve.ExpandedEdwardsPoint
}

// verifyGroup reports whether every check passes under the ZIP-215 rules.
func verifyGroup(checks []SignatureCheck, keys *keyCache) bool {
	e := groupEquations.Get().(*groupEquation)
	defer groupEquations.Put(e)
	if !e.setTerms(checks) {
		return false
	}
	e.unhintedKeys, e.unhintedPoints = e.unhintedKeys[:0], e.unhintedPoints[:0]
	termCount := 1 + len(checks)
	for _, index := range e.firstChecks {
		check := &checks[index]
		if !decodeWithHint(e.points[termCount], (*[curve.CompressedPointSize]byte)(&check.Key), check.Hints[min(HintBytes, len(check.Hints)):]) {
			e.unhintedKeys, e.unhintedPoints = append(e.unhintedKeys, check.Key), append(e.unhintedPoints, e.points[termCount])
		}
		termCount++
	}
	if !keys.decompressKeys(e.unhintedPoints, e.unhintedKeys) {
		return false
	}
	for ; termCount >= minPaddedTerms && termCount < pippengerTerms; termCount++ {
		e.scalars[termCount].Zero()
		e.points[termCount].Identity()
	}
	return curve.NewEdwardsPoint().MultiscalarMulVartime(e.scalars[:termCount], e.points[:termCount]).IsSmallOrder()
}

// verifyVotes is verifyGroup with the tables that findKey returns, unless it lacks one.
func verifyVotes(checks []SignatureCheck, findKey func(PublicKey) (*memberKey, bool)) bool {
	e := groupEquations.Get().(*groupEquation)
	defer groupEquations.Put(e)
	if !e.setTerms(checks) {
		return false
	}
	e.tables = e.tables[:0]
	for _, index := range e.firstChecks {
		member, isMember := findKey(checks[index].Key)
		if !isMember {
			return verifyGroup(checks, &ownerKeys)
		}
		e.tables = append(e.tables, member.point)
	}
	firstKeyTerm := 1 + len(checks)
	return curve.NewEdwardsPoint().ExpandedMultiscalarMulVartime(
		e.scalars[firstKeyTerm:][:len(e.tables)], e.tables, e.scalars[:firstKeyTerm], e.points[:firstKeyTerm]).IsSmallOrder()
}

// setTerms sets the term of B, one for each commitment, and then the scalar of each distinct key. It reports false for a malformed signature.
func (e *groupEquation) setTerms(checks []SignatureCheck) bool {
	e.reserveTerms(max(1+2*len(checks), pippengerTerms))
	clear(e.keyTerms)
	e.firstChecks = e.firstChecks[:0]
	points, scalars := e.points, e.scalars
	coefficients := e.coefficients[:coefficientBytes*len(checks)]
	_, _ = rand.Read(coefficients) // It never returns an error.

	points[0].Neg(curve.ED25519_BASEPOINT_POINT)
	responseSum := scalars[0].Zero()
	for index := range checks {
		check, commitmentTerm := &checks[index], 1+index
		if !scalar.ScMinimalVartime(check.Signature[curve.CompressedPointSize:]) {
			return false
		}
		if commitment := (*[curve.CompressedPointSize]byte)(check.Signature[:]); !decodeWithHint(points[commitmentTerm], commitment, check.Hints) {
			if _, err := points[commitmentTerm].SetCompressedY((*curve.CompressedEdwardsY)(commitment)); err != nil {
				return false
			}
		}
		var coefficient [scalar.ScalarSize]byte
		copy(coefficient[:coefficientBytes], coefficients[coefficientBytes*index:])
		challengeHash := computeChallenge(check)
		var response, challenge scalar.Scalar
		// These setters fail only for an input of another length.
		_, _ = response.SetBits(check.Signature[curve.CompressedPointSize:])
		_, _ = scalars[commitmentTerm].SetBits(coefficient[:])
		_, _ = challenge.SetBytesModOrderWide(challengeHash[:])
		challenge.Mul(&challenge, scalars[commitmentTerm])
		if keyTerm, hasKeyTerm := e.keyTerms[check.Key]; hasKeyTerm {
			scalars[keyTerm].Add(scalars[keyTerm], &challenge)
		} else {
			keyTerm = 1 + len(checks) + len(e.firstChecks)
			e.keyTerms[check.Key], e.firstChecks = keyTerm, append(e.firstChecks, index)
			scalars[keyTerm].Set(&challenge)
		}
		responseSum.Add(responseSum, response.Mul(&response, scalars[commitmentTerm]))
	}
	return true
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
