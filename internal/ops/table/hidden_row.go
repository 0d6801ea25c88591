package table

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// valueField matches what required columns hold: a number, a time or a key.
	valueField = regexp.MustCompile(`^[\p{Sc}\s+-]*\d[\d\p{Zs}\p{Sc}.,'’:ETZ+-]*$|^[[:xdigit:]]{64}`)
	// chainIDField matches what Row.ParseUint accepts.
	chainIDField = regexp.MustCompile(`^\s*\d+(\.0)?\s*$`)
	// labelledTotal matches the end of "Total: 1,250,000.00", whose commas separate no fields.
	labelledTotal = regexp.MustCompile(`[\pL:]\s+\p{Sc}?\d{1,3}(,\d{3})+`)
	// writtenDate matches "Jan 9, 2027", whose comma separates no fields.
	writtenDate = regexp.MustCompile(`(?i)\b(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\pL*\.? \d{1,2}, 20\d\d\b`)
	// adjacentCode matches what may be the currency in "50 EUR" and "EUR 50".
	adjacentCode = regexp.MustCompile(`^[A-Za-z]{3}|[A-Za-z]{3}$`)
)

func isValueField(field string) bool {
	field = strings.TrimSpace(field)
	if code := adjacentCode.FindString(field); !valueField.MatchString(field) && isCurrencyCode(strings.ToUpper(code)) {
		field = strings.Replace(field, code, "", 1)
	}
	return valueField.MatchString(field)
}

// canBeHeaderOf reports whether line has only names, and at least as many as row has fields.
func canBeHeaderOf(line, row string) bool {
	return strings.ContainsFunc(fieldSeparators, func(separator rune) bool {
		names, fieldCount := splitLine(line, separator), countFields(splitLine(row, separator))
		return fieldCount > 1 && countFields(names) >= fieldCount && !slices.ContainsFunc(names, isValueField)
	})
}

func splitLine(line string, separator rune) []string {
	reader := newFieldReader(strings.NewReader(line), separator)
	reader.LazyQuotes = true
	fields, _ := reader.Read() // Only an empty line fails.
	return fields
}

// matchesColumns reports whether line has a value in each required column.
func (h *header) matchesColumns(line string) bool {
	fields := splitLine(line, h.separator)
	return slices.ContainsFunc(fields, chainIDField.MatchString) && !slices.ContainsFunc(h.columns, func(column Column) bool {
		index := h.indexes[column.Name]
		return !column.Optional && (index >= len(fields) || !isValueField(fields[index]))
	})
}

// matchesOtherLayout reports whether line is a row of an export with another separator or column order.
// Unless followsHeader, its values must be adjacent, which distinguishes it from "Year,2027,Month,3".
func matchesOtherLayout(line string, followsHeader bool) bool {
	for _, separator := range fieldSeparators {
		fields := splitLine(labelledTotal.ReplaceAllString(writtenDate.ReplaceAllString(line, ""), ""), separator)
		followsValue := false
		for _, field := range fields {
			isValue := isValueField(field)
			if isValue && followsValue {
				if slices.ContainsFunc(fields, chainIDField.MatchString) {
					return true
				}
				break
			}
			followsValue = isValue || followsValue && followsHeader
		}
	}
	return false
}

// checkTitles returns an error if one of titles, the lines above the header, is a data row.
// partialHeaderLine is the number of a line that names only some required columns, or 0.
func (h *header) checkTitles(titles []string, partialHeaderLine int) error {
	for index, title := range titles {
		followsHeader := partialHeaderLine > 0 && index >= partialHeaderLine ||
			slices.ContainsFunc(titles[:index], func(line string) bool { return canBeHeaderOf(line, title) })
		if h.matchesColumns(title) || matchesOtherLayout(title, followsHeader) {
			return fmt.Errorf("line %d: a data row is above the header on line %d; move it below the header, or delete it", index+1, h.line)
		}
	}
	return nil
}

// checkJoinedRows returns an error if quotation marks, such as ditto marks, have made one row of several.
func (r *Row) checkJoinedRows() error {
	if !bytes.ContainsRune(bytes.TrimSpace(r.source), '\n') {
		return nil
	}
	rowCount := 0
	for line := range strings.Lines(string(r.source)) {
		if r.header.matchesColumns(line) || r.header.matchesColumns(strings.ReplaceAll(line, `"`, "")) {
			rowCount++
		}
	}
	if rowCount > 1 {
		return fmt.Errorf(`a quoted field joins %d lines that are data rows; remove the quotation marks (")`, rowCount)
	}
	return nil
}
