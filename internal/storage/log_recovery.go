package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Recovered is what OpenLog found beside the certified batches.
type Recovered struct {
	VotingState []byte
	// Bodies holds the uncertified bodies by header hash.
	Bodies map[protocol.Hash][]byte
	// Empty reports a new log. Damaged reports that records which had been synced
	// were lost. The voting state is then dropped, so that the loss stays visible.
	Empty, Damaged bool
}

// OpenLog opens or creates the log in directory. It rewrites the valid part of
// the last segment, because the page cache can hold bytes whose fsync failed.
// It discards no bytes: it closes a damaged segment unchanged, and moves a torn tail to a remnant.
func OpenLog(files vfs.FS, directory string, segmentBytes int, faults *fault.Injector) (*Log, Recovered, error) {
	log, err := newLog(files, directory)
	if err != nil {
		return nil, Recovered{}, err
	}
	log.segmentBytes, log.faults = segmentBytes, faults
	recovered, err := log.recoverSegments()
	if err != nil {
		return nil, Recovered{}, fmt.Errorf("open batch log %s: %w", directory, err)
	}
	return log, recovered, nil
}

func newLog(files vfs.FS, directory string) (*Log, error) {
	indexes, err := lru.New[segmentID, []batchExtents](cachedIndexCount)
	log := &Log{files: files, directory: directory, indexes: indexes}
	log.integrity.released, log.integrity.skipped = log.loadRanges(releasedName), log.loadRanges(skippedName)
	return log, err
}

func (l *Log) recoverSegments() (Recovered, error) {
	if err := createDirectory(l.files, l.directory); err != nil {
		return Recovered{}, err
	}
	view, obsolete, err := l.listSegments()
	if err := errors.Join(err, l.removeSegments(obsolete)); err != nil {
		return Recovered{}, err
	}
	if len(view.firsts) == 0 {
		return Recovered{Empty: true}, l.startSegment(logView{firsts: []protocol.BatchHeight{1}}, nil)
	}
	content, scan, err := l.loadSegment(view.getLastSegment())
	if err != nil {
		return Recovered{}, err
	}
	entries := scan.listRecoveredEntries(content)
	if scan.isDamaged && len(scan.batches) > 0 {
		view.firsts = append(view.firsts, scan.getNextHeight())
	} else if scan.hasUnreadableBlock {
		if err := l.linkToRemnant(l.getPath(view.getLastSegment()), max(scan.maxHeight+1, scan.getNextHeight())); err != nil {
			return Recovered{}, err
		}
	} else if tail := content[scan.validBytes:]; len(bytes.TrimRight(tail, "\x00")) > 0 {
		if err := l.writeRemnant(tail, max(scan.maxHeight+1, scan.getNextHeight())); err != nil {
			return Recovered{}, err
		}
	}
	if err := l.startSegment(view, entries); err != nil {
		return Recovered{}, err
	}
	l.initializeIntegrity(scan, l.active.getNextHeight()-1)
	return l.active.copyRecovered(scan.isDamaged), nil
}

func (l *Log) loadSegment(id segmentID) ([]byte, segmentScan, error) {
	content, unreadableCount, err := readAvailableBlocks(l.files, l.getPath(id))
	if err != nil {
		return nil, segmentScan{}, err
	}
	scan, err := scanSegment(id.first, bytes.NewReader(content), len(content))
	if unreadableCount > 0 { // An unreadable block may hold later writes, so it is never a torn tail.
		scan.isDamaged, scan.hasUnreadableBlock = true, true
	}
	return content, scan, err
}

// listRecoveredEntries returns the entries with which the log continues after the segment
// content, which they alias: its valid prefix, or only its uncertified bodies if it is damaged.
func (s *segmentScan) listRecoveredEntries(content []byte) (entries []Entry) {
	if s.isDamaged {
		for _, body := range s.uncertified {
			entry, _ := parseRecord(content[body.extent.offset:])
			entries = append(entries, entry)
		}
		return entries
	}
	for offset := 0; offset < s.validBytes; {
		entry, _ := parseRecord(content[offset:])
		entries, offset = append(entries, entry), offset+recordHeaderBytes+len(entry.Data)
	}
	return entries
}

// initializeIntegrity takes the scan of the segment that was last when the log was opened, and the log's last height.
func (l *Log) initializeIntegrity(scan segmentScan, last protocol.BatchHeight) {
	l.integrity.unverified = protocol.NewBatchRanges(1, last)
	l.integrity.recordResult(protocol.NewBatchRanges(scan.first, last), scan.listIntactRanges())
}

// readLiveSegment reads the last segment while another process may append to it. One read can
// miss a write and see a later one, so damage counts only if a second read finds it at the same offset.
func (l *Log) readLiveSegment(id segmentID) ([]batchExtents, Recovered, error) {
	for previousBytes := -1; ; {
		content, scan, err := l.loadSegment(id)
		if err != nil {
			return nil, Recovered{}, err
		}
		if scan.isDamaged && scan.validBytes != previousBytes {
			previousBytes = scan.validBytes
			continue
		}
		index := segmentIndex{first: scan.first}
		for _, entry := range scan.listRecoveredEntries(content) {
			if err := index.addEntry(entry); err != nil {
				return nil, Recovered{}, err
			}
		}
		if scan.isDamaged {
			index.batches = scan.batches
		}
		l.initializeIntegrity(scan, index.getNextHeight()-1)
		return index.batches, index.copyRecovered(scan.isDamaged), nil
	}
}

func (s *segmentIndex) copyRecovered(isDamaged bool) Recovered {
	recovered := Recovered{VotingState: slices.Clone(s.votingState), Bodies: map[protocol.Hash][]byte{}, Damaged: isDamaged}
	for _, body := range s.uncertified {
		recovered.Bodies[body.entry.HeaderHash] = slices.Clone(body.entry.Data)
	}
	return recovered
}

// listSegments returns the segments of the latest generation, and those of earlier ones.
func (l *Log) listSegments() (view logView, obsolete []segmentID, err error) {
	names, err := l.files.List(l.directory)
	if err != nil {
		return view, nil, err
	}
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		var id segmentID
		if _, parseErr := fmt.Sscanf(name, segmentNameFormat, &id.generation, &id.first); parseErr != nil {
			continue
		}
		if len(view.firsts) == 0 || id.generation == view.generation {
			view.generation, view.firsts = id.generation, append(view.firsts, id.first)
		} else {
			obsolete = append(obsolete, id)
		}
	}
	slices.Reverse(view.firsts)
	return view, obsolete, nil
}
