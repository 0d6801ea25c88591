package peer

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// newTLSConfig returns the configuration of both ends. A certificate only
// carries a key: TLS proves that the peer holds it, and isAuthorized replaces the
// verification of names and issuers. What TLS and X.509 sign is longer than the
// 32-byte digests of the protocol, so no signature is valid in both.
func newTLSConfig(privateKey ed25519.PrivateKey, isAuthorized func(protocol.PublicKey) bool) (*tls.Config, error) {
	template := &x509.Certificate{}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create peer certificate: %w", err)
	}
	return &tls.Config{
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{wireProtocol, previousWireProtocol, outdatedWireProtocol},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := extractPeerKey(state)
			if err == nil && !isAuthorized(key) {
				return newUnknownKeyError(key)
			}
			return err
		},
	}, nil
}

func extractPeerKey(state tls.ConnectionState) (protocol.PublicKey, error) {
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 || state.NegotiatedProtocol == "" {
		return protocol.PublicKey{}, fmt.Errorf("expected an Ed25519 certificate and protocol %s", wireProtocol)
	}
	return protocol.PublicKey(key), nil
}

// performHandshake authenticates socket and exchanges hello frames. dialed is the
// link that opened socket, or nil if the peer did. It closes socket on failure.
func (t *Transport) performHandshake(socket net.Conn, dialed *link) (*connection, error) {
	ctx, cancel := context.WithTimeout(t.ctx, t.options.HandshakeTimeout)
	defer cancel()
	c := newConnection(socket)
	cancelClose := context.AfterFunc(ctx, c.close)
	own := t.self
	if dialed == nil {
		c.stream = tls.Server(c.socket, t.tlsConfig)
	} else {
		c.stream, own.bulk = tls.Client(c.socket, t.tlsConfig), dialed.bulk
	}
	err := errors.Join(setAckTimeout(socket, t.options.AckTimeout), t.negotiateWireProtocol(c))
	if err == nil {
		err = t.checkAuthorization(c, dialed == nil)
	}
	if err == nil {
		err = t.exchangeHello(c, &own)
	}
	if err == nil && dialed != nil {
		err = checkDialedPeer(&c.peer.endpoint, &dialed.remote.endpoint)
	}
	if err == nil {
		err = t.exchangeAdmission(c)
	}
	if !cancelClose() {
		err = ctx.Err()
	}
	if err != nil {
		c.close()
		return nil, fmt.Errorf("handshake with %s: %w", socket.RemoteAddr(), err)
	}
	c.lastActiveAt = time.Now()
	return c, nil
}

func (t *Transport) negotiateWireProtocol(c *connection) error {
	if err := c.stream.Handshake(); err != nil {
		return err
	}
	state := c.stream.ConnectionState()
	key, err := extractPeerKey(state)
	if err != nil {
		return err
	}
	c.wireVersion = wireVersions[state.NegotiatedProtocol]
	if !t.isAuthorized(key) {
		return nil // checkAuthorization refuses it.
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.wireVersion == 0 {
		t.outdated[key] = time.Now()
		return fmt.Errorf("peer %s speaks %s, expected %s", t.describePeer(key), state.NegotiatedProtocol, wireProtocol)
	}
	delete(t.outdated, key)
	return nil
}

// GetWireVersion returns the version of the connection to the node of peer that hosts partition, or 0 without one.
func (t *Transport) GetWireVersion(peer protocol.PublicKey, partition protocol.PartitionID) WireVersion {
	destination := t.findRemote(route{peer, partition})
	if destination == nil {
		return 0
	}
	control := &destination.control
	control.mutex.Lock()
	defer control.mutex.Unlock()
	if control.connection == nil {
		return 0
	}
	return control.connection.wireVersion
}

// checkAuthorization refuses an unknown key, which TLS admits while acceptsSuccessors holds.
func (t *Transport) checkAuthorization(c *connection, isInbound bool) error {
	key, err := extractPeerKey(c.stream.ConnectionState())
	if err != nil || c.wireVersion != 0 && t.isAuthorized(key) {
		return err
	}
	if isInbound {
		if err := t.requestEpochChanges(c); err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("%w, and presents no valid committee change: %w", newUnknownKeyError(key), err)
		}
	}
	return newUnknownKeyError(key)
}

func (t *Transport) exchangeHello(c *connection, own *hello) error {
	if err := writeFrames(bufio.NewWriter(c.stream), frame{kind: kindHello, payload: codec.Encode(own)}); err != nil {
		return err
	}
	received, err := readFrame(c.stream, maxHelloBytes)
	if err != nil {
		return err
	}
	if received.kind == kindEpochRequest {
		return t.presentEpochChanges(c, received)
	}
	if c.peer, err = codec.Decode[hello](received.payload); err != nil {
		return err
	}
	key, err := extractPeerKey(c.stream.ConnectionState())
	switch {
	case err != nil:
		return err
	case received.kind != kindHello || c.peer.key != key:
		return fmt.Errorf("expected a hello frame with the certificate's key %s", key)
	case c.peer.network != own.network:
		return fmt.Errorf("peer is in network %s, expected %s: the genesis files differ", c.peer.network, own.network)
	case c.peer.incarnation == own.incarnation && key == own.key:
		return errors.New("the address belongs to this node")
	}
	return nil
}

func checkDialedPeer(actual, expected *endpoint) error {
	if actual.key != expected.key {
		return fmt.Errorf("peer has key %s, expected %s", actual.key, expected.key)
	}
	if !actual.sharesPartition(expected) {
		return fmt.Errorf("peer hosts partitions %v, expected %v", actual.partitions, expected.partitions)
	}
	return nil
}
