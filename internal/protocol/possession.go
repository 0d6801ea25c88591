package protocol

import (
	"errors"
	"fmt"
	"strings"
)

// PrivateKeyPrefix starts the text of a private key, so that no parser of public keys accepts it.
const PrivateKeyPrefix = "cairn-private-key:"

// PublicKeyPrefix starts the text of a public key that users pass to commands. The private keys of
// 444d282 and of owner-keys.csv have no prefix, and one in 16 is also a valid public key.
const PublicKeyPrefix = "cairn-public-key:"

// proofSeparator separates a public key from its proof of possession.
const proofSeparator = "."

// ErrPrivateKey reports a private key where a public key is expected. It omits the key.
var ErrPrivateKey = errors.New(`the value is a private key, expected the public key that "cairn keygen --show FILE" prints`)

// ErrAmbiguousKey reports a key with neither PublicKeyPrefix nor a proof of possession. It omits the key.
var ErrAmbiguousKey = errors.New(`the value may be a private key: give what "cairn keygen --show FILE" prints or, ` +
	`if it is a public key, put "` + PublicKeyPrefix + `" before it`)

// FormatWithPrefix returns the text of k that ParsePublicKey accepts.
func (k PublicKey) FormatWithPrefix() string { return PublicKeyPrefix + k.String() }

// cutPublicKeyPrefix ignores letter case, as hexadecimal digits do.
func cutPublicKeyPrefix(text string) (digits string, hasPrefix bool) {
	return strings.CutPrefix(strings.ToLower(text), PublicKeyPrefix)
}

// ProvenKey is a public key with its proof of possession: a signature of the key
// by itself, which shows that its private key exists. Proof is zero if there is none.
type ProvenKey struct {
	Key   PublicKey `json:"key"`
	Proof Signature `json:"proof"`
}

// ProvePossession returns the public key of signer with its proof.
func ProvePossession(signer Signer) ProvenKey {
	key := signer.PublicKey()
	return ProvenKey{Key: key, Proof: signer.Sign(computeHash(domainPossession, key[:]))}
}

// HasValidProof reports whether Proof proves possession of Key.
func (p ProvenKey) HasValidProof() bool {
	return p.Key.Validate() == nil && Ed25519.Verify(p.Key, computeHash(domainPossession, p.Key[:]), p.Proof)
}

func (p ProvenKey) String() string {
	return p.Key.FormatWithPrefix() + proofSeparator + p.Proof.String()
}

// ParsePublicKey is ParseProvenKey for text that must show that it is no private key, by its prefix
// or its proof. It also returns the key with ErrAmbiguousKey, for a caller that knows it to be public.
func ParsePublicKey(text string) (PublicKey, error) {
	parsed, err := ParseProvenKey(text)
	if _, hasPrefix := cutPublicKeyPrefix(strings.TrimSpace(text)); err == nil && !hasPrefix && parsed.Proof == (Signature{}) {
		err = ErrAmbiguousKey
	}
	return parsed.Key, err
}

// ParseProvenKey decodes a public key that a user supplied. It verifies the proof, if text has one.
func ParseProvenKey(text string) (parsed ProvenKey, err error) {
	keyText, proofText, hasProof := strings.Cut(strings.TrimSpace(text), proofSeparator)
	if err := parsed.Key.UnmarshalText([]byte(keyText)); err != nil {
		return parsed, err
	}
	if hasProof && (parsed.Proof.UnmarshalText([]byte(proofText)) != nil || !parsed.HasValidProof()) {
		return parsed, fmt.Errorf("the proof of possession of key %s is invalid; check both for a typing error", parsed.Key)
	}
	return parsed, nil
}
