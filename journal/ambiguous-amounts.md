# Ambiguous and foreign amounts in tables

**Problem.** `2,1,250.00` under `recipient,amount,reference` paid 1.00, and a `USD` row was paid in the network's currency.
Both were reproduced against a running network.

| Option | Result |
|---|---|
| Require every row to have all fields | The example has them all. |
| Refuse numeric references | Invoice numbers are common. |
| Refuse a row only if the amount, the comma and the next field form a number, unquoted, and the row is complete in that reading too | Chosen. It also refuses an intended `2,100,123`, and the message names the fix. |

`encoding/csv` does not say whether a field was quoted, so the reader keeps each row's text.

A list of names for the currency column would miss other languages, and treating any ISO 4217 code as a currency would refuse
an employee called BOB. An unknown column counts as a currency if its name says so, or if all of its values are codes.

Quoting a statement's reference does not stop `x;=1+1;`: to a reader that splits at semicolons, the quote is in the middle
of a field. An apostrophe therefore follows each separator that precedes a formula. This was not tried in a real spreadsheet.
