package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/corvane-pay/cairn/internal/protocol"
)

const (
	// PartialSuffix follows Options.SavePath in the name of the closing from which an interrupted audit resumes.
	PartialSuffix = ".partial"
	// defaultSaveInterval is the work that an interruption can lose.
	defaultSaveInterval = time.Minute
	progressInterval    = 2 * time.Second
)

// selectClosing returns the closing to start from, or nil: that of an interrupted audit if it is usable, and otherwise Options.SincePath.
func selectClosing(options *Options, genesis *protocol.Genesis) (closing *closingFile, err error) {
	isTooLate := func(closing *closingFile) bool { return !options.At.IsZero() && closing.getTime().After(options.At) }
	if options.StateOnly && (options.SincePath != "" || options.SavePath != "") {
		return nil, errors.New("an audit from the current state can neither continue nor write a closing")
	}
	if options.SincePath != "" {
		if closing, err = readClosing(options.SincePath, genesis); err != nil {
			return nil, err
		}
		if isTooLate(closing) {
			return nil, fmt.Errorf("time %s is before that of closing %s, %s", options.At.UTC(), closing.path, closing.getTime())
		}
	}
	if options.SavePath == "" {
		return closing, nil
	}
	if _, err := os.Stat(filepath.Dir(options.SavePath)); err != nil {
		return nil, fmt.Errorf("directory of the closing: %w", err)
	}
	switch partial, err := readClosing(options.SavePath+PartialSuffix, genesis); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, fmt.Errorf("%w; delete it to start again", err)
	case options.isResumable() && !isTooLate(partial) && (closing == nil || partial.timestamp > closing.timestamp):
		return partial, nil
	}
	return closing, nil
}

// isResumable reports false for an audit with evidence that a closing would leave unchecked.
func (o *Options) isResumable() bool { return o.SavePath != "" && len(o.HistoryFiles) == 0 }

func writeClosing(path string, content []byte) error {
	const mode = 0o600
	if err := renameio.WriteFile(path, content, mode, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return fmt.Errorf("write the closing: %w", err)
	}
	return nil
}

// saveClosing writes the closing of an audit that has passed.
func (a *auditor) saveClosing() error {
	if err := writeClosing(a.options.SavePath, a.encodedClosing); err != nil {
		return err
	}
	if err := os.Remove(a.options.SavePath + PartialSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// replayProgress reports and saves how far a replay has come.
type replayProgress struct {
	first, last                     protocol.Timestamp
	startTime, reportTime, saveTime time.Time
}

// recordProgress follows the batches up to timestamp. isClosing is false once the replay has passed Options.At.
func (a *auditor) recordProgress(timestamp protocol.Timestamp, isClosing bool) error {
	progress, now := &a.progress, time.Now()
	if progress.startTime.IsZero() {
		progress.first, progress.startTime, progress.reportTime, progress.saveTime = timestamp-1, now, now, now
	}
	if a.options.OnProgress != nil && now.Sub(progress.reportTime) >= progressInterval {
		operationCount, elapsed := 0, now.Sub(progress.startTime)
		for _, p := range a.partitions {
			operationCount += p.counts.Operations
		}
		remaining := time.Duration(float64(elapsed) * float64(progress.last-timestamp) / float64(timestamp-progress.first))
		a.options.OnProgress(fmt.Sprintf("replayed up to %s: %d operations, %.0f/s, about %s left",
			timestamp.Time().Format(time.RFC3339), operationCount, float64(operationCount)/elapsed.Seconds(), remaining.Round(time.Second)))
		progress.reportTime = now
	}
	if !isClosing || !a.options.isResumable() || now.Sub(progress.saveTime) < a.options.saveInterval {
		return nil
	}
	for _, p := range a.partitions {
		p.checkPrematureAcks()
	}
	progress.saveTime = now
	if len(a.report.Violations) > 0 {
		return nil // A resumed audit must find them again.
	}
	return writeClosing(a.options.SavePath+PartialSuffix, a.encodeClosing(timestamp, true))
}

// checkClosingIsContinued compares the closing's last header with the network's next one, which the replay may not reach.
func (p *partition) checkClosingIsContinued() error {
	if p.closing == nil || p.header == nil {
		return nil
	}
	next, err := p.feed.peekBatch(cut{math.MaxInt64, p.end.height})
	if next != nil && next.Certificate.Header.Parent != p.header.ComputeHash() {
		p.addViolation(CheckOrder, "batch %d of partition %d in closing %s is not on the network's history; if a disaster recovery has discarded it, delete that file",
			p.header.Height, p.id, p.closing.path)
	}
	return err
}
