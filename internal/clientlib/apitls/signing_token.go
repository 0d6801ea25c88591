package apitls

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Every node that a client calls sees its bearer token, and could present it to other nodes. So a signing
// token is a private key instead. Its client presents the public key, as a derived token, and
// signs each request that other validators may not make. See docs/operating/access.md#scopes.
const (
	// SigningTokenPrefix starts a signing token.
	SigningTokenPrefix = "cairn_signing_"
	derivedTokenPrefix = "cairn_derived_"
	// SignatureHeader carries the result of SignRequest.
	SignatureHeader = "Cairn-Request-Signature"
)

func deriveTokenKey(token string) (key ed25519.PrivateKey, isSigningToken bool) {
	if !strings.HasPrefix(token, SigningTokenPrefix) {
		return nil, false
	}
	seed := sha256.Sum256([]byte(token))
	return ed25519.NewKeyFromSeed(seed[:]), true
}

// DeriveBearerToken returns the derived token of a signing token, and any other token unchanged.
func DeriveBearerToken(token string) string {
	if key, isSigningToken := deriveTokenKey(token); isSigningToken {
		return derivedTokenPrefix + hex.EncodeToString(key.Public().(ed25519.PublicKey))
	}
	return token
}

func buildSignedMessage(recipient protocol.PublicKey, request []byte) []byte {
	return slices.Concat([]byte("cairn request\x00"), recipient[:], request)
}

// SignRequest returns the signature of request for the nodes with key recipient, or "" unless token is a signing token.
func SignRequest(token string, recipient protocol.PublicKey, request []byte) string {
	if key, isSigningToken := deriveTokenKey(token); isSigningToken {
		return hex.EncodeToString(ed25519.Sign(key, buildSignedMessage(recipient, request)))
	}
	return ""
}

// IsRequestAuthentic is false if bearerToken is a derived token, and signature is not the result of SignRequest with its signing token.
func IsRequestAuthentic(bearerToken, signature string, recipient protocol.PublicKey, request []byte) bool {
	encodedKey, isDerived := strings.CutPrefix(bearerToken, derivedTokenPrefix)
	if !isDerived {
		return true
	}
	key, keyErr := hex.DecodeString(encodedKey)
	decoded, signatureErr := hex.DecodeString(signature)
	return keyErr == nil && signatureErr == nil && len(key) == ed25519.PublicKeySize && ed25519.Verify(key, buildSignedMessage(recipient, request), decoded)
}
