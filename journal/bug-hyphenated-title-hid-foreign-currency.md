# `Euro Limited-Term Contracts` was paid in the network's currency

- **Found by** an independent model tester of the fixes to payrolls.
- **Cause.** `Limited` and `Co` counted as a company's legal form, also as the start of another term.
- **Fix.** They no longer do. A check for the hyphen was rejected, because the same titles occur without one.
- **Test.** `TestCurrencyNamesInTitlesAreToldFromOtherNames`.
- **Cost.** `Sterling Limited` in a title is refused, with advice.
