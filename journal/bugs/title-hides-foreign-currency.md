# "Euro Payroll Acme GmbH" was paid in the network's currency

- **Found by** an independent model tester of the recent client fixes. It was a regression from the fix that accepts `Sterling Logistics`.
- **Cause.** A currency's name counted as part of a company's if a word such as `GmbH` followed within three capitalized words.
- **Fix.** That word must follow directly, or after `&`. A list of words that end the search (payroll, salaries) was rejected: each missing word would pay wrong amounts.
- **Test.** `TestCurrencyNamesInTitlesAreToldFromOtherNames`.
- **Cost.** `Euro Car Parts Ltd` in a title is refused, with advice.

`Euro Engineering Salaries` still read as a company, and has the same form as `Sterling Logistics payroll`. Such a title is ambiguous, so both are now
refused with that advice. Only a legal form makes a company: `Sterling Logistics Ltd`. The test now expects the refusal of two titles that it had accepted.
