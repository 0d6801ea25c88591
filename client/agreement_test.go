package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apiconv"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// discoverableNode lists network, and answers each confirmation with confirm.
type discoverableNode struct {
	scriptedNode
	network *cairnv1.GetNetworkResponse
	confirm func(int64) *cairnv1.SubmitResult
}

func (n *discoverableNode) GetNetwork(context.Context, *cairnv1.GetNetworkRequest) (*cairnv1.GetNetworkResponse, error) {
	return n.network, nil
}

func (n *discoverableNode) ListEpochChanges(context.Context, *cairnv1.ListEpochChangesRequest) (*cairnv1.ListEpochChangesResponse, error) {
	return &cairnv1.ListEpochChangesResponse{}, nil
}

func (n *discoverableNode) Submit(context.Context, *cairnv1.SubmitRequest) (*cairnv1.SubmitResponse, error) {
	return &cairnv1.SubmitResponse{Results: []*cairnv1.SubmitResult{n.confirm(0)}}, nil
}

func TestOneNodeCannotConfirmItsOwnAnswer(t *testing.T) {
	for name, answer := range map[string]func(int64) *cairnv1.SubmitResult{
		"sent":        answerSent,
		"expired":     answerWithError(cairnv1.ErrorReason_ERROR_REASON_EXPIRED),
		"not applied": answerWithError(cairnv1.ErrorReason_ERROR_REASON_INVALID_SIGNATURE),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := &discoverableNode{scriptedNode: scriptedNode{answer: answer, endVerification: func() {}}, confirm: answer}
			scripted := newScriptedConfig(t, node)
			genesis, fourth := scripted.Genesis, protocol.Member{Name: "fourth", Key: protocoltest.DeriveKey(4)}
			genesis.Committee.Members = append(genesis.Committee.Members, fourth)
			// The node lists its two addresses under the keys of other members.
			scripted.Nodes[1].Key, scripted.Nodes[2].Key = scripted.Nodes[0].Key, fourth.Key
			node.network = &cairnv1.GetNetworkResponse{NetworkId: genesis.Network().ID.String()}
			for _, listed := range scripted.Nodes[1:] {
				node.network.Nodes = append(node.network.Nodes, apiconv.DescribeNode(listed))
			}
			c := newTestClient(t, Config{Genesis: genesis, Addresses: []string{scripted.Nodes[1].Address}})
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			result, err := c.Submit(ctx, newTestTransfer(), SubmitOptions{})
			require.Equal(t, StatusUnknown, result.Status, "error: %v", err)
		})
	}
}

func TestRejectionByOneNodeIsReplacedByTheMembersAnswer(t *testing.T) {
	node := &discoverableNode{scriptedNode: scriptedNode{answer: answerWithError(cairnv1.ErrorReason_ERROR_REASON_INVALID_REQUEST)}, confirm: answerSent}
	result, err := newConfirmingClient(t, node).Submit(t.Context(), newTestTransfer(), SubmitOptions{})
	require.NoError(t, err)
	require.Equal(t, StatusSent, result.Status)
}

type emptyLedgerNode struct{ discoverableNode }

func (*emptyLedgerNode) GetChain(context.Context, *cairnv1.GetChainRequest) (*cairnv1.GetChainResponse, error) {
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN, "scripted").BuildStatus()
}

func (*emptyLedgerNode) GetRecord(context.Context, *cairnv1.GetRecordRequest) (*cairnv1.GetRecordResponse, error) {
	return nil, cairnv1.NewError(cairnv1.ErrorReason_ERROR_REASON_UNKNOWN_CHAIN, "scripted").BuildStatus()
}

func TestImpostorsAtMembersAddressesCannotDenyAChain(t *testing.T) {
	for _, version := range []uint32{protocol.Version1, protocol.Version2, protocol.Version3} {
		config := newScriptedConfig(t, &emptyLedgerNode{})
		config.TrustNodes, config.Genesis.Committee.ProtocolVersion = false, version
		config.Nodes[1].Key, config.Nodes[2].Key = config.Nodes[2].Key, config.Nodes[1].Key // No attestation is valid.
		c := newTestClient(t, config)
		_, chainErr := c.GetChain(t.Context(), 1, ReadOptions{})
		_, recordErr := c.GetRecord(t.Context(), 1, []byte("key"), ReadOptions{})
		for _, err := range []error{chainErr, recordErr} {
			assert.True(t, cairnv1.ConvertError(err).GetRetryable(), "version %d: %v", version, err)
		}
	}
}

func TestNodesThatHaveLeftTheCommitteeAreNotBelieved(t *testing.T) {
	for _, remainingCount := range []int{0, 1} {
		config := newScriptedConfig(t, &emptyLedgerNode{})
		addScriptedMember(t, &config, &emptyLedgerNode{})
		config.TrustNodes, config.Nodes = false, config.Nodes[1:]
		for index := range 4 - remainingCount {
			config.Genesis.Committee.Members[index].Key = protocoltest.DeriveKey(100 + index)
		}
		c := newTestClient(t, config)
		_, chainErr := c.GetChain(t.Context(), 1, ReadOptions{})
		_, recordErr := c.GetRecord(t.Context(), 1, []byte("key"), ReadOptions{})
		assert.ErrorIs(t, chainErr, ErrInvalidProof, "%d members remain", remainingCount)
		assert.ErrorIs(t, recordErr, ErrInvalidProof, "%d members remain", remainingCount)
	}
}

func TestClientOfArchivesNeedsAllOfThem(t *testing.T) {
	config := newScriptedConfig(t, &emptyLedgerNode{})
	config.TrustNodes = false
	for index := range config.Nodes {
		config.Nodes[index].Archive, config.Genesis.Committee.Members[index].Key = true, protocoltest.DeriveKey(100+index)
	}
	_, err := newTestClient(t, config).GetChain(t.Context(), 1, ReadOptions{})
	require.ErrorIs(t, err, ErrUnavailable, "the first archive is down")
	config.Nodes = config.Nodes[1:]
	_, err = newTestClient(t, config).GetChain(t.Context(), 1, ReadOptions{})
	require.ErrorIs(t, err, ErrUnknownChain)
}
