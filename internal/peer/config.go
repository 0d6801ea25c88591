package peer

import (
	"log/slog"
	"time"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// MaxMessageBytes bounds a payload.
const MaxMessageBytes = 32 << 20

const (
	maxHelloBytes   = 4 << 10
	maxAddressBytes = 300
	// maxPresentedChangeBytes bounds a committee change from an unknown key.
	maxPresentedChangeBytes = 128 << 10
	// maxUnbudgetedBytes is the largest payload that needs no part of a receiveBudget.
	maxUnbudgetedBytes = 16 << 10
	// maxAddressHints bounds the nodes in one answer to an address request.
	maxAddressHints = 1 << 14
	// maxPendingHandshakes bounds the inbound connections that are not yet authenticated.
	maxPendingHandshakes = 2048
	// maxConnectionsPerPartition, times the partition count, bounds the connections of one key.
	maxConnectionsPerPartition = 16
	maxPendingControlFrames    = 8
	// frameOverheadBytes is what a queued message counts for beside its payload.
	frameOverheadBytes = 64
	// writeBatchBytes is how much a writer sends before it looks at the lanes again.
	writeBatchBytes = 256 << 10
	tlsRecordBytes  = 16 << 10
	// maxDirectBytes is the largest payload that SendDirectly writes itself.
	maxDirectBytes = 4 << 10

	minRedialDelay      = 5 * time.Millisecond
	failureLogInterval  = 30 * time.Second
	maintenanceInterval = 500 * time.Millisecond
	// refusalRetention is how long Status reports a refused peer after its last attempt.
	refusalRetention = 10 * time.Second
	// probeTimeout is how long a process has to answer a ping before another with its key replaces it.
	probeTimeout = 2 * time.Second
	// payloadStallTimeout closes a connection that stays silent within a frame.
	payloadStallTimeout = 5 * time.Second
	// addressRefreshInterval is the period of address requests while a known address fails.
	addressRefreshInterval = 2 * time.Second
)

// Options holds the tunable limits of a Transport.
type Options struct {
	// QueueBytes bounds the messages that wait in one lane to one node.
	QueueBytes int
	// DialTimeout bounds a TCP connection attempt, and HandshakeTimeout what follows it.
	DialTimeout      time.Duration
	HandshakeTimeout time.Duration
	MaxRedialDelay   time.Duration
	// AckTimeout closes a connection whose data stays unacknowledged, so that
	// recovery from a network cut does not wait for TCP's retransmission backoff.
	AckTimeout time.Duration
	// IdleTimeout closes unused connections, except those that carry votes and
	// those between the nodes of one validator.
	IdleTimeout time.Duration
	// WarmUpBytes is the window that a new connection to a distant voter opens, by
	// sending twice as much padding. 0 disables that.
	WarmUpBytes int
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options {
	return Options{
		QueueBytes:       32 << 20,
		DialTimeout:      time.Second,
		HandshakeTimeout: 10 * time.Second,
		MaxRedialDelay:   250 * time.Millisecond,
		AckTimeout:       4 * time.Second,
		IdleTimeout:      time.Minute,
		WarmUpBytes:      512 << 10,
	}
}

// Node is one process of a validator or an archive.
type Node struct {
	Info
	// Partitions lists the hosted partitions in ascending order.
	Partitions []protocol.PartitionID
	// Address is host:port, or empty if it is unknown.
	Address string
}

// Config connects a Transport to its node.
type Config struct {
	// PrivateKey is the node's Ed25519 seed.
	PrivateKey [32]byte
	// Partitions and Address describe this node to its peers, as in Node.
	Partitions []protocol.PartitionID
	Address    string
	// Verifier supplies the network, and the members that may connect although
	// SetNodes does not list them.
	Verifier *protocol.Verifier
	// GetStartClock, if set, is ahead of Now while the node runs behind the clock with which it has started.
	GetStartClock func() time.Time
	// IsClockAgreed, if set, reports whether a quorum of members has agreed with Now.
	IsClockAgreed func() bool
	// Now is the clock that the node reports to its peers.
	Now      func() time.Time
	Receiver Receiver
	Faults   *fault.Injector
	Logger   *slog.Logger
	Options  Options
}
