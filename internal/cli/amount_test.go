package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseDecimalAcceptsUnambiguousSeparators(t *testing.T) {
	for text, expected := range map[string]uint64{
		"1250": 125000, "1250.5": 125050, "1250,50": 125050, "0.07": 7,
		"1,250.50": 125050, "1.250,50": 125050, "1\u00a0250,50": 125050, "1'250.50": 125050, "1 250": 125000,
		"1,000,000": 100000000, "1.000.000": 100000000, "1,000,000.25": 100000025,
	} {
		actual, err := parseDecimal(text, 2)
		require.NoError(t, err)
		require.Equal(t, expected, actual, text)
	}
}

func TestParseDecimalRefusesAmbiguousAndMalformedText(t *testing.T) {
	for _, scale := range []uint8{0, 2, 3} {
		for _, text := range []string{"", "1,250", "1.250", "1,250,50", "1.250.50", "12,50.00", "1 25", "1 250'000", "1.3E+04", "$5", "-5", ".5", "18446744073709551616"} {
			_, err := parseDecimal(text, scale)
			require.Error(t, err, "%q with scale %d", text, scale)
		}
	}
	_, err := parseDecimal("1,250.00", 0)
	require.ErrorContains(t, err, "at most 0 decimals")
}
