package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestLostDiskProposalNamesAnOutgoingMember(t *testing.T) {
	spec := harness.DefaultSpec()
	spec.Validators = 5
	network := harness.Launch(t, spec)
	outgoing := network.ListValidatorNodes(4)
	change := governance.Change{RemoveMembers: []string{outgoing[0].Name}}
	committee, err := change.ApplyTo(&network.Directory.Genesis.Committee)
	require.NoError(t, err)
	proposal := &governance.Proposal{Network: network.Directory.Genesis.Network().ID, Committee: committee}
	for _, key := range network.Keyring.GovernanceKeys {
		proposal.Sign(key.NewSigner())
	}
	require.NoError(t, governance.SubmitChange(network.NewContext(), network.NewClient(), proposal))
	require.NoError(t, network.Kill(network.NewContext(), outgoing))

	for _, identifier := range []string{outgoing[0].Name, outgoing[0].Key.String()} {
		path := filepath.Join(t.TempDir(), "lost.json")
		requireSuccess(t, "lost-disk propose --network", network.Path, "--validator", identifier, "--output", path)
		statement, err := governance.ReadProposal(path)
		require.NoError(t, err)
		require.Equal(t, outgoing[0].Key, statement.LostDisk.Member)
	}
}
