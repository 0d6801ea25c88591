package apiconv

import (
	"encoding/hex"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

var chainKinds = map[protocol.ChainKind]cairnv1.ChainKind{
	protocol.ChainPlaceholder: cairnv1.ChainKind_CHAIN_KIND_PLACEHOLDER,
	protocol.ChainAccount:     cairnv1.ChainKind_CHAIN_KIND_ACCOUNT,
	protocol.ChainRelay:       cairnv1.ChainKind_CHAIN_KIND_RELAY,
	protocol.ChainAdmin:       cairnv1.ChainKind_CHAIN_KIND_ADMIN,
}

var messageKinds = map[protocol.MessageKind]cairnv1.MessageKind{
	protocol.MessageCredit:      cairnv1.MessageKind_MESSAGE_KIND_CREDIT,
	protocol.MessageRefund:      cairnv1.MessageKind_MESSAGE_KIND_REFUND,
	protocol.MessageEvent:       cairnv1.MessageKind_MESSAGE_KIND_EVENT,
	protocol.MessageSubscribe:   cairnv1.MessageKind_MESSAGE_KIND_SUBSCRIBE,
	protocol.MessageUnsubscribe: cairnv1.MessageKind_MESSAGE_KIND_UNSUBSCRIBE,
}

// DescribeChainKind converts kind to its API form.
func DescribeChainKind(kind protocol.ChainKind) cairnv1.ChainKind { return chainKinds[kind] }

// DescribeState returns the fields of a Chain that its state hash covers.
func DescribeState(id protocol.ChainID, state chain.State, stateHash protocol.Hash) *cairnv1.Chain {
	return DescribeAccount(id, state.Describe(), stateHash)
}

// DescribeAccount is DescribeState for the fields that all protocol versions have.
func DescribeAccount(id protocol.ChainID, state engine.AccountState, stateHash protocol.Hash) *cairnv1.Chain {
	describeID := func(id *protocol.ChainID) uint64 { return uint64(*id) }
	return &cairnv1.Chain{
		Id:          uint64(id),
		Kind:        chainKinds[state.Kind],
		Owner:       state.Owner.String(),
		Balance:     uint64(state.Balance),
		StateHash:   stateHash.String(),
		Subscribers: describeAll(state.Subscribers, describeID),

		Quota:               describeQuota(state.Quota.FillDefaults()),
		SubscriptionPolicy:  subscriptionPolicies[state.SubscriptionPolicy],
		ApprovedSubscribers: describeAll(state.ApprovedSubscribers, describeID),
	}
}

// FillBalance sets the fields of balance that follow its Error, for a read at header.
func FillBalance(balance *cairnv1.Balance, header *protocol.Header, head *engine.AccountHead) {
	if header.HasVersion(protocol.Version4) {
		balance.Status = chainStatuses[head.State.Status]
	}
	balance.Balance, balance.Held = uint64(head.State.Balance), uint64(head.State.Held)
	balance.Height, balance.BatchHeight = uint64(head.Height), uint64(head.BatchHeight)
}

// ExtractBalance returns the fields of described that a Balance has.
func ExtractBalance(described *cairnv1.Chain) *cairnv1.Balance {
	return &cairnv1.Balance{
		Chain: described.GetId(), Balance: described.GetBalance(), Height: described.GetHeight(), BatchHeight: described.GetBatchHeight(),
		Held: described.GetHeld(), Status: described.GetStatus(),
	}
}

// DescribeBatch converts batch to its API form.
func DescribeBatch(batch *protocol.CertifiedBatch) *cairnv1.Batch {
	header := &batch.Certificate.Header
	described := &cairnv1.Batch{
		Partition:    uint32(header.Partition),
		Height:       uint64(header.Height),
		Epoch:        uint64(header.Epoch),
		TimestampMs:  int64(header.Timestamp),
		Hash:         header.ComputeHash().String(),
		ParentHash:   header.Parent.String(),
		Signers:      describeAll(batch.Certificate.Votes, func(vote *protocol.Vote) uint32 { return uint32(vote.Member) }),
		IncomingAcks: describeAll(batch.Body.IncomingAcks, describeAck),
		EmittedAcks:  describeAll(batch.Body.EmittedAcks, describeAck),
	}
	for index, hash := range batch.Summary.BlockHashes {
		described.Blocks = append(described.Blocks, DescribeBlock(batch.Body.GetBlock(index), hash))
	}
	return described
}

// DescribeBlock converts block, whose hash is given, to its API form.
func DescribeBlock(block *protocol.Block, hash protocol.Hash) *cairnv1.Block {
	described := &cairnv1.Block{
		Chain:               uint64(block.Chain),
		Height:              uint64(block.Height),
		Hash:                hash.String(),
		PreviousHash:        block.Previous.String(),
		PreviousBatchHeight: uint64(block.PreviousBatch),
		Consumed:            describeAll(block.Consumed, describeMessage),
		Operations:          describeAll(block.Operations, describeExecuted),
		Outgoing:            describeAll(block.Outgoing, describeMessage),
		StateHash:           block.StateHash.String(),
	}
	if block.Original != nil {
		described.PreviousHash = hex.EncodeToString(block.Previous[:v4.ParentPrefixBytes])
	}
	if checkpoint := block.Checkpoint; checkpoint != nil {
		described.Checkpoint = &cairnv1.Checkpoint{UnfinishedMessages: checkpoint.Unfinished.Count, SnapshotBytes: checkpoint.SnapshotBytes}
	}
	return described
}

func describeExecuted(executed *protocol.ExecutedOperation) *cairnv1.ExecutedOperation {
	described := &cairnv1.ExecutedOperation{Operation: DescribeOperation(&executed.Operation), DeclineReason: FormatDeclineReason(executed.Result)}
	if effects := executed.Effects; effects != nil {
		described.Payout, described.FirstId = DescribeLegs(effects.Payout), FormatOptionalID(effects.FirstID)
		described.RecoveryTimeMs = int64(effects.RecoveryTime)
	}
	return described
}

// DescribeOutboxEntry converts entry to its API form.
func DescribeOutboxEntry(entry *protocol.OutboxEntry) *cairnv1.OutboxEntry {
	return &cairnv1.OutboxEntry{
		Message:     describeMessage(&entry.Message),
		BlockHeight: uint64(entry.BlockHeight),
		BatchHeight: uint64(entry.BatchHeight),
		TimestampMs: int64(entry.Timestamp),
	}
}

func describeMessage(message *protocol.Message) *cairnv1.Message {
	return &cairnv1.Message{
		Sender:         uint64(message.Sender),
		Recipient:      uint64(message.Recipient),
		Sequence:       uint64(message.Sequence),
		Kind:           messageKinds[message.Kind],
		OperationId:    message.OperationID.String(),
		Payer:          uint64(message.Payer),
		Leg:            uint32(message.Leg),
		Amount:         uint64(message.Amount),
		FinalRecipient: describeOptionalChain(message.HasFinalRecipient, message.FinalRecipient),
		Data:           message.Data,
	}
}

func describeAck(ack *protocol.Ack) *cairnv1.Ack {
	return &cairnv1.Ack{Sender: uint64(ack.Sender), Recipient: uint64(ack.Recipient), Sequence: uint64(ack.Sequence)}
}

func describeOptionalChain(present bool, id protocol.ChainID) *uint64 {
	if !present {
		return nil
	}
	return new(uint64(id))
}

func describeAll[From, To any](values []From, describe func(*From) To) []To {
	described := make([]To, len(values))
	for index := range values {
		described[index] = describe(&values[index])
	}
	return described
}
