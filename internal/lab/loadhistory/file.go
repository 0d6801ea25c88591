package loadhistory

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

const (
	writeBufferBytes = 1 << 20
	maxLineBytes     = 1 << 20
)

// Writer writes a history file. It is safe for concurrent use.
type Writer struct {
	mutex  sync.Mutex
	file   *os.File
	buffer *bufio.Writer
}

// OpenWriter opens the history at path. It appends to an existing file, so that one
// file can cover several runs.
func OpenWriter(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, fmt.Errorf("open history: %w", err)
	}
	return &Writer{file: file, buffer: bufio.NewWriterSize(file, writeBufferBytes)}, nil
}

// Append adds record. Close reports a failure.
func (w *Writer) Append(record Record) {
	line, err := json.Marshal(record)
	if err != nil {
		panic(fmt.Sprintf("encode history record: %v", err))
	}
	line = append(line, '\n')
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// Writes end at a line boundary, so the file of a killed process stays readable.
	// The buffer keeps its first error.
	if len(line) > w.buffer.Available() {
		_ = w.buffer.Flush()
	}
	_, _ = w.buffer.Write(line)
}

// Close flushes and closes the file, and returns the first write error.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := errors.Join(w.buffer.Flush(), w.file.Close()); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}

// ReadFile calls visit for each record of the history at path.
func ReadFile(path string, visit func(Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("read history: %w", err)
	}
	if err := errors.Join(Read(file, visit), file.Close()); err != nil {
		return fmt.Errorf("read history %s: %w", path, err)
	}
	return nil
}

// Read calls visit for each record of source, and stops at the first error.
func Read(source io.Reader, visit func(Record) error) error {
	scanner := bufio.NewScanner(source)
	scanner.Buffer(make([]byte, maxLineBytes), maxLineBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		record, err := decodeRecord(scanner.Bytes())
		if err == nil {
			err = visit(record)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	return scanner.Err()
}

func decodeRecord(line []byte) (Record, error) {
	var record Record
	switch err := json.Unmarshal(line, &record); {
	case err != nil:
		return record, err
	case record == Record{}:
		return record, errors.New("expected a start, payment, read or end record")
	case record.Start != nil && record.Start.Version != FormatVersion:
		return record, fmt.Errorf("format version is %d, expected %d", record.Start.Version, FormatVersion)
	}
	return record, nil
}
