# `Euro Limited-Term Contracts` was paid in the network's currency

- **Found by** an independent model tester of the fixes to payrolls.
- **Cause.** `Limited` and `Co` counted as a company's legal form, also as the start of another term.
- **Fix.** They count only if no word follows directly or after a hyphen.
- **Failed attempt.** Never counting them refused `Sterling Logistics Limited`, as another model tester showed.
- **Test.** `TestCurrencyNamesInTitlesAreToldFromOtherNames`.
- **Cost.** `Sterling Limited payroll` in a title is refused, with advice.
