# `Euro Limited-Term Contracts` was paid in the network's currency

- **Found by** an independent model tester of the fixes to payrolls.
- **Cause.** `Limited` and `Co` counted as a company's legal form, also as the start of another term.
- **Fix.** They count only at the end of the title, or before punctuation, a separate dash or `Ltd`.
- **Failed attempt.** Never counting them refused `Sterling Logistics Limited`, as another model tester showed. Listing the characters after which they do not count
  missed `Euro CO2 Bonus` and refused `Sterling Logistics Co Ltd`, as a third showed.
- **Test.** `TestCurrencyNamesInTitlesAreToldFromOtherNames`.
- **Cost.** `Sterling Limited payroll` in a title is refused, with advice.
- **Open.** So is `Sterling Foods Limited 2027`, as a fourth tester showed: `TestKnownBugTitleWithLimitedBeforeADateIsRefused`.
  `STERLING INC VAT` still reads as a company: `TestKnownBugIncBeforeATaxHidesAForeignCurrency`.
