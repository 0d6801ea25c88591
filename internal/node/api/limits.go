package api

import (
	"net/netip"
	"time"

	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

// Limits on one request or response.
const (
	// The limit on a request message is between these two, depending on the node's memory.
	minRequestBytes = 4 << 20
	maxRequestBytes = 16 << 20
	// maxRequestElements bounds the nested messages and list entries of a request, and also its legs.
	maxRequestElements = 300_000
	maxHeaderBytes     = 16 << 10
	// maxRequestItems bounds the submissions and queries in one message.
	maxRequestItems = 10_000
	// maxRequestLegs bounds the legs whose credits one message waits for.
	maxRequestLegs = 100_000
	// maxStreamItems bounds a stream's unanswered items. The node stops reading above it.
	maxStreamItems = 1 << 18
	maxPageItems   = 1000
	// maxPageBytes ends a page of records, or of chains with proofs.
	maxPageBytes = 2 << 20
	// maxProofBytes bounds the proofs in one SubmitResponse.
	maxProofBytes         = 16 << 20
	maxEpochChanges       = 64
	maxReportedChains     = 100
	maxCallsPerConnection = 1000
	// maxErrorBytes bounds the message of a call's error, which no budget covers and which can quote the request.
	maxErrorBytes = 4 << 10
)

// Limits on the server's memory.
const (
	// maxFrameBytes and maxUnreadBytes bound the HTTP/2 buffers of a connection and of a call.
	maxFrameBytes    = 16 << 10
	maxUnreadBytes   = 256 << 10
	maxCreditWaiters = 1 << 20
	// maxForwardedCalls bounds the groups of submissions that wait on other nodes, and maxForwardedWaits those of credit queries.
	maxForwardedCalls = 2048
	maxForwardedWaits = 4096
	maxCachedChains   = 1 << 20
	maxTrackedClients = 1 << 16
	// recentBatchCount is the number of decoded batches kept per partition, so that
	// proofs and watches of new blocks do not read the log.
	recentBatchCount = 4
	// proverBatchCount is the number of decoded batches that a blockProver keeps.
	proverBatchCount = 8
	// recentTimestampCount is the number of batch timestamps kept per partition, so
	// that a search by time does not decode a batch for each probe.
	recentTimestampCount = 1 << 14
	// fingerprintBatchCount is the number of batches in a fingerprintRing: a few minutes.
	fingerprintBatchCount = 1 << 12
)

// Timeouts and intervals.
const (
	headerTimeout = 10 * time.Second
	// messageTimeout is how far the arrival of a request message may fall behind minUploadRate, in bytes per second.
	messageTimeout = 30 * time.Second
	minUploadRate  = 4 << 10
	// writeTimeout is how long a client may take to read writeChunkBytes of a response. Several responses may share a slow link.
	writeTimeout    = 10 * time.Second
	writeChunkBytes = 32 << 10
	// watchWriteTimeout replaces it for a watch stream of HTTP/1. A consumer's kernel accepts more only once it has read most of its buffer of 128 KiB.
	watchWriteTimeout = 6 * writeTimeout
	// budgetTimeout is how long a message waits for memory. streamBudgetTimeout applies
	// on a SubmitStream, whose client would have to repeat everything unanswered.
	budgetTimeout       = time.Second
	streamBudgetTimeout = 10 * time.Second
	// idleTimeout closes an unused connection, and probes a silent one.
	idleTimeout = time.Minute
	// callTimeout bounds a unary call.
	callTimeout = 2 * time.Minute
	// proofTimeout bounds the collection of the proofs for one SubmitResponse.
	proofTimeout = 5 * time.Second
	// minHeightTimeout is how long a read waits for its minimum height, which may be
	// that of an idle partition's next batch.
	minHeightTimeout = consensus.MaxIdle + 500*time.Millisecond
	// pageTimeout ends a page of chains with proofs, before the client also asks another node.
	pageTimeout = 50 * time.Millisecond
	// lookupTimeout bounds one round of channel lookups on other nodes.
	lookupTimeout    = 800 * time.Millisecond
	lookupHedgeDelay = 100 * time.Millisecond
	maxLookupNodes   = 3
	// maxStreamLag is the replica.Status.Lag above which a SubmitStream tells its client to use another node.
	maxStreamLag      = 500 * time.Millisecond
	heartbeatInterval = 100 * time.Millisecond
	// flushInterval is the least time between two responses on a SubmitStream.
	flushInterval       = time.Millisecond
	cursorInterval      = 500 * time.Millisecond
	nodeRefreshInterval = time.Second
)

// Limits are the operator's limits on clients. A client is an IPv4 address or an
// IPv6 /64 prefix. Zero disables a limit.
type Limits struct {
	// MemoryBytes and OpenFiles are the limits of the process, from which the budgets derive.
	MemoryBytes, OpenFiles int64
	// Cores is the CPU time per second that the process may use, and MeasureCPUTime returns what it has used. Both or neither are set.
	Cores          float64
	MeasureCPUTime func() time.Duration
	// RequestsPerSecond limits a client's calls.
	RequestsPerSecond int
	// OperationsPerSecond limits a client's submissions and credit queries.
	OperationsPerSecond int
	// Exempt lists clients without rate limits, such as the nodes that forward requests.
	Exempt []netip.Prefix
	// RelayBacklog is the number of undelivered messages from a relay to one
	// recipient or subscriber at which payments that would add another are refused.
	RelayBacklog uint64
}

// checkItemCount refuses a message with more than maxRequestItems items.
func checkItemCount(count int) error {
	if count > maxRequestItems {
		return newRequestError("request has %d items, more than the limit of %d", count, maxRequestItems)
	}
	return nil
}

// resolvePageLimit applies the default and the maximum to a requested page size.
func resolvePageLimit(requested uint32) int {
	if requested == 0 {
		return maxPageItems
	}
	return int(min(requested, maxPageItems))
}
