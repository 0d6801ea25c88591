package partition_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/outcomes"
	"github.com/corvane-pay/cairn/internal/ledger/v4/partition"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
)

var errInjected = errors.New("injected failure")

// memoryStore is a partition.Saver and partition.Pages that keeps each chain's latest saved checkpoint.
type memoryStore struct {
	snapshots map[protocol.ChainID][]byte
	omitted   map[protocol.ChainID]bool
	segments  map[uint64][]byte
	pages     map[merkle.Hash][]byte
	isBroken  bool
}

func newMemoryStore() *memoryStore {
	return &memoryStore{
		snapshots: map[protocol.ChainID][]byte{}, omitted: map[protocol.ChainID]bool{},
		segments: map[uint64][]byte{}, pages: map[merkle.Hash][]byte{},
	}
}

func (s *memoryStore) clone() *memoryStore {
	return &memoryStore{
		snapshots: maps.Clone(s.snapshots), omitted: maps.Clone(s.omitted), segments: maps.Clone(s.segments), pages: maps.Clone(s.pages),
	}
}

func (s *memoryStore) OpenRecordPages(protocol.ChainID) merkle.PageSource { return s }
func (s *memoryStore) OpenInboxPages() merkle.PageSource                  { return s }
func (s *memoryStore) OpenRefundPages() merkle.PageSource                 { return s }
func (s *memoryStore) OpenKeyPages() merkle.PageSource                    { return s }

func (s *memoryStore) ReadPage(ref merkle.Ref) ([]byte, error) {
	if page, found := s.pages[ref.Hash]; found && !s.isBroken {
		return page, nil
	}
	return nil, errInjected
}

func (s *memoryStore) savePages(saved merkle.Map) {
	added, _, err := merkle.Diff(merkle.Map{}, saved)
	if err != nil {
		panic(err)
	}
	for _, page := range added {
		s.pages[page.Ref.Hash] = page.Data
	}
}

func (s *memoryStore) SaveChain(snapshot *v4.Snapshot, leaf v4.Hash, records merkle.Map) {
	if computed := new(snapshot.ComputeCheckpoint()).ComputeLeaf(); computed != leaf {
		panic(fmt.Sprintf("snapshot of chain %d has leaf %s, expected %s", snapshot.Chain, computed, leaf))
	}
	s.snapshots[snapshot.Chain] = codec.Encode(snapshot)
	delete(s.omitted, snapshot.Chain)
	s.savePages(records)
}

func (s *memoryStore) OmitChain(leaf manifest.Leaf, _ protocol.BatchHeight) {
	s.omitted[leaf.Chain] = true
}
func (s *memoryStore) SaveSegment(index uint64, segment []byte) { s.segments[index] = segment }

func (s *memoryStore) readSnapshot(t require.TestingT, chain protocol.ChainID) *v4.Snapshot {
	if s.snapshots[chain] == nil {
		return &v4.Snapshot{Row: v4.Row{Chain: chain}}
	}
	snapshot, err := codec.Decode[v4.Snapshot](s.snapshots[chain])
	require.NoError(t, err)
	return snapshot
}

// replica is one node's copy of one partition.
type replica struct {
	*partition.Partition
	config    partition.Config
	store     *memoryStore
	execution partition.Execution
	batch     v4.Batch
}

// certifiedBatch is an element of a partition's log.
type certifiedBatch struct {
	header  protocol.Header
	encoded []byte
}

func (c *certifiedBatch) decodeProposal(t require.TestingT, n *testNetwork, batch *v4.Batch) partition.Proposal {
	require.NoError(t, batch.Decode(&n.network.Parameters, c.header.Partition, c.encoded))
	return partition.Proposal{Header: &c.header, Batch: batch, Epoch: n.epoch}
}

// decodeForReplay omits the keys and the recovery delay of the epoch, which a node may lack.
func (c *certifiedBatch) decodeForReplay(t require.TestingT, n *testNetwork, batch *v4.Batch) partition.Proposal {
	proposal := c.decodeProposal(t, n, batch)
	proposal.Epoch, proposal.IsCertified = &protocol.EpochRecord{Epoch: c.header.Epoch}, true
	return proposal
}

// restoreOptions are the faults of a restore.
type restoreOptions struct {
	refused []protocol.ChainID
	// alterSnapshot changes a snapshot after its verification, as a bug would.
	alterSnapshot func(*v4.Snapshot)
}

// restoreReplica opens the savepoint that store and record hold, and replays its tail from the network's log.
func (n *testNetwork) restoreReplica(pivot *protocol.Header, record []byte, store *memoryStore, options restoreOptions) *replica {
	r := &replica{store: store, config: partition.Config{Network: n.network, Partition: pivot.Partition, Pages: store}}
	restorer, err := partition.NewRestorer(r.config, pivot, record)
	require.NoError(n.t, err)

	var snapshots []v4.Snapshot
	for _, chain := range slices.Sorted(maps.Keys(store.snapshots)) {
		snapshots = append(snapshots, *store.readSnapshot(n.t, chain))
	}
	tree, table, err := partition.IndexSnapshots(snapshots)
	require.NoError(n.t, err)
	unavailable := map[protocol.ChainID]error{}
	for index := range snapshots {
		snapshot := &snapshots[index]
		if options.alterSnapshot != nil {
			options.alterSnapshot(snapshot)
		}
		slot, _ := table.Find(snapshot.Chain)
		if *table.GetRow(slot) = snapshot.Row; slices.Contains(options.refused, snapshot.Chain) {
			*table.GetRow(slot), unavailable[snapshot.Chain] = v4.Row{Chain: snapshot.Chain}, errInjected
			continue
		}
		restorer.AddSnapshot(snapshot)
	}
	for index, piece := range outcomes.ListPieces(new(restorer.State().Outcomes)) {
		var segments [][]byte
		for segment := piece.Start; segment < piece.End; segment++ {
			segments = append(segments, store.segments[segment])
		}
		require.NoError(n.t, restorer.Outcomes().AddPiece(index, segments))
	}
	require.NoError(n.t, restorer.SetChains(tree, table, unavailable))
	for restorer.NextHeight() <= pivot.Height {
		require.NoError(n.t, restorer.ReplayBatch(n.logs[pivot.Partition][restorer.NextHeight()].decodeForReplay(n.t, n, &r.batch)))
	}
	r.Partition, err = restorer.Finish()
	require.NoError(n.t, err)
	return r
}

// copyReplica restores a new replica from a savepoint of source, which must have saved every checkpoint.
func (n *testNetwork) copyReplica(source *replica, options restoreOptions) *replica {
	require.Empty(n.t, source.store.omitted)
	source.store.savePages(source.Inbox().Map())
	source.store.savePages(source.Streams().Refunds())
	source.store.savePages(source.Keys().Map())
	return n.restoreReplica(source.Header(), source.AppendSavepointRecord(nil), source.store.clone(), options)
}

// repairChain replays chain from its checkpoint in r's own store, however old that is.
func (n *testNetwork) repairChain(r *replica, chain protocol.ChainID) {
	snapshot := r.store.readSnapshot(n.t, chain)
	repair := partition.NewRepair(r.config, snapshot)
	for _, certified := range n.logs[r.config.Partition][snapshot.BatchHeight+1:] {
		require.NoError(n.t, repair.ReplayBatch(certified.decodeForReplay(n.t, n, new(v4.Batch))))
	}
	require.NoError(n.t, r.FinishRepair(repair))
}
