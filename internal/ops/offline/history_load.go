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

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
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

// maxForkCheckAttempts is the number of searches in which only a fork check fails, after which the archive starts with its old logs.
const maxForkCheckAttempts = 2

// ErrContinuationUnavailable reports that LoadHistory has continued no log, although a store is known to be ahead of one.
var ErrContinuationUnavailable = errors.New("a history store with later batches than the logs is unavailable")

// StartingPartition is the files of one partition of a starting archive.
type StartingPartition struct {
	ID    protocol.PartitionID
	Store *storage.PartitionStore
	Log   *storage.Log
	// IsImportDeferred reports that LoadHistory has left the partition without state. The caller must later
	// restore it from peers, or call ImportSnapshot.
	IsImportDeferred bool

	// requiredHeight is the end of the first verified segment that was found above the log, or 0.
	requiredHeight protocol.BatchHeight
	// storedHeight is the end of the latest search's segment, or 0, and lastCertificate its certificate. segment is that segment if it can extend the log.
	storedHeight    protocol.BatchHeight
	lastCertificate *protocol.Certificate
	segment         *historystore.Segment
	// outages holds the failures of the stores in the current call of LoadHistory.
	outages error
}

// HistoryLoader brings the disk of a starting archive up to its history stores.
//
// It continues all logs from the same stores, or none. After a rollback of every machine, the members rely on the
// archives' last batches, so a partition whose log stays old would otherwise continue from its backup. If only a fork
// check keeps failing, it continues none and saves the result of ReadStoredEnd, because one unreadable segment must not block the start.
type HistoryLoader struct {
	Node       *Node
	Partitions []*StartingPartition
	// DataDirectory holds the logs.
	DataDirectory string
	// CanUseGenesis suppresses ErrSnapshotUnavailable.
	CanUseGenesis bool
	// MaxSnapshotLag, unless it is 0, is the number of batches after the latest snapshot above which its import is deferred.
	MaxSnapshotLag protocol.BatchHeight
	Logger         *slog.Logger

	// failedForkCheckCount counts the calls of LoadHistory in which listStoredEnds has had a result.
	failedForkCheckCount int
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
		if p.IsImportDeferred = l.isSnapshotOutdated(ctx, stores, p); p.IsImportDeferred {
			continue
		}
		if err := l.ImportSnapshot(ctx, stores, p.outages, p); err != nil {
			return err
		}
	}
	return nil
}

// ImportSnapshot imports the latest valid snapshot, if p has no state and stores have one. outages holds the earlier
// failures of the configured stores. It fails with ErrSnapshotUnavailable, or if the local disk does.
func (l *HistoryLoader) ImportSnapshot(ctx context.Context, stores []*historystore.Store, outages error, p *StartingPartition) error {
	err := l.Node.importLatestSnapshot(ctx, stores, p.ID, p.Store, p.Log, outages, l.Logger.With("partition", p.ID))
	if err != nil && (!l.CanUseGenesis || !errors.Is(err, ErrSnapshotUnavailable)) {
		return fmt.Errorf("partition %d: %w", p.ID, err)
	}
	return nil
}

// isSnapshotOutdated reports that p needs state, and that a restore from peers would replace the latest snapshot at once.
func (l *HistoryLoader) isSnapshotOutdated(ctx context.Context, stores []*historystore.Store, p *StartingPartition) bool {
	if l.MaxSnapshotLag == 0 || p.outages != nil || len(versions.ListSavepoints(p.Store)) > 0 {
		return false
	}
	_, last := p.Log.Bounds()
	if tip, err := p.Log.ReadHeader(last); err != nil || !tip.HasVersion(protocol.Version4) {
		return false
	}
	snapshots, err := ListStoredSnapshots(ctx, stores, p.ID)
	return err == nil && len(snapshots) > 0 && snapshots[len(snapshots)-1].Height+l.MaxSnapshotLag < last
}

// continueLogs repeats the search without each store that fails in any partition, so that one store's outage does not block the others.
func (l *HistoryLoader) continueLogs(ctx context.Context, stores []*historystore.Store, probeErr, epochErr error) error {
	outages := probeErr
	var storedEnds []*protocol.Certificate
	for isFirstSearch := true; ; isFirstSearch = false {
		searchErr, checkErr := l.findContinuations(ctx, stores)
		if isFirstSearch {
			storedEnds = l.listStoredEnds(stores, searchErr)
		}
		failures := errors.Join(searchErr, checkErr)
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
	isInterrupted, err := hasMarker(l.DataDirectory, continuationMarkerName)
	if err != nil {
		return err
	}
	isBehind := slices.ContainsFunc(l.Partitions, func(p *StartingPartition) bool {
		_, last := p.Log.Bounds()
		return max(last, p.storedHeight) < p.requiredHeight
	})
	if outages != nil && (isBehind || isInterrupted && len(stores) == 0) {
		if storedEnds != nil {
			l.failedForkCheckCount++
		}
		if storedEnds == nil || isInterrupted || l.failedForkCheckCount < maxForkCheckAttempts {
			return fmt.Errorf("%w: %w", ErrContinuationUnavailable, outages)
		}
		l.Logger.Warn("starting below the end of the history store, so the peers must have the later batches", "error", outages)
		for index, p := range l.Partitions {
			p.segment = nil
			if err := l.saveStoredEnd(storedEnds[index]); err != nil {
				return err
			}
		}
		return nil
	}
	if !isInterrupted && !slices.ContainsFunc(l.Partitions, func(p *StartingPartition) bool { return p.segment != nil }) {
		return nil
	}
	return l.appendSegments()
}

// listStoredEnds returns each partition's lastCertificate if those can replace the continuation in fence answers, or nil.
// searchErr is the result of findContinuations.
func (l *HistoryLoader) listStoredEnds(stores []*historystore.Store, searchErr error) (storedEnds []*protocol.Certificate) {
	if errors.Is(searchErr, protocol.ErrUnknownEpoch) || slices.ContainsFunc(stores, func(store *historystore.Store) bool { return store.HasFailedRequest(searchErr) }) {
		return nil // The end of some partition is unknown.
	}
	for _, p := range l.Partitions {
		_, last := p.Log.Bounds()
		// Peers can ignore a certificate of an earlier epoch, and a snapshot is imported only below the log's end.
		isOldEpoch := p.lastCertificate != nil && p.lastCertificate.Header.Epoch < l.Node.Verifier.LatestEpoch().Epoch
		if isOldEpoch || len(versions.ListSavepoints(p.Store)) == 0 || max(last, p.storedHeight) < p.requiredHeight {
			return nil
		}
		storedEnds = append(storedEnds, p.lastCertificate)
	}
	return storedEnds
}

// findContinuations sets the segment of each partition. It returns the errors of the searches for the last segments, and of the fork checks.
func (l *HistoryLoader) findContinuations(ctx context.Context, stores []*historystore.Store) (searchErr, checkErr error) {
	for _, p := range l.Partitions {
		var err error
		if p.segment, err = FindContinuation(ctx, stores, p.ID, p.Log); err != nil {
			l.Logger.Warn("cannot read the end of the history store", "partition", p.ID, "error", err)
		}
		if searchErr = errors.Join(searchErr, err); isStoreOutage(err) {
			p.outages = errors.Join(p.outages, err)
		}
		if p.storedHeight, p.lastCertificate = 0, nil; p.segment == nil {
			continue
		}
		p.storedHeight, p.lastCertificate = p.segment.Heights.Last, p.segment.Certificates[len(p.segment.Certificates)-1]
		p.requiredHeight = cmp.Or(p.requiredHeight, p.storedHeight)
		if err := l.Node.checkContinuation(ctx, stores, p.Log, p.segment); err != nil {
			l.Logger.Warn("cannot continue the log from the history store", "partition", p.ID, "error", err)
			p.segment, checkErr = nil, errors.Join(checkErr, err)
			if isStoreOutage(err) && !errors.Is(err, errForkedLog) {
				p.outages = errors.Join(p.outages, err)
			}
		}
	}
	return searchErr, checkErr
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

// saveStoredEnd does nothing if certificate is nil, or older than the saved one, which may be from a store that is absent now.
func (l *HistoryLoader) saveStoredEnd(certificate *protocol.Certificate) error {
	if certificate == nil {
		return nil
	}
	header := &certificate.Header
	if saved, _ := ReadStoredEnd(l.DataDirectory, header.Partition); saved != nil &&
		cmp.Or(cmp.Compare(saved.Header.Timestamp, header.Timestamp), cmp.Compare(saved.Header.Height, header.Height)) > 0 {
		return nil
	}
	path := formatStoredEndPath(l.DataDirectory, header.Partition)
	return errors.Join(config.WriteFile(path, codec.Encode(certificate), config.PublicFileMode), syncDirectory(l.DataDirectory))
}

// ReadStoredEnd returns the certificate of the stores' last batch, if a failed read has kept the log of partition below it at any start, or nil.
// The replica must present it to its peers, which would otherwise take the log's end for the archive's latest state.
func ReadStoredEnd(dataDirectory string, partition protocol.PartitionID) (*protocol.Certificate, error) {
	path := formatStoredEndPath(dataDirectory, partition)
	encoded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	certificate, err := codec.Decode[protocol.Certificate](encoded)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged; delete it once the archive's history stores are readable: %w", path, err)
	}
	return certificate, nil
}

func formatStoredEndPath(dataDirectory string, partition protocol.PartitionID) string {
	return filepath.Join(dataDirectory, fmt.Sprint("stored-end-", partition))
}

// IsTipFromStore reports whether any start of the archive with dataDirectory has taken tip from the end of a history store.
func IsTipFromStore(dataDirectory string, tip *protocol.Header) (bool, error) {
	return hasMarker(dataDirectory, formatTipMarkerName(tip))
}

func formatTipMarkerName(tip *protocol.Header) string {
	return fmt.Sprintf(tipMarkerPrefixFormat, tip.Partition) + tip.ComputeHash().String()
}

func hasMarker(dataDirectory, name string) (bool, error) {
	_, err := os.Stat(filepath.Join(dataDirectory, name))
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
