# A payroll was paid although its title stated another currency

**Found by** an independent model tester of the clients.

**Symptom.** `USD payroll` and `Amounts in €` were paid in XTS.

**Cause.** The reader checked only the first upper-case code after "in", "currency" or a parenthesis.

**Fix.** It checks every code and symbol, in titles and in columns. Codes that are also words, as in `ALL STAFF`, still need an explicit form.

**Tests.** `TestForeignCurrencyIsRefusedInAnySpelling`.

**Cost** (estimated). A title with an acronym that is also a code, such as AMD, is refused.

**Failed attempts.** None.
