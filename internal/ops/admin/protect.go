package admin

import (
	"net/http"

	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// ProtectHandler guards the result of NewHandler. Health checks and metrics are public, the
// web page checks the caller's scope itself, and every other path needs the admin permission for key.
func ProtectHandler(handler http.Handler, authenticate access.Authenticator, key protocol.PublicKey) http.Handler {
	mux := http.NewServeMux()
	for _, pattern := range []string{"GET /livez", "GET /readyz", "GET /metrics"} {
		mux.Handle(pattern, handler)
	}
	for _, pattern := range []string{"GET /{$}", "GET /static/", "GET /data/"} {
		mux.Handle(pattern, access.RequireCaller(authenticate, handler))
	}
	mux.Handle("/", access.RequireCaller(authenticate, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := access.GetCaller(request.Context()).RequireAdmin(key); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})))
	return mux
}
