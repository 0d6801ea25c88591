package delivery

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Limits on one delivery. They keep the largest below maxDeliveryBytes.
const (
	maxDeliveryBytes   = protocol.MaxEvidenceBytes / 2
	maxDeliveryBundles = 4
	// A checkpoint proof ends at maxProvenEntries outbox entries, maxProvenSenders or maxProvenBytes.
	maxProvenEntries = 1024
	maxProvenSenders = 256
	maxProvenBytes   = 1 << 20
	// maxManifestGap is the number of chains between two senders at which separate manifest proofs are smaller.
	maxManifestGap = 64
)

// A stream is measured in weight: one for each message or ack, or for each bytesPerWeight of proof if that is more.
const (
	bytesPerWeight    = 512
	minDeliveryWeight = 16
	// A stream's window is the weight that may wait at the leader. All windows together hold about windowBatches batches.
	minWindow, maxWindow = 256, 1 << 15
	windowBatches        = 2
	// senderShare is the number of one chain's messages without an ack that go ahead of a backlog. A chain's
	// messages are counted once it sends minCountedMessages in one batch to one destination, which few do.
	senderShare, minCountedMessages = protocol.MaxBundleItems, 8
	// maxSelectionCount bounds the certified batches that may leave out a message which a delivery offers.
	maxSelectionCount = 8
	// minDrainedItems is what one batch of a correct leader takes from a backlog whose deliveries have one message each.
	minDrainedItems = 128
)

// Timeouts, in ticks.
const (
	ticksPerInterval = 10
	// A leader renews a subscription every renewalTicks, and at each tick after probeTicks of silence.
	renewalTicks, probeTicks = 5, 3
	leaseTicks               = 4 * renewalTicks
	// After that many ticks of silence, a leader adds a substitute for its own provider, or replaces the substitute.
	ownSilenceTicks, substituteSilenceTicks = probeTicks + 2, probeTicks + 5
	reportTicks                             = 5
	// A source forgets which recipients are blocked after blockedRecipientTicks. It learns up to maxRedraws more per report.
	blockedRecipientTicks, maxRedraws = 30 * ticksPerInterval, 32
	// maxProxiedPerTick bounds the subscriptions to one source that a member passes on for its leader.
	maxProxiedPerTick = 8
)

// Timeouts, in retry intervals.
const (
	// retainedIntervals is how long a node keeps the bundles of a batch in memory.
	retainedIntervals = 3
	// overdueIntervals is the age at which voters start to watch a message, and suspicionIntervals how long they watch it.
	overdueIntervals, suspicionIntervals = 2, 3
	// stallIntervals without an ack mark a subscriber's channel as stalled. A lost message or ack is sent again sooner.
	stallIntervals = 4
)

// Limits on the repair loop.
const (
	// maxScannedMessages bounds the messages that one step examines.
	maxScannedMessages = 1 << 14
	// stepsPerInterval is the rate of steps while each uses all of that budget.
	stepsPerInterval = 200
	// proofSlicesPerInterval gives the part of an interval for which a node builds checkpoint proofs before it pauses.
	proofSlicesPerInterval = 20
	// maxCollectedMessages is the number of messages at which a pass starts to prove their senders.
	maxCollectedMessages = maxScannedMessages / 2
	// After seekThresholdMessages of a channel that a stream cannot send, a checkpoint proof seeks to the next channel.
	seekThresholdMessages = 256

	maxReadBatches   = 16
	maxCachedBatches = 4 * maxReadBatches
	// The log keeps a backlog of at least minRetainedMessages for up to
	// logRetentionIntervals checkpoint intervals.
	minRetainedMessages   = 4096
	logRetentionIntervals = 4
)

// Options holds the interval from which every timeout of a Service follows, and its memory limit.
type Options struct {
	// RetryInterval is how long after the destination has taken a message its ack counts as lost.
	RetryInterval time.Duration
	// MaxStalledEvents bounds the partition's messages for stalled subscribers that do not count as congestion of their relays.
	MaxStalledEvents uint64
}

// DefaultOptions returns the production interval.
func DefaultOptions() Options { return Options{RetryInterval: time.Second} }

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
	// Send transmits payload to a validator's Registry or Service for partition.
	Send func(to protocol.PublicKey, partition protocol.PartitionID, payload []byte)
	// IsChainBlocked reports that too few validators run a chain for a quorum.
	IsChainBlocked func(protocol.ChainID) bool
	// GetBatchLimit returns the number of messages and acks that this node would allow in a batch of its own.
	GetBatchLimit func() int
	// MaxChannelBacklog determines when a relay is congested. See engine.ComputeRelayCongestionLimit.
	MaxChannelBacklog uint64
	// ReadBatch reads the log. It is called outside the loop.
	ReadBatch func(protocol.BatchHeight) (*protocol.CertifiedBatch, error)
	Logger    *slog.Logger
	Rand      *rand.Rand
	Options   Options
}

// Status is a snapshot of a Service. It leaves StalledEvents to SampleStalledEvents.
type Status = engine.StreamStatus
