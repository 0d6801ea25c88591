package node

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

// loadNode returns a node that has read its files and started nothing.
func loadNode(t *testing.T) *node {
	logger := slog.New(slog.DiscardHandler)
	n := &node{config: createNode(t, 1).config, logger: logger, warnings: warningSet{logger: logger}}
	require.NoError(t, n.loadFiles())
	return n
}

func authenticateKey(n *node, key protocol.PublicKey) (*access.Caller, error) {
	certificate := &x509.Certificate{PublicKey: ed25519.PublicKey(key[:])}
	return n.guard.AuthenticateClientOrNode(&http.Request{TLS: &tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate}}})
}

func TestKeyOfAnotherNodeCannotOperateThisOne(t *testing.T) {
	n, otherKey := loadNode(t), protocoltest.DeriveKey(1)
	n.addresses.nodes = append(n.addresses.nodes, netdir.Node{Key: otherKey})
	require.NoError(t, n.loadAccess())
	other, err := authenticateKey(n, otherKey)
	require.NoError(t, err)
	require.ErrorIs(t, other.RequireOperate(), access.ErrPermissionDenied)
	require.NoError(t, other.RequireSubmit())
	require.NoError(t, other.RequireReadAll())
	require.NoError(t, other.RequireCheckpoint())
	self, err := authenticateKey(n, n.signer.PublicKey())
	require.NoError(t, err)
	require.NoError(t, self.RequireOperate())
}

func TestUnlistedMemberOfTheTrustRootIsRefusedAtTheStart(t *testing.T) {
	n, retired := loadNode(t), protocoltest.NewCommittee(4, 1)
	n.verifier = retired.NewVerifier(t)
	require.NoError(t, n.loadAccess())
	_, err := authenticateKey(n, retired.Members[0].PublicKey())
	require.ErrorIs(t, err, access.ErrUnauthenticated)
}

func TestNodesFileIsRereadAfterAFailureToReadIt(t *testing.T) {
	n := loadNode(t)
	// A directory, unlike a file without permissions, is unreadable for root too.
	n.config.NodesFile = t.TempDir()
	require.Error(t, n.ReloadNodes())
	require.True(t, n.addresses.hasFileChanged(n.config.NodesFile))
}
