package table

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// formulaStart matches a position at which a spreadsheet can start a cell, and the text after
// it that would make that cell a formula. A spreadsheet that splits at another separator than
// the file's ignores the file's quoting.
var formulaStart = regexp.MustCompile(`(^|[,;|])([\p{Zs}"]*[-=+@'－＝＋＠])|([ :])("*=)`)

// EscapeText returns user-supplied bytes as a field that a spreadsheet shows as text,
// whichever separator it splits at: an apostrophe precedes each possible formula, and
// bytes that are not printable text become a quoted string with escape sequences.
func EscapeText(data []byte) string {
	text := string(data)
	if !utf8.Valid(data) || strings.ContainsFunc(text, isControlOrLineBreak) {
		text = strconv.Quote(text)
	}
	return formulaStart.ReplaceAllString(text, "$1$3'$2$4")
}

func isControlOrLineBreak(character rune) bool {
	return unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp)
}
