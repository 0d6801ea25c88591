package savepoint

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces"
	"github.com/corvane-pay/cairn/internal/ledger/v4/pieces/piecestest"
	"github.com/corvane-pay/cairn/internal/protocol"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	"github.com/corvane-pay/cairn/internal/storage"
)

// script is a fixed sequence of saves, merges, prunes and one restore.
type script struct {
	*partition
	descriptions []Description
	changes      []*Changes
	// source has the savepoint of restoreStep.
	source *Lease
}

const restoreStep = 3

func newScript(t *testing.T) *script {
	s := &script{partition: newPartition(1, 12)}
	source := openStore(t, vfs.NewMem())
	s.addCheckpoint(piecestest.DrawAccount(s.random, 20, v4.UnfinishedChunkMessages+1), false)
	for step := range restoreStep + 3 {
		s.drawCheckpoints(8)
		description, changes := s.finishVersion()
		s.descriptions, s.changes = append(s.descriptions, description), append(s.changes, changes)
		require.NoError(t, source.Save(description, changes))
		if step == restoreStep {
			s.source = leaseLatest(source)
			s.omissionOdds = 4
		}
	}
	return s
}

// runSteps calls setDurable with the height of each savepoint that is reported as saved.
func (s *script) runSteps(store *Store, setDurable func(protocol.BatchHeight)) (err error) {
	for step, description := range s.descriptions {
		if step == restoreStep {
			err = copySavepoint(s.source, store, len(s.versions[description.Height].segments))
		} else {
			err = store.Save(description, s.changes[step])
		}
		if err != nil {
			return err
		}
		setDurable(description.Height)
		_ = store.Merge(nil) // A failed merge must change nothing.
		if err := store.Prune(description.Height - 10); err != nil {
			return err
		}
	}
	return nil
}

// requireRecovery checks that files has only complete savepoints, the latest of them at durableHeight or above.
func (s *script) requireRecovery(t *testing.T, files vfs.FS, durableHeight protocol.BatchHeight) {
	store := openStore(t, files)
	require.Empty(t, store.ListDamage())
	for _, retained := range store.ListSavepoints() {
		s.requireVersion(t, store.AcquireLease(retained.Height))
	}
	if durableHeight > 0 {
		require.GreaterOrEqual(t, store.FindLatest().Height, durableHeight)
		requireOnlyNeededFiles(t, store)
	}
}

func TestPowerLossBeforeEachWriteLeavesACompleteSavepoint(t *testing.T) {
	s := newScript(t)
	files := vfs.NewCrashableMem()
	var durableHeight protocol.BatchHeight
	random, crashCount := rand.New(rand.NewPCG(1, 0)), 0
	store := openStore(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(call errorfs.Op) error {
		if call.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashCount++
			for _, percent := range []int{0, 50, 100} {
				s.requireRecovery(t, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), durableHeight)
			}
		}
		return nil
	})))
	require.NoError(t, s.runSteps(store, func(height protocol.BatchHeight) { durableHeight = height }))
	require.Greater(t, crashCount, 100)
	s.requireRecovery(t, files.CrashClone(vfs.CrashCloneCfg{}), s.latest.Height)
}

func TestFailureOfEachCallLeavesACompleteSavepoint(t *testing.T) {
	s := newScript(t)
	for failingCall, callCount := 1, 1; failingCall <= callCount; failingCall++ {
		files := vfs.NewCrashableMem()
		callCount = 0
		store, err := Open(storage.Files{Path: "/", FS: errorfs.Wrap(files, errorfs.InjectorFunc(func(errorfs.Op) error {
			callCount++
			if callCount == failingCall {
				return []error{syscall.EIO, syscall.ENOSPC}[failingCall%2]
			}
			return nil
		}))}, nil)
		if err != nil {
			callCount++
			continue
		}
		var durableHeight protocol.BatchHeight
		if err := s.runSteps(store, func(height protocol.BatchHeight) { durableHeight = height }); err != nil {
			require.True(t, errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC), "call %d: %v", failingCall, err)
			if durableHeight != s.descriptions[restoreStep-1].Height { // A restore can fail before it touches the store.
				require.Error(t, store.Save(s.latest.Description, new(Changes)), "call %d", failingCall)
			}
			callCount++
		}
		s.requireRecovery(t, files.CrashClone(vfs.CrashCloneCfg{}), durableHeight)
		s.requireRecovery(t, files, durableHeight)
	}
}

func TestInjectedFaultsLeaveACompleteSavepoint(t *testing.T) {
	s := newScript(t)
	failureCount := 0
	for seed := range uint64(20) {
		files, faults := vfs.NewCrashableMem(), fault.NewInjector(seed)
		settings := fault.Settings{}
		settings.FileSystem.ShortWrite = 0.02
		faults.Set(settings)
		var durableHeight protocol.BatchHeight
		if s.runSteps(openStore(t, storage.InjectFaults(files, faults)), func(height protocol.BatchHeight) { durableHeight = height }) != nil {
			failureCount++
		}
		s.requireRecovery(t, files, durableHeight)
	}
	require.Positive(t, failureCount)
}

func rewriteFile(t *testing.T, files storage.Files, name string, modify func(content []byte) []byte) {
	content, err := files.ReadFile(name)
	require.NoError(t, err)
	require.NoError(t, files.WriteFile(name, modify(content)))
}

func damageExtents(t *testing.T, store *Store, damaged *table, extents ...extent) {
	rewriteFile(t, store.files, damaged.number.formatName(tableSuffix), func(content []byte) []byte {
		for _, target := range extents {
			content[target.getEnd()-1] ^= 1
		}
		return content
	})
}

// newLayeredStore returns a store with a base and a delta of several blocks each, whose merge is due.
func newLayeredStore(t *testing.T) (*partition, *Store) {
	p := newPartition(1, 400)
	store := openStore(t, vfs.NewMem())
	p.addCheckpoint(piecestest.DrawAccount(p.random, 1000, 1100), false)
	require.NoError(t, p.saveCheckpoints(store, 600))
	require.NoError(t, p.saveCheckpoints(store, 400))
	require.True(t, store.IsMergeDue())
	return p, store
}

func mergeAndReopen(t *testing.T, p *partition, store *Store) *Store {
	if err := store.Merge(nil); err != nil {
		require.ErrorIs(t, err, storage.ErrCorrupt)
		require.NoError(t, store.Save(p.finishVersion()))
		require.NoError(t, store.Merge(nil))
	}
	require.NoError(t, store.Save(p.finishVersion()))
	require.Len(t, store.FindLatest().chainTables, 1)
	require.NoError(t, store.Prune(p.latest.Height))
	return openStore(t, store.files.FS)
}

// requireRefused checks that a start and a scrub both miss the same chains and have all others, and returns those.
func requireRefused(t *testing.T, p *partition, store *Store) []protocol.ChainID {
	lease := leaseLatest(store)
	defer lease.Release()
	loaded, missing, err := loadChains(lease)
	require.NoError(t, err)
	require.Equal(t, missing, loaded.ListDifferences(p.latest.chains))
	damaged, err := lease.ScrubPiece(0)
	require.NoError(t, err)
	require.Len(t, damaged, len(missing))
	for index, chain := range missing {
		require.Equal(t, piecestest.ComputeLeaf(p.latest.chains[chain]), damaged[index])
	}
	return missing
}

func TestDamagedSectorRefusesOnlyTheChainsOfItsBlocks(t *testing.T) {
	p, intact := newLayeredStore(t)
	refusalCount := 0
	for _, damaged := range intact.chainTables {
		name := damaged.number.formatName(tableSuffix)
		for offset := uint64(0); offset < damaged.index.offset; offset += sectorBytes {
			var original []byte
			rewriteFile(t, intact.files, name, func(content []byte) []byte {
				original = slices.Clone(content)
				clear(content[offset : offset+sectorBytes])
				return content
			})
			isHit := func(target extent) bool { return target.offset < offset+sectorBytes && offset < target.getEnd() }
			for _, chain := range requireRefused(t, p, intact) {
				refusalCount++
				owner := damaged.selectBlocks(manifest.Range{First: chain, Last: chain})[0]
				parts := damaged.parts[piecestest.ComputeLeaf(p.latest.chains[chain]).Hash]
				require.True(t, isHit(owner.entries) || slices.ContainsFunc(parts, isHit), "chain %d, offset %d", chain, offset)
			}
			require.NoError(t, intact.files.WriteFile(name, original))
		}
	}
	require.Positive(t, refusalCount)
}

func TestDamageSurvivesAMergeAsRefusedChainsUntilTheirRepair(t *testing.T) {
	p, store := newLayeredStore(t)
	base, delta := store.chainTables[0], store.chainTables[1]
	damageExtents(t, store, delta, delta.blocks[0].entries, delta.blocks[1].leaves)
	damageExtents(t, store, base, base.parts[piecestest.ComputeLeaf(p.latest.chains[1000]).Hash][1])
	refused := requireRefused(t, p, store)
	require.Contains(t, refused, protocol.ChainID(1000))
	require.Contains(t, refused, delta.blocks[0].chains.Last)
	store = mergeAndReopen(t, p, store)
	require.Equal(t, refused, requireRefused(t, p, store))
	for _, chain := range refused {
		p.changes.AddSnapshot(p.latest.chains[chain], piecestest.ComputeLeaf(p.latest.chains[chain]).Hash)
	}
	require.NoError(t, store.Save(p.finishVersion()))
	p.requireVersion(t, leaseLatest(store))
}

func TestLostEntriesNeverExposeOlderOnes(t *testing.T) {
	for name, damage := range map[string]func(*Store, *table){
		"block": func(store *Store, delta *table) {
			damageExtents(t, store, delta, delta.blocks[0].entries, delta.blocks[0].leaves)
		},
		"index": func(store *Store, delta *table) { damageExtents(t, store, delta, delta.index) },
		"file": func(store *Store, delta *table) {
			require.NoError(t, store.files.RemoveFile(delta.number.formatName(tableSuffix)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPartition(1, 0)
			store, peer := openStore(t, vfs.NewMem()), openStore(t, vfs.NewMem())
			for range 2 {
				for chain := range protocol.ChainID(300) {
					p.addCheckpoint(piecestest.DrawAccount(p.random, chain, 0), false)
				}
				description, changes := p.finishVersion()
				require.NoError(t, errors.Join(store.Save(description, changes), peer.Save(description, changes)))
			}
			damage(store, store.chainTables[1])
			store = openStore(t, store.files.FS)
			requireCorrupt := func(lease *Lease) {
				defer lease.Release()
				_, _, err := loadChains(lease)
				require.ErrorIs(t, err, storage.ErrCorrupt)
				_, _, err = lease.ReadChains(nil, []protocol.ChainID{0})
				require.ErrorIs(t, err, storage.ErrCorrupt)
				_, err = lease.ScrubPiece(0)
				require.ErrorIs(t, err, storage.ErrCorrupt)
			}
			requireCorrupt(leaseLatest(store))
			store = mergeAndReopen(t, p, store)
			requireCorrupt(leaseLatest(store))

			data, err := leaseLatest(peer).ReadPiece(nil, 0, nil)
			require.NoError(t, err)
			require.NoError(t, pieces.NewLoader(store.FindLatest().Outline, nil).AddPiece(0, data, p.changes))
			require.NoError(t, store.Save(p.finishVersion()))
			p.requireVersion(t, leaseLatest(store))
		})
	}
}

func TestSnapshotThatWasSavedWrongIsRefusedAlone(t *testing.T) {
	p, store := newLayeredStore(t)
	wrong := *p.latest.chains[1000]
	wrong.Balance++
	p.changes.AddSnapshot(&wrong, piecestest.ComputeLeaf(p.latest.chains[1000]).Hash)
	require.NoError(t, store.Save(p.finishVersion()))
	loaded, missing, err := loadChains(leaseLatest(store))
	require.NoError(t, err)
	require.Equal(t, []protocol.ChainID{1000}, missing)
	require.Equal(t, missing, loaded.ListDifferences(p.latest.chains))
}

func TestDamagedSegmentIsReportedUntilItsRepair(t *testing.T) {
	store := openStore(t, vfs.NewMem())
	changes, repair := new(Changes), new(Changes)
	expected := [][]byte{{1}, make([]byte, 2*windowBytes), {3}}
	for number, data := range expected {
		changes.AddSegment(uint64(number), data)
	}
	require.NoError(t, store.Save(Description{}, changes))
	written := store.FindLatest().segmentTables[0]
	damageExtents(t, store, written, written.segments[2].data)
	segments, err := leaseLatest(store).ReadSegments(0, 10)
	require.NoError(t, err)
	require.Equal(t, expected[:2], segments)
	_, err = leaseLatest(store).ReadSegments(2, 10)
	require.ErrorIs(t, err, storage.ErrCorrupt)
	repair.AddSegment(2, expected[2])
	require.NoError(t, store.Save(Description{}, repair))
	segments, err = leaseLatest(openStore(t, store.files.FS)).ReadSegments(2, 10)
	require.NoError(t, err)
	require.Equal(t, expected[2:], segments)
}

func TestDamagedSavepointFileIsSkippedAndAnUnknownFormatIsRefused(t *testing.T) {
	p, store := newLayeredStore(t)
	name := store.FindLatest().number.formatName(savepointSuffix)
	rewriteFile(t, store.files, name, func(content []byte) []byte {
		content[len(formatLine)-2]++
		return content
	})
	reopened := openStore(t, store.files.FS)
	require.Len(t, reopened.ListDamage(), 1)
	require.Equal(t, protocol.BatchHeight(10), reopened.FindLatest().Height)
	p.requireVersion(t, leaseLatest(reopened))
	rewriteFile(t, store.files, name, func(content []byte) []byte {
		content = content[:len(content)-crc32.Size]
		return binary.BigEndian.AppendUint32(content, crc32.Checksum(content, castagnoli))
	})
	_, err := Open(store.files, nil)
	require.ErrorIs(t, err, storage.ErrIncompatible)
}

func TestMergeDuringAnOutageOfReadsLosesNothing(t *testing.T) {
	p, store := newLayeredStore(t)
	isFailing := false
	store = openStore(t, errorfs.Wrap(store.files.FS, errorfs.InjectorFunc(func(call errorfs.Op) error {
		if isFailing && call.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	})))
	isFailing = true
	require.ErrorIs(t, store.Merge(nil), storage.ErrCorrupt)
	require.False(t, store.IsMergeDue())
	require.NoError(t, store.Merge(nil))
	isFailing = false
	require.NoError(t, store.Save(p.finishVersion()))
	p.requireVersion(t, leaseLatest(mergeAndReopen(t, p, store)))
}

func TestReadErrorThatDoesNotRepeatIsNotDamage(t *testing.T) {
	p, store := newLayeredStore(t)
	for failingRead, readCount := 1, 1; failingRead <= readCount; failingRead += 2 {
		readCount = 0
		files := errorfs.Wrap(store.files.FS, errorfs.InjectorFunc(func(call errorfs.Op) error {
			if call.Kind == errorfs.OpFileReadAt || call.Kind == errorfs.OpFileRead {
				readCount++
				if readCount == failingRead {
					return syscall.EIO
				}
			}
			return nil
		}))
		reopened := openStore(t, files)
		require.Empty(t, reopened.ListDamage())
		p.requireVersion(t, leaseLatest(reopened))
	}
}
