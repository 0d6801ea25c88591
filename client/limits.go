package client

import (
	"time"
)

// Batching.
const (
	// By default, a stream sends flushesPerResult messages in the time that a result takes.
	flushesPerResult   = 6
	maxFlushInterval   = 10 * time.Millisecond
	defaultMaxPending  = 1 << 20
	maxMessageRequests = 2048
	// targetMessageBytes ends a message. One operation may exceed it.
	targetMessageBytes = 1 << 20
)

// Balance reads.
const (
	// A request waits for further reads until none has arrived for balanceArrivalTimeout, and for maxBalanceDelay at most.
	balanceArrivalTimeout = time.Millisecond
	maxBalanceDelay       = 5 * time.Millisecond
	// It also waits, for up to maxBalanceBacklogDelay, while maxUnansweredBalanceRounds earlier ones have no answer. So a
	// node that slows reads gets fewer and larger requests, which cost it less. See journal/pipelined-reads.md.
	maxUnansweredBalanceRounds = 2
	maxBalanceBacklogDelay     = 100 * time.Millisecond
	// maxConcurrentBalanceCalls bounds the requests of one GetBalances, and the single chains that one of them proves at a time.
	maxConcurrentBalanceCalls = 8
)

// The window of unanswered submissions in one partition.
const (
	minWindow = 64
	maxWindow = 1 << 14
	// restartWindow bounds the window after a change of nodes, so that the unanswered
	// submissions are repeated only as fast as the new node answers them.
	restartWindow = 4096
	// windowIncrement is the growth per result, and so about the share of submissions
	// that an overloaded node must refuse.
	windowIncrement = 1.0 / 4
)

// The windows of unanswered credit queries in one partition. See overflow.go.
const (
	// maxMainQueries is below the 10,000 items that every node reads from a stream, and maxOverflowQueries below the limit of a node with 1 GiB.
	maxMainQueries     = 1 << 13
	maxOverflowQueries = 1 << 15
	// Queries are stalled if they have waited for stalledQueryAge, and fewer than one in minDrainDivisor of them was answered in that time.
	stalledQueryAge = 500 * time.Millisecond
	minDrainDivisor = 32
	// deferredQueryTurn is how long deferred queries keep their part of the window from other deferred ones.
	deferredQueryTurn = 5 * time.Second
)

// Verification.
const (
	// These are verified at a time: results by their blocks, results by a receipt, and groups by f+1 validators.
	maxProvedResults      = 2048
	maxLookedUpResults    = 64
	maxConfirmationGroups = 64
	// A group closes after groupDelay or at targetGroupBytes of operations, which is about 500 payments.
	groupDelay       = 20 * time.Millisecond
	targetGroupBytes = 48 << 10
	// prunedLookupInterval is how long a failed lookup of a pruned block suspends those of its partition.
	prunedLookupInterval = 10 * time.Second
	// deniedProofInterval is how long a refusal of the credential suspends the requests for a partition's blocks.
	deniedProofInterval = 10 * time.Second
	// overloadedProofInterval is how long, after a download of proofs has timed out, a partition's results are first confirmed in groups.
	overloadedProofInterval = 10 * time.Second
	// maxCreditQueryRetries bounds the retries of a credit query whose blocks are unavailable, before f+1 validators are asked.
	maxCreditQueryRetries = 4
	// maxWholeLookupLegs is the number of legs above which a transfer is looked up one leg at a time, maxConcurrentLegLookups at once.
	maxWholeLookupLegs      = 100
	maxConcurrentLegLookups = 4
	// maxCreditConfirmations bounds the retries of the confirmation of a credit whose block no node has.
	maxCreditConfirmations = 4
	// maxRefusedLookups bounds the retries of a lookup that is refused for overload, to about 35 s. One faulty node can refuse forever.
	maxRefusedLookups = 32
	// maxLookupTimeoutRetries bounds the retries of a lookup that times out, to 35 s in all for a whole payment. A paused node never answers.
	maxLookupTimeoutRetries = 2
	// deadlineTolerance covers the rounding of the timeout that a node receives with a call.
	deadlineTolerance = 10 * time.Millisecond
	// surveyGracePeriod is how long a survey without discovery waits for its last f nodes.
	surveyGracePeriod = 500 * time.Millisecond
	// minStatementSources is the number of nodes that must agree on a statement if one of them is an archive.
	minStatementSources = 2
	// statementPageRows is the number of a statement's rows under one hash.
	statementPageRows = 1000
	// periodEndTimeout bounds the wait for a certificate of the end that a node proposes for a statement.
	periodEndTimeout = 3 * time.Second
	// statementHedgeDelay applies to a node that keeps sending. A silent one fails much earlier.
	statementHedgeDelay = 10 * time.Second
	// statementProofDelay is how long a further archive may take before the client also reads the blocks.
	statementProofDelay = 3 * time.Second
)

// Failover and retries.
const (
	// openHedgeDelay is the first wait before a session also tries the next node. It lets
	// a session try ten nodes before one at a round trip time of 80 ms has answered.
	openHedgeDelay  = 3 * time.Millisecond
	maxOpenAttempts = 12
	// silenceTimeout detects a paused node. A node with outstanding requests sends
	// a response every 100 ms.
	silenceTimeout = 500 * time.Millisecond
	// progressTimeout detects a node that is cut off from the other validators. It
	// exceeds a leader change, during which no other node would do better.
	progressTimeout = 900 * time.Millisecond
	// slowResultLatency detects a node that lags behind the other validators.
	slowResultLatency   = 500 * time.Millisecond
	minSlowNodeInterval = time.Second
	// backlogDrainTimeout is how long results may be slow, while they keep arriving, before the client leaves their node.
	backlogDrainTimeout = 2 * time.Second
	// A slow result also takes slowLatencyFactor times the average of the last
	// latencySmoothingFactor responses, each counted as slowResultLatency at most.
	slowLatencyFactor      = 3
	latencySmoothingFactor = 32
	// resultTimeout detects a node that drops single operations.
	resultTimeout       = 10 * time.Second
	maxTimeoutDoublings = 3
	// reconnectDelay separates attempts once every node has failed.
	reconnectDelay    = 100 * time.Millisecond
	minRetryDelay     = 50 * time.Millisecond
	maxRetryDoublings = 4
	// epochRefreshTimeout bounds the delay that the search for an undone committee change adds to a failed call.
	epochRefreshTimeout = 2 * time.Second
	// metadataTimeout bounds a call for a block proof, epoch changes or the node list.
	metadataTimeout = 10 * time.Second
)

// Comparisons of a session's node with another. See lag.go.
const (
	// minCheckedWait is the latency below which no node is checked.
	minCheckedWait = 100 * time.Millisecond
	// minAllowedLag applies unless half of the typical latency is more.
	minAllowedLag = 75 * time.Millisecond
	// The interval between checks doubles until a result is prompt again.
	minLagCheckInterval = 250 * time.Millisecond
	maxLagCheckInterval = 2 * time.Second
)

// Slow links.
const (
	// A session assumes an upload rate of maxUploadRate bytes per second, and a quarter of it after each silent session.
	maxUploadRate   = 4 << 20
	minTransferRate = 32 << 10
	// maxHedgedUploadBytes is the size of a confirmation above which its hedges wait for a first answer.
	maxHedgedUploadBytes = 2 * targetGroupBytes
	// creditQueryBytes is the approximate size of a credit query.
	creditQueryBytes = 48
	// proofBytesPerOperationByte is about the size of a transfer's blocks, relative to its own.
	proofBytesPerOperationByte = 4
)

// Background work.
const (
	timerInterval = 25 * time.Millisecond
	// deadlineInterval is how often every pending operation's context is polled,
	// which costs less than one context.AfterFunc per operation.
	deadlineInterval  = 250 * time.Millisecond
	discoveryInterval = 30 * time.Second
	// minDiscoveryInterval applies while sessions fail.
	minDiscoveryInterval = time.Second
	// discoveryDelay is the duration of a read after which the client looks for other nodes.
	discoveryDelay = time.Second
)
