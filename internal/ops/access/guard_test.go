package access

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// newTestGuard returns a Guard and its credentials file, whose tokens "shop" and "kept" may read every chain.
func newTestGuard(t *testing.T) (*Guard, string) {
	path := filepath.Join(t.TempDir(), "credentials.toml")
	for _, name := range []string{"kept", "shop"} {
		require.NoError(t, AddCredential(path, name, Scope{ReadAll: true}, name))
	}
	guard, err := NewGuard(Files{Credentials: path}, &tls.Certificate{})
	require.NoError(t, err)
	return guard, path
}

func authenticateToken(guard *Guard, token string) (*Caller, error) {
	return guard.AuthenticateClient(&http.Request{TLS: &tls.ConnectionState{}, Header: http.Header{"Authorization": {"Bearer " + token}}})
}

func TestInvalidFileKeepsOnlyUnchangedCredentials(t *testing.T) {
	for name, editEntry := range map[string]func(string) string{
		"removed":       func(string) string { return "" },
		"commented out": func(entry string) string { return regexp.MustCompile(`(?m)^`).ReplaceAllString(entry, "# ") },
		"narrowed":      func(entry string) string { return strings.Replace(entry, "read-all", "read:1", 1) },
		"unknown key":   func(entry string) string { return entry + "revoked = true\n" },
	} {
		t.Run(name, func(t *testing.T) {
			guard, path := newTestGuard(t)
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			index := strings.LastIndex(string(text), "[[credential]]")
			require.NoError(t, os.WriteFile(path, []byte("invalid\n"+string(text[:index])+editEntry(string(text[index:]))), 0o600))
			require.Error(t, guard.ReloadCredentials())
			_, err = authenticateToken(guard, "shop")
			require.ErrorIs(t, err, ErrUnauthenticated)
			_, err = authenticateToken(guard, "kept")
			require.NoError(t, err)
		})
	}
}

func TestRevocationEndsAnOpenRequest(t *testing.T) {
	guard, path := newTestGuard(t)
	authenticate := func(*http.Request) (*Caller, error) { return authenticateToken(guard, "shop") }
	server := NewHTTPServer(RequireCaller(authenticate, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, err := RemoveCredential(path, "shop"); err == nil && guard.ReloadCredentials() == nil {
			select {
			case <-request.Context().Done():
			case <-time.After(10 * time.Second):
			}
		}
		writer.WriteHeader(http.StatusOK)
	})))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String(), nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	if err == nil {
		require.NoError(t, response.Body.Close())
	}
	require.Error(t, err, "the request was answered after the revocation")
}

func TestLoopbackListenerRefusesAForeignHost(t *testing.T) {
	authenticate := SelectOpenAuthenticator("auto", func() []string { return []string{"alpha.test"} })
	for host, isAdmitted := range map[string]bool{
		"127.0.0.1:7401": true, "[::1]:7401": true, "LocalHost": true, "Alpha.test:80": true,
		"other.invalid:7401": false, "localhost.other.invalid": false, "127.0.0.1.other.invalid": false,
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+host, nil)
		_, err := authenticate(request)
		require.Equal(t, isAdmitted, err == nil, host)
		_, err = SelectOpenAuthenticator("none", nil)(request)
		require.NoError(t, err)
	}
}

func TestAdminPermissionCoversOneKeyAndNothingElse(t *testing.T) {
	key := protocol.PublicKey{1}
	var caller Caller
	require.NoError(t, caller.Scope.UnmarshalText([]byte("admin:"+key.String())))
	require.Equal(t, "admin:"+key.String(), caller.Scope.String())
	require.NoError(t, caller.RequireAdmin(key))
	require.ErrorIs(t, caller.RequireAdmin(protocol.PublicKey{2}), ErrPermissionDenied)
	require.ErrorIs(t, (&Caller{Scope: FullScope()}).RequireAdmin(key), ErrPermissionDenied)
	for _, text := range []string{"submit,admin:" + key.String(), "admin:" + key.String() + ",submit", "admin:"} {
		require.Error(t, caller.Scope.UnmarshalText([]byte(text)), text)
	}
}
