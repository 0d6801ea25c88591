package table

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"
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
	// currencyName matches a common name of a currency, after the word that may name its country.
	currencyName = regexp.MustCompile(`(?i)(?:([\pL.]+)\s+)?\b(dollar|euro|franc|pound|sterling|peso|rupee|yen|yuan|renminbi|krona|kronor|krone|kroner|zloty|forint|lira|ruble|rouble|dirham|dinar|shekel)s?(?:\PL|$)`)
	// codesByName lists the currencies that each of those names, and each country, can mean.
	codesByName = map[string]string{
		"dollar": "USD CAD AUD NZD SGD HKD TWD BBD BMD BND BSD BZD FJD GYD JMD KYD LRD NAD SBD SRD TTD XCD", "euro": "EUR",
		"franc": "CHF XAF XOF XPF BIF CDF DJF GNF KMF RWF", "pound": "GBP EGP FKP GIP LBP SDG SHP SSP SYP", "sterling": "GBP",
		"peso": "ARS CLP COP CUP DOP MXN PHP UYU", "rupee": "INR LKR MUR NPR PKR SCR", "yen": "JPY", "yuan": "CNY", "renminbi": "CNY",
		"krona": "SEK ISK", "kronor": "SEK", "krone": "DKK NOK", "kroner": "DKK NOK", "zloty": "PLN", "forint": "HUF", "lira": "TRY",
		"ruble": "RUB BYN", "rouble": "RUB BYN", "dirham": "AED MAD", "dinar": "BHD DZD IQD JOD KWD LYD RSD TND", "shekel": "ILS",
		"us": "USD", "u.s.": "USD", "american": "USD", "canadian": "CAD", "australian": "AUD", "zealand": "NZD", "singapore": "SGD", "kong": "HKD",
		"swiss": "CHF", "british": "GBP", "egyptian": "EGP", "mexican": "MXN", "indian": "INR", "danish": "DKK", "norwegian": "NOK",
	}
	// currencyHeaders name a column of currencies, whose cells may be empty.
	currencyHeaders = []string{"ccy", "curr", "währung", "devise", "moneda"}
	// headerCurrency matches the code or symbol in "Amount (USD)", "amount_usd" and "Amount $".
	headerCurrency = regexp.MustCompile(`[\s_(\[]([A-Za-z]{3})[\s)\]]*$|(\p{Sc})`)
)

func isCurrencyCode(text string) bool {
	unit, err := currency.ParseISO(text)
	return err == nil && unit.String() == text
}

// checkCurrency returns an error unless text is the code expected, or its symbol.
func checkCurrency(text, expected string) error {
	if strings.EqualFold(text, expected) {
		return nil
	}
	if unit, err := currency.ParseISO(expected); err == nil && text == fmt.Sprint(currency.NarrowSymbol(unit)) {
		return nil
	}
	return fmt.Errorf("the currency is %.40q, expected the network's %s", text, expected)
}

// checkTitleCurrency returns an error if a line above the header names a currency other than expected.
func checkTitleCurrency(title, expected string) error {
	if expected == "" {
		return nil
	}
	if unit, err := currency.ParseISO(expected); err == nil {
		if symbol := fmt.Sprint(currency.NarrowSymbol(unit)); strings.ContainsAny(symbol, "$£") {
			title = strings.ReplaceAll(title, symbol, " "+expected+" ") // "R$" is not "$".
		}
	}
	stated := slices.DeleteFunc(titleToken.FindAllString(title, -1), func(token string) bool { return !isUnambiguousCurrency(token) })
	for _, match := range titleCurrency.FindAllStringSubmatch(title, -1) {
		if isCurrencyCode(match[1]) {
			stated = append(stated, match[1])
		}
	}
	title = currencyName.ReplaceAllStringFunc(title, func(name string) string {
		match := currencyName.FindStringSubmatch(strings.ToLower(name))
		if match == nil || !slices.Contains(strings.Fields(cmp.Or(codesByName[match[1]], codesByName[match[2]])), expected) {
			stated = append(stated, strings.TrimSpace(name))
		}
		return " " + expected + " "
	})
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
// row if its name says so or, whatever its name, if it holds only ISO 4217 codes and currency symbols.
type unknownColumn struct {
	index int
	name  string
	// hasOtherValues reports a value that is no currency code.
	hasOtherValues bool
	// foreignCurrency is the error of the first row with another code than the expected one.
	foreignCurrency error
}

func (c *unknownColumn) isNamedCurrency() bool {
	return strings.Contains(strings.ToLower(c.name), "currency")
}

func (c *unknownColumn) checkRow(row *Row, expected string) error {
	switch text := row.getField(c.index); {
	case expected == "" || c.hasOtherValues:
	case c.isNamedCurrency():
		return checkCurrency(text, expected)
	case text == "" || strings.EqualFold(text, expected):
	case slices.Contains(currencyHeaders, normalizeName(c.name)):
		return checkCurrency(text, expected)
	case checkCurrency(text, expected) == nil:
	case !isCurrencyCode(text) && !isUnambiguousCurrency(text):
		c.hasOtherValues, c.foreignCurrency = true, nil
	case c.foreignCurrency == nil:
		c.foreignCurrency = fmt.Errorf("line %d: %w; delete column %q if it is not a currency", row.Line, checkCurrency(text, expected), c.name)
	}
	return nil
}
