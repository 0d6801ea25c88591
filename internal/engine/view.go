package engine

import (
	"bytes"

	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

// ChainReader reads the committed versions of chains. A read of one chain fails with
// an error that wraps ErrUnknownChain, ErrChainStopped, ErrChainRefused or ErrChainRestoring.
type ChainReader interface {
	// ReadChain may read the store.
	ReadChain(id protocol.ChainID) (Chain, error)
	// ReadCheckpoint identifies the latest checkpoint of a chain. A chain that has none yet gives ErrUnknownChain.
	ReadCheckpoint(id protocol.ChainID) (CheckpointLoader, error)
	// TakeChainHandles identifies the versions of ids without a read of the store. It may retain ids.
	// Only with needsProofs may the caller use Checkpoint.Prove.
	TakeChainHandles(ids []protocol.ChainID, needsProofs bool) ChainHandles
	// PeekChain is TakeChainHandles and Load for any goroutine, and waits for nothing but a Commit.
	// It reports false instead of an error, which only those can give. It need not notice a failure or Close.
	PeekChain(id protocol.ChainID, needsProof bool) (view ChainView, ok bool)
	// ListChains returns, in order, at most limit chain IDs starting at from.
	ListChains(from protocol.ChainID, limit int) ([]protocol.ChainID, error)
}

// AccountPeeker is a ChainReader that has every account in memory.
type AccountPeeker interface {
	// PeekAccounts sets heads[i] for each ids[i], and returns the certificate of the one batch that they show.
	// Any goroutine may call it. It waits for nothing but a Commit, and need not notice Close.
	PeekAccounts(ids []protocol.ChainID, heads []AccountHead) *protocol.Certificate
}

// AccountHead is the state of a chain and the position of its latest block, or else the error of a read.
type AccountHead struct {
	State       AccountState
	Height      protocol.BlockHeight
	BatchHeight protocol.BatchHeight
	Err         error
}

// ChainHandles holds the versions of some chains after one batch. Any goroutine may use it.
type ChainHandles interface {
	// Load returns the chain at index. The error may also wrap ErrVersionExpired.
	// With ErrUnknownChain, the view has an unopened chain at height 0.
	Load(index int) (ChainView, error)
}

// ChainView is a running chain after one committed batch.
type ChainView struct {
	Certificate *protocol.Certificate
	Chain       Chain
	// Checkpoint is the one that the batch's manifest lists, or nil if the chain has none yet.
	Checkpoint Checkpoint
}

// Account is what admission and reads both need of a chain.
type Account interface {
	State() AccountState
	// CountUndelivered returns the number of sent messages that have no ack yet.
	CountUndelivered() uint64
	// FindOutcome returns the outcome of operation id. If there is none, the operation has never executed, unless IsOutcomeDropped(id).
	FindOutcome(id protocol.OperationID) (outcome Outcome, found bool, err error)
	// IsOutcomeDropped reports whether id is too old for the state to tell if it executed. Such an ID can no longer execute.
	IsOutcomeDropped(id protocol.OperationID) bool
}

// Chain is one version of a chain. It is safe for concurrent use, and immutable, except that its outcomes may
// be those of a later batch. A read that outlasts the retained savepoints can fail with ErrVersionExpired.
type Chain interface {
	Account
	ID() protocol.ChainID
	// Height, BlockHash and BatchHeight describe the latest block.
	Height() protocol.BlockHeight
	BlockHash() protocol.Hash
	BatchHeight() protocol.BatchHeight
	// EncodeState returns the preimage of ComputeStateHash, which proves State to a client.
	EncodeState() []byte
	ComputeStateHash() protocol.Hash
	// ReadRecord returns the value of a record, which the caller must not modify.
	ReadRecord(name []byte) (value []byte, found bool, err error)
	// IterateRecords calls visit, in a fixed order and until it returns false, for each record from
	// the one named start, or from the first if start is empty. visit must not modify its arguments.
	IterateRecords(start []byte, visit func(name, value []byte) bool) error
}

// AccountState is the state of a chain apart from its records, outcomes and messages. Its slices must not be modified.
type AccountState struct {
	Owner   protocol.PublicKey
	Kind    protocol.ChainKind
	Balance protocol.Amount
	// Quota holds the limits that the registrar has set.
	Quota                            protocol.Quota
	SubscriptionPolicy               protocol.SubscriptionPolicy
	Subscribers, ApprovedSubscribers []protocol.ChainID
	// Epoch is the latest epoch that the admin chain has decided. It is zero for any other chain.
	Epoch protocol.Epoch

	// The remaining fields are zero before protocol version 4. They and Owner are those at the time of the certified batch.
	Status v4.Status
	// Holds lists the open holds, and Held is their total, which Balance includes.
	Holds v4.Holds
	Held  protocol.Amount
	// RecoveryTime, unless it is 0, is the later time from which RecoveredOwner replaces Owner.
	RecoveryTime   protocol.Timestamp
	RecoveredOwner protocol.PublicKey
}

// Outcome is what the state remembers about an executed operation.
type Outcome struct {
	Result      protocol.Result
	BlockHeight protocol.BlockHeight
	BatchHeight protocol.BatchHeight
	// FirstID, if Result.NamesFirstOperation, is the ID of the operation that has used the idempotency key.
	FirstID protocol.OperationID
	// The first DigestSize bytes of Digest are those of the operation's digest.
	Digest     protocol.Hash
	DigestSize uint8
	// HasWeakDigest reports that the chain's owner can find two operations that match.
	HasWeakDigest bool
}

// MatchesDigest reports whether an operation with the same ID and the given digest is a
// retry of the executed one, and not a conflict. With HasWeakDigest, only false is certain.
func (o Outcome) MatchesDigest(digest protocol.Hash) bool {
	return bytes.HasPrefix(digest[:], o.Digest[:o.DigestSize])
}

// Checkpoint is a chain's entry in one manifest.
type Checkpoint interface {
	Height() protocol.BlockHeight
	// Prove returns the encoded checkpoint block, and the encoded proof that the manifest lists it.
	Prove() (block, manifestProof []byte, err error)
}

// CheckpointSummary describes a checkpoint block.
type CheckpointSummary struct {
	protocol.ManifestEntry
	UnfinishedBlocks int
}

// CheckpointLoader may read the store. Any goroutine may call it.
type CheckpointLoader func() (CheckpointSummary, error)
