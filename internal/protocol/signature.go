package protocol

import (
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// Signer signs digests with one private key.
type Signer interface {
	PublicKey() PublicKey
	Sign(digest Hash) Signature
}

// SignatureCheck is one element of a batch verification.
type SignatureCheck struct {
	Key       PublicKey
	Digest    Hash
	Signature Signature
	// Hints is empty, or the start of a SignatureHints. It affects only the cost of the check.
	Hints []byte
}

// IsSameCheck reports whether c and other differ at most in their hints.
func (c *SignatureCheck) IsSameCheck(other *SignatureCheck) bool {
	return c.Key == other.Key && c.Digest == other.Digest && c.Signature == other.Signature
}

// Scheme verifies signatures. It is safe for concurrent use.
type Scheme interface {
	Verify(key PublicKey, digest Hash, signature Signature) bool
	// VerifyBatch reports whether every check passes and, only if not, which do.
	VerifyBatch(checks []SignatureCheck) (allValid bool, valid []bool)
}

// Ed25519 is the production Scheme. It applies the ZIP-215 rules to single and
// batch verification alike, so that all validators agree on every signature.
// It also rejects the keys of small order, for which ZIP-215 lets anyone sign.
var Ed25519 Scheme = &ed25519Scheme{isKeyRejected: PublicKey.hasSmallOrder}

// ed25519Version1 is the Scheme of protocol version 1, which rejects only the zero key.
var ed25519Version1 Scheme = &ed25519Scheme{isKeyRejected: PublicKey.IsZero}

// SelectScheme returns the variant of scheme that verifies what r's epoch has certified.
func (r *EpochRecord) SelectScheme(scheme Scheme) Scheme {
	if scheme == Ed25519 && !r.HasVersion(Version2) {
		return ed25519Version1
	}
	return scheme
}

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// maxExpandedVotes is the largest group of votes that is verified with the members' tables. The library ignores
// them in a larger one, which normally has the votes of several certificates and so repeats its keys.
const maxExpandedVotes = 93

type ed25519Scheme struct {
	isKeyRejected func(PublicKey) bool
	// memberKeys maps each committee key to its *memberKey.
	memberKeys sync.Map
}

// memberKey has a table of 1.5 KB for single signatures, and one for groups.
type memberKey struct {
	single *ed25519.ExpandedPublicKey
	point  *curve.ExpandedEdwardsPoint
}

func newMemberKey(key PublicKey) (*memberKey, error) {
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&key))
	if err != nil {
		return nil, err
	}
	single, err := ed25519.NewExpandedPublicKey(key[:])
	return &memberKey{single, curve.NewExpandedEdwardsPoint(point)}, err
}

// cacheMemberKeys speeds up verification for the members of record, if scheme supports it.
func cacheMemberKeys(scheme Scheme, record *EpochRecord) {
	if s, isEd25519 := record.SelectScheme(scheme).(*ed25519Scheme); isEd25519 {
		for _, member := range record.Members {
			if expanded, err := newMemberKey(member.Key); err == nil && !s.isKeyRejected(member.Key) {
				s.memberKeys.Store(member.Key, expanded)
			}
		}
	}
}

func (s *ed25519Scheme) findMemberKey(key PublicKey) (*memberKey, bool) {
	value, _ := s.memberKeys.Load(key)
	expanded, found := value.(*memberKey)
	return expanded, found
}

func (s *ed25519Scheme) Verify(key PublicKey, digest Hash, signature Signature) bool {
	if expanded, found := s.findMemberKey(key); found {
		return ed25519.VerifyExpandedWithOptions(expanded.single, digest[:], signature[:], zip215Options)
	}
	return !s.isKeyRejected(key) && ed25519.VerifyWithOptions(key[:], digest[:], signature[:], zip215Options)
}

func (s *ed25519Scheme) VerifyBatch(checks []SignatureCheck) (bool, []bool) {
	if len(checks) > 1 && s.verifyCombined(checks) {
		return true, nil
	}
	valid := slices.Repeat([]bool{true}, len(checks))
	s.markInvalidChecks(checks, valid)
	return !slices.Contains(valid, false), valid
}

// markInvalidChecks clears the elements of valid whose checks fail. It bisects only while one half
// passes, so a group with many invalid signatures costs little more than checking each by itself.
func (s *ed25519Scheme) markInvalidChecks(checks []SignatureCheck, valid []bool) {
	middle := len(checks) / 2
	switch {
	case middle > 1 && s.verifyCombined(checks[:middle]):
		s.markInvalidChecks(checks[middle:], valid[middle:])
	case middle > 1 && s.verifyCombined(checks[middle:]):
		s.markInvalidChecks(checks[:middle], valid[:middle])
	default:
		for index, check := range checks {
			valid[index] = s.Verify(check.Key, check.Digest, check.Signature)
		}
	}
}

func (s *ed25519Scheme) verifyCombined(checks []SignatureCheck) bool {
	for index := range checks {
		if s.isKeyRejected(checks[index].Key) {
			return false
		}
	}
	if _, areVotes := s.findMemberKey(checks[0].Key); areVotes && len(checks) <= maxExpandedVotes {
		return verifyVotes(checks, s.findMemberKey)
	}
	return verifyGroup(checks, &ownerKeys)
}

// ExpandedKey is an Ed25519 private key with its public key. It holds no pointers, so a map of many costs the garbage collector nothing.
type ExpandedKey struct{ key [ed25519.PrivateKeySize]byte }

// ExpandKey returns the key for a private key seed.
func ExpandKey(seed [32]byte) ExpandedKey {
	return ExpandedKey{[ed25519.PrivateKeySize]byte(ed25519.NewKeyFromSeed(seed[:]))}
}

// NewSigner returns the Ed25519 signer for a private key seed.
func NewSigner(seed [32]byte) Signer { return new(ExpandKey(seed)) }

// PublicKey implements Signer.
func (k *ExpandedKey) PublicKey() PublicKey { return PublicKey(k.key[ed25519.SeedSize:]) }

// Sign implements Signer.
func (k *ExpandedKey) Sign(digest Hash) Signature {
	return Signature(ed25519.Sign(k.key[:], digest[:]))
}
