package protocol_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func newSignatureChecks(count int) []protocol.SignatureCheck {
	checks := make([]protocol.SignatureCheck, count)
	for index := range checks {
		signer, digest := protocoltest.NewSigner(strconv.Itoa(index)), protocol.Hash{byte(index)}
		checks[index] = protocol.SignatureCheck{Key: signer.PublicKey(), Digest: digest, Signature: signer.Sign(digest)}
	}
	return checks
}

// identitySignature has R at the identity and S = 0. Under ZIP-215 it is valid
// for every digest and every key of small order.
var identitySignature = protocol.Signature{1}

func FuzzSingleAndBatchVerificationAgree(f *testing.F) {
	committee, others := protocoltest.NewCommittee(3, 1), newSignatureChecks(2)
	scheme, member := committee.NewVerifier(f).Scheme(), committee.Members[0]
	vote := protocol.SignatureCheck{Key: member.PublicKey(), Signature: member.Sign(protocol.Hash{})}
	for _, seed := range []protocol.SignatureCheck{
		vote, others[0], others[1], {}, {Signature: identitySignature}, {Key: protocol.PublicKey{1}, Signature: identitySignature},
	} {
		f.Add(seed.Key[:], seed.Signature[:])
	}
	f.Fuzz(func(t *testing.T, key, signature []byte) {
		var check protocol.SignatureCheck
		copy(check.Key[:], key)
		copy(check.Signature[:], signature)
		expected := scheme.Verify(check.Key, check.Digest, check.Signature)
		for _, batch := range [][]protocol.SignatureCheck{{others[0], check, others[1]}, {vote, check, vote}} {
			allValid, valid := scheme.VerifyBatch(batch)
			require.Equal(t, expected, allValid)
			if !allValid {
				require.Equal(t, []bool{true, false, true}, valid)
			}
		}
	})
}
