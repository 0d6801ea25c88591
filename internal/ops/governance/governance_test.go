package governance

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func newMember(name byte) protocol.Member {
	return protocol.Member{Name: string(name), Key: protocoltest.DeriveKey(int(name))}
}

func newRecord() *protocol.EpochRecord {
	return &protocol.EpochRecord{
		Members:        []protocol.Member{newMember('a'), newMember('b'), newMember('c')},
		GovernanceKeys: []protocol.PublicKey{protocoltest.DeriveKey(1)}, GovernanceThreshold: 1, RegistrarKey: protocoltest.DeriveKey(2), ProtocolVersion: 1,
	}
}

func TestReplacementKeepsTheMemberIndex(t *testing.T) {
	current := newRecord()
	change := Change{
		ReplaceMembers: map[string]protocol.Member{"a": newMember('x')}, RemoveMembers: []string{"c"}, AddMembers: []protocol.Member{newMember('y')},
	}
	next, err := change.ApplyTo(current)
	require.NoError(t, err)
	require.Equal(t, []protocol.Member{newMember('x'), newMember('b'), newMember('y')}, next.Members)
	require.Len(t, ListDifferences(current, next), 4)
	require.Equal(t, newRecord(), current)
}

func TestControllerStaysUntilGovernanceChangesIt(t *testing.T) {
	current, controller := newRecord(), protocoltest.DeriveKey(3)
	introduction := Change{ControllerKey: &controller, RecoveryDelay: time.Hour}
	_, err := introduction.ApplyTo(current)
	require.ErrorContains(t, err, "needs protocol version 4")

	current.ProtocolVersion = protocol.Version4
	controlled, err := introduction.ApplyTo(current)
	require.NoError(t, err)
	require.Len(t, ListDifferences(current, controlled), 2)
	require.ErrorContains(t, CheckPossession(current, controlled, nil), "the controller key has no proof of possession")

	kept, err := (&Change{RemoveMembers: []string{"c"}}).ApplyTo(controlled)
	require.NoError(t, err)
	require.Equal(t, controlled.EpochExtension, kept.EpochExtension)
	require.NoError(t, CheckPossession(controlled, kept, nil))

	removed, err := (&Change{ControllerKey: new(protocol.PublicKey)}).ApplyTo(kept)
	require.NoError(t, err)
	require.Equal(t, []string{"remove the controller key"}, ListDifferences(kept, removed))
	require.NoError(t, CheckPossession(kept, removed, nil))
}

func TestInvalidChangeIsRefused(t *testing.T) {
	for expected, change := range map[string]Change{
		"both removed and replaced": {RemoveMembers: []string{"a"}, ReplaceMembers: map[string]protocol.Member{"a": newMember('x')}},
		"repeats the name or key":   {AddMembers: []protocol.Member{newMember('a')}},
		"governance threshold is 2": {GovernanceThreshold: 2},
		"0 members":                 {RemoveMembers: []string{"a", "b", "c"}},
	} {
		_, err := change.ApplyTo(newRecord())
		require.ErrorContains(t, err, expected)
	}
}

func TestCopiesOfDifferentProposalsAreNotMerged(t *testing.T) {
	first, second := filepath.Join(t.TempDir(), "first.json"), filepath.Join(t.TempDir(), "second.json")
	require.NoError(t, (&Proposal{Committee: newRecord()}).Save(first))
	require.NoError(t, (&Proposal{Committee: newRecord(), Network: protocol.Hash{1}}).Save(second))
	_, err := ReadProposal(first, second)
	require.ErrorContains(t, err, "different proposals")
}

func FuzzReadProposal(f *testing.F) {
	f.Add(`{"lost_disk":{"not_after_ms":1},"signatures":[{}]}`)
	f.Add(`null`)
	path := filepath.Join(f.TempDir(), "proposal.json")
	f.Fuzz(func(t *testing.T, text string) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		if proposal, err := ReadProposal(path); err == nil {
			proposal.Sign(protocol.NewSigner([32]byte{}))
			require.NoError(t, proposal.validate())
		}
	})
}

func TestChangeToVersion4ProposesADrain(t *testing.T) {
	current := newRecord()
	_, err := (&Change{ProtocolVersion: protocol.Version4}).ApplyTo(current)
	require.ErrorContains(t, err, "activate version 3 first")

	current.ProtocolVersion = protocol.Version3
	next, err := (&Change{ProtocolVersion: protocol.Version4}).ApplyTo(current)
	require.NoError(t, err)
	require.Equal(t, DefaultDrainTimeout, next.GetDrainTimeout())
	require.Contains(t, ListDifferences(current, next)[0], "activate protocol version 4; cancel that after 30s")
	proposal := &Proposal{Committee: next}
	require.False(t, proposal.HasStarted(current))
	require.True(t, proposal.HasStarted(next) && proposal.HasStarted(next.DeriveUpgrade()) && proposal.HasStarted(next.DeriveCancellation()))

	cancellation, err := (&Change{}).ApplyTo(next)
	require.NoError(t, err)
	require.Equal(t, []string{"cancel the drain"}, ListDifferences(next, cancellation))

	for expected, change := range map[string]Change{
		"expected whole seconds":       {ProtocolVersion: protocol.Version4, DrainTimeout: 1500 * time.Millisecond},
		"drain timeout is -1s":         {ProtocolVersion: protocol.Version4, DrainTimeout: -time.Second},
		"applies only to the change":   {LeaderTerm: time.Second, DrainTimeout: time.Second},
		"propose it after the upgrade": {ProtocolVersion: protocol.Version4, ControllerKey: new(protocoltest.DeriveKey(3))},
	} {
		_, err := change.ApplyTo(current)
		require.ErrorContains(t, err, expected)
	}
}
