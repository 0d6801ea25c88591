package delivery

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/lab/fault"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/node/eventloop"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

const (
	// maxDeliveryBundles keeps the largest delivery below protocol.MaxEvidenceBytes.
	maxDeliveryBundles = 8
	maxDeliveryBytes   = protocol.MaxEvidenceBytes / 2
	// proofBytesPerItem is the size of a checkpoint proof that costs about as much as one message.
	proofBytesPerItem = 256
	// maxProvenEntries bounds the key range of one checkpoint proof.
	maxProvenEntries    = 1024
	maxInboxBytes       = 32 << 20
	maxMisdirectedBytes = 8 << 20
	// maxForwardCount lets a delivery follow several quick leader changes.
	maxForwardCount = 3
	// For each destination, a retry tick examines about maxScannedMessages messages
	// and reads at most maxRetriedBatches batches.
	maxScannedMessages    = 1 << 14
	maxRetriedBatches     = 64
	maxCachedBatches      = maxRetriedBatches
	ticksPerRetryInterval = 10
	// maxInFlightMessages bounds the unacknowledged retries to one destination from all
	// sources. probeWindow is the bound for each source while the destination sends no acks.
	maxInFlightMessages = 1 << 15
	probeWindow         = 8 * minRetryWeight
	// maxQueuedIntervals is the age, in retry intervals, at which a retry expires although others are
	// acknowledged. The window holds about one interval of acks, and other members' retries cause acks too.
	maxQueuedIntervals = 2
	// minRetryWeight is the number of messages that cost about as much as a delivery's proof.
	minRetryWeight = 32
	// The log keeps a backlog of at least minRetainedMessages for up to
	// logRetentionIntervals checkpoint intervals.
	minRetainedMessages   = 4096
	logRetentionIntervals = 4
)

// Options holds the intervals of a Service.
type Options struct {
	// RetryInterval is the age at which an unacknowledged message counts as lost, and the
	// shortest period of further retries. Half of it suffices if a later message has an ack.
	RetryInterval time.Duration
	// Retention is how long a source keeps batches for a destination whose
	// leader fails, and how long an inbox keeps messages that wait for earlier ones.
	Retention time.Duration
}

// DefaultOptions returns the production intervals.
func DefaultOptions() Options { return Options{RetryInterval: time.Second, Retention: 3 * time.Second} }

// Ledger is the certified state of the partition, at the latest batch passed to the Service.
type Ledger interface {
	// ReadChainOrPlaceholder fails only for a chain that is not running.
	ReadChainOrPlaceholder(id protocol.ChainID) (*chain.Chain, error)
	// IsRunning does not load the chain.
	IsRunning(id protocol.ChainID) bool
	// ReadCheckpoint returns the version and block that the manifest names.
	ReadCheckpoint(id protocol.ChainID) (*chain.Chain, *protocol.Block, error)
	Manifest() merkle.Map
}

// Config connects a Service to its partition.
type Config struct {
	Partition protocol.PartitionID
	Self      protocol.PublicKey
	Verifier  *protocol.Verifier
	Loop      eventloop.Loop
	Ledger    Ledger
	// Send transmits payload to HandleMessage of a validator's Service for partition.
	Send func(to protocol.PublicKey, partition protocol.PartitionID, payload []byte)
	// ReadBatch reads the log. It is called outside the loop.
	ReadBatch func(protocol.BatchHeight) (*protocol.CertifiedBatch, error)
	Faults    *fault.Injector
	Logger    *slog.Logger
	Rand      *rand.Rand
	Options   Options
}

// Status is a snapshot of a Service.
type Status struct {
	// OldestUndelivered is the timestamp of the oldest message that has had no
	// ack for a RetryInterval, or 0. OldestSender is the chain that sent it.
	OldestUndelivered protocol.Timestamp
	OldestSender      protocol.ChainID
	InboxDeliveries   int
	// BatchRetries and CheckpointRetries count the batches and the checkpoint proofs that were sent again.
	BatchRetries      uint64
	CheckpointRetries uint64
	// CertificateFetches counts the proposals for which this node asked the leader for omitted votes.
	CertificateFetches uint64
}
