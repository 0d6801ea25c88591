package consensus

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// Nonce ties fence answers to one start of a node.
type Nonce [16]byte

// Config holds the parameters of a Machine that never change.
type Config struct {
	Partition protocol.PartitionID
	Signer    protocol.Signer
	Verifier  *protocol.Verifier
	// ListArchives returns the archives that are configured now. They must all
	// answer the fence query when too few members are intact, or none has stayed up.
	ListArchives func() []protocol.PublicKey
	// ListValidators, if set, returns the validators that are configured now. They must all answer a sole member's fence query.
	ListValidators func() []protocol.PublicKey
	// DescribeFenceDelay, if set, returns why sufficient answers must not establish the fence yet, or "". It may run within New.
	DescribeFenceDelay func(highest *protocol.Header, hasRunningMembers bool) string
	// LaunchDeadline is the last time at which a start from genesis is accepted.
	// It is 0 if the node has recorded, outside its log, that the partition has run.
	LaunchDeadline protocol.Timestamp
	// Nonce must be drawn at random for every Machine.
	Nonce     Nonce
	Timing    Timing
	Proposals ProposalOptions
	// GetRoundTrip, if set, returns the network's round trip time to a member, or 0
	// if it is unknown. It selects the routes of votes and proposals.
	GetRoundTrip func(member protocol.PublicKey) time.Duration
	// GetSpareCores, if set, returns the positive number of cores that the node leaves idle. Otherwise that is 1.
	GetSpareCores func() float64
	// HasCurrentWireVersion, if set, reports whether the node of a member knows signature lists and stall notices.
	HasCurrentWireVersion func(member protocol.PublicKey) bool
	// ListHostedTips, if set, returns the latest applied header of each partition that the node hosts, in a new slice.
	ListHostedTips func() []*protocol.Header
	// ObserveVotes makes the Machine fill Output.ObservedVotes.
	ObserveVotes bool
}

// MaxIdle is how long heartbeats extend a round that has no proposal. It must exceed the
// interval at which any member's driver proposes empty batches, so it is no setting.
const MaxIdle = 1500 * time.Millisecond

// Timing holds every interval of the protocol. Safety within the fault model
// depends on none of them, and they may differ between members.
type Timing struct {
	// RoundTimeout is the shortest time without progress that ends a round. The
	// timeout in use grows with observed delays, up to MaxRoundTimeout.
	RoundTimeout    time.Duration
	MaxRoundTimeout time.Duration
	// HeartbeatInterval is the period of a leader's heartbeats until it proposes.
	HeartbeatInterval time.Duration
	// maxIdle is MaxIdle outside tests.
	maxIdle time.Duration
	// RetransmitInterval is the shortest time without progress after which messages are
	// sent again. It grows with the typical protocol step, and slowly with the round timeout.
	RetransmitInterval time.Duration
	// MarginWait bounds the wait for the durability margin once a quorum exists.
	// It grows with the round timeout, and with the distance from a quorum to the margin. Until
	// the loss of the margin is reported, a commit certificate waits up to four times as long. 0 disables the margin.
	MarginWait time.Duration
	// ActivityWindow is how long a member counts as voting after its last vote,
	// and as unreachable after a refused connection.
	ActivityWindow time.Duration
	// ReportInterval is the period at which a member repeats its unavailable
	// chains and its suspicion of the leader.
	ReportInterval time.Duration
	// ShortFenceGrace is the wait for the remaining fence answers once a
	// sufficient set exists. LongFenceGrace replaces it if a member has not
	// answered and at most f answerers have passed their own fence.
	ShortFenceGrace time.Duration
	LongFenceGrace  time.Duration
}

// DefaultTiming returns the production intervals.
func DefaultTiming() Timing {
	return Timing{
		RoundTimeout:       500 * time.Millisecond,
		MaxRoundTimeout:    16 * time.Second,
		HeartbeatInterval:  150 * time.Millisecond,
		maxIdle:            MaxIdle,
		RetransmitInterval: 220 * time.Millisecond,
		MarginWait:         80 * time.Millisecond,
		ActivityWindow:     time.Second,
		ReportInterval:     time.Second,
		ShortFenceGrace:    200 * time.Millisecond,
		LongFenceGrace:     30 * time.Second,
	}
}

// ProposalOptions holds the settings for checking and sending proposals. They may
// differ between members, and safety depends on none of them.
type ProposalOptions struct {
	// SplitMinOperations is the number of operations from which the voters of a
	// batch each check half of its owner signatures. With 0 the node proposes no such
	// batch, and uses no exemption. See docs/internals/consensus.md#split-signature-checks.
	SplitMinOperations int
	// SplitSpareVoters is the number of voting members, beyond the f+1 that a lock
	// needs, that each half must have for a split.
	SplitSpareVoters int
	// ListMinOperations is the number of operations from which a leader lists the owner signatures of a
	// batch ahead of its proposal. With 0 it never does. See docs/internals/consensus.md#signature-lists.
	ListMinOperations int
	// ListMaxDurationPerOperation is the duration of the previous batch, per operation of this one, up to which a
	// leader sends that list, or hints in a draft. Beyond it the signatures are a negligible part, and the links may be the limit.
	ListMaxDurationPerOperation time.Duration
	// DraftMinItems is the number of operations, messages and acks from which a leader sends the input of a
	// batch in place of its body. With 0 it never does. See docs/internals/consensus.md#drafts.
	DraftMinItems int
	// AheadMinOperations is the number of waiting operations from which a leader sends them while the
	// previous batch is voted on. With 0 every draft has one part.
	AheadMinOperations int
	// SendTimePerKilobyte is the CPU time that sending takes, inside and outside the process. From it and its spare cores a
	// leader decides whether voters forward a proposal. With 0 it sends every copy. See docs/internals/consensus.md#the-tree.
	SendTimePerKilobyte time.Duration
	// ForcesTree sends every proposal of round 0 through forwarders. It is off because a hop delays a small proposal or
	// committee, and serves only to test the tree with few members. See journal/voting-path-review.md.
	ForcesTree bool
	// ForwarderWait is how long a voter waits for its forwarder before it asks the leader.
	// It grows with the size of the proposal and the round trip time to the forwarder.
	ForwarderWait time.Duration
	// VoteTreeMinMembers is the committee size from which the votes, lock and certificate of round 0 pass through forwarders, or 0 for never.
	// With 40 members a leader then handles 73 messages per batch instead of 195. It is 0 unless the node has only one core,
	// because voters use 10% more CPU time, and a batch takes five more hops. See journal/votes-through-the-tree.md.
	VoteTreeMinMembers int
	// KeepsTerms stops a leader from handing over within a slot. It is off because a slow or shared host then limits
	// its partitions. The voter benchmark's recorder, whose other members cannot lead, turns it on. That saves it a
	// stall of 3 s for each handover. See journal/voter-gate.md.
	KeepsTerms bool
	// BroadcastRoundTripPerMember, times the number of members, is the round trip time
	// from which a voter sends its votes to every member. With 0 it always sends them
	// to the leader only. See docs/internals/consensus.md#distant-committees.
	BroadcastRoundTripPerMember time.Duration
}

// DefaultProposalOptions returns the production settings.
func DefaultProposalOptions() ProposalOptions {
	return ProposalOptions{
		SplitMinOperations: 16, SplitSpareVoters: 1, ListMinOperations: 32, ListMaxDurationPerOperation: 400 * time.Microsecond,
		DraftMinItems: 64, AheadMinOperations: 128,
		SendTimePerKilobyte: 4 * time.Microsecond, ForwarderWait: 30 * time.Millisecond,
		BroadcastRoundTripPerMember: time.Millisecond,
	}
}

// ShouldSplitChecks reports whether a batch of operationCount operations is large
// enough to split its signature checks.
func (o *ProposalOptions) ShouldSplitChecks(operationCount int) bool {
	return o.SplitMinOperations > 0 && operationCount >= o.SplitMinOperations
}

// Recovered is the durable state that a Machine starts from.
type Recovered struct {
	// Tip is the certificate of the highest durable batch, or the genesis
	// certificate. The ledger may still be replaying up to it: see SetReady.
	Tip *protocol.Certificate
	// VotingState is the last durable Output.VotingState, or nil.
	VotingState []byte
	// Bodies holds the logged bodies above Tip, by header hash.
	Bodies map[protocol.Hash][]byte
	// Empty and Damaged report a log that was absent or that lost entries.
	Empty, Damaged bool
	Progress       Progress
}
