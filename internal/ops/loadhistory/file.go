package loadhistory

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

const maxLineBytes = 1 << 20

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
