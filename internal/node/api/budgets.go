package api

import (
	"cmp"
	"math"
	"runtime"

	"github.com/corvane-pay/cairn/internal/node/budget"
)

// The fractions of the node's limits that clients may occupy.
const (
	openFileDivisor = 4
	// readSlotDivisor applies to the threads of a validator that read history for one client.
	readSlotDivisor = 4
	// spareReadSlots is the number of threads above the cores that count towards the read slots.
	spareReadSlots = 2
	// requestMemoryDivisor applies to the requests from their arrival until their answer.
	requestMemoryDivisor = 8
	// memoryDivisor applies to each of: connections, calls, the two kinds of stream, and responses.
	memoryDivisor = 16
	// watchedBatchDivisor applies to the batches that watch streams share.
	watchedBatchDivisor = 32
	// minSlotCount keeps a node with little memory reachable for the other nodes.
	minSlotCount = 256
)

// What each of these occupies, apart from its messages.
const (
	connectionBytes = 64 << 10
	callBytes       = 16 << 10
	streamBytes     = 128 << 10
	// historyStreamBytes is less, because such a stream has only one request message.
	historyStreamBytes = 64 << 10
)

// budgets holds what the clients of a Server share.
type budgets struct {
	maxConnections int64
	// maxMessageBytes bounds a request message, and maxStreamItems the unanswered items of a SubmitStream.
	maxMessageBytes, maxStreamItems int64
	maxWatchedBatchBytes            int64

	// refusals counts the calls that are being told that they were not admitted.
	calls, submitStreams, historyStreams, refusals *budget.Budget
	requestBytes, responseBytes                    *budget.Budget
	readSlots                                      *budget.TaskLimiter
	creditWaiters                                  *budget.Budget
	reads                                          *readThrottle
	// laggingReadSlots replaces readSlots while isArchiveLagging, so that reads do not take the time of the replay.
	laggingReadSlots *budget.TaskLimiter
	isArchiveLagging func() bool
	// These count the calls that wait on other nodes. Credits can wait without end, so they cannot displace submissions.
	forwardedSubmissions, forwardedCreditWaits *budget.Budget
}

func newBudgets(limits Limits, isArchive bool) *budgets {
	limits.MemoryBytes, limits.OpenFiles = cmp.Or(limits.MemoryBytes, math.MaxInt64), cmp.Or(limits.OpenFiles, math.MaxInt32)
	countSlots := func(slotBytes int64) int64 { return max(limits.MemoryBytes/memoryDivisor/slotBytes, minSlotCount) }
	maxConnections := min(limits.OpenFiles/openFileDivisor, countSlots(connectionBytes))
	// Neither kind of stream can occupy all connections, even if each has its own.
	maxStreams := min(maxConnections/2, countSlots(streamBytes))
	maxHistoryStreams := min(maxConnections-maxConnections/8, countSlots(historyStreamBytes))
	requestBytes := limits.MemoryBytes / requestMemoryDivisor
	readSlotCount := runtime.GOMAXPROCS(0)
	if limits.Cores > 0 { // The process has further threads for its partitions.
		readSlotCount = min(readSlotCount, int(math.Ceil(limits.Cores))+spareReadSlots)
	}
	if !isArchive {
		readSlotCount = max(readSlotCount/readSlotDivisor, 1)
	}
	return &budgets{
		reads:                newReadThrottle(limits.Cores),
		readSlots:            budget.NewTaskLimiter(readSlotCount),
		laggingReadSlots:     budget.NewTaskLimiter(1),
		isArchiveLagging:     func() bool { return false },
		maxConnections:       maxConnections,
		maxWatchedBatchBytes: limits.MemoryBytes / watchedBatchDivisor,
		maxMessageBytes:      min(maxRequestBytes, max(requestBytes/decodedBytesPerByte, minRequestBytes)),
		// A stream to a partition without a quorum leaves most of its client's share to other streams.
		maxStreamItems: min(maxStreamItems, max(requestBytes/4/itemBytes, maxRequestItems)),
		calls:          budget.New("calls", countSlots(callBytes)),
		submitStreams:  budget.New("submit_streams", maxStreams),
		historyStreams: budget.New("history_streams", maxHistoryStreams),
		refusals:       budget.New("refusals", countSlots(connectionBytes)),
		requestBytes:   budget.New("request_bytes", requestBytes),
		responseBytes:  budget.New("response_bytes", limits.MemoryBytes/memoryDivisor),
		// A leg is the smallest item of a request that becomes a waiter.
		creditWaiters:        budget.New("credit_waiters", requestBytes/legBytes),
		forwardedSubmissions: budget.New("forwarded_submissions", maxForwardedCalls),
		// A host with as much memory then has room for this node's other calls.
		forwardedCreditWaits: budget.New("forwarded_credit_waits", min(maxForwardedWaits, countSlots(callBytes)/2)),
	}
}

// ListBudgetUsage returns the current use of each budget.
func (s *Server) ListBudgetUsage() (usages []budget.Usage) {
	b := s.budgets
	for _, shared := range []*budget.Budget{
		b.calls, b.submitStreams, b.historyStreams, b.requestBytes, b.responseBytes, b.creditWaiters, b.forwardedSubmissions, b.forwardedCreditWaits,
		b.reads.backlog,
	} {
		usages = append(usages, shared.GetUsage())
	}
	if listener := s.listener.Load(); listener != nil {
		usages = append(usages, listener.GetUsage())
	}
	return usages
}
