// Package web serves the read-only status page: its embedded files and the JSON
// documents that it polls. It reads a network only through the client API, and only
// while a page is open. It may import client, netstatus and the packages below them.
package web

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"reflect"
	"strconv"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/ops/netstatus"
)

const (
	nodeTimeout           = 2 * time.Second
	requestTimeout        = 10 * time.Second
	maxConcurrentRequests = 32
	blocksPerPage         = 20
	// maxListedMessages bounds the rows of one page of the outbox, and of one block.
	maxListedMessages = 50
)

// contentSecurityPolicy allows only the embedded files. Trusted Types make the
// browser reject every assignment of a string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed static
var staticFiles embed.FS

var errInvalidParameter = errors.New("invalid parameter")

// Server is the page's http.Handler. It shows no data unless access.RequireCaller wraps it.
type Server struct {
	getConfig func() client.Config
	mux       *http.ServeMux
	// activeRequests has one element for each JSON request in progress.
	activeRequests chan struct{}

	clientMutex sync.Mutex
	network     *client.Client
	// nodes is the configuration of network.
	nodes    []client.Node
	isClosed bool

	observer observer
}

// NewServer returns a Server, which the caller must close. It calls getConfig, never concurrently,
// for each request for data, and connects to the network at the first one and whenever the nodes have changed.
func NewServer(getConfig func() client.Config) *Server {
	s := &Server{getConfig: getConfig, mux: http.NewServeMux(), activeRequests: make(chan struct{}, maxConcurrentRequests)}
	s.mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, staticFiles, "static/index.html")
	})
	s.mux.Handle("GET /static/{file}", http.FileServerFS(staticFiles))
	s.addDocument("overview", authorizeStatus, s.readOverview)
	s.addDocument("chains/{chain}", authorizeChain, s.readChain)
	s.addDocument("chains/{chain}/delivery", authorizeAllChains, s.explainOldestMessage)
	return s
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	s.mux.ServeHTTP(writer, request)
}

// Close closes the connections to the network.
func (s *Server) Close() {
	defer s.observer.waitUntilIdle()
	s.clientMutex.Lock()
	defer s.clientMutex.Unlock()
	s.isClosed = true
	if s.network != nil {
		s.network.Close()
	}
}

func (s *Server) connectNetwork(ctx context.Context) (*client.Client, error) {
	s.clientMutex.Lock()
	defer s.clientMutex.Unlock()
	if s.isClosed {
		return nil, http.ErrServerClosed
	}
	config := s.getConfig()
	if s.network != nil && reflect.DeepEqual(config.Nodes, s.nodes) {
		return s.network, nil
	}
	network, err := client.New(ctx, config)
	if err != nil {
		return nil, err
	}
	if s.network != nil {
		s.network.Close()
	}
	s.network, s.nodes = network, config.Nodes
	return network, nil
}

func authorizeStatus(request *http.Request) error {
	return access.GetCaller(request.Context()).RequireStatus()
}

func authorizeAllChains(request *http.Request) error {
	return access.GetCaller(request.Context()).RequireReadAll()
}

func authorizeChain(request *http.Request) error {
	id, err := parseInteger("chain", request.PathValue("chain"))
	if err != nil {
		return err
	}
	return access.GetCaller(request.Context()).RequireChains(id)
}

// addDocument serves the result of read as JSON under /data/. The server reads with its own
// credentials, so authorize must check the scope of the request's caller.
func (s *Server) addDocument(pattern string, authorize func(*http.Request) error, read func(context.Context, *client.Client, *http.Request) (any, error)) {
	s.mux.HandleFunc("GET /data/"+pattern, func(writer http.ResponseWriter, request *http.Request) {
		select {
		case s.activeRequests <- struct{}{}:
			defer func() { <-s.activeRequests }()
		default:
			http.Error(writer, fmt.Sprintf("the limit of %d concurrent requests is reached", maxConcurrentRequests), http.StatusTooManyRequests)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		var document any
		var network *client.Client
		err := authorize(request)
		if err == nil {
			network, err = s.connectNetwork(ctx)
		}
		if err == nil {
			document, err = read(ctx, network, request)
		}
		switch {
		case errors.Is(err, access.ErrPermissionDenied):
			http.Error(writer, err.Error(), http.StatusForbidden)
		case errors.Is(err, errInvalidParameter):
			http.Error(writer, err.Error(), http.StatusBadRequest)
		case errors.Is(err, client.ErrUnknownChain):
			http.Error(writer, fmt.Sprintf("chain %s does not exist", request.PathValue("chain")), http.StatusNotFound)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusBadGateway)
		default:
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(document) // Fails only if the browser has disconnected.
		}
	})
}

func (s *Server) observeNetwork(ctx context.Context, network *client.Client) (*observation, error) {
	return s.observer.getObservation(ctx, func() (*netstatus.Survey, error) {
		// The survey is shared, so one canceled request must not mark every node as unreachable.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		return netstatus.CollectSurvey(ctx, network, nodeTimeout)
	})
}

func parseInteger(name, text string) (uint64, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%w: %s is %q, expected an integer from 0 to %d", errInvalidParameter, name, text, uint64(math.MaxUint64))
	}
	return value, nil
}
