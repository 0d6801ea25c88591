package deploy

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

const (
	// copySourceCount is the number of hosts from which a plain copy reads at once.
	copySourceCount   = 4
	readHeaderTimeout = 10 * time.Second
)

// controlServer serves a Controller on one host. A request names only a node of
// that host, an operation and a byte count: never a command, a path or an address.
type controlServer struct {
	controller *Controller
	host       string
	// Both maps have the names of the host's nodes as keys.
	processes       map[string]*nodeProcess
	dataDirectories map[string]string
}

// newControlServer fails unless every node is configured for a test network.
func newControlServer(controller *Controller, host string, processes map[string]*nodeProcess) (*controlServer, error) {
	server := &controlServer{controller, host, processes, map[string]string{}}
	for name, process := range processes {
		node, err := config.LoadNode(filepath.Join(process.directory, testnet.ConfigFile))
		if err != nil {
			return nil, err
		}
		if !node.Testing.FaultInjection {
			return nil, fmt.Errorf("%s is for test networks, but testing.fault_injection of %s is false: delete that file", ControlFile, name)
		}
		server.dataDirectories[name] = node.DataDirectory
	}
	return server, nil
}

func (s *controlServer) serveRequests(ctx context.Context) error {
	server := &http.Server{
		Addr: testnet.ChooseListenAddress(s.controller.formatAddress(s.host)), Handler: s.newHandler(),
		ReadHeaderTimeout: readHeaderTimeout, BaseContext: func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the port of %s: %w", ControlFile, err)
	}
	return nil
}

func (s *controlServer) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /nodes/{node}/{operation}", s.handleRequest)
	return mux
}

func (s *controlServer) handleRequest(writer http.ResponseWriter, request *http.Request) {
	name, operation := request.PathValue("node"), request.PathValue("operation")
	byteCount, err := strconv.ParseInt(request.URL.Query().Get("bytes"), 10, 64)
	// A response write fails only if the client has disconnected.
	switch {
	case subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(s.controller.formatAuthorization())) != 1:
		http.Error(writer, "the token differs from that of this host's "+ControlFile, http.StatusUnauthorized)
	case s.processes[name] == nil:
		http.Error(writer, fmt.Sprintf("host %s has no node %q", s.host, name), http.StatusNotFound)
	case err != nil || byteCount < 0 || byteCount > maxCopyBytes:
		http.Error(writer, fmt.Sprintf("expected a bytes parameter from 0 to %d", int64(maxCopyBytes)), http.StatusBadRequest)
	case operation == operationCopySource:
		writer.Header().Set("Content-Length", strconv.FormatInt(byteCount, 10))
		_ = WriteRandomBytes(writer, byteCount)
	default:
		if result, err := s.runOperation(request.Context(), name, operation, byteCount); err != nil {
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		} else {
			_ = json.NewEncoder(writer).Encode(result)
		}
	}
}

func (s *controlServer) runOperation(ctx context.Context, name, operation string, byteCount int64) (result any, err error) {
	process, dataDirectory := s.processes[name], s.dataDirectories[name]
	switch operation {
	case operationKill:
		return struct{}{}, process.requestState(ctx, stateRequest{})
	case operationErase:
		return struct{}{}, process.requestState(ctx, stateRequest{afterKill: func() error { return testnet.ClearDirectory(dataDirectory) }})
	case operationStart:
		return struct{}{}, process.requestState(ctx, stateRequest{shouldRun: true})
	case operationPause:
		return struct{}{}, process.requestState(ctx, stateRequest{signal: syscall.SIGSTOP})
	case operationResume:
		return struct{}{}, process.requestState(ctx, stateRequest{signal: syscall.SIGCONT})
	case operationUsage:
		return MeasureUsage(int(process.processID.Load())), nil
	case operationPlainCopy:
		return MeasurePlainCopy(dataDirectory, s.listCopyStreams(ctx, byteCount)...)
	case operationProfile:
		index := slices.IndexFunc(s.controller.layout, func(node testnet.Node) bool { return node.String() == name })
		return admin.Client{Address: s.controller.layout[index].Addresses.Admin}.CaptureProfiles(ctx)
	default:
		return nil, fmt.Errorf("unknown operation %q", operation)
	}
}

// listCopyStreams divides byteCount among the hosts that follow this one in the
// layout. A network of one host copies from that host.
func (s *controlServer) listCopyStreams(ctx context.Context, byteCount int64) (streams []CopyStream) {
	layout := s.controller.layout
	ownIndex := slices.IndexFunc(layout, func(node testnet.Node) bool { return getHost(node) == s.host })
	var sources []testnet.Node
	isListed := map[string]bool{s.host: true}
	for _, node := range slices.Concat(layout[ownIndex:], layout[:ownIndex]) {
		if !isListed[getHost(node)] && len(sources) < copySourceCount {
			sources, isListed[getHost(node)] = append(sources, node), true
		}
	}
	if len(sources) == 0 {
		sources = layout[ownIndex : ownIndex+1]
	}
	for index, source := range sources {
		share := (byteCount + int64(index)) / int64(len(sources))
		streams = append(streams, func(output io.Writer) error {
			body, err := s.controller.sendRequest(ctx, source, operationCopySource, share)
			if err != nil {
				return err
			}
			defer body.Close()
			_, err = io.CopyN(output, body, share)
			return err
		})
	}
	return streams
}
