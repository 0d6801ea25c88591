package node

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	// launchDirectory, beside key_file, has a progress file for each partition that the node hosts. A key outlasts
	// the wipe or the rollback of data_directory, so these files show that the remaining data is old.
	launchDirectory = config.LaunchDirectory
	// progressFileSuffix follows the name of the empty file with which earlier releases recorded only the launch.
	progressFileSuffix = "-progress"
	// earlierFileSuffix names the file with consensus.Progress.EarlierCertificates.
	earlierFileSuffix     = "-epochs"
	progressFormatVersion = 1
	// directoryTimeFile, in data_directory, holds consensus.Progress.DirectoryTime.
	directoryTimeFile = "CREATED"
	// progressSyncInterval bounds the age of a progress record after a power loss. A crash of the process loses no update.
	progressSyncInterval = time.Second
	// progressTimeout is how long a write or a sync of a progress file may block before it counts as failed.
	progressTimeout = 5 * time.Second
	// repeatedWriteTimeout bounds the delay of the start by each further partition after a write has timed out.
	repeatedWriteTimeout = 100 * time.Millisecond
)

// progressContent, with its CRC-32, is the start of a progress file. One more follows for each unchecked record, and all fit in one disk
// sector. The certificate follows with a CRC-32 of its own, because a power loss can tear it. The rest of the file is left from earlier records.
type progressContent struct {
	Version    uint8
	Height     protocol.BatchHeight
	Epoch      protocol.Epoch
	Timestamp  protocol.Timestamp
	HeaderHash protocol.Hash
}

// progressFile stores one partition's consensus.ProgressRecord. It is overwritten in place, so
// the record needs no free space. writeRecord may run concurrently with syncFile.
type progressFile struct {
	path    string
	isDirty atomic.Bool
	// initialContent is nil unless the file was readable or absent at the start.
	initialContent []byte
	// earlierPath is the file of the earlier certificates. stored is its content with the latest record.
	earlierPath string
	stored      atomic.Pointer[consensus.Progress]
	// claim, if set, is acquired with the first record, and released when a write fails.
	claim     *config.HostClaim
	isClaimed atomic.Bool
	// writeErr holds the result of the latest write.
	writeErr      atomic.Pointer[error]
	writes, syncs callSlot
	// isUnread reports that the read at the start has timed out.
	isUnread bool
}

// callSlot runs one system call at a time, and stops waiting for one that hangs.
type callSlot struct {
	// timeout replaces progressTimeout unless it is 0.
	timeout time.Duration
	// result is set while a call may be running.
	result chan error
}

var errProgressTimeout = errors.New("the file system does not respond")

// runCall returns errProgressTimeout after the timeout, and at once while an earlier call is still running.
func (s *callSlot) runCall(call func() error) error {
	if s.result != nil && len(s.result) == 0 {
		return errProgressTimeout
	}
	result := make(chan error, 1)
	s.result = result
	go func() { result <- call() }() // A system call cannot be cancelled, so nothing waits for this goroutine.
	select {
	case err := <-result:
		s.result = nil
		return err
	case <-time.After(cmp.Or(s.timeout, progressTimeout)):
		return errProgressTimeout
	}
}

// CheckLaunchDirectory returns an error unless this user can write progress files beside keyFile. It writes nothing.
func CheckLaunchDirectory(keyFile string) error {
	path := filepath.Join(filepath.Dir(keyFile), launchDirectory)
	err := unix.Access(path, unix.W_OK|unix.X_OK)
	if errors.Is(err, fs.ErrNotExist) {
		err = unix.Access(filepath.Dir(path), unix.W_OK|unix.X_OK)
	}
	if err != nil {
		return fmt.Errorf("cannot write to %s: %w", path, err)
	}
	return nil
}

// HasLaunchRecord reports whether a file beside keyFile shows that a partition of network has certified a batch. It writes nothing.
func HasLaunchRecord(keyFile string, network *protocol.Network) bool {
	for partition := range protocol.PartitionID(network.PartitionCount) {
		prefix := buildProgressPathPrefix(keyFile, network, partition)
		encoded, _ := os.ReadFile(prefix + progressFileSuffix)
		record, _ := decodeProgressRecord(encoded)
		if _, legacyErr := os.Stat(prefix); legacyErr == nil || record.Height > 0 {
			return true
		}
	}
	return false
}

func buildProgressPathPrefix(keyFile string, network *protocol.Network, partition protocol.PartitionID) string {
	return filepath.Join(filepath.Dir(keyFile), launchDirectory, fmt.Sprintf("%s-%d", network.ID, partition))
}

func appendChecksum(content []byte) []byte {
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

func encodeProgressContent(record consensus.ProgressRecord) []byte {
	content := progressContent{progressFormatVersion, record.Height, record.Epoch, record.Timestamp, record.HeaderHash}
	encoded, _ := binary.Append(nil, binary.BigEndian, content) // Every field has a fixed size.
	return appendChecksum(encoded)
}

// cutProgressContent decodes the progressContent at the start of encoded, and returns what follows it.
func cutProgressContent(encoded []byte) (record consensus.ProgressRecord, rest []byte, isValid bool) {
	var content progressContent
	_, err := binary.Decode(encoded, binary.BigEndian, &content)
	record = consensus.ProgressRecord{Height: content.Height, Epoch: content.Epoch, Timestamp: content.Timestamp, HeaderHash: content.HeaderHash}
	rest, isValid = bytes.CutPrefix(encoded, encodeProgressContent(record))
	return record, rest, err == nil && isValid
}

func encodeProgressRecord(record consensus.ProgressRecord) []byte {
	encoded := encodeProgressContent(record)
	for _, unchecked := range record.Unchecked {
		encoded = append(encoded, encodeProgressContent(unchecked)...)
	}
	if record.Certificate == nil {
		return append(encoded, 0) // This overwrites the version of an unchecked record that is left from an earlier write.
	}
	return append(encoded, appendChecksum(codec.Encode(record.Certificate))...)
}

// decodeProgressRecord omits a certificate that is damaged or that belongs to another record.
func decodeProgressRecord(encoded []byte) (record consensus.ProgressRecord, isValid bool) {
	record, rest, isValid := cutProgressContent(encoded)
	if !isValid {
		return consensus.ProgressRecord{}, false
	}
	for range consensus.MaxUncheckedRecords {
		if unchecked, remainder, isPresent := cutProgressContent(rest); isPresent {
			record.Unchecked, rest = append(record.Unchecked, unchecked), remainder
		}
	}
	var certificate protocol.Certificate
	certificate.Decode(codec.NewReader(rest))
	if certificate.Header.ComputeHash() == record.HeaderHash && bytes.HasPrefix(rest, appendChecksum(codec.Encode(&certificate))) {
		record.Certificate = &certificate
	}
	return record, true
}

// writeInitialContent creates the file, or shows that it is writable. It must precede writeRecord.
func (p *progressFile) writeInitialContent() error {
	if p.initialContent == nil {
		return nil
	}
	err := p.writes.runCall(func() error { return p.writeContent(p.initialContent) })
	if err == nil {
		return nil
	}
	p.writeErr.Store(&err)
	return newProgressError(err)
}

// readProgressFile writes nothing. hasLaunched is false only if the partition is known not to have run on this node, or if progress.Err is set.
func readProgressFile(pathPrefix string) (file *progressFile, progress consensus.Progress, hasLaunched bool) {
	file = newProgressFile(pathPrefix)
	_, legacyErr := os.Stat(pathPrefix)
	hasLaunched = legacyErr == nil
	if errors.Is(legacyErr, fs.ErrNotExist) {
		legacyErr = nil
	}
	encoded, err := os.ReadFile(file.path)
	if errors.Is(err, fs.ErrNotExist) {
		encoded, err = encodeProgressRecord(progress.Record), nil
	}
	if err == nil {
		var isValid bool
		progress.Record, isValid = decodeProgressRecord(encoded)
		progress.IsDamaged = !isValid
		hasLaunched = hasLaunched || !isValid || progress.Record.Height > 0
		file.initialContent = encoded
	}
	if err = cmp.Or(err, legacyErr); err != nil {
		progress.Err = newProgressError(err)
	}
	progress.EarlierCertificates = readEarlierCertificates(file.earlierPath)
	file.stored.Store(new(progress))
	file.writeErr.Store(&err)
	return file, progress, hasLaunched
}

func newProgressFile(pathPrefix string) *progressFile {
	file := &progressFile{path: pathPrefix + progressFileSuffix, earlierPath: pathPrefix + earlierFileSuffix}
	file.stored.Store(&consensus.Progress{})
	return file
}

// readEarlierCertificates returns nil for a file that is absent or malformed. The recipients verify the certificates.
func readEarlierCertificates(path string) []protocol.Certificate {
	encoded, _ := os.ReadFile(path)
	reader := codec.NewReader(encoded)
	if reader.ReadUint8() != progressFormatVersion {
		return nil
	}
	if certificates := codec.ReadList[protocol.Certificate](reader, consensus.MaxEarlierCertificates); reader.Finish() == nil {
		return certificates
	}
	return nil
}

func newProgressError(cause error) error {
	return fmt.Errorf("cannot record the node's progress in the directory %q beside key_file: %w", launchDirectory, cause)
}

func (p *progressFile) writeRecord(record consensus.ProgressRecord) {
	p.writeErr.Store(new(p.writes.runCall(func() error {
		err := p.replaceRecord(record)
		if err != nil && p.claim != nil {
			p.isClaimed.Store(false)
			err = errors.Join(err, p.claim.Release())
		}
		return err
	})))
}

// replaceRecord also writes the record if the earlier certificates find no free space.
func (p *progressFile) replaceRecord(record consensus.ProgressRecord) error {
	previous := p.stored.Load()
	next := &consensus.Progress{Record: record, EarlierCertificates: previous.ListEarlierCertificates(&record)}
	var err error
	if previous.Record.Height > 0 && record.Epoch != previous.Record.Epoch {
		encoded := codec.AppendList([]byte{progressFormatVersion}, next.EarlierCertificates)
		err = errors.Join(config.WriteFile(p.earlierPath, encoded, config.PublicFileMode), syncPath(filepath.Dir(p.path)))
	}
	if err == nil {
		p.stored.Store(next)
	}
	if err = errors.Join(err, p.writeContent(encodeProgressRecord(record))); err != nil || p.claim == nil || p.isClaimed.Load() {
		return err
	}
	if err = syncPath(p.path); err == nil {
		err = p.claim.Acquire()
	}
	p.isClaimed.Store(err == nil)
	return err
}

// writeContent opens the file for each write, so that it also replaces one that was deleted.
func (p *progressFile) writeContent(encoded []byte) error {
	defer p.isDirty.Store(true)
	file, err := openWithoutPoller(p.path)
	if errors.Is(err, fs.ErrNotExist) {
		if err := config.WriteFile(p.path, encoded, config.PublicFileMode); err != nil {
			return err
		}
		return syncPath(filepath.Dir(p.path))
	}
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	return errors.Join(err, file.Close())
}

// openWithoutPoller opens path for writing. os.OpenFile makes four more system calls, to find that a regular file cannot be polled.
func openWithoutPoller(path string) (*os.File, error) {
	descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return os.OpenFile(path, os.O_WRONLY, 0) // It repeats an interrupted call, and names path in its error.
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// syncFile makes the latest write durable, or returns why it is not.
func (p *progressFile) syncFile() error {
	if err := *p.writeErr.Load(); err != nil || !p.isDirty.Swap(false) {
		return err
	}
	return p.syncs.runCall(func() error {
		// A sibling with the same key directory and data_directory path, as in another container, removes the claim at its start.
		if p.claim != nil && !p.claim.IsHeld() {
			p.isClaimed.Store(false)
		}
		return syncPath(p.path)
	})
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (n *node) getProgressPrefix(partition protocol.PartitionID) string {
	return buildProgressPathPrefix(n.config.KeyFile, n.verifier.Network(), partition)
}

// openDirectory opens data_directory, and marks the partitions that an earlier release has stored without hosting them.
func (n *node) openDirectory(identity storage.Identity) (*storage.Directory, error) {
	unrecorded := slices.DeleteFunc(slices.Clone(n.partitionIDs), func(partition protocol.PartitionID) bool {
		err := n.launchCalls.runCall(func() error {
			_, err := os.Stat(n.getProgressPrefix(partition) + progressFileSuffix)
			return err
		})
		return err == nil || errors.Is(err, errProgressTimeout)
	})
	abandoned := storage.ListAbandonedLogs(vfs.Default, n.config.DataDirectory, identity, unrecorded, consensus.MaxIdle)
	directory, err := storage.OpenDirectory(vfs.Default, n.config.DataDirectory, identity, n.tuning.Storage, n.faults, n.logger)
	if err != nil {
		return nil, err
	}
	n.directoryTime = loadDirectoryTime(n.config.DataDirectory, protocol.NewTimestamp(time.Now()))
	for _, partition := range abandoned {
		n.logger.Warn("the previous process did not host this partition, so its log does not count as intact", "partition", partition)
		if err := directory.MarkUnhosted(partition); err != nil {
			return nil, errors.Join(err, directory.Close())
		}
	}
	return directory, nil
}

// loadDirectoryTime returns the time in the directoryTimeFile of dataDirectory. It replaces one that is absent, damaged or later than now.
func loadDirectoryTime(dataDirectory string, now protocol.Timestamp) protocol.Timestamp {
	path := filepath.Join(dataDirectory, directoryTimeFile)
	content, _ := os.ReadFile(path)
	if stored, err := time.Parse(time.RFC3339Nano, string(content)); err == nil && protocol.NewTimestamp(stored) <= now {
		return protocol.NewTimestamp(stored)
	}
	// After a failed write the next start uses a later time, which can only refuse a resume statement.
	_ = config.WriteFile(path, []byte(now.Time().UTC().Format(time.RFC3339Nano)), config.PublicFileMode)
	return now
}

// loadProgressFile reads or creates the file. Like a damaged record, one that did not arrive cannot show that the log is current.
// A slow write says nothing about the log, and does not delay the reads of other partitions.
func (n *node) loadProgressFile(partition protocol.PartitionID) (*progressFile, consensus.Progress, bool) {
	var file *progressFile
	var progress consensus.Progress
	var hasLaunched bool
	prefix, claim := n.getProgressPrefix(partition), n.getHostClaim(partition)
	err := n.launchCalls.runCall(func() error {
		file, progress, hasLaunched = readProgressFile(prefix)
		progress.IsOutdated = !claim.IsHeld()
		file.claim = &claim
		file.isClaimed.Store(!progress.IsOutdated)
		return nil
	})
	if err == nil {
		file.writes.timeout = n.initialWriteTimeout
		writeErr := file.writeInitialContent()
		if errors.Is(writeErr, errProgressTimeout) {
			n.initialWriteTimeout = repeatedWriteTimeout
		}
		file.writes.timeout, progress.Err = 0, cmp.Or(progress.Err, writeErr)
		return file, progress, hasLaunched
	}
	unread := newProgressFile(prefix)
	unread.claim, unread.isUnread = &claim, true
	unread.writeErr.Store(&err)
	return unread, consensus.Progress{IsDamaged: true, Err: newProgressError(err)}, false
}

// readLateProgress reads an unread file without a timeout, and reports whether it has a valid record. It must not write, because writeRecord may be running.
func (p *progressFile) readLateProgress() (progress consensus.Progress, hasRecord bool) {
	initial := p.stored.Load()
	_, progress, _ = readProgressFile(strings.TrimSuffix(p.path, progressFileSuffix))
	progress.IsOutdated = !p.claim.IsHeld()
	if err := unix.Access(p.path, unix.W_OK); err != nil {
		progress.Err = newProgressError(err)
	}
	if initial.Record.Height == 0 {
		p.stored.CompareAndSwap(initial, new(progress))
	}
	return progress, progress.Record.Height > 0
}

func (n *node) getHostClaim(partition protocol.PartitionID) config.HostClaim {
	return n.config.GetHostClaim(n.verifier.Network().ID.String(), int(partition))
}

// releaseUnhostedRecords marks the records of the partitions that the node does not host as outdated, in a way that outlasts a wipe.
func (n *node) releaseUnhostedRecords() {
	for partition := range protocol.PartitionID(n.verifier.Network().PartitionCount) {
		if slices.Contains(n.partitionIDs, partition) {
			continue
		}
		if err := n.launchCalls.runCall(n.getHostClaim(partition).Release); err != nil {
			n.logger.Error("cannot mark a progress record as outdated", "partition", partition, "error", newProgressError(err))
		}
	}
}

// readUnhostedRecords returns the valid records of the partitions that the node has hosted earlier.
func (n *node) readUnhostedRecords() map[protocol.PartitionID]consensus.ProgressRecord {
	records := map[protocol.PartitionID]consensus.ProgressRecord{}
	for partition := range protocol.PartitionID(n.verifier.Network().PartitionCount) {
		if slices.Contains(n.partitionIDs, partition) {
			continue
		}
		var encoded []byte
		err := n.launchCalls.runCall(func() (err error) {
			encoded, err = os.ReadFile(n.getProgressPrefix(partition) + progressFileSuffix)
			return err
		})
		if err != nil {
			continue
		}
		if record, _ := decodeProgressRecord(encoded); record.Height > 0 {
			records[partition] = record
		}
	}
	return records
}

// configureProgress connects a replica to its progress file.
func (n *node) configureProgress(set *replicaSet, config *replica.Config) error {
	partition := config.Partition
	isMarked, err := set.directory.IsMarkedUnhosted(partition)
	if err != nil {
		return err
	}
	var file *progressFile
	file, config.Progress, config.HasLaunched = n.loadProgressFile(partition)
	config.UnhostedRecords = n.readUnhostedRecords()
	set.progressFiles = append(set.progressFiles, file)
	config.Progress.WasUnhosted, config.Progress.DirectoryTime = isMarked, n.directoryTime
	if config.Progress.IsDamaged {
		n.logger.Error("the progress file is damaged or does not respond, so the log does not count as intact", "path", file.path)
	}
	config.RecordProgress = func(record consensus.ProgressRecord) error {
		file.writeRecord(record)
		if !isMarked {
			return nil
		}
		isMarked = false
		return set.directory.ClearUnhostedMark(partition)
	}
	return nil
}

// syncProgressFiles runs until ctx ends. It also gives the replicas the records whose reads have timed out.
func (n *node) syncProgressFiles(ctx context.Context) error {
	set := n.replicas.Load()
	for index, hosted := range n.listPartitions() {
		if file := set.progressFiles[index]; file.isUnread {
			go func() { // A system call cannot be cancelled, so nothing waits for this goroutine.
				if progress, hasRecord := file.readLateProgress(); hasRecord && ctx.Err() == nil {
					hosted.replica.RestoreLateProgress(progress)
				}
			}()
		}
	}
	for isRunning := set != nil; isRunning; {
		isRunning = async.Sleep(ctx, progressSyncInterval) == nil
		var warning error
		for _, file := range set.progressFiles {
			if err := file.syncFile(); err != nil {
				warning = newProgressError(err)
			}
		}
		n.warnings.setWarning(warningProgressRecord, warning)
	}
	return nil
}
