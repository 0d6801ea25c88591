package table

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"slices"
)

const (
	// maxJoinedCommas is the number of commas in one row that checkSplitValues tries as parts of values.
	maxJoinedCommas = 16
	// defaultScale is the number of decimals that a number outside the column of amounts may have.
	defaultScale = 2

	unitPrefix = `^[-+(]?(?:\p{L}{0,2}\p{Sc}\p{Zs}?|\p{L}{2,3}\.?\p{Zs})?-?`
	unitSuffix = `(?:\.?[-–—]+)?\p{Zs}?(?i:%|\p{L}{0,2}\p{Sc}|\p{L}{1,3}\.?|(?:euro|dollar|pound|franc)s?)?\)?$`
)

var (
	// splitAtThousands matches a number such as 1,250.00 or 1,25,000, with any sign and unit.
	splitAtThousands = regexp.MustCompile(unitPrefix + `[1-9]\d{0,2}(?:,\d{2,3})*,\d{3}(?:\.\d+)?` + unitSuffix)
	// splitAtDecimals matches a number with a decimal comma. The submatch holds the decimals.
	splitAtDecimals = regexp.MustCompile(unitPrefix + `\d+(?:[.'’\p{Zs}]\d{3})*,(\d+)` + unitSuffix)
	splitAtDigits   = regexp.MustCompile(`^[^,]*\d(?:,\d[^,]*)+$`)
	amountPattern   = regexp.MustCompile(unitPrefix + `\d[\d.,'’\p{Zs}]*` + unitSuffix)
	integerPattern  = regexp.MustCompile(`^\d+(?:\.0)?$`)
)

// checkSplitValues returns an error if the row also has a value for every required column
// when an unquoted comma in or before one of them is read as part of a value.
func (r *Row) checkSplitValues() error {
	maxShift := min(countFields(r.fields)-r.header.requiredFieldCount, maxJoinedCommas)
	hasAmounts := slices.ContainsFunc(r.header.columns, func(column Column) bool { return column.AllowsSeparators })
	if !hasAmounts || r.header.separator != ',' || maxShift <= 0 {
		return nil
	}
	// ambiguities[shift] is not nil if the columns before index can be read with shift commas inside their values.
	ambiguities := make([]error, maxShift+1)
	for index := range r.header.requiredFieldCount {
		column := r.header.getColumn(index)
		for shift := maxShift; shift >= 0; shift-- {
			earlier, first := ambiguities[shift], index+shift
			if shift > 0 && earlier == nil {
				continue
			}
			if shift > 0 && !column.acceptsAlternative(r.getField(index), r.getField(first)) {
				ambiguities[shift] = nil
			}
			joined := r.getField(first)
			for total := shift + 1; total <= maxShift; total++ {
				joined += "," + r.getField(index+total)
				if r.canBeOneValue(column, joined) {
					ambiguities[total] = cmp.Or(earlier, fmt.Errorf("%s could be %.40s or %.40s; put it in double quotes, or separate the fields with semicolons",
						column.Name, r.getField(first), joined))
				}
			}
		}
	}
	return cmp.Or(ambiguities...)
}

// getColumn returns the column of the field at index. An unknown one is optional.
func (h *header) getColumn(index int) Column {
	for _, column := range h.columns {
		if actual, isPresent := h.indexes[column.Name]; isPresent && actual == index {
			return column
		}
	}
	return Column{Name: fmt.Sprintf("field %d", index+1), Optional: true}
}

// acceptsAlternative reports whether the column could hold alternative instead of value.
func (c Column) acceptsAlternative(value, alternative string) bool {
	if c.AllowsSeparators {
		return amountPattern.MatchString(alternative)
	}
	return c.Optional || alternative != "" && integerPattern.MatchString(alternative) == integerPattern.MatchString(value)
}

// canBeOneValue reports whether joined, which is adjacent fields with their commas, could be the value of column.
func (r *Row) canBeOneValue(column Column, joined string) bool {
	// Only a row with more commas than the header suggests a comma in text or in an ID.
	hasExtraComma := len(r.fields) > r.header.paddedFieldCount
	scale := defaultScale
	switch {
	case !bytes.Contains(r.source, []byte(joined)):
		return false
	case column.AllowsSeparators:
		scale = int(column.Scale)
	case !column.Optional:
		return hasExtraComma && splitAtThousands.MatchString(joined)
	}
	decimals := splitAtDecimals.FindStringSubmatch(joined)
	return splitAtThousands.MatchString(joined) || decimals != nil && len(decimals[1]) <= scale || hasExtraComma && splitAtDigits.MatchString(joined)
}
