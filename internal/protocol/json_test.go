package protocol_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

func TestChainIDsAndAmountsEncodeAsStringsAndDecodeFromNumbers(t *testing.T) {
	type account struct {
		Chain   protocol.ChainID `json:"chain"`
		Balance protocol.Amount  `json:"balance"`
	}
	const withStrings = `{"chain":"1152921504606846977","balance":"9007199254740993"}`
	expected := account{1<<60 + 1, 1<<53 + 1}
	encoded, err := json.Marshal(expected)
	require.NoError(t, err)
	require.JSONEq(t, withStrings, string(encoded))

	for _, text := range []string{withStrings, `{"chain":1152921504606846977,"balance":9007199254740993}`} {
		var actual account
		require.NoError(t, json.Unmarshal([]byte(text), &actual))
		require.Equal(t, expected, actual)
	}
	for _, value := range []string{`""`, `"x"`, `-1`, `1.5`, `1e3`, `18446744073709551616`, `true`} {
		require.ErrorContains(t, json.Unmarshal([]byte(value), new(protocol.Amount)), "not a whole number", value)
	}
	encoded, err = json.Marshal(protocol.Genesis{Supply: 5})
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"supply":"5"`)
}
