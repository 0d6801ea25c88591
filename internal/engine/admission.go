package engine

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The refusals of an operation that a later attempt can pass.
var (
	// ErrQuotaExceeded reports an operation that cannot execute, even as declined, before a later hour.
	ErrQuotaExceeded = errors.New("quota exceeded")
	// ErrBackpressure reports an operation that must wait for earlier messages.
	ErrBackpressure = errors.New("channel has too many undelivered messages")
)

var (
	// ErrInvalidOperation reports an operation that cannot be admitted as it is.
	ErrInvalidOperation = errors.New("invalid operation")
	// ErrHoldNotOpen is final: the capture or void has not executed and never will, because its hold has ended or can no longer be created.
	ErrHoldNotOpen = errors.New("hold is not open")
	// ErrUnknownHold reports a capture or void of a hold whose creation has not executed on this node, and still can.
	ErrUnknownHold = errors.New("unknown hold")
)

// NewNotOpenError returns the error of Sender.FindSigningKey for a chain that is not open.
func NewNotOpenError(id protocol.ChainID) error {
	return fmt.Errorf("%w: chain %d is not open", ErrUnknownChain, id)
}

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
	// which carries governance signatures instead. If no key can authorize the operation, the error
	// wraps ErrUnknownChain, ErrInvalidOperation, ErrHoldNotOpen or ErrUnknownHold.
	FindSigningKey(operation *protocol.Operation, epoch *protocol.EpochRecord) (protocol.PublicKey, error)
	// CheckQuota reports why the batch after that of header would leave out operation, which has a signing key. The error
	// wraps ErrQuotaExceeded, ErrBackpressure or ErrInvalidOperation, or ErrChainRefused if the node's data is unreadable.
	CheckQuota(operation *protocol.Operation, header *protocol.Header) error
}

// KeyedSender is a Sender with idempotency keys.
type KeyedSender interface {
	// IsKeyInUse reports whether operation is a repeat or a conflict, which sends no message, also if it waits some seconds for its batch.
	// The answer must not reach a caller whose signature is invalid.
	IsKeyInUse(operation *protocol.Operation) bool
}

// SelfRoutingSender is a Sender of versions 1 to 3. There, a relay's payment via itself is a message to itself, which a later block forwards.
type SelfRoutingSender interface {
	// ListSelfRoutedRecipients returns the final recipients of those payments that the chain has sent and not yet forwarded.
	ListSelfRoutedRecipients() (map[protocol.ChainID]bool, error)
}

// AppendRecipients appends the recipient of each message that operation can make sender send.
func AppendRecipients(recipients []protocol.ChainID, operation *protocol.Operation, sender Account) []protocol.ChainID {
	switch operation.Kind {
	case protocol.OperationPublish:
		recipients = append(recipients, sender.State().Subscribers...)
	case protocol.OperationSubscribe, protocol.OperationUnsubscribe, protocol.OperationCloseChain:
		recipients = append(recipients, operation.Target)
	case protocol.OperationTransfer:
		recipients = appendFirstHops(recipients, operation.Legs)
	case protocol.OperationCaptureHold:
		if hold := sender.State().Holds.Find(operation.Hold.ID); hold != nil {
			recipients = appendFirstHops(recipients, hold.Legs)
		}
	}
	return recipients
}

func appendFirstHops(recipients []protocol.ChainID, legs []protocol.Leg) []protocol.ChainID {
	for index := range legs {
		recipients = append(recipients, legs[index].FirstHop())
	}
	return recipients
}
