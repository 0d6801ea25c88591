package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// reserveDivisor limits a reserve to that fraction of the free space.
	reserveDivisor = 4
	// lowSpaceReserves is the free space, in units of ReserveBytes, below which IsLowOnSpace reports true.
	lowSpaceReserves = 2
	// segmentsPerRecovery is the free space, in units of SegmentBytes, that each concurrent
	// recovery requires. A segment can exceed SegmentBytes by one write.
	segmentsPerRecovery = 4
)

// spaceState shares the free space of a Directory between its recoveries and its reserves.
type spaceState struct {
	// recoveryMutex is held for writing by a recovery that must run alone.
	recoveryMutex sync.RWMutex
	recoveryCount atomic.Int64
	// reservedBytes holds the size of each reserve, by FileSystem.Path.
	reservedBytes map[string]int64
	isLow         atomic.Bool
}

// FileSystem is one of the file systems that hold a data directory.
type FileSystem struct {
	// Path is the data directory, or its first part on this file system.
	Path string
	vfs.DiskUsage
}

// ListFileSystems measures the file system of the data directory at path, and each other one that holds a labelled part.
func ListFileSystems(files vfs.FS, path string) ([]FileSystem, error) {
	info, err := files.Stat(path)
	if err != nil {
		return nil, err
	}
	parts, err := (&Directory{files: files, path: path}).listParts()
	if err != nil {
		return nil, err
	}
	systems, devices := []FileSystem{{Path: path}}, []vfs.DeviceID{info.DeviceID()}
	for _, part := range parts {
		if label, err := files.Stat(files.PathJoin(path, part, labelName)); err == nil && !slices.Contains(devices, label.DeviceID()) {
			systems, devices = append(systems, FileSystem{Path: files.PathJoin(path, part)}), append(devices, label.DeviceID())
		}
	}
	for index := range systems {
		if systems[index].DiskUsage, err = files.GetDiskUsage(systems[index].Path); err != nil {
			return nil, err
		}
	}
	return systems, nil
}

// MeasureUsage returns the size and free space of the result of ListFileSystems with the smallest free fraction.
func MeasureUsage(files vfs.FS, path string) (vfs.DiskUsage, error) {
	systems, err := ListFileSystems(files, path)
	if err != nil {
		return vfs.DiskUsage{}, err
	}
	return slices.MinFunc(systems, func(a, b FileSystem) int {
		return cmp.Compare(float64(a.AvailBytes)*float64(b.TotalBytes), float64(b.AvailBytes)*float64(a.TotalBytes))
	}).DiskUsage, nil
}

// ListFileSystems calls the function of that name. It does not wait for a file descriptor.
func (d *Directory) ListFileSystems() ([]FileSystem, error) {
	return ListFileSystems(d.baseFiles, d.path)
}

// MeasureUsage calls the function of that name. It does not wait for a file descriptor.
func (d *Directory) MeasureUsage() (vfs.DiskUsage, error) { return MeasureUsage(d.baseFiles, d.path) }

// releaseSpace deletes every reserve, and the temporary files of interrupted writes.
func (d *Directory) releaseSpace() error {
	parts, err := d.listParts()
	for _, part := range append(parts, "") {
		for _, name := range []string{reserveName, temporaryName} {
			path := d.files.PathJoin(d.path, part, name)
			// On a read-only mount, which an unhosted log may be, even the removal of an absent file fails.
			if _, statErr := d.files.Stat(path); statErr == nil {
				err = errors.Join(err, d.files.RemoveAll(path))
			}
		}
	}
	return err
}

// AllocateReserve extends the reserve on each file system toward ReserveBytes, using at most a quarter
// of the free space. Call it once every log is open, and then periodically, but not concurrently.
func (d *Directory) AllocateReserve() error {
	systems, err := d.ListFileSystems()
	if err != nil {
		return err
	}
	isLow := false
	for _, system := range systems {
		reservedBytes := d.space.reservedBytes[system.Path]
		usableBytes := int64(system.AvailBytes) + reservedBytes
		targetBytes := max(reservedBytes, min(d.options.ReserveBytes, usableBytes/reserveDivisor))
		isLow = isLow || usableBytes-targetBytes < lowSpaceReserves*d.options.ReserveBytes
		if targetBytes > reservedBytes {
			err = errors.Join(err, d.extendReserve(system.Path, targetBytes))
		}
	}
	d.space.isLow.Store(isLow)
	return err
}

// extendReserve writes no data, so its failure does not count for HasFailedWrite.
func (d *Directory) extendReserve(directory string, targetBytes int64) error {
	file, err := d.baseFiles.OpenReadWrite(d.files.PathJoin(directory, reserveName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Preallocate(0, targetBytes), file.Close())
	}
	if err != nil {
		return fmt.Errorf("allocate a disk reserve of %d bytes in %s: %w", targetBytes, directory, err)
	}
	d.space.reservedBytes[directory] = targetBytes
	return nil
}

// IsLowOnSpace reports whether the latest AllocateReserve left less than twice ReserveBytes free on a file system. It does no I/O.
func (d *Directory) IsLowOnSpace() bool { return d.space.isLow.Load() }

// acquireRecoverySpace waits until the last segment of the log at path may be copied.
// Copies are concurrent only as far as the free space holds them all.
func (d *Directory) acquireRecoverySpace(path string) (release func()) {
	requiredBytes := d.space.recoveryCount.Add(1) * segmentsPerRecovery * int64(d.options.SegmentBytes)
	lock := d.space.recoveryMutex.RLocker()
	if usage, err := d.files.GetDiskUsage(path); err != nil || usage.AvailBytes < uint64(requiredBytes) {
		lock = &d.space.recoveryMutex
	}
	lock.Lock()
	return func() {
		d.space.recoveryCount.Add(-1)
		lock.Unlock()
	}
}
