package v3

import (
	"errors"
	"fmt"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// account implements engine.Sender. It is one pointer, so an interface holds it without an allocation.
type account struct{ *chain.Chain }

// WrapSender returns version as the mempool sees it.
func WrapSender(version *chain.Chain) engine.Sender { return account{version} }

func (a account) CountUndelivered() uint64 { return a.OutboxCount() }

func (a account) State() engine.AccountState {
	state := a.Chain.State()
	return state.Describe()
}

func (a account) FindOutcome(id protocol.OperationID) (engine.Outcome, bool, error) {
	outcome, found, err := a.Chain.FindOutcome(id)
	return outcome.Describe(), found, err
}

func (a account) CheckQuota(operation *protocol.Operation, header *protocol.Header) error {
	switch err := a.Chain.CheckQuota(operation, header); {
	case err == nil || errors.Is(err, engine.ErrQuotaExceeded):
		return err
	case errors.Is(err, chain.ErrAwaitingRefunds):
		return fmt.Errorf("%w: %w", engine.ErrBackpressure, err)
	default:
		return fmt.Errorf("%w: chain %d: %w", engine.ErrChainRefused, operation.Chain, err)
	}
}

// ListSelfRoutedRecipients implements engine.SelfRoutingSender.
func (a account) ListSelfRoutedRecipients() (map[protocol.ChainID]bool, error) {
	channel, err := a.ReadChannel(a.ID())
	if err != nil || channel.Received == channel.Sent {
		return nil, err
	}
	recipients := map[protocol.ChainID]bool{}
	err = a.IterateOutbox(a.ID(), channel.Received+1, func(entry *protocol.OutboxEntry) bool {
		if entry.Message.Recipient != a.ID() {
			return false
		}
		if entry.Message.HasFinalRecipient {
			recipients[entry.Message.FinalRecipient] = true
		}
		return true
	})
	return recipients, err
}

// FindSigningKey implements engine.Sender.
func (a account) FindSigningKey(operation *protocol.Operation, epoch *protocol.EpochRecord) (protocol.PublicKey, error) {
	key, found := a.Chain.FindSigningKey(operation, epoch)
	if !found {
		return key, engine.NewNotOpenError(operation.Chain)
	}
	return key, nil
}

// ReadSender implements engine.Admission.
func (x *Executor) ReadSender(id protocol.ChainID) (engine.Sender, error) {
	version, err := x.ReadChainOrPlaceholder(id)
	if err != nil {
		return nil, err
	}
	return account{version}, nil
}

// CheckBackpressure implements engine.Admission.
func (x *Executor) CheckBackpressure(sender engine.Sender, operation *protocol.Operation, pendingCount uint64) error {
	limits := backlogLimits{x.engine.config.Options.MaxChannelBacklog, x.countExemptEvents}
	return limits.checkOperation(sender.(account), operation, pendingCount)
}

func (x *Executor) countExemptEvents(relay protocol.ChainID) uint64 {
	if x.streams == nil {
		return 0
	}
	return x.streams.CountExemptEvents(relay)
}

// backlogLimits bounds the messages without an ack, for each channel and for each sender.
type backlogLimits struct {
	maxChannelBacklog uint64
	// countExemptEvents returns the number of a relay's outbox entries that do not count toward the limit for its transfers.
	countExemptEvents func(protocol.ChainID) uint64
}

func (l backlogLimits) checkOperation(sender account, operation *protocol.Operation, pendingCount uint64) error {
	backlog, limit := sender.OutboxCount()+pendingCount, engine.ComputeOutboxLimit(l.maxChannelBacklog)
	if backlog < l.maxChannelBacklog {
		return nil
	}
	if backlog >= limit && operation.Kind == protocol.OperationTransfer {
		backlog -= min(l.countExemptEvents(sender.ID()), backlog)
	}
	recipients := engine.AppendRecipients(nil, operation, sender)
	if len(recipients) > 0 && backlog >= limit {
		return fmt.Errorf("%w: %d from chain %d to all recipients, expected fewer than %d", engine.ErrBackpressure, backlog, sender.ID(), limit)
	}
	if sender.OutboxCount() < l.maxChannelBacklog {
		return nil
	}
	for _, recipient := range recipients {
		channelBacklog, err := sender.CountBacklog(recipient)
		if err != nil {
			return err
		}
		if channelBacklog >= l.maxChannelBacklog {
			return fmt.Errorf("%w: %d from chain %d to chain %d", engine.ErrBackpressure, channelBacklog, sender.ID(), recipient)
		}
	}
	return nil
}
