// Package versions selects the implementation of package engine for a protocol version. It is the
// only package that imports the implementations, and a new one needs a row in its table.
package versions

import (
	"log/slog"
	"math/rand/v2"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/eventloop"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/peer"
	"github.com/corvane-pay/cairn/internal/protocol"
	v3 "github.com/corvane-pay/cairn/internal/replica/engines/v3"
	v4 "github.com/corvane-pay/cairn/internal/replica/engines/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/replica/statesync"
	"github.com/corvane-pay/cairn/internal/storage"
)

// Options holds the limits of every implementation.
type Options struct {
	v3.Options `mapstructure:",squash"`
}

// DefaultOptions returns the production settings.
func DefaultOptions() Options { return Options{v3.DefaultOptions()} }

// Budget bounds the snapshot transfers of all partitions of a node.
type Budget = statesync.Budget

// Config connects an engine to its partition.
type Config struct {
	Partition protocol.PartitionID
	Self      protocol.PublicKey
	Archive   bool
	Verifier  *protocol.Verifier
	// Loop and StoreLoop run the same tasks. All work that writes to Store must be offloaded through
	// StoreLoop, so that a restore can wait for the writes of the executor that it replaces.
	Loop, StoreLoop eventloop.Loop
	Store           *storage.PartitionStore
	// ReadBatch reads a committed batch from the log. It may block, and is safe for concurrent use.
	ReadBatch func(protocol.BatchHeight) (*engine.Batch, error)
	// IsCoreContended, which may be nil, is that of replica.Config.
	IsCoreContended func() bool
	// Sender, Budget and Rand are nil for an engine that only executes. It then repairs no chain from peers.
	Sender  peer.Sender
	Budget  *Budget
	Rand    *rand.Rand
	Logger  *slog.Logger
	Options *Options
}

// implementation has the formats of the protocol versions from firstVersion up to that of the next one.
type implementation struct {
	firstVersion uint32
	decodeBatch  func(*protocol.Network, protocol.PartitionID, *protocol.Certificate, []byte) (*engine.Batch, error)

	commitAccounts func(*protocol.Genesis, genesis.Accounts) error
	importGenesis  func(*protocol.Genesis, protocol.PartitionID, genesis.Accounts, *storage.PartitionStore) error

	exportState func(*protocol.Network, *storage.PartitionStore, *protocol.Header, engine.FrameTaskRunner) (uint64, error)
	importState func(*protocol.Network, *storage.PartitionStore, *protocol.Certificate, func() ([]byte, error)) (engine.ImportedState, error)
}

// implementations is in ascending order. A replica stops before an epoch above protocol.Version.
var implementations = []implementation{
	{
		firstVersion: protocol.Version1, decodeBatch: v3.DecodeBatch,
		commitAccounts: genesis.CommitAccounts, importGenesis: genesis.ImportPartition,
		exportState: func(_ *protocol.Network, store *storage.PartitionStore, pivot *protocol.Header, runTasks engine.FrameTaskRunner) (uint64, error) {
			return v3.ExportState(store, pivot, runTasks)
		},
		importState: func(
			_ *protocol.Network, store *storage.PartitionStore, pivot *protocol.Certificate, readFrame func() ([]byte, error),
		) (engine.ImportedState, error) {
			return v3.ImportState(store, pivot, readFrame)
		},
	},
	{
		firstVersion: protocol.Version4, decodeBatch: v4.DecodeBatch,
		commitAccounts: genesis.CommitRows, importGenesis: durable.ImportGenesis,
		exportState: durable.ExportState, importState: durable.ImportState,
	},
}

func selectImplementation(version uint32) *implementation {
	index := len(implementations) - 1
	for index > 0 && implementations[index].firstVersion > version {
		index--
	}
	return &implementations[index]
}

// findHeaderVersion also serves genesis, whose header names no version, and a batch before the trust root, which has no record.
func findHeaderVersion(verifier *protocol.Verifier, header *protocol.Header) uint32 {
	if record, isKnown := verifier.FindEpoch(header.Epoch); isKnown {
		return record.ProtocolVersion
	}
	return header.GetVersion()
}

// ListSavepoints returns the durable savepoints, in ascending order. Every version commits a savepoint with the same record.
// It does not block, and is safe for concurrent use.
func ListSavepoints(store *storage.PartitionStore) []engine.Savepoint {
	return v3.ListSavepoints(store)
}

// RemoveSavepointsFrom durably removes the savepoints at and above height. No engine may use store meanwhile.
func RemoveSavepointsFrom(store *storage.PartitionStore, height protocol.BatchHeight) error {
	return v3.RemoveSavepointsFrom(store, height)
}

// ExportState verifies the savepoint of store at pivot, and writes it as frames. It blocks.
func ExportState(
	verifier *protocol.Verifier, store *storage.PartitionStore, pivot *protocol.Header, runTasks engine.FrameTaskRunner,
) (unfinishedMessages uint64, err error) {
	return selectImplementation(findHeaderVersion(verifier, pivot)).exportState(verifier.Network(), store, pivot, runTasks)
}

// ImportState reads exactly the frames that ExportState has written for pivot, and verifies them against it.
// store, if not nil, receives the data and must have no savepoint. It blocks.
func ImportState(
	verifier *protocol.Verifier, store *storage.PartitionStore, pivot *protocol.Certificate, readFrame func() ([]byte, error),
) (engine.ImportedState, error) {
	return selectImplementation(findHeaderVersion(verifier, &pivot.Header)).importState(verifier.Network(), store, pivot, readFrame)
}

// CommitAccounts sets the fields of document that follow from accounts, by the rules of its protocol version.
func CommitAccounts(document *protocol.Genesis, accounts genesis.Accounts) error {
	return selectImplementation(document.Committee.ProtocolVersion).commitAccounts(document, accounts)
}

// ImportGenesis durably stores the state of partition at height 0 as the only savepoint of store.
// It commits nothing unless accounts match document.
func ImportGenesis(document *protocol.Genesis, partition protocol.PartitionID, accounts genesis.Accounts, store *storage.PartitionStore) error {
	return selectImplementation(document.Committee.ProtocolVersion).importGenesis(document, partition, accounts, store)
}

// DecodeBatch decodes a body of partition, in the format of the version that the header of certificate
// names, and checks it against that header. It does not verify the votes. The result aliases encodedBody.
func DecodeBatch(network *protocol.Network, partition protocol.PartitionID, certificate *protocol.Certificate, encodedBody []byte) (*engine.Batch, error) {
	return selectImplementation(certificate.Header.GetVersion()).decodeBatch(network, partition, certificate, encodedBody)
}
