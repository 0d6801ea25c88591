package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/catchup"
)

func TestBatchesBelowALostBatchAreRefilled(t *testing.T) {
	c, _ := launchWithHistory(t)
	n := c.nodes[0]
	for height := protocol.BatchHeight(8); height >= 2; height-- {
		for _, other := range c.nodes {
			if other == n || height >= 7 {
				other.damageBatch(height)
			}
		}
	}

	c.RunFor(virtualTimeout)

	require.Equal(t, protocol.NewBatchRanges(7, 8), n.Status().MissingRanges)
	for height := range protocol.BatchHeight(6) {
		_, err := n.ReadBatch(height + 1)
		require.NoError(t, err)
	}
}

func TestProbeOfARetiredEpochNeedsAnArchiveOrEnoughMembers(t *testing.T) {
	c, _ := launchWithHistory(t)
	n := c.nodes[0]
	batch, err := n.ReadBatch(5)
	require.NoError(t, err)
	genuine := codec.Encode(batch.Certificate)
	batch.Certificate.Header.Timestamp++
	forged := codec.Encode(batch.Certificate)
	_, change := c.committee.ProposeSuccessor()
	require.NoError(t, n.config.Verifier.AddEpochChange(c.committee.CertifyChange(change, protocol.ResultApplied)))
	members, archive := n.config.Verifier.LatestEpoch().Members, protocol.PublicKey{1}
	n.refiller.gap, n.refiller.probeHashes = protocol.BatchRange{First: 5, Last: 5}, map[rangeSource]protocol.Hash{}
	isAttested := func(key protocol.PublicKey, certificate []byte) bool {
		_, err := n.refiller.attestProbe(peerSource{key: key}, catchup.Batch{Certificate: certificate})
		return err == nil
	}

	require.False(t, isAttested(members[1].Key, forged))
	require.False(t, isAttested(members[1].Key, forged))
	require.False(t, isAttested(protocol.PublicKey{2}, forged))
	require.False(t, isAttested(members[2].Key, genuine))
	require.True(t, isAttested(members[3].Key, genuine))

	clear(n.refiller.probeHashes)
	require.False(t, isAttested(archive, genuine))
	n.retention.reports[archive] = archiveReport{ranges: protocol.NewBatchRanges(1, 5)}
	require.True(t, isAttested(archive, genuine))
}
