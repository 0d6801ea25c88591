package offline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/storage"
	"github.com/corvane-pay/cairn/internal/storage/historystore"
)

// Markers are empty files in the data directory.
const (
	// continuationMarkerName exists while only some of the logs may have been continued.
	continuationMarkerName = "continuing-from-store"
	// tipMarkerPrefixFormat takes a partition, and precedes the header hash with which its latest continuation ends.
	tipMarkerPrefixFormat = "continued-from-store-%d-"
)

// ErrContinuationUnavailable reports that LoadHistory has continued no log, although a store is known to be ahead of one.
var ErrContinuationUnavailable = errors.New("a history store with later batches than the logs is unavailable")

// StartingPartition is the files of one partition of a starting archive.
type StartingPartition struct {
	ID    protocol.PartitionID
	Store *storage.PartitionStore
	Log   *storage.Log
	// IsTipFromStore, which LoadHistory sets, reports that this start or an earlier one has taken the log's last batch from the end of a store.
	IsTipFromStore bool

	// requiredHeight is the end of the first verified segment that was found above the log, or 0.
	requiredHeight protocol.BatchHeight
	// storedHeight is the end of the latest search's segment, or 0. segment is that segment if it can extend the log.
	storedHeight protocol.BatchHeight
	segment      *historystore.Segment
	// outages holds the failures of the stores in the current call of LoadHistory.
	outages error
}

// HistoryLoader brings the disk of a starting archive up to its history stores.
//
// It continues all logs from the same stores, or none. After a rollback of every machine, the members rely on the
// archives' last batches, so a partition whose log stays old would otherwise continue from its backup.
type HistoryLoader struct {
	Node       *Node
	Partitions []*StartingPartition
	// DataDirectory holds the logs.
	DataDirectory string
	// CanUseGenesis suppresses ErrSnapshotUnavailable.
	CanUseGenesis bool
	Logger        *slog.Logger
}

// LoadHistory continues each log that is behind with the last segment of stores, and imports a snapshot into each partition without state.
// probeErr holds the failures of the configured stores that are not in stores. It fails with ErrContinuationUnavailable
// or ErrSnapshotUnavailable, after which the caller repeats it and must start no replica, or if ctx or the local disk does.
func (l *HistoryLoader) LoadHistory(ctx context.Context, stores []*historystore.Store, probeErr error) error {
	savedEpoch := l.Node.Verifier.LatestEpoch().Epoch
	epochErr := historystore.LoadEpochChanges(ctx, stores)
	if epochErr != nil {
		l.Logger.Warn("cannot read the committee changes of the history store", "error", epochErr)
	}
	for _, change := range l.Node.Verifier.ListEpochChanges(savedEpoch) {
		if err := l.Partitions[0].Store.SaveEpochChange(change); err != nil {
			return err
		}
	}
	for _, p := range l.Partitions {
		if p.outages = probeErr; isStoreOutage(epochErr) {
			p.outages = errors.Join(probeErr, epochErr)
		}
	}
	if err := l.continueLogs(ctx, stores, probeErr, epochErr); err != nil {
		return err
	}
	for _, p := range l.Partitions {
		if err := l.readTipMarker(p); err != nil {
			return err
		}
		err := l.Node.importLatestSnapshot(ctx, stores, p.ID, p.Store, p.Log, p.outages, l.Logger.With("partition", p.ID))
		if err != nil && (!l.CanUseGenesis || !errors.Is(err, ErrSnapshotUnavailable)) {
			return fmt.Errorf("partition %d: %w", p.ID, err)
		}
	}
	return nil
}

// continueLogs repeats the search without each store that fails in any partition, so that one store's outage does not block the others.
func (l *HistoryLoader) continueLogs(ctx context.Context, stores []*historystore.Store, probeErr, epochErr error) error {
	outages := probeErr
	for {
		failures := l.findContinuations(ctx, stores)
		if errors.Is(failures, protocol.ErrUnknownEpoch) {
			failures = errors.Join(failures, epochErr)
		}
		working := slices.DeleteFunc(slices.Clone(stores), func(store *historystore.Store) bool { return store.HasFailedRequest(failures) })
		if len(working) == len(stores) {
			break
		}
		stores, outages = working, errors.Join(outages, failures)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	isInterrupted, err := l.hasMarker(continuationMarkerName)
	if err != nil {
		return err
	}
	isBehind := slices.ContainsFunc(l.Partitions, func(p *StartingPartition) bool {
		_, last := p.Log.Bounds()
		return max(last, p.storedHeight) < p.requiredHeight
	})
	if outages != nil && (isBehind || isInterrupted && len(stores) == 0) {
		return fmt.Errorf("%w: %w", ErrContinuationUnavailable, outages)
	}
	if !isInterrupted && !slices.ContainsFunc(l.Partitions, func(p *StartingPartition) bool { return p.segment != nil }) {
		return nil
	}
	return l.appendSegments()
}

// findContinuations sets the segment of each partition, and returns the errors of the stores.
func (l *HistoryLoader) findContinuations(ctx context.Context, stores []*historystore.Store) (failures error) {
	for _, p := range l.Partitions {
		var err error
		if p.segment, err = FindContinuation(ctx, stores, p.ID, p.Log); err != nil {
			l.Logger.Warn("cannot read the end of the history store", "partition", p.ID, "error", err)
		}
		if failures = errors.Join(failures, err); isStoreOutage(err) {
			p.outages = errors.Join(p.outages, err)
		}
		if p.storedHeight = 0; p.segment == nil {
			continue
		}
		p.storedHeight = p.segment.Heights.Last
		p.requiredHeight = cmp.Or(p.requiredHeight, p.storedHeight)
		if err := l.Node.checkContinuation(ctx, stores, p.Log, p.segment); err != nil {
			l.Logger.Warn("cannot continue the log from the history store", "partition", p.ID, "error", err)
			p.segment, failures = nil, errors.Join(failures, err)
			if isStoreOutage(err) && !errors.Is(err, errForkedLog) {
				p.outages = errors.Join(p.outages, err)
			}
		}
	}
	return failures
}

func (l *HistoryLoader) appendSegments() error {
	if err := l.writeMarker(continuationMarkerName); err != nil {
		return err
	}
	for _, p := range l.Partitions {
		if p.segment == nil {
			continue
		}
		_, last := p.Log.Bounds()
		l.Logger.Info("continuing the log from the history store", "partition", p.ID, "last_height", last, "stored_height", p.storedHeight)
		if err := l.appendMarkedSegment(p); err != nil {
			return fmt.Errorf("partition %d: %w", p.ID, err)
		}
		p.segment = nil
	}
	return errors.Join(os.Remove(filepath.Join(l.DataDirectory, continuationMarkerName)), syncDirectory(l.DataDirectory))
}

// appendMarkedSegment writes the new tip marker first, and removes the earlier ones last.
func (l *HistoryLoader) appendMarkedSegment(p *StartingPartition) error {
	entries, err := os.ReadDir(l.DataDirectory)
	if err != nil {
		return err
	}
	name := formatTipMarkerName(p.segment.GetHeader(p.storedHeight))
	if err := l.writeMarker(name); err != nil {
		return err
	}
	if err := appendSegment(p.Log, p.segment); err != nil {
		return err
	}
	for _, entry := range entries {
		if entry.Name() != name && strings.HasPrefix(entry.Name(), fmt.Sprintf(tipMarkerPrefixFormat, p.ID)) {
			err = errors.Join(err, os.Remove(filepath.Join(l.DataDirectory, entry.Name())))
		}
	}
	return err
}

func (l *HistoryLoader) readTipMarker(p *StartingPartition) (err error) {
	_, last := p.Log.Bounds()
	if tip, _ := p.Log.ReadHeader(last); tip != nil {
		p.IsTipFromStore, err = l.hasMarker(formatTipMarkerName(tip))
	}
	return err
}

func formatTipMarkerName(tip *protocol.Header) string {
	return fmt.Sprintf(tipMarkerPrefixFormat, tip.Partition) + tip.ComputeHash().String()
}

func (l *HistoryLoader) hasMarker(name string) (bool, error) {
	_, err := os.Stat(filepath.Join(l.DataDirectory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (l *HistoryLoader) writeMarker(name string) error {
	return errors.Join(os.WriteFile(filepath.Join(l.DataDirectory, name), nil, 0o600), syncDirectory(l.DataDirectory))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
