package savepoint

import (
	"errors"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces/piecestest"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
)

// version is the expected content of one savepoint.
type version struct {
	Description
	chains piecestest.Model
	// stored differs from chains for the unsaved chains, whose first omission unsaved has.
	stored   piecestest.Model
	unsaved  map[protocol.ChainID]protocol.BatchHeight
	segments [][]byte
}

// partition draws the savepoints of a partition, and knows what each must contain.
type partition struct {
	random *rand.Rand
	tree   manifest.Tree
	// chainLimit bounds the drawn IDs.
	chainLimit int
	// omissionOdds, unless it is 0, is the number of checkpoints for each one that is omitted.
	omissionOdds int
	latest       *version
	versions     map[protocol.BatchHeight]*version
	changes      *Changes
}

func newPartition(seed uint64, chainLimit int) *partition {
	p := &partition{random: rand.New(rand.NewPCG(seed, 0)), chainLimit: chainLimit, changes: new(Changes)}
	p.latest = &version{chains: piecestest.Model{}, stored: piecestest.Model{}, unsaved: map[protocol.ChainID]protocol.BatchHeight{}}
	p.versions = map[protocol.BatchHeight]*version{}
	return p
}

func (p *partition) addCheckpoint(snapshot *v4.Snapshot, isOmitted bool) {
	leaf := piecestest.ComputeLeaf(snapshot)
	var update manifest.Update
	update.Compute(&p.tree, []manifest.Leaf{leaf})
	p.tree.Commit(&update)
	p.latest.chains[leaf.Chain] = snapshot
	if isOmitted {
		replayFrom := protocol.BatchHeight(p.random.IntN(1000))
		p.changes.OmitChain(leaf, replayFrom)
		if _, found := p.latest.unsaved[leaf.Chain]; !found {
			p.latest.unsaved[leaf.Chain] = replayFrom
		}
		return
	}
	p.changes.AddSnapshot(snapshot, leaf.Hash)
	p.latest.stored[leaf.Chain] = snapshot
	delete(p.latest.unsaved, leaf.Chain)
}

func (p *partition) drawCheckpoints(count int) {
	for range count {
		chain := protocol.ChainID(p.random.IntN(p.chainLimit))
		if chain == 1 {
			chain = manifest.AllChains.Last
		}
		p.addCheckpoint(piecestest.DrawSnapshot(p.random, chain), p.omissionOdds > 0 && p.random.IntN(p.omissionOdds) == 0)
	}
}

// finishVersion adds outcome segments, and returns the arguments of the next save.
func (p *partition) finishVersion() (Description, *Changes) {
	v, changes := p.latest, p.changes
	for range p.random.IntN(4) {
		data := make([]byte, 1+p.random.IntN(6000))
		data[p.random.IntN(len(data))] = byte(1 + len(v.segments))
		changes.AddSegment(uint64(len(v.segments)), data)
		v.segments = append(v.segments, data)
	}
	v.Height += 10
	v.ManifestRoot = p.tree.Root()
	v.OutlineProof = p.tree.ProveOutline()
	v.Record = []byte{byte(v.Height)}
	v.FirstSegment = uint64(max(len(v.segments)-5, 0))
	p.versions[v.Height] = v
	p.latest = &version{v.Description, maps.Clone(v.chains), maps.Clone(v.stored), maps.Clone(v.unsaved), v.segments}
	p.changes = new(Changes)
	return v.Description, changes
}

func (p *partition) saveCheckpoints(store *Store, count int) error {
	p.drawCheckpoints(count)
	return store.Save(p.finishVersion())
}

func openStore(t testing.TB, files vfs.FS) *Store {
	store, err := Open(storage.Files{FS: files, Path: "/"}, nil)
	require.NoError(t, err)
	return store
}

func leaseLatest(store *Store) *Lease { return store.AcquireLease(store.FindLatest().Height) }

// loadChains returns what a start loads from lease.
func loadChains(lease *Lease) (loaded piecestest.Model, missing []protocol.ChainID, err error) {
	loader := piecestest.NewLoader(lease.Outline)
	for index := range lease.Outline.Pieces {
		if err := lease.LoadPiece(loader.Loader, index); err != nil {
			return nil, nil, err
		}
	}
	return loader.FinishModel()
}

// requireVersion checks all of lease against its expected version, and releases it.
func (p *partition) requireVersion(t *testing.T, lease *Lease) {
	t.Helper()
	defer lease.Release()
	expected := p.versions[lease.Height]
	require.Equal(t, expected.Description, lease.Description)
	loaded, missing, err := loadChains(lease)
	require.NoError(t, err)
	require.Equal(t, missing, loaded.ListDifferences(expected.chains))
	require.Len(t, missing, len(expected.unsaved))
	require.Len(t, lease.Unsaved, len(expected.unsaved))
	for index, chain := range missing {
		require.Equal(t, Unsaved{piecestest.ComputeLeaf(expected.chains[chain]), expected.unsaved[chain]}, lease.Unsaved[index])
		stored, err := lease.ReadStoredSnapshot(chain)
		require.Equal(t, expected.stored[chain], stored)
		require.True(t, stored != nil || errors.Is(err, storage.ErrNotFound))
	}
	next := expected.FirstSegment
	for next < uint64(len(expected.segments)) {
		segments, err := lease.ReadSegments(next, next+2)
		require.NoError(t, err)
		require.Equal(t, expected.segments[next:][:len(segments)], segments)
		next += uint64(len(segments))
	}
	for _, absent := range []uint64{expected.FirstSegment - 1, next} {
		_, err = lease.ReadSegments(absent, absent+1)
		require.ErrorIs(t, err, storage.ErrNotFound)
	}
}

// copySavepoint restores the savepoint of source into destination as a joiner does, with the pieces in reverse order.
func copySavepoint(source *Lease, destination *Store, segmentCount int) error {
	restore := destination.StartRestore()
	defer restore.Abort()
	loader := piecestest.NewLoader(source.Outline)
	var err error
	// Reads of source do not fail in these tests, so only the writes of destination are checked.
	for index := len(source.Outline.Pieces) - 1; index >= 0; index-- {
		data, _ := source.ReadPiece(nil, index, func(chain protocol.ChainID) bool { return chain%7 == 0 })
		if err = loader.AddPiece(index, data, restore); err != nil {
			return err
		}
	}
	for _, missing := range loader.ListMissing(manifest.AllChains) {
		data, _, _ := source.ReadChains(nil, []protocol.ChainID{missing.Chain})
		err = errors.Join(err, loader.AddChains(data, restore))
	}
	for _, missing := range loader.ListMissing(manifest.AllChains) {
		for _, index := range missing.Parts {
			data, _ := source.ReadPart(missing.Leaf, index)
			err = errors.Join(err, loader.AddPart(missing.Chain, index, data, restore))
		}
	}
	for number := uint64(segmentCount); number > source.FirstSegment; number-- {
		segments, _ := source.ReadSegments(number-1, number)
		err = errors.Join(err, restore.AddSegment(number-1, segments[0]))
	}
	if err != nil {
		return err
	}
	return restore.Finish(source.Description)
}
