package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/lab/deploy"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func TestRelativeDataRootIsRefused(t *testing.T) {
	directory := t.TempDir()
	hostsPath, networkPath := filepath.Join(directory, "hosts.txt"), filepath.Join(directory, "network")
	require.NoError(t, os.WriteFile(hostsPath, []byte("127.0.0.1\n"), 0o600))
	var stderr strings.Builder
	arguments := []string{"deploy", "generate", "--test-network", "--network", networkPath, "--hosts", hostsPath, "--data-root", "mnt/disk"}
	require.Equal(t, 1, Run(t.Context(), arguments, io.Discard, &stderr))
	require.Contains(t, stderr.String(), "expected an absolute path")
	require.NoDirExists(t, networkPath)
}

// nodeWithoutQuorum proves one committee change, and serves no certificate.
type nodeWithoutQuorum struct {
	cairnv1.UnimplementedCairnServiceHandler
	committee *protocoltest.Committee
	change    *protocol.EpochChange
}

func (n *nodeWithoutQuorum) GetStatus(context.Context, *cairnv1.GetStatusRequest) (*cairnv1.GetStatusResponse, error) {
	return &cairnv1.GetStatusResponse{Status: &cairnv1.NodeStatus{
		NetworkId: n.committee.Network.ID.String(), Node: &cairnv1.Node{Key: n.committee.Record.Members[0].Key.String()},
	}}, nil
}

func (n *nodeWithoutQuorum) ListEpochChanges(_ context.Context, request *cairnv1.ListEpochChangesRequest) (*cairnv1.ListEpochChangesResponse, error) {
	if request.AfterEpoch > 0 {
		return &cairnv1.ListEpochChangesResponse{}, nil
	}
	return &cairnv1.ListEpochChangesResponse{Changes: []*cairnv1.EpochChange{{Proof: codec.Encode(n.change)}}}, nil
}

func TestGenerateUsesAProvenEpochWithoutAQuorum(t *testing.T) {
	committee, directory := protocoltest.NewCommittee(1, 1), t.TempDir()
	committee.Genesis.LaunchDeadline, committee.Genesis.ManifestRoots = committee.Genesis.Timestamp+1, make([]merkle.Ref, 1)
	committee.Network = committee.Genesis.Network()
	_, change := committee.ProposeSuccessor()
	node := &nodeWithoutQuorum{committee: committee, change: committee.CertifyChange(change, protocol.ResultApplied)}
	retired, hostsPath := committee.Record.Members[0], filepath.Join(directory, "hosts.txt")
	entry := netdir.Node{Name: retired.Name, Key: retired.Key, APIAddress: connectToLaggingNode(t, node).ListNodes()[0].Address}
	require.NoError(t, netdir.WriteGenesis(filepath.Join(directory, netdir.GenesisFile), committee.Genesis))
	require.NoError(t, netdir.WriteNodes(filepath.Join(directory, netdir.NodesFile), []netdir.Node{entry}))
	require.NoError(t, os.WriteFile(hostsPath, []byte("127.0.0.1\n"), 0o600))

	var stderr strings.Builder
	require.Equal(t, 1, Run(t.Context(), []string{"deploy", "generate", "--network", directory, "--hosts", hostsPath}, io.Discard, &stderr))
	require.Contains(t, stderr.String(), "in epoch 1 is not in nodes.toml")
	require.NoFileExists(t, filepath.Join(directory, deploy.LayoutFile))
}
