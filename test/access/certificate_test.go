package access

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/test/harness"
)

const day = 24 * time.Hour

// writeCertificate replaces the file at path with a self-signed certificate and its key, and returns the certificate.
func writeCertificate(t *testing.T, path string, expiry time.Time) string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotBefore: expiry.Add(-90 * day), NotAfter: expiry, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv4(127, 0, 0, 2)}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	certificate := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}))
	content := append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), certificate...)
	require.NoError(t, config.WriteFile(path, content, config.PrivateFileMode))
	return certificate
}

func TestRenewedCertificateIsServedWithoutARestart(t *testing.T) {
	t.Parallel()
	n := createNetwork(t, useOneValidator)
	path, node := filepath.Join(n.Path, "api.pem"), n.ListNodes()[0]
	expiry := time.Now().Add(3 * day)
	certificate := writeCertificate(t, path, expiry)
	n.editConfigurations(func(node *config.Node) { node.API.TLSCertificateFile, node.API.TLSKeyFile = path, path })
	n.exposeListeners()
	n.startNodes()
	requireServed := func(expectedWarning float64) {
		t.Helper()
		n.waitUntil(func() bool { return n.readMetric(node, `cairn_warning{kind="tls"}`) == expectedWarning })
		require.InDelta(t, expiry.Unix(), n.readMetric(node, "cairn_api_certificate_expiry_timestamp_seconds"), 0)
		for _, address := range []string{node.Addresses.API, node.Addresses.Admin} {
			code, body := n.fetchPage(n.newHTTPClient(certificate), http.MethodGet, "https://"+address+"/", "")
			require.Equal(t, http.StatusUnauthorized, code, body)
		}
	}
	requireServed(1)
	expiry = time.Now().Add(80 * day)
	certificate = writeCertificate(t, path, expiry)
	requireServed(0)
	require.NoError(t, config.WriteFile(path, []byte("truncated"), config.PrivateFileMode))
	requireServed(1)
	// A client that knows the node's key does not depend on that certificate.
	n.requirePayment(n.newClient(n.issueToken("gateway", "submit")), 1, 2)
}

func TestWebCommandRequiresCredentialsBeyondLoopback(t *testing.T) {
	n := startExposedNetwork(t, useOneValidator)
	arguments := []string{"web", "--listen", "0.0.0.0:0", "--network", n.Path}
	_, stderr, exitCode := harness.RunCommand(n.ctx, arguments...)
	require.NotZero(t, exitCode)
	require.Contains(t, stderr, "needs --tls-certificate-file")

	n.issueToken("api", "read-all")
	visitorToken, path := n.issueToken("visitor", "read:1"), filepath.Join(n.Path, "web.pem")
	httpClient := n.newHTTPClient(writeCertificate(t, path, time.Now().Add(80*day)))
	command := exec.CommandContext(t.Context(), os.Args[0], append(arguments, "--tls-certificate-file", path, "--tls-key-file", path)...)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	printed, err := url.Parse(strings.TrimSpace(line))
	require.NoError(t, err)
	for _, visit := range []struct {
		chain, token string
		expected     int
	}{{"1", "", http.StatusUnauthorized}, {"1", visitorToken, http.StatusOK}, {"2", visitorToken, http.StatusForbidden}} {
		code, body := n.fetchPage(httpClient, http.MethodGet, "https://127.0.0.1:"+printed.Port()+"/data/chains/"+visit.chain, visit.token)
		require.Equal(t, visit.expected, code, body)
	}
}
