package storage

import (
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// recoveriesName is the directory with one resume record for each recovery.
const recoveriesName = "recoveries"

// SaveResumeStatement durably records that the node has accepted statement.
func (d *Directory) SaveResumeStatement(statement *protocol.ResumeStatement) error {
	directory := d.files.PathJoin(d.path, recoveriesName)
	if err := createDirectory(d.files, directory); err != nil {
		return err
	}
	name, content := statement.EncodeRecord()
	return writeFile(d.files, d.files.PathJoin(directory, name), content)
}

// LoadResumeStatements gives the saved statements to verifier. It skips a damaged record,
// which the node replaces once its peers or its history stores have supplied the statement.
func (d *Directory) LoadResumeStatements(verifier *protocol.Verifier) error {
	directory := d.files.PathJoin(d.path, recoveriesName)
	names, err := listIfExists(d.files, directory)
	for _, name := range names {
		if !strings.HasSuffix(name, protocol.ResumeRecordSuffix) {
			continue
		}
		content, err := readFile(d.files, d.files.PathJoin(directory, name))
		if err != nil {
			return err
		}
		if statement, err := protocol.DecodeResumeRecord(name, content); err == nil {
			verifier.AcceptResumeStatement(statement)
		}
	}
	return err
}

// DiscardBatchesAfter durably ends the log at batch last, with votingState. It keeps the segments
// that it removes as remnants. Nothing else may use the log meanwhile. It can be repeated after a crash.
func (l *Log) DiscardBatchesAfter(last protocol.BatchHeight, votingState []byte) error {
	if err := l.Append([]Entry{{Kind: EntryVotingState, Data: votingState}}); err != nil {
		return err
	}
	_, previousLast := l.Bounds()
	if previousLast <= last {
		return nil
	}
	view := l.view.Load()
	for _, first := range view.firsts {
		if first <= last {
			continue
		}
		content, err := readFile(l.files, l.getPath(segmentID{view.generation, first}))
		if err == nil {
			err = l.writeRemnant(content, previousLast)
		}
		if err != nil {
			return err
		}
	}
	return l.Reset(last + 1)
}
