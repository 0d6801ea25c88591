package statesync

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	"github.com/corvane-pay/cairn/internal/storage"
)

var (
	memberSigner = protocol.NewSigner([32]byte{1})
	ownerKey     = protocol.NewSigner([32]byte{2}).PublicKey()
	startTime    = time.UnixMilli(1_800_000_000_000)
)

// testState is a certified state that a test can advance and copy to nodes.
type testState struct {
	t        require.TestingT
	document *protocol.Genesis
	verifier *protocol.Verifier
	engine   storage.Engine
	stores   []*storage.PartitionStore
	random   *rand.ChaCha8
	// extraBatches is the number of batches between two savepoints.
	extraBatches protocol.BatchHeight
}

func newTestState(t require.TestingT, engine storage.Engine, partitionCount, chainCount int, recordBytes uint64) *testState {
	accounts := make([]genesis.Account, chainCount)
	for index := range accounts {
		accounts[index] = genesis.Account{ID: protocol.ChainID(index), Owner: ownerKey, Kind: protocol.ChainAccount, Balance: 1 << 30}
	}
	genesis.DistributeRecordBytes(accounts, recordBytes, 1)
	timestamp := protocol.Timestamp(startTime.UnixMilli())
	s := &testState{t: t, engine: engine, random: rand.NewChaCha8([32]byte{}), document: &protocol.Genesis{
		Name: "test", Currency: "USD", Parameters: protocol.DefaultParameters(), Timestamp: timestamp, LaunchDeadline: timestamp + 1,
		Committee: protocol.EpochRecord{
			Members: []protocol.Member{{Name: "member", Key: memberSigner.PublicKey()}}, RegistrarKey: ownerKey,
			GovernanceKeys: []protocol.PublicKey{ownerKey}, GovernanceThreshold: 1, ProtocolVersion: protocol.Version3,
		},
	}}
	s.document.PartitionCount = partitionCount
	require.NoError(t, genesis.CommitAccounts(s.document, genesis.IterateSlice(accounts)))
	var err error
	s.verifier, err = protocol.NewVerifier(s.document, protocol.Ed25519, nil)
	require.NoError(t, err)
	s.stores = s.openStores(storage.NewStore(engine, nil))
	for partition, store := range s.stores {
		require.NoError(t, genesis.ImportPartition(s.document, protocol.PartitionID(partition), genesis.IterateSlice(accounts), store))
	}
	return s
}

func (s *testState) openStores(store *storage.Store) (stores []*storage.PartitionStore) {
	for partition := range protocol.PartitionID(s.document.PartitionCount) {
		opened, err := store.OpenPartition(partition)
		require.NoError(s.t, err)
		stores = append(stores, opened)
	}
	return stores
}

func getLatestSavepoint(store *storage.PartitionStore) *storage.Savepoint {
	savepoints := store.ListSavepoints()
	return savepoints[len(savepoints)-1]
}

func openManifest(store *storage.PartitionStore) merkle.Map {
	return merkle.OpenMap(protocol.ManifestLayout, getLatestSavepoint(store).Certificate.Header.ManifestRoot, store.ManifestPages())
}

func (s *testState) readEntry(id protocol.ChainID) protocol.ManifestEntry {
	encoded, _, err := openManifest(s.stores[0]).Get(protocol.EncodeManifestKey(id))
	require.NoError(s.t, err)
	entry, err := codec.Decode[protocol.ManifestEntry](encoded)
	require.NoError(s.t, err)
	return *entry
}

// loadChain returns the latest checkpoint of chain id as store holds it.
func (s *testState) loadChain(store *storage.PartitionStore, id protocol.ChainID) (*chain.Chain, *chain.Head) {
	entry := s.readEntry(id)
	data, err := store.Read(store.LocateHead(id, entry.BatchHeight))
	require.NoError(s.t, err)
	head, err := chain.DecodeHead(id, entry, data)
	require.NoError(s.t, err)
	version, err := head.Restore()
	require.NoError(s.t, err)
	return version.Unpack(store), &head
}

// addSavepoint certifies a batch of partition 0, a minute after the previous
// one, in which each chain in ids sets a record, pays legCount recipients and checkpoints.
func (s *testState) addSavepoint(legCount int, ids ...protocol.ChainID) {
	store := s.stores[0]
	header := getLatestSavepoint(store).Certificate.Header
	header.Height, header.Timestamp = header.Height+1+s.extraBatches, header.Timestamp+60_000
	context := &chain.Context{Network: s.verifier.Network(), Epoch: &s.document.Committee, BatchHeight: header.Height, Timestamp: header.Timestamp}
	var entries merkle.Batch
	for _, id := range ids {
		previous, _ := s.loadChain(store, id)
		draft := chain.NewDraft(previous)
		_, err := draft.BuildBlock(context, nil, s.buildRequests(id, legCount, header.Timestamp))
		require.NoError(s.t, err)
		block, err := draft.BuildCheckpoint(context)
		require.NoError(s.t, err)
		next := draft.Chain()
		require.Equal(s.t, previous.OutboxCount()+uint64(legCount), next.OutboxCount())
		snapshot, err := next.Export(block, previous)
		require.NoError(s.t, err)
		_, err = store.SaveChains([]storage.ChainSave{{Chain: id, BatchHeight: header.Height, Snapshot: snapshot, Previous: new(s.readEntry(id))}})
		require.NoError(s.t, err)
		entries.Set(protocol.EncodeManifestKey(id), codec.Encode(new(protocol.NewManifestEntry(block, next.BlockHash(), header.Height))))
	}
	previous := openManifest(store)
	manifest, err := previous.Apply(&entries)
	require.NoError(s.t, err)
	added, removed, err := merkle.Diff(previous, manifest)
	require.NoError(s.t, err)
	header.ManifestRoot = manifest.Root()
	require.NoError(s.t, store.SaveSavepoint(&storage.Savepoint{Certificate: signHeader(header, memberSigner)}, added, removed))
}

func (s *testState) buildRequests(id protocol.ChainID, legCount int, timestamp protocol.Timestamp) (requests []chain.Request) {
	transfer := &protocol.Operation{Chain: id, Kind: protocol.OperationTransfer}
	for index := range legCount {
		transfer.Legs = append(transfer.Legs, protocol.Leg{Recipient: protocol.ChainID(1_000_000 + index%900), Amount: 1})
	}
	record := &protocol.Operation{Chain: id, Kind: protocol.OperationSetRecord, Key: fmt.Append(nil, s.random.Uint64()), Value: []byte("value")}
	for _, operation := range []*protocol.Operation{transfer, record} {
		binary.BigEndian.PutUint64(operation.ID[:], uint64(timestamp)<<16|0x7000)
		binary.BigEndian.PutUint64(operation.ID[8:], s.random.Uint64()>>2|1<<63)
		requests = append(requests, chain.Request{Operation: operation, Key: ownerKey})
	}
	return requests
}

// dropOldSavepoints leaves only the latest savepoint of partition 0.
func (s *testState) dropOldSavepoints() {
	require.NoError(s.t, s.stores[0].CollectGarbage(getLatestSavepoint(s.stores[0]).Height()))
}

func signHeader(header protocol.Header, signer protocol.Signer) *protocol.Certificate {
	digest := protocol.ComputeVoteDigest(header.Network, header.Epoch, header.Partition, header.Height, 0, protocol.PhaseCommit, header.ComputeHash(), nil)
	return &protocol.Certificate{Header: header, Phase: protocol.PhaseCommit, Votes: []protocol.Vote{{Signature: signer.Sign(digest)}}}
}

// hashContents returns the hash of every head and page in store, and their total size.
func (s *testState) hashContents(store *storage.PartitionStore) (hashes map[storage.Key]merkle.Hash, totalBytes int) {
	keys, err := store.ListKeys()
	require.NoError(s.t, err)
	hashes = map[storage.Key]merkle.Hash{}
	for _, key := range keys {
		data, err := store.Read(key)
		require.NoError(s.t, err)
		hashes[key], totalBytes = merkle.ComputeHash(data), totalBytes+len(data)
	}
	return hashes, totalBytes
}

// countDifferences counts the heads and pages that stores lack, alter or hold in excess.
func (s *testState) countDifferences(stores []*storage.PartitionStore) (count int) {
	for partition, store := range stores {
		expected, _ := s.hashContents(s.stores[partition])
		actual, _ := s.hashContents(store)
		for key, hash := range expected {
			if actual[key] != hash {
				count++
			}
			delete(actual, key)
		}
		count += len(actual)
	}
	return count
}

func listChainIDs(count int) (ids []protocol.ChainID) {
	for id := range protocol.ChainID(count) {
		ids = append(ids, id)
	}
	return ids
}
