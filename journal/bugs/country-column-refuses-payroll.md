# A column of `FR` refused a payroll as Swiss francs

- **Found by** an independent model tester of the recent client fixes. It was a regression from the fix that reads currency names in extra columns.
- **Cause.** The abbreviations `fr`, `kr`, `rs`, `rm` and `rp` counted in any letter case and under any header.
- **Fix.** Two letters are no currency under a header such as country, language or role. Nor is a country code in upper case, unless the header is empty, `unit` or a word for currency.
  Ignoring all upper-case forms was rejected, because `RM` is how ringgit is written.
- **Test.** `TestCountryAndLanguageCodesAreNotCurrencies`.
- **Cost.** `KR` for kroner under an unknown header is no longer refused.
