package storage

import (
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// recoveriesName is the directory with one resume record for each recovery.
const recoveriesName = "recoveries"

// SaveResumeStatement durably records that the node has accepted statement. It is safe for concurrent use.
func (d *Directory) SaveResumeStatement(statement *protocol.ResumeStatement) error {
	d.recoveriesMutex.Lock()
	defer d.recoveriesMutex.Unlock()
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
	statements, err := d.readResumeStatements()
	for _, statement := range statements {
		verifier.AcceptResumeStatement(statement)
	}
	return err
}

// ReadResumeStatements returns the saved statements, except those whose record is damaged.
func (r *ReadOnlyDirectory) ReadResumeStatements() ([]*protocol.ResumeStatement, error) {
	return r.directory.readResumeStatements()
}

func (d *Directory) readResumeStatements() (statements []*protocol.ResumeStatement, _ error) {
	directory := d.files.PathJoin(d.path, recoveriesName)
	names, err := listIfExists(d.files, directory)
	for _, name := range names {
		if !strings.HasSuffix(name, protocol.ResumeRecordSuffix) {
			continue
		}
		content, err := readFile(d.files, d.files.PathJoin(directory, name))
		if err != nil {
			return nil, err
		}
		if statement, err := protocol.DecodeResumeRecord(name, content); err == nil {
			statements = append(statements, statement)
		}
	}
	return statements, err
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
