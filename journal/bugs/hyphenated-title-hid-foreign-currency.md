# `Euro Limited-Term Contracts` and `STERLING INC VAT` were paid in the network's currency

- **Found by** independent model testers of the fixes to payrolls.
- **Cause.** `Limited`, `Co`, `Inc` and others counted as a company's legal form, also as the start of another term.
- **Fix.** One rule covers every legal form that has a second meaning. It counts only before another legal form, or if the rest of its phrase
  is empty, a date or `payroll`. The rule lists what may follow, so a word that it lacks causes a refusal and no payment.
- **Failed attempts.** Never counting `Limited` and `Co` refused `Sterling Logistics Limited`. Listing the characters after which they do not count
  missed `Euro CO2 Bonus` and refused `Sterling Logistics Co Ltd`. Counting those two only before punctuation refused `Sterling Foods Limited 2027`, and missed `STERLING INC VAT`.
- **Tests.** `TestCurrencyNamesInTitlesAreToldFromOtherNames`, `TestAmbiguousLegalFormCountsOnlyAtTheEndOfAName`.
- **Cost.** `Sterling Foods Inc. Staff` is refused, with the word to remove. It has the same form as `Euro Engineering Inc. Overtime`.
- **Regression**, found by an independent model tester of this fix. `Sterling Foods Limited,31/03/2027` and `Sterling Holdings UK Ltd` were refused. A comma before a date now ends
  the phrase, and one word may stand before the next legal form. A second tester showed other date forms after the comma, which now always ends the phrase directly after the legal form.
  `Sterling Foods Inc. Payroll Register` stays refused.
