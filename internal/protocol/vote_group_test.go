package protocol_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func appendCertificates(certificates []*protocol.Certificate, committee *protocoltest.Committee, count int) []*protocol.Certificate {
	for range count {
		header := protocol.Header{Height: protocol.BatchHeight(len(certificates) + 1)}
		certificates = append(certificates, committee.CertifyHeader(header, protocol.PhaseCommit))
	}
	return certificates
}

// The first 75 certificates fill a group, the next 5 end with their epoch, and the last 10 end the list.
func TestOldCertificatesFailWithAForgedVoteInAnyGroup(t *testing.T) {
	first := protocoltest.NewCommittee(40, 1)
	second, change := first.ProposeSuccessor()
	verifier := first.NewVerifier(t)
	certificates := appendCertificates(appendCertificates(nil, first, 80), second, 10)
	require.ErrorIs(t, verifier.VerifyOldCertificates(certificates), protocol.ErrUnknownEpoch)
	require.NoError(t, verifier.AddEpochChange(first.CertifyChange(change, protocol.ResultApplied)))
	require.NoError(t, verifier.VerifyOldCertificates(certificates))
	require.NoError(t, verifier.VerifyOldCertificates(nil))

	for _, index := range []int{0, 74, 75, 79, 80, 89} {
		votes := certificates[index].Votes
		signature := &votes[index%2*(len(votes)-1)].Signature // The first or the last.
		original := *signature
		*signature = votes[1].Signature
		err := verifier.VerifyOldCertificates(certificates)
		require.ErrorIs(t, err, protocol.ErrInvalidCertificate)
		require.ErrorContains(t, err, fmt.Sprintf("batch %d of partition 0 has an invalid signature", index+1))
		*signature = original
	}
}

func TestOldCertificatesAreVerifiedWithTheSchemeOfTheirEpoch(t *testing.T) {
	first := protocoltest.NewCommittee(4, 1)
	first.Record.ProtocolVersion, first.Record.Members = 1, slices.Clone(first.Record.Members)
	first.Record.Members[3].Key = protocol.PublicKey{1} // The identity point, which only version 1 accepts.
	second, change := first.ProposeSuccessor()
	second.Record.ProtocolVersion, change.Record.ProtocolVersion = protocol.Version2, protocol.Version2
	change.GovernanceSignatures = first.ApproveDigest(change.Record.ComputeDigest(first.Network.ID))
	verifier := first.NewVerifier(t)
	require.NoError(t, verifier.AddEpochChange(first.CertifyChange(change, protocol.ResultApplied)))

	certificates := appendCertificates(appendCertificates(nil, first, 1), second, 1)
	certificates[0].Votes[2] = protocol.Vote{Member: 3, Signature: protocol.Signature{1}}
	require.NoError(t, verifier.VerifyOldCertificates(certificates))
}

// BenchmarkOldCertificates verifies the certificates of 40 members, in calls with different numbers of them.
func BenchmarkOldCertificates(b *testing.B) {
	committee := protocoltest.NewCommittee(40, 1)
	verifier, certificates := committee.NewVerifier(b), appendCertificates(nil, committee, 256)
	for _, count := range []int{1, 4, 16, 64} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				for group := range slices.Chunk(certificates, count) {
					require.NoError(b, verifier.VerifyOldCertificates(group))
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(certificates)), "us/certificate")
		})
	}
}
