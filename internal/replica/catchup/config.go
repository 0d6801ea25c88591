package catchup

import (
	"math/rand/v2"
	"time"

	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Config connects a Fetcher and a Server to their partition.
type Config struct {
	Partition protocol.PartitionID
	Archive   bool
	Verifier  *protocol.Verifier
	Log       *storage.Log
	// ReadBatches is Log.ReadBatches that, on an archive, also reads the history store.
	ReadBatches func(height protocol.BatchHeight, maxCount, maxBytes int) ([]storage.LoggedBatch, error)
	Flow        *peer.FlowController
	Rand        *rand.Rand
	// MinTimeout is the shortest wait for a peer, and MaxBytes the size of a response from a near one.
	MinTimeout time.Duration
	MaxBytes   int

	ListPeers func() []protocol.PublicKey
	// IsRestoreQueued reports a restore that has yet to search. It may make the missing batch unnecessary.
	IsRestoreQueued func() bool
	// IsBatchQueued reports whether the batch at a height waits to be written to Log.
	IsBatchQueued func(protocol.BatchHeight) bool
	// Offload runs work outside the loop, and then done on it.
	Offload func(work, done func())
	// Send sends the payload of a response. That of a Response starts with ResponseKind.
	Send         func(to protocol.PublicKey, payload []byte)
	ResponseKind byte
}
