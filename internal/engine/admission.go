package engine

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The refusals of an operation that a later attempt can pass.
var (
	// ErrQuotaExceeded reports an operation that cannot execute, even as declined, before a later hour.
	ErrQuotaExceeded = errors.New("quota exceeded")
	// ErrBackpressure reports an operation that must wait for earlier messages.
	ErrBackpressure = errors.New("channel has too many undelivered messages")
)

// ErrInvalidOperation reports an operation that cannot be admitted as it is.
var ErrInvalidOperation = errors.New("invalid operation")

// Admission is the committed state as the mempool needs it.
type Admission interface {
	// IsRunning reports whether the chain is not known to be stopped, refused or restoring. It does not load the chain.
	IsRunning(id protocol.ChainID) bool
	// ReadSender fails only for a chain that is not running. An unknown chain is one that is not open.
	// The result is valid until the next call of ReadSender or Commit.
	ReadSender(id protocol.ChainID) (Sender, error)
	// CheckBackpressure returns an error that wraps ErrBackpressure if sender must not execute operation yet.
	// pendingCount is the number of messages that its earlier operations in the mempool will send.
	CheckBackpressure(sender Sender, operation *protocol.Operation, pendingCount uint64) error
}

// Sender is the chain of an operation that is to be admitted.
type Sender interface {
	Account
	// FindSigningKey returns the key that must sign operation in epoch. It is zero for a committee change,
	// which carries governance signatures instead. found is false if no key can authorize the operation.
	FindSigningKey(operation *protocol.Operation, epoch *protocol.EpochRecord) (key protocol.PublicKey, found bool)
	// CheckQuota reports why the batch after that of header would leave operation out. The error
	// wraps ErrQuotaExceeded, ErrBackpressure or ErrInvalidOperation, or ErrChainRefused if the node's data is unreadable.
	CheckQuota(operation *protocol.Operation, header *protocol.Header) error
}

// SelfRoutingSender is a Sender of versions 1 to 3. There, a relay's payment via itself is a message to itself, which a later block forwards.
type SelfRoutingSender interface {
	// ListSelfRoutedRecipients returns the final recipients of those payments that the chain has sent and not yet forwarded.
	ListSelfRoutedRecipients() (map[protocol.ChainID]bool, error)
}

// AppendRecipients appends the recipient of each message that operation makes sender send.
func AppendRecipients(recipients []protocol.ChainID, operation *protocol.Operation, sender Account) []protocol.ChainID {
	switch operation.Kind {
	case protocol.OperationPublish:
		recipients = append(recipients, sender.State().Subscribers...)
	case protocol.OperationSubscribe, protocol.OperationUnsubscribe:
		recipients = append(recipients, operation.Target)
	case protocol.OperationTransfer:
		for index := range operation.Legs {
			recipients = append(recipients, operation.Legs[index].FirstHop())
		}
	}
	return recipients
}
