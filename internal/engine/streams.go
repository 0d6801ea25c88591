package engine

import (
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/recovery"
)

// StreamConfig connects a StreamProvider to its replica.
type StreamConfig struct {
	// IsChainBlocked reports that too few validators run a chain for a quorum.
	IsChainBlocked func(protocol.ChainID) bool
	// IsChainConfirmedBlocked implies IsChainBlocked, and does not depend on the word of faulty leaders.
	IsChainConfirmedBlocked func(protocol.ChainID) bool
	// GetBatchLimit returns the number of messages and acks that this node would allow in a batch of its own.
	GetBatchLimit func() int
}

// StreamProvider is both ends of the delivery of messages and acks, for one partition on one node.
type StreamProvider interface {
	StreamSource
	StreamDestination

	// HandleBatch must follow each Executor.Commit.
	HandleBatch(batch *Batch)
	// HandleMessage processes a payload of the delivery lane, and may retain it.
	HandleMessage(from protocol.PublicKey, payload []byte) error
	// Status is called after each batch and at each maintenance.
	Status() StreamStatus
	// Close ends all streams.
	Close()
}

// StreamSource sends the partition's messages and acks, with their proofs, to the leaders of their destinations.
type StreamSource interface {
	// AnnounceCertificate reports a verified certificate of an executed body, before that is durable.
	AnnounceCertificate(certificate *protocol.Certificate, body Body)
	// HandleRepairedChain reports a chain that runs again, so that its undelivered messages can be sent.
	HandleRepairedChain(id protocol.ChainID)
	// TakeProgress returns the progress of destination since the previous call.
	TakeProgress(destination protocol.PartitionID) StreamProgress
	// FindRetentionFloor returns the first height that the log should keep for delivery.
	FindRetentionFloor() protocol.BatchHeight
}

// StreamDestination collects the messages and acks for the partition's proposals, and watches its leader.
type StreamDestination interface {
	SetLeader(leader protocol.PublicKey)
	// HasWork reports whether Select may return a message or an ack. HasMessages ignores acks.
	HasWork() bool
	HasMessages() bool
	// Select returns about maxItems messages and acks for a proposal in round. No chain that skip reports will consume one.
	Select(round protocol.Round, maxItems int, skip func(protocol.ChainID) bool) Selection
	// ConfirmSelection reports, before HandleBatch, that body was built from selection and is committed.
	ConfirmSelection(selection Selection, body Body)
	// FetchCertificates finds out whether the headers that Executor.ExecuteProposal reported missing are certified.
	// It calls done exactly once, within a bounded time, with nil if they are.
	FetchCertificates(leader protocol.PublicKey, headerHashes []protocol.Hash, done func(error))
	// TakeSuspicion reports whether, since the previous call, the leader has left out what it could have included.
	TakeSuspicion() bool
	// HandleUnreachableProvider reports that this validator's node for partition is not running.
	HandleUnreachableProvider(partition protocol.PartitionID)
}

// Selection is the input from other chains for one proposal.
type Selection interface {
	// CountItems returns the number of messages and acks.
	CountItems() int
	// MinimumTimestamp returns the earliest timestamp that the batch may have.
	MinimumTimestamp() protocol.Timestamp
	// EncodeEvidence returns the argument of Executor.ExecuteProposal for a proposal in round. It follows Build, outside the loop.
	EncodeEvidence(round protocol.Round) []byte
}

// TipProvider is a StreamProvider whose headers commit to its streams, as from version 4.
type TipProvider interface {
	// DescribeTip returns the state after the latest batch, with neither IsFinal nor Change. consumedLengths
	// holds, for each destination, the length of the prefix that recovery.Outgoing.Proven should have.
	DescribeTip(consumedLengths []uint64) *recovery.Tip
	// SetHeaderFilter replaces the filter for the headers of source.
	SetHeaderFilter(source protocol.PartitionID, filter recovery.HeaderFilter)
	// StartRetentionNotices announces recovery.ComputeRetentionNotice of each later batch that a sibling can have in doubt.
	StartRetentionNotices(coldStart protocol.Timestamp)
	// MayExceedTip reports whether encodedBody uses a batch of source from beyond tip, or cannot be decoded.
	MayExceedTip(encodedBody []byte, source protocol.PartitionID, tip *recovery.Tip) bool
}

// CheckpointRequester is a StreamProvider that can need new checkpoints: in versions 1 to 3 to prove the messages of
// their senders, and in version 4 to save a repaired chain.
type CheckpointRequester interface {
	// ListCheckpointRequests returns what to ask of the leader now, with at most maxSenders chains for each destination.
	ListCheckpointRequests(maxSenders int) []CheckpointRequest
}

// CheckpointRequest asks for a checkpoint of each of Chains, and of every chain with an uncovered change up to CoverHeight.
type CheckpointRequest struct {
	Chains      []protocol.ChainID
	CoverHeight protocol.BatchHeight
}

// StreamProgress describes how well a destination keeps up with this partition's messages.
// Delay and QueuedCount omit the messages that wait for a congested relay.
type StreamProgress struct {
	// AckedCount messages were acknowledged. Delay is the wait of the slowest recent one.
	AckedCount int
	Delay      time.Duration
	// QueuedCount messages are newer than the oldest that was recently acknowledged. That leaves out those
	// that wait for a stopped chain while others are served. ExcessCount of them exceed their sender's share.
	QueuedCount, ExcessCount int
}

// StreamStatus is a snapshot of a StreamProvider.
type StreamStatus struct {
	// OldestUndelivered is the timestamp of the oldest message that has had no ack for a retry interval, or 0. While certified
	// time is ahead, it is the local time at which the node first saw the message. OldestSender is the chain that sent it.
	OldestUndelivered protocol.Timestamp
	OldestSender      protocol.ChainID
	InboxDeliveries   int
	// BatchRetries and CheckpointRetries count the deliveries that repeated a batch's messages, and the checkpoint proofs.
	BatchRetries      uint64
	CheckpointRetries uint64
	// Substitutions counts the subscriptions to another validator, and Suspicions the results of TakeSuspicion.
	Substitutions, Suspicions uint64
	// CertificateFetches counts the proposals for which this node asked the leader for omitted votes.
	CertificateFetches uint64
	// StalledEvents holds, for each congested relay, the events for stalled subscribers that count toward no limit of its outbox.
	StalledEvents map[protocol.ChainID]uint64
	// GapMessages counts the unacknowledged messages that the rebuild has lacked or got wrong, and that the node
	// has not fetched yet. FirstGap describes the first range of them, or is empty.
	GapMessages uint64
	FirstGap    string
	// Mismatch is nil unless the partition must suspend.
	Mismatch *StreamMismatch
}

// StreamMismatch reports that a certified header of Peer contradicts this partition about a stream between them.
type StreamMismatch struct {
	Peer protocol.PartitionID
	Err  error
}
