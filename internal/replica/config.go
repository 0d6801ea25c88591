package replica

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Options holds the intervals and limits of a Replica and of its parts.
type Options struct {
	// BatchInterval is the mean time between the proposals of a busy partition. With 0 it
	// follows from the spare CPU time. IdleInterval applies while there is no work.
	BatchInterval time.Duration
	IdleInterval  time.Duration
	// MaxBatchOperations and MaxBatchMessages bound the input of one proposal.
	// Acks count as messages.
	MaxBatchOperations int
	MaxBatchMessages   int
	// MaxPendingOperations and MaxPendingBytes bound the mempool.
	MaxPendingOperations int
	MaxPendingBytes      int
	// MaintenanceInterval is the period of forwarding again, pruning and polling for epochs.
	MaintenanceInterval time.Duration
	// CensorshipTimeout is how long a leader with spare capacity may leave out an operation.
	CensorshipTimeout time.Duration
	// ShedBelowSpareCores is the number of spare cores below which a node defers the owner signatures of
	// batches that need no prepare vote from it. With 0 it never does. See journal/shedding-checks.md and journal/capacity.md.
	ShedBelowSpareCores float64
	// TrustsVouchers lets a leader propose the transfers that their entry nodes have checked. See journal/vouchers.md.
	TrustsVouchers bool
	// FetchTimeout is the wait for a peer's batches before another peer is asked.
	FetchTimeout time.Duration
	// FetchBytes is the size at which a response with batches ends.
	FetchBytes int
	// MaxArchiveLagBatches is the most that an archive with an empty disk executes if its peers offer a later state.
	MaxArchiveLagBatches int
	// LogScrubInterval is the shortest time between the starts of two verifications
	// of the whole log, and LogScrubBytesPerSecond the rate at which they read.
	LogScrubInterval       time.Duration
	LogScrubBytesPerSecond int

	Consensus consensus.Timing
	Proposals consensus.ProposalOptions
	// Options is flattened in the keys of testing.internal_options.
	versions.Options `mapstructure:",squash"`
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		IdleInterval:         time.Second,
		MaxBatchOperations:   4096,
		MaxBatchMessages:     16384,
		MaxPendingOperations: 16384,
		MaxPendingBytes:      32 << 20,
		MaintenanceInterval:  500 * time.Millisecond,
		CensorshipTimeout:    3 * time.Second,
		ShedBelowSpareCores:  0.5,
		TrustsVouchers:       true,
		FetchTimeout:         time.Second,
		FetchBytes:           4 << 20,
		MaxArchiveLagBatches: 4096,

		LogScrubInterval:       time.Minute,
		LogScrubBytesPerSecond: 2 << 20,

		Consensus: consensus.DefaultTiming(),
		Proposals: consensus.DefaultProposalOptions(),
		Options:   versions.DefaultOptions(),
	}
}

// Observer receives, on the loop, the events that an independent checker needs.
type Observer interface {
	ObserveVote(partition protocol.PartitionID, vote consensus.ObservedVote)
	// ObserveProposal precedes a proposal that is sent without its body, and has the consensus message with that body.
	ObserveProposal(partition protocol.PartitionID, payload []byte)
	ObserveChainState(partition protocol.PartitionID, id protocol.ChainID, state engine.ChainState, cause error)
	ObserveFailure(partition protocol.PartitionID, cause error)
}

// Config connects a Replica to its node.
type Config struct {
	Genesis   *protocol.Genesis
	Verifier  *protocol.Verifier
	Partition protocol.PartitionID
	Signer    protocol.Signer
	Loop      eventloop.Loop
	Sender    peer.Sender
	Store     *storage.PartitionStore
	Log       *storage.Log
	Recovered storage.Recovered
	// RestoreBudget is shared by the replicas of a node.
	RestoreBudget *versions.Budget
	// AdmitsForgeries, if set, reports an injected fault: admission accepts every signature.
	AdmitsForgeries func() bool

	// Archive makes the replica execute and keep every batch. History, which may be nil, holds copies of its log.
	Archive bool
	History HistoryStore
	// A validator keeps a batch until ArchiveQuorum of ListArchives hold it. Without
	// archives it keeps every batch, unless PruneWithoutArchive is set. The list may change.
	ListArchives        func() []protocol.PublicKey
	ArchiveQuorum       int
	PruneWithoutArchive bool
	// CountRequiredArchives, if set, replaces ArchiveQuorum. Its argument is the number of ListArchives.
	CountRequiredArchives func(archiveCount int) int

	// ListValidators, if set, returns the validators that are configured now, whether or not they are members.
	ListValidators func() []protocol.PublicKey
	// RecordProgress, if set, stores the latest durable batch outside the data directory, before the replica applies it.
	// It runs outside the loop, and its error stops the partition. Progress is what earlier processes have
	// stored. HasLaunched reports that the partition has run on one of them.
	RecordProgress func(consensus.ProgressRecord) error
	Progress       consensus.Progress
	HasLaunched    bool
	// UnhostedRecords holds the node's progress records of the partitions that it no longer hosts.
	UnhostedRecords map[protocol.PartitionID]consensus.ProgressRecord
	// ImportGenesis stores the partition's savepoint at height 0, or on an archive a later one from a history store. It runs outside the loop.
	ImportGenesis func() error
	// CheckResources, if set, returns an error while the node is short of disk
	// or memory. The replica then admits no operations.
	CheckResources func() error
	// IsRejoining, if set, reports that a partition of the node has not caught up since it started.
	IsRejoining func() bool
	// IsRestoring, if set, reports that a partition of the node has no savepoint open yet.
	IsRestoring func() bool
	// IsNodePruningPending, if set, reports that IsPruningPending holds for a partition of the node.
	IsNodePruningPending func() bool
	// ListHostedTips, if set, returns the latest applied header of each partition of the node, in a new slice.
	ListHostedTips func() []*protocol.Header
	// ListTypicalBatches, if set, returns Status.TypicalBatch of the node's partitions except one.
	ListTypicalBatches func(except protocol.PartitionID) []TypicalBatch
	// IsKeyUnlisted, if set, reports that the nodes file has no entry with the node's key, for any partition.
	IsKeyUnlisted func() bool
	// GetRoundTrip, if set, returns the network's round trip time to a peer, or 0 if it is unknown.
	GetRoundTrip func(protocol.PublicKey) time.Duration
	// GetWireVersion, if set, returns the version of the wire format that a peer's node speaks, or 0 if it is unknown.
	GetWireVersion func(protocol.PublicKey) peer.WireVersion
	// GetSpareCores, if set, returns the positive number of cores that the node, with its
	// HostedPartitionCount partitions, leaves idle. The batch interval follows from it.
	GetSpareCores        func() float64
	HostedPartitionCount int
	// SetUrgent, if set, learns whether the replica leads or replays. Its work then
	// precedes that of replicas which only vote.
	SetUrgent func(bool)
	// IsCoreContended, if set, reports that work in the background would take its core from that urgent work. It is safe for concurrent use.
	IsCoreContended func() bool

	// Observer may be nil.
	Observer Observer
	Logger   *slog.Logger
	// Rand must be unpredictable outside a simulation: it draws the fence nonce.
	Rand    *rand.Rand
	Options Options
}
