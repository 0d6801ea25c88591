package access

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

// Limits of an HTTP server for operators.
const (
	readTimeout = 10 * time.Second
	// writeTimeout is extended by net/http/pprof for the duration of a profile.
	writeTimeout   = time.Minute
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 16 << 10
)

// tlsHandshakeRecord is the first byte that a TLS client sends. No HTTP request starts with it.
const tlsHandshakeRecord = 0x16

// RequireCaller returns a handler that passes authenticated requests to next, with the
// caller in their context. It makes a browser ask for the token as a password, and ends a request whose credential is revoked.
func RequireCaller(authenticate Authenticator, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller, err := authenticate(request)
		switch {
		case err == nil:
			ctx, cancel := context.WithCancelCause(WithCaller(request.Context(), caller))
			defer cancel(nil)
			stopWatching := caller.WatchRevocation(func(cause error) {
				// A canceled profile would still send what it has collected.
				if connection, ok := ctx.Value(connectionKey{}).(net.Conn); ok {
					_ = connection.Close() // Fails only if it is closed already.
				}
				cancel(cause)
			})
			defer stopWatching()
			next.ServeHTTP(writer, request.WithContext(ctx))
		case request.TLS == nil: // A challenge would make the browser send the token unencrypted.
			http.Error(writer, err.Error(), http.StatusForbidden)
		default:
			writer.Header().Set("WWW-Authenticate", `Basic realm="Cairn: enter a token as the password"`)
			http.Error(writer, err.Error(), http.StatusUnauthorized)
		}
	})
}

type connectionKey struct{}

// NewHTTPServer returns an HTTP/1 server with timeouts. It sets Request.TLS also on the connections of OfferTLS.
func NewHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, connection)
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if connection, isOffered := request.Context().Value(connectionKey{}).(*optionalTLSConn); isOffered {
				if encrypted, isTLS := connection.selectStream().(*tls.Conn); isTLS {
					request = request.WithContext(request.Context())
					request.TLS = new(encrypted.ConnectionState())
				}
			}
			handler.ServeHTTP(writer, request)
		}),
	}
}

// OfferTLS returns a listener for NewHTTPServer that serves both TLS and plain HTTP, so
// that health checks and metrics need no certificate.
func (g *Guard) OfferTLS(listener net.Listener) net.Listener {
	return optionalTLSListener{listener, g.NewTLSConfig("http/1.1")}
}

type optionalTLSListener struct {
	net.Listener
	config *tls.Config
}

func (l optionalTLSListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &optionalTLSConn{socket, sync.OnceValue(func() net.Conn {
		buffered := bufferedConn{socket, bufio.NewReader(socket)}
		if first, err := buffered.reader.Peek(1); err == nil && first[0] == tlsHandshakeRecord {
			return tls.Server(buffered, l.config)
		}
		return buffered
	})}, nil
}

// optionalTLSConn looks at the client's first byte when it is first read, so that Accept never waits for a client.
type optionalTLSConn struct {
	net.Conn
	selectStream func() net.Conn
}

func (c *optionalTLSConn) Read(buffer []byte) (int, error) { return c.selectStream().Read(buffer) }

func (c *optionalTLSConn) Write(data []byte) (int, error) { return c.selectStream().Write(data) }

type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
