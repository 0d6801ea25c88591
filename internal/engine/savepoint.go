package engine

import "github.com/corvane-pay/cairn/internal/protocol"

// Savepoint is a batch whose state is stored. With the log from its ReplayFrom, it is the durable state of a partition.
type Savepoint struct {
	*protocol.Certificate
	// Unsaved lists, in ascending order, the chains whose latest checkpoints the store lacks.
	Unsaved []UnsavedChain
}

// UnsavedChain is a chain that a start must recover.
type UnsavedChain struct {
	Chain protocol.ChainID
	// ReplayFrom is the first batch that the recovery needs, or 0 if only a peer can supply the chain.
	ReplayFrom protocol.BatchHeight
}

// A snapshot file holds the state of a savepoint as a sequence of frames, whose content depends on the protocol version.

// FrameTask produces consecutive frames. writeFrame retains its argument.
type FrameTask func(writeFrame func([]byte) error) error

// FrameTaskRunner runs tasks concurrently, writes their frames in the order of tasks, and returns the first error.
type FrameTaskRunner func(tasks []FrameTask) error

// ImportedState is the verified state of a snapshot file.
type ImportedState struct {
	// UnfinishedMessages counts the messages in the unfinished records.
	UnfinishedMessages uint64
	// Commit durably makes the state the only savepoint of the store that has received it. It is nil without a store.
	Commit func() error
}
