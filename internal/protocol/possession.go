package protocol

import (
	"errors"
	"fmt"
	"strings"
)

// PrivateKeyPrefix starts the text of a private key, so that no parser of public keys accepts it.
const PrivateKeyPrefix = "cairn-private-key:"

// proofSeparator separates a public key from its proof of possession.
const proofSeparator = "."

// ErrPrivateKey reports a private key where a public key is expected. It omits the key.
var ErrPrivateKey = errors.New(`the value is a private key, expected the public key that "cairn keygen --show FILE" prints`)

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

func (p ProvenKey) String() string { return p.Key.String() + proofSeparator + p.Proof.String() }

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
