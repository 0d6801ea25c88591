package apitls

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net"
	"slices"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// nodeKeyProtocol is offered in ALPN, and never selected, by a client that knows the node's
// key. Unlike a special server name, it does not disturb a proxy in front of the node.
const nodeKeyProtocol = "cairn-node-key"

// NoExpirySeconds is the end of the year 9999 in Unix time, which in X.509 means that a certificate never expires.
const NoExpirySeconds = 253402300799

// NewNodeCertificate returns the self-signed certificate of the node key with the given seed.
// It never expires, and depends only on its arguments, so a client may store it as a root.
// What TLS and X.509 sign is longer than a digest of the protocol, so no signature is valid in both.
func NewNodeCertificate(seed [ed25519.SeedSize]byte, host string) (*tls.Certificate, error) {
	privateKey := ed25519.NewKeyFromSeed(seed[:])
	// OpenSSL looks a root up by its subject, so the subject differs for each key and host.
	identifier := sha256.Sum256(fmt.Appendf(nil, "%x %s", privateKey.Public(), host))
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: fmt.Sprintf("Cairn node %x", identifier[:8])},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Unix(NoExpirySeconds, 0),
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else if host != "" {
		template.DNSNames = []string{host}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create the node certificate for host %q: %w", host, err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, nil
}

// ExtractPeerKey returns the Ed25519 key that the other end of a connection has proven to hold, or the zero key.
func ExtractPeerKey(state *tls.ConnectionState) protocol.PublicKey {
	if state != nil && len(state.PeerCertificates) > 0 {
		if key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); isEd25519 {
			return protocol.PublicKey(key)
		}
	}
	return protocol.PublicKey{}
}

// NewServerConfig returns the configuration of a listener that speaks the ALPN protocols. A client
// that knows the node's key gets nodeCertificate, unless that is nil, and may present its own. Any other
// gets the result of getPublicCertificate and is not asked for one, which would make a browser prompt.
func NewServerConfig(nodeCertificate *tls.Certificate, getPublicCertificate func() *tls.Certificate, protocols ...string) *tls.Config {
	var nodeConfig *tls.Config
	if nodeCertificate != nil {
		nodeConfig = &tls.Config{
			Certificates: []tls.Certificate{*nodeCertificate}, ClientAuth: tls.RequestClientCert, MinVersion: tls.VersionTLS13, NextProtos: protocols,
		}
	}
	return &tls.Config{
		NextProtos:     slices.Clone(protocols),
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getPublicCertificate(), nil },
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (selected *tls.Config, _ error) {
			if slices.Contains(hello.SupportedProtos, nodeKeyProtocol) {
				selected = nodeConfig
			}
			return selected, nil
		},
	}
}
