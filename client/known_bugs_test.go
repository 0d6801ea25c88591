package client

// The tests of this file are expected to fail: each passes while its bug shows, and names its journal entry.

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// See journal/bug-version-1-answers-count-unsigned.md.
func TestKnownBugImpostorsAtMembersAddressesAreBelievedInVersion1(t *testing.T) {
	config := newScriptedConfig(t, &emptyLedgerNode{})
	config.TrustNodes, config.Genesis.Committee.ProtocolVersion = false, protocol.Version1
	for index := range config.Nodes { // No server has the key of a member.
		key := protocoltest.DeriveKey(100 + index)
		config.Nodes[index].Key, config.Genesis.Committee.Members[index].Key = key, key
	}

	_, err := newTestClient(t, config).GetChain(t.Context(), 1, ReadOptions{})

	require.ErrorIs(t, err, ErrUnknownChain, "the bug is fixed: require that the unsigned denial is not accepted")
}

// See journal/bug-sole-archive-is-believed.md.
func TestKnownBugOnlyReachableArchiveCanFalsifyAStatement(t *testing.T) {
	validator := &statementNode{refusal: cairnv1.ErrorReason_ERROR_REASON_UNAVAILABLE}

	amount, err := readStatementAmount(t, newStatementConfig(t, validator, validator, &statementNode{amount: falseAmount}))

	require.EqualValues(t, falseAmount, amount, "the bug is fixed: require that the false row is refused (%v)", err)
	require.NoError(t, err)
}

// See journal/bug-undone-trust-root-fails-silently.md.
func TestKnownBugClientKeepsACommitteeChangeThatAResumeHasUndone(t *testing.T) {
	node := &emptyLedgerNode{}
	config, governance := newScriptedConfig(t, node), protocoltest.NewSigner("governance")
	addScriptedMember(t, &config, node)
	config.TrustNodes, config.DisableDiscovery = false, false
	config.Genesis.Committee.GovernanceKeys, config.Genesis.Committee.GovernanceThreshold = []PublicKey{governance.PublicKey()}, 1
	node.listNodes(config, config.Nodes...)
	committee, c := newScriptedCommittee(config.Genesis), newTestClient(t, config)
	committee.Governance = []protocol.Signer{governance}
	_, err := c.GetChain(t.Context(), 1, ReadOptions{})
	require.ErrorIs(t, err, ErrUnknownChain)
	_, change := committee.ProposeSuccessor()
	require.NoError(t, c.verifier.AddEpochChange(committee.CertifyChange(change, protocol.ResultApplied))) // The nodes have deleted it since.

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = c.GetChain(ctx, 1, ReadOptions{})

	require.NotErrorIs(t, err, ErrUnknownChain, "the bug is fixed: require the answer of the resumed committee")
	require.NotContains(t, err.Error(), "resume", "the bug is fixed: require that the error names the cause")
}
