# Payrolls with a currency's name in the title, or with rows of another layout above the header, were paid

**Found by** an independent model tester of the fixes for [currencies](payroll-ignored-title-currency.md) and [omitted rows](payroll-omitted-rows.md).

**Symptom.** `Amounts in US dollars` was paid in XTS. `Bob,4,Sales,50` and `4,50 XTS,x` above the header were omitted. `Generated Jan 9, 2027, 17:30` was refused.

**Cause.** The reader knew only codes and symbols, recognized an earlier header only by a known column, and took no number with a code for a value.

**Fix.** It knows common names, and refuses any value after `Currency:` but the network's. Any line of names can be an earlier header,
a value may have a code, and the comma of a written date separates no fields.

**Test.** `TestTitlesWithCurrencyNamesAndRowsOfUnknownLayouts`.

**Cost.** A title with a name such as Sterling is refused, and so is `Year,2027,Month,3` below a line of four words.

**Limit.** Titles are free text. A rare currency's name without a label, or one in another language, is not recognized.
