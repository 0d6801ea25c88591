package table

import (
	"bufio"
	"bytes"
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
	// indexes maps a Column's Name to its field index.
	indexes map[string]int
	ignored []string
	// missing lists the required columns that the line lacks, and repeated those that it names twice.
	missing, repeated []string
}

// findHeader consumes text up to the first line that names every required column.
func findHeader(text *bufio.Reader, columns []Column) (*header, error) {
	closest := matchHeader(nil, columns)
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
				return candidate, nil
			case len(candidate.missing) < len(closest.missing):
				closest = candidate
			}
		}
	}
	missing := strings.Join(closest.missing, ", ")
	if closest.line == 0 {
		return nil, fmt.Errorf("none of the first %d lines is a header with the columns %s", maxHeaderLine, missing)
	}
	return nil, fmt.Errorf("line %d: the header lacks %s", closest.line, missing)
}

func matchHeader(fields []string, columns []Column) *header {
	matched := &header{fieldCount: countFields(fields), indexes: map[string]int{}}
	for index, field := range fields {
		matches := func(name string) bool { return normalizeName(name) == normalizeName(field) }
		found := slices.IndexFunc(columns, func(column Column) bool { return matches(column.Name) || slices.ContainsFunc(column.Aliases, matches) })
		if found < 0 {
			if strings.TrimSpace(field) != "" {
				matched.ignored = append(matched.ignored, field)
			}
			continue
		}
		name := columns[found].Name
		if _, ok := matched.indexes[name]; ok {
			matched.repeated = append(matched.repeated, name)
		}
		matched.indexes[name] = index
	}
	for _, column := range columns {
		if _, ok := matched.indexes[column.Name]; !ok && !column.Optional {
			matched.missing = append(matched.missing, column.Name)
		}
	}
	return matched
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
