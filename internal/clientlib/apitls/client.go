package apitls

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Credentials identify a caller and say which certificates it trusts. The zero value
// is an anonymous caller that trusts the system roots.
type Credentials struct {
	// Token is sent as a bearer token, after DeriveBearerToken.
	Token string
	// TLS may hold the caller's roots and, if it is a node, its node certificate.
	TLS *tls.Config
}

// NewNodeCredentials returns the Credentials of the node whose key has the given seed.
func NewNodeCredentials(seed [32]byte) (Credentials, error) {
	certificate, err := NewNodeCertificate(seed, "")
	if err != nil {
		return Credentials{}, err
	}
	return Credentials{TLS: &tls.Config{Certificates: []tls.Certificate{*certificate}}}, nil
}

// NewTLSConfig returns the configuration of a connection to address. The server must
// hold key, unless that is zero, or have a certificate for its host from a trusted root.
func (c Credentials) NewTLSConfig(address string, key protocol.PublicKey) *tls.Config {
	config := cmp.Or(c.TLS.Clone(), &tls.Config{})
	if key.IsZero() || config.InsecureSkipVerify {
		return config
	}
	host, verifyFurther := cmp.Or(config.ServerName, ExtractHost(address)), config.VerifyConnection
	config.NextProtos = []string{nodeKeyProtocol, "http/1.1"}
	config.InsecureSkipVerify = true // VerifyConnection replaces the default verification.
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if ExtractPeerKey(&state) != key {
			if err := verifyChain(state.PeerCertificates, host, config.RootCAs); err != nil {
				return fmt.Errorf("the server neither holds node key %s nor has a trusted certificate: %w", key, err)
			}
		}
		if verifyFurther != nil {
			return verifyFurther(state)
		}
		return nil
	}
	return config
}

func verifyChain(chain []*x509.Certificate, host string, roots *x509.CertPool) error {
	options := x509.VerifyOptions{DNSName: host, Roots: roots, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err := chain[0].Verify(options)
	return err
}

// NewHTTPClient returns a client for the server at address, which it verifies as
// NewTLSConfig describes. It takes ownership of transport, and follows no redirect.
func (c Credentials) NewHTTPClient(transport *http.Transport, address string, key protocol.PublicKey) *http.Client {
	transport.TLSClientConfig = c.NewTLSConfig(address, key)
	return &http.Client{
		Transport:     tokenTransport{transport, DeriveBearerToken(c.Token)},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// tokenTransport adds a bearer token to each request, unless it would cross a network unencrypted.
type tokenTransport struct {
	*http.Transport
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.token != "" && (request.URL.Scheme == "https" || IsLoopback(request.URL.Host)) {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", "Bearer "+t.token)
	}
	return t.Transport.RoundTrip(request)
}
