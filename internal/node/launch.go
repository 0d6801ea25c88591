package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/corvane-pay/cairn/internal/async"
	"github.com/corvane-pay/cairn/internal/node/config"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
)

const (
	// launchDirectory, beside key_file, has a progress file for each partition that the node hosts. A key outlasts
	// the wipe or the rollback of data_directory, so these files show that the remaining data is old.
	launchDirectory = config.LaunchDirectory
	// progressFileSuffix follows the name of the empty file with which earlier releases recorded only the launch.
	progressFileSuffix    = "-progress"
	progressFormatVersion = 1
	// progressSyncInterval bounds the age of a progress record after a power loss. A crash of the process loses no update.
	progressSyncInterval = time.Second
)

// progressContent is the content of a progress file, before its CRC-32. It fits in one disk sector.
type progressContent struct {
	Version uint8
	Record  consensus.ProgressRecord
}

// progressFile stores one partition's consensus.ProgressRecord. It is overwritten in
// place, so an update needs no free space. writeRecord may run concurrently with syncFile.
type progressFile struct {
	path    string
	isDirty atomic.Bool
	// writeErr holds the result of the latest write.
	writeErr atomic.Pointer[error]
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

func encodeProgressRecord(record consensus.ProgressRecord) []byte {
	content, _ := binary.Append(nil, binary.BigEndian, progressContent{progressFormatVersion, record}) // Every field has a fixed size.
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
}

// openProgressFile reads or creates the progress file for pathPrefix. hasLaunched is false only if
// the partition is known not to have run on this node, or if progress.Err is set.
func openProgressFile(pathPrefix string) (file *progressFile, progress consensus.Progress, hasLaunched bool) {
	file = &progressFile{path: pathPrefix + progressFileSuffix}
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
		var content progressContent
		_, decodeErr := binary.Decode(encoded, binary.BigEndian, &content)
		isValid := decodeErr == nil && string(encodeProgressRecord(content.Record)) == string(encoded)
		if isValid {
			progress.Record = content.Record
		}
		hasLaunched = hasLaunched || !isValid || progress.Record.Height > 0
		err = file.writeContent(encoded)
	}
	if err = cmp.Or(err, legacyErr); err != nil {
		progress.Err = newProgressError(err)
	}
	file.writeErr.Store(&err)
	return file, progress, hasLaunched
}

func newProgressError(cause error) error {
	return fmt.Errorf("cannot record the node's progress in the directory %q beside key_file: %w", launchDirectory, cause)
}

func (p *progressFile) writeRecord(record consensus.ProgressRecord) {
	p.writeErr.Store(new(p.writeContent(encodeProgressRecord(record))))
}

// writeContent opens the file for each write, so that it also replaces one that was deleted.
func (p *progressFile) writeContent(encoded []byte) error {
	defer p.isDirty.Store(true)
	file, err := os.OpenFile(p.path, os.O_WRONLY, 0)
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

// syncFile makes the latest write durable, or returns why it is not.
func (p *progressFile) syncFile() error {
	if err := *p.writeErr.Load(); err != nil || !p.isDirty.Swap(false) {
		return err
	}
	return syncPath(p.path)
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// configureProgress connects a replica to its progress file.
func (n *node) configureProgress(set *replicaSet, config *replica.Config) error {
	partition := config.Partition
	isMarked, err := set.directory.IsMarkedUnhosted(partition)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%s-%d", n.verifier.Network().ID, partition)
	var file *progressFile
	file, config.Progress, config.HasLaunched = openProgressFile(filepath.Join(filepath.Dir(n.config.KeyFile), launchDirectory, name))
	set.progressFiles = append(set.progressFiles, file)
	config.Progress.WasUnhosted = isMarked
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

// syncProgressFiles runs until ctx ends.
func (n *node) syncProgressFiles(ctx context.Context) error {
	set := n.replicas.Load()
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
