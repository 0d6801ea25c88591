package client

// The tests of this file are expected to fail: each passes while its bug shows, and names its journal entry.

import (
	"testing"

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
