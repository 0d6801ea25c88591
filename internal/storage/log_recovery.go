package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/corvane-pay/cairn/internal/lab/fault"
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
	return &Log{files: files, directory: directory, indexes: indexes}, err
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
	last := view.getLastSegment()
	content, err := readFile(l.files, l.getPath(last))
	if err != nil {
		return Recovered{}, err
	}
	validBytes := indexSegment(last.first, content).size
	isDamaged := hasMarkerAfter(content, validBytes)
	var entries []Entry
	for offset := 0; offset < validBytes; {
		entry, _ := parseRecord(content[offset:])
		offset += recordHeaderBytes + len(entry.Data)
		if !isDamaged || entry.Kind != EntryVotingState {
			entries = append(entries, entry)
		}
	}
	if err := l.startSegment(view, entries); err != nil {
		return Recovered{}, err
	}
	return l.active.copyRecovered(isDamaged), nil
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
