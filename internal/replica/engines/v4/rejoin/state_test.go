package rejoin

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/replica/engines/v4/durable"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/savepoint"
)

var (
	memberSigner = protocol.NewSigner([32]byte{1})
	ownerKey     = protocol.NewSigner([32]byte{2}).PublicKey()
	startTime    = time.UnixMilli(1_800_000_000_000)
)

// disk is a data directory in memory, or on the real file system if engine is nil.
type disk struct {
	files  vfs.FS
	path   string
	engine *storage.MemoryEngine
}

func newMemoryDisk() *disk { return &disk{vfs.NewCrashableMem(), "/", storage.NewMemoryEngine(nil)} }

// cloneAfterCrash keeps keptFraction of the unsynced writes.
func (d *disk) cloneAfterCrash(keptFraction float64) *disk {
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: int(100 * keptFraction), RNG: rand.New(rand.NewPCG(1, 0))}
	return &disk{d.files.(*vfs.MemFS).CrashClone(crash), d.path, d.engine.CloneAfterCrash(keptFraction)}
}

func (d *disk) openStores(t testing.TB, partitionCount int, faults *fault.Injector) (stores []*durable.Store) {
	options := storage.DefaultOptions()
	if d.engine != nil {
		options.StoreEngine, options.WriteBufferBytes = d.engine, 0
	}
	directory, err := storage.OpenDirectory(d.files, d.path, storage.Identity{}, options, faults, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { _ = directory.Close() })
	for id := range protocol.PartitionID(partitionCount) {
		pages, err := directory.Store.OpenPartition(id)
		require.NoError(t, err)
		store, err := durable.Open(pages)
		require.NoError(t, err)
		stores = append(stores, store)
	}
	return stores
}

func runSequentially(count int, work func(int)) {
	for index := range count {
		work(index)
	}
}

// testState is a certified state that a test can advance and copy to nodes. Only partition 0 has batches.
type testState struct {
	t        testing.TB
	document *protocol.Genesis
	verifier *protocol.Verifier
	disk     *disk
	stores   []*durable.Store

	executor *partition.Partition
	// bodies and certificates are indexed by height.
	bodies       [][]byte
	certificates []*protocol.Certificate
	idCount      uint64
	// The fields below make testState a partition.Saver.
	changes    *savepoint.Changes
	mapChanges []durable.MapChange
	savedRoots map[durable.MapID]merkle.Ref
}

type stateOptions struct {
	partitionCount, chainCount int
	recordBytes                uint64
	// pastPayments is the number of outcomes of each chain at genesis.
	pastPayments uint64
}

func newTestState(t testing.TB, stateDisk *disk, options stateOptions) *testState {
	timestamp := protocol.Timestamp(startTime.UnixMilli())
	accounts := make([]genesis.Account, options.chainCount)
	for index := range accounts {
		accounts[index] = genesis.Account{ID: protocol.ChainID(index), Owner: ownerKey, Kind: protocol.ChainAccount, Balance: 1 << 30}
		if options.pastPayments > 0 {
			accounts[index].Past = genesis.Traffic{SentCount: options.pastPayments, Start: timestamp - 280_000, End: timestamp}
		}
	}
	genesis.DistributeRecordBytes(accounts, options.recordBytes, 1)
	s := &testState{t: t, disk: stateDisk, document: &protocol.Genesis{
		Name: "test", Currency: "USD", Parameters: protocol.DefaultParameters(), Timestamp: timestamp, LaunchDeadline: timestamp + 1,
		Committee: protocol.EpochRecord{
			Members: []protocol.Member{{Name: "member", Key: memberSigner.PublicKey()}}, RegistrarKey: ownerKey,
			GovernanceKeys: []protocol.PublicKey{ownerKey}, GovernanceThreshold: 1, ProtocolVersion: protocol.Version4,
		},
	}}
	s.document.PartitionCount = options.partitionCount
	require.NoError(t, genesis.CommitRows(s.document, genesis.IterateSlice(accounts)))
	var err error
	s.verifier, err = protocol.NewVerifier(s.document, protocol.Ed25519, nil)
	require.NoError(t, err)
	s.stores = stateDisk.openStores(t, options.partitionCount, nil)
	for id, store := range s.stores {
		require.NoError(t, durable.ImportGenesis(s.document, protocol.PartitionID(id), genesis.IterateSlice(accounts), store.Pages))
		s.stores[id], err = durable.Open(store.Pages)
		require.NoError(t, err)
	}
	s.bodies, s.certificates = [][]byte{nil}, []*protocol.Certificate{s.document.Certificate(0)}
	state := s.loadState(0, s.stores[0])
	s.changes, s.savedRoots = new(savepoint.Changes), map[durable.MapID]merkle.Ref{}
	for chain, root := range state.RecordRoots {
		s.savedRoots[durable.RecordsOf(chain)] = root
	}
	s.executor = s.replayTail(state)
	return s
}

func (s *testState) loadState(id protocol.PartitionID, store *durable.Store) *durable.State {
	state, err := store.LoadLatest(partition.Config{Network: s.verifier.Network(), Partition: id, Pages: store}, runSequentially)
	require.NoError(s.t, err)
	return state
}

func (s *testState) replayTail(state *durable.State) *partition.Partition {
	for height := state.Restorer.NextHeight(); height <= state.Certificate.Header.Height; height++ {
		var batch v4.Batch
		require.NoError(s.t, batch.Decode(&s.document.Parameters, 0, s.bodies[height]))
		proposal := partition.Proposal{Header: &s.certificates[height].Header, Batch: &batch, Epoch: &s.document.Committee}
		require.NoError(s.t, state.Restorer.ReplayBatch(proposal))
	}
	restored, err := state.Restorer.Finish()
	require.NoError(s.t, err)
	return restored
}

func (s *testState) SaveChain(snapshot *v4.Snapshot, leaf v4.Hash, records merkle.Map) {
	s.changes.AddSnapshot(snapshot, leaf)
	s.addMapChange(durable.RecordsOf(snapshot.Chain), records)
}

func (s *testState) OmitChain(leaf manifest.Leaf, _ protocol.BatchHeight) {
	require.Failf(s.t, "omitted checkpoint", "chain %d", leaf.Chain)
}

func (s *testState) SaveSegment(index uint64, segment []byte) { s.changes.AddSegment(index, segment) }

func (s *testState) addMapChange(id durable.MapID, current merkle.Map) {
	s.mapChanges = append(s.mapChanges, durable.MapChange{ID: id, Previous: s.savedRoots[id], Current: current})
	s.savedRoots[id] = current.Root()
}

// addBatch certifies a batch of partition 0 with operations, and checkpoints their chains, except busyChain. No message is ever acknowledged.
// With parksMessages, the partition's messages to itself arrive: those to open chains are parked, and the others refunded.
func (s *testState) addBatch(parksMessages bool, operations ...protocol.Operation) {
	parent := s.executor.Header()
	header := protocol.Header{Network: s.verifier.Network().ID, Height: parent.Height + 1, Parent: parent.ComputeHash(), Timestamp: parent.Timestamp + 50}
	input := &partition.Input{Epoch: &s.document.Committee, Limits: partition.Limits{InboxMessages: -1}}
	for index := range operations {
		var entropy [16]byte
		s.idCount++
		binary.BigEndian.PutUint64(entropy[8:], s.idCount)
		operation := &operations[index]
		operation.ID = protocol.ComposeOperationID(header.Timestamp, entropy)
		input.Operations = append(input.Operations, partition.Request{Operation: operation, Digest: operation.ComputeDigest(header.Network), Key: ownerKey})
		if operation.Chain != busyChain {
			input.Checkpoints = append(input.Checkpoints, operation.Chain)
		}
	}
	if parksMessages {
		input.Skip = func(chain protocol.ChainID) bool { return chain < unopenedChain }
		input.Arrivals = make([][]v4.Message, s.document.PartitionCount)
		streams := s.executor.Streams()
		for sequence := streams.States()[0].Consumed.Length + 1; sequence <= streams.States()[0].Sent.Length; sequence++ {
			message, _ := streams.GetMessage(0, protocol.Sequence(sequence))
			input.Arrivals[0] = append(input.Arrivals[0], message)
		}
	}
	var execution partition.Execution
	require.NoError(s.t, s.executor.Build(&execution, &header, input))
	require.NoError(s.t, s.executor.Commit(&execution, &header, s))
	digest := protocol.ComputeVoteDigest(header.Network, 0, 0, header.Height, 0, protocol.PhaseCommit, header.ComputeHash(), nil)
	s.bodies = append(s.bodies, slices.Clone(execution.Batch.Encoded))
	s.certificates = append(s.certificates, &protocol.Certificate{
		Header: header, Phase: protocol.PhaseCommit, Votes: []protocol.Vote{{Signature: memberSigner.Sign(digest)}},
	})
}

// addSavepoint saves the latest batch, and collects all earlier savepoints.
func (s *testState) addSavepoint() {
	store, height := s.stores[0], s.executor.Header().Height
	s.addMapChange(durable.Inbox, s.executor.Inbox().Map())
	s.addMapChange(durable.Refunds, s.executor.Streams().Refunds())
	var obsolete []storage.Key
	for _, change := range s.mapChanges {
		replaced, err := store.SaveMap(height, change)
		require.NoError(s.t, err)
		obsolete = append(obsolete, replaced...)
	}
	require.NoError(s.t, store.SaveSavepoint(s.certificates[height], durable.Describe(s.executor), s.changes, obsolete))
	require.NoError(s.t, store.CollectGarbage(height))
	require.NoError(s.t, store.Pages.Sync())
	s.changes, s.mapChanges = new(savepoint.Changes), nil
}

const (
	// payrollChain has an unfinished record in several parts after addTraffic.
	payrollChain  protocol.ChainID = 7
	busyChain     protocol.ChainID = 199
	unopenedChain protocol.ChainID = 1 << 40
)

func newTransfer(payer, firstRecipient protocol.ChainID, legCount int) protocol.Operation {
	operation := protocol.Operation{Chain: payer, Kind: protocol.OperationTransfer}
	for leg := range protocol.ChainID(legCount) {
		operation.Legs = append(operation.Legs, protocol.Leg{Recipient: firstRecipient + leg%50, Amount: 1})
	}
	return operation
}

func (s *testState) newRecordUpdate(chain protocol.ChainID) protocol.Operation {
	return protocol.Operation{Chain: chain, Kind: protocol.OperationSetRecord, Key: []byte("key"), Value: []byte{byte(len(s.bodies))}}
}

// addTraffic gives a network of one partition a savepoint with every kind of item.
func (s *testState) addTraffic() {
	s.addBatch(false, newTransfer(payrollChain, 20, 1500), newTransfer(8, unopenedChain, 200), s.newRecordUpdate(9))
	s.addBatch(true)
	for chain := range protocol.ChainID(80) {
		s.addBatch(false, newTransfer(100+chain, 1, 1))
	}
	s.addSavepoint()
	require.NotZero(s.t, s.executor.State().Inbox.Count)
	require.NotZero(s.t, s.executor.State().Refunds.Count)
}

func (s *testState) findLeaf(chain protocol.ChainID) manifest.Leaf {
	hash, found := s.executor.Manifest().Get(chain)
	require.True(s.t, found)
	return manifest.Leaf{Chain: chain, Hash: hash}
}

// hashPages returns the hash of every page in store.
func (s *testState) hashPages(store *durable.Store) map[storage.Key]merkle.Hash {
	keys, err := store.Pages.ListKeys()
	require.NoError(s.t, err)
	hashes := map[storage.Key]merkle.Hash{}
	for _, key := range keys {
		data, err := store.Pages.Read(key)
		require.NoError(s.t, err)
		hashes[key] = merkle.ComputeHash(data)
	}
	return hashes
}
