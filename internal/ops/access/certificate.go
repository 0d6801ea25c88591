package access

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
)

// A certificate is reported in the last quarter of its lifetime, but for at most maxExpiryNotice.
// So one that is renewed after two thirds of its lifetime, however short, raises no warning.
const (
	maxExpiryNotice     = 14 * 24 * time.Hour
	expiryNoticeDivisor = 4
)

// NewTLSConfig returns the configuration of a listener that speaks the ALPN protocols.
// Each handshake uses the latest certificate.
func (g *Guard) NewTLSConfig(protocols ...string) *tls.Config {
	getCertificate := func() *tls.Certificate { return cmp.Or(g.getFileCertificate(), g.nodeCertificate) }
	return apitls.NewServerConfig(g.nodeCertificate, getCertificate, protocols...)
}

// ReloadCertificate rereads the certificate and its key if they have changed. It returns an error
// while they are invalid, in which case the previous ones stay in use, or if the expiry is near at now.
func (g *Guard) ReloadCertificate(now time.Time) error {
	if err := g.certificateWatch.reloadIfChanged(); err != nil {
		return fmt.Errorf("the previous TLS certificate stays in use: %w", err)
	}
	certificate := g.getFileCertificate()
	if certificate == nil {
		return nil
	}
	leaf := certificate.Leaf
	if leaf.NotAfter.Sub(now) < min(maxExpiryNotice, leaf.NotAfter.Sub(leaf.NotBefore)/expiryNoticeDivisor) {
		return fmt.Errorf("the TLS certificate %s is valid only until %s: renew it", g.files.Certificate, leaf.NotAfter.UTC().Format(time.RFC3339))
	}
	return nil
}

// GetCertificateExpiry returns when the certificate in use expires.
func (g *Guard) GetCertificateExpiry() time.Time {
	if certificate := g.getFileCertificate(); certificate != nil {
		return certificate.Leaf.NotAfter
	}
	return time.Unix(apitls.NoExpirySeconds, 0)
}

func (g *Guard) getFileCertificate() *tls.Certificate {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.certificate
}

func (g *Guard) loadCertificate() error {
	if g.files.Certificate == "" {
		return nil
	}
	certificate, err := tls.LoadX509KeyPair(g.files.Certificate, g.files.Key)
	if err != nil {
		return fmt.Errorf("load the TLS certificate %s with the key %s: %w", g.files.Certificate, g.files.Key, err)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.certificate = &certificate
	return nil
}
