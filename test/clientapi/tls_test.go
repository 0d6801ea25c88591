package clientapi

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/node/api"
	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// The server under test hosts no partition, so it also forwards every request to the nodes with its key.
func TestTLSAndRateLimit(t *testing.T) {
	n := startNetwork(t, nil)
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	verifier, err := protocol.NewVerifier(n.directory.Genesis, protocol.Ed25519, nil)
	require.NoError(t, err)
	server := api.NewServer(api.Config{
		Self:    client.Node{Key: n.ListNodes()[0].Key},
		Genesis: n.directory.Genesis, Verifier: verifier, ListNodes: n.client.ListNodes, Limits: api.Limits{OperationsPerSecond: 1},
		TLS: &tls.Config{Certificates: certificateSource.TLS.Certificates}, Logger: slog.New(slog.DiscardHandler),
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	t.Cleanup(func() { require.NoError(t, errors.Join(server.Close(), <-result)) })

	configuration := client.Config{NetworkID: verifier.Network().ID, Addresses: []string{"https://" + listener.Addr().String()}, DisableDiscovery: true}
	_, err = client.New(n.ctx, configuration)
	require.ErrorContains(t, err, "certificate")
	configuration.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	configuration.TLS.RootCAs.AddCert(certificateSource.Certificate())
	n.client = n.connect(configuration)
	n.requireStatus(client.StatusCredited, client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 1}))

	request := &cairnv1.SubmitRequest{Submissions: slices.Repeat([]*cairnv1.Submission{{}}, 9000)}
	for _, expected := range []error{nil, client.ErrRateLimited} {
		if _, err = n.client.ConnectNode(n.client.ListNodes()[0]).Submit(n.ctx, request); err != nil {
			err = cairnv1.ConvertError(err)
		}
		require.ErrorIs(t, err, expected)
	}
}
