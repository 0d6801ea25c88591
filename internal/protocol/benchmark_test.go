package protocol_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func reportTimePerItem(b *testing.B, itemCount int, unit string) {
	b.Helper()
	b.ReportAllocs()
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*itemCount), unit)
}

func BenchmarkBody(b *testing.B) {
	const paymentCount = 200
	network := &protocol.Network{Parameters: protocol.DefaultParameters()}
	body := newPaymentBody(&network.Parameters, paymentCount)
	encoded := body.Summarize(network).Encoded
	b.Run("Summarize", func(b *testing.B) {
		for b.Loop() {
			body.Summarize(network)
		}
		reportTimePerItem(b, paymentCount, "ns/payment")
		b.ReportMetric(float64(len(encoded))/paymentCount, "bytes/payment")
	})
	b.Run("Decode", func(b *testing.B) {
		for b.Loop() {
			_, _, err := protocol.DecodeBody(network, 0, encoded)
			require.NoError(b, err)
		}
		reportTimePerItem(b, paymentCount, "ns/payment")
	})
}

func BenchmarkVerifyBatch(b *testing.B) {
	for _, count := range []int{1, 16, 256, 1024} {
		checks := newSignatureChecks(count)
		b.Run(strconv.Itoa(count), func(b *testing.B) {
			for b.Loop() {
				allValid, _ := protocol.Ed25519.VerifyBatch(checks)
				require.True(b, allValid)
			}
			reportTimePerItem(b, count, "ns/signature")
		})
	}
}

func BenchmarkCertificateOf40Members(b *testing.B) {
	committee := protocoltest.NewCommittee(40, 1)
	verifier := committee.NewVerifier(b)
	b.Run("Uncached", func(b *testing.B) {
		lock := committee.CertifyHeader(protocol.Header{Height: 1}, protocol.PhasePrepare)
		for b.Loop() {
			require.NoError(b, verifier.VerifyLock(lock))
		}
	})
	b.Run("Cached", func(b *testing.B) {
		certificate := committee.CertifyHeader(protocol.Header{Height: 1}, protocol.PhaseCommit)
		for b.Loop() {
			require.NoError(b, verifier.VerifyCertificate(certificate))
		}
	})
}
