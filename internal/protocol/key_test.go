package protocol_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestNoSignatureIsValidForASmallOrderKey(t *testing.T) {
	ones, zeros := strings.Repeat("ff", 30)+"7f", strings.Repeat("00", 31)
	version1 := (&protocol.EpochRecord{ProtocolVersion: protocol.Version1}).SelectScheme(protocol.Ed25519)
	for _, encoded := range []string{
		"00" + zeros, "01" + zeros, "ec" + ones, "ed" + ones, "ee" + ones,
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a", "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
	} {
		for _, signBit := range []byte{0, 0x80} {
			forged := protocol.SignatureCheck{Digest: protocol.Hash{7}, Signature: identitySignature}
			require.NoError(t, forged.Key.UnmarshalText([]byte(encoded)))
			forged.Key[31] |= signBit
			require.ErrorContains(t, forged.Key.Validate(), "small order")
			// Certified history of version 1 can contain such a signature.
			for scheme, expected := range map[protocol.Scheme]bool{protocol.Ed25519: false, version1: !forged.Key.IsZero()} {
				require.Equal(t, expected, scheme.Verify(forged.Key, forged.Digest, forged.Signature), forged.Key)
				allValid, _ := scheme.VerifyBatch(append(newSignatureChecks(2), forged))
				require.Equal(t, expected, allValid, forged.Key)
			}
		}
	}
}

func TestValidateAcceptsGeneratedKeysAndRefusesMostTypingErrors(t *testing.T) {
	refusedCount := 0
	for bit := range 256 {
		key := protocoltest.DeriveKey(bit)
		require.NoError(t, key.Validate())
		key[bit/8] ^= 1 << (bit % 8)
		if key.Validate() != nil {
			refusedCount++
		}
	}
	require.Greater(t, refusedCount, 256*7/8)
}

func TestUnsafeKeysAreValidOnlyInVersion1History(t *testing.T) {
	for _, key := range []protocol.PublicKey{{1}, {2}, {3}} {
		operations := []protocol.Operation{
			{Kind: protocol.OperationChangeOwner, Owner: key},
			{Kind: protocol.OperationOpenChain, Owner: key, ChainKind: protocol.ChainAccount},
		}
		for role := range 3 {
			record := protocoltest.NewCommittee(1, 1).Record
			*[]*protocol.PublicKey{&record.Members[0].Key, &record.GovernanceKeys[2], &record.RegistrarKey}[role] = key
			require.ErrorContains(t, record.Validate(), key.String())
			released := protocol.EpochRecord{
				Members: record.Members, GovernanceKeys: record.GovernanceKeys, GovernanceThreshold: 1,
				RegistrarKey: record.RegistrarKey, ProtocolVersion: protocol.Version1,
			}
			operations = append(operations, protocol.Operation{
				Chain: protocol.AdminChain, Kind: protocol.OperationChangeCommittee, Change: &protocol.CommitteeChange{Record: released},
			})
		}
		for _, operation := range operations {
			operation.ID = sampleID
			require.NoError(t, operation.ValidateForVersion(protocol.Version1))
			require.ErrorContains(t, operation.Validate(), key.String())
		}
	}
}

func BenchmarkValidateKey(b *testing.B) {
	key := protocoltest.DeriveKey(1)
	for b.Loop() {
		require.NoError(b, key.Validate())
	}
}

func TestValidResolverDoesNotValidateAKeyWithTheSameStart(t *testing.T) {
	valid := protocoltest.DeriveKey(1)
	mistyped := valid
	for mistyped.Validate() == nil {
		mistyped[16]++
	}
	for range 2 {
		require.NoError(t, (&protocol.Operation{Kind: protocol.OperationCreateHold, Owner: valid}).ValidateKeys())
		require.ErrorContains(t, (&protocol.Operation{Kind: protocol.OperationCreateHold, Owner: mistyped}).ValidateKeys(), "typing error")
	}
}
