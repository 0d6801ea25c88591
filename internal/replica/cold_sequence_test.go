package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	"github.com/corvane-pay/cairn/internal/replica/ledger"
)

// buildBatchWithColdSequence returns a node and its next batch, in which the second payment of a
// cold channel has the given sequence. Every hash is the one that results from that sequence.
func buildBatchWithColdSequence(t *testing.T, sequence protocol.Sequence) (*testNode, *protocol.CertifiedBatch) {
	c := launchCluster(t, nil)
	n := c.nodes[0]
	require.NoError(t, n.submitOperation(c.newTransfer(0, 1, 0)).Err)
	c.RunFor(3 * n.network.CheckpointInterval)
	payer, err := n.getLedger().ReadChain(0)
	require.NoError(t, err)
	require.EqualValues(t, 1, payer.CountEntries(chain.MapColdChannels))

	header, transfer := n.follower.applied.Header, c.newTransfer(0, 1, 0)
	header.Height, header.Parent = header.Height+1, header.ComputeHash()
	built, err := n.getLedger().Build(ledger.Input{
		Timestamp: header.Timestamp, Epoch: &c.committee.Record,
		Operations: []chain.Request{{Operation: transfer, Digest: transfer.ComputeDigest(n.network.ID), Key: ownerSigner.PublicKey()}},
	})
	require.NoError(t, err)
	header.ManifestRoot, header.ReplayFrom = built.ManifestRoot, built.ReplayFrom

	block := &built.Body.Blocks[0]
	block.Outgoing[0].Sequence = sequence
	batch := c.committee.CertifyBatch(header, built.Body)
	if _, err = n.getLedger().ExecuteCertified(&batch.Certificate.Header, batch.Body, batch.Summary); err != nil {
		_, stateHash, _ := strings.Cut(err.Error(), ", expected ")
		require.NoError(t, block.StateHash.UnmarshalText([]byte(stateHash)))
		batch = c.committee.CertifyBatch(header, built.Body)
	}
	_, err = n.getLedger().ExecuteCertified(&batch.Certificate.Header, batch.Body, batch.Summary)
	require.NoError(t, err, "only the cold channel may contradict the batch")
	return n, batch
}

func TestVoterAndArchiveCheckTheSequenceOfAColdChannel(t *testing.T) {
	t.Parallel()
	skipUnlessVersion(t, protocol.Version3)
	for name, test := range map[string]struct {
		sequence protocol.Sequence
		expected error
	}{"repeated": {1, chain.ErrBlockMismatch}, "next": {2, nil}, "skipped": {3, chain.ErrBlockMismatch}} {
		t.Run(name, func(t *testing.T) {
			n, batch := buildBatchWithColdSequence(t, test.sequence)
			header := &batch.Certificate.Header
			_, err := n.executeProposal(consensus.Validation{Header: header, HeaderHash: header.ComputeHash(), Body: batch.Summary.Encoded, Prepared: true}, nil, &candidate{})
			require.ErrorIs(t, err, test.expected, "voter")

			n.config.Archive = true
			_, err = n.executeCertified(v3.WrapBatch(batch))
			require.ErrorIs(t, err, test.expected, "archive")
		})
	}
}
