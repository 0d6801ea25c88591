package sim

import (
	"crypto/sha256"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// A simulated signature is the key followed by the digest. It costs nothing, and
// it is unforgeable because Byzantine members call Sign only for their own key.
type signer protocol.PublicKey

// newSigner derives a real public key, because committees and chains accept no other.
func newSigner(name string) signer {
	return signer(protocol.NewSigner(sha256.Sum256([]byte(name))).PublicKey())
}

func (s signer) PublicKey() protocol.PublicKey { return protocol.PublicKey(s) }

func (s signer) Sign(digest protocol.Hash) (signature protocol.Signature) {
	copy(signature[copy(signature[:], s[:]):], digest[:])
	return signature
}

// observedSigner reports each digest that it signs.
type observedSigner struct {
	signer
	onSign func(protocol.Hash)
}

func (s observedSigner) Sign(digest protocol.Hash) protocol.Signature {
	s.onSign(digest)
	return s.signer.Sign(digest)
}

type scheme struct{}

func (scheme) Verify(key protocol.PublicKey, digest protocol.Hash, signature protocol.Signature) bool {
	return signer(key).Sign(digest) == signature
}

func (s scheme) VerifyBatch(checks []protocol.SignatureCheck) (allValid bool, valid []bool) {
	allValid, valid = true, make([]bool, len(checks))
	for i, check := range checks {
		valid[i] = s.Verify(check.Key, check.Digest, check.Signature)
		allValid = allValid && valid[i]
	}
	return allValid, valid
}

var ownerSigner, registrarSigner, governanceSigner = newSigner("owner"), newSigner("registrar"), newSigner("governance")
