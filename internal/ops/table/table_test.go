package table

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func readTestRows(text string) (rows, ignored []string, err error) {
	columns := []Column{{Name: "chain_id", Aliases: []string{"to"}}, {Name: "amount"}, {Name: "reference", Optional: true}}
	ignored, err = Read(strings.NewReader(text), columns, func(row *Row) error {
		rows = append(rows, fmt.Sprintf("%d %d %q", row.ParseUint("chain_id"), row.ParseUint("amount"), row.GetText("reference")))
		return nil
	})
	return rows, ignored, err
}

func TestSavedVariantsReadTheSame(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("to\treference\tamount\r\n1\té, b\t10\r\n2\t\t20\r\n")
	require.NoError(t, err)
	for _, text := range []string{
		"chain_id,amount,reference\n1,10,\"é, b\"\n2,20,\n",
		"\ufeffsep=;\r\nPayroll \"May\";;\r\n;;\r\nChain ID;AMOUNT;Reference;\r\n1;10;é, b;\r\n;;;\r\n\r\n2;020",
		"reference | amount | to\n \"é, b\"| 10 | 1 \n|20|2\n",
		"to,amount,reference\n1.0,10.0,\"é, b\"\n2.0,20.0,\n",
		utf16,
	} {
		rows, ignored, err := readTestRows(text)
		require.NoError(t, err)
		require.Empty(t, ignored)
		require.Equal(t, []string{`1 10 "é, b"`, `2 20 ""`}, rows)
	}
}

func TestUnknownColumnsAreReported(t *testing.T) {
	_, ignored, err := readTestRows("to,Employee,amount\n1,Ada,10\n")
	require.NoError(t, err)
	require.Equal(t, []string{"Employee"}, ignored)
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                   "columns chain_id, amount",
		"title\nto,sum\n":                    "line 2: the header lacks amount",
		"to,chain_id,amount\n":               "more than one column means chain_id",
		"to,amount\r1,2\r":                   "carriage return",
		"title\nto,amount\n\n1,1,000\n":      "line 4: row has 3 fields",
		"to;amount\n1;12,50\n":               "line 2: amount \"12,50\" has a decimal",
		"to,amount\n1.2E+17,1\n":             "scientific notation",
		"to,amount\n1,20 ms\n":               "is not a whole number",
		"to,amount\n9007199254740992.0,1\n":  "has a decimal",
		"to,amount\n1,-1\n2\n":               "is negative\nline 3: amount \"\" is empty",
		"to,amount\n1,99999999999999999999":  "64 bits",
		"to,amount,reference\n1,1,\xe9\n":    "UTF-8",
		"to,amount,reference\n1,1,\"a\n2,2,": "line 2: extraneous or missing",
	} {
		_, _, err := readTestRows(text)
		require.ErrorContains(t, err, expected)
	}
}

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{"invoice-7": "invoice-7", "=1+1": "'=1+1", "  @a": "'  @a", "\t=1": `"\t=1"`, "\xff": `"\xff"`, "": ""} {
		require.Equal(t, expected, EscapeText([]byte(text)))
	}
}

func FuzzRead(f *testing.F) {
	f.Add("title\nto;amount\n1;2\n")
	f.Fuzz(func(_ *testing.T, text string) { _, _, _ = readTestRows(text) })
}
