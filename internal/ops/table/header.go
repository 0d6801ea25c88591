package table

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

// header is a line that names the columns.
type header struct {
	line       int
	separator  rune
	fieldCount int
	// paddedFieldCount includes the blank fields at the end of the line.
	paddedFieldCount int
	// requiredFieldCount is the number of fields up to the last required column.
	requiredFieldCount int
	columns            []Column
	// indexes maps a Column's Name to its field index.
	indexes map[string]int
	unknown []*unknownColumn
	// currency is that of the amount column, and statedCurrency the one in its header, if any.
	currency, statedCurrency string
	// missing lists the required columns that the line lacks, and repeated those that it names twice.
	missing, repeated []string
}

// findHeader consumes text up to the first line that names every required column.
func findHeader(text *bufio.Reader, columns []Column) (*header, error) {
	closest := matchHeader(nil, columns)
	var titleErr error
	var titles []string
	for line, atEnd := 1, false; line <= maxHeaderLine && !atEnd; line++ {
		content, err := text.ReadSlice('\n')
		if errors.Is(err, bufio.ErrBufferFull) {
			return nil, fmt.Errorf("line %d is longer than the limit of %d bytes", line, maxLineBytes)
		}
		if atEnd = errors.Is(err, io.EOF); err != nil && !atEnd {
			return nil, err
		}
		if bytes.ContainsRune(bytes.TrimSpace(content), '\r') {
			return nil, fmt.Errorf("line %d ends in a carriage return alone; save the file with Windows or Unix line endings", line)
		}
		for _, separator := range fieldSeparators {
			fields, _ := newFieldReader(bytes.NewReader(content), separator).Read() // A title need not be valid CSV.
			candidate := matchHeader(fields, columns)
			candidate.line, candidate.separator = line, separator
			switch {
			case len(candidate.missing) == 0 && len(candidate.repeated) > 0:
				return nil, fmt.Errorf("line %d: more than one column means %s", line, strings.Join(candidate.repeated, ", "))
			case len(candidate.missing) == 0:
				return candidate, cmp.Or(candidate.checkTitles(titles, closest.line), titleErr, candidate.checkStatedCurrency())
			case len(candidate.missing) < len(closest.missing):
				closest = candidate
			}
		}
		titles = append(titles, string(content))
		if err := checkTitleCurrency(string(content), closest.currency); err != nil {
			titleErr = fmt.Errorf("line %d: %w", line, err)
		}
	}
	missing := strings.Join(closest.missing, ", ")
	if closest.line == 0 {
		return nil, fmt.Errorf("none of the first %d lines is a header with the columns %s", maxHeaderLine, missing)
	}
	return nil, fmt.Errorf("line %d: the header lacks %s", closest.line, missing)
}

func matchHeader(fields []string, columns []Column) *header {
	matched := &header{fieldCount: countFields(fields), paddedFieldCount: len(fields), columns: columns, indexes: map[string]int{}}
	isKnown := map[int]bool{}
	for _, column := range columns {
		indexes, statedCurrency := column.findFields(fields)
		matched.currency = cmp.Or(matched.currency, column.Currency)
		matched.statedCurrency = cmp.Or(matched.statedCurrency, statedCurrency)
		if len(indexes) == 0 && !column.Optional {
			matched.missing = append(matched.missing, column.Name)
		}
		if len(indexes) > 1 {
			matched.repeated = append(matched.repeated, column.Name)
		}
		for _, index := range indexes {
			matched.indexes[column.Name], isKnown[index] = index, true
			if !column.Optional {
				matched.requiredFieldCount = max(matched.requiredFieldCount, index+1)
			}
		}
	}
	for index, field := range fields[:matched.fieldCount] {
		if !isKnown[index] {
			matched.unknown = append(matched.unknown, &unknownColumn{index: index, name: field})
		}
	}
	return matched
}

// findFields returns the indexes of the header fields that name c. If there are
// none, it returns those that name c together with a currency, and that currency.
func (c Column) findFields(fields []string) (indexes []int, statedCurrency string) {
	var indexesWithCurrency []int
	for index, field := range fields {
		name, unit := field, ""
		if c.Currency != "" {
			name, unit = splitHeaderCurrency(field, c.Currency)
		}
		matches := func(candidate string) bool { return normalizeName(candidate) == normalizeName(name) }
		switch {
		case !matches(c.Name) && !slices.ContainsFunc(c.Aliases, matches):
		case unit == "":
			indexes = append(indexes, index)
		default:
			indexesWithCurrency, statedCurrency = append(indexesWithCurrency, index), unit
		}
	}
	if len(indexes) > 0 {
		return indexes, ""
	}
	return indexesWithCurrency, statedCurrency
}

func (h *header) checkStatedCurrency() error {
	if err := checkCurrency(cmp.Or(h.statedCurrency, h.currency), h.currency); err != nil {
		return fmt.Errorf("line %d: %w", h.line, err)
	}
	return nil
}

// classifyUnknownColumns returns, after the last row, the names of the columns that were
// ignored, and an error for each column of currency codes that has a foreign one.
func (h *header) classifyUnknownColumns() (ignored []string, err error) {
	for _, column := range h.unknown {
		if column.foreignCurrency != nil {
			err = errors.Join(err, column.foreignCurrency)
		} else if strings.TrimSpace(column.name) != "" && (h.currency == "" || !column.isNamedCurrency()) {
			ignored = append(ignored, column.name)
		}
	}
	return ignored, err
}

// normalizeName keeps only the letters and digits of name, in lower case.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}
