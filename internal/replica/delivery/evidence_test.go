package delivery_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	"github.com/corvane-pay/cairn/internal/replica/delivery"
)

// proposal is the input of VerifyEvidence, decoded so that a test can alter it.
type proposal struct {
	header     protocol.Header
	body       *protocol.Body
	deliveries []delivery.Delivery
}

func (p *proposal) verifyEvidence(verifier *protocol.Verifier) error {
	_, err := delivery.VerifyEvidence(verifier, &p.header, p.body, codec.AppendList(nil, p.deliveries))
	return err
}

// copyFirstProposal returns the first batch of p that needed evidence.
func (p *partition) copyFirstProposal() *proposal {
	for height := protocol.BatchHeight(1); height <= p.tip.Header.Height; height++ {
		deliveries := codec.ReadList[delivery.Delivery](codec.NewReader(slices.Clone(p.evidence[height])), protocol.MaxEvidenceDeliveries)
		if len(deliveries) > 0 {
			body, _, err := protocol.DecodeBody(p.cluster.committee.Network, p.id, p.log[height].Summary.Encoded)
			require.NoError(p.cluster.t, err)
			return &proposal{p.log[height].Certificate.Header, body, deliveries}
		}
	}
	require.FailNow(p.cluster.t, "no batch has evidence")
	return nil
}

func deliverPayments(t testing.TB, paymentCount int, throughCheckpoint bool) *cluster {
	t.Helper()
	c := newCluster(t)
	c.destination.isIsolated, c.source.isCheckpointDue = throughCheckpoint, throughCheckpoint
	c.source.submitTransfer(c.source.addChains(2)[0], c.destination.addChains(paymentCount)...)
	c.RunFor(withoutRetry)
	if throughCheckpoint {
		clear(c.source.log)
		c.source.restartServices()
	}
	c.destination.isIsolated = false
	c.requireDelivered(paymentCount, withRetries)
	return c
}

func requireRejected(t *testing.T, p *partition, alterations map[string]func(*proposal)) {
	t.Helper()
	require.NoError(t, p.copyFirstProposal().verifyEvidence(p.cluster.committee.NewVerifier(t)))
	for name, alter := range alterations {
		altered := p.copyFirstProposal()
		alter(altered)
		require.Error(t, altered.verifyEvidence(p.cluster.committee.NewVerifier(t)), name)
	}
}

func TestEvidenceMustProveEveryConsumedMessage(t *testing.T) {
	for _, throughCheckpoint := range []bool{false, true} {
		c := deliverPayments(t, 3, throughCheckpoint)
		requireRejected(t, c.destination, map[string]func(*proposal){
			"no evidence":       func(p *proposal) { p.deliveries = nil },
			"other amount":      func(p *proposal) { p.body.Blocks[1].Consumed[0].Amount++ },
			"other sequence":    func(p *proposal) { p.body.Blocks[1].Consumed[0].Sequence++ },
			"other partition":   func(p *proposal) { p.header.Partition = 0 },
			"before its source": func(p *proposal) { p.header.Timestamp = p.deliveries[0].Certificate.Header.Timestamp - 1 },
			"forged votes":      func(p *proposal) { p.deliveries[0].Certificate.Votes[0].Signature[0]++ },
			"two epochs old":    func(p *proposal) { p.header.Epoch = 2 },
			"after the grace period": func(p *proposal) {
				p.header.Epoch, p.header.Timestamp = 1, p.header.EpochStart.Add(c.committee.Network.EpochGrace)+1
			},
			"at the following epoch switch": func(p *proposal) {
				p.header.Epoch, p.header.SwitchesEpoch, p.header.EpochStart = 1, true, p.header.Timestamp
			},
		})
		withinGrace := c.destination.copyFirstProposal()
		withinGrace.header.Epoch = 1
		require.NoError(t, withinGrace.verifyEvidence(c.verifier))
	}
}

func TestEvidenceMustProveEveryAck(t *testing.T) {
	requireRejected(t, deliverPayments(t, 3, false).source, map[string]func(*proposal){
		"other sequence": func(p *proposal) { p.body.IncomingAcks[0].Sequence++ },
		"altered bundle": func(p *proposal) { p.body.IncomingAcks[0].Sequence++; p.deliveries[0].Bundles[0].Acks[0].Sequence++ },
	})
}

func TestCheckpointProofIsCheckedAtEveryLink(t *testing.T) {
	replaceRecord := func(p *proposal) merkle.Ref {
		message, proof := &p.body.Blocks[0].Consumed[0], &p.deliveries[0].Checkpoint.Senders[0]
		message.Amount++
		record, err := merkle.OpenMap(protocol.OutboxLayout, merkle.Ref{}, nil).Set(proof.First[:], codec.Encode(&protocol.OutboxEntry{Message: *message}))
		require.NoError(t, err)
		proof.Unfinished, err = record.ProveRange(proof.First[:], proof.Last[:])
		require.NoError(t, err)
		return record.Root()
	}
	requireRejected(t, deliverPayments(t, 1, true).destination, map[string]func(*proposal){
		"other record": func(p *proposal) { replaceRecord(p) },
		"other record and block": func(p *proposal) {
			p.deliveries[0].Checkpoint.Senders[0].Block.Checkpoint.Unfinished = replaceRecord(p)
		},
		"ordinary block": func(p *proposal) { p.deliveries[0].Checkpoint.Senders[0].Block.Checkpoint = nil },
		"unlisted chain": func(p *proposal) { p.deliveries[0].Checkpoint.Senders[0].Block.Chain = 1 << 40 },
		"no senders":     func(p *proposal) { p.deliveries[0].Checkpoint.Senders = nil },
		"repeated sender": func(p *proposal) {
			p.deliveries[0].Checkpoint.Senders = slices.Repeat(p.deliveries[0].Checkpoint.Senders, 2)
		},
		"no manifest proof": func(p *proposal) { p.deliveries[0].Checkpoint.Manifest.Pages = nil },
	})
}

// FuzzDeliveryOpen requires a canonical encoding, and that an authentic header proves only authentic messages.
func FuzzDeliveryOpen(f *testing.F) {
	network, authentic := protocoltest.NewCommittee(memberCount, 2).Network, map[protocol.Header][]protocol.Message{}
	for _, throughCheckpoint := range []bool{false, true} {
		seed := &deliverPayments(f, 3, throughCheckpoint).destination.copyFirstProposal().deliveries[0]
		content, err := seed.Open(network, 1)
		require.NoError(f, err)
		authentic[seed.Certificate.Header] = content.Messages
		f.Add(codec.Encode(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := codec.Decode[delivery.Delivery](data)
		if err != nil {
			return
		}
		require.Equal(t, data, codec.Encode(decoded))
		content, err := decoded.Open(network, 1)
		if messages, known := authentic[decoded.Certificate.Header]; known && err == nil {
			require.Subset(t, messages, content.Messages)
			require.Empty(t, content.Acks)
		}
	})
}

// FuzzHandleMessage requires that no payload of another validator makes a leader select what voters would reject.
func FuzzHandleMessage(f *testing.F) {
	for _, throughCheckpoint := range []bool{false, true} {
		for _, payload := range deliverPayments(f, 3, throughCheckpoint).destination.payloads {
			f.Add(payload)
		}
	}
	for kind := range byte(15) {
		f.Add(codec.AppendArrays([]byte{kind}, []protocol.Hash{{1}}))
		f.Add(codec.AppendList([]byte{kind}, []protocol.Certificate{{Phase: protocol.PhaseCommit}}))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		c := newCluster(t)
		c.destination.addChains(3)
		payload = c.destination.services[0].OpenSubstitute(c.source.id, c.keys[1])(payload)
		for member, service := range c.destination.services[:2] {
			_ = service.HandleMessage(c.keys[1-member], payload) // Most inputs are invalid.
		}
		if !delivery.IsDelivery(append(payload, 0)) { // A node trusts the certificates of its own validator.
			_ = c.destination.services[0].HandleMessage(c.keys[0], payload)
		}
		c.destination.certifyBatch(nil)
		require.LessOrEqual(t, c.destination.countCredits(), 3)
	})
}
