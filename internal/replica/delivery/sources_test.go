package delivery_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
	"github.com/corvane-pay/cairn/internal/replica/sources"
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
	c.source.registries[fetchingVoter] = c.destination.registries[fetchingVoter] // It must not share the source node's Verifier.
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
	exchanged := slices.DeleteFunc(c.destination.payloads, delivery.IsStreamMessage)
	request := exchanged[len(exchanged)-2]
	c.destination.payloads = nil
	require.NoError(t, c.destination.services[0].HandleMessage(c.keys[fetchingVoter], request))
	c.RunFor(withRetries)
	require.Empty(t, slices.DeleteFunc(c.destination.payloads, delivery.IsStreamMessage))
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
	c.source.payloads, c.destination.payloads = nil, nil
	c.source.services[0].AnnounceCertificate(source.Certificate, source.Summary.Bundles)
	c.RunFor(batchInterval)
	notices := slices.DeleteFunc(slices.Concat(c.source.payloads, c.destination.payloads), delivery.IsStreamMessage)
	require.Len(t, notices, 1)
	for _, payload := range append(notices, delivery.EncodeCertifiedAnswer(source.Certificate.Header.ComputeHash())) {
		require.False(t, c.destination.registries[fetchingVoter].HandleMessage(c.keys[0], payload))
		require.Error(t, c.destination.services[fetchingVoter].HandleMessage(c.keys[0], payload))
	}
	c.RunFor(withRetries)
	require.Equal(t, []bool{false}, *results)
}

func TestVoterAsksTheLeaderWhileItsRegistryIsDown(t *testing.T) {
	c, _, results := startFetch(t)
	c.dropsPayload = func(from, to protocol.PublicKey, _ protocol.PartitionID, payload []byte) bool {
		return from == to && !delivery.IsStreamMessage(payload)
	}
	c.RunFor(withoutRetry)
	require.Equal(t, []bool{true}, *results)
}

// Each partition is on its own node, sends to all others in every batch, and votes on a batch from all others.
func TestVoterSendsTwoMessagesPerBatchForAnyPartitionCount(t *testing.T) {
	const batchCount = 10
	for _, partitionCount := range []int{4, 32} {
		committee := protocoltest.NewCommittee(memberCount, partitionCount)
		scheduler, self := eventloop.NewScheduler(1, protocoltest.GenesisTime.Time()), committee.Record.Members[1].Key
		services, registries := make([]*delivery.Service, partitionCount), make([]*sources.Registry, partitionCount)
		var bundles []protocol.Bundle
		sentCount, certifiedCount := 0, 0
		send := func(to protocol.PublicKey, id protocol.PartitionID, payload []byte) {
			require.Equal(t, self, to)
			sentCount++
			scheduler.Schedule(networkDelay, func() {
				if !registries[id].HandleMessage(self, payload) {
					require.NoError(t, services[id].HandleMessage(self, payload))
				}
			})
		}
		for id := range protocol.PartitionID(partitionCount) {
			verifier := committee.NewVerifier(t)
			registries[id], bundles = sources.NewRegistry(verifier, self, send), append(bundles, protocol.Bundle{Destination: id})
			services[id] = delivery.Start(delivery.Config{
				Partition: id, Self: self, Verifier: verifier, Loop: scheduler.NewLoop(), Send: send, Options: delivery.DefaultOptions(),
			}, committee.Genesis.Certificate(id), nil)
			services[id].SetLeader(committee.Record.Members[0].Key)
		}
		sentCount = 0
		for height := range protocol.BatchHeight(batchCount) {
			var hashes []protocol.Hash
			for id, service := range services {
				certificate := &protocol.Certificate{Header: protocol.Header{Partition: protocol.PartitionID(id), Height: height + 1}}
				hashes = append(hashes, certificate.Header.ComputeHash())
				service.AnnounceCertificate(certificate, bundles)
			}
			scheduler.RunFor(batchInterval)
			for _, service := range services {
				service.FetchCertificates(committee.Record.Members[0].Key, slices.Clone(hashes), func(areCertified bool) {
					require.True(t, areCertified)
					certifiedCount++
				})
			}
			scheduler.RunFor(batchInterval)
		}
		require.Equal(t, batchCount*partitionCount, certifiedCount)
		require.Equal(t, 3*certifiedCount, sentCount, "a notice, a query and the Registry's answer")
	}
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
