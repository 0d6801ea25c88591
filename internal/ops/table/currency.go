package table

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"
	"golang.org/x/text/language"
)

var (
	// titleCurrency matches "Amounts in USD", "Currency: USD" and "(USD)".
	titleCurrency  = regexp.MustCompile(`(?:\b(?i:in|currency)\W+|[(\[])([A-Z]{3})\b`)
	titleToken     = regexp.MustCompile(`\pL+|\p{Sc}`)
	currencySymbol = regexp.MustCompile(`^\p{Sc}$`)
	// ambiguousCodes are also common words or names. A title states them only in a form that titleCurrency matches.
	ambiguousCodes = strings.Fields("ALL BAD BAM BAN BOB BOP COP CUP GEL MAD MOP PEN RON RUB SIT SOS TOP TRY")
	// labelledCurrency matches the value in "Currency: X" and "Currency,X".
	labelledCurrency = regexp.MustCompile(`(?i)(?:\bcurrency\s*[:=]|^\W*currency"?\s*[,;|\t])[\s",;|]*([^",;|\t\r\n]+)`)
	// qualifiedSymbol matches a symbol with the letters of its country, such as "US$" and "$US".
	qualifiedSymbol = regexp.MustCompile(`\b([A-Za-z]{1,3})(\p{Sc})|(\p{Sc})([A-Za-z]{1,3})\b`)
	// absentValues stand for an empty cell.
	absentValues = []string{"", "na", "none", "null"}
	// currencyHeaders name a column of currencies, whose cells may be empty.
	currencyHeaders = []string{"ccy", "curr", "währung", "devise", "moneda"}
	// attributeHeaders are parts of the names of columns whose two-letter values are no currencies.
	attributeHeaders = strings.Fields("country nationality citizenship region state lang locale role position grade team department dept initials")
	twoLetterCode    = regexp.MustCompile(`^[A-Za-z]{2}$`)
	// headerCurrency matches the code or symbol in "Amount (USD)", "amount_usd" and "Amount $".
	headerCurrency = regexp.MustCompile(`[\s_(\[]([A-Za-z]{3})[\s)\]]*$|(\p{Sc})`)
)

func isCurrencyCode(text string) bool {
	unit, err := currency.ParseISO(text)
	return err == nil && unit.String() == text
}

// checkCurrency returns an error unless text is the code expected, its symbol or its name.
func checkCurrency(text, expected string) error {
	if strings.EqualFold(text, expected) || isSymbolOf(text, expected) || slices.Contains(parseCurrencyName(text), expected) {
		return nil
	}
	return fmt.Errorf("the currency is %.40q, expected the network's %s", text, expected)
}

func isSymbolOf(text, code string) bool {
	unit, err := currency.ParseISO(code)
	if err != nil {
		return false
	}
	symbol := fmt.Sprint(currency.NarrowSymbol(unit))
	if text == symbol || text == fmt.Sprint(currency.Symbol(unit)) {
		return true
	}
	match := qualifiedSymbol.FindStringSubmatch(text)
	return match != nil && match[0] == text && strings.HasPrefix(code, strings.ToUpper(match[1]+match[4])) && strings.HasSuffix(symbol, match[2]+match[3])
}

// parseCurrencyName returns the codes that text can mean. It returns nil unless all of text names a currency.
func parseCurrencyName(text string) []string {
	const maxWordCount = 4 // "Trinidad and Tobago dollars"
	words, names := titleWord.FindAllString(text, -1), findCurrencyNames(text)
	if len(words) == 1 && len(names) == 0 {
		return findCodes(codesByAmbiguousName, words[0]) // A cell has no context.
	}
	if len(names) == 0 || len(words) > maxWordCount {
		return nil
	}
	last := names[len(names)-1]
	hasCountry := strings.Contains(last.text, " ")
	if !strings.HasSuffix(last.text, words[len(words)-1]) || !hasCountry && len(names) < len(words) {
		return nil
	}
	return last.codes
}

// checkTitleCurrency returns an error if a line above the header names a currency other than expected.
func checkTitleCurrency(title, expected string) error {
	if expected == "" {
		return nil
	}
	var stated []string
	title = qualifiedSymbol.ReplaceAllStringFunc(title, func(symbol string) string {
		stated = append(stated, symbol)
		return " " + expected + " "
	})
	stated = append(stated, slices.DeleteFunc(titleToken.FindAllString(title, -1), func(token string) bool { return !isUnambiguousCurrency(token) })...)
	for _, match := range titleCurrency.FindAllStringSubmatch(title, -1) {
		if isCurrencyCode(match[1]) {
			stated = append(stated, match[1])
		}
	}
	for _, name := range findCurrencyNames(title) {
		if !slices.Contains(name.codes, expected) {
			stated = append(stated, name.text)
		}
	}
	for _, match := range labelledCurrency.FindAllStringSubmatch(title, -1) {
		tokens := titleToken.FindAllString(match[1], -1)
		if len(tokens) > 0 && !slices.ContainsFunc(tokens, func(token string) bool { return checkCurrency(token, expected) == nil }) {
			stated = append(stated, strings.TrimSpace(match[1]))
		}
	}
	for _, text := range stated {
		if err := checkCurrency(text, expected); err != nil {
			return fmt.Errorf("%w; remove that word from the title if it is not the currency of the amounts", err)
		}
	}
	return nil
}

// isUnambiguousCurrency reports whether text is a currency symbol, or a code that is no common word.
// The code of a withdrawn currency counts only in upper case.
func isUnambiguousCurrency(text string) bool {
	code := strings.ToUpper(text)
	if !isCurrencyCode(code) || slices.Contains(ambiguousCodes, code) {
		return currencySymbol.MatchString(text)
	}
	for current := currency.Query(); text != code && current.Next(); {
		if current.Unit().String() == code {
			return true
		}
	}
	return text == code
}

// splitHeaderCurrency separates the name of an amount column from its currency, if it has one.
func splitHeaderCurrency(field, expected string) (name, unit string) {
	match := headerCurrency.FindStringSubmatch(field)
	if match == nil || match[2] == "" && !strings.EqualFold(match[1], expected) && !isCurrencyCode(strings.ToUpper(match[1])) {
		return field, ""
	}
	return strings.Replace(field, match[0], "", 1), match[1] + match[2]
}

// unknownColumn is a column that the caller does not read. It states the currency of each
// row if its name says so or, whatever its name, if it holds only the codes, symbols and names of currencies.
type unknownColumn struct {
	index int
	name  string
	// hasOtherValues reports a value that is no currency code.
	hasOtherValues bool
	// foreignCurrency is the error of the first row with another code than the expected one.
	foreignCurrency error
}

// isCurrencyValue reports whether text is a code, symbol or name of a currency, or several, as in "USD ($)".
func isCurrencyValue(text string) bool {
	if isCurrencyCode(text) || parseCurrencyName(text) != nil {
		return true
	}
	if strings.ContainsAny(text, "0123456789") {
		return false
	}
	tokens := titleToken.FindAllString(qualifiedSymbol.ReplaceAllString(strings.ReplaceAll(text, " $", "$"), " $$ "), -1)
	return len(tokens) > 0 && !slices.ContainsFunc(tokens, func(token string) bool { return !isUnambiguousCurrency(token) })
}

func (c *unknownColumn) isNamedCurrency() bool {
	return strings.Contains(strings.ToLower(c.name), "currency")
}

// isAttributeCode reports whether text is a two-letter code, such as the country FR, and not the abbreviation of a currency.
func (c *unknownColumn) isAttributeCode(text string) bool {
	if !twoLetterCode.MatchString(text) {
		return false
	}
	name := normalizeName(c.name)
	if slices.ContainsFunc(attributeHeaders, func(header string) bool { return strings.Contains(name, header) }) {
		return true
	}
	region, err := language.ParseRegion(text)
	return err == nil && region.IsCountry() && text == strings.ToUpper(text) && name != "" && name != "unit"
}

func (c *unknownColumn) checkRow(row *Row, expected string) error {
	switch text := row.getField(c.index); {
	case expected == "" || c.hasOtherValues:
	case c.isNamedCurrency():
		return checkCurrency(text, expected)
	case text == "" || strings.EqualFold(text, expected):
	case slices.Contains(currencyHeaders, normalizeName(c.name)):
		return checkCurrency(text, expected)
	case checkCurrency(text, expected) == nil || slices.Contains(absentValues, normalizeName(text)) && !currencySymbol.MatchString(text):
	case !isCurrencyValue(text) || c.isAttributeCode(text):
		c.hasOtherValues, c.foreignCurrency = true, nil
	case c.foreignCurrency == nil:
		c.foreignCurrency = fmt.Errorf("line %d: %w; delete column %q if it is not a currency", row.Line, checkCurrency(text, expected), c.name)
	}
	return nil
}
