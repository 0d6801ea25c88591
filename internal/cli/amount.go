package cli

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// groupedAmounts match the amounts whose thousands separator, the first submatch, cannot be a decimal separator.
var groupedAmounts = []*regexp.Regexp{
	regexp.MustCompile(`^[1-9]\d{0,2}(,)\d{3}(?:(?:,\d{3})+|(?:,\d{3})*\.\d+)$`),
	regexp.MustCompile(`^[1-9]\d{0,2}(\.)\d{3}(?:(?:\.\d{3})+|(?:\.\d{3})*,\d+)$`),
	regexp.MustCompile(`^[1-9]\d{0,2}(?:(['’\p{Zs}])\d{3})+(?:[.,]\d+)?$`),
}

// formatDecimal returns an amount of smallest units in the currency's main unit.
func formatDecimal(amount uint64, scale uint8) string {
	digits := strconv.FormatUint(amount, 10)
	if scale == 0 {
		return digits
	}
	digits = strings.Repeat("0", max(0, int(scale)+1-len(digits))) + digits
	point := len(digits) - int(scale)
	return digits[:point] + "." + digits[point:]
}

// formatAmount is formatDecimal followed by the currency.
func formatAmount(genesis *protocol.Genesis, amount uint64) string {
	return formatDecimal(amount, genesis.Scale) + " " + genesis.Currency
}

// parseDecimal is the inverse of formatDecimal. It accepts a decimal point or comma and
// thousands separators, and refuses text in which one could be the other.
func parseDecimal(text string, scale uint8) (uint64, error) {
	const groupDigits = 3
	whole, fraction, _ := strings.Cut(strings.ReplaceAll(removeThousandsSeparators(text), ",", "."), ".")
	amount, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", max(0, int(scale)-len(fraction))), 10, 64)
	isNumber := err == nil && whole != ""
	isAmbiguous := isNumber && len(fraction) == groupDigits && len(whole) <= groupDigits && whole[0] != '0'
	switch {
	case isAmbiguous && scale >= groupDigits:
		return 0, fmt.Errorf("%q could have a decimal or a thousands separator; write 0%s for the first or %s for the second", text, text, whole+fraction)
	case isAmbiguous:
		return 0, fmt.Errorf("%q has too many decimals or a thousands separator; write %s for the second", text, whole+fraction)
	case !isNumber || len(fraction) > int(scale):
		return 0, fmt.Errorf("%.40q is not an amount with at most %d decimals and no sign, exponent or symbol", text, scale)
	}
	return amount, nil
}

// removeThousandsSeparators returns text unchanged unless it matches one of groupedAmounts.
func removeThousandsSeparators(text string) string {
	for _, pattern := range groupedAmounts {
		if match := pattern.FindStringSubmatch(text); match != nil {
			return strings.ReplaceAll(text, match[1], "")
		}
	}
	return text
}
