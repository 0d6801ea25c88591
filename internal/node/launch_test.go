package node

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

func TestProgressFileKeepsTheLatestRecord(t *testing.T) {
	prefix := filepath.Join(t.TempDir(), launchDirectory, "network-0")
	for range 2 {
		_, progress, hasLaunched := openProgressFile(prefix)
		require.Zero(t, progress)
		require.False(t, hasLaunched)
	}
	file, _, _ := openProgressFile(prefix)
	record := consensus.ProgressRecord{Height: 7, Epoch: 2, Timestamp: 9, HeaderHash: protocol.Hash{1}}
	file.writeRecord(record)
	require.NoError(t, file.syncFile())
	_, progress, hasLaunched := openProgressFile(prefix)
	require.Equal(t, consensus.Progress{Record: record}, progress)
	require.True(t, hasLaunched)

	damaged := encodeProgressRecord(record)
	damaged[1] ^= 1
	require.NoError(t, os.WriteFile(file.path, damaged, 0o600))
	_, progress, hasLaunched = openProgressFile(prefix)
	require.Equal(t, consensus.Progress{IsDamaged: true}, progress)
	require.True(t, hasLaunched)
}

func TestTornCertificateDoesNotInvalidateTheProgressRecord(t *testing.T) {
	certificate := &protocol.Certificate{Header: protocol.Header{Height: 7}, Phase: protocol.PhaseCommit, Votes: []protocol.Vote{{Member: 1}}}
	record := consensus.NewProgressRecord(certificate, certificate.Header.ComputeHash())
	encoded := encodeProgressRecord(record)
	decoded, isValid := decodeProgressRecord(append(encoded, "the end of a longer record"...))
	require.True(t, isValid)
	require.Equal(t, encoded, encodeProgressRecord(decoded))

	record.Certificate = nil
	for index := len(encodeProgressContent(record)); index < len(encoded); index++ {
		damaged := slices.Clone(encoded)
		damaged[index] ^= 1
		for _, content := range [][]byte{damaged, encoded[:index]} {
			decoded, isValid = decodeProgressRecord(content)
			require.True(t, isValid)
			require.Equal(t, record, decoded)
		}
	}
}

func TestProgressFileHoldsOnlyTheUncheckedRecordsOfTheLatestWrite(t *testing.T) {
	const sectorSize = 512
	prefix := filepath.Join(t.TempDir(), launchDirectory, "network-0")
	file, _, _ := openProgressFile(prefix)
	header := protocol.Header{Height: 70}
	for _, certificate := range []*protocol.Certificate{nil, {Header: header, Phase: protocol.PhaseCommit, Votes: []protocol.Vote{{Member: 1}}}} {
		for _, count := range []int{consensus.MaxUncheckedRecords, 1, 0} {
			record := consensus.ProgressRecord{Height: header.Height, HeaderHash: header.ComputeHash()}
			for index := range count {
				record.Unchecked = append(record.Unchecked, consensus.ProgressRecord{Height: protocol.BatchHeight(index + 1), Epoch: 2, Timestamp: 9})
			}
			require.LessOrEqual(t, len(encodeProgressRecord(record)), sectorSize)
			record.Certificate = certificate
			file.writeRecord(record)
			_, progress, _ := openProgressFile(prefix)
			require.Equal(t, record, progress.Record)
		}
	}
}

// openProgressFile reads or creates the progress file for pathPrefix.
func openProgressFile(pathPrefix string) (file *progressFile, progress consensus.Progress, hasLaunched bool) {
	file, progress, hasLaunched = readProgressFile(pathPrefix)
	progress.Err = cmp.Or(progress.Err, file.writeInitialContent())
	return file, progress, hasLaunched
}

func TestHungProgressFileIsReportedAndDoesNotBlockWrites(t *testing.T) {
	file, _, _ := openProgressFile(filepath.Join(t.TempDir(), "network-0"))
	file.writes.timeout = 10 * time.Millisecond
	require.NoError(t, os.Remove(file.path))
	require.NoError(t, unix.Mkfifo(file.path, 0o600)) // Opening it for writing blocks until it has a reader.
	file.writeRecord(consensus.ProgressRecord{Height: 1})
	file.writes.timeout = time.Hour
	file.writeRecord(consensus.ProgressRecord{Height: 2})
	require.ErrorIs(t, file.syncFile(), errProgressTimeout)

	_, err := os.ReadFile(file.path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(file.path))
	require.Eventually(t, func() bool {
		file.writeRecord(consensus.ProgressRecord{Height: 3})
		return file.syncFile() == nil
	}, time.Minute, time.Millisecond)
}

func TestHungProgressFileDoesNotBlockTheStart(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	n := &node{config: createNode(t, 1).config, logger: logger, warnings: warningSet{logger: logger}}
	require.NoError(t, n.loadFiles())
	path := n.getProgressPrefix(0) + progressFileSuffix
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, unix.Mkfifo(path, 0o600)) // Opening it for reading blocks until it has a writer.
	directory, err := n.openDirectory(storage.Identity{})
	require.NoError(t, err)
	defer directory.Close()

	n.launchCalls.timeout = 10 * time.Millisecond
	set := &replicaSet{directory: directory}
	for _, partition := range n.partitionIDs {
		config := &replica.Config{Partition: partition}
		require.NoError(t, n.configureProgress(set, config))
		require.ErrorIs(t, config.Progress.Err, errProgressTimeout)
		require.True(t, config.Progress.IsDamaged)
		require.ErrorIs(t, set.progressFiles[partition].syncFile(), errProgressTimeout)
		n.launchCalls.timeout = time.Hour
	}
}

func TestProgressFileIsReadAfterItsTimeout(t *testing.T) {
	n := &node{config: createNode(t, 1).config, logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, n.loadFiles())
	record := consensus.ProgressRecord{Height: 7}
	file, _, _ := n.loadProgressFile(0)
	file.writeRecord(record)
	require.False(t, file.isUnread)

	n.launchCalls.result = make(chan error, 1) // An earlier call hangs.
	file, _, _ = n.loadProgressFile(0)
	require.True(t, file.isUnread)
	progress, hasRecord := file.readLateProgress()
	require.True(t, hasRecord)
	require.Equal(t, consensus.Progress{Record: record}, progress)
}

func TestHostClaimThatASiblingHasRemovedIsAcquiredAgain(t *testing.T) {
	n := &node{config: createNode(t, 1).config, logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, n.loadFiles())
	file, _, _ := n.loadProgressFile(0)
	file.writeRecord(consensus.ProgressRecord{Height: 7})
	require.NoError(t, n.getHostClaim(0).Release())
	require.NoError(t, file.syncFile())
	file.writeRecord(consensus.ProgressRecord{Height: 8})
	require.True(t, n.getHostClaim(0).IsHeld())
}

func TestDirectoryTimeOutlastsARestartUnlessItIsInTheFuture(t *testing.T) {
	path := t.TempDir()
	for _, step := range [][2]protocol.Timestamp{{2001, 2001}, {3000, 2001}, {1000, 1000}, {3000, 1000}} {
		require.Equal(t, step[1], loadDirectoryTime(path, step[0]))
	}
}

func TestSlowWriteAtTheStartDoesNotDamageARecord(t *testing.T) {
	n := &node{config: createNode(t, 1).config, logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, n.loadFiles())
	path, record := n.getProgressPrefix(0)+progressFileSuffix, consensus.ProgressRecord{Height: 7}
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, unix.Mkfifo(path, 0o600)) // It serves one read. The write then blocks, because it has no reader.
	served := make(chan error)
	go func() { served <- os.WriteFile(path, encodeProgressRecord(record), 0o600) }()

	n.initialWriteTimeout = 10 * time.Millisecond
	file, progress, hasLaunched := n.loadProgressFile(0)
	require.NoError(t, <-served)
	require.ErrorIs(t, progress.Err, errProgressTimeout)
	require.ErrorIs(t, file.syncFile(), errProgressTimeout)
	require.False(t, progress.IsDamaged)
	require.Equal(t, record, progress.Record)
	require.True(t, hasLaunched)

	n.initialWriteTimeout = time.Hour
	_, progress, _ = n.loadProgressFile(1)
	require.NoError(t, progress.Err)
	require.False(t, progress.IsDamaged)
	_, err := os.ReadFile(path)
	require.NoError(t, err)
}

func TestReplicaGetsTheRecordsOfUnhostedPartitions(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	n := &node{config: createNode(t, 1).config, logger: logger, warnings: warningSet{logger: logger}}
	require.NoError(t, n.loadFiles())
	record := consensus.ProgressRecord{Height: 7}
	for _, partition := range n.partitionIDs {
		file, _, _ := openProgressFile(n.getProgressPrefix(partition))
		file.writeRecord(record)
	}
	n.partitionIDs = []protocol.PartitionID{0}
	directory, err := n.openDirectory(storage.Identity{})
	require.NoError(t, err)
	defer directory.Close()
	config := &replica.Config{}
	require.NoError(t, n.configureProgress(&replicaSet{directory: directory}, config))
	require.Equal(t, map[protocol.PartitionID]consensus.ProgressRecord{1: record}, config.UnhostedRecords)
}

func TestRecordOfAMovedPartitionStaysOutdatedAfterAWipe(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	n := &node{config: createNode(t, 1).config, logger: logger, warnings: warningSet{logger: logger}}
	require.NoError(t, n.loadFiles())
	ownDirectory := n.config.DataDirectory
	startOnEmptyDisk := func(dataDirectory string, partition protocol.PartitionID) *replica.Config {
		directory, err := storage.OpenDirectory(vfs.NewMem(), "/data", storage.Identity{}, storage.DefaultOptions(), nil, logger)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, directory.Close()) })
		n.config.DataDirectory, n.partitionIDs = dataDirectory, []protocol.PartitionID{partition}
		config := &replica.Config{Partition: partition}
		require.NoError(t, n.configureProgress(&replicaSet{directory: directory}, config))
		require.NoError(t, n.markUnhostedPartitions(directory))
		return config
	}
	record := consensus.ProgressRecord{Height: 7}
	require.NoError(t, startOnEmptyDisk(ownDirectory, 1).RecordProgress(record))
	startOnEmptyDisk("/sibling", 0)
	require.Equal(t, consensus.Progress{Record: record}, startOnEmptyDisk(ownDirectory, 1).Progress, "a sibling shares the key directory")

	startOnEmptyDisk(ownDirectory, 0)
	config := startOnEmptyDisk(ownDirectory, 1)
	require.Equal(t, consensus.Progress{Record: record, IsOutdated: true}, config.Progress)
	require.NoError(t, config.RecordProgress(record))
	config = startOnEmptyDisk(ownDirectory, 1)
	require.False(t, config.Progress.IsOutdated)

	path := n.getProgressPrefix(1) + progressFileSuffix
	require.NoError(t, errors.Join(os.Rename(path, path+".moved"), os.Mkdir(path, 0o700)))
	require.NoError(t, config.RecordProgress(consensus.ProgressRecord{Height: 8}))
	require.NoError(t, errors.Join(os.Remove(path), os.Rename(path+".moved", path)))
	require.True(t, startOnEmptyDisk(ownDirectory, 1).Progress.IsOutdated, "a write has failed")
}

func TestProgressFileKeepsTheLastCertificateOfEarlierEpochs(t *testing.T) {
	prefix := filepath.Join(t.TempDir(), "network-0")
	var height protocol.BatchHeight
	recordEpochs := func(epochs ...protocol.Epoch) (heights []protocol.BatchHeight) {
		file, _, _ := openProgressFile(prefix)
		for _, epoch := range epochs {
			height++
			certificate := &protocol.Certificate{Header: protocol.Header{Height: height, Epoch: epoch}, Phase: protocol.PhaseCommit}
			file.writeRecord(consensus.NewProgressRecord(certificate, certificate.Header.ComputeHash()))
		}
		_, progress, _ := openProgressFile(prefix)
		for _, certificate := range progress.EarlierCertificates {
			heights = append(heights, certificate.Header.Height)
		}
		return heights
	}
	require.Equal(t, []protocol.BatchHeight{2}, recordEpochs(0, 0, 1, 1))
	require.Equal(t, []protocol.BatchHeight{2, 4}, recordEpochs(2))
	require.Equal(t, []protocol.BatchHeight{2}, recordEpochs(1), "a resume has undone a committee change")
	require.Len(t, recordEpochs(2, 3, 4, 5, 6, 7, 8, 9, 10), consensus.MaxEarlierCertificates)
}

func TestLaunchRecordOfAnEarlierReleaseCounts(t *testing.T) {
	prefix := filepath.Join(t.TempDir(), "network-0")
	require.NoError(t, os.WriteFile(prefix, nil, 0o600))
	_, progress, hasLaunched := openProgressFile(prefix)
	require.Zero(t, progress)
	require.True(t, hasLaunched)
}

func TestUnwritableProgressFileIsReportedAndRetried(t *testing.T) {
	directory := filepath.Join(t.TempDir(), launchDirectory)
	keyFile := filepath.Join(filepath.Dir(directory), "node.key")
	require.NoError(t, os.WriteFile(directory, nil, 0o600))
	file, progress, _ := openProgressFile(filepath.Join(directory, "network-0"))
	require.Error(t, progress.Err)
	require.Error(t, file.syncFile())
	require.Error(t, CheckLaunchDirectory(keyFile))

	require.NoError(t, os.Remove(directory))
	require.NoError(t, CheckLaunchDirectory(keyFile))
	file.writeRecord(consensus.ProgressRecord{Height: 1})
	require.NoError(t, file.syncFile())
}

func TestPartitionThatTheNodeHasNotHostedIsMarkedUntilItsNextBatch(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	n := &node{config: createNode(t, 1).config, logger: logger, warnings: warningSet{logger: logger}}
	require.NoError(t, n.loadFiles())
	directory, err := storage.OpenDirectory(vfs.NewMem(), "/data", storage.Identity{}, storage.DefaultOptions(), nil, logger)
	require.NoError(t, err)
	defer directory.Close()
	_, _, err = directory.OpenLog(1)
	require.NoError(t, err)
	configureReplica := func() *replica.Config {
		config := &replica.Config{Partition: 1}
		require.NoError(t, n.configureProgress(&replicaSet{directory: directory}, config))
		return config
	}
	require.NoError(t, n.markUnhostedPartitions(directory))
	require.False(t, configureReplica().Progress.WasUnhosted)

	n.partitionIDs = []protocol.PartitionID{0}
	require.NoError(t, n.markUnhostedPartitions(directory))
	require.True(t, configureReplica().Progress.WasUnhosted)
	require.True(t, configureReplica().Progress.WasUnhosted, "a second start")

	require.NoError(t, configureReplica().RecordProgress(consensus.ProgressRecord{Height: 1}))
	require.False(t, configureReplica().Progress.WasUnhosted)
}

func TestPartitionThatAnEarlierReleaseHasNotHostedIsMarked(t *testing.T) {
	for name, test := range map[string]struct {
		lag                                                    time.Duration
		wasHosted, wasInspected, hasRecord, isRecent, isMarked bool
	}{
		"moved partition":                {lag: time.Minute, isMarked: true},
		"partition that has just moved":  {lag: time.Second, isRecent: true, isMarked: true},
		"halted partition":               {lag: time.Minute, wasHosted: true},
		"inspected halted partition":     {lag: time.Minute, wasHosted: true, wasInspected: true},
		"inspected moved partition":      {lag: time.Minute, wasInspected: true, isMarked: true},
		"offline command":                {lag: time.Second},
		"partition with a progress file": {lag: time.Minute, hasRecord: true},
	} {
		t.Run(name, func(t *testing.T) {
			logger := slog.New(slog.DiscardHandler)
			n := &node{config: createNode(t, 1).config, logger: logger, warnings: warningSet{logger: logger}}
			require.NoError(t, n.loadFiles())
			directory, err := n.openDirectory(storage.Identity{})
			require.NoError(t, err)
			latest := protocol.NewTimestamp(time.Now().Add(-time.Hour))
			if test.isRecent {
				latest = latest.Add(2 * time.Hour)
			}
			for partition, age := range []time.Duration{0, test.lag} {
				log, _, err := directory.OpenLog(protocol.PartitionID(partition))
				require.NoError(t, err)
				header := protocol.Header{Height: 1, Timestamp: latest.Add(-age)}
				certificate := codec.Encode(&protocol.Certificate{Header: header, Phase: protocol.PhaseCommit})
				require.NoError(t, log.Append([]storage.Entry{
					{Kind: storage.EntryBody, Height: 1, Data: []byte("body")}, {Kind: storage.EntryCertificate, Height: 1, Data: certificate},
				}))
			}
			require.NoError(t, directory.Close())
			segments, err := filepath.Glob(filepath.Join(n.config.DataDirectory, "log-1", "*"))
			require.NoError(t, err)
			for _, path := range segments {
				if !test.wasHosted {
					require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
				}
			}
			if test.wasInspected {
				require.NoError(t, os.Chtimes(filepath.Join(n.config.DataDirectory, "LOCK"), time.Time{}, time.Now().Add(time.Minute)))
			}
			if test.hasRecord {
				openProgressFile(n.getProgressPrefix(1))
			}

			directory, err = n.openDirectory(storage.Identity{})
			require.NoError(t, err)
			defer directory.Close()
			for partition, expected := range []bool{false, test.isMarked} {
				isMarked, err := directory.IsMarkedUnhosted(protocol.PartitionID(partition))
				require.NoError(t, err)
				require.Equal(t, expected, isMarked, "partition %d", partition)
			}
		})
	}
}
