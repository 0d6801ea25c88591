package table

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func readAmounts(text string, scale uint8) error {
	columns := []Column{{Name: "to"}, {Name: "amount", Currency: "EUR", AllowsSeparators: true, Scale: scale}, {Name: "reference", Optional: true}}
	_, err := Read(strings.NewReader(text), columns, func(*Row) error { return nil })
	return err
}

func TestForeignCurrencyIsRefusedWhereverItIsStated(t *testing.T) {
	for text, expected := range map[string]string{
		"to,amount,currency\n1,5,EUR\n2,5,usd\n": `line 3: the currency is "usd"`,
		"to,amount,Currency code\n1,5,\n":        `line 2: the currency is ""`,
		"to;Währung;amount\n1;EUR;5\n2;CHF;5\n":  `line 3: the currency is "CHF"`,
		"to,,amount\n1,USD,5\n":                  `line 2: the currency is "USD"`,
		"to,Amount (USD)\n1,5\n":                 `line 1: the currency is "USD"`,
		"to,Amount $\n1,5\n":                     `line 1: the currency is "$"`,
		"May\nAmounts in GBP\nto,amount\n1,5\n":  `line 2: the currency is "GBP"`,
	} {
		require.ErrorContains(t, readAmounts(text, 2), expected)
	}
}

func TestAmountThatCouldContinueInTheNextFieldIsRefused(t *testing.T) {
	for row, scale := range map[string]uint8{"2,1,250.00": 2, "2,1,250": 0, "2,12,50": 2, "2,1250,5": 2, "2,1 250,50": 2} {
		require.ErrorContains(t, readAmounts("to,amount,reference\n"+row, scale), "line 2: amount could be", row)
	}
	require.ErrorContains(t, readAmounts("amount,to,note\n1,250,7\n", 0), "could be 1 or 1,250")
}

func TestUnambiguousAmountsAreAccepted(t *testing.T) {
	for _, text := range []string{
		"to,amount,reference\n2,\"1\",250.00\n2,1,\"250\"\n2,1.00,250\n2,1.00,25\n2, 1, 250\n2,1,2500\n2,1000,250\n2,\"1,250.00\",7\n2,5,USD\n",
		"to;amount;reference\n2;1;250\n",
		"amount,to\n1,250\n",
		"ALL STAFF in EUR\nto,Amount (€),currency\n1,5,eur\n2,5,€\n",
		"to,amount_eur,name\n1,5,BOB\n2,5,ADA\n",
		"to,amount,amount_net\n1,5.00,4.00\n",
		"to,amount,Amount (USD)\n1,5.00,6.00\n",
	} {
		require.NoError(t, readAmounts(text, 2), text)
	}
	require.NoError(t, readAmounts("to,amount,reference\n2,12,50\n", 0))
}

func TestUnquotedCommaNeverSelectsAnotherValue(t *testing.T) {
	for _, text := range []string{
		"to,gross,amount,reference\n2,1,200.00,950.00,",
		"to,gross,amount,reference\n2,$1,200.00,950.00",
		"to,gross,amount,reference,note\n2,1,000,000.00,950.00",
		"to,gross,tax,name,amount,reference,note\n2,5,200.00,1,100.00,Ada,950.00",
		"to,hours,amount,reference\n2,7,5,950.00",
		"amount,gross,to,reference\n950.00,1,200,2",
		"to,reference,amount,note\n2,Invoices 17,18,950.00,",
		"to,amount,reference\n1,234,50.00,",
		"to,amount,reference\n2,1,250.00 XTS,",
		"to,amount,reference\n2,1,250.00 EUR",
		"to,amount,reference\n2,1,250.00 before tax,",
		"to,amount,reference\n2,12,50 €",
		"to,amount,reference\n2,1,250.-",
		"to,amount,reference,note\n2,1,25,000.00",
	} {
		require.ErrorContains(t, readAmounts(text, 2), "could be", text)
	}
}

func TestAdjacentNumbersWithOneReadingAreAccepted(t *testing.T) {
	for _, text := range []string{
		"to,amount,reference\n2,250,salary,\n2,250.00,1001\n2,100,1 March\n2,100,03/2027\n2,100,250 Main Street\n2,250,,\n",
		"employee,to,amount,reference\n17,250,100,salary\n17,250,100.00,1001\n",
		"to,date,amount,reference\n2,2027-01-31,950.00,1001\n",
		"to,gross,amount,reference\n2,\"1,200.00\",950.00,\n2,900,750.00,March\n2,900,750.00,\n2,900,750.00,2027-03\n",
	} {
		require.NoError(t, readAmounts(text, 2), text)
	}
}
