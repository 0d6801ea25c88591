package replica

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestRetiredCommitteeCannotAuthenticateBatchOfLaterEpoch(t *testing.T) {
	retired := protocoltest.NewCommittee(4, 1)
	current, change := retired.ProposeSuccessor()
	r := &Replica{config: Config{Verifier: retired.NewVerifier(t)}}
	require.NoError(t, r.config.Verifier.AddEpochChange(retired.CertifyChange(change, protocol.ResultApplied)))

	unsigned := current.CertifyBatch(protocol.Header{Height: 10, ReplayFrom: 1}, &protocol.Body{})
	unsigned.Certificate.Votes = nil
	verifyWithChild := func(signers *protocoltest.Committee) error {
		child := signers.CertifyBatch(protocol.Header{Height: 11, ReplayFrom: 1, Parent: unsigned.Certificate.Header.ComputeHash()}, &protocol.Body{})
		_, err := r.verifyBatches(&batchResponse{from: 10, batches: []encodedBatch{
			{codec.Encode(unsigned.Certificate), unsigned.Summary.Encoded}, {codec.Encode(child.Certificate), child.Summary.Encoded},
		}}, nil)
		return err
	}
	require.NoError(t, verifyWithChild(current))
	require.ErrorIs(t, verifyWithChild(retired), protocol.ErrInvalidCertificate)
}

func TestFetchedSavepointNeedsItsOwnVotes(t *testing.T) {
	committee := protocoltest.NewCommittee(4, 1)
	r := &Replica{config: Config{Verifier: committee.NewVerifier(t)}}
	verifyWithoutVotes := func(age time.Duration) error {
		tip := &protocol.Certificate{}
		header := protocol.Header{Height: 10, ReplayFrom: 1, Timestamp: tip.Header.Timestamp.Add(age)}
		unsigned := committee.CertifyBatch(header, &protocol.Body{})
		unsigned.Certificate.Votes, header.Height, header.Parent = nil, 11, unsigned.Certificate.Header.ComputeHash()
		child := committee.CertifyBatch(header, &protocol.Body{})
		_, err := r.verifyBatches(&batchResponse{from: 10, batches: []encodedBatch{
			{codec.Encode(unsigned.Certificate), unsigned.Summary.Encoded}, {codec.Encode(child.Certificate), child.Summary.Encoded},
		}}, tip)
		return err
	}
	require.NoError(t, verifyWithoutVotes(time.Millisecond))
	require.ErrorIs(t, verifyWithoutVotes(committee.Network.SavepointInterval), protocol.ErrInvalidCertificate)
}

func TestUnsolicitedResponsesDoNotPostponeFetchTimeout(t *testing.T) {
	c := launchCluster(t, nil)
	lagging := c.nodes[0]
	lagging.loop.Stop()
	c.RunFor(5 * time.Second)
	lagging.restartProcess()
	c.waitUntil("batch request", func() bool { return !lagging.fetcher.source.IsZero() })
	var sender protocol.PublicKey
	for _, n := range c.nodes[1:] {
		if n.dropsBatches = n.self == lagging.fetcher.source; !n.dropsBatches {
			sender = n.self
		}
	}

	missingHeight := lagging.log.NextHeight()
	payload := encodeMessage(kindBatchResponse, &batchResponse{from: missingHeight, batches: make([]encodedBatch, 1)})
	for range 10 {
		lagging.HandleMessage(sender, peer.LaneBatches, payload)
		c.RunFor(lagging.options.FetchTimeout / 2)
	}
	require.Greater(t, lagging.log.NextHeight(), missingHeight)
}

func TestReplayKeepsLogAfterAReadError(t *testing.T) {
	for _, cause := range []syscall.Errno{syscall.EMFILE, syscall.EIO} {
		t.Run(cause.Error(), func(t *testing.T) {
			c := launchCluster(t, nil)
			n := c.nodes[0]
			require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
			n.restartProcess()
			n.interceptFileCall = func(call errorfs.Op) error {
				if call.Kind != errorfs.OpOpen {
					return nil
				}
				return cause
			}
			for _, other := range c.nodes[1:] {
				other.dropsBatches = true
			}
			c.RunFor(3 * time.Second)
			require.Equal(t, PhaseReplaying, n.Status().Phase)
			n.interceptFileCall = nil
			for _, other := range c.nodes[1:] {
				other.dropsBatches = false
			}
			c.waitUntilReady()
			require.Zero(t, n.Status().Restore.StartTime)
		})
	}
}
