package netstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestValidatorOutsideTheLatestCommitteeCanBeNamed(t *testing.T) {
	member, outgoing, unlisted, archive := protocoltest.DeriveKey(0), protocoltest.DeriveKey(1), protocoltest.DeriveKey(2), protocoltest.DeriveKey(3)
	survey := &Survey{
		Committee: &protocol.EpochRecord{Members: []protocol.Member{{Name: "epsilon", Key: member}}},
		Nodes:     []NodeReport{{Node: nodepool.Node{Name: "delta", Key: outgoing}}, {Node: nodepool.Node{Name: "archive", Key: archive, Archive: true}}},
	}
	for text, expected := range map[string]protocol.PublicKey{"epsilon": member, "delta": outgoing, unlisted.String(): unlisted} {
		key, err := survey.FindValidatorKey(text)
		require.NoError(t, err)
		require.Equal(t, expected, key)
	}
	survey.Nodes[0].Node.Name = "epsilon"
	for text, expected := range map[string]string{"epsilon": "ambiguous", "delta": "not the name", "archive": "is an archive", archive.String(): "is an archive"} {
		_, err := survey.FindValidatorKey(text)
		require.ErrorContains(t, err, expected)
	}
}

func TestNameOfAnUnlistedOutgoingMemberIsAmbiguous(t *testing.T) {
	survey := newHealthySurvey(4)
	survey.OutgoingMembers = []protocol.Member{survey.Committee.Members[0], {Name: "node-1", Key: protocoltest.DeriveKey(9)}}
	_, err := survey.FindValidatorKey("node-0")
	require.NoError(t, err)
	_, err = survey.FindValidatorKey("node-1")
	require.ErrorContains(t, err, protocoltest.DeriveKey(9).String())
}
