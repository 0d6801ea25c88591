package apitls

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestAddressImpliesTLSBeyondLoopback(t *testing.T) {
	for address, scheme := range map[string]string{
		"127.0.0.2:1": "http://", "localhost:1": "http://", "[::1]:1": "http://", "http://node.test:1": "", "https://localhost:1": "",
		":1": "https://", "0.0.0.0:1": "https://", "[::]:1": "https://", "localhost.test:1": "https://",
	} {
		require.Equal(t, scheme+address, FormatURL(address))
	}
}

func TestTokenIsNotSentUnencryptedBeyondLoopback(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Received", request.Header.Get("Authorization"))
	}))
	defer server.Close()
	dialServer := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}
	for url, expected := range map[string]string{"http://localhost:1": "Bearer secret", "http://node.test:1": ""} {
		response, err := Credentials{Token: "secret"}.NewHTTPClient(&http.Transport{DialContext: dialServer}, url, protocol.PublicKey{}).Get(url)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.Header.Get("Received"))
	}
}
