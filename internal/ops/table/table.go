package table

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/corvane-pay/cairn/internal/ops/config"
)

const (
	// maxHeaderLine is the last line on which the header is looked for.
	maxHeaderLine = 50
	maxLineBytes  = 1 << 16
	// MaxFileBytes is the size of the largest file.
	MaxFileBytes = 4 << 30
	// maxReportedErrors is the number of bad rows at which Read stops.
	maxReportedErrors = 20
	// maxFloatDigits is the length up to which a float64 holds every whole number exactly.
	maxFloatDigits = 15

	fieldSeparators  = ",;\t|"
	numberSeparators = ".,' \u00a0\u202f"
)

// Column describes one column. Headers match whatever their letter case, spaces and punctuation.
type Column struct {
	Name    string
	Aliases []string
	// Optional columns may be absent, and then read as empty.
	Optional bool
	// Currency, if not empty, marks the table's column of amounts. A table that states
	// another currency in its title, its header or an unknown column is refused.
	Currency string
	// AllowsSeparators marks numbers that may have thousands separators and up to Scale decimals.
	// In a table with such a column, a row is refused if one of its commas could be part of a value.
	AllowsSeparators bool
	Scale            uint8
}

// Row is one data row. It is valid only during the call that receives it.
type Row struct {
	// Line is the row's line number, from 1.
	Line   int
	header *header
	fields []string
	// source is the text of the row, with its quotes.
	source []byte
	err    error
}

// Read calls visit for each row of source that is not empty. It accepts UTF-8 and
// UTF-16 with a byte order mark; commas, semicolons, tabs or bars between fields;
// title lines above the header; and columns in any order.
//
// It continues after a bad row and returns the errors of all, each with its line
// number, so the caller must apply nothing until Read has returned nil. It also
// returns the header's unknown columns, which the caller should report as ignored.
func Read(source io.Reader, columns []Column, visit func(*Row) error) (ignored []string, err error) {
	limited := &io.LimitedReader{R: source, N: MaxFileBytes + 1}
	text := bufio.NewReaderSize(config.NewTextReader(limited), maxLineBytes)
	header, err := findHeader(text, columns)
	if err != nil {
		return nil, err
	}
	var unparsed bytes.Buffer
	reader, row := newFieldReader(io.TeeReader(text, &unparsed), header.separator), &Row{header: header}
	var failures []error
	for len(failures) < maxReportedErrors {
		startOffset := reader.InputOffset()
		row.fields, err = reader.Read()
		row.source = unparsed.Next(int(reader.InputOffset() - startOffset))
		if limited.N == 0 {
			return nil, fmt.Errorf("file is larger than the limit of %d bytes", int64(MaxFileBytes))
		}
		if errors.Is(err, io.EOF) {
			ignored, err = header.classifyUnknownColumns()
			return ignored, errors.Join(append(failures, err)...)
		}
		if invalid, ok := errors.AsType[*csv.ParseError](err); ok {
			row.Line, err = header.line+invalid.StartLine, invalid.Err
		} else if err != nil {
			return nil, err
		} else {
			line, _ := reader.FieldPos(0)
			row.Line, row.err = header.line+line, nil
			err = row.visitIfNotEmpty(visit)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("line %d: %w", row.Line, err))
		}
	}
	return nil, errors.Join(append(failures, fmt.Errorf("stopped after %d errors", maxReportedErrors))...)
}

// ReadFile is Read for the file at path.
func ReadFile(path string, columns []Column, visit func(*Row) error) (ignored []string, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	ignored, err = Read(file, columns, visit)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return ignored, nil
}

func newFieldReader(source io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(source)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	// Trimming would also remove the tab that follows an empty field.
	reader.TrimLeadingSpace = separator != '\t'
	return reader
}

func (r *Row) visitIfNotEmpty(visit func(*Row) error) error {
	switch count := countFields(r.fields); {
	case count == 0:
		return nil
	case count > r.header.fieldCount:
		return fmt.Errorf("row has %d fields but the header has %d; a value contains an unquoted %q", count, r.header.fieldCount, r.header.separator)
	}
	if err := r.checkJoinedRows(); err != nil {
		return err
	}
	if err := r.checkSplitValues(); err != nil {
		return err
	}
	for _, column := range r.header.unknown {
		if err := column.checkRow(r, r.header.currency); err != nil {
			return err
		}
	}
	err := visit(r)
	return cmp.Or(r.err, err)
}

// getField returns the field at index without surrounding space. A row may omit its last fields.
func (r *Row) getField(index int) string {
	if index >= len(r.fields) {
		return ""
	}
	return strings.TrimSpace(r.fields[index])
}

// countFields returns the number of fields up to the last one that is not blank.
func countFields(fields []string) int {
	count := len(fields)
	for count > 0 && strings.TrimSpace(fields[count-1]) == "" {
		count--
	}
	return count
}

// GetText returns the value in column without surrounding space. Invalid UTF-8 fails the row.
func (r *Row) GetText(column string) string {
	index, ok := r.header.indexes[column]
	if !ok {
		return ""
	}
	text := r.getField(index)
	if !utf8.ValidString(text) {
		r.err = cmp.Or(r.err, fmt.Errorf("%s is not valid UTF-8; save the file as \"CSV UTF-8\"", column))
	}
	return text
}

// ParseUint returns the whole number in column, which may end in ".0" as data frame
// libraries write a column with empty cells. Any other value fails the row and reads as 0.
func (r *Row) ParseUint(column string) uint64 {
	text := r.GetText(column)
	if digits := strings.TrimSuffix(text, ".0"); digits != "" && len(digits) <= maxFloatDigits {
		text = digits
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err == nil {
		return value
	}
	cause := "is not a whole number"
	switch {
	case text == "":
		cause = "is empty"
	case errors.Is(err, strconv.ErrRange):
		cause = "does not fit 64 bits"
	case !strings.ContainsAny(text, "0123456789") || strings.Trim(text, "0123456789+-eE"+numberSeparators) != "":
	case text[0] == '-':
		cause = "is negative"
	case strings.Contains(strings.ToUpper(text), "E+"):
		cause = "is in scientific notation, which loses digits; format the column as text"
	case strings.ContainsAny(text, numberSeparators):
		cause = "has a decimal or thousands separator; write only digits, and amounts in the currency's smallest unit"
	}
	r.err = cmp.Or(r.err, fmt.Errorf("%s %.40q %s", column, text, cause))
	return 0
}
