# A payroll ignored some foreign currencies, and refused some harmless titles

**Found by** an independent model tester, reading [an earlier fix](payroll-ignored-title-currency.md).

**Symptom.** A column of `US$` or the title `Amounts in naira` was paid in the network's currency. `Sterling Logistics payroll` was refused.

**Cause.** A column counted only if it held bare codes and symbols, and one `n/a` disabled the check. Titles knew 22 names, and took each for a currency wherever it stood.

**Fix.** Columns and titles share one recognizer for symbols with a country, and for the names of current currencies. A name that is also a common word,
such as `real`, needs a country, `in` or brackets. A name that starts a company's name, or follows `by` and a first name, is not a currency.

**Tests.** `TestExtraColumnWithAForeignSymbolOrNameIsRefused`, `TestCurrencyNamesInTitlesAreToldFromOtherNames`.

**Cost.** None measured. The word lists are model-written and mostly English.

**Rejected.** Taking any following capitalized word for a company: `Dollar Contractors March` would be paid. So a company without a known word, such as `Sterling Archer`, is still refused, with the word to remove.
