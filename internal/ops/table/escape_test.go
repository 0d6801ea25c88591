package table

import (
	"encoding/csv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzEscapedTextIsNoFormulaUnderAnySeparator(f *testing.F) {
	for _, reference := range []string{"x;=1+1;", `x;"=1+1"`, "x, @SUM(A1)", "x|-1", "\n;+1", "x\t=1", ";=;=", `"=1`} {
		f.Add(reference)
	}
	f.Fuzz(func(t *testing.T, reference string) {
		var line strings.Builder
		require.NoError(t, csv.NewWriter(&line).WriteAll([][]string{{"1", EscapeText([]byte(reference))}}))
		for _, separator := range fieldSeparators {
			for cell := range strings.SplitSeq(line.String(), string(separator)) {
				require.NotRegexp(t, `^[ "]*[-=+@]`, cell, line.String())
			}
		}
	})
}
