package access

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Files names the files of a Guard.
type Files struct {
	Credentials string
	// Certificate and Key are optional PEM files, for clients that do not know the node's key.
	Certificate, Key string
}

// ListNodeFiles returns the Files that a node's configuration names.
func ListNodeFiles(node *config.Node) Files {
	return Files{Credentials: node.CredentialsFile, Certificate: node.API.TLSCertificateFile, Key: node.API.TLSKeyFile}
}

// Authenticator returns the caller of a request, or an error that wraps ErrUnauthenticated.
type Authenticator func(*http.Request) (*Caller, error)

// AdmitEveryone is the Authenticator of a listener without authentication.
func AdmitEveryone(*http.Request) (*Caller, error) {
	return &Caller{Scope: FullScope(), isOwner: true}, nil
}

// AdmitLoopbackHosts returns AdmitEveryone for requests whose Host is a loopback address or in the result of listOtherHosts, which may be nil.
// After DNS rebinding, a browser sends another site's requests to a loopback listener, but with that site's name and without TLS.
func AdmitLoopbackHosts(listOtherHosts func() []string) Authenticator {
	return func(request *http.Request) (*Caller, error) {
		if request.TLS != nil || request.Host == "" || apitls.IsLoopback(strings.ToLower(request.Host)) {
			return AdmitEveryone(request)
		}
		host := apitls.ExtractHost(request.Host)
		if listOtherHosts == nil || !slices.ContainsFunc(listOtherHosts(), func(other string) bool { return strings.EqualFold(other, host) }) {
			return nil, fmt.Errorf("%w: the Host header is %.100q, expected localhost or a loopback IP address", ErrUnauthenticated, request.Host)
		}
		return AdmitEveryone(request)
	}
}

// SelectOpenAuthenticator returns the Authenticator of a listener for which setting requires no credentials.
func SelectOpenAuthenticator(setting config.Authentication, listOtherHosts func() []string) Authenticator {
	if setting == config.AuthenticationNone {
		return AdmitEveryone
	}
	return AdmitLoopbackHosts(listOtherHosts)
}

// Guard holds the credentials and the certificates of a process's listeners, and
// follows changes to their files. It is safe for concurrent use.
type Guard struct {
	files           Files
	nodeCertificate *tls.Certificate

	credentialsWatch, certificateWatch *fileWatch

	mutex sync.RWMutex
	// The maps are replaced, never modified.
	tokenCallers map[protocol.Hash]*Caller
	nodeCallers  map[protocol.PublicKey]*Caller
	// certificate is nil without Files.Certificate.
	certificate *tls.Certificate
}

// NewGuard reads files. nodeCertificate may be nil if they include a certificate.
func NewGuard(files Files, nodeCertificate *tls.Certificate) (*Guard, error) {
	g := &Guard{files: files, nodeCertificate: nodeCertificate}
	g.credentialsWatch = newFileWatch(g.loadCredentials, listCredentialsFiles(files.Credentials)...)
	g.certificateWatch = newFileWatch(g.loadCertificate, files.Certificate, files.Key)
	return g, cmp.Or(g.credentialsWatch.reloadIfChanged(), g.certificateWatch.reloadIfChanged())
}

// ReloadCredentials rereads the credentials file if it has changed. While the file is
// invalid, it returns the cause, and only the previous credentials that it still has unchanged stay in use.
func (g *Guard) ReloadCredentials() error {
	if err := g.credentialsWatch.reloadIfChanged(); err != nil {
		return fmt.Errorf("only the previous credentials whose entries are unchanged stay in use: %w", err)
	}
	return nil
}

func (g *Guard) loadCredentials() error {
	credentials, err := ReadCredentials(g.files.Credentials)
	if err != nil {
		err = fmt.Errorf("read the credentials file: %w", err)
		for _, file := range listCredentialsFiles(g.files.Credentials) {
			credentials = append(credentials, readIntactEntries(file)...)
		}
		credentials = slices.DeleteFunc(credentials, func(credential Credential) bool { return !g.isAccepted(credential) })
	}
	callers := make(map[protocol.Hash]*Caller, len(credentials))
	for _, credential := range credentials {
		callers[credential.TokenHash] = newRevocableCaller(credential.Name, credential.Scope)
	}
	replaceCallers(&g.mutex, &g.tokenCallers, callers)
	return err
}

// isAccepted reports whether credential is in use, with the same name and scope.
func (g *Guard) isAccepted(credential Credential) bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	caller := g.tokenCallers[credential.TokenHash]
	return caller != nil && caller.Name == credential.Name && reflect.DeepEqual(caller.Scope, credential.Scope)
}

// SetNodeKeys replaces the keys that AuthenticateClientOrNode accepts. Only self has the full scope. Each of
// keys may call what nodes forward: a node stores every chain anyway, and checks its own callers first.
func (g *Guard) SetNodeKeys(self protocol.PublicKey, keys []protocol.PublicKey) {
	callers := map[protocol.PublicKey]*Caller{self: newRevocableCaller("node "+self.String(), FullScope())}
	callers[self].isOwner = true
	for _, key := range keys {
		if callers[key] == nil {
			callers[key] = newRevocableCaller("node "+key.String(), Scope{Submit: true, ReadAll: true})
			callers[key].isNode = true
		}
	}
	replaceCallers(&g.mutex, &g.nodeCallers, callers)
}

// replaceCallers stores next in current. It keeps the unchanged callers and revokes the others.
func replaceCallers[Key comparable](mutex sync.Locker, current *map[Key]*Caller, next map[Key]*Caller) {
	mutex.Lock()
	defer mutex.Unlock()
	for key, previous := range *current {
		if caller := next[key]; caller != nil && caller.Name == previous.Name && reflect.DeepEqual(caller.Scope, previous.Scope) {
			next[key] = previous
		} else {
			previous.revoke()
		}
	}
	*current = next
}

// AuthenticateClientOrNode is AuthenticateClient, except that it also accepts the client certificate of a node.
func (g *Guard) AuthenticateClientOrNode(request *http.Request) (*Caller, error) {
	if key := apitls.ExtractPeerKey(request.TLS); !key.IsZero() {
		g.mutex.RLock()
		caller := g.nodeCallers[key]
		g.mutex.RUnlock()
		if caller != nil {
			return caller, nil
		}
	}
	return g.AuthenticateClient(request)
}

// AuthenticateClient is an Authenticator that requires TLS and the token of a credential.
func (g *Guard) AuthenticateClient(request *http.Request) (*Caller, error) {
	if request.TLS == nil {
		return nil, fmt.Errorf("%w: this listener requires https", ErrUnauthenticated)
	}
	token := extractToken(request)
	if token == "" {
		return nil, fmt.Errorf("%w: the request has no token; \"cairn credential issue\" creates one", ErrUnauthenticated)
	}
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	// The time of this lookup depends only on hashes, so it reveals nothing about a token.
	caller := g.tokenCallers[hashToken(token)]
	if caller == nil {
		return nil, fmt.Errorf("%w: the token is revoked or is not in the credentials file", ErrUnauthenticated)
	}
	return caller, nil
}

// extractToken returns a bearer token, or the password with which a browser sends one.
func extractToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	_, password, _ := request.BasicAuth()
	return strings.TrimSpace(password)
}
