# A payroll paid one part of a number that an unquoted comma had split

**Found by** an independent model tester of the clients.

**Symptom.** Under `recipient,gross,amount,reference`, the row `2,1,200.00,950.00,` paid 200.00. `2,1,250.00 XTS,` paid 1.00. Both exited 0.

**Cause.** The reader joined only the amount with the next field, and only if that was a bare number. The count of fields ignores blank
ones at the end, so an empty reference hid the extra field.

**Fix.** `checkSplitValues` tries the commas in and before every required column as parts of a value, with any sign or currency. It refuses
the row if such a reading also fills every required column with a value of the right form. This covers genesis balances too.

**Tests.** `TestUnquotedCommaNeverSelectsAnotherValue`, `TestAdjacentNumbersWithOneReadingAreAccepted`.

**Cost.** A few correct rows have two readings and now need quotes or semicolons, such as `2,40,950.00,1001` under `recipient,hours,amount,reference`.

**Rejected.** Counting blank fields: a typed row may omit its last comma. Refusing every pair that looks like a number: `2,250,salary` has only one reading.

**Limit.** `2,1,250.00 before tax`, with exactly the header's commas, is still an amount and a reference, like `2,100,250 Main Street`.
