package engine

import "github.com/corvane-pay/cairn/internal/protocol"

// StreamReader is a ChainReader from protocol version 4 on, whose messages are in the streams and the inbox of the
// partition. It replaces ChannelView. Its methods fail like ReadChain, except that an unknown chain is one that is not open.
type StreamReader interface {
	// ReadMessageState takes constant time. Any goroutine may call the result, which may read the store.
	ReadMessageState(query MessageQuery) (load func() (MessageState, error), err error)
	// ListOutbox returns at most limit unacknowledged messages of chain, in order of recipient and sequence from the
	// given ones. An entry has no BlockHash. Once the outcome log lacks its batch, BatchHeight is 0 and Timestamp an upper bound.
	ListOutbox(chain, recipient protocol.ChainID, sequence protocol.Sequence, limit int) ([]protocol.OutboxEntry, error)
	// CheckCongestion returns an error that wraps ErrBackpressure if the next batch must not have a transfer of payer with leg.
	CheckCongestion(payer protocol.ChainID, leg protocol.Leg) error
	// IsKeyInUse is that of the KeyedSender of the operation's chain.
	IsKeyInUse(operation *protocol.Operation) bool
	// DescribeInbox reads no page. It cannot fail, and includes the chains that are not running.
	DescribeInbox() InboxStatus
}

const (
	// MaxOverdueChains bounds InboxStatus.Overdue.
	MaxOverdueChains = 100
	// MaxCountedParked bounds MessageState.ParkedFromSender.
	MaxCountedParked = 100_000
)

// InboxStatus describes the messages that have arrived and that no block has consumed.
type InboxStatus struct {
	ParkedMessages uint64
	// Overdue lists, oldest first, chains with a message that has been parked for over a second. It is up to a second old.
	Overdue []ParkedChain
}

// ParkedChain is a recipient of parked messages.
type ParkedChain struct {
	Chain        protocol.ChainID
	MessageCount uint64
	// OldestSender has sent the oldest of them, which the batch at OldestTime has parked.
	OldestSender protocol.ChainID
	OldestTime   protocol.Timestamp
}

// MessageQuery asks about the messages from Sender to Chain, and from Chain to Recipient. Each pointer may be nil.
type MessageQuery struct {
	Chain             protocol.ChainID
	Sender, Recipient *protocol.ChainID
	// Leg selects a credit on those routes.
	Leg *protocol.LegID
	// CountsParked asks for MessageState.ParkedFromSender and OldestParked.
	CountsParked bool
}

// MessageState answers a MessageQuery from one batch. Each sequence is a position in the stream between two partitions.
type MessageState struct {
	// Kind is protocol.ChainPlaceholder for a chain that is not open.
	Kind     protocol.ChainKind
	IsClosed bool
	// ParkedCount is the number of messages in the inbox for Chain, from all senders.
	ParkedCount uint64
	// ParkedFromSender counts those of Sender. If there are any, OldestParked is the first, with the timestamp of the batch that has parked it.
	ParkedFromSender uint64
	OldestParked     *protocol.OutboxEntry
	// Chain has consumed every message of Sender up to Received, and has sent none to Recipient after Sent.
	Received, Sent protocol.Sequence
	// ConvertedAt is the timestamp of the partition's last batch of version 3, or 0. No sequence covers a message of that version.
	ConvertedAt protocol.Timestamp

	// CreditSequence is an upper bound on the sequence with which Chain has sent Leg to Recipient. It may be 0 if it has not.
	CreditSequence protocol.Sequence
	// SendTime is the timestamp of the batch that has sent it, or 0 if that is unknown.
	SendTime protocol.Timestamp
	// IsRefunded reports that Chain has refunded Leg. Otherwise, it has not done so after UnknownUntil.
	IsRefunded   bool
	UnknownUntil protocol.Timestamp
}
