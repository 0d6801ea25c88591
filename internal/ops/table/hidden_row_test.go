package table

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRowThatWouldBeSkippedIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"2,100,March\nto,amount,reference\n3,200,March\n":        "line 1: a data row is above the header on line 2",
		"payee,amount\n2,\"1,250.00\"\nto,amount\n3,200\n":       "line 2: a data row is above the header on line 3",
		"name;sum;payee\nAda;12,50;2\nto,amount\n3,200\n":        "line 2: a data row is above",
		"March 1,200,300\nreference,to,amount\nMarch,3,200\n":    "line 1: a data row is above",
		"to,amount,reference\n2,100,March\n3,200,\"\n4,300,\"\n": "line 3: a quoted field joins 2 lines",
		"note,to,amount\nMarch,2,100\n\",3,200\n\",4,300\n":      "line 3: a quoted field joins 2 lines",
	} {
		require.ErrorContains(t, readAmounts(text, 2), expected, text)
	}
	require.NoError(t, readAmounts("to,amount,address\n2,100,\"12, High Street\nLeeds, 4\"\n", 2))
}

func TestOrdinaryTitlesAreAccepted(t *testing.T) {
	for _, title := range []string{
		"March 31, 2027", "2027,,", "Total 1,250,000.00", `Total,"1,250.00"`, "Period,2027-03-01,2027-03-31", "Year,2027,Month,3",
		"ALL STAFF", "Top earners in all offices", "Prepared by Bob and Ron", "Amounts in €", "eur payroll", "Paid in MAR 2027",
	} {
		require.NoError(t, readAmounts(title+"\nto,amount\n2,5\n", 2), title)
	}
}

func TestForeignCurrencyIsRefusedInAnySpelling(t *testing.T) {
	for _, title := range []string{
		"Payroll March 2027 - USD", "USD payroll", "Amounts in $", "Amounts in usd", "Paid in MAR 2027 (USD)", "Payroll [USD]", "payroll_usd", "Amounts in TRY",
	} {
		require.ErrorContains(t, readAmounts(title+"\nto,amount\n2,5\n", 2), "line 1: the currency is", title)
	}
	for _, text := range []string{"to,amount,ccy\n2,5,usd\n", "to,amount,ccy\n2,5,USD\n3,5,n/a\n", "to,amount,Währung\n2,5,$\n", "to,amount,unit\n2,5,usd\n3,5,$\n"} {
		require.ErrorContains(t, readAmounts(text, 2), "line 2: the currency is", text)
	}
}

func TestTitlesWithCurrencyNamesAndRowsOfUnknownLayouts(t *testing.T) {
	for title, expected := range map[string]string{
		"Amounts in US dollars": "the currency is", "Currency: Swiss francs": "the currency is", "Currency: try": "the currency is", "Currency,Kwanza": "the currency is",
		"Name,Account No,Dept,Net Pay\nBob,4,Sales,50": "line 2: a data row", "4,50 EUR,x": "line 1: a data row", "4,EUR 50,x": "line 1: a data row",
	} {
		require.ErrorContains(t, readAmounts(title+"\nto,amount\n2,5\n", 2), expected, title)
	}
	for _, title := range []string{"Generated Jan 9, 2027, 17:30", "Amounts in euros", "Currency: Euro", "Currency: €", "Currency,eur,", "Europe", "Payroll,March\nYear,2027,Month,3"} {
		require.NoError(t, readAmounts(title+"\nto,amount\n2,5\n", 2), title)
	}
	require.NoError(t, checkTitleCurrency("Currency: US dollars", "USD"))
	require.NoError(t, checkTitleCurrency("Currency: $, monthly", "USD"))
	require.Error(t, checkTitleCurrency("Amounts in US dollars", "CAD"))
}

func TestExtraColumnWithAForeignSymbolOrNameIsRefused(t *testing.T) {
	for _, value := range []string{"US$", "US $", "R$", "$US", "USD ($)", "US dollars", "Dollar", "South African rand", "Naira", "zł", "kr."} {
		require.ErrorContains(t, readAmounts("to,amount,unit\n2,5,"+value+"\n3,5,n/a\n4,5,-\n", 2), "line 2: the currency is", value)
	}
	for _, values := range [][2]string{{"Euro", "€"}, {"Jane Sterling", "Jane Sterling"}, {"Sterling", "Smith"}, {"Mark", "Mark"}, {"$5 bonus", "$5 bonus"}} {
		require.NoError(t, readAmounts("to,amount,note\n2,5,"+values[0]+"\n3,5,"+values[1]+"\n", 2), values)
	}
}

func TestCurrencyNamesInTitlesAreToldFromOtherNames(t *testing.T) {
	for _, title := range []string{
		"Amounts in naira", "Kwanza payroll", "Payroll (rand)", "Salaries in Brazilian real", "Paid in won", "Sterling payroll", "Sterling March Payroll",
		"Sterling Logistics payroll in sterling", "Payroll in Sterling Acme Ltd",
		"Dollar Payroll Acme GmbH", "Sterling Payroll Group A", "Sterling Salaries Engineering", "Sterling March Acme Ltd",
		"Sterling Engineering Salaries", "Sterling Logistics payroll", "DOLLAR GENERAL PAYROLL", "Sterling Group A",
		"Sterling Limited-Term Contracts", "Sterling Co-workers Payroll", "Sterling Engineering Co-op Students",
		"Sterling CO2 Bonus", "Sterling Limited 12-Month Contracts", "Sterling Limited\u2013Term Contracts", "Sterling Co\u2011workers", "Sterling Limited\u00a0Term",
	} {
		require.ErrorContains(t, checkTitleCurrency(title, "EUR"), "the currency is", title)
	}
	for _, title := range []string{"Sterling Logistics Ltd payroll", "DOLLAR GENERAL CORPORATION", "Sterling GmbH",
		"Sterling Logistics Limited", "Sterling Foods Limited - Payroll March", "Sterling & Co.", "Sterling Logistics Co Ltd", "Sterling Foods Co Limited",
		"Franc & Sons", "Prepared by Jane Sterling", "Real Madrid", "Paid in real time", "Mark", "Dong Li"} {
		require.NoError(t, checkTitleCurrency(title, "EUR"), title)
	}
	for title, isAccepted := range map[string]bool{"In US$": true, "In $": true, "In U.S. dollars": true, "In A$": false, "In R$": false, "In Jamaican dollars": false} {
		require.Equal(t, isAccepted, checkTitleCurrency(title, "USD") == nil, title)
	}
	require.NoError(t, checkTitleCurrency("Amounts in R$ (reais)", "BRL"))
}

func TestCountryAndLanguageCodesAreNotCurrencies(t *testing.T) {
	for _, column := range [][2]string{{"country", "FR"}, {"pays", "FR"}, {"office", "KR"}, {"Preferred language", "fr"}, {"role", "RM"}} {
		require.NoError(t, readAmounts("to,amount,"+column[0]+"\n2,5,"+column[1]+"\n", 2), column)
	}
	for _, column := range [][2]string{{"unit", "KR"}, {"ccy", "FR"}, {"valuta", "kr"}, {"wang", "RM"}, {"note", "Fr."}, {"country", "USD"}} {
		require.ErrorContains(t, readAmounts("to,amount,"+column[0]+"\n2,5,"+column[1]+"\n", 2), "the currency is", column)
	}
}

func TestAmbiguousLegalFormCountsOnlyAtTheEndOfAName(t *testing.T) {
	for _, title := range []string{
		"STERLING INC VAT", "Sterling Inc. VAT", "Sterling Inc 20% VAT", "Sterling Inc 12,5% VAT", "Sterling Inc 2027 Bonus", "Sterling Inc Payroll Tax",
		"Sterling Engineering Inc. Overtime", "Sterling Corporation Tax", "Sterling Co. Cars", "Dollar NV Employees", "Sterling SA Staff", "Sterling CO2",
		"Sterling Limited 12 Months", "Sterling Inc Marketing", "Sterling Holdings Summary",
	} {
		assert.ErrorContains(t, checkTitleCurrency(title, "EUR"), "remove that word from the title", title)
	}
	for _, title := range []string{
		"Sterling Foods Limited 2027", "Sterling Foods Limited March 2027", "STERLING FOODS LIMITED 31/03/2027,,", "Sterling Foods Limited (March)",
		"Sterling Foods Limited payroll", "Sterling Foods Inc. Payroll for Q1 2027", "Sterling Foods Inc.", "Sterling Inc\tBonuses", "Sterling AG 2027-03",
		"Sterling Holdings Ltd staff", "Sterling Holdings Inc. - staff", "Sterling Foods Co., Ltd.", "Sterling Foods Limited Mar 31, 2027\r\n",
		"Sterling Foods Limited,31/03/2027", "Sterling Foods Inc,1.3.27,", "Sterling Foods Limited,31-Mar-27", "Sterling Holdings UK Ltd", "Sterling Holdings Group plc",
		"Sterling Foods Limited,31st March 2027", "Sterling Foods Limited,03/2027", "Sterling Foods Limited payroll,202703", "Sterling Holdings UK Limited",
	} {
		assert.NoError(t, checkTitleCurrency(title, "EUR"), title)
	}
}
