package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"
)

// NewHandler returns the handler of the admin listener. It rejects cross-origin
// writes, so that a web page cannot act on a loopback listener.
func NewHandler(backend Backend, metrics, webPage http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(writer http.ResponseWriter, request *http.Request) {
		if err := backend.CheckLiveness(request.Context()); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writeJSON(writer, http.StatusOK, map[string]bool{"live": true})
	})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		readiness, code := backend.GetStatus().Readiness, http.StatusOK
		// This path is public, and causes can name files and chains.
		for index := range readiness.Problems {
			readiness.Problems[index].Causes = nil
		}
		if !readiness.Ready {
			code = http.StatusServiceUnavailable
		}
		writeJSON(writer, code, readiness)
	})
	mux.HandleFunc("GET "+statusPath, func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, backend.GetStatus())
	})
	mux.HandleFunc("GET "+faultsPath, func(writer http.ResponseWriter, _ *http.Request) {
		settings, err := backend.GetFaults()
		writeResult(writer, settings, err)
	})
	mux.HandleFunc("POST "+reloadPath, func(writer http.ResponseWriter, _ *http.Request) {
		writeResult(writer, struct{}{}, backend.ReloadNodes())
	})
	mux.Handle("PUT "+faultsPath, newActionHandler(backend.SetFaults))
	mux.Handle("POST "+lostDiskPath, newActionHandler(backend.AddLostDiskStatement))
	mux.HandleFunc("POST "+resumePath, func(writer http.ResponseWriter, request *http.Request) {
		// The check of a signed statement has its own, longer timeout.
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{})
		newActionHandler(backend.AddResumeStatement)(writer, request)
	})
	mux.Handle("GET /metrics", metrics)
	mux.Handle("GET /", webPage)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(mux, maxRequestBytes))
}

// newActionHandler returns a handler that passes the JSON request body to apply.
func newActionHandler[Input any](apply func(Input) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		decoder := json.NewDecoder(request.Body)
		decoder.DisallowUnknownFields()
		var input *Input
		err := decoder.Decode(&input)
		switch {
		case err != nil:
			err = fmt.Errorf("invalid request body: %w", err)
		case input == nil:
			err = errors.New("request body is null, expected a JSON object")
		default:
			err = apply(*input)
		}
		writeResult(writer, struct{}{}, err)
	}
}

func writeResult(writer http.ResponseWriter, result any, err error) {
	switch {
	case errors.Is(err, ErrFaultInjectionDisabled):
		http.Error(writer, err.Error(), http.StatusForbidden)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusBadRequest)
	default:
		writeJSON(writer, http.StatusOK, result)
	}
}

func writeJSON(writer http.ResponseWriter, code int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(code)
	_ = json.NewEncoder(writer).Encode(value) // Fails only if the client has disconnected.
}
