package delivery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

// fetchingVoter is the destination member that shares no Verifier with a source node.
const fetchingVoter = 2

// startFetch makes fetchingVoter check a proposal whose evidence omits its
// votes. results receives the outcome of the fetch.
func startFetch(t *testing.T) (c *cluster, source *protocol.CertifiedBatch, results *[]bool) {
	t.Helper()
	c, results = newCluster(t), &[]bool{}
	c.nodeVerifiers = map[int]*protocol.Verifier{fetchingVoter: c.committee.NewVerifier(t)}
	c.destination.restartServices()
	c.submitPayment()
	c.requireDelivered(1, withoutRetry)
	proposed := c.destination.copyFirstProposal()
	proposed.deliveries[0].Certificate.Votes = nil
	source = c.source.log[proposed.deliveries[0].Certificate.Header.Height]
	missing, err := delivery.VerifyEvidence(c.nodeVerifiers[fetchingVoter], &proposed.header, proposed.body, codec.AppendList(nil, proposed.deliveries))
	require.NoError(t, err)
	require.Equal(t, []protocol.Hash{source.Certificate.Header.ComputeHash()}, missing)
	c.destination.payloads = nil
	c.destination.services[fetchingVoter].FetchCertificates(c.keys[0], missing, func(areCertified bool) { *results = append(*results, areCertified) })
	return c, source, results
}

func TestLeaderSuppliesOmittedVotesOncePerVoter(t *testing.T) {
	c, _, results := startFetch(t)
	c.RunFor(batchInterval)
	require.Equal(t, []bool{true}, *results)
	require.NoError(t, c.destination.services[0].HandleMessage(c.keys[fetchingVoter], c.destination.payloads[0]))
	c.RunFor(withRetries)
	require.Len(t, c.destination.payloads, 2)
	require.Len(t, *results, 1)
}

func TestOwnSourceNodeReplacesOmittedVotes(t *testing.T) {
	c, source, results := startFetch(t)
	c.destination.killService(0)
	c.source.services[fetchingVoter].AnnounceCertificate(source.Certificate, source.Summary.Bundles)
	c.RunFor(batchInterval)
	require.Equal(t, []bool{true}, *results)
}

func TestAnotherValidatorCannotDeclareAHeaderCertified(t *testing.T) {
	c, source, results := startFetch(t)
	c.destination.isIsolated = true
	c.RunFor(batchInterval)
	c.destination.payloads = nil
	unsigned := &protocol.Certificate{Header: source.Certificate.Header, Phase: protocol.PhaseCommit}
	for _, service := range c.source.services[:2] {
		service.AnnounceCertificate(unsigned, source.Summary.Bundles)
	}
	c.RunFor(batchInterval)
	require.Len(t, c.destination.payloads, 2, "the announcement for a leader and the one for a voter")
	for _, payload := range c.destination.payloads {
		require.Error(t, c.destination.services[fetchingVoter].HandleMessage(c.keys[0], payload))
	}
	c.RunFor(withRetries)
	require.Equal(t, []bool{false}, *results)
}

// BenchmarkVerifyEvidence is a voter's cost for one batch with 40 members and 32
// partitions, each of the others sending 3 payments.
func BenchmarkVerifyEvidence(b *testing.B) {
	committee, body := protocoltest.NewCommittee(40, 32), &protocol.Body{}
	var withVotes, withoutVotes []delivery.Delivery
	for source := protocol.PartitionID(1); source < 32; source++ {
		messages := make([]protocol.Message, 3)
		for index := range messages {
			messages[index] = protocol.Message{Sender: protocol.ChainID(source), Sequence: protocol.Sequence(index + 1), Kind: protocol.MessageCredit}
		}
		body.Blocks = append(body.Blocks, protocol.Block{Consumed: messages})
		batch := committee.CertifyBatch(protocol.Header{Partition: source, Height: 1}, &protocol.Body{Blocks: []protocol.Block{{Outgoing: messages}}})
		proof := delivery.Delivery{Certificate: *batch.Certificate, Bundles: batch.Summary.Bundles, Path: merkle.ProveRange(batch.Summary.BundleHashes, 0, 1)}
		withVotes = append(withVotes, proof)
		proof.Certificate.Votes = nil
		withoutVotes = append(withoutVotes, proof)
	}
	for index, deliveries := range [][]delivery.Delivery{withVotes, withoutVotes} {
		b.Run([]string{"WithVotes", "Announced"}[index], func(b *testing.B) {
			evidence := codec.AppendList(nil, deliveries)
			for b.Loop() {
				b.StopTimer()
				verifier := committee.NewVerifier(b)
				b.StartTimer()
				for _, proof := range deliveries {
					if len(proof.Certificate.Votes) == 0 {
						verifier.MarkCertified(proof.Certificate.Header.ComputeHash())
					}
				}
				missing, err := delivery.VerifyEvidence(verifier, &protocol.Header{}, body, evidence)
				require.NoError(b, err)
				require.Empty(b, missing)
			}
			b.ReportMetric(float64(len(evidence)), "evidence-bytes")
		})
	}
}
