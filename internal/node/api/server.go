package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/node/budget"
	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/storage/history"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Config connects a Server to its node.
type Config struct {
	Genesis  *protocol.Genesis
	Verifier *protocol.Verifier
	// Self is this node.
	Self nodepool.Node
	// Signer has the key of Self, and attests answers.
	Signer protocol.Signer
	// ListNodes returns every node of the network. It is polled for changes.
	ListNodes func() []nodepool.Node
	Replicas  map[protocol.PartitionID]*replica.Replica
	// StorageFailure, if not nil, is why the partitions of Self have no Replicas.
	StorageFailure error
	// HistoryIndexes holds the index of each partition that has one. The server maintains them.
	HistoryIndexes map[protocol.PartitionID]*history.Index
	Version        string
	// DescribeHost adds to status what concerns the node as a whole.
	DescribeHost func(status *cairnv1.NodeStatus)
	// ListTimingRecords returns the records that are later than since.
	ListTimingRecords func(since time.Time) *cairnv1.TimingRecords
	// StoreReservations returns the reservations that the node holds afterwards.
	StoreReservations func([]*cairnv1.Reservation) ([]*cairnv1.Reservation, error)
	// DescribeRecoveryLog answers a GetRecoveryLogRequest without heights.
	DescribeRecoveryLog func(context.Context, protocol.PartitionID) (*cairnv1.GetRecoveryLogResponse, error)
	// IsDraining reports that clients must move to other nodes before a planned outage.
	IsDraining func() bool
	Limits     Limits
	// TLS, if not nil, holds the server's certificate.
	TLS *tls.Config
	// Authenticate identifies each caller. Nil admits everyone with the full scope.
	Authenticate access.Authenticator
	// ForwardCredentials identify this node to the others.
	ForwardCredentials apitls.Credentials
	Logger             *slog.Logger
}

// Server implements cairnv1.CairnServiceHandler. Its methods may also be called
// directly; they take ownership of the request.
type Server struct {
	config        Config
	network       *protocol.Network
	startedAt     time.Time
	partitions    map[protocol.PartitionID]*partition
	surveys       []partitionSurveys // by partition
	hostProber    hostProber
	otherNodes    otherNodeDraws
	pool          *nodepool.Pool
	limiter       *rateLimiter
	budgets       *budgets
	listener      atomic.Pointer[budget.Listener]
	recipients    *recipientCache
	earlierEpochs earlierEpochs
	httpServer    *http.Server

	batchSummaries summaryCache
	origins        originCache
	watchedBatches *blockCache

	ctx    context.Context
	cancel context.CancelFunc
	// taskMutex orders the start of a task before or after Close's cancel.
	taskMutex sync.RWMutex
	tasks     sync.WaitGroup
}

// NewServer subscribes to the replicas. The caller must call Close.
func NewServer(config Config) *Server {
	s := &Server{
		config:     config,
		network:    config.Verifier.Network(),
		startedAt:  time.Now(),
		partitions: map[protocol.PartitionID]*partition{},
		pool:       nodepool.New(&config.ForwardCredentials, &config.Self.Key),
		limiter:    newRateLimiter(config.Limits),
		budgets:    newBudgets(config.Limits, config.Self.Archive),
		recipients: newRecipientCache(),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.surveys = make([]partitionSurveys, s.network.PartitionCount)
	s.watchedBatches = newBlockCache(s.budgets.maxWatchedBatchBytes)
	s.httpServer = s.newHTTPServer()
	s.pool.SetNodes(config.ListNodes())
	for id, hosted := range config.Replicas {
		s.partitions[id] = newPartition(id, config.Self.Name, hosted, config.Verifier)
		s.partitions[id].isDraining = config.IsDraining
		s.partitions[id].loadEarlierVerifier = s.loadEarlierVerifier
	}
	s.budgets.isArchiveLagging = s.isArchiveLagging
	for _, p := range s.partitions {
		unsubscribe := p.replica.Subscribe(p.handleBatch)
		s.tasks.Go(func() {
			defer unsubscribe()
			p.credits.traceWaiters(s.ctx, creditLookup{s, p})
		})
		s.tasks.Go(func() {
			p.watches.dispatchBatches(s.ctx, func(batch *engine.Batch) { s.watchedBatches.addBatch(p, batch) })
		})
		s.tasks.Go(func() { p.monitorServing(s.ctx) })
		if index := config.HistoryIndexes[p.id]; index != nil {
			s.tasks.Go(func() { p.maintainIndex(s.ctx, index, config.Logger) })
		}
	}
	s.tasks.Go(s.refreshNodes)
	if config.Limits.Cores > 0 {
		s.tasks.Go(func() { s.budgets.reads.followCPUTime(s.ctx, config.Limits.MeasureCPUTime) })
	}
	s.tasks.Go(func() {
		for async.Sleep(s.ctx, idleWatchInterval) == nil {
			s.watchedBatches.removeUnused(time.Now())
		}
	})
	return s
}

func (s *Server) newHTTPServer() *http.Server {
	options := connect.WithHandlerOptions(
		connect.WithReadMaxBytes(int(s.budgets.maxMessageBytes)),
		// Signatures and hashes do not compress, and the size of a compressed request does not bound its memory.
		connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(nodepool.NewAttester(s.network.ID, s.config.Signer), interceptor{}),
		connect.WithCodec(binaryCodec{}), connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")),
	)
	authenticate := s.config.Authenticate
	if authenticate == nil {
		authenticate = access.AdmitEveryone
	}
	reflector := grpcreflect.NewStaticReflector(cairnv1.CairnServiceName)
	mux := http.NewServeMux()
	mux.Handle(cairnv1.NewCairnServiceHandler(s, options))
	mux.Handle(grpcreflect.NewHandlerV1(reflector, options))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, options))

	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler:   newGate(authenticate, s.limiter, s.budgets, mux),
		ConnState: budget.TrackState,
		Protocols: &protocols,
		TLSConfig: s.config.TLS.Clone(),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxCallsPerConnection, SendPingTimeout: idleTimeout, WriteByteTimeout: writeTimeout,
			MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerStream: maxUnreadBytes,
		},
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		BaseContext:       func(net.Listener) context.Context { return s.ctx },
		ErrorLog:          access.NewErrorLog(s.config.Logger, "client API server error"),
	}
}

// Serve accepts connections until Close, and then returns nil.
func (s *Server) Serve(socket net.Listener) error {
	listener := budget.NewListener(pacedListener{socket}, s.budgets.maxConnections)
	s.listener.Store(listener)
	var err error
	if s.config.TLS != nil {
		err = s.httpServer.ServeTLS(listener, "", "")
	} else {
		err = s.httpServer.Serve(listener)
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return fmt.Errorf("serve the client API on %s: %w", listener.Addr(), err)
}

// Close ends every call and waits for the server's goroutines. Clients repeat
// their unanswered operations on another node, so nothing is drained.
func (s *Server) Close() error {
	err := s.httpServer.Close()
	s.taskMutex.Lock()
	s.cancel()
	s.taskMutex.Unlock()
	s.tasks.Wait()
	s.pool.Close()
	return err
}

// startTask runs task in a goroutine that Close waits for, unless Close has begun.
func (s *Server) startTask(task func()) {
	s.taskMutex.RLock()
	defer s.taskMutex.RUnlock()
	if s.ctx.Err() == nil {
		s.tasks.Go(task)
	}
}

func (s *Server) refreshNodes() {
	for async.Sleep(s.ctx, nodeRefreshInterval) == nil {
		s.pool.SetNodes(s.config.ListNodes())
	}
}
